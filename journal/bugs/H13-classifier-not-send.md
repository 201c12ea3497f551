# H13. A classifier that was not `Send` raced with its owner

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** In a `preempt-in` build, an `Rc` in a classifier came to have more owners than its count.

**Cause.** A classifier runs on whichever thread sends, and an `unsafe impl Send` said that this was harmless on one real thread. Preemption
makes it a real race.

**Fix.** `Classifier` requires `Send`, and the two unsafe implementations are gone. A classifier that holds an `Rc` must change to `Arc`.

**Test.** A `compile_fail` example on `Classifier`.
