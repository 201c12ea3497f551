//! Whether a scenario still tests what it did when it failed. Runs that pass a shortened or gutted one show no fix.
//!
//! Under the stored schedule it must start as many nodes, act as often, let the same faults happen, and judge its check
//! as often, and at the moment of the failure. A fix may bring that moment forward in one way only: by meeting a wait sooner. A loop of
//! pauses that ends sooner may be a poll or may have lost rounds, and no run shows which.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seedbed_format::log::{Entry, Filter, What};
use seedbed_format::{
    Attempt, Choices, Ending, Exposure, Horizon, Leg, Pace, Run, Schedule, Until, VirtualTime,
};

use super::excuse::UNCONDITIONAL;
use super::wanted::Wanted;
use super::{RuledOut, Staleness};
use crate::runner::On;
use crate::{Error, Runner};

/// The simulator's checks of a scenario, which no monitor of its own stands behind.
const OF_SIMULATOR: [&str; 4] = ["checks-complete", "gates-catch", "no-runaway", "scenario-completes"];
/// Judgements are counted under this many seeds, since a scenario may draw their number.
const COUNTED_SEEDS: u64 = 3;

/// Follows a log on behalf of one check.
#[derive(Default)]
pub(crate) struct Tracker {
    check: String,
    /// When its windows opened.
    opened: Vec<VirtualTime>,
    /// When it held, which for a window is its close.
    pub(super) held: Vec<VirtualTime>,
    /// How often it failed.
    failures: u64,
    /// The times of the scenario's own actions, by their kind.
    actions: BTreeMap<&'static str, Vec<VirtualTime>>,
}

impl Tracker {
    pub fn of(check: &str) -> Self {
        Self { check: check.into(), ..Self::default() }
    }

    /// Takes the log's next entry.
    pub fn push(&mut self, entry: &Entry) {
        let action = match &entry.what {
            What::WindowOpen(name) if *name == self.check => return self.opened.push(entry.time),
            What::CheckHeld(name) if *name == self.check => return self.held.push(entry.time),
            What::CheckFailed(name) if *name == self.check => return self.failures += 1,
            _ if entry.decided => return,
            What::Command(_) => "commands",
            What::Crash => "crashes",
            What::Wipe => "wipes",
            What::DiskFault(..) => "faults of a disk",
            What::Pause => "pauses",
            What::Partition { .. } => "partitions",
            What::Signal(_) => "signals",
            _ => return,
        };
        self.actions.entry(action).or_default().push(entry.time);
    }

    /// The exposure of a log that ends at its check's failure.
    pub fn at_failure(&self, ending: &Ending, defaults: BTreeMap<String, String>) -> Exposure {
        let mut exposure = self.at(ending.time, ending, defaults);
        if let Some(failure) = ending.conclusion.failure().filter(|it| it.is_overdue()) {
            // A deadline that is met is judged no further.
            (exposure.is_overdue, exposure.opened_at) = (true, None);
            exposure.is_of_wait = !exposure.is_counted
                && match &ending.pace {
                    Some(pace) => pace.legs.last().is_some_and(|leg| !leg.is_met),
                    None => !OF_SIMULATOR.contains(&failure.check.as_str()),
                };
        }
        if exposure.is_of_wait {
            (exposure.monitors, exposure.since_action) = (0, Some(self.since_action(ending.time)));
        }
        // A node that has panicked crashes without the scenario's help.
        if !ending.conclusion.earlier_failures().is_empty() {
            exposure.actions.remove("crashes");
        }
        exposure
    }

    /// The time up to `moment` since the scenario's latest action before it.
    fn since_action(&self, moment: VirtualTime) -> Duration {
        let earlier = self.actions.values().flatten().copied().filter(|&time| time < moment);
        moment - earlier.max().unwrap_or_default()
    }

    /// The exposure of a log up to the last moment at which its check was judged.
    pub(super) fn at_end(&self, ending: &Ending, defaults: BTreeMap<String, String>) -> Exposure {
        let until = self.stretches(ending).map(|(_, end)| end).max().unwrap_or(ending.time);
        self.at(until, ending, defaults)
    }

