//! What a kernel knows from its start.

use std::net::SocketAddr;

use seedbed_format::NodeId;
use seedbed_sim::SplitMix64;

/// What a kernel is told when it starts.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// The run's seed.
    pub seed: u64,
    /// The node, or `None` for the scenario's own code.
    pub node: Option<NodeId>,
    /// Which boot of the node this is, from 1.
    pub boot: u32,
    /// Where peers look for this boot. The node owns every port of the IP address.
    pub address: SocketAddr,
    /// The length of the prefix of the subnet that the address is in.
    pub prefix: u8,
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
