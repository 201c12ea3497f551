# TH6. `read_request_ids` still changes the verdict on some unusual logging

Status: fixed

**Found by** a tester of the fixes to the discovery kit.

**How it showed.** A downcast of the dispatcher failed, a span that was opened before the subscriber panicked when cloned, and code under
`enabled!` ran. A panic in a field that is recorded later was lost, so that run passed.

**Cause.** seedbed's subscriber forwards no `downcast_raw`, invents span ids, is enabled whenever the `log` logger is, and gives that logger
no later fields.

**Fix.** All four, and three more of their kinds that reading `tracing`'s macros showed.

- A downcast goes on to the node's subscriber. `Dispatch` has no call that takes a `TypeId`, so this reads its one private field. Its size is
  checked when compiling, and a test would notice another layout.
- A span from before the node's subscriber has one reserved id, which is kept from that subscriber, also as a new span's parent. TM9 has two ways in which it still gets out.
- `enabled!` and its kin are answered by the node's subscriber alone. Only their callsite's name tells them from a line.
- A later field goes to the logger. The field names its span's callsite, so nothing is stored.
- Where `tracing` would feed `log`, it works out the fields of every span, wanted or not, and a span that is opened before the logger still
  logs its later fields. Both hid a panic. Every span is now enabled in that state.

[TM9](TM9-early-span-still-shown.md)'s fix has since replaced the last two. A node can still tell from `LevelFilter::current` that it is overheard, since `tracing` shows a subscriber no event above that level.

**Test.** Seven in `examples/sigp-discv5/tests/scenarios/logging.rs`. Six failed without the fix, and the other is a control.
