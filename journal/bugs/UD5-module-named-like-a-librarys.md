# UD5. A library's function was taken for a helper if the tests had a module of its module's name

Status: fixed

**Found by** a tester of TY4's fix, which caused it. No release had it.

**How it showed.** A scenario called only `library::codec::check`. Its target had a `mod codec`, so the `sometimes` of `common::check` was demanded, and unmet.

**Cause.** Every module of the crate counted as a path to every helper.

**Fix.** A module counts only if it holds the helper, or has a `pub use` of its name or a glob.

**Test.** `another_types_or_crates_function_is_not_a_shared_one_of_that_name`. It was not run without the fix; the tester's script was.
