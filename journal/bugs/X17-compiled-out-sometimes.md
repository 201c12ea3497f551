# X17. A `sometimes` that was compiled out was demanded

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** A test was red for a call under a `cfg` that was off.

**Cause.** The attribute reads tokens before `cfg` applies.

**Fix.** Each name is registered under the `cfg` attributes around its call, and under the predicate of a plain `if cfg!(…)`.

**Test.** `a_name_is_demanded_only_where_its_call_is_compiled`, and `a_sometimes_that_no_run_reaches_is_unmet`.
