# EI1. Panics in the same words in one macro's body make one group

Status: open

**Found by** a tester. It is what is left of [JI3](JI3-panics-in-one-macro.md).

**How it showed.** Two `unwrap()`s of one `macro_rules!` have one id. No list excuses it if the macro is the user's own and plainly repeats a call. If it is downloaded or procedural, or reaches one message by two different calls, a listed one hides the other.

**Cause.** The compiler gives both the location of the macro's outermost call. Only line tables could tell them apart, and the optimiser merges such calls.

**Fix.** None has been built, for want of time. Refusing to list any panic at a call of such a macro would end the hiding, but would leave no way to list one in `select!` or `ensure!`.

**Test.** Expected to fail: `tests/open-bugs/ids/panics-in-a-macro.sh`.
