# YF8. A node that was stopped in a busy loop was misjudged

Status: fixed

**Found by** a tester of the last fix of K13.

**How it showed.** A loop that would have ended in a panic or an exit "would have gone on". So would one that waited for a stalled thread.
An endless loop passed if `SIGTERM` ended the node.

**Cause.** While the boot ran on apart from the run, any failure was taken for an endless loop, and the boot got no input but its timer.
A turn in which a signal ended the process counted as leaving the loop.

**Fix.** Only the failure for an endless loop convicts. The boot also gets what its own machine owes it: the ends of its stalls and of its syncs.
A signal that the node would die of is treated like a kill.

What else it would have got depends on a run in which the node was not stopped, which does not exist. So a loop that only a command or a datagram would have ended still failed.
Now, after its 10 s, the boot's sockets and link seem readable for one more. If it then tries to read, or leaves its loop, the run is `inconclusive`. If not, no input could have reached it,
and it fails, as the canary `livelock` does. Real inputs cannot be offered, since an invented one may be what makes the node panic.

**Test.** `busy_loops::a_stopped_loop_*`, and the signal in `busy_loops::a_node_that_is_stopped_in_its_only_loop…`.
