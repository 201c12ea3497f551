//! How much a worker runs at once.

use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, RefreshKind, System};

/// A worker's share of its machine.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// How many attempts it executes at once.
    pub slots: u32,
    /// How many bytes they may use together.
    pub memory: u64,
}

impl Capacity {
    /// A slot for each core, and three quarters of the memory. The limits of this process's cgroup count.
    pub fn of_this_machine() -> anyhow::Result<Self> {
        let mut system =
            System::new_with_specifics(RefreshKind::nothing().with_memory(MemoryRefreshKind::everything()))?;
        let own = sysinfo::Pid::from_u32(std::process::id());
        system.refresh_processes_specifics(
            ProcessesToUpdate::Some(&[own]),
            false,
            ProcessRefreshKind::nothing(),
        );
        // A container may show its cgroup only as the root.
        let limits = [system.process(own).and_then(|own| own.cgroup_limits()), system.cgroup_limits()];
        let memory = limits.iter().flatten().map(|it| it.total_memory).fold(system.total_memory(), u64::min);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Ok(Self { slots: cores as u32, memory: memory / 4 * 3 })
    }
}
