# AQ5. `--data` may be the directory above the right one

Status: fixed

**Found by** a tester of suspected losses in the fleet.

**How it showed.** Given the directory that `cluster init` made, a coordinator counted as an empty disk and copied a second ledger
there.

**Cause.** The mistake was seen only if the right directory was named `ledger` or `damaged`.

**Fix.** A directory that has no data of its own is refused if one directly in it has.

**Test.** `the_directory_above_a_data_directory_of_any_name_is_refused`, which failed before.
