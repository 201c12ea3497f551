# K60: The walks of the rejoin model left out a case that had failed

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** A walk overwrote an applied entry when a snapshot was read before the last copy was lost and stored afterwards.
The walks were then changed to leave that case out.

**Cause.** The rule was wrong; see `G1-late-snapshot-merges-histories.md`.

**Fix.** The walks have the case again, and pass with the mended rule. The long search then found one more gap, which is
`LA2-lost-history-returns-before-a-write.md`.

The model's other gaps are open. It has no pre-votes, no wrong addresses and only one replaced process at a time. Wrong addresses
did hide a loss, which has a test on real coordinators (`O10-old-file-revives-a-replaced-process.md`).

**Test.** `the_rule_holds_for_three_coordinators` and `the_rule_holds_for_five_coordinators`.
