//! What to say of the entries of a list of known failures that no run matched.

use seedbed_format::KnownFailure;

use super::groups::FailureGroup;
use super::state::Tally;
use crate::text::{counted, grouped};

/// How many ids one line names.
const IDS_MAX: usize = 8;

impl Tally {
    /// A line for each entry that names a new group and does not cover it, and one for all the others.
    pub(crate) fn unmatched_lines(&self) -> Vec<String> {
        let new = self.new_and_known_groups().0;
        let (mut lines, mut unseen) = (Vec::new(), Vec::new());
        for entry in self.unmatched_known() {
            if new.iter().any(|group| lacks_wide(entry, group)) {
                lines.push(format!(
                    "the known failure {} ({}) has a site that failures of other places may share; add `wide = true` to \
                     cover those too",
                    entry.group, entry.reason
                ));
            } else {
                unseen.push(entry);
            }
        }
        let runs = counted(self.totals.done(), "run");
        let missed = match unseen[..] {
            [] => return lines,
            [entry] => format!("no run had the known failure {} ({}), in {runs}", entry.group, entry.reason),
            _ => format!(
                "no run had {} of the known failures, in {runs}: {}",
                grouped(unseen.len() as u64),
                first_few(unseen.iter().map(|it| it.group.to_string()).collect(), ", ")
            ),
        };
        let with_sites = new.iter().filter(|it| it.signature.site().is_some()).map(|it| it.id.to_string());
        lines.push(match first_few(with_sites.collect(), " or ") {
            none if none.is_empty() => {
                format!("{missed}; a rare bug can miss a sweep, so remove an entry only once its bug is fixed")
            }
            ids => format!(
                "{missed}; a listed bug may now be called {ids}, since the id of a panic or an unnamed wait changes with \
                 its code"
            ),
        });
        lines
    }
}

/// Whether an entry names a new group, and would cover it if it were wide.
fn lacks_wide(entry: &KnownFailure, group: &FailureGroup) -> bool {
    !entry.wide
        && group.signature.is_vague()
        && group.signature.is_among(&[entry.group].into())
        && group.runs_by_scenario.keys().any(|scenario| entry.applies_to(scenario))
}

fn first_few(mut ids: Vec<String>, between: &str) -> String {
    if ids.len() > IDS_MAX {
        let more = ids.split_off(IDS_MAX).len();
        ids.push(format!("{} more", grouped(more as u64)));
    }
    ids.join(between)
}
