//! Which worker process, on which machine, made an attempt.

use std::hash::{DefaultHasher, Hash, Hasher};

use crate::protocol::work::machine_of;

/// Names a worker process, across its sessions and across leaders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WorkerKey(u64);

/// Where an attempt took place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkerLocation {
    /// The process.
    pub worker: WorkerKey,
    pub(super) machine: u64,
}

impl WorkerLocation {
    /// The location of the worker with this [name](crate::protocol::work::Join::name).
    pub fn named(name: &str) -> WorkerLocation {
        let hash = |text: &str| {
            let mut hasher = DefaultHasher::new();
            text.hash(&mut hasher);
            hasher.finish()
        };
        WorkerLocation { worker: WorkerKey(hash(name)), machine: hash(machine_of(name)) }
    }

    /// Whether the two have one host name.
    pub fn shares_machine_with(self, other: WorkerLocation) -> bool {
        self.machine == other.machine
    }

    /// 0 for the same worker, 1 for another on its machine, and 2 for one elsewhere.
    pub(super) fn distance_to(self, other: WorkerLocation) -> u8 {
        u8::from(self != other) + u8::from(!self.shares_machine_with(other))
    }
}
