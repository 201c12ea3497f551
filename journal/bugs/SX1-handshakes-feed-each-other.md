# SX1. Two reference nodes can shake hands without end

Status: fixed

**Found by** [a whole night](../the-night-of-0.6.0.md), at `network` seed 94035924 with 489 nodes. Class: a real race in the reference node, which the kit rightly failed. The code is as old as the node.

**How it showed.** `undisturbed-request-succeeds` failed after one lost opener. Shrunk to two nodes, the log has six accepted handshakes in under a second, and a request that is answered twice and ends unanswered.

**Cause.** A session read only under the keys of its last two handshakes. With both sides asking and handshakes crossing, answers were still in flight under the third. Each drew a challenge,
whose handshake pushed out further keys and sent every open request again. That fed itself for longer than a request's three attempts.

**Fix.** Keys that are pushed out stay readable for 1.5 s, up to eight of them. A packet that only overtakes its handshake draws the outstanding challenge again, and so no new keys.

| Rejected | Why |
| --- | --- |
| Excusing it in the kit | One datagram was lost, and the node promises to survive that |
| Keeping the last eight for good | Old keys would stay valid however long ago they were replaced |

**Test.** `an_answer_that_two_handshakes_overtake_is_still_read` failed all its 20 seeds without the fix. Bursts of pings between two nodes never started the churn in 3,500 seeds, so no test shows the whole loop.
