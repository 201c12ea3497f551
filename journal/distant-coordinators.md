# Coordinators in different regions

## The problem

With 150 ms between coordinators, 32,000 stand-in slots were about 60% busy. Their longest runs go first and take 9 s, so they need some 3,500 verdicts saved a second, and 2,400 were.
Two limits each allowed about that: a follower got one message of 2 MiB in each round trip, and the leader had four writes of 1 MiB under way, each of which took about two round trips.

## The choice

A coordinator already [measures the round trip](bugs/UG5-distant-coordinators.md) when it rejoins. It now has one more message under way on the follower's connection for each 15 ms of it, and one
more write for each 20 ms. The follower's side is unchanged, and so is a near cluster, where entries that wait for the last message share a sync. A slow disk also goes back to one at a time.

Larger messages would have been simpler, but a write would still take two round trips, and the 8 MiB that may be unsaved would then only just suffice. That was not built.
The two changes were not measured apart, since either limit alone gives the old rate.

## Figures

These are single trials of 10 or 20 s, through a delaying relay on one machine of 32 cores that other work was overloading.

| | Load | Verdicts a second | Slots busy | Longest wait for a confirmation |
| --- | --- | --- | --- | --- |
| Before | 25 | 2,523 | 64% | 10.9 s |
| Before | 209 | 2,395 | 61% | 11.9 s |
| After | 136 | 2,679 | 88% | 5.5 s |
| After | 230 | 3,534 | 99.9% | 3.6 s |
| After | 177 | 3,211 | 99% | 3.0 s |
| After, from 30 s on | 165 | 3,754 | 99% | 1.9 s |
| After, from 30 s on | 102 | 3,494 | 99.9% | 0.5 s |
| After, with 2 ms | 199 | 3,951 | 96% | 4.9 s |

The first runs all end together, which explains the early waits. The suite's mean run of 7 s would need 4,600 a second, and no trial shows that.
