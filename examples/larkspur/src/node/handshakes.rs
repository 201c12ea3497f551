//! Both ends of the handshake: issuing a challenge, answering one, and accepting the answer.
//!
//! Only a valid answer or the clock ends a challenge, so no stale or forged packet can spoil a handshake.

use std::net::SocketAddr;

use seedbed_node::Label;
use seedbed_node::discovery::{Event, kind};
use sha2::{Digest, Sha256};

use super::{Context, Larkspur};
use crate::challenge::Challenge;
use crate::cipher::Nonce;
use crate::known::{self, Known};
use crate::outgoing::Writer;
use crate::scratch::{Purpose, Scratch};
use crate::session::{Keys, Peer, Role};
use crate::shared::Exchange;
use crate::wire::packet::{Auth, Handshake, Header, Packet};
use crate::{Defect, outgoing};

/// Bounds the work that a peer can cause with challenges to one request.
const CHALLENGES_ANSWERED_MAX: usize = 4;

/// A challenge that a request answered, and the datagram that did so.
pub struct Answered {
    challenge: Vec<u8>,
    handshake: Vec<u8>,
    keys: Keys,
}

/// What a valid handshake establishes.
struct Accepted {
    keys: Keys,
    record: Known,
    message: Scratch,
}

impl Larkspur {
    /// Challenges the sender of a packet that could not be read.
    pub(super) fn challenge(&mut self, cx: &mut Context, peer: Peer, nonce: Nonce) {
        if let Some(outstanding) = self.challenges.get(&peer, cx.now()) {
            if self.defects.has(Defect::ChallengeNotResent) {
                return;
            }
            // The peer may be answering it already, so it stands. It may also have been lost, so it goes again.
            if !self.defects.has(Defect::ChallengeOverwritten) {
                return outgoing::send_challenge(cx, &peer, outstanding.data);
            }
        }
        if !self.challenges.has_room() {
            return;
        }
        let known = self.table.get(&peer.id).cloned();
        let [iv, id_nonce] = self.challenge_randomness(cx, &peer);
        let auth = Auth::Challenge { id_nonce, known_seq: known.as_ref().map_or(0, |record| record.seq) };
        let mut header = Scratch::take(Purpose::Datagram);
        Header { iv, nonce, auth }.write(&mut header);
        let data = header[..].try_into().expect("a challenge has a fixed length");
        outgoing::send_challenge(cx, &peer, data);
        self.challenges.insert(Challenge { peer, issued_at: cx.now(), id_nonce, data, known });
    }

    fn challenge_randomness(&mut self, cx: &mut Context, peer: &Peer) -> [[u8; 16]; 2] {
        if self.defects.has(Defect::ChallengeRepeatedAfterRestart) {
            let count = self.sessions.get(peer, cx.now()).map_or(0, |session| session.handshakes);
            let seed = [&self.config.identity.secret[..], &peer.id.0, &count.to_be_bytes()].concat();
            let digest = Sha256::digest(seed);
            return [digest.as_chunks().0[0], digest.as_chunks().0[1]];
        }
        [cx.random(), cx.random()]
    }

