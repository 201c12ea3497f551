# M7. `SEEDBED_SHRINK=false` turned a diverged test green

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** A node that reports `rdrand` was `DIVERGED` without the variable, and green with it.

**Cause.** The path that stops at the first alarm went round the code that repeats passes.

**Fix.** It repeats the same passes as the other path. Such tests take up to half a second of processor time more, and a twentieth after that.

**Test.** `trials::a_pass_is_repeated_without_shrinking_too`.
