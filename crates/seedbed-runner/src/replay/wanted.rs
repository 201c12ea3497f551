//! A stored failure, as the source of the attempts that look for it in changed code.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use seedbed_format::log::{Entry, What};
use seedbed_format::schedule::{Action, Decision, Step, Trigger};
use seedbed_format::{
    Artifact, Attempt, Choices, Ending, Failure, FailureSummary, Horizon, Label, NamedDatagram, Reproduction,
    Run, Schedule, Sending, Shrunk, Sketch, Strategy, Until, Varied, VirtualTime,
};

/// How much later than the stored failure an attempt may fail.
const EXTRA_TIME: Duration = Duration::from_secs(6);

/// A deadline may have been raised, so an attempt that looks for a missed one may fail this many times later.
const DEADLINE_FACTOR: u32 = 10;

#[derive(Clone)]
pub(super) struct Wanted<'a> {
    pub run: &'a Run,
    pub artifact: &'a Artifact,
    pub stored: &'a Reproduction,
    /// Of a schedule that was too long to store, only the network of all nodes is left.
    pub schedule: Schedule,
    /// The datagrams that were sent under the schedule, as far as the artifact has them.
    sends: Vec<Sending>,
    /// The [salt](Attempt::random_salt) of its attempts.
    pub salt: u32,
    /// The first failure that an attempt had, and that may be the wanted one under another id.
    pub alike: OnceCell<FailureSummary>,
}

impl<'a> Wanted<'a> {
    pub fn new(run: &'a Run, artifact: &'a Artifact) -> Self {
        let stored = &artifact.shrunk;
        let schedule = stored.schedule.whole().cloned().unwrap_or_default();
        let mut sends = Vec::from_iter(artifact.last_events.iter().filter_map(sending));
        let last = BTreeSet::from_iter(sends.iter().map(|send| send.id));
        let earlier = artifact.referents.datagrams.iter().filter(|(id, _)| !last.contains(id));
        sends.extend(earlier.filter_map(|&(id, NamedDatagram { place, sent, .. })| {
            let label = Label { part: place.part, ..Label::new(place.kind) };
            Some(Sending { id, from: place.from, to: place.to?, label, at: sent })
        }));
        Self { run, artifact, stored, schedule, sends, salt: 0, alike: OnceCell::new() }
    }

    /// Remembers a failure of `ending` that is [akin](Reproduction::is_akin) to the wanted one.
    pub fn note_alike(&self, ending: &Ending) {
        let mut failures = ending.conclusion.earlier_failures().iter().chain(ending.conclusion.failure());
        if let Some(Failure { check, cause, circumstances, message, .. }) =
            failures.find(|failure| self.stored.is_akin(failure)).cloned()
        {
            // It has not been shrunk, so the fault that it needs is unknown, as a follower's is.
            let shrunk = Shrunk { nodes: ending.nodes, decisions: 0 };
            let summary = FailureSummary {
                check,
                cause,
                circumstances,
                is_follower: true,
                former: None,
                message,
                shrunk,
            };
            _ = self.alike.set(summary);
        }
    }

    /// How late an attempt may fail, unless the failure is a missed deadline.
    pub fn usual_end(&self) -> VirtualTime {
        self.stored.log.time + EXTRA_TIME
    }

