//! How many fresh runs lacked a failure.

use std::collections::BTreeSet;
use std::fmt;

use seedbed_format::{GroupId, Rate};

/// What a trial that did not find a failure has shown. It displays as a clause, which with `#` does not call the
/// failure's build the old one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RuledOut {
    /// How many fresh runs did not have the failure.
    pub runs: u32,
    /// How many of those had another.
    pub other_failures: u32,
    /// Whether any of them judged the failure's check.
    pub(super) reaches_check: bool,
    /// Those of their other failures that may have taken its place.
    pub hiders: BTreeSet<GroupId>,
    /// What they lacked of [`Rate::judged`] and [`Rate::outputs`], with a user's leave.
    pub lacking: BTreeSet<String>,
    /// How often the old build had it.
    pub old: Option<Rate>,
}

impl fmt::Display for RuledOut {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "not found again in {} runs", self.runs)?;
        if self.other_failures > 0 {
            write!(f, ", of which {} failed in other ways", self.other_failures)?;
        }
        let build = if f.alternate() { "its own build" } else { "the old build" };
        match &self.old {
            Some(Rate { failures, runs, .. }) => write!(f, "; {build} failed {failures} of {runs}"),
            None => Ok(()),
        }
    }
}
