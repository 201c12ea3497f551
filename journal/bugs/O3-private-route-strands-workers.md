# O3: Running workers give up addresses that work when the coordinators' own routes change

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** The coordinators' files were edited to use a private route. A running worker took that for three moves, and
reached nobody.

**Cause.** A new address replaced the old one for good.

**Fix.** The addresses that were left are still tried, a quarter of a second after the latest.

**Test.** `a_worker_follows_a_move_that_it_hears_of_across_an_election_and_keeps_an_address_that_still_works`.
