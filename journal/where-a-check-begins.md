# Where a check begins

A scenario acts and then waits: `sim.command(…)`, then `sim.wait(…)`. Actions take effect at once, so the awaited event may
have happened before the wait exists. A new wait or window is therefore first shown the events since the previous wait ended.

## The problem

That rule is right for events and was wrong for published values. Reading the conditions for wrong answers turned up this:

```rust,ignore
let ada = sim.start("ada", ());               // publishes pending = 0
sim.command(ada, Request);                    // publishes pending = 1
sim.wait(published("pending", |n: &u32| *n == 0)).within(secs(1))?;
```

The wait was shown the boot's 0, and ended at once with the request still pending. A value from before a restart did the same.
In the other direction, `always` failed on a value that the setup had already replaced. No test had noticed, because the tests of
windows changed values from timers, and the stock checks are monitors of their own.

## Options

| Rule for values | Outcome |
| --- | --- |
| Show every buffered publication | The wrong answers above |
| Start from the present value and show none | `command` and then `never` misses a value that the command sets and clears, although it would catch an event there |
| Show only what each node's latest boot or command published | Chosen. Both cases come out as their author means them. Since [a release or a restart can run any turn](one-order.md), it is now the latest turn of any kind |

A node with such a publication still to come is also left out of the state on entry. Otherwise a wait could end on the final
value, and the window after it would begin with the values before that one.

## Found in the same reading

Fourteen short scenarios were written from the suspicions, and all fourteen gave the wrong answer before the fixes. Apart from the above:

- `group.each(published(…))` credited the node of whichever event came next, once any node's value passed. A condition now
  says at which nodes it holds, and `each` does not compile for a watch or a pair, which cannot say.
- A second `witnessed_by` replaced the first, and a watch or a group hid a misspelt name.
- A scenario that acted just after `resume` got ahead of the node's backlog, and the backlog survived `restart`.
- `--adapt` counted a held datagram as matched even if the event that it waited for never came.

One suspicion was wrong: that acting between waits, with gates and a strategy at work, would replay differently. It replays exactly, and is now a test.

## Still open

A decision is keyed by its datagram's id. If changed code sends another datagram in that place, `--adapt` applies the decision to
it and counts it as matched.
