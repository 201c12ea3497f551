# UC7: A leader whose file system stopped answering was never replaced

Status: fixed

**Found by** a tester of the fleet.

**How it showed.** The leader's data was on FUSE, standing for a network disk, and the daemon was paused. The followers went on following, and every command failed.

**Cause.** A leader's heartbeats stopped only when an append hung, and no write got that far. Each first asked how full the disk was, on an async thread. So did the roll call, in the task that also keeps the phase.

**Fix.** The roll call, the purge, the check for room and the status now ask on blocking threads. If the check for room takes 300 ms, an empty write is proposed beside it, which hangs in the log and so ends the
heartbeats. An idle coordinator finds out by [UC2](UC2-hang-in-a-snapshot-unnoticed.md)'s trial write, and one whose disk hangs makes no call for Raft. It costs a change of threads for each write. The status of a hung
coordinator gives 0 for the size of its data.

**Test.** `a_leader_whose_file_system_does_not_answer_says_so_and_is_replaced`, which fails if such a leader goes on calling. The empty write has no test of its own. The tester's case is now right for a leader and for a follower.
