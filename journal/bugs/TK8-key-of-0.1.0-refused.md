# TK8: A retried `--key` of 0.1.0 was refused after the upgrade

Status: fixed

**Found by** the tester who checked clients' records, who ran the case of O8 again.

**How it showed.** A suite with `datagrams = "1_000"` was submitted under 0.1.0. The same command, key and build exited 2 after the upgrade.

**Cause.** 0.1.0 stored the plan without the underscore, and O8's fix changed only what is sent to the build.

**Fix.** For a version 1 build, `sweep --key` submits the plan as 0.1.0 made it. Letting the ledger take the two spellings for one would be wrong for a later build, which may read the value as text.
It costs one more start of the build for each sweep with a key.

**Test.** `a_plan_can_be_made_as_version_1_stored_it`. It needs the new function, so it was not seen to fail. O8's case was wrong before the fix, and is right now.
