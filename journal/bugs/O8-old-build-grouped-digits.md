# O8. A build of 0.1.0 refused `1_000` after the upgrade

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** A suite that passed under 0.1.0 exited 2 with the same build.

**Cause.** 0.1.0 trimmed values and removed underscores in the command. That moved into the build, which an old build lacks.

**Fix.** A request to a version 1 build has its values in that form.

**Test.** `a_version_1_build_gets_numbers_as_its_own_release_wrote_them`.
