//! Finding the same failure afresh among a few nodes, which is cheap because they are few.
//!
//! A failure late in a run drags a long history with it, so most attempts are cut short. Each
//! doubling of their length gets the same share of time, since nothing says how long is enough.

use super::nodes::absent_but;
use super::trial::{Case, Trials};
use seedbed_format::Schedule;
use std::time::Duration;

const LENGTH_MIN: Duration = Duration::from_secs(6);
/// How many nodes join the failing ones, in turn. Its length is odd so that each meets every length of run.
const OTHERS: [usize; 5] = [0, 1, 0, 2, 3];

/// Remembers which attempts have been made.
#[derive(Default)]
pub(super) struct Search {
    salt: u64,
}

impl Search {
    /// The next case that it finds before the budget is spent.
    pub fn next<E>(&mut self, trials: &mut Trials<'_, E>, case: &Case) -> Result<Option<Case>, E> {
        while !trials.is_spent() {
            self.salt += 1;
            let suspects = &case.failure.nodes;
            let count = suspects.len().max(2) + OTHERS[self.salt as usize % OTHERS.len()];
            // The first nodes declared are the likeliest to start early, and to be those that the others start from.
            let others = case.removable.iter().filter(|node| !suspects.contains(node));
            // A suspect may join too late for a short run.
            let spared = if self.salt.is_multiple_of(3) { suspects.len() } else { 0 };
            let kept: Vec<_> =
                suspects.iter().skip(spared).chain(others).chain(suspects).take(count).copied().collect();
            let network = Schedule {
                latency: case.schedule.latency,
                absent: absent_but(case, &kept),
                decisions: Vec::new().into(),
            };
            let length = LENGTH_MIN * (1 << self.salt.trailing_zeros());
            if let Some(found) = trials.search(network, self.salt, length)? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }
}
