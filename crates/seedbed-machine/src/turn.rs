//! One input for a node, as the world posts it.

use crate::port::Conditions;
use crate::process::Input;
use seedbed_format::{EventId, NodeId, VirtualTime};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// One input for one node, with everything that the node may know while it handles it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Turn<'a> {
    pub node: NodeId,
    pub boot: Boot,
    /// The input's id.
    pub id: EventId,
    pub now: VirtualTime,
    pub conditions: Conditions,
    /// Whether the scenario lets the process end.
    pub may_exit: bool,
    /// How many nanoseconds the node's calendar is ahead.
    pub skew: i64,
    #[serde(borrow)]
    pub input: Input<'a>,
}

/// What stays the same from a node's boot until its crash.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Boot {
    /// Counts from 1.
    pub number: u32,
    pub id: EventId,
    pub address: SocketAddr,
    /// The length of its subnet's prefix.
    pub prefix: u8,
    pub ipv6: Option<crate::place::Ipv6Addresses>,
    pub power_on: Option<crate::port::PowerOn>,
}
