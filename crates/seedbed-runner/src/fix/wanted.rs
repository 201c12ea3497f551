//! A stored failure, as the source of the attempts that look for it in changed code.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use seedbed_format::log::{Entry, What};
use seedbed_format::schedule::{Action, Decision, Step, Trigger};
use seedbed_format::{
    Artifact, Attempt, Choices, Ending, Failure, GroupId, Ranges, Reproduction, Run, Schedule, Sending,
    Signature, Sketch, Strategy, Trace, Until, VirtualTime,
};

use crate::build::Build;
use crate::error::Error;
use crate::replay::only_failures;

/// How much later than the stored failure an attempt may fail.
const EXTRA_TIME: Duration = Duration::from_secs(6);

/// A deadline may have been raised, so an attempt that looks for a missed one may fail this many times later.
const DEADLINE_FACTOR: u32 = 10;

/// A fix passes at least this many fresh runs that draw from the failure's ranges, however few runs its rate demands.
const REDRAWS_MIN: u32 = 10;

pub(super) struct Wanted<'a> {
    pub run: &'a Run,
    pub artifact: &'a Artifact,
    pub stored: &'a Reproduction,
    /// Of a schedule that was too long to store, only the network of all nodes is left.
    pub schedule: Schedule,
    /// The datagrams that were sent under the schedule, as far as the artifact has them.
    sends: Vec<Sending>,
    /// The ranges from which fresh runs draw again.
    pub ranges: Ranges,
    /// Whether it is sought on its own build with its own parameters.
    pub is_unedited: bool,
    /// Whether it is sought on its own build, where no edit can have renamed its site.
    pub has_same_sites: bool,
    /// The ids that its run listed, or that its build's fresh runs had. One at another site is another bug, however alike.
    listed: BTreeSet<GroupId>,
    /// The ids that its run listed, apart from its own site's, which cannot mark a failure as another bug.
    pub known: BTreeSet<GroupId>,
    /// The [lookalikes](super::lookalikes) that have been found so far.
    pub lookalikes: BTreeSet<Signature>,
}

impl<'a> Wanted<'a> {
    pub fn new(run: &'a Run, artifact: &'a Artifact) -> Self {
        let stored = &artifact.shrunk;
        let schedule = stored.schedule.whole().cloned().unwrap_or_default();
        let mut seen = BTreeSet::new();
        let sends = artifact.events().iter().filter_map(sending).filter(|it| seen.insert(it.id)).collect();
        Self {
            run,
            artifact,
            stored,
            schedule,
            sends,
            ranges: Ranges::new(),
            is_unedited: false,
            has_same_sites: false,
            listed: BTreeSet::new(),
            known: BTreeSet::new(),
            lookalikes: BTreeSet::new(),
        }
    }

    /// The first failure of `trace`, to be sought on `build`.
    pub fn of(run: &'a Run, trace: &'a Trace, build: &Build) -> Result<Self, Error> {
        let artifact = trace.artifact().ok_or_else(|| only_failures(trace, "a schedule to try"))?;
        let seen = artifact.rate.iter().flat_map(|rate| rate.hiders.keys());
        let mut known = trace.known.ids();
        known.retain(|&id| Some(id) != artifact.shrunk.failure.signature().site_group());
        let listed = known.iter().chain(seen).copied().collect();
        let (ranges, has_same_sites) = (ranges_for(run, trace), trace.build == build.digest());
        Ok(Self { listed, known, ranges, has_same_sites, ..Self::new(run, artifact) })
    }

    /// How late an attempt may fail, unless the failure is a missed deadline.
    pub fn usual_end(&self) -> VirtualTime {
        self.stored.log.time + EXTRA_TIME
    }

