# NU5. After a roam in the middle of its turn, a plain node sends from the address that it has lost

Status: limit

**Found by** a tester, a model. Class: failure of correct code. It was in no release.

**How it shows.** `wait` for an event, `pause`, `roam`, `resume`: the rest of the turn sent from the former address, and the reply was lost.

**Cause.** A plain node's turn is computed whole, before its effects are applied one by one.

**Fix.** `sim.roam` fails `checks-complete` if the rest of the turn sends, as a late `impair` does, and says how to finish the turn first.

**What is left.** A rest that only reads `cx.address()` has the former one, and a roam of the schedule during the scenario's pause is not refused.

**Test.** `a_roam_is_refused_if_the_rest_of_a_turn_has_sent_from_the_former_address`, which failed without the fix.

No case: the refusal has an ordinary test, and no script has been written for the rest, which was found by reading.
