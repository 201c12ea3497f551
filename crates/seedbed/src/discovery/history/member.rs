//! What has been observed of one node.

use super::wire::Wire;
use super::{Lookup, Request};
use crate::discovery::observation::EndedRequest;
use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Digest, LookupId, Origin, PeerTag, Profile, Record, RequestId};
use std::net::SocketAddr;
use std::time::Duration;

/// A value for each node, made when it is first needed.
pub(crate) struct NodeMap<T>(Vec<T>);

impl<T> Default for NodeMap<T> {
    fn default() -> Self {
        NodeMap(Vec::new())
    }
}

impl<T: Default> NodeMap<T> {
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter()
    }

    pub fn get(&self, node: NodeId) -> Option<&T> {
        self.0.get(node.index())
    }

    pub fn get_mut(&mut self, node: NodeId) -> &mut T {
        if node.index() >= self.0.len() {
            self.0.resize_with(node.index() + 1, T::default);
        }
        &mut self.0[node.index()]
    }
}

/// A peer's record in a node's table.
pub(crate) struct TableEntry {
    pub seq: u64,
    pub content: Digest,
    /// When the peer entered the table.
    pub since: VirtualTime,
}

/// The first record that a node published at its present address, if it had another before.
#[derive(Clone, Copy)]
pub(crate) struct Move {
    pub at: VirtualTime,
    pub seq: u64,
}

/// A discovery node that takes part in the run.
pub(crate) struct Member {
    pub name: String,
    pub profile: Profile,
    pub bootnodes: Vec<Record>,

    pub boots: u32,
    pub booted_at: VirtualTime,
    /// Its address, while it is up.
    pub addr: Option<SocketAddr>,
    /// When this boot published its first record.
    ready_at: Option<VirtualTime>,
    /// When the present pause began, when the last one ended, and how long all the earlier ones took.
    paused_at: Option<VirtualTime>,
    pub(super) resumed_at: Option<VirtualTime>,
    paused_for: Duration,

    /// Its latest record, from this boot or an earlier one.
    pub record: Option<Record>,
    pub published_at: VirtualTime,
    /// Whether its disk has been lost since it published that record.
    pub wiped: bool,
    pub moved: Option<Move>,

    pub table: FxHashMap<PeerTag, TableEntry>,
    /// The open requests and lookups, oldest first.
    pub(super) requests: Vec<Request>,
    pub(super) lookups: Vec<Lookup>,
    pub(super) wire: Wire,
    /// When this boot last sent to each peer.
    pub(super) last_sent: FxHashMap<NodeId, VirtualTime>,
}

impl Member {
    pub(super) fn new(name: String, profile: Profile, bootnodes: Vec<Record>) -> Member {
        Member {
            name,
            profile,
            bootnodes,
            boots: 0,
            booted_at: VirtualTime::NEVER,
            addr: None,
            ready_at: None,
            paused_at: None,
            resumed_at: None,
            paused_for: Duration::ZERO,
            record: None,
            published_at: VirtualTime::NEVER,
            wiped: false,
            moved: None,
            table: FxHashMap::default(),
            requests: Vec::new(),
            lookups: Vec::new(),
            wire: Wire::default(),
            last_sent: FxHashMap::default(),
        }
    }

    /// How events name it, once it has published a record.
    pub fn tag(&self) -> Option<PeerTag> {
        self.record.as_ref().map(|record| record.id.tag())
    }

    /// Whether this boot has published a record.
    pub fn is_ready(&self) -> bool {
        self.ready_at.is_some()
    }

    /// Whether two peers are at the same logarithmic distance from this node.
    pub fn same_bucket(&self, one: PeerTag, other: PeerTag) -> bool {
        self.tag().is_some_and(|own| own.distance(one).leading_zeros() == own.distance(other).leading_zeros())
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
        self.ready_at.is_some_and(|ready| ready <= start)
            && !self.is_paused()
            && self.resumed_at.is_none_or(|resumed| resumed <= start)
    }

    /// The time on a clock that stops while this node is paused.
    pub fn unpaused(&self, now: VirtualTime) -> VirtualTime {
        self.paused_at.unwrap_or(now) - self.paused_for
    }

    pub fn close_lookup(&mut self, id: LookupId, now: VirtualTime) -> Option<Lookup> {
        let place = self.lookups.iter().position(|lookup| lookup.id == id)?;
        let mut lookup = self.lookups.remove(place);
        self.finish_lookup_on_wire(&mut lookup, now);
        Some(lookup)
    }

    /// The open request with this id.
    pub fn request(&self, id: RequestId) -> Option<&Request> {
        self.requests.iter().find(|request| request.id == id)
    }

    pub fn close_request(&mut self, id: RequestId) -> Option<Request> {
        let place = self.requests.iter().position(|request| request.id == id)?;
        Some(self.requests.remove(place))
    }

    /// Tells the lookup that made a request, if one did, how it ended.
    pub(super) fn credit_lookup(
        &mut self,
        &EndedRequest { request, reply, inferred, .. }: &EndedRequest<'_>,
    ) {
        if let Some(lookup) =
            self.lookups.iter_mut().find(|lookup| request.origin == Origin::Lookup(lookup.id))
        {
            lookup.note_reply(request, reply);
            if inferred && reply.is_complete() {
                lookup.note_answer_on_wire(request.peer);
            }
        }
    }

    pub(super) fn publish(&mut self, record: &Record, now: VirtualTime) {
        self.ready_at.get_or_insert(now);
        if self.record.replace(record.clone()).is_some_and(|earlier| earlier.addr != record.addr) {
            self.moved = Some(Move { at: now, seq: record.seq });
        }
        self.published_at = now;
        self.wiped = false;
    }

    pub(super) fn boot(&mut self, addr: SocketAddr, now: VirtualTime) {
        self.resume(now);
        self.addr = Some(addr);
        self.boots += 1;
        self.booted_at = now;
    }

    pub(super) fn crash(&mut self) {
        self.addr = None;
        self.ready_at = None;
        self.requests.clear();
        self.lookups.clear();
        self.wire = Wire::default();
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