    /// The failure of `ending` that has the wanted signature.
    pub fn failure_in<'e>(&self, ending: &'e Ending) -> Option<&'e Failure> {
        let earlier = ending.conclusion.earlier_failures().iter().map(|failure| (failure, None));
        let last = ending.conclusion.failure().map(|failure| (failure, ending.former.as_ref()));
        earlier
            .chain(last)
            .find(|(failure, former)| self.stored.is_like(failure, *former, ending.rules))
            .map(|it| it.0)
    }

    /// The [needs](Decision::need) of the schedule, if those decide the failure's group.
    pub fn needs(&self) -> Option<BTreeSet<&'static str>> {
        let is_known = !self.artifact.is_follower && self.stored.schedule.whole().is_some();
        (is_known && self.stored.is_grouped_by_need())
            .then(|| self.schedule.decisions.iter().filter_map(Decision::need).collect())
    }

    /// An attempt that goes on past other failures.
    pub fn attempt(&self, choices: Choices) -> Attempt {
        let factor = if self.stored.failure.is_overdue() { DEADLINE_FACTOR } else { 0 };
        Attempt {
            random_salt: self.salt,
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

    /// The schedule with other random values. Tries are numbered from 1.
    pub fn salted(&self, varied: Varied, number: u32) -> Attempt {
        let mut schedule = self.schedule.clone();
        let mut horizon = self.stored.horizon;
        match varied {
            Varied::Everything => return self.other_seed(number.into()),
            // With other values the scenario may declare other nodes and steps, and rely on those.
            Varied::Scenario | Varied::Seed if self.has_declared_workload() => {
                (schedule.absent, horizon) = (Vec::new(), Some(Horizon::default()));
            }
            // Changed code may write a little later. A restart that the scenario declares keeps its time in any case.
            Varied::Crashes | Varied::NodesAndCrashes
                if number.is_multiple_of(2) && self.run.strategy != Strategy::Exhaustive =>
            {
                let rng = &mut Rng::with_seed(number.into());
                for decision in schedule.decisions.iter_mut() {
                    if let Decision::Step(Step { when, action: Action::Restart { .. }, .. }) = decision {
                        match when {
                            Trigger::At(at) | Trigger::InPlaceOf { at, .. } => *at = *at + span(rng),
                            Trigger::After { delay, .. } => *delay += span(rng),
                        }
                    }
                }
            }
            _ => {}
        }
        if varied == Varied::Seed {
            let run = Run { seed: self.run.seed.wrapping_add(number.into()), ..self.run.clone() };
            let (sends, slack) = (self.sends.clone(), EXTRA_TIME);
            let sketch = Sketch { schedule, sends, slack, keep_arrivals: false, drop_others: false };
            return Attempt { run, horizon, ..self.attempt(Choices::Sketched(sketch)) };
        }
        Attempt { random_salt: varied.salt(number), horizon, ..self.attempt(Choices::Recorded(schedule)) }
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

    /// The run's own strategy on the schedule's network. Every second attempt goes on twice as long, and so on.
    pub fn new_schedule(&self, salt: u64) -> Attempt {
        let absent = if self.has_declared_workload() { Vec::new() } else { self.schedule.absent.clone() };
        let network = Schedule { absent, latency: self.schedule.latency, ..Schedule::default() };
        let attempt = self.attempt(Choices::Search { network, salt });
        Attempt {
            horizon: None,
            give_up_at: attempt.give_up_at + EXTRA_TIME * ((1 << salt.trailing_zeros()) - 1),
            ..attempt
        }
    }

    /// The same under another seed, which also makes the choices that no strategy makes, such as the order of a release.
    pub fn other_seed(&self, number: u64) -> Attempt {
        let run = Run { seed: self.run.seed.wrapping_add(number), ..self.run.clone() };
        Attempt { run, ..self.new_schedule(number) }
    }

    pub fn whole_run(&self) -> Attempt {
        Attempt { horizon: None, give_up_at: VirtualTime::NEVER, ..self.attempt(Choices::Strategy) }
    }
}

/// From an eighth of a millisecond to a second, with each doubling as likely as any other.
fn span(rng: &mut Rng) -> Duration {
    let least = 125 << rng.u32(..13);
    Duration::from_micros(rng.u64(least..2 * least))
}

fn sending(entry: &Entry) -> Option<Sending> {
    let What::Send(datagram, _) = &entry.what else { return None };
    Some(Sending {
        id: entry.id,
        from: datagram.from,
        to: datagram.to?,
        label: datagram.label,
        at: entry.time,
    })
}
