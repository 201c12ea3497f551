//! The count of traffic that went nowhere, and the uncarried traffic that a node could still be ready for.

use crate::{Uncarried, address};
use seedbed_format::{NodeId, Unheard, VirtualTime};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;

/// The ways in which traffic goes nowhere.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::world) enum Kind {
    Multicast,
    Broadcast,
    Ipv6,
    UnownedAddress,
    UnknownName,
}

impl Kind {
    pub fn of(traffic: Uncarried) -> Self {
        match traffic {
            Uncarried::Ipv6Multicast { .. } => Self::Ipv6,
            Uncarried::Datagram(to) if to.is_ipv6() => Self::Ipv6,
            Uncarried::Datagram(_) => Self::UnownedAddress,
        }
    }

    /// What reports call its count.
    fn name(self) -> &'static str {
        match self {
            Self::Multicast => "multicast sends",
            Self::Broadcast => "broadcast sends",
            Self::Ipv6 => "ipv6 sends",
            Self::UnownedAddress => "sends to unowned addresses",
            Self::UnknownName => "unknown names",
        }
    }

    /// Its count before the first, which serves as the example.
    fn none_yet(self, from: NodeId, to: impl Display) -> Unheard {
        Unheard { kind: self.name().into(), count: 0, from, to: format!("{to:.255}"), missed_by: None }
    }

    /// What a sentence calls it.
    fn noun(self) -> &'static str {
        match self {
            Self::Ipv6 => "IPv6",
            _ => self.name(),
        }
    }
}

/// Uncarried traffic that a real network would still be carrying.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::world) struct UnderWay {
    pub from: NodeId,
    pub traffic: Uncarried,
}

#[derive(Default)]
pub(crate) struct Tally {
    kinds: BTreeMap<Kind, Unheard>,
    /// For each group that has been sent to, its first sender and the number of sends, until a node hears one.
    groups: BTreeMap<SocketAddr, Option<(NodeId, u64)>>,
    /// Each with the latest time at which it could arrive.
    under_way: BTreeMap<UnderWay, VirtualTime>,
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

    /// Whether some node is known to have missed traffic of this kind.
    pub(in crate::world) fn is_missed(&self, kind: Kind) -> bool {
        self.kinds.get(&kind).is_some_and(|unheard| unheard.missed_by.is_some())
    }

    /// Notes that `receiver` would have received traffic that has been counted.
    pub(in crate::world) fn note_missed(&mut self, from: NodeId, traffic: Uncarried, receiver: NodeId) {
        let kind = Kind::of(traffic);
        if let Some(unheard) = self.kinds.get_mut(&kind).filter(|unheard| unheard.missed_by.is_none()) {
            (unheard.from, unheard.to) = (from, traffic.destination().to_string());
            unheard.missed_by = Some(receiver);
            self.under_way.retain(|each, _| Kind::of(each.traffic) != kind);
        }
    }

    pub(in crate::world) fn keep_under_way(&mut self, traffic: UnderWay, until: VirtualTime) {
        let latest = self.under_way.entry(traffic).or_default();
        *latest = until.max(*latest);
    }

    #[inline]
    pub(in crate::world) fn is_any_under_way(&self) -> bool {
        !self.under_way.is_empty()
    }

    /// What could arrive now.
    pub(in crate::world) fn under_way(&mut self, now: VirtualTime) -> Vec<UnderWay> {
        self.under_way.retain(|_, until| *until >= now);
        self.under_way.keys().copied().collect()
    }

    pub fn all(&self) -> Vec<Unheard> {
        let mut kinds = self.kinds.clone();
        for (to, (from, count)) in self.groups.iter().filter_map(|(to, sends)| Some((to, (*sends)?))) {
            let kind = if to.ip().is_multicast() { Kind::Multicast } else { Kind::Broadcast };
            kinds.entry(kind).or_insert_with(|| kind.none_yet(from, to)).count += count;
        }
        kinds.into_values().collect()
    }

    /// Why the attempt cannot pass, if a node has missed something. It names no node, so runs can share it.
    pub fn doubt(&self) -> Option<String> {
        let missed =
            Vec::from_iter(self.kinds.keys().filter(|&&kind| self.is_missed(kind)).map(|kind| kind.noun()));
        let kinds = missed.join(" and ");
        (!missed.is_empty()).then(|| {
            format!("{kinds} traffic would have reached a node, but the simulated network does not carry it")
        })
    }
}
