//! Fresh runs: how often they have a failure on its own build, and how many a changed build must pass.
//!
//! A fresh run has another seed, takes nothing from the stored schedule, and goes on to its end. So it is as likely to
//! find a race wherever an edit has moved it. A rate that was measured near the schedule would not carry over. Where the
//! scenario's checks hold among any nodes, most fresh runs have only those of the shrunk schedule, which is cheaper.
//! If the failure's run drew parameters from ranges, up to half of them draw again, since a fix may hold only for some values.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::time::Duration;

use seedbed_format::protocol::Version;
use seedbed_format::{
    Attempt, Conclusion, Ending, Extent, Failure, GroupId, Rate, Signature, Strategy, Trace, Which,
};

use super::Staleness;
use super::nearby::{cost, wording_in};
use super::occasions::{HARMLESS_RUNS, Owed, judged_in, points_passed, why_unjudged};
use super::ruled_out::RuledOut;
use super::searched::Sought;
use super::siblings::Siblings;
use super::trial::Finding;
use super::wanted::Wanted;
use crate::runner::decided;
use crate::{Error, Runner};

/// An edit may make a failure rarer. So a changed build's runs go on past those that are due: for this many events, and
/// within the second budget to three times their number.
const EXTRA_EVENTS: [u64; 2] = [500_000, 2_000_000];
/// Measuring goes on to this many failures at most, while too few of them are in the stored words.
const FAILURES_MAX: u32 = 50;
/// What shrinking a sibling takes from those budgets.
const SHRINKING_EVENTS: u64 = 10_000;
/// While they have judged too little, they go on to this many times the number that is due.
const PATIENCE: u32 = 10;
/// What starting an attempt costs besides the processor time that it reports.
const ATTEMPT_TIME: Duration = Duration::from_micros(300);

/// What one fresh run showed.
#[derive(Default)]
struct Fresh {
    /// A replay that has the wanted failure.
    found: Option<Attempt>,
    /// Whether that is in other words than the stored one, and so may be of another bug.
    has_other_words: bool,
    has_other_failure: bool,
    /// See [`judged_in`].
    judged: BTreeSet<String>,
    /// Whether the wanted check failed in any way.
    fails_check: bool,
    /// Its [siblings](super::siblings) of the wanted failure, each with the ids that cover it.
    siblings: BTreeMap<Signature, Vec<GroupId>>,
    /// Those of its other failures that may have taken the place of the wanted one.
    hiders: BTreeSet<Signature>,
    /// Those of them that fail the wanted check in words that the old build never had, and are not listed.
    reworded: BTreeSet<Signature>,
    /// The ids of its failures at other sites.
    elsewhere: BTreeSet<GroupId>,
    /// Why it was not judged to its end.
    unfinished: Option<String>,
    events: u64,
    time: Duration,
}

impl Fresh {
    /// Notes an attempt that does not have the wanted signature.
    fn note_others(&mut self, ending: &Ending, wanted: &Wanted<'_>) {
        let Conclusion::Failed(failures) = &ending.conclusion else { return };
        self.has_other_failure = true;
        // A panic is a crash too, and may take the race's events with it. And a failure of the wanted check may be the
        // wanted one, in words that an edit has changed.
        let suspects = failures
            .iter()
            .filter(|it| [Failure::NO_PANIC, &wanted.stored.failure.check].contains(&it.check.as_str()));
        let last = (ending.extent != Extent::Whole).then(|| failures.last());
        // An edit may change the circumstances of a failure that both builds have, or else the place in its cause.
        let was_seen = |id| wanted.artifact.rate.as_ref().is_some_and(|rate| rate.hiders.contains_key(&id));
        let name = |failure: &Failure| match failure.signature() {
            whole if was_seen(whole.group()) && !wanted.is_unedited => whole,
            whole => Signature { circumstances: Vec::new(), ..whole },
        };
        let is_reworded = |failure: &&Failure| {
            failure.check == wanted.stored.failure.check
                && !wanted.is_namesake(failure)
                && !was_seen(name(failure).group())
                && !failure.signature().is_among(&wanted.known)
        };
        self.reworded.extend(failures.iter().filter(is_reworded).map(name));
        self.hiders.extend(suspects.chain(last).map(name));
    }
}

impl Runner {
    /// The processor time for measuring a failure, unless a user chooses another.
    pub const EFFORT_DEFAULT: Duration = Duration::from_secs(120);

