//! What the world tells a disk.

use seedbed_format::VirtualTime;
use serde::{Deserialize, Serialize};

/// What the world tells a disk. Operations are named by their numbers, in ascending order.
#[derive(Serialize, Deserialize)]
pub enum DiskUpdate {
    /// These operations are durable.
    Durable(Vec<u64>),
    /// These operations will never be durable, since they are obsolete.
    Abandoned(Vec<u64>),
    /// These operations will never be durable, since a sync has failed to write them.
    Unwritten(Vec<u64>),
    /// Nothing gets more space before this time.
    FullUntil(VirtualTime),
    /// The process has ended after this many operations. Any later ones were in the part of its turn that never happened.
    Killed(u64),
    /// The power is cut. These unsynced operations are kept, each with the number of its bytes that are.
    PowerLost(Vec<(u64, u64)>),
    /// The disk is replaced by a new one.
    Wiped,
    /// The scenario puts a file at this path, when the node's calendar reads this.
    Installed(String, Vec<u8>, std::time::Duration),
    /// A new setup does, while the node is down. Operations elsewhere may be unsynced.
    Provided(String, Vec<u8>, std::time::Duration),
}
