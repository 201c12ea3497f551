//! `defences-kept`: a node keeps the limits, bans and filters that its profile declares.
//!
//! The converse needs no rule. A defence excuses only what it explains, so a node that bans a peer within its limit, or
//! refuses a record for which it has room, fails the check that any node would.

mod lookups;
mod rates;
mod table;
#[cfg(test)]
mod tests;

use super::checker::Checker;
use super::{Findings, History, Observation};

#[derive(Default)]
pub(super) struct DefencesKept {
    rates: rates::Rates,
    table: table::Table,
    lookups: lookups::Lookups,
}

impl Checker for DefencesKept {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        if history.has_defences {
            self.rates.see(seen, history, findings);
            self.table.see(seen, history, findings);
            self.lookups.see(seen, history, findings);
        }
    }
}
