# Pauses that interrupt

A pause used to be that of a virtual machine, which no call notices. But `SIGSTOP`, a debugger and a frozen container all end `epoll_wait` with `EINTR`,
and a loop around mio that unwraps the result dies of it. Such a node passed.

## What was rejected

- **A second kind of fault.** It needs a new decision in every format and strategy, and nobody would turn it on.
- **Interrupting always.** tokio then always fires its overdue timers before it reads. The other order would be lost, and a script that follows the manual of 0.2.0, such as the canary
  `a_tokio_node_is_paused_past_its_deadline`, would fail on correct code.
- **No turn at the resumption.** 0.4.0 had none, for fear of a new kind of input. A node that dies of `EINTR` then [passed](bugs/TV1-short-pause-doubles-a-timeout.md) unless its input came.

## The design

For a runtime that repeats the call, `EINTR` changes the order in only one case: the wait has timed out and has events too. Linux has both answers there, since a thread
that is stopped just before the call gets the events. So every pause interrupts, and only that case is chosen. A script keeps the order that it had. A strategy's pause takes
a bit of its own id, which shrinking leaves alone. The discovery kit splits backlogs, and keeps its order too.

The kernel marks the threads in the node's first turn after the pause. If no input has waited, a node with a `main` gets a turn for the resumption itself. It has the id of that
entry of the log and adds none, and strategies take it for a timer, as they do news of a connection. So no format changed.

A search offers each pause of a node with a runtime [twice](bugs/TV2-search-tries-one-order-after-a-pause.md), with an id for each order.

## What went wrong

The first form took a wait for timed out only at its own deadline. The model of scenarios then found a tokio timer that fired before a waiting command: tokio rounds
its timeout up to a millisecond, so its timer was due and the call's was not. A wait now counts as timed out within that millisecond.
