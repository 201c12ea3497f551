# Log entries state their format

A coordinator may apply an entry long after the leader did, and with a later release. So a stored command keeps its meaning for good. Format 2
met that with a new variant for each change: `WhileOpen`, and `DeleteKeepingBuild`. Format 3 changes what five commands do, and the plan was
five more variants.

Instead each entry has its format's number. The commands of an older entry are read as `OfFormat(number, command)`, and the state machine asks
`self.format` at the few places where the rules differ. Callers build the same commands as before, and a test gets today's rules unless it asks
for others. An entry of format 3 is a map where format 2 had a list, so an older release refuses it even if it gets as far as reading one.

A switch in the state, set by a new leader's first write, was the other candidate. It leaves a moment in which that leader's other writes get
the old rules.

What this does not solve is that two coordinators can hold one row in two encodings. Nothing may depend on a row's bytes;
[L2](bugs/L2-replicas-differ-after-upgrade.md) did.

The samples named `released-*` were written by the released commands, with real workers. A real build would have made each several megabytes, so
their builds are programs of a few lines that execute the examples' builds. The compiled-in path of the sources was replaced in those first.
The tests compare the ledger with what the release itself printed of it.
