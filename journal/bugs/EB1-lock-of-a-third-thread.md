# EB1. An endless loop at a plain `Mutex` passes at an exit, if it is held up there first

Status: limit

**Found by** a tester, a model. Class: wrong pass.

**How it showed.** A thread locks a `Mutex` and yields, for ever. Another takes the lock, and the process exits. It passed if that took a second or two.

**Cause.** An exit was judged only by its last two seconds.

**Fix.** An exit is also judged as if it had come with the order that asked for it. And a Rust node's thread that waits for a known lock is judged by its last two seconds before that, however long ago, unless each holder waits for input or to be woken.

**What is left.** The loop passes if it was under the bound, or if no order came within two seconds and the holder idles. The second makes the same calls as a worker that has done a long job, and queues for a pool's shared receiver.
Both are [HT1](HT1-wait-or-loop-at-an-exit.md).

**Test.** `no_way_of_exiting_hides_a_loop_or_blames_a_brief_one`, and the long holds in `an_exit_has_no_answer_if_it_follows_a_second_over_the_bound`, which failed without the fix.

No case: HT1's shows what is left.
