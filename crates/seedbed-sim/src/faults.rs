//! What a scenario lets the network and the strategy do.

use seedbed_format::schedule::{Action, Arrival, Fate};
use seedbed_node::{millis, secs};
use std::ops::Range;
use std::time::Duration;

bitflags::bitflags! {
    /// The kinds of fault that a strategy may use.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Faults: u64 {
        /// Lose datagrams, singly or in bursts.
        const DROP = 1;
        /// Deliver datagrams twice.
        const DUPLICATE = 1 << 1;
        /// Let datagrams overtake each other. Without `DELAY`, none takes longer than the base latency may.
        const REORDER = 1 << 2;
        /// Let datagrams take longer than the base latency.
        const DELAY = 1 << 3;
        /// Stop nodes for a while.
        const PAUSE = 1 << 4;
        /// Cut links, in one or both directions.
        const PARTITION = 1 << 5;
        /// Crash nodes and boot them again.
        const RESTART = 1 << 6;
        /// Let a restart empty the disk. It brings `RESTART` with it.
        const WIPE = 1 << 7;
        /// Let a restart change the address. It brings `RESTART` with it.
        const MOVE = 1 << 8;
        /// Ask nodes for extra requests, through the scenario's [`Prompter`](crate::Prompter).
        const PROMPT = 1 << 9;
    }
}

impl Faults {
    /// These faults, and those that they cannot happen without.
    pub(crate) fn with_prerequisites(self) -> Self {
        if self.intersects(Self::WIPE | Self::MOVE) { self | Self::RESTART } else { self }
    }
}

/// The network and disks when nothing goes wrong.
#[derive(Clone, Debug)]
pub struct Links {
    /// Each datagram's base latency is drawn evenly from this. The default is 10 to 60 ms.
    pub latency: Range<Duration>,
    /// Whether a link keeps order while [`Faults::REORDER`] is not allowed. True by default.
    pub keep_order: bool,
    /// How long a disk sync takes. The default is 5 ms.
    pub sync: Duration,
}

impl Default for Links {
    fn default() -> Self {
        Self { latency: millis(10)..millis(60), keep_order: true, sync: millis(5) }
    }
}

/// The limits on a strategy. The world applies them, so no strategy can overstep.
pub(crate) struct Allowance {
    pub faults: Faults,
    /// No hold, delay, pause, partition or downtime lasts longer.
    pub longest: Duration,
}

impl Allowance {
    pub fn new(faults: Faults) -> Self {
        Self { faults: faults.with_prerequisites(), longest: secs(2) }
    }

    /// The longest that this fate may keep a datagram in flight, if it is allowed at all.
    pub fn flight_limit(&self, fate: Fate, links: &Links) -> Option<Duration> {
        let has = |fault| self.faults.contains(fault);
        let limit = if has(Faults::DELAY) { self.longest.max(links.latency.end) } else { links.latency.end };
        match fate {
            Fate::Drop => has(Faults::DROP).then_some(Duration::ZERO),
            Fate::Duplicate(_) => has(Faults::DUPLICATE).then_some(self.longest),
            Fate::Arrive(Arrival::Behind { .. }) => has(Faults::REORDER).then_some(limit),
            Fate::Arrive(Arrival::After(_) | Arrival::AtTimer { .. }) => Some(limit),
        }
    }

    /// Trims the action to what is allowed, and says whether any of it is.
    pub fn admit(&self, action: &mut Action) -> bool {
        let needs = match action {
            Action::Prompt(_) => Faults::PROMPT,
            Action::Restart { downtime, wiped, moved, .. } => {
                *downtime = Some(downtime.map_or(self.longest, |downtime| downtime.min(self.longest)));
                *wiped &= self.faults.contains(Faults::WIPE);
                *moved &= self.faults.contains(Faults::MOVE);
                Faults::RESTART
            }
            Action::Pause { duration, .. } => {
                *duration = self.longest.min(*duration);
                Faults::PAUSE
            }
            Action::Partition { duration, .. } => {
                *duration = self.longest.min(*duration);
                Faults::PARTITION
            }
        };
        self.faults.contains(needs)
    }
}
