//! The groups that a socket has joined.

use std::net::Ipv4Addr;

use crate::network::{Device, Ip};

pub(super) struct Multicast {
    /// The groups that the socket has joined, each on one interface, and by the address that it named, which may be the wildcard.
    pub(super) memberships: Vec<(Ip, Device, Ip)>,
    /// The interface and the address that `IP_MULTICAST_IF` has chosen. The address may be the wildcard.
    pub device: Option<Device>,
    pub source: Ipv4Addr,
}

impl Default for Multicast {
    fn default() -> Self {
        Self { memberships: Vec::new(), device: None, source: Ipv4Addr::UNSPECIFIED }
    }
}
