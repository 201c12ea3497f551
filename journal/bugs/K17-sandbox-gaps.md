# K17. Before Linux 6.12, where namespaces are denied, a run can signal other processes of its user

Status: open

Before Linux 6.12 a build now gets its own namespace of process ids, which costs one idle process. What remains is a machine that denies one.

Found by a reading of the project's own journal and manual.

## How it showed

A run read other processes' command lines. Without Landlock, a root worker started anyway, and a run created a file. Two more were
only read: before Linux 6.12 a run can signal the processes of an ordinary user's worker, and a revoked worker can download builds
from other workers.

## Cause

All of `/proc` was readable, because each fork has its own directory there. Becoming `nobody` was taken as enough without
Landlock.

## Fix

The first two are fixed. Only the build's first process needs its own part of `/proc`, so the rule names just that. It used to
read an attempt's virtual time from `/proc/PID/mem`, and now uses `process_vm_readv`, which Landlock confines to the sandbox. A
build of 0.2.0 cannot read that time on a worker any more. If its run fails and then hangs, the hang is taken for a slow machine,
and the run may be inconclusive. A worker refuses to start without Landlock, root or not.

The download is fixed too. The leader sends each worker the revoked keys when it joins, and again when they change. The worker then refuses
those keys and ends their transfers, as a coordinator does. It costs one new message in the work protocol. A worker that is cut off from the
leader learns of a revocation only when it is back.

The signals are the limit. With Landlock's version given as 5, a confined shell did reach another process of its user. These ways out were
examined, and only the namespace was built:

| Way | Why it fails |
| --- | --- |
| Forbid the calls with seccomp | A build kills its attempts by process id, and `abort` signals its own. A filter is fixed before those ids exist, so it cannot tell them from others |
| A namespace for process ids | An ordinary user needs a user namespace for it, which containers and some distributions deny. The gap stays on those |
| Let the worker judge each call, through seccomp's notifications | An id can be reused between the judgement and the call, and it needs unsafe code in the fleet |
| Refuse to start | It ends local sweeps on most machines, and drives operators to run workers as root |

Such a signal takes a hostile submitter, who can waste a worker's time anyway. It cannot make a run pass.

Why a worker does not refuse to start for this, as it does without Landlock: the manual has always said that this one guard needs Linux 6.12 or a root worker, so such a worker does confine a build as the manual says.
Refusing would stop every worker of an ordinary user on an older kernel, which followed the manual. Its operator's only remedy short of a new kernel is root, and there a run can still signal every other run,
since all are `nobody`. A user of its own gives a worker nearly that protection without the privilege.

## Test

`a_build_cannot_read_the_command_lines_of_other_processes`, `nothing_is_confined_without_landlock`,
`a_worker_is_told_of_each_key_that_is_revoked_and_of_those_from_before_it_joined` and `a_worker_passes_no_build_to_one_whose_key_is_revoked`.
The last two need the new message, so they were not seen to fail. The signals have the expected failure `ledger/signals-before-6.12.py`.

`a_build_signals_no_process_outside_before_linux_6_12` covers the namespace. It was written with the fix, and seen to fail with that switched off. The first case is right now, and a local sweep ran that way. No older
kernel was tried: a preloaded library gives Landlock's version as 5. The expected failure now also denies the namespace.
