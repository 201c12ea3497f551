//! A disk outside any run, for testing the code that turns system calls into its operations.

use super::files::Files;
use super::state::Disk;
use crate::effects::{Effect, Effects};
use seedbed_format::VirtualTime;
use std::time::Duration;

/// A disk that never crashes.
#[derive(Default)]
pub struct LoneDisk {
    disk: Disk,
    effects: Effects,
}

impl LoneDisk {
    /// Its files. Changes are stamped with `calendar`.
    pub fn files(&mut self, calendar: Duration) -> Files<'_> {
        self.disk.files(&mut self.effects, VirtualTime::ZERO, calendar)
    }

    /// The token of the sync that was started last, if nothing has been done since.
    pub fn take_sync(&mut self) -> Option<u64> {
        if let Effect::Sync { token, .. } = self.effects.list.pop()? { Some(token) } else { None }
    }
}
