# K40: A live majority stops serving after a restart

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** One coordinator of three was killed, and another restarted 3 s later. Nobody led until the dead one was back.

**Cause.** A coordinator that starts cannot tell whether its disk is an old copy, and the dead one may hold the only other copy of
a verdict.

**Fix.** None is built. It costs time, and no answer. Five coordinators carry on in this case, but stall if two are down and a third restarts.
[A design that has passed a model](../running-majority.md) would end both for a process that restarts while a peer runs. It shows why nothing can
when all restart together beside a dead one, and a reboot there loses what the design needs.

**Test.** `a_silent_peer_must_not_be_skipped` shows the loss, and `survivors_that_all_restart_wait_for_the_retired_coordinator`
the wait.
