//! The keys of every handshake between a node and one address, worked out from their packets.
//!
//! Nothing is ever forgotten, so a message is readable whichever of its keys the node has chosen to keep.

use larkspur::cipher::{Key, derive_keys};
use larkspur::curve::KeyPair;
use larkspur::wire::packet::{Handshake, Packet};

/// The keys of one handshake.
struct Session {
    /// What the node writes with.
    own: Key,
    /// Whether the peer began it, and the node has yet to write with it.
    offered: bool,
}

/// A key that opened a message.
pub(crate) struct Opened {
    pub key: Key,
    /// Whether this is the node's first message under a handshake of its peer's, which shows that it accepted it.
    pub accepts: bool,
}

#[derive(Default)]
pub(crate) struct Sessions {
    /// In both directions. A challenge is never answered by its sender, so they cannot be confused.
    challenges: Vec<Vec<u8>>,
    sessions: Vec<Session>,
}

impl Sessions {
    pub fn challenge(&mut self, packet: &Packet<'_>) {
        self.challenges.push(packet.header_bytes.to_vec());
    }

    /// Adds the keys of a handshake that answers a known challenge. `inbound` says that the node is its recipient.
    pub fn handshake(
        &mut self,
        packet: &Packet<'_>,
        handshake: &Handshake<'_>,
        recipient: &KeyPair,
        inbound: bool,
    ) {
        let Some(shared) = recipient.agree(handshake.ephemeral) else { return };
        let (id, mut scratch) = (recipient.id(), Vec::new());
        let mut candidates =
            self.challenges.iter().rev().map(|data| derive_keys(&shared, data, &handshake.source, &id));
        if let Some(keys) = candidates.find(|[initiator, _]| packet.open(initiator, &mut scratch)) {
            let own = keys[usize::from(inbound)];
            if self.sessions.iter().all(|known| known.own != own) {
                self.sessions.push(Session { own, offered: inbound });
            }
        }
    }

    /// Decrypts a packet that the node is sending into `message`.
    pub fn open(&mut self, packet: &Packet<'_>, message: &mut Vec<u8>) -> Option<Opened> {
        let session = self.sessions.iter_mut().rfind(|session| packet.open(&session.own, message))?;
        Some(Opened { key: session.own, accepts: std::mem::take(&mut session.offered) })
    }
}
