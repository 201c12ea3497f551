//! How much of a run that failed was judged.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::digest::Digest;

/// How far a run went on after its first failure. A list of known failures excuses only a run that was judged as far as
/// any run with those failures can be, since a new failure may lie in the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extent {
    /// Nothing says how far. Earlier releases and their builds did not record it.
    #[default]
    Unknown,
    /// The scenario returned, and every window closed.
    Whole,
    /// Like [`EndedBy`](Self::EndedBy), from an earlier release's build, which did not say by which failure.
    EndedByFailure,
    /// It stopped early for another reason, which this clause gives.
    CutShort(String),
    /// It had a failure that the scenario's code cannot go on from, such as a missed wait. This has a digest of that
    /// failure's check and cause, or for a search, of each that ended an attempt.
    EndedBy(BTreeSet<Digest>),
}

impl Extent {
    /// That of an attempt which a failure ended, given the check and cause as they are stored.
    pub fn ended_by(check: &str, cause: &str) -> Self {
        Self::EndedBy([digest(check, cause)].into())
    }

    /// Whether it says that a failure with this check and cause ended the run.
    pub fn names(&self, check: &str, cause: &str) -> bool {
        matches!(self, Self::EndedBy(digests) if digests.contains(&digest(check, cause)))
    }

    /// Why the run may have failures that its verdict does not list, as a clause.
    pub fn shortfall(&self) -> Option<&str> {
        match self {
            Self::Whole | Self::EndedByFailure | Self::EndedBy(_) => None,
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

fn digest(check: &str, cause: &str) -> Digest {
    Digest::of(format!("{check}\0{cause}").as_bytes())
}
