# TM9. A span from before an overheard node's subscriber was still shown to subscribers

Status: fixed

**Found by** a tester of the fix of TH6.

**How it showed.** A node opens a span before it has any subscriber, and later names it as a parent. A scoped `fmt` subscriber then panics, and
a global layer that looks up an event's parent finds none. Both pass without `overhear`.

**Cause.** Such a span is disabled if nothing overhears the node, and here it has a reserved id. A scoped subscriber gets that id without passing
through seedbed, and an event is passed on as it is.

**Fix.** The span is disabled, as in production. That had been rejected, because `tracing` stops feeding the `log` crate once any subscriber has been set, and then neither works out a disabled span's
fields nor logs them, so a panic there would pass. But all that hangs on one private flag. The server finds it, as it finds the counters of hash maps: it is the byte that setting a subscriber changes and
that `has_been_set` reads. An overheard boot clears it until the node sets a subscriber of its own.

`tracing` itself then feeds `log`, so the code that imitated that has gone. Under `RUST_LOG`, a line that such a node's logger wants is left to that logger, even if it prints elsewhere.
It costs the server one more comparison of the statics when it starts.

**Test.** `such_a_span_is_kept_from_a_scoped_subscriber` and `a_node_with_no_subscriber_sees_none` in the logging tests of `examples/sigp-discv5`. Both failed without the fix.
