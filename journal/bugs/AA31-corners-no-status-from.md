# AA31. Corners: no status from a hung file system, a non-build outlived its command, and one hung file held a snapshot

Status: fixed

**Found by** a reader of the project's journal of bugs and its manual, a model, in 0.4.0.

| Corner | Fix | Test |
| --- | --- | --- |
| A coordinator that started on a hung file system gave no status | It no longer measures a disk that it knows to hang | `a_coordinator_that_starts_on_a_hung_file_system_gives_its_status`, whose first form hung with the fix switched off |
| A file given as `--build` that is no build, and never reads its input, outlived a command that was killed | A script, or a program with no table of scenarios, starts through `seedbed tethered`. A real build starts as before | `a_program_that_is_no_build_ends_with_a_command_that_is_killed`, seen to fail with the fix switched off. The case is right now |
| One file that hung, on a disk that otherwise answered, held up a snapshot and its sender's compactions for good | A receiver that has stored nothing for 400 s counts as hung, which ends its heartbeats. A sound one may need 300 s | None in CI, since it takes 7 minutes. With one file's sync made to hang in a real coordinator, its sender kept 101 MiB until then. It then had 15, and the status said `a write hangs` |

The tests were written with the fixes.

The fourth corner is no fault. `accept_loss` must be set on each empty coordinator, as the status and the manual say, and that ends the stall. [UG1](UG1-accept-loss-on-the-retired.md) shows that either other way loosens the rejoin rule.
