# NU2. A batch of datagrams was one stall, which outlasted its fault

Status: fixed

**Found by** a tester, a model. Class: failure of correct code. It was in no release.

**How it shows.** A thread that read 256 datagrams with one `recvmmsg` was at work for 16 s, through `calm` and `restore`.

**Cause.** The cost of all the inputs was added up and paid at once.

**Fix.** They are paid for one by one, at the processor's present slowness. The total is the same while that lasts.

**Test.** `a_batch_costs_each_input_until_the_processor_is_fast_again`.
