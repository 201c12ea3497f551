# What counts as evidence of a fix

**The problem.** Testers got "PASS" for five edits that fixed nothing, or half of a bug (AE1, AC2, AC3, AA3, XA2). Each time the scenario was the same and fresh runs lacked the group, which was all that [the rule](rediscovery.md) asked. It never asked what those runs had judged, what else they had failed, or how they were compiled.

**The decision.** The measurement stores what the failing runs showed, and the changed build must show it too.

| Option | Outcome |
| --- | --- |
| Demand a positive count for the failed check | Kept for old files. It misses a `never`, which counts as judged once its window opens, and a node that is nearly silent |
| Demand each check, rule and `sometimes` of every failing run, and the failed check at its former share | Kept. The margin then holds among the runs that judged the check |
| Demand every kind of event of the stored schedule | Not built: a true fix removes the offending event. Only those that passing runs have too are demanded |
| Take a failure of the same check and cause for harmless if the old build had it as often | Not built: that is just what half of a fix leaves |
| Take it for another bug if its words differ | Not built: one bug can show in two variants of an event |
| Take it for another bug only if the user has listed it | Kept. [YE6](bugs/YE6-same-check-in-front.md) had refused this, since true fixes beside an unlisted bug are stale. They are, and two tests now expect that |
| Store `RUSTFLAGS`, and compile with them | Not built: files travel, and flags can run programs. It would also miss cargo's configuration |
| Have the attribute read the compiler's own arguments, and only compare them | Kept |

**A wrong guess.** `compare` first called a group that only the old night had "undecided" if a sibling remained. A rare variant of a known bug then gave 106 on most nights, although no new bug could be behind it. It is `STILL`.

**True fixes.** With all the guards, `benches/fixes/run --failures 4 --fixes 4` confirmed 48 of 48, in a median of 1.6 core-seconds on a busy machine, and passed none of 96 other edits. Of 14 defects of the reference node, 11 fixes passed. The other three ran out of a shortened time or effort.
