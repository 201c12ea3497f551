# NB6. A site's id depended on what the node was handling

Status: fixed

**Found by** a tester of the fixes to ids, a model. Class: wrong failure. No release had it.

**How it showed.** One `panic!` had one site id from a timer, and another from a datagram.

**Cause.** The id dropped the words, and kept the other circumstances.

**Fix.** It has only the check and the place.

**Test.** `a_sites_id_does_not_depend_on_what_the_node_was_handling`, and the generated cases of `symptoms.rs`.
