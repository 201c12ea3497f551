# TI8. A known violation of a window hid a later one with another id

Status: fixed

**Found by** a tester of the core.

**How it showed.** A listed bug broke a `never` when a ping arrived, and a new one a second later on another kind of datagram. The night, `compare`, `--bisect` and the new bug's kept regression were all green.

**Cause.** A window retired at its first violation, and the run still counted as judged to its end.

**Fix.** It stays open. Failures with one signature count as one anyway. A value that stays wrong, or a watch that has held, would then fail again at every later event, under that event's circumstances. So after a
violation the window asks whether its condition holds with no event at all, and while it does, only another node counts as new. The log up to a first failure is unchanged. A list may need the ids of later failures that
this shows.

**Test.** `a_window_judges_what_follows_its_first_violation` and `a_violation_that_stands_counts_once_for_each_node` in `seedbed-sim`. Another test there counted one instance of a value that goes wrong twice, and now
counts two. The model of scenarios lets a failed window fail again, and leaves it to the real log to say when, as it does for monitors.
