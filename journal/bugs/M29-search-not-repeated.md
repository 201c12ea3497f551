# M29. A search's passes were not repeated when a guard was withheld

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** About half of 600 searches of a node that uses `rdrand` passed, below the warning that every run is repeated.

**Cause.** A search returned before the repeat.

**Fix.** Every passing attempt of a search is repeated, by the same function as any other pass. Such a search takes twice as long or more, since the
repeats use one core.

**Test.** `a_kernel_that_withholds_a_guard_is_named_and_every_pass_is_repeated`.
