//! Reads a node's datagrams, to label them and to report what the node's API does not show.

mod keyring;
mod replies;
mod sessions;

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};

use foldhash::fast::FixedState;
use seedbed::Label;
use seedbed::discovery::{Digest, Event, Identity, Query, RecordTags, RequestId, WireEvent, kind};
use smallvec::SmallVec;

use crate::cipher::Nonce;
use crate::curve::KeyPair;
use crate::id::Id;
use crate::message::{Body, Message};
use crate::packet::{Auth, Buffer, DATAGRAM_MAX, Packet};
use crate::record::Record;
pub use keyring::Keyring;
pub(crate) use replies::tag_of;
use replies::{Answers, Replies, ReplyId};
use sessions::{Decrypted, Direction, Sessions};

/// How many challenges are kept: of those sent to each peer, and of those received from it.
const CHALLENGES_MAX: usize = 32;

/// How many addresses are kept for each peer.
const ADDRESSES_MAX: usize = 32;

/// Its hasher has no keys, which would be taken from those of the node's own maps.
type Map<K, V> = HashMap<K, V, FixedState>;

/// A list, oldest first, with room for `N` items in place. Among hundreds of nodes, each pointer followed is a cache miss.
type List<T, const N: usize = 0> = SmallVec<[T; N]>;

/// The IV and the header of a challenge.
type Challenge = [u8; 63];

/// Decrypts the traffic of one boot of a node. It sees only bytes, so it works with any implementation.
///
/// It reports `Answered`, `Ponged`, `HandshakeAccepted`, `Encrypted` and `Wire`. A [`Reporter`](crate::Reporter) runs one for a
/// tokio node. Any other host shows it each datagram, and then emits what [`events`](Self::events) returns.
///
/// Its memory is bounded by the number of nodes on the keyring, however long the node runs.
pub struct Tap {
    key: KeyPair,
    id: Id,
    keyring: Keyring,
    /// The protocol id and version of the node's network, which its first packet shows.
    protocol: Option<[u8; 8]>,
    peers: Map<Id, Box<Peer>>,
    /// The peers that have each address among their own.
    asked_at: Map<(IpAddr, u16), List<Id>>,
    /// The data of the latest challenges from any address. A challenge does not say who sent it.
    stray_challenges: List<Challenge>,
    replies_sent: Answers,
    replies_received: Replies,
    events: Vec<Event>,
    /// The node's own records that it has sent, if they are wanted.
    own_records: Option<Vec<Record>>,
}

/// A node on the keyring with which this one has exchanged a packet.
struct Peer {
    /// The addresses at which the node has lately sent to it.
    addrs: List<SocketAddr, 1>,
    challenges_sent: List<Challenge>,
    challenges_received: List<Challenge>,
    sessions: Sessions,
}

impl Peer {
    fn new(sessions: Sessions) -> Peer {
        let (addrs, challenges_sent, challenges_received) = Default::default();
        Peer { addrs, challenges_sent, challenges_received, sessions }
    }

    fn was_asked_at(&self, address: SocketAddr) -> bool {
        self.addrs.iter().any(|addr| canonical(addr) == canonical(&address))
    }
}

impl Tap {
    /// The tap for the node with this identity.
    pub fn new(identity: &Identity, keyring: Keyring) -> Tap {
        let key = KeyPair::new(identity.secret);
        Tap {
            id: key.id(),
            key,
            keyring,
            protocol: None,
            peers: Map::default(),
            asked_at: Map::default(),
            stray_challenges: List::new(),
            replies_sent: Answers::default(),
            replies_received: Replies::default(),
            events: Vec::new(),
            own_records: None,
        }
    }

    pub(crate) fn keeping_own_records(self) -> Tap {
        Tap { own_records: Some(Vec::new()), ..self }
    }

    pub(crate) fn take_own_records(&mut self) -> Vec<Record> {
        self.own_records.as_mut().map(std::mem::take).unwrap_or_default()
    }

    fn keep_own_among(&mut self, sent: &[&[u8]]) {
        if let Some(own) = &mut self.own_records {
            let records = sent.iter().filter_map(|bytes| Record::decode_trusted(bytes).ok());
            own.extend(records.filter(|record| record.id == self.id));
        }
    }

