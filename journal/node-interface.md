# The node interface

## Problem

One node must run under the simulator and on real UDP, be crashed without its `Drop` code running, be watched by checks,
and cost almost nothing per event. Code that was written for tokio must fit in as well.

## Options

| Option | For | Against |
| --- | --- | --- |
| Async nodes on our own executor, as madsim and turmoil do | Familiar | An echo storm through tokio under libc hooks ran at 0.46 to 1.0 M datagrams/s in a prototype, against 3.2 M for a bare loop. "What caused this send" is blurred by task wake-ups |
| Sans-IO with `poll_*` outputs, as in quinn | Pure | Every node needs its own outbox and timer heap, and the harness cannot see which timer waits for which peer |
| Callbacks with a context | Each send has exactly one cause. Timers are visible to strategies | Users with tokio code need a second route |

We chose callbacks, and host tokio code as one more implementation of the byte-level `Process` trait beneath them.

## Details that turned out to matter

- **Only bytes cross the boundary.** Commands and events are serde types, encoded even for native nodes. It costs an
  encode and a decode per event. In return a node's memory can be unmapped at a crash, events are hashed, and a check cannot
  peek at a field and so pass on a node that reports something else.
- **The driver only takes notes.** The first sketch had `send` schedule the datagram at once. But the seal runs node code on
  its own stack and heap, and a strategy that allocates in there would give a node different addresses in a search than in
  its replay. So `send` appends to an outbox, and the world acts when the node has returned. That is one more copy of each payload.
- **Kinds are constants, not strings.** `never(sent!(Challnge))` with a string would pass for ever. With `kinds!` it does not
  compile. For the same reason a window over a published value that nobody ever published fails, and so does a gate that
  catches nothing.
- **A window's stretch is relative to now.** It was first a range of absolute times. That allowed windows in the past, which
  need their own failure, and `sim.never(..).over(sim.now()..)` did not even borrow-check.
- **A wait and a window are monitors.** There is one dispatch path. A new monitor is shown the buffered events since the last
  wait ended, which is how `command` followed by `wait` cannot miss an immediate answer. Keeping all history since the last
  action was rejected: a storm would buffer millions of events, and two equal waits would both match one event.
- **A crash leaks a native node** instead of dropping it, because a `Drop` can show through a static. The attempt's process
  ends soon enough.