    /// Records in a failure's artifact what a later build needs to confirm a fix. It does nothing unless the shrunk
    /// schedule has its failure on this build, and ends once it has used `effort` of processor time.
    pub fn measure(&mut self, trace: &mut Trace, effort: Duration) -> Result<(), Error> {
        if trace.artifact().is_none_or(|it| it.rate.as_ref().is_some_and(|rate| rate.runs_due().is_some())) {
            return Ok(());
        }
        // Release 0.1.0 could not go on past a failure.
        if self.version() == Version::First {
            return Ok(());
        }
        let is_unedited = trace.build == self.build.digest();
        if is_unedited {
            self.restore(trace, Which::Shrunk)?;
        }
        self.adopt_limits(trace);
        let (run, ranges) = (self.run_of(trace), trace.ranges.clone());
        let artifact = trace.artifact_mut().expect("it is a failure");
        let mut wanted = Wanted::new(&run, artifact);
        (wanted.is_unedited, wanted.has_same_sites, wanted.ranges) = (is_unedited, is_unedited, ranges);
        let (tracker, ending) = self.track(&wanted, wanted.itself())?;
        if wanted.failure_in(&ending).is_none() {
            return Ok(());
        }
        let mut exposure = tracker.exposure(&ending, self.defaults(&run)?);
        exposure.conduct = self.conduct(&wanted)?;
        let rate = self.rate(&wanted, effort)?;
        artifact.exposure = Some(exposure);
        artifact.rate = Some(rate);
        Ok(())
    }

    fn rate(&mut self, wanted: &Wanted<'_>, effort: Duration) -> Result<Rate, Error> {
        let (mut rate, mut time) = (Rate::default(), Duration::ZERO);
        let (activity, mut passing) = (self.options.activity.clone(), Vec::new());
        let mut in_own_words = Rate::default();
        let mut always_judged = None::<BTreeSet<_>>;
        // The failure's own seed was chosen for failing, so it is no sample.
        self.execute_each(
            1..,
            0,
            |runner, number| runner.fresh(wanted, number, &BTreeSet::new()),
            |fresh| {
                rate.runs += 1;
                rate.failures += u32::from(fresh.found.is_some());
                in_own_words.failures += u32::from(fresh.found.is_some() && !fresh.has_other_words);
                if fresh.found.is_some() {
                    always_judged = Some(always_judged.as_ref().unwrap_or(&fresh.judged) & &fresh.judged);
                } else if !fresh.fails_check && fresh.unfinished.is_none() && passing.len() < HARMLESS_RUNS {
                    passing.push(rate.runs);
                }
                fresh.judged.into_iter().for_each(|name| *rate.judged.entry(name).or_default() += 1);
                let mut others = fresh.elsewhere;
                others.extend(fresh.hiders.iter().filter(|_| fresh.found.is_none()).map(Signature::group));
                for other in others {
                    *rate.hiders.entry(other).or_default() += u32::from(fresh.found.is_none());
                }
                time += fresh.time;
                activity.set(format!(
                    "measuring: the failure's build has failed {} of {} runs",
                    rate.failures, rate.runs
                ));
                if in_own_words.is_enough() || rate.failures >= FAILURES_MAX || time >= effort {
                    ControlFlow::Break(())
                } else {
                    ControlFlow::Continue(())
                }
            },
        )?;
        rate.judged.retain(|name, _| always_judged.as_ref().is_some_and(|it| it.contains(name)));
        rate.outputs = self.harmless_outputs(wanted, &passing)?;
        Ok(rate)
    }

