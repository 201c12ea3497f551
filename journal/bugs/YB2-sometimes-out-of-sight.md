# YB2. Some literal names of the scenario's own crate were not demanded

Status: fixed

**How it showed.** A `sometimes` that no run reached was green in an included file, in `mod r#async`, behind `cfg_attr(…, path)`, in a `drop` or another crate's callback, behind an associated constant, and after an arm with a `cfg` and a `|`.

**Cause.** The attribute followed none of these.

**Fix.** It follows them. A name that `concat!` or an `if` gives is still [out of its sight](K47-unmet-sometimes.md).

**Test.** `a_check_is_demanded_however_the_scenario_may_reach_it`, `files_are_found_however_they_are_named` and `a_cfg_ends_with_its_arm_and_counts_only_if_it_is_complete`.
