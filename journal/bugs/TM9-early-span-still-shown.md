# TM9. A span from before an overheard node's subscriber is still shown to subscribers

Status: open

**Found by** a tester of the fix of TH6.

**How it showed.** A node opens a span before it has any subscriber, and later names it as a parent. A scoped `fmt` subscriber then panics, and
a global layer that looks up an event's parent finds none. Both pass without `overhear`.

**Cause.** Such a span is disabled if nothing overhears the node, and here it has a reserved id. A scoped subscriber gets that id without passing
through seedbed, and an event is passed on as it is.

**Fix.** None. An event cannot be made again without its parent, since `tracing` does not give out its values. Disabling the span would mend
both, but `tracing` then neither works out its fields nor logs them, so a panic there would pass. A wrong failure is the smaller harm.

**Test.** Expected to fail: `tests/open-bugs/logs`.
