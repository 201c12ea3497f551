//! What tells one bug from another: a failure's signature, and the id of its group.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::digest::Digest;
use crate::encoding::compact;
use crate::failure::Failure;

/// What all failures of one bug are expected to share. It has no line numbers, times, node names or addresses.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Signature {
    /// The check's name.
    pub check: String,
    /// The way in which it failed.
    pub cause: String,
    /// What led to the failure.
    pub circumstances: Vec<String>,
}

impl Signature {
    /// The id of the group of failures that have this signature.
    ///
    /// Users keep ids in their lists of known failures, so the way in which one is computed must not change. A
    /// [site](Failure::AT_SITE) has both the place and the words, so the id then leaves out the cause, which is for people.
    pub fn group(&self) -> GroupId {
        let Self { check, cause, circumstances } = self;
        let Digest(digest) = Digest::of(&match self.site() {
            Some(site) if site.contains(Failure::BEFORE_WORDS) => {
                compact::encode(&(without_number(check), circumstances))
            }
            // What release 0.4.0 stored keeps its id.
            Some(_) => compact::encode(&(without_number(check), without_place(cause), circumstances)),
            None => compact::encode(&(check, cause, circumstances)),
        });
        GroupId(digest[..GroupId::BYTES].iter().fold(0, |id, &byte| id << 8 | u64::from(byte)))
    }

    /// The circumstance that names its [site](Failure::AT_SITE), if it has one.
    pub fn site(&self) -> Option<&String> {
        self.circumstances.first().filter(|first| first.starts_with(Failure::AT_SITE))
    }

    /// Whether its site is [unknown](Failure::AT_UNKNOWN_SITE) or [shared](Failure::SHARED), so that failures of other places
    /// may have its id. Only an entry with [`wide`](crate::Symptom::wide) lists those.
    pub fn is_vague(&self) -> bool {
        self.site().is_some_and(|site| {
            site.starts_with(Failure::AT_UNKNOWN_SITE)
                || site[Failure::AT_SITE.len()..].starts_with(Failure::SHARED)
        })
    }

    /// For a panic, an id that every panic at its site has, whatever it says and whatever led to it.
    pub fn site_group(&self) -> Option<GroupId> {
        let is_panic = [Failure::NO_PANIC, Failure::SCENARIO_COMPLETES].contains(&self.check.as_str());
        let mut bare = self.at(self.place_and_words().filter(|_| is_panic)?.0, "");
        bare.circumstances.truncate(1);
        Some(bare.group())
    }

    /// Whether one of these ids is its group's or its site's.
    pub fn is_among(&self, ids: &BTreeSet<GroupId>) -> bool {
        ids.contains(&self.group()) || self.site_group().is_some_and(|id| ids.contains(&id))
    }

    /// The name of its site, and the digest of its words.
    fn place_and_words(&self) -> Option<(&str, &str)> {
        self.site()?[Failure::AT_SITE.len()..].rsplit_once(Failure::BEFORE_WORDS)
    }

    fn at(&self, place: &str, words: &str) -> Self {
        let mut moved = self.clone();
        moved.circumstances[0] = format!("{}{place}{}{words}", Failure::AT_SITE, Failure::BEFORE_WORDS);
        moved
    }

    /// The signature that it has in a build which can tell only its statement, and not its token.
    pub(crate) fn of_whole_statement(&self) -> Option<Self> {
        let (place, words) = self.place_and_words()?;
        let (statement, _) = place.trim_start_matches(Failure::SHARED).rsplit_once(':')?;
        Some(self.at(&format!("{}{statement}", Failure::SHARED), words))
    }

    /// The part of it that may outlive an edit of the failure's own line.
    #[must_use]
    pub fn without_site(&self) -> Self {
        Self {
            circumstances: self.circumstances[usize::from(self.site().is_some())..].into(),
            ..self.clone()
        }
    }

