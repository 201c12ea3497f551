# DL4. A slow thread that has read a batch stays busy for seconds after `calm`

Status: fixed

**Found by** a tester of 0.6.0, a model. Class: wrong failure.

**How it showed.** A C program read 256 datagrams in one call, and answered no command for longer than the longest fault.

**Cause.** One stall paid for the whole batch.

**Fix.** It is the same bug as [NU2](NU2-a-batch-is-one-stall.md): inputs are paid for one by one. The tester's case is right now.

**Test.** `a_batch_costs_each_input_until_the_processor_is_fast_again`.
