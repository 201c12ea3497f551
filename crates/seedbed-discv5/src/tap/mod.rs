//! Reads a node's datagrams, to label them and to report what the node's API does not show.

mod keyring;
mod sessions;

use std::collections::HashMap;
use std::net::SocketAddr;

use seedbed::Label;
use seedbed::discovery::{Digest, Event, Identity, PeerTag, RecordTag, RecordTags, kind};

use crate::curve::KeyPair;
use crate::id::Id;
use crate::message::{Body, Message};
use crate::packet::{Auth, Packet};
use crate::record::Record;
pub use keyring::Keyring;
use sessions::Sessions;

/// Decrypts the traffic of one boot of a node. It sees only bytes, so it works with any implementation.
///
/// It reports `Answered`, `HandshakeAccepted` and `Encrypted`. A [`Reporter`](crate::Reporter) runs one for a tokio
/// node. Any other host shows it each datagram, and then emits what [`events`](Self::events) returns.
pub struct Tap {
    key: KeyPair,
    id: Id,
    keyring: Keyring,
    /// Who was last addressed at each address. A header can be read only with its recipient's id.
    recipients: HashMap<SocketAddr, Id>,
    sessions: HashMap<SocketAddr, Sessions>,
    /// The parts sent so far of the current answer. A node sends the parts of one answer in a row.
    parts: Vec<Vec<RecordTag>>,
    events: Vec<Event>,
}

impl Tap {
    /// The tap for the node with this identity.
    pub fn new(identity: &Identity, keyring: Keyring) -> Tap {
        let key = KeyPair::new(identity.secret);
        Tap {
            id: key.id(),
            key,
            keyring,
            recipients: HashMap::new(),
            sessions: HashMap::new(),
            parts: Vec::new(),
            events: Vec::new(),
        }
    }

    /// Reads a datagram that the node is sending, and returns its label.
    pub fn sent(&mut self, to: SocketAddr, datagram: &[u8]) -> Label {
        self.read_sent(to, datagram).unwrap_or(kind::Message.into())
    }

    /// Reads a datagram just before the node does.
    pub fn received(&mut self, from: SocketAddr, datagram: &[u8]) {
        let Ok(packet) = Packet::decode(datagram, &self.id) else { return };
        let sessions = self.sessions.entry(from).or_default();
        match &packet.header.auth {
            Auth::Challenge { .. } => sessions.add_challenge(&packet),
            Auth::Handshake(handshake) => sessions.add_handshake(&packet, handshake, &self.key, true),
            Auth::Message { .. } => {}
        }
    }

    /// Takes the events that the datagrams so far have shown.
    pub fn events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// Returns `None` for a datagram that is malformed, or is for a node that is not on the keyring.
    fn read_sent(&mut self, to: SocketAddr, datagram: &[u8]) -> Option<Label> {
        let (recipient, packet) = self.unmask(to, datagram)?;
        let sessions = self.sessions.entry(to).or_default();
        match &packet.header.auth {
            Auth::Challenge { .. } => {
                sessions.add_challenge(&packet);
                return Some(kind::Challenge.into());
            }
            Auth::Handshake(handshake) => {
                sessions.add_handshake(&packet, handshake, &self.keyring.key_of(recipient)?, false);
            }
            Auth::Message { .. } => {}
        }
        let Some(decrypted) = sessions.decrypt_sent(&packet) else { return Some(kind::Opener.into()) };
        let peer = recipient.tag();
        if decrypted.accepts_handshake {
            self.events.push(Event::HandshakeAccepted { peer });
        }
        let tag = *packet.tag()?.first_chunk()?;
        self.events.push(Event::Encrypted {
            key: Digest::of(&decrypted.key),
            nonce: packet.header.nonce,
            tag,
        });

        let label = self.read_message(peer, Message::decode(&decrypted.plaintext).ok()?);
        let is_handshake = matches!(packet.header.auth, Auth::Handshake(_));
        Some(if is_handshake { Label { kind: kind::Handshake, ..label } } else { label })
    }

    /// Finds the node whose id unmasks the datagram's header.
    fn unmask(&mut self, to: SocketAddr, datagram: &[u8]) -> Option<(Id, Packet)> {
        let last = self.recipients.get(&to).copied();
        let try_id = |id| Some((id, Packet::decode(datagram, &id).ok()?));
        let (id, packet) = last.into_iter().chain(self.keyring.ids()).find_map(try_id)?;
        self.recipients.insert(to, id);
        Some((id, packet))
    }

    fn read_message(&mut self, peer: PeerTag, Message { request_id, body }: Message<'_>) -> Label {
        let wire_id = Digest::of(request_id);
        let mut answered = |records| self.events.push(Event::Answered { peer, wire_id, records });
        let label = match body {
            Body::Ping { .. } => kind::Ping.into(),
            Body::FindNode(_) => kind::FindNodes.into(),
            Body::TalkRequest { .. } => kind::TalkRequest.into(),
            Body::Pong { .. } => {
                answered(RecordTags::default());
                kind::Pong.into()
            }
            Body::TalkResponse(_) => {
                answered(RecordTags::default());
                kind::TalkReply.into()
            }
            Body::Nodes { total, records } => {
                let records = records.into_iter().filter_map(|record| Record::decode_trusted(record).ok());
                self.parts.push(records.map(|record| record.tag()).collect());
                let part = self.parts.len() as u64;
                if part >= total {
                    answered(self.parts.drain(..).flatten().collect());
                }
                Label::new(kind::Nodes).part(part as u8, total as u8)
            }
        };
        // The number is short enough to read in a log. It is never zero, which means "not stated".
        label.request(1 + (wire_id.bits() % 99_999) as u32)
    }
}
