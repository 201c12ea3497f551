//! What a scenario lets the network and the strategy do.

mod dial;
mod set;

pub use dial::{Dial, FaultShape};
pub use set::Faults;

use seedbed_format::schedule::{
    Action, Arrival, DiskFault, Fate, Forgery, Impairment, Slowness, StreamFault,
};
use seedbed_machine::points::BLOCKS_PER_SLICE;
use seedbed_node::{millis, secs};
use std::ops::Range;
use std::time::Duration;

use crate::dice::Dice;

impl From<DiskFault> for Faults {
    fn from(fault: DiskFault) -> Self {
        match fault {
            DiskFault::Full => Self::FULL_DISK,
            DiskFault::FailingSyncs => Self::FAILED_SYNC,
        }
    }
}

impl From<StreamFault> for Faults {
    fn from(fault: StreamFault) -> Self {
        match fault {
            StreamFault::Split(_) => Self::SPLIT,
            StreamFault::Reset => Self::RESET,
            StreamFault::SmallBuffers => Self::SMALL_BUFFERS,
        }
    }
}

/// The network and disks when nothing goes wrong.
#[derive(Clone, Debug)]
pub struct Links {
    /// Each datagram's base latency is drawn evenly from this. The default is 10 to 60 ms.
    pub latency: Range<Duration>,
    // Links that reorder bring races out with no fault allowed. They keep order by default, since this lasts through
    // `calm` and cannot be shrunk. Turn it off to model such a network. The gain was not measured, and no journal entry
    // has it.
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

/// The latency and the loss of particular links. See [`Sim::set_link`](crate::Sim::set_link).
#[derive(Clone, Debug, PartialEq)]
pub struct LinkQuality {
    /// Each datagram's base latency is drawn evenly from this. The default is that of [`Links`].
    pub latency: Range<Duration>,
    // This models a lossy link. It is zero by default, since it lasts through `calm` and cannot be shrunk. Set it to
    // measure a protocol, and allow `drop` to find bugs. The gain was not measured, and no journal entry has it.
    /// The chance that a datagram is lost, from 0, which is the default, to 1.
    pub loss: f64,
}

impl Default for LinkQuality {
    fn default() -> Self {
        Self { latency: Links::default().latency, loss: 0.0 }
    }
}

impl LinkQuality {
    #[expect(clippy::float_arithmetic, reason = "multiplying by a power of two is exact on every machine")]
    pub(crate) fn loses(&self, dice: &mut Dice) -> bool {
        const WHOLE: u64 = 1 << 32;
        dice.chance((self.loss * WHOLE as f64) as u64, WHOLE)
    }
}

/// The longest fault of a scenario that states none.
pub(crate) const LONGEST_FAULT_DEFAULT: Duration = secs(2);
/// A greater limit counts as this one, ten years, so that strategies can multiply it.
pub(crate) const LONGEST_FAULT_MAX: Duration = secs(10 * 365 * 24 * 3600);

/// Below this, Linux takes IPv6 off an interface.
pub(crate) const INTERFACE_MTU_MIN: u16 = 1280;

/// The limits on a strategy. The world applies them, so no strategy can overstep.
pub(crate) struct Allowance {
    pub faults: Faults,
    /// No hold, delay, wait in a queue, pause, partition or downtime lasts longer.
    pub longest: Duration,
    pub dial: Dial,
}

impl Allowance {
    pub fn new(faults: Faults) -> Self {
        Self { faults: faults.with_prerequisites(), longest: LONGEST_FAULT_DEFAULT, dial: Dial::FULL }
    }

    /// The longest that this fate may keep a datagram in flight, if it is allowed at all. The datagram's base
    /// latency is below `greatest`, and it is spared the faults in `spared`.
    pub fn flight_limit(&self, fate: Fate, greatest: Duration, spared: Faults) -> Option<Duration> {
        let has = |fault| self.faults.difference(spared).contains(fault);
        let limit = if has(Faults::DELAY) { self.longest.max(greatest) } else { greatest };
        match fate {
            Fate::Drop => has(Faults::DROP).then_some(Duration::ZERO),
            Fate::Damage(_) => has(Faults::DAMAGE).then_some(Duration::ZERO),
            Fate::Forge(Forgery::Damaged(_), _) => has(Faults::DAMAGE).then_some(self.longest),
            Fate::Forge(Forgery::From(_), _) => has(Faults::SPOOF).then_some(self.longest),
            Fate::Forge(Forgery::To(_), _) => has(Faults::MISDELIVER).then_some(self.longest),
            Fate::Stream(fault) => has(fault.into()).then_some(Duration::ZERO),
            Fate::Duplicate(_) => has(Faults::DUPLICATE).then_some(self.longest),
            Fate::Arrive(Arrival::Behind { .. }) => has(Faults::REORDER).then_some(limit),
            Fate::Arrive(Arrival::After(_) | Arrival::AtTimer { .. }) => Some(limit),
        }
    }

    /// Trims the action to what is allowed, and says whether any of it is.
    pub fn admit(&self, action: &mut Action) -> bool {
        let needs = match action {
            Action::Prompt(_) => Faults::PROMPT,
            Action::Impair { impairment, duration, .. } => {
                *duration = duration.map(|duration| duration.min(self.longest));
                if let Impairment::Uplink(link) | Impairment::Downlink(link) = impairment {
                    *link = link.draining_within(self.longest);
                }
                if let Impairment::SlowProcessor(Slowness { per_input, per_block }) = impairment {
                    *per_input = (self.longest / 2).min(*per_input);
                    *per_block = (self.longest / 2 / BLOCKS_PER_SLICE).min(*per_block);
                }
                if let Impairment::InterfaceMtu(bytes) = impairment {
                    *bytes = INTERFACE_MTU_MIN.max(*bytes);
                }
                Faults::of_impairment(*impairment)
            }
            Action::Roam(_) => Faults::ROAM,
            Action::Rebind(_) => Faults::REBIND,
            Action::Redeploy { downtime, how, .. } => {
                *downtime = self.longest.min(*downtime);
                Faults::of_redeployment(*how)
            }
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
            Action::Suspend { duration, .. } => {
                *duration = self.longest.min(*duration);
                Faults::SUSPEND
            }
            Action::Partition { duration, .. } => {
                *duration = self.longest.min(*duration);
                Faults::PARTITION
            }
            Action::Disk { fault, duration, .. } => {
                *duration = self.longest.min(*duration);
                Faults::from(*fault)
            }
        };
        self.faults.contains(needs)
    }
}
