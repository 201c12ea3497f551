# BX6. An `after` window counts the events before its line twice, so an opener with `times` opens it too early

Status: fixed

**Found by** a tester of scenarios, a model. Class: wrong pass.

**Promise.** scenarios.md: `.after(condition, length)` opens "when the condition first holds", and `times(3)` holds when "it has happened that often". A window that never opened fails. The brief: a "never" is checked over its whole window.

**How it showed.** The window is `never(served).after(event!(strike).times(2), secs(2))`. It is written as the manual asks, before any wait, but after the `command` that causes the first strike. It opens at that first strike, at 0 s, although the second comes at 3 s.

1. `broken`: the node serves at 4 s, inside the true window. The run passes.
2. `correct`: it serves only at 1 s, before the second strike. The run fails.
3. `one_strike`: no second strike ever comes. The run passes, and does not fail with "its window never opened".

Any event that no wait has used up does this, such as one of a boot after `sim.start`, or a datagram for `sent!(..).times(n)`.

**Control.** With the window written before the `command`, all three are right.

**Cause.** `Window::install` (`sim/windows.rs`) first shows the opener the unread events in `find_opening`. If it has not held, `add_check` shows the same object the same events again. `Times` keeps its count from the first reading. By reading, the same holds inside `and`, `or` and `group.each`, and for any condition of the user's own that counts.

**Fix.** A window whose opener has not held goes on from where `find_opening` stopped.

**Test.** `late_checks::an_opener_counts_each_event_once`. It was not run without the fix. The tester's case is right now.
