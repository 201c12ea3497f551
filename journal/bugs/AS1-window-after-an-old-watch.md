# AS1. A window that an old watch opened missed its start

Status: fixed

**Found by** a tester of windows, extreme times and replay.

**How it showed.** A watch held at 1 s, and after a `run_for` of 3 s it opened a window of 5 s. A violation at 2 s passed. A window of 10 ms that was written after a `release` failed for an event 39 ms after its opener. And a watch that held at 1 s was the witness of a window from 5 s to 6 s.

**Cause.** The opening was moved up to the end of the previous wait, the length counted from the window's line, and a watch held for ever.

**Fix.** A window whose opener has held reads the run as it was from that moment, as a monitor does. So it also sees a value that was replaced before its line, and its special case for the opener's own turn is gone.

If a wait has used up events since a watch or a gate held, the line fails `checks-complete`. Judging it would mean keeping the log for as long as any watch lives. An old watch is a witness only while its value or state stands.

**Test.** `a_window_whose_start_a_wait_has_used_up_is_refused`, `a_late_window_lasts_its_length_from_its_opener` and `a_watch_that_held_before_a_window_is_its_witness_only_while_it_stands` in `seedbed-sim`, which failed before the fix, and the model of scenarios.