    fn at(&self, until: VirtualTime, ending: &Ending, defaults: BTreeMap<String, String>) -> Exposure {
        let pace = ending.pace.as_ref();
        let is_opened_by_condition = pace.is_some_and(|pace| pace.opened_by_condition.contains(&self.check));
        // Time that the nodes add after the scenario's end, by owing a response or by spinning, need not come again.
        let given = pace.and_then(Pace::given).filter(|_| !is_opened_by_condition);
        let until = given.map_or(until, |given| given.min(until));
        let legs = pace.map(|pace| {
            let ended = pace.legs.partition_point(|leg| leg.ended_at <= until);
            let paused = pace.legs.get(ended).map_or(pace.paused, |leg| leg.paused);
            let paused = paused.min(until - start_of(&pace.legs, ended));
            [&pace.legs[..ended], &[Leg { paused, ended_at: until, is_met: true }]].concat()
        });
        let count = |times: &[VirtualTime]| times.partition_point(|&time| time <= until) as u64;
        let faults = ending.coverage.faults.iter().filter(|(_, occurred)| **occurred);
        let is_counted = ending.coverage.exercised.contains_key(&self.check);
        let is_built_in = UNCONDITIONAL.iter().chain(&OF_SIMULATOR).any(|&it| it == self.check);
        // An earlier release reports no pace.
        let monitors = if is_counted || is_built_in { 0 } else { pace.map_or(1, |pace| pace.monitors) };
        Exposure {
            until,
            legs: legs.unwrap_or_default(),
            opened_at: self.opened.iter().copied().rfind(|&time| time <= until),
            is_opened_by_condition,
            holds: self.held.len() as u64,
            is_counted,
            monitors,
            gates: pace.map_or(0, |pace| pace.gates),
            refused: pace.map_or(0, |pace| pace.refused),
            since_action: None,
            judgements: 0,
            is_overdue: false,
            is_of_wait: false,
            nodes: ending.nodes,
            actions: self.actions.iter().map(|(&kind, times)| (kind.into(), count(times))).collect(),
            faults: faults.map(|(name, _)| name.clone()).collect(),
            defaults,
        }
    }

    /// The stretches of time that the check has judged. One without a window judges all that came before it.
    fn stretches(&self, ending: &Ending) -> impl Iterator<Item = (VirtualTime, VirtualTime)> {
        let end = ending.time;
        let closes = self.held.iter().copied().chain(std::iter::repeat(end));
        let whole = (VirtualTime::ZERO, self.held.last().copied().unwrap_or(end));
        self.opened.iter().copied().zip(closes).chain(self.opened.is_empty().then_some(whole))
    }

    /// How this log tests less than `old`, as a clause. `is_renamed` says that the log has another name for a wait.
    /// `occurred` are the faults that fresh runs have had, if there were any runs.
    fn shortfall(
        &self,
        ending: &Ending,
        old: &Exposure,
        is_renamed: bool,
        occurred: Option<&BTreeSet<String>>,
    ) -> Option<String> {
        let (check, pace) = (&self.check, ending.pace.as_ref());
        let place = old.legs.len().checked_sub(2).filter(|_| old.is_of_wait);
        let met = pace.zip(place).filter(|&(pace, place)| pace.legs.get(place).is_some_and(|leg| leg.is_met));
        let meets_wait = !self.held.is_empty() || (is_renamed && met.is_some());
        if (old.is_counted && !ending.coverage.exercised.contains_key(check))
            || (old.is_of_wait && !meets_wait)
            || pace.is_some_and(|pace| pace.monitors < old.monitors)
        {
            return Some(format!("`{check}` is no longer checked"));
        }
        let waited = |legs: &[Leg], place: usize| length(legs, place).saturating_sub(legs[place].paused);
        if let Some((is, was)) =
            met.map(|(pace, place)| (waited(&pace.legs, place), waited(&old.legs, place)))
            && is > was
        {
            return Some(format!("`{check}` is met only after {is:?}, and its deadline was {was:?}"));
        }
        // A longer pause in front of a wait is a later deadline too.
        let met_late = match met {
            Some((pace, place)) => {
                (length(&pace.legs, place) > length(&old.legs, place)).then(|| pace.legs[place].ended_at)
            }
            None => self.held.get(old.holds as usize).copied().filter(|&time| time > old.until),
        };
        if let Some((is, was)) = met_late.map(|time| self.since_action(time)).zip(old.since_action)
            && is > was
        {
            return Some(format!(
                "`{check}` is met only {is:?} after the scenario has acted, and it had {was:?}"
            ));
        }
        let moments = [Some(old.until), pace.and_then(|pace| counterpart(&old.legs, pace))];
        let is_judged = |(start, end): (VirtualTime, VirtualTime)| match old.opened_at {
            Some(opened_at) if old.is_opened_by_condition => end - start >= old.until - opened_at,
            _ => moments.iter().flatten().any(|moment| (start..=end).contains(moment)),
        };
        let stretches = match old.is_overdue {
            true => vec![(VirtualTime::ZERO, ending.time)],
            false => self.stretches(ending).collect(),
        };
        if !stretches.iter().copied().any(is_judged) {
            let (end, was) = (stretches.iter().map(|it| it.1).max().unwrap_or_default(), old.until);
            return Some(match end < was {
                true => format!("`{check}` is now judged only until {end}, and it was until {was}"),
                false => format!("`{check}` is no longer checked at {was}, or not for as long"),
            });
        }
        let count = |kind: &str| self.actions.get(kind).map_or(0, |times| times.len() as u64);
        let actions = old.actions.iter().map(|(kind, &was)| (kind.as_str(), was, count(kind)));
        let gates = pace.map(|pace| ("gates", old.gates, pace.gates));
        let mut counts = actions.chain([("nodes", old.nodes.into(), ending.nodes.into())]).chain(gates);
        if let Some((kind, was, is)) = counts.find(|(_, was, is)| is < was) {
            return Some(format!("its scenario now has fewer {kind}: {is}, where it had {was}"));
        }
        if let Some(fault) = old.faults.iter().find(|&fault| !ending.coverage.faults.contains_key(fault)) {
            return Some(format!("its scenario no longer allows the fault `{fault}`"));
        }
        if pace.is_some_and(|pace| pace.refused > old.refused) {
            return Some(
                "its scenario no longer declares one of its faults, or allows it at its moment".into(),
            );
        }
        let occurred = occurred?;
        let fault =
            old.faults.iter().find(|&fault| !ending.coverage.faults[fault] && !occurred.contains(fault))?;
        Some(format!("no run has the fault `{fault}` any more"))
    }
}

