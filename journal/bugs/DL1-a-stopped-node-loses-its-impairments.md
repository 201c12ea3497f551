# DL1. A stopped node is run on without its impairments

Status: fixed

**Found by** a tester, a model. Class: wrong pass, and no answer.

**How it showed.** A node repeats a failed send for ever under a scripted impairment, is killed, and passes. A correct sender that a narrow uplink paces had no answer.

**Cause.** The examination gave its turns the default conditions.

**Fix.** They have the impairments that have no end of their own, and the name server. The kernel keeps the uplink's queue from turn to turn. A drawn fault that would have ended is left out, so a loop that it ends is not endless.

**Test.** The rows for failed sends and a fault point in `loops_under_faults`, and `a_sender_that_its_link_paces_is_in_no_loop`. All failed without the fix.
