//! The known failures that only shrinking can show to be known, and which of them are polished.
//!
//! Those of the lowest runs are, so the choice does not depend on the order of the verdicts, and further seeds take none away.

use std::collections::BTreeMap;

use seedbed_format::{FailureSummary, KnownFailures, Trace};

use super::saved::{GroupExample, Saved};

/// Failures are chosen until their runs have sent this many datagrams. See `journal/counting-known-failures.md`.
const BUDGET: u64 = 200_000;
/// Booting a node counts as this many.
const NODE_COST: u64 = 100;

#[derive(Debug, Default)]
pub(crate) struct Unproven {
    /// The chosen ones with their costs, by their runs' numbers and their places in those.
    chosen: BTreeMap<(u64, usize), (GroupExample, u64)>,
    cost: u64,
    /// How many the budget left out.
    pub left_out: u64,
}

impl Unproven {
    pub fn add(&mut self, Saved { number, run, verdict, artifact }: Saved<'_>, known: &KnownFailures) {
        let is_known = |failure: &FailureSummary| known.entry_for(&run.scenario, failure).is_some();
        let cost = verdict.datagrams.saturating_add(NODE_COST * u64::from(verdict.nodes.max(2))).min(BUDGET);
        for (index, failure) in verdict.failures.iter().enumerate().filter(|(_, failure)| is_known(failure)) {
            if failure.shrunk.is_none()
                || !is_known(&FailureSummary { is_follower: false, ..failure.clone() })
            {
                let (group, file) = (failure.group(), artifact.map(|path| Trace::failure_path(path, index)));
                let example = GroupExample {
                    group,
                    is_known: true,
                    is_leading: false,
                    is_smallest: false,
                    number,
                    index,
                    file,
                };
                self.chosen.insert((number, index), (example, cost));
                self.cost += cost;
            }
        }
        while let Some(last) = self.chosen.last_entry().filter(|last| self.cost - last.get().1 >= BUDGET) {
            self.cost -= last.remove().1;
            self.left_out += 1;
        }
    }

    pub fn chosen(&self) -> impl Iterator<Item = &GroupExample> {
        self.chosen.values().map(|(example, _)| example)
    }
}