    /// Looks for the wanted failure in as many fresh runs as its rate demands.
    pub(super) fn rediscover(&mut self, wanted: &Wanted<'_>) -> Result<Finding, Error> {
        let old = wanted.artifact.rate.as_ref();
        let (due, acceptance) = (old.and_then(Rate::runs_due), wanted.artifact.acceptance.as_ref());
        let least = due.unwrap_or_default().max(wanted.runs_for_ranges());
        let mut ruled_out = RuledOut { old: old.cloned(), ..RuledOut::default() };
        let (mut hiders, mut reworded, mut events) = (BTreeMap::<_, u32>::new(), BTreeSet::new(), 0);
        let (mut owed, mut siblings) = (Owed::of(wanted), Siblings::new(wanted, &self.known.ids()));
        let activity = self.options.activity.clone();
        let excuses = siblings.excuses();
        let ended = self.execute_each(
            0..,
            least as usize,
            |runner, number| runner.fresh(wanted, number, &excuses),
            |fresh| {
                ruled_out.runs += 1;
                if let Some(found) = fresh.found {
                    if let finding @ Some(_) = siblings.add_find(found, ruled_out.runs) {
                        return ControlFlow::Break(finding);
                    }
                } else {
                    fresh.siblings.iter().for_each(|(sibling, ids)| siblings.add(sibling, ids));
                }
                if let Some(why) = fresh.unfinished {
                    return ControlFlow::Break(Some(Finding::Unknown(Staleness::Unfinished(why))));
                }
                owed.take_run(&fresh.judged);
                ruled_out.reaches_check |= fresh.judged.contains(&wanted.stored.failure.check);
                ruled_out.other_failures += u32::from(fresh.has_other_failure);
                fresh.hiders.into_iter().for_each(|it| *hiders.entry(it).or_default() += 1);
                reworded.extend(fresh.reworded);
                events += fresh.events;
                let due = due.unwrap_or_default();
                activity
                    .set(format!("looking: not found again in {} of at least {least} runs", ruled_out.runs));
                let is_enough =
                    ruled_out.runs >= least && events >= EXTRA_EVENTS[usize::from(ruled_out.runs / 3 < due)];
                let may_end = owed.is_empty() || ruled_out.runs / PATIENCE >= due;
                if is_enough && may_end { ControlFlow::Break(None) } else { ControlFlow::Continue(()) }
            },
        )?;
        match (ended.flatten(), siblings.finding()) {
            (_, Some(finding @ Finding::Found(_))) | (Some(finding), _) | (_, Some(finding)) => {
                return Ok(finding);
            }
            (None, None) => {}
        }
        ruled_out.hiders = hiders.keys().map(Signature::group).chain(siblings.listed).collect();
        let unjudged = owed.into_names();
        let lost = old.map_or(Ok(BTreeSet::new()), |old| self.lost_outputs(wanted, old, ruled_out.runs))?;
        ruled_out.lacking = &unjudged | &lost;
        let own = unjudged.get(&wanted.stored.failure.check);
        let silence = (own.or(unjudged.first()))
            .map(|it| why_unjudged(it))
            .or(lost
                .first()
                .map(|it| format!("no run has {it} any more, so the check may have nothing to judge")))
            .filter(|_| acceptance.is_none_or(|it| it.hiders.is_some()));
        if let Some(acceptance) = acceptance {
            hiders.retain(|it, _| {
                acceptance.hiders.as_ref().is_some_and(|accepted| !accepted.contains(&it.group()))
            });
        }
        let doubt = match old.filter(|_| due.is_some()) {
            None if acceptance.is_some() => hiders.keys().next().map(|it| Staleness::Hidden(it.to_string())),
            None => Some(Staleness::Unmeasured(old.cloned())),
            Some(old) => hider(old, &hiders, ruled_out.runs)
                .or(hiders.keys().find(|it| reworded.contains(it)))
                .map(|it| Staleness::Hidden(it.to_string())),
        };
        Ok(doubt.or(silence.map(Staleness::Silenced)).map_or(Finding::Absent(ruled_out), Finding::Unknown))
    }

