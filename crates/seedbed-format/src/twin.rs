//! Twin runs: one run on two builds, and how their nodes acted differently.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use seedbed_node::VirtualTime;
use serde::{Deserialize, Serialize};

use crate::digest::Digest;
use crate::encoding::compact;
use crate::group::{GroupId, Signature};
use crate::ids::NodeId;
use crate::measurement::Measurement;
use crate::schedule::Schedule;

/// What came of executing a run on the last good build too. It is no part of the run's file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Twin {
    /// Both builds finished it.
    Compared(Box<Twins>),
    /// Nothing is known, for this reason.
    NotCompared(String),
}

impl Twin {
    /// The processor time that it is known to have taken.
    pub fn cpu(&self) -> Duration {
        match self {
            Self::Compared(twins) => twins.cpu,
            Self::NotCompared(_) => Duration::ZERO,
        }
    }
}

/// How one run went on two builds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Twins {
    /// Each distinct difference, the earliest first, with its position in the new build's log.
    pub differences: Vec<(Difference, u64)>,
    /// Whether the logs were equal, or all that differs in them is listed or lies behind what is. Release 0.6.0 did not
    /// compare them whole.
    #[serde(default)]
    pub is_whole: bool,
    /// Whether a node that was still being compared did the same things in another order.
    pub is_shuffled: bool,
    /// The [subjects](Difference::subjects) that differ only in places that were seen to be drawn at random.
    #[serde(default)]
    pub excused: BTreeSet<String>,
    /// How many outputs the nodes had.
    pub outputs: u64,
    /// How many of them came before their nodes had parted, and so were compared.
    pub compared: u64,
    /// For each [family](Difference::family) of outputs that the run had, whether one was compared. Most equal logs list none.
    pub families: BTreeMap<String, bool>,
    /// The failures that the old build had, by the ids of their signatures before any shrinking.
    pub old_failures: BTreeSet<GroupId>,
    /// The old build's measurements, and the new one's.
    pub measurements: [BTreeMap<String, Measurement>; 2],
    /// The processor time of the attempts on both.
    pub cpu: Duration,
}

impl Twins {
    /// How many differences a run may list, and how many families of one sort.
    pub const LISTED_MAX: usize = 1000;
}

/// What a node did differently at one instant, although it had been given the same. It has no names, times or counts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Difference {
    /// What the node was given then, such as "a timer".
    pub occasion: String,
    /// The kinds of output of which the new build has more, or less.
    pub more: BTreeMap<String, bool>,
    /// The kinds of which it has as much, but with other nodes or in another order.
    #[serde(default)]
    pub other: BTreeSet<String>,
}

impl Difference {
    /// How many kinds of output one may list.
    pub const KINDS_MAX: usize = 12;

    /// What stands between a subject and the name of a variant, in a kind that counts how often it has that variant.
    pub const BEFORE_VARIANT: &str = " = ";

    /// The occasions on which a node has several things to attend to, and may take them in any order.
    pub const RACES: [&str; 2] = ["several inputs at once", "the end of a pause"];

    /// The id by which a suite accepts it as a change. Users keep these, so the way in which one is computed must not change.
    pub fn id(&self) -> GroupId {
        let leaning = self.more.iter().map(|(kind, more)| format!("{more} {kind}"));
        let circumstances = leaning.chain(self.other.iter().map(|kind| format!("other {kind}"))).collect();
        Signature { check: "as-before".into(), cause: self.occasion.clone(), circumstances }.group()
    }

    /// What it is about: the [family](Self::family) of each of its kinds, or else the kind without its variant.
    pub fn subjects(&self) -> BTreeSet<&str> {
        let part = |kind| str::split_once(kind, Self::BEFORE_VARIANT).map_or(kind, |(subject, _)| subject);
        self.more
            .keys()
            .chain(&self.other)
            .map(|kind| Self::family(kind).unwrap_or_else(|| part(kind)))
            .collect()
    }

    /// The id by which a suite accepts that a [subject](Self::subjects) differs in ways that are no change.
    pub fn id_of_subject(subject: &str) -> GroupId {
        let circumstances = vec![subject.into()];
        Signature { check: "as-before".into(), cause: "either way".into(), circumstances }.group()
    }

    /// The same with the two builds swapped.
    #[must_use]
    pub fn mirrored(&self) -> Self {
        let more = self.more.iter().map(|(kind, more)| (kind.clone(), !more)).collect();
        Self { more, ..self.clone() }
    }

    /// The first two words of a kind of output, such as "event Stored". A kind that counts a part of an output has a colon,
    /// and no family.
    pub fn family(kind: &str) -> Option<&str> {
        let family = kind.match_indices(' ').nth(1).map_or(kind, |(end, _)| &kind[..end]);
        (!kind.contains(": ")).then_some(family)
    }
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "on {}", self.occasion)?;
        let leaning = |side| self.more.iter().filter(move |&(_, &more)| more == side).map(|(kind, _)| kind);
        let [more, less] = [true, false].map(|side| Vec::from_iter(leaning(side)));
        for (word, kinds) in [("more", more), ("less", less), ("other", Vec::from_iter(&self.other))] {
            let kinds = Vec::from_iter(kinds.into_iter().map(|kind| format!("`{kind}`")));
            if !kinds.is_empty() {
                write!(f, ", {word} {}", kinds.join(" and "))?;
            }
        }
        Ok(())
    }
}

/// What the file of a change holds beside the two logs, which are stored as a divergence's are: the old one first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeExample {
    /// The digest of the last good build.
    pub against: Digest,
    /// The difference.
    pub difference: Difference,
    /// The decisions under which both builds are executed.
    #[serde(with = "compact")]
    pub schedule: Schedule,
    /// The node that acts differently.
    pub node: NodeId,
    /// When it does. Both logs end there.
    pub time: VirtualTime,
}

/// A change that a team has read, and meant: an `[[accepted]]` table of a suite.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedChange {
    /// Its [id](Difference::id), or that of a [subject](Difference::id_of_subject).
    pub change: GroupId,
    /// Why it is meant.
    pub reason: String,
    /// Whether the team accepts that it may keep most of what the nodes do from being compared.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hides_rest: bool,
}

/// What a sweep's runs are compared with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Against {
    /// The digest of the last good build.
    pub build: Digest,
    /// The changes that do not keep the sweep from being green.
    pub accepted: Vec<AcceptedChange>,
}
