//! Following a schedule up to an event, and going on from there with fresh faults.

use std::time::Duration;

use seedbed_node::VirtualTime;
use serde::{Deserialize, Serialize};

use crate::encoding::compact;
use crate::log::Entry;
use crate::schedule::Schedule;
use crate::sought::Recurrence;

/// The choices of an attempt that leaves a schedule for the run's strategy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Branch {
    /// What it follows at first.
    #[serde(with = "compact")]
    pub schedule: Schedule,
    /// The position of the last entry that it keeps of the schedule's log. What is decided together with that entry,
    /// such as the fate of a send, is kept too.
    pub after: u64,
    /// Varies whatever is decided from then on.
    pub seed: u64,
}

/// How many branches have a failure again, by the event after which they leave its schedule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Odds {
    /// How many branches were made from each event.
    pub tries: u32,
    /// A branch counts if it has the failure by this time.
    pub by: VirtualTime,
    /// The events that were tried, in order. The last is the log's last.
    pub points: Vec<OddsAfter>,
}

/// One point of the [`Odds`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OddsAfter {
    /// The event's position in the log.
    pub index: u64,
    /// The event, or the entry of the fate that it met at once.
    pub entry: Entry,
    /// What its branches showed.
    pub tally: Tally,
}

/// What some branches showed about one failure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// How many had it.
    pub seen: u32,
    /// How many went on without it.
    pub avoided: u32,
    /// How many ended before they could tell. They count neither way.
    pub unknown: u32,
}

impl Tally {
    /// Counts one more branch.
    pub fn add(&mut self, recurrence: &Recurrence) {
        match recurrence {
            Recurrence::Seen => self.seen += 1,
            Recurrence::Avoided => self.avoided += 1,
            Recurrence::Unknown(_) => self.unknown += 1,
        }
    }

    /// How many branches had an answer.
    pub fn answered(self) -> u32 {
        self.seen + self.avoided
    }

    /// Whether every branch had the failure.
    pub fn is_certain(self) -> bool {
        self.avoided + self.unknown == 0
    }

    /// Whether the failure's share of the answers exceeds that in `earlier`, by three standard deviations of their difference.
    pub fn has_risen_from(self, earlier: Self) -> bool {
        let [seen, of, seen_before, of_before] =
            [self.seen, self.answered(), earlier.seen, earlier.answered()].map(u128::from);
        let (gain, both, all) =
            ((seen * of_before).saturating_sub(seen_before * of), seen + seen_before, of + of_before);
        gain > 0 && gain.pow(2) * all >= 9 * both * (all - both) * of * of_before
    }
}

impl Odds {
    /// How much later than the stored failure a branch may have it. A fault of the usual length can put it off so long.
    pub const SLACK: Duration = Duration::from_secs(2);

    /// Each event that alone raised the odds by more than chance, with the tally of the event before it.
    pub fn rises(&self) -> impl Iterator<Item = (Tally, &OddsAfter)> {
        let rises = self.points.array_windows().filter(|[before, after]| {
            before.index + 1 == after.index && after.tally.has_risen_from(before.tally)
        });
        rises.map(|[before, after]| (before.tally, after))
    }

    /// The first event from which on every branch that was tried had the failure.
    pub fn certain_after(&self) -> Option<&OddsAfter> {
        self.points.iter().rev().take_while(|point| point.tally.is_certain()).last()
    }
}

#[test]
fn a_rise_is_more_than_chance_gives() {
    let of_50 = |seen| Tally { seen, avoided: 50 - seen, unknown: 0 };
    let least_rise = |earlier| (0..=50).find(|&later| of_50(later).has_risen_from(of_50(earlier)));
    assert_eq!([0, 20, 41, 42, 50].map(least_rise), [Some(9), Some(35), Some(50), None, None]);
}

#[test]
fn a_branch_with_no_answer_makes_no_rise_and_no_certainty() {
    let all = Tally { seen: 50, ..Tally::default() };
    for seen in 0..50 {
        let rivalled = Tally { seen, avoided: 0, unknown: 50 - seen };
        assert!(!all.has_risen_from(rivalled) && !rivalled.has_risen_from(all) && !rivalled.is_certain());
    }
    assert!(all.has_risen_from(Tally { seen: 0, avoided: 10, unknown: 40 }));
}
