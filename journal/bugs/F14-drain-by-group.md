# F14. SIGTERM to a worker's process group used a try

Status: fixed

Found by the tester who checked clients' records.

## How it showed

Three workers in turn were drained by a signal to their group, and a sound run was inconclusive.

## Cause

The signal killed the builds too, and a lost build is blamed on its run.

## Fix

Builds have SIGTERM blocked. A process group of their own would not help under systemd, which signals the whole unit. The first
attempt blocked it inside the sandbox command, and the test showed the gap: a build that was just starting was still killed. It is
now blocked in the slot's thread, which every build inherits.

## Test

`sigterm_lets_the_running_job_finish_and_gives_back_the_queued_one` now signals the group.
