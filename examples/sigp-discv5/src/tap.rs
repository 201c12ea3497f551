//! A classifier that reads a node's datagrams.
//!
//! It labels each, and reports what the crate's API does not show: answers, accepted handshakes and nonces. It sees
//! only bytes, so it is the same for every release, and cannot take the crate's word for anything.

use std::collections::HashMap;
use std::net::SocketAddr;

use seedbed::discovery::{Digest, Event, PeerId, PeerTag, RecordTag, kind};
use seedbed::{Classifier, Label, Link, TokioNode};
use seedbed_discv5::curve::KeyPair;
use seedbed_discv5::id::Id;
use seedbed_discv5::message::{Body, Message};
use seedbed_discv5::packet::{Auth, Packet};

use crate::records::Summary;
use crate::sessions::Sessions;
use crate::{Config, Keyring};

/// The classifier of one boot of a node.
pub struct Tap<T> {
    link: Link<T>,
    key: KeyPair,
    id: Id,
    keyring: Keyring,
    /// Who was last addressed where. A header can be read only with its recipient's id.
    recipients: HashMap<SocketAddr, Id>,
    sessions: HashMap<SocketAddr, Sessions>,
    /// The parts sent so far of the answer in hand. The crate sends one answer's parts in a row.
    parts: Vec<Vec<RecordTag>>,
}

impl<T: TokioNode<Event = Event>> Tap<T> {
    /// The tap for a node with this configuration.
    pub fn new(link: Link<T>, config: &Config) -> Self {
        let (key, keyring) = (KeyPair::new(config.identity.secret), config.keyring.clone());
        Tap {
            link,
            id: key.id(),
            key,
            keyring,
            recipients: HashMap::new(),
            sessions: HashMap::new(),
            parts: Vec::new(),
        }
    }

    fn recipient(&mut self, to: SocketAddr, datagram: &[u8]) -> Option<Id> {
        let mut candidates = self.recipients.get(&to).copied().into_iter().chain(self.keyring.ids());
        let id = candidates.find(|id| Packet::decode(datagram, id).is_ok())?;
        drop(candidates);
        self.recipients.insert(to, id);
        Some(id)
    }

    /// `None` for a datagram to a node that is not on the keyring.
    fn read(&mut self, to: SocketAddr, datagram: &[u8]) -> Option<Label> {
        let recipient = self.recipient(to, datagram)?;
        let packet = Packet::decode(datagram, &recipient).ok()?;
        let sessions = self.sessions.entry(to).or_default();
        match &packet.header.auth {
            Auth::Challenge { .. } => {
                sessions.challenge(&packet);
                return Some(kind::Challenge.into());
            }
            Auth::Handshake(handshake) => {
                sessions.handshake(&packet, handshake, &self.keyring.key_of(recipient)?, false);
            }
            Auth::Message { .. } => {}
        }
        let Some(opened) = sessions.open(&packet) else { return Some(kind::Opener.into()) };
        let peer = PeerId(recipient.0).tag();
        if opened.accepts {
            self.link.emit(&Event::HandshakeAccepted { peer });
        }
        let tag = *packet.tag()?.first_chunk()?;
        self.link.emit(&Event::Encrypted { key: Digest::of(&opened.key), nonce: packet.header.nonce, tag });

        let label = self.message(peer, Message::decode(&opened.message).ok()?);
        let is_handshake = matches!(packet.header.auth, Auth::Handshake(_));
        Some(if is_handshake { Label { kind: kind::Handshake, ..label } } else { label })
    }

    fn message(&mut self, peer: PeerTag, Message { request_id, body }: Message<'_>) -> Label {
        let wire_id = Digest::of(request_id);
        let answered = |records| self.link.emit(&Event::Answered { peer, wire_id, records });
        let label = match body {
            Body::Ping { .. } => kind::Ping.into(),
            Body::FindNode(_) => kind::FindNodes.into(),
            Body::TalkRequest { .. } => kind::TalkRequest.into(),
            Body::Pong { .. } => {
                answered(Default::default());
                kind::Pong.into()
            }
            Body::TalkResponse(_) => {
                answered(Default::default());
                kind::TalkReply.into()
            }
            Body::Nodes { total, records } => {
                self.parts.push(records.iter().map(|record| Summary::of(record).tag()).collect());
                let part = self.parts.len() as u64;
                if part >= total {
                    answered(self.parts.drain(..).flatten().collect());
                }
                Label::new(kind::Nodes).part(part as u8, total as u8)
            }
        };
        // Short enough to read in a log, and never zero, which means "not stated".
        label.request(1 + (wire_id.bits() % 99_999) as u32)
    }
}

impl<T: TokioNode<Event = Event>> Classifier for Tap<T> {
    fn sent(&mut self, to: SocketAddr, payload: &[u8]) -> Label {
        self.read(to, payload).unwrap_or(kind::Message.into())
    }

    fn received(&mut self, from: SocketAddr, payload: &[u8]) {
        let Ok(packet) = Packet::decode(payload, &self.id) else { return };
        let sessions = self.sessions.entry(from).or_default();
        match &packet.header.auth {
            Auth::Challenge { .. } => sessions.challenge(&packet),
            Auth::Handshake(handshake) => sessions.handshake(&packet, handshake, &self.key, true),
            Auth::Message { .. } => {}
        }
    }
}
