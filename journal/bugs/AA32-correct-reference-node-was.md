# AA32. No whole night of the reference node has been green

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

**How it showed.** Three whole nights of 0.4.0 had eleven failures, and each was fixed. The night of 0.5.0 had one in 60,000 runs, which was [a bug of the node](MF1-stale-bucket-ends-lookup.md).

**An option that lost.** [QL3](QL3-recall-once-a-night.md)'s isolated group can still form, and lasts until a refresh. So it was proposed to judge recall only once a refresh period has passed since the faults.
That is 45 s for the reference node, and most runs end 18 s after their last fault begins. Only the shape `long` would have judged recall. The one true catch of that night was in a run of 60 s, and would have been lost. No run of it failed for such a group, so the rule is unchanged.

**What is left.** A whole night with that bug mended. A hundredth of one passed, on fresh seeds.

No case: a night takes 62 core-hours.
