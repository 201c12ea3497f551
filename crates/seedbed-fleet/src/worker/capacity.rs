//! How much a worker runs at once.

use sysinfo::{MemoryRefreshKind, RefreshKind, System};

/// A worker's share of its machine.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// How many attempts it executes at once.
    pub slots: u32,
    /// How many bytes they may use together.
    pub memory: u64,
}

impl Capacity {
    /// A slot for each core, and three quarters of the memory. A container's limits count.
    pub fn of_this_machine() -> anyhow::Result<Self> {
        let system =
            System::new_with_specifics(RefreshKind::nothing().with_memory(MemoryRefreshKind::everything()))?;
        let memory = system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Ok(Self { slots: cores as u32, memory: memory / 4 * 3 })
    }
}