    /// The failure of `ending` that has the wanted signature.
    pub fn failure_in<'e>(&self, ending: &'e Ending) -> Option<&'e Failure> {
        let failures = ending.conclusion.earlier_failures().iter().chain(ending.conclusion.failure());
        failures.filter(|it| !self.is_elsewhere(it)).find(|it| self.stored.is_like(it, ending.rules))
    }

    /// Whether a failure has the wanted check and cause.
    pub fn is_namesake(&self, failure: &Failure) -> bool {
        let (check, cause) = failure.stored_check_and_cause();
        self.stored.failure.signature().is_named_like(&Signature { check, cause, ..failure.signature() })
    }

    /// The same, if it has no other site.
    pub fn is_akin(&self, failure: &Failure) -> bool {
        self.is_namesake(failure) && !self.has_other_site(&failure.signature())
    }

    /// Whether a user has accepted that fresh runs lack this check, rule, `sometimes` or output.
    pub fn waives(&self, name: &str) -> bool {
        self.artifact.acceptance.as_ref().is_some_and(|it| it.lacking.contains(name))
    }

    /// Whether a failure is at another site, which a search goes past.
    pub fn is_elsewhere(&self, failure: &Failure) -> bool {
        let other = failure.signature();
        self.is_another_bug(&other) || self.has_other_site(&other) && self.lookalikes.contains(&other)
    }

    /// Whether a signature has a site that is not the wanted one's under any name. An id that was listed for a build of
    /// 0.4.0 may be the wanted failure's former one.
    pub fn is_another_bug(&self, other: &Signature) -> bool {
        let is_current = |it: &Signature| it.site().is_some_and(|site| site.contains(Failure::BEFORE_WORDS));
        let may_be_former = is_current(&self.stored.failure.signature()) && !is_current(other);
        self.has_other_site(other) && (self.has_same_sites || other.is_among(&self.listed) && !may_be_former)
    }

    /// Whether a signature names a site, and the wanted one names another. A site of 0.4.0 cannot be compared with a later one.
    pub fn has_other_site(&self, other: &Signature) -> bool {
        let id = other.group();
        self.stored.failure.signature().site().zip(other.site()).is_some_and(|(own, other)| {
            own != other
                && (own.contains(Failure::BEFORE_WORDS)
                    || !other.contains(Failure::BEFORE_WORDS)
                    || self.listed.contains(&id))
        })
    }

    /// The [needs](Decision::need) of the schedule without its spare steps, if those decide the failure's group.
    pub fn needs(&self) -> Option<BTreeSet<&'static str>> {
        let is_known = !self.artifact.is_follower
            && !self.artifact.is_undecided()
            && self.stored.schedule.whole().is_some();
        (is_known && self.stored.is_grouped_by_need())
            .then(|| self.schedule.needs(&self.stored.spare_steps).collect())
    }

    /// An attempt that goes on past other failures.
    pub fn attempt(&self, choices: Choices) -> Attempt {
        let factor = if self.stored.failure.is_overdue() { DEADLINE_FACTOR } else { 0 };
        Attempt {
            until: Until::Failure(self.stored.failure.signature()),
            horizon: self.stored.horizon,
            give_up_at: self
                .usual_end()
                .max(VirtualTime::ZERO + self.stored.log.time.elapsed().saturating_mul(factor)),
            ..Attempt::new(self.run.clone(), choices)
        }
    }

    /// The schedule as it is.
    pub fn itself(&self) -> Attempt {
        self.attempt(Choices::Recorded(self.schedule.clone()))
    }

    /// The same, to the end of the run.
    pub fn whole(&self) -> Attempt {
        Attempt { give_up_at: VirtualTime::NEVER, ..self.itself() }
    }

    /// The schedule without the decision at this place.
    pub fn without(&self, place: usize) -> Attempt {
        let mut decisions = Vec::from_iter(self.schedule.decisions.stream());
        decisions.remove(place);
        self.attempt(Choices::Recorded(Schedule { decisions: decisions.into(), ..self.schedule.clone() }))
    }

    /// Whether one of the schedule's crashes keeps an unsynced write.
    pub fn keeps_writes(&self) -> bool {
        self.schedule.decisions.iter().any(|decision| matches!(decision, Decision::Kept { .. }))
    }

    /// The schedule with other writes surviving its crashes. Tries are numbered from 1.
    pub fn other_crashes(&self, number: u32) -> Attempt {
        let (mut schedule, rng) = (self.schedule.clone(), &mut Rng::with_seed(number.into()));
        // Changed code may write a little later. A restart that the scenario declares keeps its time in any case.
        let is_moved = number.is_multiple_of(2) && self.run.strategy != Strategy::Exhaustive;
        for decision in schedule.decisions.iter_mut().filter(|_| is_moved) {
            if let Decision::Step(Step { when, action: Action::Restart { .. }, .. }) = decision {
                match when {
                    Trigger::At(at) | Trigger::InPlaceOf { at, .. } => *at = *at + span(rng),
                    Trigger::After { delay, .. } => *delay += span(rng),
                }
            }
        }
        Attempt { crash_salt: number, ..self.attempt(Choices::Recorded(schedule)) }
    }

    /// Whether the scenario's checks may rely on its nodes and steps. Correct code might fail if those were changed.
    pub fn has_declared_workload(&self) -> bool {
        self.stored.horizon.is_some()
    }

    /// The schedule, made later by a few milliseconds at first and by any amount up to a second afterwards.
    pub fn moved(&self, step: u64, rng: &mut Rng) -> Attempt {
        const EACH_MILLISECOND_UP_TO: u64 = 20;
        let (by, slack) = match step {
            0..=EACH_MILLISECOND_UP_TO => (Duration::from_millis(step), Duration::from_millis(100)),
            _ => (span(rng), 4 * span(rng)),
        };
        let mut schedule = self.schedule.clone();
        // A step that was moved might leave the part of the run that an exhaustive test searches.
        if !self.has_declared_workload() && self.run.strategy != Strategy::Exhaustive {
            for decision in schedule.decisions.iter_mut() {
                if let Decision::Step(Step {
                    when: Trigger::At(at) | Trigger::InPlaceOf { at, .. }, ..
                }) = decision
                {
                    *at = *at + by;
                }
            }
        }
        let sends = self.sends.iter().map(|send| Sending { at: send.at + by, ..*send }).collect();
        let keep_arrivals = step > EACH_MILLISECOND_UP_TO && rng.bool();
        self.attempt(Choices::Sketched(Sketch { schedule, sends, slack, keep_arrivals, drop_others: false }))
    }

    /// Whether most fresh runs have only the schedule's nodes.
    pub fn leaves_nodes_out(&self) -> bool {
        !self.has_declared_workload()
            && !self.schedule.absent.is_empty()
            && self.run.strategy != Strategy::Exhaustive
    }

    /// One fresh run in so many has every node. If nodes can be left out, those take about half of the time.
    fn period(&self) -> u32 {
        let smaller = self.schedule.absent.len().div_ceil(self.stored.participants.len().max(1));
        if self.leaves_nodes_out() { 1 + smaller as u32 } else { 1 }
    }

    /// Whether the fresh run with this number draws its parameters again. At least every other one keeps the failure's own.
    fn redraws(&self, number: u32) -> bool {
        !self.ranges.is_empty() && number > 0 && number.is_multiple_of(self.period().max(2))
    }

    /// How many fresh runs it takes to try the ranges.
    pub fn runs_for_ranges(&self) -> u32 {
        if self.ranges.is_empty() { 0 } else { 1 + REDRAWS_MIN * self.period().max(2) }
    }

    /// The run's own strategy, under the seed that is this much higher.
    pub fn fresh(&self, number: u32) -> Attempt {
        let choices = if number.is_multiple_of(self.period()) {
            Choices::Strategy
        } else {
            let network = Schedule { absent: self.schedule.absent.clone(), ..Schedule::default() };
            Choices::Search { network, salt: 0 }
        };
        let mut run = Run { seed: self.run.seed.wrapping_add(number.into()), ..self.run.clone() };
        for (name, range) in self.ranges.iter().filter(|_| self.redraws(number)) {
            run.parameters.insert(name.clone(), range.value(name, run.seed));
        }
        Attempt { run, horizon: None, give_up_at: VirtualTime::NEVER, ..self.attempt(choices) }
    }
}

