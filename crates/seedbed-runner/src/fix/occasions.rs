//! Whether a changed build's fresh runs had occasion to fail. A node that does nothing breaks no check.
//!
//! So they must judge what the failing runs judged. A window counts as judged once it is open, whatever it is shown, so the
//! nodes must also still emit and send what they did around the failure.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use seedbed_format::log::{Entry, Filter, What};
use seedbed_format::schedule::{Action, Decision, Impairment, Step};
use seedbed_format::{Attempt, Coverage, Ending, FaultPoint, Rate};

use super::wanted::Wanted;
use crate::error::Error;
use crate::runner::{On, Runner};

/// How many of the old build's passing runs show which outputs are harmless.
pub(super) const HARMLESS_RUNS: usize = 3;

/// The checks and rules that had something to judge, and the `sometimes` that held.
pub(super) fn judged_in(ending: &Ending) -> impl Iterator<Item = String> {
    let checks = ending.coverage.exercised.iter().filter(|it| *it.1 > 0).map(|it| it.0);
    checks.chain(ending.coverage.sometimes.iter().filter(|it| *it.1).map(|it| it.0)).cloned()
}

/// How a fault point's name begins, among those of checks.
const POINT: &str = "fault_point! ";

/// The fault points that the stored schedule switches on, each with its name.
fn points(wanted: &Wanted<'_>) -> impl Iterator<Item = (FaultPoint, String)> {
    wanted.schedule.decisions.stream().filter_map(|decision| match decision {
        Decision::Step(Step {
            id,
            action: Action::Impair { impairment: Impairment::FaultPoint(it), .. },
            ..
        }) if !wanted.stored.spare_steps.contains(&id) => Some((it, format!("{POINT}{it}"))),
        _ => None,
    })
}

/// The names of those that a node has passed while they were on. A step switches one on even if the code has lost it.
pub(super) fn points_passed(wanted: &Wanted<'_>, ending: &Ending) -> impl Iterator<Item = String> {
    let passed = ending.coverage.reached.iter().filter(|it| *it.1 > 0);
    let passed = passed.filter_map(|it| it.0.strip_prefix(Coverage::FAULT_POINT_ON));
    let passed = BTreeSet::from_iter(passed.map(FaultPoint::named));
    points(wanted).filter(move |(point, _)| passed.contains(point)).map(|(_, name)| name)
}

/// What it means that fresh runs still [owe](Owed) this, as a clause.
pub(super) fn why_unjudged(name: &str) -> String {
    match name.strip_prefix(POINT) {
        Some(point) => {
            format!("it needs the fault point `{point}`, which no run passes any more while it is on")
        }
        None => format!("`{name}` had occasion to judge in every failing run, and now seldom or never has"),
    }
}

/// In how many more fresh runs each check, rule and `sometimes` must be judged, and each fault point be passed.
#[derive(Default)]
pub(super) struct Owed(BTreeMap<String, u64>);

impl Owed {
    /// A run shows nothing of a check that it does not judge. So the failed one and its rules need the margin over the old
    /// build that the runs do, and the rest need one run.
    pub fn of(wanted: &Wanted<'_>) -> Self {
        // A schedule that has not had every pass may name a point that its failure does not need. The rate then says which.
        let is_least = !wanted.artifact.is_rough && !wanted.artifact.is_out_of_budget;
        let points = points(wanted).filter(|(_, name)| is_least && !wanted.waives(name));
        let points = points.map(|(_, name)| (name, 1));
        let Some(old) = &wanted.artifact.rate else { return Self(points.collect()) };
        let due = u64::from(old.runs_due().unwrap_or_default());
        let owed = old.judged.iter().filter(|it| !wanted.waives(it.0)).map(|(name, &runs)| {
            let rest = name.strip_prefix(&wanted.stored.failure.check);
            let is_own = rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('/'));
            let share = (u64::from(runs) * due).div_ceil(old.runs.max(1).into());
            (name.clone(), if is_own { share.max(1) } else { 1 })
        });
        Self(points.chain(owed).collect())
    }

    pub fn take_run(&mut self, judged: &BTreeSet<String>) {
        self.0.retain(|name, runs| {
            *runs -= u64::from(judged.contains(name));
            *runs > 0
        });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn into_names(self) -> BTreeSet<String> {
        self.0.into_keys().collect()
    }
}

