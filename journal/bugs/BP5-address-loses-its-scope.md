# BP5. A `SocketAddr` lost its IPv6 scope in silence on its way to or from a node

Status: fixed

**Found by** a tester of the simulator's core, a model.

**How it showed.** A node emitted `[fe80::a00:1%2]:9000`, and a check read it without `%2`. A correct node that was given such a peer could not dial it.

**Cause.** Serde's binary form of an address has no scope. The search for lost fields compared `Debug` with the text form, which has it, and so saw nothing missing.

**Fix.** The texts that the original and its copy write are compared too, so any type whose binary form holds less is refused. Carrying the scope would need another encoding of every message, and so of every stored log.

**Test.** `round_trip::tests::so_is_what_only_the_text_form_of_a_type_has` in `seedbed-node`, which failed without the fix.
The tester's case is right now.
