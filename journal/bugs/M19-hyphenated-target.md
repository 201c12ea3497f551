# M19. A list of known failures under a target's own name was ignored

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** For a target called `my-nights`, `my-nights/known.toml` was ignored in silence.

**Cause.** The folder had to have the crate's name.

**Fix.** Either name works. If both folders have a list, the crate's counts.

**Test.** `a_list_is_found_under_the_name_of_a_target_that_has_a_hyphen`.