    /// Executes the fresh run with this number. That of an exhaustive test is a whole search.
    fn fresh(
        &mut self,
        wanted: &Wanted<'_>,
        number: u32,
        excuses: &BTreeSet<GroupId>,
    ) -> Result<Fresh, Error> {
        let (attempt, mut fresh, cpu) = (wanted.fresh(number), Fresh::default(), self.usage.cpu);
        let mut judge = |runner: &mut Self, attempt: &Attempt, ending: &Ending| {
            fresh.events += cost(ending);
            fresh.time += ATTEMPT_TIME;
            fresh.judged.extend(judged_in(ending).chain(points_passed(wanted, ending)));
            let failures = ending.conclusion.earlier_failures().iter().chain(ending.conclusion.failure());
            fresh.fails_check |= failures.clone().any(|it| it.check == wanted.stored.failure.check);
            for akin in failures.clone().filter(|it| wanted.is_akin(it)) {
                if let Entry::Vacant(entry) = fresh.siblings.entry(akin.signature()) {
                    let ids = entry.insert(runner.ids_of(akin, (attempt, ending), excuses)?);
                    fresh.events += if ids.iter().any(|&id| id != akin.signature().group()) {
                        SHRINKING_EVENTS
                    } else {
                        0
                    };
                }
            }
            fresh
                .elsewhere
                .extend(failures.filter(|it| wanted.is_elsewhere(it)).map(|it| it.signature().group()));
            if wanted.failure_in(ending).is_none() {
                fresh.note_others(ending, wanted);
                return Ok(None);
            }
            let found = runner.same_group(wanted, attempt, ending.clone(), &mut fresh.events)?;
            fresh.has_other_failure |= found.is_none();
            fresh.has_other_words = wanted.stored.failure.has_users_words()
                && wording_in(wanted, ending) != Some(wanted.stored.wording());
            Ok(found)
        };
        let sought = match attempt.run.strategy {
            Strategy::Exhaustive => self.seek(&attempt.run, judge),
            _ => (self.try_near(&attempt).and_then(decided))
                .and_then(|ending| judge(self, &attempt, &ending))
                .map(|found| found.map_or(Sought::Absent, Sought::Found)),
        };
        let in_run = |why: &str| Some(format!("in seed {}, {why}", attempt.run.seed));
        match sought {
            Ok(Sought::Found(replay)) if self.without_need(wanted, &replay)?.is_some() => {
                fresh.has_other_failure = true;
                fresh
                    .hiders
                    .insert(Signature { circumstances: Vec::new(), ..wanted.stored.failure.signature() });
            }
            Ok(Sought::Found(replay)) => fresh.found = Some(replay),
            Ok(Sought::CutShort) if wanted.artifact.acceptance.is_none() => {
                fresh.unfinished = in_run("the search was cut short before it had tried every order");
            }
            Ok(Sought::Absent | Sought::CutShort) => {}
            Err(Error::Unfinished(why)) => {
                fresh.unfinished = in_run(&why);
                // An attempt that is stuck uses no processor time, and must not be repeated without end.
                fresh.time += self.limits(&attempt).stuck / 4;
            }
            Err(Error::Input(why)) if attempt.run.parameters != wanted.run.parameters => {
                fresh.unfinished =
                    in_run(&format!("the scenario refused a value of the failure's ranges: {why}"));
                fresh.time += ATTEMPT_TIME;
            }
            Err(error) => return Err(error),
        }
        fresh.time += self.usage.cpu - cpu;
        Ok(fresh)
    }
}

/// The failure that may have taken the wanted one's place, given how many of a changed build's `runs` each cut short.
///
/// Such runs count as far as the old build had them too, since its rate was measured among them. Any beyond that, and
/// beyond chance, might all have had the wanted failure. That matters once they are a third of what its rate predicts.
fn hider<'a>(old: &Rate, hiders: &'a BTreeMap<Signature, u32>, runs: u32) -> Option<&'a Signature> {
    let runs = f64::from(runs);
    let excess = |(signature, &count): (&'a Signature, &u32)| {
        let was = f64::from(old.hiders.get(&signature.group()).copied().unwrap_or(0));
        let share = (was + 2.0 * was.sqrt()) / f64::from(old.runs - old.failures).max(1.0);
        (signature, (f64::from(count) - share * runs).max(0.0))
    };
    let excesses = Vec::from_iter(hiders.iter().map(excess));
    let predicted = runs * f64::from(old.failures) / f64::from(old.runs);
    let matters = excesses.iter().map(|it| it.1).sum::<f64>() >= predicted / 3.0;
    excesses.into_iter().max_by(|one, other| one.1.total_cmp(&other.1)).filter(|_| matters).map(|it| it.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_hidden(old: &[(&str, u32)], new: &[(&str, u32)]) -> bool {
        let named = |check: &str| Signature { check: check.into(), cause: "".into(), circumstances: vec![] };
        let hiders = old.iter().map(|&(check, count)| (named(check).group(), count)).collect();
        let new = new.iter().map(|&(check, count)| (named(check), count)).collect();
        hider(&Rate { failures: 5, runs: 100, hiders, ..Rate::default() }, &new, 300).is_some()
    }

    #[test]
    fn another_failure_hides_only_if_it_has_grown_by_a_good_part_of_the_wanted_ones_rate() {
        assert!(is_hidden(&[], &[("new", 15)]));
        assert!(is_hidden(&[], &[("new", 3), ("newer", 3)]));
        assert!(is_hidden(&[("known", 50)], &[("known", 150), ("new", 15)]));
        assert!(is_hidden(&[("known", 5)], &[("known", 300)]));
        assert!(!is_hidden(&[], &[("rare", 2)]));
        assert!(!is_hidden(&[("known", 50)], &[("known", 170)]));
    }
}
