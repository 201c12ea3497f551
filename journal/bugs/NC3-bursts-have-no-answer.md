# NC3. A burst of work every few seconds gets no answer

Status: fixed

**Found by** a tester of [the new rules for loops](../busy-time-and-returns.md), a model. Class: no answer, with a false statement.

**How it showed.** A node that makes 400,000 calls every 5 s was over the bound in some second of every ten, and was said to be in a busy loop.

**Fix.** That of [NC2](NC2-loop-of-short-threads.md). A burst of up to two million calls ends by itself, and passes. The message says only that the node may be in a loop.

**Test.** `hidden_loops::a_large_burst_every_few_seconds_passes` in the canaries. It was not run without the fix. The tester's cases were run again.
