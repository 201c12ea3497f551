//! The keys of the handshakes between a node and one address, derived from their packets.
//!
//! Nothing is forgotten, so a message is readable whichever of its keys the node has chosen to keep.

use crate::cipher::{Key, derive_keys};
use crate::curve::KeyPair;
use crate::packet::{Handshake, Packet};

/// The keys of one handshake.
struct Session {
    /// The key with which the node encrypts.
    own: Key,
    /// Whether the peer began the session, and the node has not yet used it.
    offered: bool,
}

/// A message that the node is sending.
pub(super) struct Decrypted {
    pub plaintext: Vec<u8>,
    pub key: Key,
    /// Whether this is the node's first message in a session that its peer began. It shows that the node accepted
    /// the handshake.
    pub accepts_handshake: bool,
}

#[derive(Default)]
pub(super) struct Sessions {
    /// The challenge data of the challenges in both directions.
    challenges: Vec<Vec<u8>>,
    sessions: Vec<Session>,
}

impl Sessions {
    pub fn add_challenge(&mut self, packet: &Packet) {
        self.challenges.push(packet.header_bytes.clone());
    }

    /// Adds the keys of a handshake that answers a known challenge. `inbound` says that the node is its recipient.
    pub fn add_handshake(
        &mut self,
        packet: &Packet,
        handshake: &Handshake,
        recipient: &KeyPair,
        inbound: bool,
    ) {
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
    pub fn decrypt_sent(&mut self, packet: &Packet) -> Option<Decrypted> {
        self.sessions.iter_mut().rev().find_map(|session| {
            let plaintext = packet.decrypt(&session.own)?;
            let accepts_handshake = std::mem::take(&mut session.offered);
            Some(Decrypted { plaintext, key: session.own, accepts_handshake })
        })
    }
}
