# UF2. Any path's function was taken for a helper of the root file

Status: fixed

**Found by** a tester of UD5's fix, which caused it. No release had it.

**How it showed.** `std::cmp::max` demanded the `sometimes` of a shared `fn max` in a test target of one file.

**Cause.** The root module's name was empty, which is also the key that counts every path.

**Fix.** It is called `crate`. By reading, `library::codec::check` still demands the checks of a helper `check` in the tests' own `mod codec`.

**Test.** `another_types_or_crates_function_is_not_a_shared_one_of_that_name`. It was not run without the fix; the tester's script was.