    /// Reads a datagram that the node is sending, and returns its label.
    pub fn sent(&mut self, to: SocketAddr, datagram: &[u8]) -> Label {
        self.read_sent(to, datagram).unwrap_or(kind::Message.into())
    }

    /// Reads a datagram just before the node does. A message from an address where the node never used that session is
    /// passed over, since a session is bound to an address.
    pub fn received_from(&mut self, from: SocketAddr, datagram: &[u8]) {
        let buffer = &mut [0; DATAGRAM_MAX];
        let Ok(packet) = Packet::decode_in(buffer, self.protocol, datagram, &self.id) else { return };
        match packet.header.auth {
            Auth::Message { source }
                if !self.peers.get(&source).is_some_and(|peer| peer.was_asked_at(from)) => {}
            Auth::Challenge { .. } if self.asked_at.contains_key(&canonical(&from)) => {
                for id in &self.asked_at[&canonical(&from)] {
                    let peer = self.peers.get_mut(id).expect("no peer is forgotten");
                    push_once(&mut peer.challenges_received, challenge_of(&packet), CHALLENGES_MAX);
                }
                // A node may go by a challenge's nonce alone, and answer it to another address.
                self.read_received(datagram, packet, Some(from));
            }
            _ => self.read_received(datagram, packet, Some(from)),
        }
    }

    /// [`received_from`](Self::received_from), for a host that does not know where the datagram came from.
    pub fn received(&mut self, datagram: &[u8]) {
        if let Ok(packet) = Packet::decode_in(&mut [0; DATAGRAM_MAX], self.protocol, datagram, &self.id) {
            self.read_received(datagram, packet, None);
        }
    }

    fn read_received(&mut self, datagram: &[u8], packet: Packet<&[u8]>, from: Option<SocketAddr>) {
        let buffer = &mut [0; DATAGRAM_MAX];
        let arrived = self
            .open_received(datagram, &packet, from, buffer)
            .and_then(|(source, decrypted)| self.read_message(source, &packet, &decrypted));
        self.events.extend(arrived.map(Event::Wire));
    }

