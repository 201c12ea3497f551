//! What keeps an artifact small, however long its run was.
//!
//! A strategy may decide something about most datagrams, and the ids that key those decisions
//! do not compress. The build can make the same decisions again, so a long schedule is stored as a
//! digest. The limits count bytes, and are the same everywhere, so one failure still has one file.

use serde::{Deserialize, Serialize};

use crate::clip::{clipped, clipped_to};
use crate::digest::Digest;
use crate::encoding::{compact, tagged};
use crate::log::{Entry, What};
use crate::schedule::{Decision, Schedule};
use crate::until::Until;

/// An artifact's copy of a schedule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StoredSchedule {
    /// The schedule itself.
    Whole(#[serde(with = "compact")] Schedule),
    /// The schedule that the run's strategy records with the artifact's own build.
    Digested {
        /// The [digest](Schedule::digest) that checks it.
        digest: Digest,
        /// How many decisions it has.
        decisions: u64,
    },
    /// The same, of a failure at which no attempt of the strategy has stopped. The hash of its log checks it.
    Seeded {
        /// How many decisions took effect, or 0 if the failure was only counted.
        decisions: u64,
    },
    /// The schedule that a branch records with the artifact's own build.
    Branched {
        /// How to grow that branch again.
        origin: Box<Origin>,
        /// The [digest](Schedule::digest) that checks it.
        digest: Digest,
        /// How many decisions it has.
        decisions: u64,
    },
}

/// Where a [branch](crate::Branch) came from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The schedule that it left.
    pub stem: StoredSchedule,
    /// Where the attempt stops that regenerates that schedule.
    pub until: Until,
    /// What was changed in it.
    pub edit: Edit,
    /// See [`Branch::after`](crate::Branch::after).
    pub after: u64,
    /// See [`Branch::seed`](crate::Branch::seed).
    pub seed: u64,
}

/// A change to the decisions of a schedule.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    /// The places of those that are removed.
    pub removed: Vec<u64>,
    /// One that is then inserted, with its place.
    #[serde(with = "compact")]
    pub added: Option<(u64, Decision)>,
}

impl Edit {
    /// The changed schedule.
    pub fn applied_to(&self, mut schedule: Schedule) -> Schedule {
        if *self != Self::default() {
            let mut places = 0..;
            schedule.decisions.retain(|_| places.next().is_some_and(|place| !self.removed.contains(&place)));
            if let Some((place, decision)) = self.added.clone() {
                let place = schedule.decisions.len().min(place as usize);
                schedule.decisions.insert(place, decision);
            }
        }
        schedule
    }
}

impl StoredSchedule {
    /// The size of the largest original schedule that is stored whole: about 800 decisions.
    pub const ORIGINAL_BYTES_MAX: usize = 16 << 10;
    /// The size of the largest shrunk schedule. If shrinking stalls above it, the original takes its place.
    pub const SHRUNK_BYTES_MAX: usize = 256 << 10;

    /// How to store the schedule that a run's strategy recorded.
    pub fn original(recorded: &Schedule) -> Self {
        if recorded.bytes() <= Self::ORIGINAL_BYTES_MAX {
            return Self::Whole(recorded.clone());
        }
        Self::Digested { digest: recorded.digest(), decisions: recorded.decisions.len() as u64 }
    }

    /// How to store the schedule that a branch recorded.
    pub fn of_branch(recorded: &Schedule, origin: Origin) -> Self {
        match Self::original(recorded) {
            Self::Digested { digest, decisions } => {
                Self::Branched { origin: origin.into(), digest, decisions }
            }
            whole => whole,
        }
    }

    /// The schedule, unless it has to be regenerated.
    pub fn whole(&self) -> Option<&Schedule> {
        match self {
            Self::Whole(schedule) => Some(schedule),
            Self::Digested { .. } | Self::Seeded { .. } | Self::Branched { .. } => None,
        }
    }

    /// How many decisions the schedule has.
    pub fn decisions(&self) -> u64 {
        match self {
            Self::Whole(schedule) => schedule.decisions.len() as u64,
            Self::Digested { decisions, .. }
            | Self::Seeded { decisions }
            | Self::Branched { decisions, .. } => *decisions,
        }
    }

    /// Whether this stands for `schedule`.
    pub fn matches(&self, schedule: &Schedule) -> bool {
        match self {
            Self::Whole(whole) => whole == schedule,
            Self::Digested { digest, .. } | Self::Branched { digest, .. } => *digest == schedule.digest(),
            Self::Seeded { .. } => true,
        }
    }
}

impl Schedule {
    /// Its size in a file.
    pub fn bytes(&self) -> usize {
        compact::size(self)
    }

    /// The BLAKE3 of its encoding.
    pub fn digest(&self) -> Digest {
        Digest::of(&compact::encode(self))
    }
}

/// An entry with no more of a node's text than a story shows, and without a published value's bytes.
pub fn shortened(mut entry: Entry) -> Entry {
    const BYTES_MAX: usize = 256;
    if let What::Publish(_, bytes, _) = &mut entry.what {
        bytes.clear();
    }
    entry.what.names().into_iter().for_each(|name| *name = clipped(name));
    if let Some(text) = entry.what.text()
        && text.len() > BYTES_MAX
    {
        text.replace_range(text.floor_char_boundary(BYTES_MAX).., "…");
    }
    entry
}

impl Entry {
    /// The entry with each long text or value cut, and the digest of the whole in place of the rest. Entries that differ
    /// still do.
    #[must_use]
    pub fn abridged(mut self) -> Self {
        const BYTES_MAX: usize = 8 << 10;
        if let What::Publish(_, bytes, _) = &mut self.what
            && bytes.len() > BYTES_MAX
        {
            let Digest(digest) = Digest::of(bytes);
            bytes.splice(BYTES_MAX.., digest);
        }
        let abridge = |text: &mut String| {
            if text.len() > BYTES_MAX {
                *text = format!(
                    "{}, with the hash {:.16}",
                    clipped_to(text, BYTES_MAX),
                    Digest::of(text.as_bytes())
                );
            }
        };
        self.what.text().into_iter().for_each(abridge);
        self.what.names().into_iter().for_each(abridge);
        self
    }
}

impl What {
    /// What it quotes of a node's value.
    fn text(&mut self) -> Option<&mut String> {
        match self {
            Self::Command(text) | Self::Event(text) | Self::Publish(_, _, text) => Some(text),
            _ => None,
        }
    }

    /// Its other strings that come from the user's code.
    fn names(&mut self) -> Vec<&mut String> {
        match self {
            Self::Publish(name, ..)
            | Self::WindowOpen(name)
            | Self::CheckHeld(name)
            | Self::CheckFailed(name)
            | Self::Stall { thread: name, .. }
            | Self::EndOfStall(name)
            | Self::Choice(name)
            | Self::Output(name) => vec![name],
            Self::Kept { kept, lost } => kept.iter_mut().chain(lost).collect(),
            _ => Vec::new(),
        }
    }
}

/// The last of `entries`, as many as there is room for. Each may quote a node's event.
pub(crate) fn last_that_fit(mut entries: Vec<Entry>) -> Vec<Entry> {
    const BYTES_MAX: usize = 320 << 10;
    let mut bytes = 0;
    let too_early = entries.iter().rposition(|entry| {
        bytes += tagged::encode(entry).len();
        bytes > BYTES_MAX
    });
    entries.split_off(too_early.map_or(0, |position| position + 1))
}
