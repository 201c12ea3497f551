# WD1. Every dial of a burst beyond the backlog was accepted in the end

Status: fixed

**Found by** running one program on Linux and in the simulator. Of 200 dials at once to a busy listener with a backlog of 128, Linux left 10 connected and never accepted, so they waited in vain for a greeting. In the simulator all were served.

Linux keeps nothing of a dial once its handshakes exceed the backlog, and answers with a SYN cookie. The stack now does the same. The comparison with Linux missed it, since no time passes there and its crowd never writes.

**Test.** `a_dial_that_overflows_both_queues_is_forgotten_until_it_writes`, in `examples/canaries/tests/scenarios/tcp/scripts.rs`.

With backlogs of 0 and 1 added to the comparison's `serve` step, its three subjects between hosts each differed from Linux within 600 seeds. With cookies none does.
The step stays as it was, since it waits 30 s for a dial within one host that a full backlog has dropped.
