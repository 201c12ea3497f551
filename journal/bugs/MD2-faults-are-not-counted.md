# MD2. "Reached" omits most kinds of fault

Status: fixed

**Found by** a model that used seedbed as a newcomer. Class: small.

**How it showed.** A log had 12 resets and 9 splits, and "Reached" had none.

**Cause.** The counts came from a list of eight kinds of entry, which later faults never joined.

**Fix.** A fault cannot be defined without the name of its count, and the one function that notes a fault as having occurred also counts it.
Reordering counts once a run, as its name says. Finding every overtaking would take two look-ups for each datagram.

**Test.** The first two tests of `reached.rs` in `seedbed-sim`.
