//! The keys of the handshakes between a node and one peer, derived from their packets.
//!
//! The tap cannot know which session the node has chosen to keep, so it keeps more of them than any node would. A
//! node may even save a session, so the keys also go in the run's notebook, where the taps of later boots find them.

use std::net::{IpAddr, SocketAddr};

use seedbed::discovery::Digest;
use seedbed::notebook;

use super::{ADDRESSES_MAX, Challenge, List, canonical, push_bounded, push_once};
use crate::cipher::{Key, derive_keys};
use crate::curve::KeyPair;
use crate::id::Id;
use crate::message::Message;
use crate::packet::{Buffer, Handshake, Packet};

/// How many sessions are kept for one peer. The one that has gone unused for longest is dropped first.
const SESSIONS_MAX: usize = 16;

/// How many of a peer's requests are remembered.
const REQUESTS_MAX: usize = 64;

/// Whether a packet leaves the node or reaches it, with the peer's address if that is known.
#[derive(Clone, Copy)]
pub(super) enum Direction {
    Sent(SocketAddr),
    Received(Option<SocketAddr>),
}

/// The keys of one handshake.
struct Session {
    sends_with: Key,
    receives_with: Key,
    /// The digest of the handshake's datagram, if the peer began the session and the node has not yet used it.
    offered: Option<Digest>,
    /// The request that the peer's handshake carried, unless another packet has carried it too.
    request: Option<Digest>,
    /// Where its handshake came from, and where the node has lately sent with it.
    addrs: List<(IpAddr, u16), 1>,
}

impl Session {
    fn new(sends_with: Key, receives_with: Key) -> Session {
        Session { sends_with, receives_with, offered: None, request: None, addrs: List::new() }
    }

    /// Puts the packet's message in `buffer` and returns its length, if the node can have sent or read it in this session.
    fn open(&self, direction: Direction, packet: &Packet<&[u8]>, buffer: &mut Buffer) -> Option<usize> {
        match direction {
            Direction::Sent(_) => packet.decrypt_in(buffer, &self.sends_with),
            Direction::Received(Some(from)) if !self.addrs.contains(&canonical(&from)) => None,
            Direction::Received(_) => packet.decrypt_in(buffer, &self.receives_with),
        }
    }

    fn key(&self, direction: Direction) -> Key {
        match direction {
            Direction::Sent(_) => self.sends_with,
            Direction::Received(_) => self.receives_with,
        }
    }
}

/// A packet's message.
pub(super) struct Decrypted<'a> {
    pub plaintext: &'a [u8],
    pub key: Key,
    /// The handshake, if this is the first message to show that the node accepted one. It is in that session, or it answers
    /// a request that only the handshake carried.
    pub accepted: Option<Digest>,
}

/// The sessions with one peer. The last is the most recently used.
pub(super) struct Sessions {
    recent: List<Session, 1>,
    /// The name of their note in the notebook.
    name: [[u8; 6]; 2],
    /// The sessions of earlier boots. One counts only once the node has sent with it, which shows that it was saved.
    earlier: Vec<Session>,
    /// The ids of the peer's latest requests.
    requests: List<Digest, 2>,
}

impl Sessions {
    pub fn new(node: Id, peer: Id) -> Sessions {
        let name = [node.tag().0, peer.tag().0];
        let note = notebook::read(name.as_flattened()).unwrap_or_default();
        let (keys, _) = note.as_chunks();
        let session = |&[sends_with, receives_with]: &[Key; 2]| Session::new(sends_with, receives_with);
        let earlier = keys.as_chunks().0.iter().map(session).collect();
        Sessions { recent: List::new(), name, earlier, requests: List::new() }
    }

    fn add(&mut self, session: Session) {
        push_bounded(&mut self.recent, session, SESSIONS_MAX);
        let newest = self.earlier.iter().chain(&self.recent).rev().take(SESSIONS_MAX);
        let mut keys: Vec<_> = newest.map(|session| [session.sends_with, session.receives_with]).collect();
        keys.reverse();
        notebook::write(self.name.as_flattened(), keys.as_flattened().as_flattened());
    }

