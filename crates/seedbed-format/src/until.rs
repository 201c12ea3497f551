//! Where an attempt stops when checks fail.

use serde::{Deserialize, Serialize};

use crate::failure::Failure;
use crate::group::Signature;

/// The failure at which an attempt stops. Up to that point, the choice makes no difference to the event log.
///
/// An attempt can go on past a monitor's or a window's failure, and past a node's panic, which is then a crash. A failure
/// of the scenario's own code, such as a missed wait, ends that code, and the attempt once no window is open. Any other
/// failure ends it at once, as does [`FAILURES_MAX`](Self::FAILURES_MAX).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum Until {
    /// It stops at its first failure.
    #[default]
    FirstFailure,
    /// It goes on past other failures, and stops at the first with this signature.
    Failure(Signature),
    /// It goes on for as long as it can, and sends each distinct failure to the runner as it happens.
    End,
}

impl Until {
    /// How many distinct failures an attempt may have. A cause that quotes a name or a time makes each one distinct.
    pub const FAILURES_MAX: usize = 64;

    /// The simplest choice that stops an attempt at `failure`.
    pub fn reaching(failure: &Failure, comes_after_others: bool) -> Self {
        if comes_after_others { Self::Failure(failure.signature()) } else { Self::FirstFailure }
    }

    /// Whether an attempt stops at a failure with this signature, although it could go on. A wanted signature that has
    /// no site stands for every site.
    pub fn stops_at(&self, signature: &Signature) -> bool {
        match self {
            Self::FirstFailure => true,
            Self::Failure(wanted) => {
                wanted.is_named_like(signature)
                    && (wanted.circumstances == signature.circumstances
                        || wanted.circumstances == signature.without_site().circumstances)
            }
            Self::End => false,
        }
    }

    pub(crate) fn is_first_failure(&self) -> bool {
        *self == Self::FirstFailure
    }
}
