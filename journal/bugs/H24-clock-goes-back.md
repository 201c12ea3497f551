# H24. A clock went back across a restart

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** After a plain node's busy wait, its next boot read an earlier calendar.

**Cause.** Such a node cannot be suspended, so its clocks run ahead, and the lead ended with the boot.

**Fix.** A boot's clocks start where the node's last boot left them. It costs nothing.

**Test.** `processes::no_clock_goes_back_after_a_busy_wait_and_a_restart`.
