//! Listeners, and which of them a dial reaches.

use super::connection::Settings;
use super::segment::{Ends, Owner};
use crate::address;
use crate::dice::mix;
use seedbed_format::VirtualTime;
use std::net::SocketAddr;

/// What a socket listens for.
#[derive(Clone, Copy, Debug)]
pub struct Listening {
    pub owner: Owner,
    /// Its IP address may be the wildcard of either version.
    pub address: SocketAddr,
    /// Whether it is a socket of IPv6.
    pub is_v6: bool,
    /// One more connection than this may wait to be accepted.
    pub backlog: usize,
    /// Those that its connections start with.
    pub settings: Settings,
}

impl Listening {
    /// How well it suits a dial, if at all. Listeners that share a port divide the diallers among them.
    pub(super) fn fit(&self, Ends { local, remote, .. }: Ends) -> Option<impl Ord + use<>> {
        let own = self.address.ip();
        let takes_version = if local.is_ipv4() { !self.settings.is_only_v6 } else { own.is_ipv6() };
        let covers = own == local.ip() || own.is_unspecified() && takes_version;
        (covers && self.address.port() == local.port())
            .then(|| (!own.is_unspecified(), !self.is_v6, mix(address::bits(&remote), self.owner.0 as u64)))
    }
}

/// All that is left of a dial that a crowded listener has answered.
#[derive(Clone)]
pub(super) struct Cookie {
    /// The numbers of a segment that returns it.
    pub sequence: u64,
    pub acknowledged: u64,
    pub expires: VirtualTime,
}
