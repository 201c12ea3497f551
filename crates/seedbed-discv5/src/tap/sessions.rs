//! The keys of the handshakes between a node and one peer, derived from their packets.
//!
//! The tap cannot know which session the node has chosen to keep, so it keeps more of them than any node would. A
//! node may even save a session, so the keys also go in the run's notebook, where the taps of later boots find them.

use std::collections::VecDeque;

use seedbed::notebook;

use super::push_bounded;
use crate::cipher::{Key, derive_keys};
use crate::curve::KeyPair;
use crate::id::Id;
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
pub(super) struct Sessions {
    recent: VecDeque<Session>,
    /// The name of their note in the notebook.
    name: [[u8; 6]; 2],
    /// The sessions of earlier boots. One counts only once the node has sent with it, which shows that it was saved.
    earlier: Vec<Session>,
}

impl Sessions {
    pub fn new(node: Id, peer: Id) -> Sessions {
        let name = [node.tag().0, peer.tag().0];
        let note = notebook::read(name.as_flattened()).unwrap_or_default();
        let (keys, _) = note.as_chunks();
        let session =
            |&[sends_with, receives_with]: &[Key; 2]| Session { sends_with, receives_with, offered: false };
        Sessions { recent: VecDeque::new(), name, earlier: keys.as_chunks().0.iter().map(session).collect() }
    }

    fn add(&mut self, session: Session) {
        push_bounded(&mut self.recent, session, SESSIONS_MAX);
        let newest = self.earlier.iter().chain(&self.recent).rev().take(SESSIONS_MAX);
        let mut keys: Vec<_> = newest.map(|session| [session.sends_with, session.receives_with]).collect();
        keys.reverse();
        notebook::write(self.name.as_flattened(), keys.as_flattened().as_flattened());
    }

    /// Adds the keys of a handshake, if it answers one of these challenges. `recipient` is the key of its recipient.
    pub fn add_handshake<'a>(
        &mut self,
        direction: Direction,
        packet: &Packet,
        handshake: &Handshake,
        recipient: &KeyPair,
        challenges: impl Iterator<Item = &'a Vec<u8>>,
    ) {
        if self.recent.iter().any(|session| packet.decrypt(&session.key(direction)).is_some()) {
            return;
        }
        let Some(shared) = recipient.agree(&handshake.ephemeral) else { return };
        let id = recipient.id();
        let mut candidates = challenges.map(|data| derive_keys(&shared, data, &handshake.source, &id));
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
            self.add(session);
        }
    }

    /// Decrypts a packet with whichever session's key fits.
    pub fn decrypt(&mut self, direction: Direction, packet: &Packet) -> Option<Decrypted> {
        let open =
            |(index, session): (usize, &Session)| Some((index, packet.decrypt(&session.key(direction))?));
        let (mut session, plaintext) = match self.recent.iter().enumerate().rev().find_map(open) {
            Some((index, plaintext)) => (self.recent.remove(index)?, plaintext),
            None if direction == Direction::Sent => {
                let (index, plaintext) = self.earlier.iter().enumerate().find_map(open)?;
                (self.earlier.remove(index), plaintext)
            }
            None => return None,
        };
        let accepts_handshake = direction == Direction::Sent && std::mem::take(&mut session.offered);
        let key = session.key(direction);
        push_bounded(&mut self.recent, session, SESSIONS_MAX);
        Some(Decrypted { plaintext, key, accepts_handshake })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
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
        sessions.add_handshake(Direction::Received, &packet, &handshake, &node, [challenge].iter());
        packet
    }

    #[test]
    fn sessions_are_bounded_and_one_in_use_is_kept() {
        let mut sessions = Sessions::new(Id([1; 32]), Id([3; 32]));
        let [used, unused] = [0, 1].map(|number| receive_handshake(&mut sessions, number));
        for number in 2..100 {
            receive_handshake(&mut sessions, number);
            assert!(sessions.decrypt(Direction::Received, &used).is_some());
        }
        assert_eq!(sessions.recent.len(), SESSIONS_MAX);
        assert!(sessions.decrypt(Direction::Received, &unused).is_none());
    }
}
