//! Who is running, and the time, the entropy and the process id that they see.
//!
//! Crates seed generators from clocks and ids. Real processes never agree on those, so here they
//! differ by seed, node and boot. Every clock still advances exactly as virtual time does.

use std::cell::Cell;
use std::mem::MaybeUninit;
use std::time::Duration;

use seedbed_format::{NodeId, VirtualTime};
use seedbed_sim::SplitMix64;

use super::state::seal_state;

/// The least that a monotonic clock reads at the start of a run. Code may subtract from an `Instant`.
const UPTIME_SECONDS_MIN: u64 = 1_000_000;
/// The calendar at the start of a run: 2026-01-01T00:00:00Z.
const DATE: Duration = Duration::from_secs(1_767_225_600);
/// How far a node's calendar may be ahead of virtual time, as between well synchronised machines.
const LEAD_NANOS_MAX: u64 = 900_000;
/// Linux's process ids are below this.
const PROCESS_ID_LIMIT: u64 = 1 << 22;
const PROCESS_ID_MIN: u64 = 1000;

seal_state! {
    /// The run's seed.
    pub(super) static SEED: Cell<u64> = Cell::new(0);
    /// The running node and its boot, or `None` for the scenario.
    pub(super) static NODE: Cell<Option<(NodeId, u32)>> = Cell::new(None);
    /// The time of the present or latest activation.
    pub(super) static NOW: Cell<VirtualTime> = Cell::new(VirtualTime::ZERO);
    /// The state of the SplitMix64 generator that stands in for the operating system's.
    pub(super) static ENTROPY: Cell<u64> = Cell::new(0);
}

/// A random number for the machine of whoever is running, and the number of their boot.
fn machine_and_boot() -> (u64, u64) {
    let (node, boot) = NODE.get().map_or((u32::MAX, 0), |(NodeId(node), boot)| (node, boot));
    (SplitMix64::scramble(SplitMix64::scramble(SEED.get()) ^ u64::from(node)), boot.into())
}

/// The time since the run began, by the running node's clocks. Each boot adds a nanosecond, so that two
/// boots at one instant read different times, and no clock goes back.
fn elapsed() -> Duration {
    let (machine, boot) = machine_and_boot();
    NOW.get().elapsed() + Duration::from_nanos(machine % LEAD_NANOS_MAX + boot)
}

/// The reading of the monotonic clock.
pub(super) fn monotonic() -> Duration {
    let (machine, _) = machine_and_boot();
    Duration::from_secs(UPTIME_SECONDS_MIN + (machine >> 32) % UPTIME_SECONDS_MIN) + elapsed()
}

/// The time since 1970.
pub(super) fn calendar() -> Duration {
    DATE + elapsed()
}

/// The id of the process, and of its only thread.
pub(super) fn process_id() -> usize {
    let (machine, boot) = machine_and_boot();
    (PROCESS_ID_MIN + SplitMix64::scramble(machine ^ boot) % (PROCESS_ID_LIMIT - PROCESS_ID_MIN)) as usize
}

/// The next number from [`ENTROPY`].
pub(super) fn random() -> u64 {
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
