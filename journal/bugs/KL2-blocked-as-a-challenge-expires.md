# KL2. A node that was in a blocking call as its challenge expired was blamed

Status: fixed

**Found by** the fix of X1, which left it as a known limit.

**How it showed.** The `discv5` crate, in an application that sleeps for 200 ms on the runtime's thread, failed `valid-handshake-accepted`.
The handshake had arrived in time, and the challenge had expired when the crate read it.

**Cause.** The check knew of pauses, stalls and syncs. In the log, the end of a sleep is a timer like any other.

**Fix.** The model of Linux says when a node reads a datagram that has waited in its socket, and the kit asks for that. It is no entry of the
log, so no hash changes. A handshake is excused only if it was still unread when its challenge expired. `delivery-handled` had the same
mistake for a reply, or a part of one, that a timer overtakes while it is unread.

Excusing a silent node that a timer wakes after the expiry was rejected: a node that refuses a handshake and then drops the challenge looks
just like that. A node that reads in time on one thread, and sleeps past the expiry on another, is still blamed. It must state a
`challenge_lifetime` that is shorter by that sleep.

**Test.** `a_challenge_may_expire_while_its_answer_waits_unread` failed without the fix, and `an_answer_that_is_read_late_but_in_time_is_owed`
is its control. `a_timer_may_overtake_a_reply_that_waited_unread` cannot run on the old code. The crate did not show that case in 100 seeds.
