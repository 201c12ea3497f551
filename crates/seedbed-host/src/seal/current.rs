//! Who is running, the time of their turn, and the entropy that they see.

use std::cell::Cell;
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use seedbed_format::{NodeId, VirtualTime};
use seedbed_sim::{RunClock, SplitMix64};

use super::state::seal_state;

seal_state! {
    /// The run's seed.
    pub(super) static SEED: Cell<u64> = Cell::new(0);
    /// The running node and its boot, or `None` for the scenario.
    pub(crate) static NODE: Cell<Option<(NodeId, u32)>> = Cell::new(None);
    /// The time of the present or latest activation.
    pub(crate) static NOW: Cell<VirtualTime> = Cell::new(VirtualTime::ZERO);
    /// The time for code that is no node's.
    pub(crate) static CLOCK: RunClock = RunClock::at_start();
    /// How many nanoseconds the calendar of that activation's node is ahead.
    pub(crate) static SKEW: Cell<i64> = Cell::new(0);
    /// The state of the SplitMix64 generator that stands in for the operating system's.
    pub(crate) static ENTROPY: Cell<u64> = Cell::new(0);
}

/// Each process has its own, since a constructor may wait.
pub(super) static IS_CONSTRUCTING: AtomicBool = AtomicBool::new(false);

/// Whether the running process is in its constructors. They probe the machine where no user can prevent it, so what it
/// cannot have is absent, and not refused.
pub(crate) fn is_constructing() -> bool {
    IS_CONSTRUCTING.load(Relaxed)
}

/// The time of whoever is running.
#[inline]
pub(crate) fn time() -> VirtualTime {
    if NODE.get().is_some() { NOW.get() } else { CLOCK.time() }
}

/// The next number from [`ENTROPY`].
pub(crate) fn random() -> u64 {
    let mut generator = SplitMix64(ENTROPY.get());
    let bits = generator.next_u64();
    ENTROPY.set(generator.0);
    bits
}

/// Fills `bytes` from [`ENTROPY`].
pub(super) fn fill_random(bytes: &mut [MaybeUninit<u8>]) {
    for chunk in bytes.chunks_mut(8) {
        chunk.write_copy_of_slice(&random().to_le_bytes()[..chunk.len()]);
    }
}
