# GS1. An `after_each` with a computed name is green in a branch that no run takes

Status: open

**Found by** the developer of the fix of [BV1](BV1-after-each-hides-a-sometimes.md), a model, as what that leaves of BP8. Class: wrong pass.

**Cause.** The attribute cannot read the name, so only the line itself makes the demand.

**Tried.** Sharing the demand for any computed `sometimes` let either kind meet it for the other. A demand of its own is left to try. It must not take a user's method of that name for the check.

**Case.** `tests/open-bugs/GS1/computed-name.sh`.
