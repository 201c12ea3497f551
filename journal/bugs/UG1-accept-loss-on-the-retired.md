# UG1: The advice for two empty disks did not end the stall if one was retired

Status: fixed

**Found by** a tester of the fleet.

**How it showed.** The manual said to set `accept_loss` on one of the two. Set on the retired one, it changed nothing, and nobody led. Nothing was lost.

**Cause.** The advice was wrong. A retired coordinator is served no copy, so it stays empty, and the other still counts two empty disks.

**Fix.** The status and the manual say to set it on each. That accepts the same loss, and is right for three empty disks of five too. The rule did not change, so setting it on the retired one alone still ends nothing. Serving
that one a copy would break what lets the others skip it, and leaving its disk out of the count is what `two_empty_disks_stall_beside_a_copy_from_a_time_of_retirement` forbids.

**Test.** `the_advice_for_two_empty_disks_ends_the_stall_even_if_one_is_retired` follows the advice. Only its check of the words needs the fix, and it was not run without.
