//! Finding the same failure afresh among a few nodes, which is cheap because they are few.

use super::nodes::absent_but;
use super::trial::{Case, Trials};
use seedbed_format::Schedule;

/// Looks for the same failure among the failing nodes and up to three others.
#[derive(Default)]
pub(super) struct Search {
    salt: u64,
}

impl Search {
    /// The next case that it finds before the budget is spent.
    pub fn next<E>(&mut self, trials: &mut Trials<'_, E>, case: &Case) -> Result<Option<Case>, E> {
        while !trials.is_spent() {
            self.salt += 1;
            // The first nodes declared are the likeliest to be those that the others start from.
            let others = case.removable.iter().filter(|node| !case.failure.nodes.contains(node));
            let others =
                others.take(self.salt as usize % 4 + 2usize.saturating_sub(case.failure.nodes.len()));
            let kept: Vec<_> = case.failure.nodes.iter().chain(others).copied().collect();
            let network = Schedule {
                latency: case.schedule.latency,
                absent: absent_but(case, &kept),
                decisions: Vec::new(),
            };
            if let Some(found) = trials.search(network, self.salt)? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }
}
