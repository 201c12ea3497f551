# OA5. `branch` at a repeated segment of TCP changed another event

Status: fixed

**Found by** a tester, a model. Class: a wrong answer.

**Cause.** A repetition has the id of its first transmission, and takes no decision. So the change went to that one, and the command answered for it.

**Fix.** Such a change is refused, with the number of the first transmission.

**Test.** `only_the_first_transmission_of_a_segment_can_be_changed`, which failed before.
