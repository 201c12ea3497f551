# YB7. A macro's `#[cfg(key = $value)]` stopped a scenario from compiling

Status: fixed

**How it showed.** The compiler refused the attribute's expansion, if such a macro called a helper that had a `sometimes`.

**Cause.** The predicate was copied with its `$`.

**Fix.** It is left out, so the name is demanded unless it is waived.

**Test.** `a_cfg_ends_with_its_arm_and_counts_only_if_it_is_complete`.
