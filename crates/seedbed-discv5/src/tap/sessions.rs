//! The keys of the handshakes between a node and one peer, derived from their packets.
//!
//! The tap cannot know which session the node has chosen to keep, so it keeps more of them than any node would.

use std::collections::VecDeque;

use super::push_bounded;
use crate::cipher::{Key, derive_keys};
use crate::curve::KeyPair;
use crate::packet::{Handshake, Packet};

/// How many sessions are kept for one peer. The one that has gone unused for longest is dropped first.
const SESSIONS_MAX: usize = 16;

/// Whether a packet leaves the node or reaches it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Direction {
    Sent,
    Received,
}

/// The keys of one handshake.
struct Session {
    sends_with: Key,
    receives_with: Key,
    /// Whether the peer began the session, and the node has not yet used it.
    offered: bool,
}

impl Session {
    fn key(&self, direction: Direction) -> Key {
        match direction {
            Direction::Sent => self.sends_with,
            Direction::Received => self.receives_with,
        }
    }
}

/// A packet's message.
pub(super) struct Decrypted {
    pub plaintext: Vec<u8>,
    pub key: Key,
    /// Whether this is the node's first message in a session that its peer began. It shows that the node accepted
    /// the handshake.
    pub accepts_handshake: bool,
}

/// The sessions with one peer. The last is the most recently used.
#[derive(Default)]
pub(super) struct Sessions(VecDeque<Session>);

impl Sessions {
    /// Adds the keys of a handshake, if it answers one of these challenges. `recipient` is the key of its recipient.
    pub fn add_handshake(
        &mut self,
        direction: Direction,
        packet: &Packet,
        handshake: &Handshake,
        recipient: &KeyPair,
        challenges: &VecDeque<Vec<u8>>,
    ) {
        if self.0.iter().any(|session| packet.decrypt(&session.key(direction)).is_some()) {
            return;
        }
        let Some(shared) = recipient.agree(&handshake.ephemeral) else { return };
        let id = recipient.id();
        let mut candidates =
            challenges.iter().rev().map(|data| derive_keys(&shared, data, &handshake.source, &id));
        if let Some([initiator, responder]) =
            candidates.find(|[initiator, _]| packet.decrypt(initiator).is_some())
        {
            let session = match direction {
                Direction::Sent => {
                    Session { sends_with: initiator, receives_with: responder, offered: false }
                }
                Direction::Received => {
                    Session { sends_with: responder, receives_with: initiator, offered: true }
                }
            };
            push_bounded(&mut self.0, session, SESSIONS_MAX);
        }
    }

    /// Decrypts a packet with whichever session's key fits.
    pub fn decrypt(&mut self, direction: Direction, packet: &Packet) -> Option<Decrypted> {
        let try_session =
            |(index, session): (usize, &Session)| Some((index, packet.decrypt(&session.key(direction))?));
        let (index, plaintext) = self.0.iter().enumerate().rev().find_map(try_session)?;
        let mut session = self.0.remove(index)?;
        let accepts_handshake = direction == Direction::Sent && std::mem::take(&mut session.offered);
        let key = session.key(direction);
        self.0.push_back(session);
        Some(Decrypted { plaintext, key, accepts_handshake })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::id::Id;
    use crate::message::{Body, Message};
    use crate::packet::{Auth, Header};

    /// Shows `sessions` a handshake from a peer, and returns its packet.
    fn receive_handshake(sessions: &mut Sessions, number: u8) -> Packet {
        let (node, ephemeral, source) = (KeyPair::new([1; 32]), KeyPair::new([2; 32]), Id([3; 32]));
        let challenge = vec![number];
        let [key, _] =
            derive_keys(&ephemeral.agree(&node.public()).unwrap(), &challenge, &source, &node.id());
        let handshake =
            Handshake { source, signature: [0; 64], ephemeral: ephemeral.public(), record: Vec::new() };
        let header = Header { iv: [0; 16], nonce: [0; 12], auth: Auth::Handshake(handshake.clone()) };
        let packet =
            Packet::encrypt(header, &key, &Message { request_id: b"1", body: Body::Ping { seq: 1 } });
        sessions.add_handshake(Direction::Received, &packet, &handshake, &node, &[challenge].into());
        packet
    }

    #[test]
    fn sessions_are_bounded_and_one_in_use_is_kept() {
        let mut sessions = Sessions::default();
        let [used, unused] = [0, 1].map(|number| receive_handshake(&mut sessions, number));
        for number in 2..100 {
            receive_handshake(&mut sessions, number);
            assert!(sessions.decrypt(Direction::Received, &used).is_some());
        }
        assert_eq!(sessions.0.len(), SESSIONS_MAX);
        assert!(sessions.decrypt(Direction::Received, &unused).is_none());
    }
}
