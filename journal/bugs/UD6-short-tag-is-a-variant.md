# UD6. A short computed tag in capitals is taken for a skipped field

Status: open

**Found by** a tester of the last fix of [TX4](TX4-capital-letter-is-a-variant.md), with which it was new.

**How it showed.** A published value skipped nothing, and its own `Debug` added a tag of four characters in base 32. Reading it failed 16 of 40 runs. The manual named only camel case.

**Cause.** An acronym of up to four letters counts as a variant, so that a skipped field which shows `TCP` is refused.

**Fix.** None. Both rules have been tried, and `Debug` shows `QXRT` exactly as it shows `QUIC`. Without the rule a check reads a default in place of the node's value and can pass wrongly, which is worse than an error that names the type. So the rule stays, and the manual now gives it.

**Test.** Expected to fail: `tests/open-bugs/searches/short-tag.sh`.
