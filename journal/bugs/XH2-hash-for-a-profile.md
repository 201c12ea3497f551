# XH2: Under cargo 1.100 a failure stored a hash as its profile

Status: fixed

**Found by** the same comparison as XH1.

**How it showed.** A failure offered `--profile=98cdba58932227ca`. `replay --adapt` exited 101, and `--bisect` skipped every commit.

**Cause.** The profile was the name of the directory two above the executable. The target directory was read from the path's shape too.

**Fix.** The profile comes from the command line of cargo or nextest, as the features do, and the target directory from `cargo metadata`.
A stored profile of 16 hexadecimal digits is compiled as `test` if the build had assertions, and otherwise as `release`, with a note. A custom profile's name cannot be recovered.

**Test.** `a_failure_knows_its_profile_and_goes_to_the_target_directory`, `a_file_that_has_a_hash_for_its_profile_is_compiled_with_the_same_assertions` and `a_command_line_gives_its_profile`.
