//! What an entry of a list of known failures names, and which failures that covers.
//!
//! No run says which bug it met, so an entry names a symptom, and covers every bug that shows it.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use wildmatch::WildMatch;

use crate::group::{BadGroupId, GroupId};
use crate::verdict::FailureSummary;

/// The part of a [`KnownFailure`](crate::KnownFailure) that decides which failures it covers.
///
/// It is stored as its id, with ` wide` and `: PATTERN` after it if it has those.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Symptom {
    /// A group, or with a `message` also a [site](crate::Signature::site_group).
    pub group: GroupId,
    /// A pattern for the whole message, in which `*` stands for any text and `?` for any character.
    pub message: Option<String>,
    /// Whether it may cover a site that [several places share](crate::Signature::is_vague).
    pub wide: bool,
}

impl Symptom {
    /// Whether it covers a failure, given that failure's [`covering_groups`](FailureSummary::covering_groups).
    pub(crate) fn covers(&self, failure: &FailureSummary, plain: &[GroupId]) -> bool {
        if self.message.is_none() && !self.wide {
            return plain.contains(&self.group);
        }
        let own = failure.signature();
        if own.is_vague() && !self.wide {
            return false;
        }
        let mut signatures = Vec::from_iter(own.of_whole_statement().filter(|_| self.wide));
        signatures.push(own);
        if self.message.is_some() {
            signatures.extend(signatures.clone().iter().filter_map(|it| it.without_words()));
        }
        let mut groups =
            signatures.into_iter().flat_map(|it| failure.groups_of(it)).chain(failure.wide_group());
        groups.any(|it| it == self.group)
            && self.message.as_ref().is_none_or(|pattern| WildMatch::new(pattern).matches(&failure.message))
    }
}

impl From<GroupId> for Symptom {
    fn from(group: GroupId) -> Self {
        Self { group, message: None, wide: false }
    }
}

const WIDE: &str = " wide";
const BEFORE_PATTERN: &str = ": ";

impl fmt::Display for Symptom {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.group, if self.wide { WIDE } else { "" })?;
        self.message.iter().try_for_each(|pattern| write!(f, "{BEFORE_PATTERN}{pattern}"))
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
        let (head, message) = text.split_once(BEFORE_PATTERN).unzip();
        let head = head.unwrap_or(&text);
        let id = head.strip_suffix(WIDE);
        Ok(Self {
            group: id.unwrap_or(head).parse()?,
            message: message.map(String::from),
            wide: id.is_some(),
        })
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

    /// The groups that are listed whatever their messages say.
    pub fn ids(&self) -> BTreeSet<GroupId> {
        self.0.iter().filter(|it| it.message.is_none()).map(|it| it.group).collect()
    }
}

impl<T: Into<Symptom>> FromIterator<T> for Symptoms {
    fn from_iter<I: IntoIterator<Item = T>>(all: I) -> Self {
        Self(all.into_iter().map(Into::into).collect())
    }
}
