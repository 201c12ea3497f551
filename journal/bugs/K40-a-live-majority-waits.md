# K40: A live majority stops serving after a restart

Status: limit

**Found by** a reading of the project's own journal and manual.

**How it showed.** One coordinator of three was killed, and another restarted 3 s later. Nobody led until the dead one was back.

**Cause.** A coordinator that starts cannot tell whether its disk is an old copy, and the dead one may hold the only other copy of
a verdict.

**Fix.** None. It is the price of surviving an old disk, and costs time but no answer. The model has a story for each shortcut
that was thought of, and each loses a verdict. Five coordinators are the remedy: the other three are a majority, and carry on.

**Test.** `a_silent_peer_must_not_be_skipped` shows the loss, and `survivors_that_all_restart_wait_for_the_retired_coordinator`
the wait.
