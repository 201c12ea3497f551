# X1. A correct node that synced a file failed `valid-handshake-accepted`

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** The `discv5` crate, in an application that syncs each new peer, failed 20 of 20 seeds with no fault.

**Cause.** The check demanded acceptance at the instant of delivery. A tap sees it only when the keys are used, and a node with threads can
be in a blocking call.

**Fix.** Such a node has its `command_deadline`. A deadline alone would be blind, since the peer's next handshake is often accepted within
it. So the node has refused if it accepts a later handshake as that arrives, or challenges a message that followed the handshake. The second
sign was added when a script of the findings missed its wait before the deadline had passed. Both allow for the longest lag that the node
has shown. A challenge that expires during a stall or a sync is excused. Plain nodes are judged as before.

The check was never shown sends, so its excuse for a challenge that a stall had held up was dead code. It is shown them now.

It costs up to `command_deadline` before a refusal is reported. KL2 is about other blocking calls.

**Test.** `a_tapped_node_may_show_its_acceptance_late` and `a_challenge_may_expire_while_its_node_waits_for_a_sync`. The test of stalls now
uses a tapped profile, since a plain node has none. The tester's case fails on 4d099a0; this test was not run against that code.
