# G2: A `--data` one level too high sets a sound ledger aside, and can delete it

Status: fixed

**Found by** a tester of suspected losses.

**How it showed.** With the manual's own layout, coordinators that were given the directory above moved their ledgers to
`damaged/`, and in two further steps deleted them.

**Cause.** Any directory in `DATA/ledger` was taken for a state, and all of `DATA/damaged` for the store's own.

**Fix.** A start first checks that both hold only `log`, `state-*` and `lost+found`, and otherwise exits having changed nothing.
It also refuses the directory below the right one. Removal names those entries and no others. A stray file in either place now
keeps a coordinator from starting, with a message that names it.

**Test.** `a_directory_above_or_below_the_right_one_is_refused_and_left_alone`.
