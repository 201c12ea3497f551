# DA15. Correct workers that share a spin lock are `inconclusive`

Status: open

**Found by** a reader of the project's records, a model. Class: no answer.

**Cause.** Their spins count as busy time.

**Left to try.** Give them a test of their answer. No fix has been tried.

**Case.** `tests/open-bugs/expect DA15`