    /// Adds the keys of a handshake, if it answers one of these challenges. `recipient` is the key and id of its recipient.
    /// Returns its message, unless it is a copy. It comes with the digest of its datagram, if the peer sent it.
    pub fn add_handshake<'a, 'b>(
        &mut self,
        direction: Direction,
        packet: &Packet<&[u8]>,
        (handshake, offered): (&Handshake, Option<Digest>),
        (recipient, id): (&KeyPair, Id),
        challenges: impl Iterator<Item = &'a Challenge>,
        buffer: &'b mut Buffer,
    ) -> Option<Decrypted<'b>> {
        if let Some(known) = self
            .recent
            .iter_mut()
            .find(|session| packet.decrypt_in(buffer, &session.key(direction)).is_some())
        {
            // The first copy may have come from an address at which the node would not take it.
            if let Direction::Received(Some(from)) = direction {
                push_once(&mut known.addrs, canonical(&from), ADDRESSES_MAX);
            }
            return None;
        }
        let shared = recipient.agree(&handshake.ephemeral)?;
        let mut candidates = challenges.map(|data| derive_keys(&shared, data, &handshake.source, &id));
        let ([initiator, responder], length) =
            candidates.find_map(|keys| Some((keys, packet.decrypt_in(buffer, &keys[0])?)))?;
        let plaintext = &buffer[..length];
        let session = match direction {
            Direction::Sent(_) => Session::new(initiator, responder),
            Direction::Received(from) => {
                let (request, addrs) = (self.note_request(plaintext), from.iter().map(canonical).collect());
                Session { offered, request, addrs, ..Session::new(responder, initiator) }
            }
        };
        self.add(session);
        Some(Decrypted { plaintext, key: initiator, accepted: None })
    }

    /// Takes in a message from the peer. Returns its id if it is a request that has not come before.
    fn note_request(&mut self, plaintext: &[u8]) -> Option<Digest> {
        let id = Message::is_request(plaintext).then(|| id_of(plaintext))??;
        let is_new = push_once(&mut self.requests, id, REQUESTS_MAX);
        self.recent.iter_mut().for_each(|session| _ = session.request.take_if(|request| *request == id));
        is_new.then_some(id)
    }

    /// The handshake whose request a message from the node answers, if it has not used those keys.
    fn answered_offer(&mut self, plaintext: &[u8]) -> Option<Digest> {
        let has_offer = self.recent.iter().any(|session| session.offered.is_some());
        let id = (has_offer && !Message::is_request(plaintext)).then(|| id_of(plaintext))??;
        self.recent.iter_mut().find(|session| session.request == Some(id))?.offered.take()
    }

    /// Decrypts a packet with whichever session's key fits.
    pub fn decrypt<'a>(
        &mut self,
        direction: Direction,
        packet: &Packet<&[u8]>,
        buffer: &'a mut Buffer,
    ) -> Option<Decrypted<'a>> {
        let mut open =
            |(index, session): (usize, &Session)| Some((index, session.open(direction, packet, buffer)?));
        let length = match self.recent.iter().enumerate().rev().find_map(&mut open) {
            Some((index, length)) => {
                self.recent[index..].rotate_left(1);
                length
            }
            None if matches!(direction, Direction::Sent(_)) => {
                let (index, length) = self.earlier.iter().enumerate().find_map(open)?;
                push_bounded(&mut self.recent, self.earlier.remove(index), SESSIONS_MAX);
                length
            }
            None => return None,
        };
        let (session, plaintext) = (self.recent.last_mut()?, &buffer[..length]);
        let key = session.key(direction);
        let accepted = match direction {
            Direction::Sent(to) => {
                push_once(&mut session.addrs, canonical(&to), ADDRESSES_MAX);
                session.offered.take().or_else(|| self.answered_offer(plaintext))
            }
            Direction::Received(_) => {
                self.note_request(plaintext);
                None
            }
        };
        Some(Decrypted { plaintext, key, accepted })
    }
}

