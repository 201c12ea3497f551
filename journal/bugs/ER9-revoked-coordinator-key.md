# ER9. A coordinator's revoked key is still trusted by any process whose own file does not list it

Status: fixed

**Found by** the developer who fixed AA27, a model. It was only read.

**How it showed.** A worker or client that had not been given its new file still called the key's holder.

**Cause.** The list was not passed on, since a leaked key could then revoke the others.

**Fix.** The authority signs each such revocation, so anyone may pass it on and nobody else can make one. It travels in every greeting, in roll calls, and to
the callers that wait at a follower. A session with the key's holder ends when it arrives. A first session waits up to 1 s for a second coordinator's greeting,
which is the cost where only one is in reach. Believing a majority's unsigned word was not chosen, since of three that needs both others.

A process that reaches nobody but the holder is [FF2](FF2-revocation-out-of-reach.md).

**Test.** `a_coordinator_whose_key_is_revoked_is_neither_served_nor_called_until_it_has_its_new_one` and `only_the_clusters_own_authority_revokes_a_coordinator`.
Both were written with the fix, and seen to fail with that switched off.
