# AA3. Unchanged code was confirmed as a fix if it was compiled with other `RUSTFLAGS`

Status: fixed

**Found by** a reader of the journal and the manual.

**How it showed.** A failure that needs `--cfg fast_path` passed `--adapt` without it.

**Cause.** The file recorded only the command line of cargo.

**Fix.** The scenario's attribute reads the compiler's arguments, and the file has those that decide what code means. A difference makes the trial stale. See [the design](../evidence-for-a-fix.md).

**Cost.** Tests with a `--cfg` of their own, as under a coverage tool, need one `keep --confirm` with it. Files of 0.4.0 have nothing to compare.

**Test.** `recipes::a_build_with_other_flags_confirms_no_fix_until_a_user_accepts_them` and `flags_differ_only_if_the_code_may_mean_something_else`.
