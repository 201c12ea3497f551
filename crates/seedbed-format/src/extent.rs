//! How much of a run that failed was judged.

use serde::{Deserialize, Serialize};

/// How far a run went on after its first failure. A list of known failures excuses only a run that was judged as far as
/// any run with those failures can be, since a new failure may lie in the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extent {
    /// Nothing says how far. Earlier releases and their builds did not record it.
    #[default]
    Unknown,
    /// The scenario returned, and every window closed.
    Whole,
    /// It had a failure that the scenario's code cannot go on from, such as a missed wait.
    EndedByFailure,
    /// It stopped early for another reason, which this clause gives.
    CutShort(String),
}

impl Extent {
    /// Why the run may have failures that its verdict does not list, as a clause.
    pub fn shortfall(&self) -> Option<&str> {
        match self {
            Self::Whole | Self::EndedByFailure => None,
            Self::CutShort(why) => Some(why),
            Self::Unknown => Some(
                "an earlier release of seedbed made it or its build, and does not say what it left out; compile and \
                 run it with this release",
            ),
        }
    }

    pub(crate) fn is_unknown(&self) -> bool {
        *self == Self::Unknown
    }
}
