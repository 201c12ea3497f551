# AD5. TCP's acknowledgements pass a link or a gate that loses everything

Status: fixed

**Found by** a tester with public bug reports, a model.

**How it showed.** All that a peer sent was lost, yet keepalive never ended the connection.

**Cause.** An acknowledgement is no flight, and only a partition stopped it. So it was with the news of a closed port.

**Fix.** Both meet the loss of the link back, and any `drop` gate that names no kind, label or count. A gate for `tcp::Ack` still means the handshake's.

**Test.** `keepalives_find_a_mute_peer`.
