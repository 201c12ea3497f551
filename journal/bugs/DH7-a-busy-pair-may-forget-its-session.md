# DH7. A busy pair could lose its session after every request

Status: fixed

**Found by** a tester, a model. Class: wrong pass.

**How it showed.** A node that forgot its keys after each request passed 16 of 16 seeds, if its requests were at most 3 s apart.

**Cause.** No handshake was judged within `settling` of a success, and each needless one counted as rival keys for the next.

**Fix.** The kit follows each pair's opener, challenge, handshake and its arrival. If all have come in their turn for `settling`, with no loss, nothing can be on its way, and the next handshake is judged at once. Otherwise the old wait applies, so nothing that was judged is lost. A pair whose every exchange overlaps another is still not judged, since a correct one then needs those handshakes too.

**Test.** `a_session_is_kept_however_soon_the_next_request_comes` and `a_needless_handshake_does_not_excuse_the_next` fail without the fix. `what_was_on_its_way_or_was_lost_may_draw_a_challenge` holds the other side.
