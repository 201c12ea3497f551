//! The mappings of one NAT, which serves one node or a whole home. UDP and TCP each have their own.

use seedbed_format::schedule::{Nat, NatKind};
use seedbed_format::{NodeId, VirtualTime};
use std::collections::BTreeMap;
use std::net::SocketAddr;

/// Public ports are given out in turn from here up, so a new mapping has a port that was not in use lately.
const FIRST_PUBLIC_PORT: u16 = 20_000;
const PUBLIC_PORTS: u32 = (u16::MAX - FIRST_PUBLIC_PORT) as u32;

/// A node behind the NAT, and one of its ports.
pub(super) type Local = (NodeId, u16);

struct Mapping {
    local: Local,
    /// The destinations that the node has sent to through it, each with the time at which that is forgotten.
    peers: BTreeMap<SocketAddr, VirtualTime>,
    expires: VirtualTime,
}

#[derive(Default)]
pub(super) struct Mappings {
    by_public_port: BTreeMap<u16, Mapping>,
    /// How many ports have been tried in turn.
    tried: u32,
}

impl Mappings {
    /// Notes a datagram on its way out, and returns the public port that it gets, and whether its mapping is new.
    pub fn send(&mut self, nat: Nat, local: Local, destination: SocketAddr, now: VirtualTime) -> (u16, bool) {
        self.by_public_port.retain(|_, mapping| mapping.expires > now);
        let serves = |mapping: &Mapping| {
            mapping.local == local
                && (nat.kind != NatKind::Symmetric || mapping.peers.contains_key(&destination))
        };
        let existing = self.by_public_port.iter().find(|(_, mapping)| serves(mapping)).map(|(port, _)| *port);
        let kept = Some(local.1)
            .filter(|port| nat.kind == NatKind::PortPreserving && !self.by_public_port.contains_key(port));
        let port = existing.or(kept).unwrap_or_else(|| self.free_port());
        let expires = now + nat.timeout;
        let unused = Mapping { local, peers: BTreeMap::new(), expires };
        let mapping = self.by_public_port.entry(port).or_insert(unused);
        mapping.expires = expires;
        mapping.peers.retain(|_, forgotten| *forgotten > now);
        mapping.peers.insert(destination, expires);
        (port, existing.is_none())
    }

    /// The next port that no mapping has. If they have all, one of them loses its port.
    fn free_port(&mut self) -> u16 {
        let mut port = 0;
        for _ in 0..=PUBLIC_PORTS {
            self.tried = self.tried.wrapping_add(1);
            port = FIRST_PUBLIC_PORT + (self.tried % PUBLIC_PORTS) as u16;
            if !self.by_public_port.contains_key(&port) {
                break;
            }
        }
        self.by_public_port.remove(&port);
        port
    }

    /// Where a datagram from `source` to `public_port` leads, if the NAT lets it in.
    pub fn receive(&self, nat: Nat, source: SocketAddr, public_port: u16, now: VirtualTime) -> Option<Local> {
        let mapping = self.by_public_port.get(&public_port).filter(|mapping| mapping.expires > now)?;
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

    pub fn is_in_use(&self, public_port: u16, now: VirtualTime) -> bool {
        self.by_public_port.get(&public_port).is_some_and(|mapping| mapping.expires > now)
    }

    pub fn forget(&mut self, node: NodeId) {
        self.by_public_port.retain(|_, mapping| mapping.local.0 != node);
    }
}
