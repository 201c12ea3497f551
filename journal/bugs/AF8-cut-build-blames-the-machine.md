# AF8. A build whose end is missing is blamed on the machine, and `sweep` accepts it

Status: fixed

**Found by** a tester of bad input and large sizes.

**How it showed.** `run` said that the machine lacked a permission. `sweep` submitted the build, and every run was inconclusive.

**Cause.** An executable starts without its table of sections, but the seal needs that to place its traps.

**Fix.** `Build::open` reads that table, and refuses the file as damaged, with status 2.

**Test.** `mistakes::a_build_whose_end_is_missing_is_refused_as_damaged`.
