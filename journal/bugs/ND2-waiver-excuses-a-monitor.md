# ND2. `sometimes_if_reached` excused a monitor's demand that was reached and false

Status: fixed

**Found by** a tester, a model. Class: wrong pass. It came with e6aa6156, and was never released.

**Cause.** Every false demand that no call of the scenario had made counted as unreached. That was meant for the kit's.

**Fix.** A demand is unreached if the run has no entry for it. A monitor that only asks for an occasion says so in `Coverage::waivable`, as the kit now does.

**Test.** The demand `monitored` in `a_waiver_is_advised_exactly_where_it_works_and_listing_the_id_works_for_the_rest`. It was not run without the fix.