/// When the leg at this place begins.
fn start_of(legs: &[Leg], place: usize) -> VirtualTime {
    place.checked_sub(1).map_or(VirtualTime::ZERO, |previous| legs[previous].ended_at)
}

fn length(legs: &[Leg], place: usize) -> Duration {
    legs[place].ended_at - start_of(legs, place)
}

/// When a run with this pace is where the `old` legs ended. There is no such moment if it has cut one of them short, other
/// than by meeting its wait.
fn counterpart(old: &[Leg], pace: &Pace) -> Option<VirtualTime> {
    let rest = Leg { paused: pace.paused, ended_at: VirtualTime::NEVER, is_met: false };
    let new = [&pace.legs[..], &[rest]].concat();
    let last = old.len().checked_sub(1).filter(|&last| last < new.len())?;
    let is_whole = |place: usize| {
        let (was, is) = (old[place], new[place]);
        let has_lasted = is.is_met || length(&new, place) >= length(old, place);
        // A pause until a fixed time is shorter after a longer wait.
        let paused_until = |legs: &[Leg]| start_of(legs, place) + legs[place].paused;
        has_lasted && (is.paused >= was.paused || paused_until(&new) >= paused_until(old))
    };
    (0..=last).all(is_whole).then(|| (start_of(&new, last) + length(old, last)).min(new[last].ended_at))
}

impl Runner {
    /// Executes an attempt on behalf of the wanted failure's check.
    pub(super) fn track(
        &mut self,
        wanted: &Wanted<'_>,
        attempt: Attempt,
    ) -> Result<(Tracker, Ending), Error> {
        // Without legs, an unnamed wait can be found only by the words that the log has for it.
        let lacks_legs =
            wanted.artifact.exposure.as_ref().is_some_and(|it| it.is_of_wait && it.legs.is_empty());
        let former = wanted.stored.former.as_ref().filter(|_| lacks_legs);
        let mut tracker = Tracker::of(former.map_or(&wanted.stored.failure.check, |it| &it.check));
        let logged = self.as_understood(Attempt { log: Some(Filter::default()), ..attempt });
        let ending = self.execute(On::First, &logged, &mut |entry| tracker.push(&entry))?;
        Ok((tracker, ending))
    }

    /// How often a run without faults judges the wanted check, under the seed that is this much higher.
    fn judgements(&mut self, wanted: &Wanted<'_>, number: u64) -> Result<u64, Error> {
        let run = Run { seed: wanted.run.seed.wrapping_add(number), ..wanted.run.clone() };
        let calm = Attempt::new(run, Choices::Recorded(Schedule::default()));
        let (tracker, _) =
            self.track(wanted, Attempt { until: Until::End, horizon: Some(Horizon::default()), ..calm })?;
        Ok(tracker.held.len() as u64 + tracker.failures)
    }

