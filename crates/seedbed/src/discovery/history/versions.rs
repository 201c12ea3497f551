//! The latest versions of each peer's record.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Digest, PeerTag, Record, RecordTag};

/// How many of a peer's records are remembered, besides those that a table or a list of bootnodes holds.
const VERSIONS_KEPT: usize = 16;

/// See `DiscoveryConfig::second_address`.
type Reader = fn(&Record) -> Option<SocketAddr>;

/// One record of a peer.
pub(crate) struct Version {
    pub record: Record,
    second: Option<SocketAddr>,
}

impl Version {
    /// The addresses that it gives: none, one, or one of each family.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        [self.record.addr].into_iter().chain(self.second).filter(|addr| !addr.ip().is_unspecified())
    }
}

#[derive(Default)]
pub(crate) struct Records {
    /// The newest first. A search reads only the digests of their contents.
    by_peer: FxHashMap<PeerTag, VecDeque<(Digest, Rc<Version>)>>,
    of_bootnodes: FxHashMap<Digest, Rc<Version>>,
    /// The bytes in every record that there has been. If two have one tag, this is the shorter.
    lengths: FxHashMap<RecordTag, (usize, usize)>,
    readers: Vec<Reader>,
    /// The ids that nodes which are not ours have made up, and when.
    invented: FxHashMap<PeerTag, VirtualTime>,
    invented_by_node: FxHashMap<NodeId, FxHashSet<PeerTag>>,
    /// Those that can have a session at each address: one in their records, or one that their inventor has sent from.
    invented_by_address: FxHashMap<SocketAddr, FxHashSet<PeerTag>>,
    /// Whether some record gives no address of IPv4.
    pub(super) are_uneven: bool,
}

impl Records {
    /// Adds a type of node's way to find a record's second address.
    pub fn read_with(&mut self, reader: Reader) {
        if !self.readers.iter().any(|&known| std::ptr::fn_addr_eq(known, reader)) {
            self.readers.push(reader);
        }
    }

    pub fn read(&self, record: &Record) -> Version {
        Version { record: record.clone(), second: self.readers.iter().find_map(|read| read(record)) }
    }

    pub(super) fn note(&mut self, record: &Record) {
        let is_it =
            |known: &Rc<Version>| (known.record.content, known.record.addr) == (record.content, record.addr);
        if !self.of(record.id.tag()).any(is_it) {
            self.note_length(record);
            self.are_uneven |= record.addr.is_ipv6() || record.addr.ip().is_unspecified();
            let version = Rc::new(self.read(record));
            let versions = self.by_peer.entry(record.id.tag()).or_default();
            versions.push_front((record.content, version));
            let older = versions.split_off(VERSIONS_KEPT.min(versions.len()));
            versions.extend(older.into_iter().filter(|(_, version)| Rc::strong_count(version) > 1));
        }
    }

    pub fn note_length(&mut self, record: &Record) {
        let (least, most) = self.lengths.entry(record.tag()).or_insert((usize::MAX, 0));
        (*least, *most) = (record.bytes.len().min(*least), record.bytes.len().max(*most));
    }

    /// Whether anyone has published or made up such a record.
    pub fn has_existed(&self, record: RecordTag) -> bool {
        self.lengths.contains_key(&record)
    }

    /// How many bytes this record takes at least.
    pub fn least_length(&self, record: RecordTag) -> usize {
        self.lengths.get(&record).map_or(0, |&(least, _)| least)
    }

    /// How many it takes at most, or none if that is unknown.
    pub fn known_length(&self, record: RecordTag) -> usize {
        self.lengths.get(&record).map_or(0, |&(_, most)| most)
    }

    /// Whether its length is known exactly. Two records of one node can have the same number.
    pub fn is_length_exact(&self, record: RecordTag) -> bool {
        self.lengths.get(&record).is_some_and(|(least, most)| least == most)
    }

    pub(super) fn note_bootnode(&mut self, record: &Record) {
        self.note(record);
        let version = self.find(record.id.tag(), record.content).cloned();
        self.of_bootnodes.extend(version.map(|version| (record.content, version)));
    }

    pub(super) fn invent(&mut self, record: &Record, inventor: NodeId, now: VirtualTime) {
        self.invented_by_node.entry(inventor).or_default().insert(record.id.tag());
        for addr in self.read(record).addresses() {
            self.invented_by_address.entry(addr).or_default().insert(record.id.tag());
        }
        self.invented.entry(record.id.tag()).or_insert(now);
        self.note(record);
    }

    /// Notes that a node's datagram has come from this address, as may then any id that it has made up.
    pub(super) fn note_source(&mut self, sender: NodeId, source: SocketAddr) {
        if let Some(ids) = self.invented_by_node.get(&sender) {
            self.invented_by_address.entry(source).or_default().extend(ids);
        }
    }

    pub(super) fn invented_ids_at(&self, addr: SocketAddr) -> usize {
        self.invented_by_address.get(&addr).map_or(0, FxHashSet::len)
    }

    pub fn invented_at(&self, peer: PeerTag) -> Option<VirtualTime> {
        self.invented.get(&peer).copied()
    }

    pub fn of(&self, peer: PeerTag) -> impl Iterator<Item = &Rc<Version>> {
        self.by_peer.get(&peer).into_iter().flatten().map(|(_, version)| version)
    }

    pub fn find(&self, peer: PeerTag, content: Digest) -> Option<&Rc<Version>> {
        Some(&self.by_peer.get(&peer)?.iter().find(|known| known.0 == content)?.1)
    }
}