/// The ranges of `trace`, apart from those of the parameters that `run` sets otherwise.
pub(super) fn ranges_for(run: &Run, trace: &Trace) -> Ranges {
    let mut ranges = trace.ranges.clone();
    ranges.retain(|name, _| run.parameters.get(name) == trace.run.parameters.get(name));
    ranges
}

/// From an eighth of a millisecond to a second, with each doubling as likely as any other.
fn span(rng: &mut Rng) -> Duration {
    let least = 125 << rng.u32(..13);
    Duration::from_micros(rng.u64(least..2 * least))
}

/// The send that an entry is about. A long log keeps only the entry of its fate.
fn sending(entry: &Entry) -> Option<Sending> {
    let datagram = entry.what.datagram()?;
    let id = match entry.what {
        What::Send(..) | What::Drop(..) | What::Delay(..) | What::Hold(_) => entry.id,
        What::Duplicate(_) | What::Forge(..) => entry.cause?,
        _ => return None,
    };
    Some(Sending { id, from: datagram.from, to: datagram.to?, label: datagram.label, at: datagram.sent })
}

#[test]
fn a_listed_id_of_release_0_4_0_may_be_the_wanted_failures_own() {
    let mut trace =
        Trace::decode(include_bytes!("../../../seedbed-format/tests/samples/fail-5.seedbed")).unwrap();
    let run = trace.run.clone();
    let artifact = trace.artifact_mut().unwrap();
    for (own, listed, is_another) in
        [("a:0#1", "b:0", false), ("a:0#1", "b:0#1", true), ("a:0", "b:0", true), ("a:0", "b:0#1", true)]
    {
        let at = |site| vec![format!("{}{site}", Failure::AT_SITE)];
        artifact.shrunk.failure.circumstances = at(own);
        let other = Signature { circumstances: at(listed), ..artifact.shrunk.failure.signature() };
        let wanted = Wanted { listed: [other.group()].into(), ..Wanted::new(&run, artifact) };
        assert!(wanted.has_other_site(&other));
        assert_eq!(wanted.is_another_bug(&other), is_another, "{own} {listed}");
    }
}
