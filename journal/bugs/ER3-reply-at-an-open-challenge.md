# ER3. The stock checks excuse a node that ignores a reply which meets its open challenge

Status: fixed

**Found by** a second reader of the fixes, a model. It was only read.

**Cause.** Any open challenge excused a node from every reply of that peer, because the `discv5` crate drops its session when it challenges. Requests had the same excuse.

**Fix.** The excuse is that the node may lack the keys, so it ends where the node has shown that it has them: a request has succeeded since the pair's last handshake, and
it has challenged no message since. A node that drops the session declares `drops_session_on_challenging`, as the ready adapter does.

Granting the excuse by that field alone was rejected. Any node may be unable to read a message, as after crossed handshakes, and need not challenge twice.

**Test.** `an_open_challenge_excuses_only_what_the_node_may_be_unable_to_read` is the first case of it, and failed without the fix.
`an_open_challenge_excuses_nothing_beyond_its_peer_its_life_and_its_doubt` puts a violation on each side of each of the excuse's bounds. It needed no change.
