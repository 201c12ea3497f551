# BV8. An address still loses its scope in silence if a `char` that is `'"'` comes before it

Status: fixed

**Found by** a tester of the fixes, a model. Class: small.

**Left by the fix** fcb8d6f0 (BP5). The trigger is very rare.

**Promise.** checks.md: a type that encodes itself is compared by its text form, "so a `SocketAddr` with an IPv6 scope ... must travel as a `String`", or the run fails.

**How it showed.** A node emits `('"', [fe80::1%2]:9000)`, and a check that no address has a scope passes.

**Control.** With the character `x`, the event is refused.

**Cause.** `note_texts` (`seedbed-node/src/unwritten.rs`) splits at every `"`. `Debug` does not escape that character in a `char`, so texts and the rest change places.

**Fix.** That `char` is taken out before the split.

**Test.** Three more rows of `so_is_what_only_the_text_form_of_a_type_has`, which were not run without the fix. The tester's case is right now.
