# MB9. An artifact names the profile `test` although cargo's `build.profile` chose another

Status: fixed

**Found by** a reader of what 0.5.0 assumes of other people's code, a model. Class: no answer, since a true fix is then stale.

**Cause.** A command with no flag for it was taken to have that profile.

**Fix.** It has the profile that the build saw while it was compiled.

**Test.** `a_command_that_names_no_profile_has_the_one_that_the_build_saw`. Cargo 1.101, which adds the setting, could not be run here.
