# YF9. The `Debug` text of a `Seen` depended on whether a log was wanted

Status: fixed

**Found by** a tester of monitors.

**How it showed.** A run was `diverged` if a monitor formatted a `Seen` with `{:?}` and let the text reach a node.

**Cause.** The derived `Debug` printed a private field, which holds a published value's text only when a log is wanted.

**Fix.** It prints only the public fields.

**Test.** `monitors::an_event_prints_the_same_whether_or_not_a_log_is_wanted`, in `seedbed-sim`.
