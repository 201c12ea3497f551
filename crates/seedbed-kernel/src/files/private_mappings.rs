//! The private mappings of an image's files.

use std::collections::BTreeMap;

use seedbed_machine::disk::{InodeId, Pages};

/// The files that have been mapped privately, as they were after this many of the disk's operations.
#[derive(Default)]
pub(super) struct PrivateMappings {
    pub(super) seen: BTreeMap<InodeId, Pages>,
    pub(super) operations: u64,
}
