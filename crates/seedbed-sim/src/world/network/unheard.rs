//! The count of traffic that went nowhere.

use seedbed_format::{NodeId, Unheard};
use seedbed_machine::address;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;

/// The ways in which traffic goes nowhere.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::world) enum Kind {
    Multicast,
    Broadcast,
    Ipv4,
    Ipv6,
    UnownedAddress,
    UnknownName,
}

impl Kind {
    /// What reports call its count.
    fn name(self) -> &'static str {
        match self {
            Self::Multicast => "multicast sends",
            Self::Broadcast => "broadcast sends",
            Self::Ipv4 => "ipv4 sends",
            Self::Ipv6 => "ipv6 sends",
            Self::UnownedAddress => "sends to unowned addresses",
            Self::UnknownName => "unknown names",
        }
    }

    /// Its count before the first, which serves as the example.
    fn none_yet(self, from: NodeId, to: impl Display) -> Unheard {
        Unheard { kind: self.name().into(), count: 0, from, to: format!("{to:.255}") }
    }
}

#[derive(Default)]
pub(crate) struct Tally {
    kinds: BTreeMap<Kind, Unheard>,
    /// For each group that has been sent to, its first sender and the number of sends, until a node hears one.
    groups: BTreeMap<SocketAddr, Option<(NodeId, u64)>>,
}

impl Tally {
    pub(in crate::world) fn count(&mut self, kind: Kind, from: NodeId, to: impl Display) {
        self.kinds.entry(kind).or_insert_with(|| kind.none_yet(from, to)).count += 1;
    }

    /// Counts a multicast or a broadcast, unless a node hears one for that address and port at any time.
    pub(in crate::world) fn count_for_group(&mut self, from: NodeId, to: SocketAddr) {
        if let Some((_, count)) = self.groups.entry(address::unmapped(to)).or_insert(Some((from, 0))) {
            *count += 1;
        }
    }

    #[inline]
    pub(in crate::world) fn has_groups(&self) -> bool {
        !self.groups.is_empty()
    }

    /// Whether a multicast or a broadcast has been sent to this address.
    pub(in crate::world) fn is_group(&self, to: SocketAddr) -> bool {
        self.groups.contains_key(&address::unmapped(to))
    }

    /// Notes that a node has taken a datagram for this address, which may be a group's.
    pub(in crate::world) fn note_heard(&mut self, to: SocketAddr) {
        self.groups.entry(address::unmapped(to)).and_modify(|sends| *sends = None);
    }

    pub fn all(&self) -> Vec<Unheard> {
        let mut kinds = self.kinds.clone();
        for (to, (from, count)) in self.groups.iter().filter_map(|(to, sends)| Some((to, (*sends)?))) {
            let kind = if to.ip().is_multicast() { Kind::Multicast } else { Kind::Broadcast };
            kinds.entry(kind).or_insert_with(|| kind.none_yet(from, to)).count += count;
        }
        kinds.into_values().collect()
    }
}
