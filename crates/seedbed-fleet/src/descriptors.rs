//! How a coordinator shares out the files that it may have open.
//!
//! The store needs new descriptors to flush, and fails without them. Callers can wait, so they get only what is left.

use rustix::process::{Resource, getrlimit};

/// For the runtimes, the connections between coordinators, and the files that the store is writing.
const FIXED: usize = 64;
/// The log, the state, and a state that is being received.
const DATABASES: usize = 3;

/// How many descriptors each use may take.
#[derive(Clone, Copy, Debug)]
pub struct DescriptorBudget {
    /// The files that one database keeps open for reading.
    pub cached_files: usize,
    /// Connections whose caller is not known yet.
    pub handshakes: usize,
    /// Connections of workers and clients.
    pub callers: usize,
    /// Those of them that workers' sessions may take. The rest are for clients and for downloads.
    pub sessions: usize,
}

impl DescriptorBudget {
    pub fn of_this_process() -> DescriptorBudget {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 24) as usize;
        let cached_files = (limit / 32).clamp(10, 900);
        let rest = limit.saturating_sub(FIXED + DATABASES * cached_files).max(16);
        let (handshakes, callers) = (rest / 8, rest - rest / 8);
        DescriptorBudget { cached_files, handshakes, callers, sessions: callers - (callers / 16).max(8) }
    }
}