    /// Answers a challenge with a handshake that carries the challenged request.
    pub(super) fn on_challenge(
        &mut self,
        cx: &mut Context,
        from: SocketAddr,
        packet: &Packet,
        id_nonce: &[u8; 16],
        known_seq: u64,
    ) {
        let nonce = &packet.header.nonce;
        let drawn =
            self.requests.near(from).find(|(_, request)| request.drew(from, nonce)).map(|(index, _)| index);
        let forgets = self.defects.has(Defect::ParallelOpeners);
        let heir = || self.requests.iter_mut().position(|request| !forgets && request.takes_on(from, nonce));
        let Some(index) = drawn.or_else(heir) else { return };
        let request = &mut self.requests[index];
        let (peer, data) = (request.peer, packet.header_bytes);
        let label = Label::new(kind::Handshake).request(request.id.0);
        // A repeated challenge may mean that our answer was lost. If it was only slow, a different answer
        // would leave us with keys that the peer never accepts. And each new answer sends every other request
        // again, which draws more challenges: copies of two, arriving in turn, would multiply without end.
        if let Some(answered) = request.answered.iter().find(|answered| answered.challenge == data) {
            if self.defects.has(Defect::EarlierAnswerRewindsNonce)
                && request.answered.last().is_some_and(|last| last.challenge != data)
            {
                self.sessions.get_or_begin(peer, cx.now()).install(answered.keys.clone(), self.defects);
            }
            return cx.send(from, &answered.handshake, label);
        }
        if request.answered.len() == CHALLENGES_ANSWERED_MAX {
            return;
        }

        let secret = cx.random();
        let own = self.record.get();
        let exchange = Exchange {
            initiator: (&self.id, &own.key),
            recipient: (&peer.id, &request.record.key),
            challenge: data,
        };
        let Some((ephemeral, signature, keys)) = &exchange.initiate(cx, &self.key, secret) else { return };
        let mut keys = Keys::new(Role::Initiator, *keys, id_nonce);
        let record = if known_seq < own.seq { &own.bytes[..] } else { &[] };
        let auth = Auth::Handshake(Handshake { source: self.id, signature, ephemeral, record });
        let mut scratch = Scratch::take(Purpose::Distances);
        let handshake =
            Writer::new(&peer.id, &mut keys).seal(cx, auth, &request.message(&mut scratch)).to_vec();
        cx.send(from, &handshake, label);
        request.answered.reserve_exact(1);
        request.answered.push(Answered { challenge: data.to_vec(), handshake, keys: keys.clone() });

        let carried = request.id;
        let session = self.sessions.get_or_begin(peer, cx.now());
        if session.current.is_some() && self.defects.has(Defect::ZeroWaitNeverEnds) {
            request.round_timer(cx);
        }
        session.install(keys, self.defects);
        // Whatever else was sent to this peer was as unreadable as the packet that it challenged.
        self.transmit_each(cx, peer, |request| request.id != carried);
    }

    /// Accepts a valid answer to our challenge, and handles the message inside.
    pub(super) fn on_handshake(
        &mut self,
        cx: &mut Context,
        peer: Peer,
        packet: &Packet,
        handshake: &Handshake,
    ) {
        let accepted = self.check_handshake(cx, peer, packet, handshake);
        if accepted.is_some() || self.defects.has(Defect::BadHandshakeBurnsChallenge) {
            self.challenges.remove(&peer);
        }
        let Some(Accepted { keys, record, message }) = accepted else { return };
        cx.emit(&Event::HandshakeAccepted { peer: peer.id.tag() });
        let session = self.sessions.get_or_begin(peer, cx.now());
        let (crossed, key) = (session.is_unconfirmed(), keys.read);
        session.install(keys, self.defects);
        // The challenge went to this address and was answered, which proves as much as a ping would.
        if record.addr == Some(peer.addr) {
            self.table.add_live(cx, &record);
        } else {
            self.table.hear_of(cx, &record);
        }
        if crossed && self.defects.has(Defect::RequestStranded) {
            self.restart_partial(cx, peer);
        }
        self.transmit_each(cx, peer, |request| request.is_waiting());
        self.on_message(cx, peer, &message, key, packet.header.nonce);
    }

    fn check_handshake(
        &mut self,
        cx: &mut Context,
        peer: Peer,
        packet: &Packet,
        handshake: &Handshake,
    ) -> Option<Accepted> {
        let Challenge { data, id_nonce, known, .. } = self.challenges.get(&peer, cx.now())?;
        let has_moved = known.as_ref().is_some_and(|known| known.addr != Some(peer.addr));
        if has_moved && self.defects.has(Defect::MovedPeerIgnored) {
            return None;
        }
        let record = match handshake.record {
            [] => known.clone()?,
            attached => known::verify(cx, attached).filter(|record| record.id == peer.id)?,
        };
        let exchange = Exchange {
            initiator: (&peer.id, &record.key),
            recipient: (&self.id, &self.record.get().key),
            challenge: data,
        };
        let keys = exchange.accept(cx, &self.key, handshake.ephemeral, handshake.signature)?;
        let keys = Keys::new(Role::Recipient, keys, id_nonce);
        let mut message = Scratch::take(Purpose::Message);
        packet.open(&keys.read, &mut message).then_some(Accepted { keys, record, message })
    }
}
