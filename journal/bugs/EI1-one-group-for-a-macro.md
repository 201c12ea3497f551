# EI1. Panics in the same words in one macro's body make one group

Status: fixed

**Found by** a tester. It is what is left of [JI3](JI3-panics-in-one-macro.md).

**How it showed.** Two `unwrap()`s of one `macro_rules!` have one id. No list excuses it if the macro is the user's own and plainly repeats a call. If it is downloaded or procedural, or reaches one message by two different calls, a listed one hides the other.

**Cause.** The compiler gives both the location of the macro's outermost call. Only line tables could tell them apart, and the optimiser merges such calls.

**Fix.** A call of any macro that is not the standard library's is a [shared site](../an-id-names-a-symptom.md), and only an entry with `wide = true` lists it. The guess at whether a body can fail twice alike is gone.
A macro that a downloaded crate calls is like a helper there, since the build has no table of that code. That is [K22](K22-alike-bugs.md), and the manual says so.

**Test.** `a_panic_in_a_macro_hides_another_only_if_its_entry_is_wide` and `a_macros_call_is_shared_unless_the_macro_is_the_standard_librarys`.
