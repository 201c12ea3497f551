//! What stands for a whole log where two are compared.

use seedbed_node::VirtualTime;
use serde::{Deserialize, Serialize};

use crate::digest::Digest;

/// The hashes and totals of an event log, which are stored in place of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSummary {
    /// The hash of the whole log.
    pub hash: Digest,
    /// Hashes of its beginnings, shortest first.
    pub checkpoints: Vec<Checkpoint>,
    /// The number of entries.
    pub events: u64,
    /// The number of sends.
    pub datagrams: u64,
    /// The number of nodes that booted.
    pub nodes: u32,
    /// The virtual time at its end.
    pub time: VirtualTime,
}

/// The hash of the log's first entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// How many entries it covers.
    pub events: u64,
    /// The first bytes of their hash.
    pub hash: [u8; 8],
}
