# K17. Gaps in the sandbox

Status: open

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

The other two are open. A seccomp filter cannot tell a build's children from other processes, and a namespace for process ids is
not to be had in most containers. Refusing ordinary users before Linux 6.12 would end local sweeps on most machines. Such a signal
costs time, and changes no verdict. For the download, workers would have to learn the revoked keys from the leader. That was not
attempted. It needs a build's digest, and an address that only the leader gives out.

## Test

`a_build_cannot_read_the_command_lines_of_other_processes` and `nothing_is_confined_without_landlock`. The signals cannot be shown
on the kernel at hand.
