# AN3. A node may accept an answer to a long expired challenge, if it has challenged anyone since

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** A node whose challenges never expire accepted a handshake after 11 s, and passed 16 of 16 runs if a third node had pinged it meanwhile.

**Cause.** The kit dropped a node's old challenges whenever it sent a new one, and all of them when it crashed. A handshake with no known challenge was not judged.

**Fix.** The times of each challenge, and the digests of its answers, are kept for the whole run. That is 56 bytes for a handshake, before a hash table's slack.
Sending an old challenge again does not renew it. The rule now counts as exercised only by a handshake that is stale, since no other could fail it.

**Test.** These failed without the fix: `no_challenge_is_too_old_to_be_judged`, `sending_an_old_challenge_again_does_not_renew_it` and
`only_a_stale_handshake_exercises_the_rule_against_them`.
