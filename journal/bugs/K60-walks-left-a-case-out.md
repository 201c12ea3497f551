# K60: The walks of the rejoin model left out a case that had failed

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** A walk overwrote an applied entry when a snapshot was read before the last copy was lost and stored afterwards.
The walks were then changed to leave that case out.

**Cause.** The rule was wrong; see `G1-late-snapshot-merges-histories.md`.

**Fix.** The walks have the case again, and pass with the mended rule. The long search then found one more gap, which is
`LA2-lost-history-returns-before-a-write.md`.

A second family of walks has the three things that the model lacked: pre-votes, files that lead to a replaced process, and two replaced
processes at once. The model gained counterparts of the rules for strangers and for comparing whom peers trust, and the walks catch the
removal of either within about a hundred seeds. They found [a loop](LA5-retired-stranger-restarts-a-peer.md), and in a longer search than CI makes,
[two](LA6-restart-forgets-a-replaced-process.md) [ways](LA7-one-ballot-elects-two-processes.md) back for a replaced process. The first family
takes the same steps as before.

A replaced process has an old disk, so a wrong address counts as a bad disk, and these walks have one at a time. With a second one, a verdict can
be on no disk that anybody reaches, which is [K41](K41-every-copy-is-old.md).

**Test.** `the_rule_holds_for_three_coordinators`, `the_rule_holds_for_five_coordinators`,
`the_rule_holds_when_files_lead_to_replaced_processes` and `the_walks_catch_shortcuts_in_whom_to_trust`.

**Review.** A developer who wrote none of this checked it against the history. The exclusion is gone, and the first family has the weights, lengths and seeds that it had when retirement was added. A backup from a
lost history is still left to a story, as before. The story of `TrustSkipper`, which was changed twice, fails when the gate's own rule is removed.

The check of progress had since been doubled to 32 rounds, with a new beginning, for three stuck walks of the second family. That matches the product's `SURVEY_PATIENCE`, but it had been granted to every walk and story.
The first family and the stories have their 16 rounds again, and pass.
