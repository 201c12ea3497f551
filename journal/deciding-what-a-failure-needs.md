# Deciding what a failure needs

**The problem.** The id of a failure of a scenario's own check names the kind of fault in its shrunk schedule. That is evidence only if shrinking has finished. A failure that stays large spends its budget, so a new bug could keep a
needless duplicate ([DM7](bugs/DM7-unneeded-fault-gives-a-listed-id.md)), or give way to a smaller bug in other words ([DM1](bugs/DM1-large-failure-shrinks-into-a-listed-one.md)). Either way it got a listed id, and the night was green.

| Option | Why not, or why |
| --- | --- |
| Keep the second shrinking even if it is spent | It mends DM1 alone. The faults that are left still name the id |
| Call every run with a spent budget cut short | Most large known failures would give 106, also those whose ids name no fault |
| One replay without each kind, as for declared faults | If the failure stays, that decides. If it goes, that shows little: in a large run any change moves the race |
| Give an undecided failure an id of its own | A user would list it, and it would then excuse every new bug that spends its budget |
| Decide only if a list would excuse the run | Cheaper, but a failure would have another id with a list than without |
| **That replay, and then deletion with a budget of its own** | A schedule that can spare no decision is the same evidence as a finished shrinking gives |

Only the last was built. Deletion gets 200 replays, between 1 and 50 million events. Those numbers are estimates from the cost of halving, and were not tuned. A failure that outlasts them is *undecided*. It has a set of possible ids,
and is excused only if all are listed, which is sound whichever it has.

**The count.** On the `discv5` crate with the list of `suites/sigp-discv5.toml`, 50 runs of 10, 50 and 200 nodes had 138 failures. None was undecided, and none of the 48 known runs turned red. That is no luck: its
checks are the kit's, whose ids name no fault. So this count says nothing about a scenario's own checks on real code, which were not measured.

The generated test has 27 pairs of bugs among up to 20 nodes, with budgets of 0 to 30,000 events. It demands that each run is known exactly if its own failure needs what the listed one does, so none of those is undecided either.
A bug that needs 300 losses and a duplicate is.

**What the budget still decides.** A failure that shrinking could not free of an earlier one is a follower, and a wide id covers it. That id names what the run showed, which is a failure after another. Two bugs with the very same words
can still change places: [K22](bugs/K22-alike-bugs.md).
