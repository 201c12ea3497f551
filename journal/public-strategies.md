# Strategies that users write

## The problem

`Strategy` was a private trait whose methods took the whole `World` and the datagram with its payload, although its comment said that
strategies never see payloads. `world` and `strategy` imported each other, and a closed enum chose the strategy. `Prompter` had three
jobs, so a scenario could not word its log without also having a prompter, whose mere presence changes how `guided` works.

## Decisions

**The view is a trait, `RunView`, that the world implements.** A struct that wraps `&World`, as `View` does, would have kept the import
circle. A struct of copied values would have had to copy every node's timers for each datagram. The trait's twelve methods are exactly
what the four built-in strategies and the two replays read. The cost of the dynamic calls was not measured on its own.

**A strategy is registered for the whole build, not set by the scenario.** With `sim.set_strategy(..)`, a command could not have chosen
it, and the runner could not have reported a misspelt name before running anything. The build lists the names with its scenarios.

**The stored name is a new last variant, `Custom`, with a name of at most 48 bytes.** Coordinators store strategies by position, so
turning the whole enum into a string would have needed a migration. The fixed capacity keeps the type `Copy`.

**A mistake in a strategy rejects the run.** Left alone, a panic in a strategy would fail `scenario-completes`. The replay, which
does not call the strategy, would then not fail, and the user would be told that their nodes are not deterministic. For the same reason
every call of a strategy now runs through `Host::outside`: a `HashMap` in it would otherwise shift the scenario's map keys.

**Releases are not restricted.** Running one simulation on several cores relies on a hold being released only by traffic between its
two ends, or by a boot. The built-in strategies keep to that. Enforcing it would forbid useful strategies, such as one that holds a
datagram until a third node acts. The trait says so, and lookahead must be off while a user's strategy holds a datagram.

**`Prompter` became `Prompter`, `StandIns` and `Wording`.** A routine event is now a flag on its log entry, in place of parentheses round
its text. Entries from version 1 files and builds get the flag from their parentheses when they are read.

**`Happening` is not `#[non_exhaustive]`, although it will grow.** Marking it broke a monitor in our own tests that words every
event, as a user's monitor might. Such a monitor should stop compiling when a kind of event is added, and not before.

## Log hashes

The reference node's `network` scenario at 8 nodes gave the same log hashes before and after, for seeds 0 to 59 under each of the four
built-in strategies (240 runs, none with a defect).

## Names

| Before | Now |
| --- | --- |
| bout, cast, player | episode, group, `NodeHistory` |
| temper, trick, `Tricks` | `FaultMix`, `Disturbance`, `Planner` |
| jostle, cross | `ExtremeLatency`, `CrossingRequest` |
| wide, shunning, choosy | `disturbs_outside_traffic`, `drops_outside_traffic`, `SOME_KINDS` |

"Sketch" stays, since it names a type in the protocol; `strategy/sketched.rs` now says what it is. Older journal entries use the old names.
