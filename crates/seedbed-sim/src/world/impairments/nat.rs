//! The mappings of one NAT, which serves one node or a whole home. UDP and TCP each have their own.

use seedbed_format::schedule::{Nat, NatKind};
use seedbed_format::{NodeId, VirtualTime};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

/// Public ports are given out in turn from here up, so a new mapping has a port that was not in use lately.
const FIRST_PUBLIC_PORT: u16 = 20_000;
const PUBLIC_PORTS: u32 = (u16::MAX - FIRST_PUBLIC_PORT) as u32;

/// A node behind the NAT, and one of its ports.
pub(super) type Local = (NodeId, u16);

struct Mapping {
    local: Local,
    /// Whether it leads to an address that the node no longer has.
    is_abandoned: bool,
    /// The destinations that the node has sent to through it, each with the time at which that is forgotten.
    peers: BTreeMap<SocketAddr, VirtualTime>,
}

#[derive(Default)]
pub(super) struct Mappings {
    by_public_port: BTreeMap<u16, Mapping>,
    /// The public ports of each local one.
    by_local: BTreeSet<(Local, u16)>,
    /// Every public port with each of its peers, in the order in which they are forgotten.
    by_expiry: BTreeSet<(VirtualTime, u16, SocketAddr)>,
    /// How many ports have been tried in turn.
    tried: u32,
}

impl Mappings {
    /// Notes a datagram on its way out, and returns the public port that it gets, and whether its mapping is new.
    pub fn send(&mut self, nat: Nat, local: Local, destination: SocketAddr, now: VirtualTime) -> (u16, bool) {
        while self.by_expiry.first().is_some_and(|&(time, ..)| time <= now) {
            self.forget_next();
        }
        let serves = |port: &u16| {
            nat.kind != NatKind::Symmetric || self.by_public_port[port].peers.contains_key(&destination)
        };
        let existing =
            self.by_local.range((local, 0)..=(local, u16::MAX)).map(|&(_, port)| port).find(serves);
        let kept = Some(local.1)
            .filter(|port| nat.kind == NatKind::PortPreserving && !self.by_public_port.contains_key(port));
        let port = existing.or(kept).unwrap_or_else(|| self.free_port());
        let mapping = self.by_public_port.entry(port).or_insert(Mapping {
            local,
            is_abandoned: false,
            peers: BTreeMap::new(),
        });
        if let Some(former) = mapping.peers.insert(destination, now + nat.timeout) {
            self.by_expiry.remove(&(former, port, destination));
        }
        self.by_expiry.insert((now + nat.timeout, port, destination));
        self.by_local.insert((local, port));
        (port, existing.is_none())
    }

    /// Forgets the peer whose time comes first, and its mapping if that has no other.
    fn forget_next(&mut self) {
        let Some((_, port, peer)) = self.by_expiry.pop_first() else { return };
        let mapping = self.by_public_port.get_mut(&port).expect("a mapping outlasts its peers");
        mapping.peers.remove(&peer);
        if mapping.peers.is_empty() {
            self.by_local.remove(&(mapping.local, port));
            self.by_public_port.remove(&port);
        }
    }

    /// The next port that no mapping has. A full table loses the mapping that would have ended first.
    fn free_port(&mut self) -> u16 {
        while self.by_public_port.len() >= PUBLIC_PORTS as usize {
            self.forget_next();
        }
        loop {
            self.tried = self.tried.wrapping_add(1);
            let port = FIRST_PUBLIC_PORT + (self.tried % PUBLIC_PORTS) as u16;
            if !self.by_public_port.contains_key(&port) {
                return port;
            }
        }
    }

    /// Where a datagram from `source` to `public_port` leads, if the NAT lets it in.
    pub fn receive(&self, nat: Nat, source: SocketAddr, public_port: u16, now: VirtualTime) -> Option<Local> {
        let mapping = self.usable(public_port)?;
        let is_live = |&(_, forgotten): &(&SocketAddr, &VirtualTime)| *forgotten > now;
        let mut peers = mapping.peers.iter().filter(is_live).map(|(peer, _)| peer);
        let is_let_in = match nat.kind {
            NatKind::FullCone => peers.next().is_some(),
            NatKind::RestrictedCone => peers.any(|peer| peer.ip() == source.ip()),
            NatKind::PortRestrictedCone | NatKind::PortPreserving | NatKind::Symmetric => {
                peers.any(|peer| *peer == source)
            }
        };
        is_let_in.then_some(mapping.local)
    }

    /// Where this port leads, if it has a mapping.
    pub fn user(&self, public_port: u16, now: VirtualTime) -> Option<Local> {
        let mapping = self.usable(public_port)?;
        mapping.peers.values().any(|&forgotten| forgotten > now).then_some(mapping.local)
    }

    fn usable(&self, public_port: u16) -> Option<&Mapping> {
        self.by_public_port.get(&public_port).filter(|mapping| !mapping.is_abandoned)
    }

    /// Has the node's mappings only keep their ports, until they expire.
    pub fn abandon(&mut self, node: NodeId) {
        self.by_public_port.values_mut().for_each(|it| it.is_abandoned |= it.local.0 == node);
        self.by_local.retain(|(local, _)| local.0 != node);
    }

    pub fn forget(&mut self, node: NodeId) {
        self.by_public_port.retain(|_, mapping| mapping.local.0 != node);
        self.by_local.retain(|(local, _)| local.0 != node);
        self.by_expiry.retain(|(_, port, _)| self.by_public_port.contains_key(port));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use seedbed_node::{millis, secs};

    #[test]
    fn a_crowd_of_brief_mappings_does_not_displace_a_lasting_one() {
        let (mut mappings, peer) = (Mappings::default(), SocketAddr::from(([32, 0, 0, 1], 80)));
        let nat = |timeout| Nat { kind: NatKind::PortRestrictedCone, timeout };
        let (port, _) = mappings.send(nat(secs(7200)), (NodeId(0), 1), peer, VirtualTime::ZERO);
        for local in 1..60_000 {
            mappings.send(nat(secs(120)), (NodeId(1), local), peer, VirtualTime::ZERO + millis(local.into()));
        }
        assert_eq!(
            mappings.receive(nat(secs(7200)), peer, port, VirtualTime::ZERO + secs(60)),
            Some((NodeId(0), 1))
        );
    }
}
