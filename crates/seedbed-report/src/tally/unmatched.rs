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
            match new.iter().find_map(|group| lack(entry, group)) {
                Some(lack) => {
                    lines.push(format!("the known failure {} ({}) {lack}", entry.group, entry.reason))
                }
                None => unseen.push(entry),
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

/// Why an entry that names a new group does not cover it.
fn lack(entry: &KnownFailure, group: &FailureGroup) -> Option<String> {
    let is_of_site = group.signature.site_group() == Some(entry.group);
    let is_in_scenario = group.runs_by_scenario.keys().any(|scenario| entry.applies_to(scenario));
    if !is_in_scenario || !is_of_site && entry.group != group.id {
        return None;
    }
    let said = group.smallest.message();
    Some(match &entry.message {
        _ if group.signature.is_vague() && !entry.wide => {
            "has a site that failures of other places may share; add `wide = true` to cover those too".into()
        }
        Some(pattern) => format!("has the pattern {pattern:?}, which does not match {said:?}"),
        None => format!("names a site; add `message = {said:?}`, with `*` for each part that varies"),
    })
}

fn first_few(mut ids: Vec<String>, between: &str) -> String {
    if ids.len() > IDS_MAX {
        let more = ids.split_off(IDS_MAX).len();
        ids.push(format!("{} more", grouped(more as u64)));
    }
    ids.join(between)
}
