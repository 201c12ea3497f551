# JL2: a handler of `SIGCONT` never ran

Status: fixed

The end of a pause raised no signal, so a bug in such a handler passed. It now raises one.
