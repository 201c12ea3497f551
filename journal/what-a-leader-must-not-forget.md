# What a leader must not forget

Seven wrong passes (AQ2, AG7, AG3, AG8, AO1, AA22 and BC1) had one of two roots. Either a fact that decides an answer was only in the leader's memory, or a finished
execution was dropped because its verdict was expected to make it moot.

## Facts

| Fact | Choice | Refused |
| --- | --- | --- |
| The last term's writes | A term begins with an empty write | Fencing only `Admit` |
| The time that a night has used | Summed by ticks, and kept close to what is stored | A clock that runs through pauses |
| The machines of a sweep | Two names in its row | Copying the fleet's last machines into each new sweep. A fleet that restarts under new names would then exit 106 |
| The machines of the fleet | One of three values | Waiting after every election, which adds 5 s to each local sweep |

Whether a run has been stopped to make way (AG9) is still only in memory. It costs time, and no answer.

## Executions

The ledger already compared alarms and early audits with the verdict, in either order. So every finished execution now takes one of those two ways, and no code decides that one is moot.
A pass that cannot become a verdict is stored as an early result without a checksum, which can contradict and never confirm.

Telling the leader of every pass before its repeat would have cost a sync for each run. Only audits do that. A run tells of its pass if it then gets no verdict.

The first fix of AO1 passed its own tests, and its case stayed wrong, since a second repeat also held the log back. The seeded histories found ED1 only because these changes had moved their schedules.
