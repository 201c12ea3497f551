//! What a kernel knows from its start.

use std::net::SocketAddr;

use seedbed_format::NodeId;
use seedbed_machine::dice::SplitMix64;
use seedbed_machine::place::Ipv6Addresses;
use seedbed_machine::port::PowerOn;

/// What a kernel is told when it starts.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// The run's seed.
    pub seed: u64,
    /// The node, or `None` for the scenario's own code.
    pub node: Option<NodeId>,
    /// Which boot of the node this is, from 1.
    pub boot: u32,
    /// When its machine last started, unless that was before the run.
    pub power_on: Option<PowerOn>,
    /// Where peers look for this boot. The node owns every port of the IP address. If that is of IPv6, and
    /// not mapped, the node has no IPv4.
    pub address: SocketAddr,
    /// The length of the prefix of its IPv4 subnet.
    pub prefix: u8,
    /// Its addresses of IPv6, if it has that family.
    pub ipv6: Option<Ipv6Addresses>,
    /// The kind of code that makes the calls.
    pub role: Role,
}

impl Setup {
    /// A random number that is the same for every boot of the node.
    pub(crate) fn machine_key(&self) -> u64 {
        let node = self.node.map_or(u32::MAX, |node| node.0);
        SplitMix64::scramble(SplitMix64::scramble(self.seed) ^ u64::from(node))
    }

    /// A random number for this boot alone.
    pub(crate) fn boot_key(&self) -> u64 {
        SplitMix64::scramble(self.machine_key() ^ u64::from(self.boot))
    }
}

/// The kind of code that a kernel serves.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// The scenario's own code, which has no network and no disk.
    Scenario,
    /// A node that the simulator calls with each input. Its inputs do not pass through the kernel, so it cannot wait.
    Handlers,
    /// A node with a `main` of its own, which gets its inputs through descriptors.
    Main,
}
