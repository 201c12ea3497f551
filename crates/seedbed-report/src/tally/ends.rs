//! Whether any run reached the end of its scenario.
//!
//! An entry in a list of known failures excuses a failure. It is no evidence about the checks that come after a missed
//! wait, so some run must have got past it. Other parameters are another test, so each setting needs a run of its own.

use super::saved::Saved;
use super::state::Tally;
use crate::text::counted;
use seedbed_format::{Extent, KnownFailures, Plan, RunOutcome};
use std::collections::BTreeMap;
use std::fmt;

/// How the runs of each scenario ended, by its name and settings.
#[derive(Debug, Default)]
pub(crate) struct Ends {
    /// It gives the settings. Without it, all runs of a scenario count together.
    pub plan: Option<Plan>,
    by_setting: BTreeMap<(String, BTreeMap<String, String>), Count>,
}

#[derive(Debug, Default)]
struct Count {
    runs: u64,
    /// The runs that reached the end, or were ended by a failure whose entry says `ends_run`.
    finished: u64,
    /// The runs that a failure ended, and that had known failures only.
    ended_by_known: u64,
}

/// A scenario and its settings, with which no run reached the end. It displays as a clause.
#[derive(Debug)]
pub struct UnreachedEnd<'a> {
    /// The scenario's name.
    pub scenario: &'a str,
    settings: &'a BTreeMap<String, String>,
    count: &'a Count,
}

impl UnreachedEnd<'_> {
    /// What a user can do about it.
    pub const ADVICE: &'static str = "Known failures ended them all, so whatever the scenario checks later was never \
        judged. Add seeds that get further, or accept that with `ends_run = true` in the entry of the failure that ends them";

    /// The scenario and its settings, as a phrase.
    pub fn title(&self) -> String {
        let settings = Vec::from_iter(self.settings.iter().map(|(name, value)| format!("{name}={value}")));
        match settings[..] {
            [] => self.scenario.into(),
            _ => format!("{} with {}", self.scenario, settings.join(", ")),
        }
    }
}

impl fmt::Display for UnreachedEnd<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "no run of {} reached its end ({})", self.title(), counted(self.count.runs, "run"))
    }
}

impl Ends {
    pub fn add(&mut self, saved: Saved<'_>, known: &KnownFailures) {
        let Saved { run, verdict, .. } = saved;
        let settings = self.plan.as_ref().and_then(|plan| saved.settings(plan)).unwrap_or_default();
        let count = self.by_setting.entry((run.scenario.clone(), settings)).or_default();
        let may_end = |failure| known.lets_run_end(&run.scenario, failure);
        let mut failures = verdict.failures.iter();
        let has_finished = match &verdict.extent {
            _ if verdict.failures.is_empty() => verdict.outcome == RunOutcome::Pass,
            Extent::Whole => true,
            ended @ Extent::EndedBy(_) => failures.any(|it| ended.names(&it.check, &it.cause) && may_end(it)),
            _ => failures.all(may_end),
        };
        count.runs += 1;
        count.finished += u64::from(has_finished);
        count.ended_by_known += u64::from(!has_finished && known.accepts(&run.scenario, verdict));
    }
}

impl Tally {
    /// Each scenario and setting whose every run was ended by a known failure. It is empty while a run is pending.
    pub fn ends_hidden_by_known(&self) -> Vec<UnreachedEnd<'_>> {
        self.unreached_ends().filter(|end| end.count.ended_by_known == end.count.runs).collect()
    }

    /// The same, whatever ended the runs.
    pub(crate) fn unreached_ends(&self) -> impl Iterator<Item = UnreachedEnd<'_>> {
        let all = self.ends.by_setting.iter().filter(|(_, count)| self.pending() == 0 && count.finished == 0);
        all.map(|((scenario, settings), count)| UnreachedEnd { scenario, settings, count })
    }

    /// Each scenario and setting in which known failures ended some runs, with how many of how many.
    pub(crate) fn partly_ended_by_known(&self) -> impl Iterator<Item = (String, u64, u64)> {
        let all =
            self.ends.by_setting.iter().filter(|(_, count)| count.ended_by_known.min(count.finished) > 0);
        all.map(|((scenario, settings), count)| {
            (UnreachedEnd { scenario, settings, count }.title(), count.ended_by_known, count.runs)
        })
    }
}
