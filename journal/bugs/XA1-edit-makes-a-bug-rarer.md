# XA1. An edit that makes a bug far rarer can pass for its fix

Status: limit

**How it shows.** [Rediscovery](../rediscovery.md) assumes that fresh runs find the bug about as often as before. With the least margin, a bug that has become half as common passes them once in 100 times, and one that has become
ten times rarer once in 4. So does a rare bug whose group has a far commoner one in the same words, or one over ten times as common, once that is fixed. And no run at all fails if a race has moved past the scenario's end, or away from a crash that the scenario makes at a fixed time.

**What was tried.** Release 0.3.0 measured where each fault had to fall, and demanded a move into every such stretch. That was 500 lines, and still passed 4 of 78 failures whose duplicate had moved to another datagram. It could not move a
scripted crash either, since correct code may rely on its time. The cheap part of it stays, as a search that can only find the failure.

Measuring now goes on until five failures of a scenario's own check have the stored words, or 50 have any. So a commoner bug in other words no longer shortens the trial, at up to ten times the runs
(`false_fixes::a_commoner_failure_in_other_words_does_not_shorten_the_trial_of_a_rare_one`). A node that has become nearly silent is stale ([AE1](AE1-silenced-node-is-fixed.md)), unless it drops only an event that no passing run had.

**Why no fix is possible.** For any number of runs there is an edit that needs more, and a bug that no run can reach gives the same logs as its fix. So a pass prints how many runs it rests on, and the old rate.
