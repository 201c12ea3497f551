# AA32. No whole night of the reference node has been green

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

**How it showed.** Three whole nights of 0.4.0 had eleven failures, and each was fixed. The night of 0.5.0 had one in 60,000 runs, which was [a bug of the node](MF1-stale-bucket-ends-lookup.md).

The night after that fix had two in 60,000. One was [a false alarm](MF9-session-kept-by-a-sender.md). The other was `lookup-recall`, for `network --seed 61039367 --set nodes=485`: 91 of 128, against 75%.
Those lookups began 5.5 s after the last restart, and each returned 16 nodes. One ended among 16 of which none held its target, though 49 others did. By that reading it is [QL3](QL3-recall-once-a-night.md)'s isolated group, which lasts until a refresh.

| Option | Result |
| --- | --- |
| Judge recall only once a refresh period has passed since the faults | That is 45 s for the reference node, so only the shape `long` would judge it. The stale bucket was caught in a run of 60 s, and would have been lost |
| Leave the rule | Tried first, since the night of 0.5.0 had met no such group. The next night did |
| **For that period, let full results miss up to a third of the promise** | Chosen. An isolated group gives a full result, and the two seen left 71% and 72%, against a floor of 50%. A short result is never excused, and nor is a node that promises no refresh |

A second reader narrowed that to its cause. Only a missed node that neither the seeker nor any node of its result holds is excused. Seed 61039367 still passes.

The price is that, early in the tail, a node whose results are full passes with between two thirds of its promise and all of it.

**Test.** `until_a_refresh_is_due_a_full_result_may_be_of_the_wrong_group` fails without the fix.

The excuse was then narrowed to nodes that no node of the result holds. [The next whole night](../a-night-with-shards.md) was green. That rare false alarms may remain is K36.

**Left to try.** Repeat the excused lookups after a refresh.
