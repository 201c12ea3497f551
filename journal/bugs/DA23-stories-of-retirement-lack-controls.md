# DA23. Three stories of the ledger's retirement have no control

Status: open

**Found by** a reader of the project's records, a model. Class: a gap in the tests.

**Cause.** They were written with the rule.

**Left to try.** Add controls, or delete retirement. No fix has been tried.