impl Runner {
    /// Says that this build may be older than the failures that it tries. It then need not have all their outputs, but only
    /// some, and the kind of event that their check rejected.
    pub fn look_back(&mut self) {
        self.looks_back = true;
    }

    /// The [outputs](Rate::outputs) of a failure, on a build that has it, where the fresh runs with these numbers pass its
    /// check. If none does, the datagrams that were delivered are harmless, and so are the events before the offending one.
    pub(super) fn harmless_outputs(
        &mut self,
        wanted: &Wanted<'_>,
        passing: &[u32],
    ) -> Result<BTreeSet<String>, Error> {
        if passing.is_empty() {
            let mut outputs = self.outputs_under(wanted.itself(), delivery)?;
            let events = wanted.artifact.events();
            let harmless = &events[..offender(wanted, &events).unwrap_or(0)];
            outputs.extend(harmless.iter().filter_map(|it| output(&it.what)));
            return Ok(&outputs & &self.outputs_under(wanted.itself(), output)?);
        }
        let mut harmless = BTreeSet::new();
        for &number in passing {
            harmless.extend(self.outputs_under(wanted.fresh(number), output)?);
        }
        Ok(&harmless & &self.outputs_under(wanted.itself(), output)?)
    }

    /// Those of the old build's outputs that neither the stored schedule nor any of this many fresh runs has.
    pub(super) fn lost_outputs(
        &mut self,
        wanted: &Wanted<'_>,
        old: &Rate,
        runs: u32,
    ) -> Result<BTreeSet<String>, Error> {
        let mut lost = BTreeSet::from_iter(old.outputs.iter().filter(|it| !wanted.waives(it)).cloned());
        if !lost.is_empty() {
            self.execute_each(
                [wanted.whole()].into_iter().chain((0..runs).map(|number| wanted.fresh(number))),
                0,
                |runner, attempt| runner.outputs_under(attempt, output),
                |seen| {
                    lost = &lost - &seen;
                    if lost.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
                },
            )?;
        }
        if self.looks_back && lost != old.outputs {
            let events = wanted.artifact.events();
            let judged = offender(wanted, &events).and_then(|at| output(&events[at].what));
            lost.retain(|it| Some(it) == judged.as_ref());
        }
        Ok(lost)
    }

    fn outputs_under(
        &mut self,
        attempt: Attempt,
        name: fn(&What) -> Option<String>,
    ) -> Result<BTreeSet<String>, Error> {
        let logged = Attempt { log: Some(Filter::default()), ..attempt };
        let mut outputs = BTreeSet::new();
        self.execute(On::First, &logged, &mut |entry| outputs.extend(name(&entry.what)))?;
        Ok(outputs)
    }
}

/// The place of the first event that the failure's message quotes.
fn offender(wanted: &Wanted<'_>, events: &[Entry]) -> Option<usize> {
    events
        .iter()
        .position(|it| matches!(&it.what, What::Event(text) if wanted.stored.failure.message.contains(text)))
}

/// An event goes by its variant or its type. Kept regressions store these names.
fn output(what: &What) -> Option<String> {
    let What::Event(text) = what else { return delivery(what) };
    let name = text.split(|it: char| !it.is_alphanumeric()).next();
    Some(
        name.filter(|it| it.starts_with(char::is_uppercase))
            .map_or("an event".into(), |it| format!("the event `{it}`")),
    )
}

fn delivery(what: &What) -> Option<String> {
    let What::Deliver(datagram) = what else { return None };
    Some(match datagram.label.kind.name() {
        "" => "a datagram without a label".into(),
        kind => format!("a datagram of the kind `{kind}`"),
    })
}
