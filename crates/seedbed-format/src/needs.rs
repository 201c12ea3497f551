//! The kinds of fault after which a failure of a scenario's own check is named.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::ids::EventId;
use crate::schedule::{Action, Decision, Fate, Impairment, Schedule, Step};

const AFTER_RESTART: &str = "after a restart";
pub(crate) const AFTER_DUPLICATE: &str = "after a duplicate";
const AFTER_FORGERY: &str = "after a forged datagram";
const WITH_FAULT_POINT: &str = "with a fault point on";
const WITH_SKEW: &str = "with a skewed calendar";
const WITH_BAD_PEER: &str = "with a bad peer";

/// Every circumstance that names the fault which a shrunk schedule needs. Of several, a group has the first.
pub(crate) const NEEDS: [&str; 6] =
    [AFTER_RESTART, AFTER_FORGERY, WITH_SKEW, WITH_BAD_PEER, WITH_FAULT_POINT, AFTER_DUPLICATE];

/// What is known of a failure whose schedule does not say which fault it needs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PossibleNeeds {
    /// It has one of these [needs](Decision::need), or none.
    pub kinds: BTreeSet<String>,
    /// Whether some of them may be there only because shrinking stopped. If not, it is a follower, and they may be there for
    /// the failures before it.
    pub is_undecided: bool,
}

impl PossibleNeeds {
    /// Those of a failure whose schedule has these `kinds`, unless that says what it needs. The schedule `is_least` if it can
    /// spare none of its decisions.
    pub fn of(kinds: &BTreeSet<&str>, is_follower: bool, is_least: bool) -> Option<Self> {
        let is_undecided = !is_least && !kinds.is_empty();
        let kinds = kinds.iter().map(|&kind| kind.into()).collect();
        (is_follower || is_undecided).then_some(Self { kinds, is_undecided })
    }
}

impl Schedule {
    /// The [needs](Decision::need) of its decisions in their order, apart from the `spare` steps.
    pub fn needs<'a>(&'a self, spare: &'a BTreeSet<EventId>) -> impl Iterator<Item = &'static str> + 'a {
        let is_spare = |each: &Decision| matches!(each, Decision::Step(step) if spare.contains(&step.id));
        self.decisions.stream().filter(move |each| !is_spare(each)).filter_map(|each| each.need())
    }
}

impl Decision {
    /// The circumstance of a failure that needs this decision. Losses, delays, pauses and partitions can stand in for
    /// each other, so they are left unsaid.
    pub fn need(&self) -> Option<&'static str> {
        match self {
            Self::Step(Step { action: Action::Restart { .. } | Action::Redeploy { .. }, .. }) => {
                Some(AFTER_RESTART)
            }
            Self::Datagram { fate: Fate::Duplicate(_), .. } => Some(AFTER_DUPLICATE),
            Self::Datagram { fate: Fate::Damage(_) | Fate::Forge(..), .. } => Some(AFTER_FORGERY),
            Self::Step(Step { action: Action::Impair { impairment, .. }, .. }) => match impairment {
                Impairment::Skew(_) => Some(WITH_SKEW),
                Impairment::FaultPoint(_) => Some(WITH_FAULT_POINT),
                // Silence is one more way to lose datagrams.
                Impairment::Misconduct(seedbed_node::Misconduct::Silence) => None,
                Impairment::Misconduct(_) => Some(WITH_BAD_PEER),
                _ => None,
            },
            _ => None,
        }
    }
}
