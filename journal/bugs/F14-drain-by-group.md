# F14. SIGTERM to a worker's process group used a try

Status: fixed

Found by the tester who checked clients' records.

## How it showed

Three workers in turn were drained by a signal to their group, and a sound run was inconclusive.

## Cause

The signal killed the builds too, and a lost build is blamed on its run.

## Fix

Builds have SIGTERM blocked. A process group of their own would not help under systemd, which signals the whole unit.

It took three attempts. The first blocked the signal inside the sandbox command, and a build that was just starting was still killed.
The second blocked it in the slot's thread, which every build inherits. Its test passed and the tester's case did not: a build clears its
mask when it starts, and the test's signal had come before that. A build now leaves SIGTERM as it finds it, and the test waits for
the run to begin. Builds of 0.2.0 still clear it, so they need `KillMode=mixed`.

## Test

`sigterm_lets_the_running_job_finish_and_gives_back_the_queued_one` now signals the group.
