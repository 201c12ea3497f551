//! Which records a node may keep out of its table and its lookups: those that it cannot use, and those that its defences
//! refuse.

use super::entry::Direction;
use super::state::History;
use super::versions::Version;
use super::{Lookup, Member, TableEntry};
use crate::discovery::excuses::Excuses;
use seedbed_format::NodeId;
use seedbed_node::discovery::{PeerTag, SubnetLimit};
use std::net::IpAddr;
use std::rc::Rc;

fn same_subnet(limit: SubnetLimit, one: IpAddr, other: IpAddr) -> bool {
    let (common, prefix) = match (one, other) {
        (IpAddr::V4(one), IpAddr::V4(other)) => {
            ((one.to_bits() ^ other.to_bits()).leading_zeros(), Some(limit.prefix_v4))
        }
        (IpAddr::V6(one), IpAddr::V6(other)) => {
            ((one.to_bits() ^ other.to_bits()).leading_zeros(), limit.prefix_v6)
        }
        _ => return false,
    };
    prefix.is_some_and(|prefix| common >= prefix.into())
}

impl Member {
    /// Whether its table's filter rejects the record.
    pub fn filters_out(&self, version: &Version) -> bool {
        self.table_filter.as_ref().is_some_and(|admits| !admits(&version.record))
    }

    /// Whether it has no use for the record, whatever its table holds.
    pub fn rejects(&self, version: &Version) -> bool {
        // The node may have taken over the address that the record gives.
        version.addresses().any(|addr| self.has_address(addr))
            || !version.addresses().any(|addr| self.can_reach(addr))
            || self.filters_out(version)
    }

    /// "bucket" or "table", and the limit, if other peers take all the places there that the record's subnet may have.
    pub fn full_subnet(&self, version: &Version) -> Option<(&'static str, usize)> {
        self.subnet_with_room_for(0, version)
    }

    /// Whether the record takes the last place in the table that its subnet may have.
    pub fn fills_subnet(&self, version: &Version) -> bool {
        self.subnet_with_room_for(1, version).is_some()
    }

    /// [`full_subnet`](Self::full_subnet), if the table counts as full while it has no more than `room` places for that subnet.
    fn subnet_with_room_for(&self, room: usize, version: &Version) -> Option<(&'static str, usize)> {
        let (limit, peer) = (self.profile.defences.subnet_limit?, version.record.id.tag());
        version.addresses().find_map(|addr| {
            let neighbours = self.table.peers_at(|held| same_subnet(limit, addr.ip(), held));
            let neighbours = Vec::from_iter(neighbours.filter(|&other| other != peer));
            if neighbours.iter().filter(|&&other| self.same_bucket(peer, other)).count() >= limit.per_bucket {
                Some(("bucket", limit.per_bucket))
            } else {
                (neighbours.len() + room >= limit.per_table).then_some(("table", limit.per_table))
            }
        })
    }

    /// Whether other peers may take all the places in this one's bucket that incoming peers can have.
    pub fn may_be_full_of_incoming(&self, peer: PeerTag) -> bool {
        self.profile.defences.incoming_per_bucket.is_some_and(|limit| {
            let others = self.table.bucket(peer).iter().filter(|held| held.peer != peer);
            others.filter(|held| self.table.entry(held).direction != Direction::Outgoing).count() >= limit
        })
    }
}

impl History {
    /// Whether `node` may refuse to store one of the peer's records from this sequence number on.
    pub fn may_decline(&self, node: NodeId, peer: PeerTag, seq: u64) -> bool {
        let member = &self[node];
        let mut versions = self.records.of(peer).filter(|version| version.record.seq >= seq);
        versions.any(|version| member.rejects(version) || member.full_subnet(version).is_some())
    }

    /// Whether a lookup may pass over a peer, for what the record by which it knew of it says.
    pub fn may_pass_over(&self, node: NodeId, lookup: &Lookup, peer: PeerTag) -> bool {
        let member = &self[node];
        // A reply that a tap could not attribute may have brought the record of an address that the node has taken over.
        let is_named = |version: &&Rc<Version>| {
            lookup.versions.contains(&version.record.tag()) || member.has_address(version.record.addr)
        };
        let mut named = self.records.of(peer).filter(is_named);
        // A peer that has moved to a full subnet is evicted, and may leave the lookup too.
        let has_evicted = member.evicted_at >= Some(lookup.started);
        named.any(|version| member.rejects(version) || (has_evicted && member.full_subnet(version).is_some()))
    }

    /// Whether any record can be of no use to `node`.
    #[inline]
    pub(super) fn is_selective(&self, node: NodeId) -> bool {
        let (member, defences) = (&self[node], &self[node].profile.defences);
        self.records.are_uneven
            || member.addr.is_some_and(|addr| addr.is_ipv6())
            || defences.filters_table
            || defences.subnet_limit.is_some()
    }

    /// Whether no request of `node` to a peer can have failed since that entered its table.
    pub fn has_never_failed(&self, node: NodeId, peer: PeerTag, entry: &TableEntry) -> bool {
        let member = &self[node];
        let was_prompt = !entry.has_faltered
            && (entry.checked_at == entry.since
                || !(self.is_foreign(peer)
                    || self.is_excused(Excuses::LIMITED, node, self.node_of(peer), entry.since)))
            && !self.is_excused(Excuses::UNSEEN_GIVING_UP, node, None, entry.since);
        let is_undisturbed = |peer| !self.is_excused(Excuses::UNSEEN_FAILED_CHECK, node, peer, entry.since);
        // An opener from before an incoming session may still time out.
        let lead =
            if entry.direction == Direction::Outgoing { Default::default() } else { member.profile.settling };
        !entry.has_ever_failed
            && !member.wire.awaits(peer)
            && member.wire.last_opener(peer) <= Some(entry.since - lead)
            && member.wire.last_challenge(peer) <= Some(entry.since)
            && (was_prompt || self.node_of(peer).is_some_and(is_undisturbed))
    }
}
