# MF7. The unchanged `discv5` crate was red under the unlisted group `9edb68fb7d`

Status: fixed

**How it showed.** `upkeep-runs`, for `network` with the seeds 247462842075 and 787579571063 of 0.5.0, and twice in 1,500 runs of the repaired crate.

**Cause.** It is a new defect of the crate, `pong_revives_peer_unpinged`. In the second run, a ping overtook its handshake and timed out, so the crate stopped pinging that peer.
Half a minute later it pinged the peer once more, and the pong marked it as connected. Only a handshake starts the pings again.

**Fix.** The group is that of any node which neglects a peer, so listing it would hide much. A peer that a pong brought back now has a cause of its own, and so another id, which the entry names.
Any other neglected peer of the node is reported first.

**Test.** `pong_revives_peer_unpinged` is its script. It fails with the crate, and passes with the repair.
