//! The bounds of a run, and how much of them it has used.

use seedbed_format::NodeId;
use std::collections::BTreeMap;

/// How much one node may do before the check `no-runaway` fails. Set it with [`Sim::set_bounds`](crate::Sim::set_bounds).
///
/// The defaults are far beyond what a sound node does. Tighter bounds catch smaller runaways, which shrink faster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bounds {
    /// How many datagrams it may send within one second of the virtual clock.
    pub datagrams_per_second: u32,
    /// How many of its timers may fire within one second of the virtual clock.
    pub timers_per_second: u32,
    /// How many bytes it may have allocated when it has finished handling an input.
    pub memory: usize,
}

impl Bounds {
    /// 250,000 datagrams or timers in a second, and 1 GiB.
    pub const DEFAULT: Bounds =
        Bounds { datagrams_per_second: 250_000, timers_per_second: 250_000, memory: 1 << 30 };
}

impl Default for Bounds {
    fn default() -> Self {
        Bounds::DEFAULT
    }
}

/// What a node has done in one second of the virtual clock.
#[derive(Clone, Copy, Default)]
pub(super) struct Counts {
    pub(super) second: u64,
    pub(super) datagrams: u32,
    pub(super) timers: u32,
}

/// The bounds, and each node's counts for the latest second in which it did anything.
#[derive(Default)]
pub(crate) struct Usage {
    pub bounds: Bounds,
    pub(super) counts: Vec<Counts>,
    /// How many multicasts and broadcasts each node has sent, and their bytes.
    pub sent_to_groups: BTreeMap<NodeId, (u64, u64)>,
    /// The nodes that are not ours and have passed a bound, each with that boot's number.
    pub(super) doomed: Vec<(NodeId, u32)>,
}