    /// Takes in a packet's challenge or keys. Returns its sender and its message, if the node can read one.
    fn open_received<'a>(
        &mut self,
        datagram: &[u8],
        packet: &Packet<&[u8]>,
        from: Option<SocketAddr>,
        buffer: &'a mut Buffer,
    ) -> Option<(Id, Decrypted<'a>)> {
        let direction = Direction::Received(from);
        match &packet.header.auth {
            Auth::Challenge { .. } => {
                let limit = CHALLENGES_MAX + 2 * self.peers.len();
                push_once(&mut self.stray_challenges, challenge_of(packet), limit);
                None
            }
            Auth::Handshake(handshake) => {
                let peer = self.peers.get_mut(&handshake.source)?;
                let challenges = peer.challenges_sent.iter().rev();
                let decrypted = peer.sessions.add_handshake(
                    direction,
                    packet,
                    (handshake, Some(Digest::of(datagram))),
                    (&self.key, self.id),
                    challenges,
                    buffer,
                )?;
                from.is_none_or(|from| peer.was_asked_at(from)).then_some((handshake.source, decrypted))
            }
            &Auth::Message { source } => {
                Some((source, self.peers.get_mut(&source)?.sessions.decrypt(direction, packet, buffer)?))
            }
        }
    }

    /// Takes the events that the datagrams so far have shown.
    pub fn events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// The same, without giving up their room.
    pub(crate) fn drain_events(&mut self) -> impl Iterator<Item = Event> {
        self.events.drain(..)
    }

    /// Returns an event if the packet completes a reply to the node.
    fn read_message(
        &mut self,
        source: Id,
        packet: &Packet<&[u8]>,
        decrypted: &Decrypted,
    ) -> Option<WireEvent> {
        let Message { request_id, body } = Message::decode(decrypted.plaintext).ok()?;
        let (peer, wire_id) = (source.tag(), Digest::of(request_id));
        let records = match body {
            Body::Pong { .. } | Body::TalkResponse(_) => RecordTags::default(),
            Body::Nodes { total, records } => {
                let reply = ReplyId { peer, wire_id, key: decrypted.key };
                self.replies_received.add(reply, total, &records, &packet.header.nonce).whole?
            }
            Body::FindNode(_) => {
                self.replies_sent.asked(peer, wire_id);
                return None;
            }
            Body::Ping { .. } | Body::TalkRequest { .. } => return None,
        };
        Some(WireEvent::ReplyArrived { peer, wire_id, records })
    }

    /// Returns `None` for a datagram that is malformed, or is for a node that is not on the keyring.
    fn read_sent(&mut self, to: SocketAddr, datagram: &[u8]) -> Option<Label> {
        // Until the protocol is known, a wrong id gives a well-formed header once in 16 million tries.
        let (buffer, protocol) = (&mut [0; DATAGRAM_MAX], self.protocol);
        if let Some(recipient) = self.keyring.likely_owner(to)
            && let Ok(packet) = Packet::decode_in(buffer, protocol, datagram, &recipient)
        {
            return self.read_sent_packet(to, recipient, packet);
        }
        let recipient =
            self.find_recipient(to, |id| Packet::decode_in(buffer, protocol, datagram, &id).is_ok())?;
        self.read_sent_packet(to, recipient, Packet::decode_in(buffer, protocol, datagram, &recipient).ok()?)
    }

    fn read_sent_packet(&mut self, to: SocketAddr, recipient: Id, packet: Packet<&[u8]>) -> Option<Label> {
        let buffer = &mut [0; DATAGRAM_MAX];
        self.protocol = Some(packet.protocol());
        if let Auth::Handshake(handshake) = &packet.header.auth {
            self.keep_own_among(&[&handshake.record]);
        }
        let known = self
            .peers
            .entry(recipient)
            .or_insert_with(|| Peer::new(Sessions::new(self.id, recipient)).into());
        if known.addrs.last() != Some(&to) {
            if !known.was_asked_at(to) {
                self.asked_at.entry(canonical(&to)).or_default().push(recipient);
            }
            let oldest = known.addrs.first().copied();
            push_once(&mut known.addrs, to, ADDRESSES_MAX);
            if let Some(dropped) =
                oldest.filter(|&oldest| !known.was_asked_at(oldest)).as_ref().map(canonical)
                && let Some(mut others) = self.asked_at.remove(&dropped)
            {
                others.retain(|other| *other != recipient);
                self.asked_at.extend((!others.is_empty()).then_some((dropped, others)));
            }
        }
        let Peer { challenges_sent, challenges_received, sessions, .. } = &mut **known;
        let peer = recipient.tag();
        match &packet.header.auth {
            Auth::Challenge { .. } => {
                push_once(challenges_sent, challenge_of(&packet), CHALLENGES_MAX);
                self.events.push(Event::Wire(WireEvent::ChallengeSent { peer }));
                return Some(kind::Challenge.into());
            }
            Auth::Handshake(handshake) => {
                let key = self.keyring.key_of(recipient, to)?;
                let challenges = challenges_received.iter().rev().chain(self.stray_challenges.iter().rev());
                sessions.add_handshake(
                    Direction::Sent(to),
                    &packet,
                    (handshake, None),
                    (&key, recipient),
                    challenges,
                    buffer,
                );
            }
            Auth::Message { .. } => {}
        }
        let Some(decrypted) = sessions.decrypt(Direction::Sent(to), &packet, buffer) else {
            self.events.push(Event::Wire(WireEvent::OpenerSent { peer }));
            return Some(kind::Opener.into());
        };
        if let Some(handshake) = decrypted.accepted {
            self.events.push(Event::Wire(WireEvent::Accepting { handshake }));
            self.events.push(Event::HandshakeAccepted { peer });
        }
        let (nonce, tag) = (packet.header.nonce, *packet.tag()?.first_chunk()?);
        self.events.push(Event::Encrypted { key: Digest::of(&decrypted.key), nonce, tag });

        let Message { request_id, body } = Message::decode(decrypted.plaintext).ok()?;
        let id = ReplyId { peer, wire_id: Digest::of(request_id), key: decrypted.key };
        let label = self.read_sent_message(to, id, body, &nonce).request(RequestId::of_wire_id(id.wire_id).0);
        let is_handshake = matches!(packet.header.auth, Auth::Handshake(_));
        Some(if is_handshake { Label { kind: kind::Handshake, ..label } } else { label })
    }

    /// Finds a recipient that is not the node which its address names. It is usually whoever was last there.
    fn find_recipient(&mut self, to: SocketAddr, mut unmasks: impl FnMut(Id) -> bool) -> Option<Id> {
        let asked = self.asked_at.get(&canonical(&to)).into_iter().flatten().rev().copied();
        let known = asked.chain(self.keyring.ids()).find(|&id| unmasks(id));
        known
            .or_else(|| self.keyring.add_owner_if(to, &mut unmasks))
            .or_else(|| self.keyring.add_invented_if(to, unmasks))
    }

    fn read_sent_message(&mut self, to: SocketAddr, id: ReplyId, body: Body<'_>, nonce: &Nonce) -> Label {
        let ReplyId { peer, wire_id, .. } = id;
        let asked = |query| Some(Event::Wire(WireEvent::RequestSent { peer, to, query, wire_id }));
        let answered = |records| Some(Event::Answered { peer, wire_id, records });
        let (label, event) = match body {
            Body::Ping { .. } => (kind::Ping.into(), asked(Query::Ping)),
            Body::TalkRequest { .. } => (kind::TalkRequest.into(), asked(Query::Talk)),
            Body::FindNode(distances) => {
                let distances = distances.into_iter().filter_map(|distance| distance.try_into().ok());
                (kind::FindNodes.into(), asked(Query::FindNodes(distances.collect())))
            }
            Body::Pong { seq, observed } => {
                self.events.push(Event::Ponged { peer, seq, observed });
                (kind::Pong.into(), answered(RecordTags::default()))
            }
            Body::TalkResponse(_) => (kind::TalkReply.into(), answered(RecordTags::default())),
            Body::Nodes { total, records } => {
                self.keep_own_among(&records);
                let progress = self.replies_sent.add(id, total, &records, nonce);
                (
                    Label::new(kind::Nodes).part(progress.parts, progress.total),
                    progress.whole.and_then(answered),
                )
            }
        };
        self.events.extend(event);
        label
    }
}

