//! What has been observed of one node.

use super::{Lookup, Request, Requests};
use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Digest, LookupId, Origin, PeerTag, Profile, Record, Reply};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

/// A value for each node, made when it is first needed.
pub(crate) struct PerNode<T>(Vec<T>);

impl<T> Default for PerNode<T> {
    fn default() -> Self {
        PerNode(Vec::new())
    }
}

impl<T: Default> PerNode<T> {
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.iter_mut()
    }

    #[inline]
    pub fn get(&self, node: NodeId) -> Option<&T> {
        self.0.get(node.index())
    }

    #[inline]
    pub fn get_mut(&mut self, node: NodeId) -> &mut T {
        if node.index() >= self.0.len() {
            self.0.resize_with(node.index() + 1, T::default);
        }
        &mut self.0[node.index()]
    }
}

/// A peer's record in a node's table.
pub(crate) struct Entry {
    pub seq: u64,
    pub content: Digest,
    /// When the peer entered the table.
    pub since: VirtualTime,
}

/// A discovery node that takes part in the run.
///
/// The fields are in this order so that a datagram reads few cache lines: first what the other end of an exchange
/// needs to know, then the node's own exchanges, then the rest.
#[repr(C, align(64))]
pub(crate) struct Member {
    /// Shared with the nodes that have the same one.
    pub profile: Rc<Profile>,
    /// When this boot published its first record; never, until it has.
    pub ready_at: VirtualTime,
    pub(super) resumed_at: Option<VirtualTime>,
    paused_at: Option<VirtualTime>,
    pub boots: u32,
    tag: Option<PeerTag>,
    /// Its address, while it is up.
    pub addr: Option<SocketAddr>,

    paused_for: Duration,
    /// The open lookups, oldest first.
    pub lookups: Vec<Lookup>,
    pub requests: Requests,

    pub table: FxHashMap<PeerTag, Entry>,
    pub name: String,
    pub bootnodes: Vec<Record>,
    /// Its latest record, from this boot or an earlier one.
    pub record: Option<Record>,
    pub published_at: VirtualTime,
    /// Whether its disk has been lost since it published that record.
    pub wiped: bool,
}

impl Member {
    pub(super) fn new(name: String, profile: Rc<Profile>, bootnodes: Vec<Record>) -> Member {
        Member {
            name,
            profile,
            bootnodes,
            addr: None,
            boots: 0,
            tag: None,
            record: None,
            published_at: VirtualTime::NEVER,
            wiped: false,
            ready_at: VirtualTime::NEVER,
            resumed_at: None,
            paused_at: None,
            paused_for: Duration::ZERO,
            requests: Requests::default(),
            lookups: Vec::new(),
            table: FxHashMap::default(),
        }
    }

    pub fn tag(&self) -> Option<PeerTag> {
        self.tag
    }

    /// Whether this boot has published a record.
    pub fn is_ready(&self) -> bool {
        self.ready_at != VirtualTime::NEVER
    }

    /// Whether two peers are at the same logarithmic distance from this node.
    pub fn same_bucket(&self, one: PeerTag, other: PeerTag) -> bool {
        self.tag.is_some_and(|own| own.distance(one).leading_zeros() == own.distance(other).leading_zeros())
    }

    /// How many places are free in the bucket that a peer belongs in.
    pub fn room_for(&self, peer: PeerTag) -> usize {
        let taken = self.table.keys().filter(|&&held| self.same_bucket(held, peer)).count();
        self.profile.bucket_size.saturating_sub(taken)
    }

    pub fn is_paused(&self) -> bool {
        self.paused_at.is_some()
    }

    /// Whether it has been ready and unpaused from `start` until now.
    pub fn is_steady_since(&self, start: VirtualTime) -> bool {
        self.ready_at <= start && !self.is_paused() && self.resumed_at.is_none_or(|resumed| resumed <= start)
    }

    /// The time on a clock that stops while this node is paused.
    pub fn unpaused(&self, now: VirtualTime) -> VirtualTime {
        self.paused_at.unwrap_or(now) - self.paused_for
    }

    pub fn close_lookup(&mut self, id: LookupId) -> Option<Lookup> {
        let place = self.lookups.iter().position(|lookup| lookup.id == id)?;
        Some(self.lookups.remove(place))
    }

    /// Tells the lookup that made a request, if one did, how it ended.
    pub(super) fn credit_lookup(&mut self, request: &Request, reply: &Reply) {
        if let Some(place) = self.lookup_behind(request) {
            self.lookups[place].hear(request.peer, reply);
        }
    }

    /// The place of the lookup that made a request.
    pub(super) fn lookup_behind(&self, request: &Request) -> Option<usize> {
        let Origin::Lookup(id) = request.origin else { return None };
        self.lookups.iter().position(|lookup| lookup.id == id)
    }

    pub(super) fn publish(&mut self, record: &Record, now: VirtualTime) {
        self.ready_at = self.ready_at.min(now);
        self.record = Some(record.clone());
        self.tag = Some(record.id.tag());
        self.published_at = now;
        self.wiped = false;
    }

    pub(super) fn boot(&mut self, addr: SocketAddr, now: VirtualTime) {
        self.resume(now);
        self.addr = Some(addr);
        self.boots += 1;
    }

    pub(super) fn crash(&mut self) {
        self.addr = None;
        self.ready_at = VirtualTime::NEVER;
        self.requests = Requests::default();
        self.lookups.clear();
        self.table.clear();
    }

    pub(super) fn pause(&mut self, now: VirtualTime) {
        self.paused_at.get_or_insert(now);
    }

    pub(super) fn resume(&mut self, now: VirtualTime) {
        if let Some(paused_at) = self.paused_at.take() {
            self.paused_for += now - paused_at;
            self.resumed_at = Some(now);
        }
    }
}
