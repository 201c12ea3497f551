# L2: After an upgrade, the coordinators' ledgers differ

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** Release 0.1.0 saved a large sweep. After the upgrade one coordinator was replaced, and so applied the old
entries with the new release. The sweep was deleted and its build submitted again while the last rows were freed. The new sweep
existed under one leader and not under another.

**Cause.** A slice of garbage collection charged each row its stored length. One row is shorter in format 1 than in format 2, so
the coordinators freed the build at different entries, and some refused a `Submit` that the leader had accepted.

**Fix.** A row is charged the length that format 1 gives its fields, whatever it is stored in. That is also what 0.1.0 charged, so
its entries now have their true meaning on a follower that applies them late. Every log entry now states its format and is applied
by that format's rules, which was less code than a second variant of each command that changed.

Coordinators may already differ in how much they have freed when they are upgraded. So the first collection of format 3 on an
older ledger frees everything, in one write. That write is as large as the deletions that were under way; its time was not
measured. The first draft did this on new ledgers too, and the test of slices caught it.

Entries of format 2 still charge stored lengths, since nothing says what their leader's rows looked like. A difference in the
sweeps themselves that 0.2.0 has already made is not repaired; a backup and a restore give every coordinator the leader's ledger.

**Test.** `rows_of_any_format_are_freed_at_the_same_pace` and `copies_that_format_2_has_freed_unevenly_are_levelled`. The second
also shows the old rule going wrong.