    /// Whether `other` has its check and its cause. The stored causes of some releases end in a column, which does not count.
    pub fn is_named_like(&self, other: &Self) -> bool {
        self.check == other.check
            && (self.cause == other.cause
                || other.site().is_some() && without_column(&self.cause) == without_column(&other.cause))
    }
}

fn without_column(cause: &str) -> &str {
    let split = cause.rsplit_once("at column ").filter(|(_, rest)| rest.starts_with(char::is_numeric));
    split.map_or(cause, |(start, _)| start).trim_end_matches([',', ':', ' ', '[', ']'])
}

/// A wait's name without its number among like waits, which can depend on those that a run reaches.
fn without_number(check: &str) -> &str {
    check.strip_suffix(" of its kind)").and_then(|it| it.rsplit_once(" (number ")).map_or(check, |it| it.0)
}

/// The parts of a cause of 0.4.0, apart from its file, function, column and number, which depend on the optimiser.
fn without_place(cause: &str) -> Vec<&str> {
    let cause = cause.trim_end_matches(']');
    let after_file = cause.strip_prefix("a node panicked in ").and_then(|it| it.split_once(": "));
    let parts = after_file.map_or(cause, |it| it.1).split(" [").flat_map(|text| text.split(", "));
    let is_place = |part: &&str| {
        part.ends_with('/') || ["in `", "at column ", "number "].iter().any(|it| part.starts_with(it))
    };
    parts.flat_map(|text| text.split(": ")).filter(|part| !is_place(part)).collect()
}

impl fmt::Display for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.check)?;
        if !self.cause.is_empty() {
            write!(f, ": {}", self.cause)?;
        }
        if !self.circumstances.is_empty() {
            write!(f, " ({})", self.circumstances.join("; "))?;
        }
        Ok(())
    }
}

/// The check and cause that release 0.2.0 gave a failure, as releases 0.3.0 to 0.5.0 stored them. No build makes one any more,
/// but the list of a stored sweep may have the id that it leads to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Former {
    /// The check's name.
    pub check: String,
    /// The way in which it failed.
    pub cause: String,
    /// Whether the former id still covers a failure that has no site. It does not if plainly different failures shared it.
    pub is_accepted: bool,
}

impl Former {
    /// The former signature of a failure that has these circumstances.
    pub fn signature(&self, circumstances: &[String]) -> Signature {
        Signature {
            check: self.check.clone(),
            cause: self.cause.clone(),
            circumstances: circumstances.into(),
        }
        .without_site()
    }
}

/// Names a group of failures. It is shown, parsed and stored as ten hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct GroupId(u64);

impl GroupId {
    const BYTES: usize = 5;
    const DIGITS: usize = 2 * Self::BYTES;

    /// The id by which a `sometimes` that never holds can be listed as known. Its [short name](crate::Coverage::shorten_sometimes)
    /// has the same.
    pub fn of_sometimes(name: &str) -> Self {
        if let Some(id) = name.strip_prefix('#').and_then(|digits| digits.parse().ok()) {
            return id;
        }
        let circumstances = vec!["it held in no run".into()];
        Signature { check: "sometimes".into(), cause: name.into(), circumstances }.group()
    }
}

/// A text that is not a group's id.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a group's id, which is ten hexadecimal digits as a report shows them")]
pub struct BadGroupId(String);

impl FromStr for GroupId {
    type Err = BadGroupId;

    fn from_str(text: &str) -> Result<Self, BadGroupId> {
        let digits = text.trim();
        let is_id = digits.len() == Self::DIGITS && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
        let id = u64::from_str_radix(digits, 16).ok().filter(|_| is_id);
        id.map(Self).ok_or_else(|| BadGroupId(text.into()))
    }
}

impl TryFrom<String> for GroupId {
    type Error = BadGroupId;

    fn try_from(text: String) -> Result<Self, BadGroupId> {
        text.parse()
    }
}

impl From<GroupId> for String {
    fn from(id: GroupId) -> Self {
        id.to_string()
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{:0digits$x}", self.0, digits = Self::DIGITS))
    }
}

impl fmt::Debug for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
