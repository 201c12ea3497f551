//! Whether the old build draws the values in which the new one differs from it.
//!
//! It executes the run again with other random numbers. Each value is judged by itself, so one that is drawn vouches for no
//! other, be that in the same list or in a later event. But a value that no such execution reaches is not judged: see NV5 in
//! `docs/known-issues.md`.

use std::collections::{BTreeMap, HashMap};

use seedbed_format::{Attempt, Redrawn, Twins, VirtualTime};

use super::Logged;
use super::example::just_after;
use super::parting::{Parting, Spot};
use crate::error::{Error, unless_hopeless};
use crate::runner::Runner;

/// How often the old build may draw other random numbers for one run.
const REDRAWS_MAX: u32 = 8;
/// A value that stayed the same so often before it varied is [slow to vary](Redrawn::slow).
const SLOW_REDRAWS: u32 = REDRAWS_MAX / 2;

/// The values of one detail that differ in a run.
#[derive(Default)]
struct Inquiry {
    /// Those that have not varied, each with how often it has been the same.
    open: HashMap<Spot, u32>,
    found: Redrawn,
    /// How far an execution has been asked to go. Its nodes may have parted before.
    tried_up_to: Option<VirtualTime>,
}

impl Inquiry {
    /// How far the next execution should go. Until one value is seen to be drawn, the first is enough to ask about.
    fn horizon(&self) -> Option<VirtualTime> {
        if self.found.varied == 0 {
            return self.open.keys().map(|spot| spot.time).min();
        }
        let wanted = self.open.iter().filter(|&(spot, &same)| same > 0 || Some(spot.time) > self.tried_up_to);
        wanted.map(|(spot, _)| spot.time).max()
    }

    /// `redrawn` compares the old build with itself under other random numbers, up to `end`.
    fn learn(&mut self, kind: &str, redrawn: &Parting, end: VirtualTime) {
        self.tried_up_to = self.tried_up_to.max(Some(end));
        let varied = redrawn.varied.get(kind);
        self.open.retain(|spot, same| {
            if varied.is_some_and(|varied| varied.contains(spot)) {
                self.found.varied += 1;
                self.found.slow += u64::from(*same >= SLOW_REDRAWS);
                return false;
            }
            let has_parted = redrawn.parted_at.get(&spot.node).is_some_and(|&at| at <= spot.time);
            *same += u32::from(spot.time <= end && !has_parted);
            true
        });
    }
}

impl Runner {
    /// What becomes of the values in which `parting` differs from `logged`, once this build's nodes draw other random numbers.
    pub(super) fn redraw(
        &mut self,
        parting: &Parting,
        attempt: &Attempt,
        logged: &Logged,
    ) -> Result<BTreeMap<String, Redrawn>, Error> {
        let inquiries = parting.details.iter().take(Twins::LISTED_MAX).map(|(kind, _)| {
            let open = parting.varied[kind].iter().map(|&spot| (spot, 0)).collect();
            (kind, Inquiry { open, ..Inquiry::default() })
        });
        let mut inquiries = BTreeMap::from_iter(inquiries);
        for entropy_salt in 1..=REDRAWS_MAX {
            let Some(end) = inquiries.values().filter_map(Inquiry::horizon).max() else { break };
            let again = Attempt { entropy_salt, give_up_at: just_after(end), ..attempt.clone() };
            let Some(redrawn) = unless_hopeless(self.logged(&again, &mut |_| {}))? else { continue };
            let redrawn = logged.compare(&redrawn);
            inquiries.iter_mut().for_each(|(kind, inquiry)| inquiry.learn(kind, &redrawn, end));
        }
        let found = inquiries.into_iter().map(|(kind, Inquiry { open, found, .. })| {
            (
                kind.clone(),
                Redrawn { steady: open.values().filter(|&&same| same > 0).count() as u64, ..found },
            )
        });
        Ok(found.collect())
    }
}
