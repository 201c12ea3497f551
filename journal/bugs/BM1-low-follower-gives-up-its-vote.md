# BM1. A follower whose disk was low gave up its vote, so with another down the cluster stayed stalled

Status: fixed

**Found by** a tester of the fleet's fixes, a model. It came with a fix of [BE4](BE4-full-follower.md), and was in no release.

**How it showed.** Another program left 1 MB free on one follower of three, and six verdicts were saved. The other follower was killed, and the room was given back.
For 60 s nobody led, and the follower said `waiting for coordinator 3 before it rejoins`.

**Cause.** The leader told the low follower to stand aside, which ended its incarnation. It had forgotten nothing, but had to pass the rejoin rule, which needs every peer.

**Fix.** That fix of BE4 was undone. The next one leaves a low follower its vote.

**Test.** `a_low_follower_keeps_its_vote_and_takes_the_place_of_one_that_dies`. It came later, and was not run on the first fix. The tester's case is right with the second.
