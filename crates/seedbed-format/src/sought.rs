//! Asking whether an attempt has one particular failure.
//!
//! An ending's list of failures cannot say. It has only the first with each signature, whatever the nodes, and an
//! attempt that something else has ended lacks a failure without having escaped it.

use serde::{Deserialize, Serialize};

use crate::failure::Failure;
use crate::group::Signature;

/// A failure that an attempt watches for, and stops at.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sought {
    /// As its run had it.
    pub failure: Failure,
    /// The failures that came before it in that run. They are others, however much they resemble it.
    pub earlier: Vec<Signature>,
}

impl Sought {
    /// Whether `found` fails the same check for the same cause at the same nodes. Its circumstances may differ, since
    /// fresh faults add to those.
    pub fn is(&self, found: &Failure) -> bool {
        let own = &self.failure;
        (&own.check, &own.cause, &own.location, &own.nodes)
            == (&found.check, &found.cause, &found.location, &found.nodes)
            && !self.earlier.contains(&found.signature())
    }
}

/// What an attempt showed about a [`Sought`] failure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recurrence {
    /// It happened.
    Seen,
    /// It did not, although the scenario went on to its end or to the time of giving up.
    Avoided,
    /// The attempt ended before it could tell, for the reason in this clause.
    Unknown(String),
}
