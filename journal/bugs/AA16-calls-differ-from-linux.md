# AA16. Calls differ from Linux with no refusal: limits are not enforced, `/proc/uptime` stands still, and priorities, old times and `127.1` are wrong

Status: fixed

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong pass
- **Trigger:** Rare
- **Fix tried, or shown impossible:** No; "not followed up"
- **Left to try:** Model or refuse each
- **Evidence:** Read

**Fix.** `RLIMIT_FSIZE` and `RLIMIT_NPROC` are enforced. Lowering a limit on memory, the stack, signals or processor time is refused, and so is a time before 1970. `/proc/uptime` moves on. Priorities, affinities and endless timeouts are read back, and `127.1` resolves. The cost is that a node which lowers such a limit must leave that out in tests.

**Test.** In `examples/executables`, `what_would_silently_differ_from_linux_is_refused`, `a_process_that_allows_itself_no_more_threads_gets_none` and four comparisons in `on_linux`. They failed before the fix. The bug had no case.
