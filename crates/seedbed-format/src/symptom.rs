//! What an entry of a list of known failures names, and which failures that covers.
//!
//! No run says which bug it met, so an entry names a symptom, and covers every bug that shows it.
//!
//! It names ids alone. A run reports one failure of each signature and the shrinker keeps no more than that, so an entry that
//! asked about anything else, such as the message, would excuse failures that it never saw.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::group::{BadGroupId, GroupId};
use crate::verdict::FailureSummary;

/// The part of a [`KnownFailure`](crate::KnownFailure) that decides which failures it covers.
///
/// It is stored as its id, with ` wide` after it if it has that.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Symptom {
    /// A group, or a panic's [site](crate::Signature::site_group).
    pub group: GroupId,
    /// Whether it may cover a site that [several places share](crate::Signature::is_vague).
    pub wide: bool,
}

impl Symptom {
    /// Whether it covers a failure, given that failure's [`covering_groups`](FailureSummary::covering_groups).
    pub(crate) fn covers(&self, failure: &FailureSummary, plain: &[GroupId]) -> bool {
        plain.contains(&self.group) || self.wide && failure.widely_covering_groups().contains(&self.group)
    }
}

impl From<GroupId> for Symptom {
    fn from(group: GroupId) -> Self {
        Self { group, wide: false }
    }
}

const WIDE: &str = " wide";

impl fmt::Display for Symptom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.group, if self.wide { WIDE } else { "" })
    }
}

impl From<Symptom> for String {
    fn from(symptom: Symptom) -> Self {
        symptom.to_string()
    }
}

impl TryFrom<String> for Symptom {
    type Error = BadGroupId;

    fn try_from(text: String) -> Result<Self, BadGroupId> {
        let id = text.strip_suffix(WIDE);
        Ok(Self { group: id.unwrap_or(&text).parse()?, wide: id.is_some() })
    }
}

/// What is listed as known for one scenario. It is an input of each run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Symptoms(pub BTreeSet<Symptom>);

impl Symptoms {
    /// Whether nothing is listed.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether one of them covers this failure.
    pub fn cover(&self, failure: &FailureSummary) -> bool {
        let plain = failure.covering_groups();
        self.0.iter().any(|symptom| symptom.covers(failure, &plain))
    }

    /// The ids that they name.
    pub fn ids(&self) -> BTreeSet<GroupId> {
        self.0.iter().map(|it| it.group).collect()
    }
}

impl<T: Into<Symptom>> FromIterator<T> for Symptoms {
    fn from_iter<I: IntoIterator<Item = T>>(all: I) -> Self {
        Self(all.into_iter().map(Into::into).collect())
    }
}
