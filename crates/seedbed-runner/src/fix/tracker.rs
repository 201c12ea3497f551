//! Counting, while a log streams past, how much a run exposed a check.

use std::collections::BTreeMap;

use seedbed_format::log::{Entry, What};
use seedbed_format::{Ending, Exposure, Script};

/// Follows a log on behalf of one check.
pub(crate) struct Tracker {
    check: String,
    /// How often it held.
    pub(super) holds: u64,
}

impl Tracker {
    pub fn of(check: &str) -> Self {
        Self { check: check.into(), holds: 0 }
    }

    /// Takes the log's next entry.
    pub fn push(&mut self, entry: &Entry) {
        self.holds += u64::from(matches!(&entry.what, What::CheckHeld(name) if *name == self.check));
    }

    /// The exposure of the log, which has this ending.
    pub fn exposure(&self, ending: &Ending, defaults: BTreeMap<String, String>) -> Exposure {
        let is_counted = ending.coverage.exercised.contains_key(&self.check);
        Exposure {
            script: ending.script.as_ref().map(Script::stored),
            holds: self.holds,
            is_counted,
            defaults,
            conduct: BTreeMap::new(),
        }
    }
}
