//! Which `sometimes` a run has reached.

use std::collections::BTreeSet;

/// The `sometimes` checks that a run has reached.
pub(super) struct Reached {
    pub any: bool,
    pub(super) literals: BTreeSet<String>,
    /// Whether a name is written in the code. One that a run makes up cannot be declared.
    pub(super) is_literal: fn(&str) -> bool,
}

impl Default for Reached {
    fn default() -> Self {
        Self { any: false, literals: BTreeSet::new(), is_literal: |_| false }
    }
}