fn canonical(addr: &SocketAddr) -> (IpAddr, u16) {
    (addr.ip().to_canonical(), addr.port())
}

fn challenge_of(packet: &Packet<&[u8]>) -> Challenge {
    packet.header_bytes.try_into().expect("every challenge has the same length")
}

/// Appends an item, and drops the oldest if there are already `limit`.
fn push_bounded<T, const N: usize>(items: &mut List<T, N>, item: T, limit: usize) {
    if items.len() == limit {
        items.remove(0);
    }
    items.push(item);
}

/// As [`push_bounded`], but an equal item only moves to the end, so that copies of one push out no other. Says whether it is new.
fn push_once<T: PartialEq, const N: usize>(items: &mut List<T, N>, item: T, limit: usize) -> bool {
    let place = items.iter().rposition(|other| *other == item);
    match place {
        Some(place) => items[place..].rotate_left(1),
        None => push_bounded(items, item, limit),
    }
    place.is_none()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cipher::derive_keys;
    use crate::packet::{Handshake, Header};

    #[test]
    fn copies_of_one_challenge_do_not_push_out_another() {
        let bob = KeyPair::new([2; 32]).id();
        let mut tap =
            Tap::new(&Identity { secret: [1; 32], payload: Vec::new() }, [[2; 32]].into_iter().collect());
        let address = ([127, 0, 0, 1], 9000).into();
        for number in [0].into_iter().chain([1; CHALLENGES_MAX]) {
            let auth = Auth::Challenge { id_nonce: [number; 16], known_seq: 0 };
            let challenge = Packet::new(Header { iv: [0; 16], nonce: [0; 12], auth }, Vec::new());
            tap.sent(address, &challenge.encode(&bob));
            tap.received_from(address, &challenge.encode(&tap.id));
            tap.received(&challenge.encode(&tap.id));
        }
        let Peer { challenges_sent, challenges_received, .. } = &*tap.peers[&bob];
        assert_eq!([challenges_sent, challenges_received, &tap.stray_challenges].map(List::len), [2; 3]);
    }

    #[test]
    fn a_handshake_is_read_although_its_challenge_came_from_another_peers_address() {
        let [bob, eve, ephemeral] = [2, 3, 4].map(|byte| KeyPair::new([byte; 32]));
        let keyring = [[2; 32], [3; 32]].into_iter().collect();
        let mut tap = Tap::new(&Identity { secret: [1; 32], payload: Vec::new() }, keyring);
        let [bobs, eves] = [9000, 9001].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let (ada, header) = (tap.id, |auth| Header { iv: [0; 16], nonce: [0; 12], auth });
        tap.sent(eves, &Packet::new(header(Auth::Message { source: ada }), vec![0; 20]).encode(&eve.id()));
        let challenge = Packet::new(header(Auth::Challenge { id_nonce: [0; 16], known_seq: 0 }), Vec::new());
        tap.received_from(eves, &challenge.encode(&ada));

        let [key, _] =
            derive_keys(&ephemeral.agree(&bob.public()).unwrap(), &challenge.header_bytes, &ada, &bob.id());
        let handshake =
            Handshake { source: ada, signature: [0; 64], ephemeral: ephemeral.public(), record: Vec::new() };
        let ping = Message { request_id: &[1], body: Body::Ping { seq: 1 } };
        let packet = Packet::encrypt(header(Auth::Handshake(handshake)), &key, &ping);

        assert_eq!(tap.sent(bobs, &packet.encode(&bob.id())).kind, kind::Handshake);
    }

    #[test]
    fn a_reply_inside_a_handshake_arrives_once_and_only_from_where_the_node_asked() {
        let [bob, ephemeral] = [2, 3].map(|byte| KeyPair::new([byte; 32]));
        let asked = SocketAddr::from(([127, 0, 0, 1], 9000));
        for (from, arrivals) in [(asked, 1), (SocketAddr::new(asked.ip(), 9001), 0)] {
            let mut tap =
                Tap::new(&Identity { secret: [1; 32], payload: Vec::new() }, [[2; 32]].into_iter().collect());
            let header = |auth| Header { iv: [0; 16], nonce: [0; 12], auth };
            let challenge =
                Packet::new(header(Auth::Challenge { id_nonce: [0; 16], known_seq: 0 }), Vec::new());
            tap.sent(asked, &challenge.encode(&bob.id()));
            tap.events();
            let shared = ephemeral.agree(&tap.key.public()).unwrap();
            let [key, _] = derive_keys(&shared, &challenge.header_bytes, &bob.id(), &tap.id);
            let handshake = Handshake {
                source: bob.id(),
                signature: [0; 64],
                ephemeral: ephemeral.public(),
                record: Vec::new(),
            };
            let reply = Message { request_id: &[7], body: Body::TalkResponse(b"") };
            let datagram = Packet::encrypt(header(Auth::Handshake(handshake)), &key, &reply).encode(&tap.id);

            tap.received_from(from, &datagram);
            tap.received_from(from, &datagram);

            let arrived = WireEvent::ReplyArrived {
                peer: bob.id().tag(),
                wire_id: Digest::of(&[7]),
                records: RecordTags::default(),
            };
            assert_eq!(tap.events(), vec![Event::Wire(arrived); arrivals]);
        }
    }

    #[test]
    fn a_reply_counts_only_from_where_its_handshake_has_come() {
        let (bob, ephemeral) = (KeyPair::new([2; 32]).id(), KeyPair::new([3; 32]));
        let mut tap =
            Tap::new(&Identity { secret: [1; 32], payload: Vec::new() }, [[2; 32]].into_iter().collect());
        let [nat, own] = [9000, 9001].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let header = |auth| Header { iv: [0; 16], nonce: [0; 12], auth };
        let challenge = Packet::new(header(Auth::Challenge { id_nonce: [0; 16], known_seq: 0 }), Vec::new());
        let shared = ephemeral.agree(&tap.key.public()).unwrap();
        let [key, _] = derive_keys(&shared, &challenge.header_bytes, &bob, &tap.id);
        let from_bob = |auth, body| {
            Packet::encrypt(header(auth), &key, &Message { request_id: &[1], body }).encode(&tap.id)
        };
        let handshake =
            Handshake { source: bob, signature: [0; 64], ephemeral: ephemeral.public(), record: Vec::new() };
        let handshake = from_bob(Auth::Handshake(handshake), Body::Ping { seq: 1 });
        let reply = from_bob(Auth::Message { source: bob }, Body::TalkResponse(b""));
        let counts_from = |tap: &mut Tap, from| {
            tap.events.clear();
            tap.received_from(from, &reply);
            matches!(tap.events[..], [Event::Wire(WireEvent::ReplyArrived { .. })])
        };
        tap.sent(own, &challenge.encode(&bob));
        tap.sent(nat, &challenge.encode(&bob));

        tap.received_from(nat, &handshake);
        assert!(counts_from(&mut tap, nat) && !counts_from(&mut tap, own));

        tap.received_from(own, &handshake);
        assert!(counts_from(&mut tap, own));
    }

    /// The answers that a tap reports. `?` is a copy of the request arriving, and a letter is one of two parts leaving.
    fn answers_in(story: &str) -> String {
        let (bob, ephemeral) = (KeyPair::new([2; 32]).id(), KeyPair::new([3; 32]));
        let mut tap =
            Tap::new(&Identity { secret: [1; 32], payload: Vec::new() }, [[2; 32]].into_iter().collect());
        let (ada, at) = (tap.id, SocketAddr::from(([127, 0, 0, 1], 9000)));
        let header = |auth| Header { iv: [0; 16], nonce: [0; 12], auth };
        let challenge = Packet::new(header(Auth::Challenge { id_nonce: [0; 16], known_seq: 0 }), Vec::new());
        let shared = ephemeral.agree(&tap.key.public()).unwrap();
        let [bobs_key, adas_key] = derive_keys(&shared, &challenge.header_bytes, &bob, &ada);
        let record = |letter: u8| Record::sign(&KeyPair::new([letter; 32]), 1, at, &[]).unwrap();
        let handshake =
            Handshake { source: bob, signature: [0; 64], ephemeral: ephemeral.public(), record: Vec::new() };
        let mut auth = Auth::Handshake(handshake);
        tap.sent(at, &challenge.encode(&bob));
        for step in story.bytes() {
            if step == b'?' {
                let request =
                    Message { request_id: &[1], body: Body::FindNode(vec![256].into_iter().collect()) };
                let auth = std::mem::replace(&mut auth, Auth::Message { source: bob });
                tap.received_from(at, &Packet::encrypt(header(auth), &bobs_key, &request).encode(&ada));
            } else {
                let bytes = record(step).bytes;
                let body = Body::Nodes { total: 2, records: [&bytes[..]].into_iter().collect() };
                let part = Message { request_id: &[1], body };
                let packet = Packet::encrypt(header(Auth::Message { source: ada }), &adas_key, &part);
                tap.sent(at, &packet.encode(&bob));
            }
        }
        let letter = |tag| ('a'..='d').find(|&letter| record(letter as u8).tag() == tag).unwrap();
        let answers = tap.events().into_iter().filter_map(|event| match event {
            Event::Answered { records, .. } => Some(String::from_iter(records.iter().map(letter))),
            _ => None,
        });
        Vec::from_iter(answers).join(" ")
    }

    #[test]
    fn a_spare_copy_of_a_part_is_not_joined_to_the_next_answer() {
        for (story, answers) in [
            ("?aabb?ccdd", "ab cd"),
            ("?aaabbb?aaaddd", "ab ad"),
            ("??aabbccdd", "ab cd"),
            ("?aab?bccdd", "ab cd"),
            ("?abb?cd", "ab cd"),
            ("?aba?cd", "ab cd"),
            ("?aabb?aabb", "ab ab"),
            ("?aabb?bbaa", "ab ba"),
            ("?ab?ab?ad", "ab ab ad"),
            ("??abba", "ab ba"),
            ("??aba?bcd", "ab ab cd"),
            ("?a?bab", "ab ab"),
            ("?abab", "ab ab"),
            ("?aa?aa", ""),
        ] {
            assert_eq!(answers_in(story), answers, "{story}");
        }
    }

    #[test]
    fn the_tap_reads_a_network_with_its_own_protocol_id() {
        let [ada, bob] = [1, 2].map(|byte| KeyPair::new([byte; 32]).id());
        let mut opener = Packet::new(
            Header { iv: [0; 16], nonce: [0; 12], auth: Auth::Message { source: ada } },
            vec![0; 20],
        );
        opener.header_bytes[16..22].copy_from_slice(b"d5waku");
        let mut tap =
            Tap::new(&Identity { secret: [1; 32], payload: Vec::new() }, [[2; 32]].into_iter().collect());
        assert_eq!(tap.sent(([127, 0, 0, 1], 9000).into(), &opener.encode(&bob)), kind::Opener.into());
    }
}
