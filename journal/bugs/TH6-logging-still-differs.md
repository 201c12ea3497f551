# TH6. `read_request_ids` still changes the verdict on some unusual logging

Status: open

**Found by** a tester of the fixes to the discovery kit.

**How it showed.** A downcast of the dispatcher failed, a span that was opened before the subscriber panicked when cloned, and code under
`enabled!` ran. A panic in a field that is recorded later was lost, so that run passed.

**Cause.** seedbed's subscriber forwards no `downcast_raw`, invents span ids, is enabled whenever the `log` logger is, and gives that logger
no later fields.

**Fix.** None yet. Each is in `seal/logging.rs` of `seedbed-host`.

**Test.** Expected to fail: `tests/open-bugs/variants/logging-differs.sh`.
