//! The keys of every handshake between a node and one address, worked out from their packets.
//!
//! Nothing is ever forgotten, so a message is readable whichever of its keys the node has chosen to keep.

use seedbed_discv5::cipher::{Key, derive_keys};
use seedbed_discv5::curve::KeyPair;
use seedbed_discv5::packet::{Handshake, Packet};

/// The keys of one handshake.
struct Session {
    /// What the node writes with.
    own: Key,
    /// Whether the peer began it, and the node has yet to write with it.
    offered: bool,
}

/// A decrypted message, and its key.
pub(crate) struct Opened {
    pub key: Key,
    pub message: Vec<u8>,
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
    pub fn challenge(&mut self, packet: &Packet) {
        self.challenges.push(packet.header_bytes.to_vec());
    }

    /// Adds the keys of a handshake that answers a known challenge. `inbound` says that the node is its recipient.
    pub fn handshake(&mut self, packet: &Packet, handshake: &Handshake, recipient: &KeyPair, inbound: bool) {
        let Some(shared) = recipient.agree(&handshake.ephemeral) else { return };
        let id = recipient.id();
        let mut candidates =
            self.challenges.iter().rev().map(|data| derive_keys(&shared, data, &handshake.source, &id));
        if let Some(keys) = candidates.find(|[initiator, _]| packet.decrypt(initiator).is_some()) {
            let own = keys[usize::from(inbound)];
            if self.sessions.iter().all(|known| known.own != own) {
                self.sessions.push(Session { own, offered: inbound });
            }
        }
    }

    /// Decrypts a packet that the node is sending.
    pub fn open(&mut self, packet: &Packet) -> Option<Opened> {
        self.sessions.iter_mut().rev().find_map(|session| {
            let message = packet.decrypt(&session.own)?;
            Some(Opened { key: session.own, message, accepts: std::mem::take(&mut session.offered) })
        })
    }
}
