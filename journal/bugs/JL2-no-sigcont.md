# JL2: a handler of `SIGCONT` never ran

Status: fixed

The end of a pause raised no signal, so a bug in such a handler passed. It now raises one. A resumption [gives a node no turn](../pauses-that-interrupt.md), so the handler runs at the node's next input or timer.
