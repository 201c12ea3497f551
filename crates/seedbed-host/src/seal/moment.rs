//! Who is running, and the time and entropy that they see.

use std::cell::Cell;
use std::time::Duration;

use seedbed_format::{NodeId, VirtualTime};

use super::state::seal_state;

/// What the monotonic clock reads at the start of a run. Code may subtract from an `Instant`.
const UPTIME: Duration = Duration::from_secs(1_000_000);
/// What the calendar reads then: 2026-01-01T00:00:00Z.
const DATE: Duration = Duration::from_secs(1_767_225_600);

seal_state! {
    /// The running node and its boot, or `None` for the scenario.
    pub(super) static NODE: Cell<Option<(NodeId, u32)>> = Cell::new(None);
    /// The time of the present or latest activation.
    pub(super) static NOW: Cell<VirtualTime> = Cell::new(VirtualTime::ZERO);
    /// The state of the SplitMix64 generator that stands in for the operating system's.
    pub(super) static ENTROPY: Cell<u64> = Cell::new(0);
}

/// The reading of the monotonic clock.
#[inline]
pub(super) fn monotonic() -> Duration {
    UPTIME + NOW.get().elapsed()
}

/// The time since 1970.
pub(super) fn calendar() -> Duration {
    DATE + NOW.get().elapsed()
}

/// Fills `bytes` from [`ENTROPY`].
pub(super) fn fill_random(bytes: &mut [u8]) {
    for chunk in bytes.chunks_mut(8) {
        ENTROPY.set(ENTROPY.get().wrapping_add(0x9e37_79b9_7f4a_7c15));
        let mut word = ENTROPY.get();
        word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        chunk.copy_from_slice(&(word ^ word >> 31).to_le_bytes()[..chunk.len()]);
    }
}
