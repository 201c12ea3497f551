# K51. A node that follows the earlier specification could not pass

Status: fixed

**Found by** a reading of the project's own journal and history.

**How it showed.** By reading. `valid-handshake-accepted` failed any node that keeps only its newest challenge.

**Cause.** Both texts are version 5.1, and the check knew only the later.

**Fix.** Such a node declares `replaces_challenges`, and then owes only its newest. The default stays with the present text, since replacing
a challenge is one of the field bugs that the kit exists to catch. The manual no longer says that the default fits every sound node.

**Test.** `a_node_that_follows_the_earlier_specification_owes_only_its_newest_challenge`, which needs the new field.
