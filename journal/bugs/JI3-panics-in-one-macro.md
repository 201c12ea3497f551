# JI3. Panics in the same words in the body of one of the user's macros shared an id that a list could excuse

Status: fixed

**Found by** a tester.

**How it showed.** One `unwrap()` of a `macro_rules!` was listed as known, and a new one beside it was excused too.

**Cause.** The compiler gives both the location of the macro's outermost call.

**Fix.** The body is part of the call's site, so an added panic changes the id. If the body has one call, index or operator twice, or in a repetition, the site is unknown and no list excuses it. The two still make one group, since only line tables could part them and the optimiser merges such calls. A downloaded or procedural macro is one site, as a helper is.

**Cost.** A panic in such a macro cannot be listed.

**Test.** `a_macros_call_has_a_site_only_while_its_body_cannot_fail_twice_alike`. What is left is [EI1](EI1-one-group-for-a-macro.md).