    /// The [`Exposure::judgements`] of this build. They show the loss of one of several checks that share a name.
    pub(super) fn usual_judgements(&mut self, wanted: &Wanted<'_>) -> Result<u64, Error> {
        let count = self.judgements(wanted, 0)?;
        for number in 1..COUNTED_SEEDS {
            if count < 2 || self.judgements(wanted, number)? != count {
                return Ok(0);
            }
        }
        Ok(count)
    }

    /// A clause that says so, if runs without faults judge the check less often than they did.
    fn fewer_judgements(&mut self, wanted: &Wanted<'_>, old: &Exposure) -> Result<Option<String>, Error> {
        let (check, was, mut most) = (&wanted.stored.failure.check, old.judgements, 0);
        for number in 0..COUNTED_SEEDS {
            if most < was {
                most = most.max(self.judgements(wanted, number)?);
            }
        }
        Ok((most < was)
            .then(|| format!("its scenario now has fewer checks of `{check}`: {most}, where it had {was}")))
    }

    /// The values of the parameters that `run` does not set.
    pub(crate) fn defaults(&self, run: &Run) -> Result<BTreeMap<String, String>, Error> {
        let declared = self.scenario(&run.scenario)?.parameters.iter();
        let unset = declared.filter(|it| !run.parameters.contains_key(&it.name));
        Ok(unset.map(|it| (it.name.clone(), it.default.clone())).collect())
    }

    /// Why the stored schedule, which no longer has its failure, does not test what it did or what was accepted.
    /// If `fresh` runs reach its check, then one that it now skips has not been removed.
    pub(super) fn doubt_about_exposure(
        &mut self,
        wanted: &Wanted<'_>,
        fresh: Option<&RuledOut>,
    ) -> Result<Option<Staleness>, Error> {
        let fresh = fresh.filter(|it| it.runs > 0);
        let (is_reached, occurred) = (fresh.is_some_and(|it| it.reaches_check), fresh.map(|it| &it.faults));
        let (tracker, ending) = self.track(wanted, wanted.whole())?;
        let ending = crate::runner::decided(ending)?;
        let accepted = wanted.artifact.acceptance.as_ref().map(|it| &it.exposure);
        let mut doubt = None;
        for old in wanted.artifact.exposure.iter().chain(accepted) {
            let old = &Exposure { is_counted: old.is_counted && !is_reached, ..old.clone() };
            doubt = match tracker.shortfall(&ending, old, wanted.stored.former.is_some(), occurred) {
                None => self
                    .former_defaults(wanted, old)?
                    .or(self.fewer_judgements(wanted, old)?)
                    .map(Staleness::Weakened),
                Some(why) => Some(match ending.conclusion.failure() {
                    Some(other) if ending.time < old.until => {
                        Staleness::Hidden(other.signature().to_string())
                    }
                    _ => Staleness::Weakened(why),
                }),
            };
            if doubt.is_none() {
                break;
            }
        }
        // Fresh runs leave nodes out by their numbers.
        let is_missing = |name: &&String| !ending.participants.iter().any(|is| is.name == **name);
        let names = wanted.stored.participants.iter().map(|was| &was.name);
        let missing = names.filter(|_| wanted.leaves_nodes_out() && accepted.is_none()).find(is_missing);
        Ok(doubt.or(missing.map(|name| Staleness::Weakened(format!("it no longer starts `{name}`")))))
    }

    /// A clause that says so, if the schedule still has its failure with the defaults that its parameters had.
    fn former_defaults(&mut self, wanted: &Wanted<'_>, old: &Exposure) -> Result<Option<String>, Error> {
        let (now, mut former) = (self.defaults(wanted.run)?, old.defaults.clone());
        former.retain(|name, was| now.get(name).is_some_and(|is| is != was));
        if former.is_empty() {
            return Ok(None);
        }
        let settings = Vec::from_iter(former.iter().map(|(name, value)| format!("`{name}={value}`")));
        let mut attempt = wanted.whole();
        attempt.run.parameters.extend(former);
        // A value that the scenario now rejects has no failure.
        let ending = self.execute(On::First, &self.as_understood(attempt), &mut drop)?;
        let settings = wanted.failure_in(&ending).map(|_| settings.join(" and "));
        Ok(settings.map(|it| format!("it still fails with {it}, which is no longer the default")))
    }
}
