# TT6. A later failure of a new group was dropped if a known one had its check and cause

Status: fixed

**Found by** the tester who checked clients' records, in TK1's fix.

**How it showed.** One panic came at a ping everywhere, and was listed. On one machine it also came at a pong, which is another group.
Whenever that machine was the auditor, the sweep was green.

**Cause.** The alarm for a later failure left out its circumstances, since shrinking may shed them.

**Fix.** It also says how many earlier failures of the attempt had that check and cause, and a verdict must list as many. Storing each
failure's first circumstances in the verdict was the other way, but a stored verdict must equal what its file gives, and old ones lack them.
A search may shrink two such failures into one group, so it counts them only once it has shrunk them. Two copies that each have a different
one of two such failures still look alike, unless one is an audit, which now compares [one digest of all that was executed](../what-an-audit-compares.md).

**Test.** `a_later_failure_raises_the_alarm_and_an_audit_looks_for_it` and `a_search_and_its_audit_give_each_distinct_failure`, with the
scenario `two_circumstances`. The ledger's test gave one failure twice to mean no news, and now expects a mismatch from that.
Both tests fail without the count, and the second also without the search's alarm after shrinking.