fn id_of(plaintext: &[u8]) -> Option<Digest> {
    Some(Digest::of(Message::decode(plaintext).ok()?.request_id))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Body;
    use crate::packet::{Auth, DATAGRAM_MAX, Header};

    const PEER: SocketAddr = SocketAddr::new(IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 9000);
    const RECEIVED: Direction = Direction::Received(Some(PEER));

    fn borrowed(Packet { header, header_bytes, ciphertext }: &Packet) -> Packet<&[u8]> {
        Packet { header: header.clone(), header_bytes, ciphertext }
    }

    /// Whether the packet accepts a handshake, if it can be read.
    fn read(sessions: &mut Sessions, direction: Direction, packet: &Packet) -> Option<bool> {
        Some(sessions.decrypt(direction, &borrowed(packet), &mut [0; DATAGRAM_MAX])?.accepted.is_some())
    }

    /// Shows `sessions` a handshake from a peer, and returns its packet.
    fn receive_handshake(sessions: &mut Sessions, number: u8) -> Packet {
        let (node, ephemeral, source) = (KeyPair::new([1; 32]), KeyPair::new([2; 32]), Id([3; 32]));
        let challenge = [number; 63];
        let [key, _] =
            derive_keys(&ephemeral.agree(&node.public()).unwrap(), &challenge, &source, &node.id());
        let handshake =
            Handshake { source, signature: [0; 64], ephemeral: ephemeral.public(), record: Vec::new() };
        let header = Header { iv: [0; 16], nonce: [0; 12], auth: Auth::Handshake(handshake.clone()) };
        let packet =
            Packet::encrypt(header, &key, &Message { request_id: &[number], body: Body::Ping { seq: 1 } });
        sessions.add_handshake(
            RECEIVED,
            &borrowed(&packet),
            (&handshake, Some(Digest::of(&[number]))),
            (&node, node.id()),
            [challenge].iter(),
            &mut [0; DATAGRAM_MAX],
        );
        packet
    }

    /// Shows `sessions` a message, and says whether it accepts a handshake.
    fn accepts(sessions: &mut Sessions, key: Key, direction: Direction, request: u8, body: Body<'_>) -> bool {
        let header = Header { iv: [0; 16], nonce: [1; 12], auth: Auth::Message { source: Id([3; 32]) } };
        let packet = Packet::encrypt(header, &key, &Message { request_id: &[request], body });
        read(sessions, direction, &packet).unwrap()
    }

    #[test]
    fn an_answer_under_older_keys_accepts_the_handshake_that_alone_carried_its_request() {
        // The request of the second handshake also comes under the older keys: never, before it, or after it.
        for retry in [None, Some(0), Some(1)] {
            let mut sessions = Sessions::new(Id([1; 32]), Id([3; 32]));
            receive_handshake(&mut sessions, 0);
            let Session { sends_with, receives_with, .. } = sessions.recent[0];
            let answer = |sessions: &mut Sessions, request| {
                accepts(sessions, sends_with, Direction::Sent(PEER), request, Body::TalkResponse(b""))
            };
            let retry_at = |sessions: &mut Sessions, place| {
                if retry == Some(place) {
                    accepts(sessions, receives_with, RECEIVED, 1, Body::Ping { seq: 1 });
                }
            };
            assert!(answer(&mut sessions, 0));

            retry_at(&mut sessions, 0);
            receive_handshake(&mut sessions, 1);
            retry_at(&mut sessions, 1);

            assert!(!answer(&mut sessions, 9));
            assert_eq!(answer(&mut sessions, 1), retry.is_none());
            assert!(!answer(&mut sessions, 1));
        }
    }

    #[test]
    fn a_session_is_read_only_from_the_addresses_at_which_the_node_has_it() {
        let mut sessions = Sessions::new(Id([1; 32]), Id([3; 32]));
        let packet = receive_handshake(&mut sessions, 0);
        let (elsewhere, key) = (SocketAddr::new(PEER.ip(), 9001), sessions.recent[0].sends_with);
        let is_read_from =
            |sessions: &mut Sessions, from| read(sessions, Direction::Received(from), &packet).is_some();
        assert!(is_read_from(&mut sessions, Some(PEER)) && is_read_from(&mut sessions, None));
        assert!(!is_read_from(&mut sessions, Some(elsewhere)));

        accepts(&mut sessions, key, Direction::Sent(elsewhere), 5, Body::Ping { seq: 1 });

        assert!(is_read_from(&mut sessions, Some(elsewhere)));
    }

    #[test]
    fn sessions_are_bounded_and_one_in_use_is_kept() {
        let mut sessions = Sessions::new(Id([1; 32]), Id([3; 32]));
        let [used, unused] = [0, 1].map(|number| receive_handshake(&mut sessions, number));
        for number in 2..100 {
            receive_handshake(&mut sessions, number);
            assert!(read(&mut sessions, RECEIVED, &used).is_some());
        }
        assert_eq!(sessions.recent.len(), SESSIONS_MAX);
        assert!(read(&mut sessions, RECEIVED, &unused).is_none());
    }
}
