# X4. A stripped build with mimalloc was not sealed

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** With `strip = true`, a node that leaked 50 MiB passed a check of `live_bytes`, and heap addresses differed between
attempts. With jemalloc every run was inconclusive.

**Cause.** The allocators' entry points were looked up in the symbol table. The guard behind that accepted any address from 1 to 42 TiB,
where mimalloc puts its own memory.

**Fix.** The linker fills in the entry points, through weak references, so no symbol table is needed. They use `.weakref`. With `.weak` and
link-time optimisation, the allocator's own references would share one object file with them and become weak too, and its library would not
be linked. The guard now demands an address in the simulator's heap, so an allocator that is not redirected is refused. It costs nothing.

**Test.** `allocator::a_stripped_build_counts_it_too` in `examples/stacks` strips its own executable. It was not run against the old code,
on which the tester's script fails.
