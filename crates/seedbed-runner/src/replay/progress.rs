//! Whether changed code takes its scenario as far as the failure was, and with the same nodes.
//!
//! A fix may end a run sooner, because a wait is met sooner. A scenario that has been shortened ends sooner too, and
//! then its bug only has no time to show. So the time since the last wait that the nodes ended is what must not shrink.
//! A window that a condition opens counts from its opening. Time that the nodes added after the scenario's end, by
//! owing a response or by spinning, need not come again. And none of this excuses an earlier end that the
//! [transcripts](super::transcript) show to be the scenario's own doing.

use seedbed_format::log::{Entry, Filter, What};
use seedbed_format::{
    Artifact, Attempt, Ending, Leg, Pace, Participant, Position, Progress, Transcript, VirtualTime,
};

use super::Staleness;
use super::transcript::{Scribe, repeats, scenario_departs_first, scenario_omits};
use super::wanted::Wanted;
use crate::runner::On;
use crate::{Error, Runner};

/// Follows a log on behalf of one check.
#[derive(Default)]
pub(crate) struct Tracker {
    check: String,
    pub progress: Progress,
    pub scribe: Scribe,
    /// The time of the previous entry, if that was at a node.
    node_acted_at: Option<VirtualTime>,
    /// How many windows the check has opened.
    windows: u64,
    /// When the check opened its first window after those that had held before the failure.
    first_opened_at: Option<VirtualTime>,
    /// How many had.
    earlier_windows: u64,
    /// The event or value at which a window failed, and whether it has come again at the same time.
    violation: Option<Entry>,
    has_violation: bool,
    /// The latest event or published value.
    output: Option<Entry>,
    /// When the check last held, with the progress and the output of that moment.
    held: Option<(VirtualTime, Progress, Option<Entry>)>,
}

impl Tracker {
    pub fn of(check: &str) -> Self {
        Self { check: check.into(), ..Self::default() }
    }

    /// Takes the log's next entry.
    pub fn push(&mut self, entry: &Entry) {
        self.scribe.push(entry);
        let is_violation =
            |was: &Entry| (was.time, was.node) == (entry.time, entry.node) && was.what == entry.what;
        self.has_violation |= self.violation.as_ref().is_some_and(is_violation);
        match &entry.what {
            What::WindowOpen(name) if *name == self.check => {
                if self.windows == self.earlier_windows {
                    self.first_opened_at = Some(entry.time);
                }
                self.windows += 1;
                self.progress.opened_at = Some(entry.time);
            }
            What::Event(_) | What::Publish(..) => self.output = Some(entry.clone()),
            What::CheckHeld(name) => {
                if self.node_acted_at == Some(entry.time) {
                    self.progress.waits += 1;
                    self.progress.last_wait = entry.time;
                }
                if *name == self.check {
                    self.progress.holds += 1;
                    self.held = Some((entry.time, self.progress, self.output.clone()));
                }
            }
            _ => {}
        }
        self.node_acted_at = entry.node.map(|_| entry.time);
    }

    /// Whether the check has held where it had failed.
    pub(super) fn has_held(&self, artifact: &Artifact) -> bool {
        self.progress.holds > artifact.referents.progress.holds
    }

    /// Whether the nodes do all that they did up to the failure, while its check is gone or begins later.
    fn is_unjudged(&self, artifact: &Artifact, ending: &Ending) -> bool {
        let (failed, referents) = (&artifact.shrunk, &artifact.referents);
        let is_missing = match referents.progress.opened_at {
            Some(_) => self.first_opened_at.is_none_or(|at| at > failed.log.time),
            // A plain `check` may stand in a branch that a fix skips, on the strength of what no transcript has.
            None => {
                failed.failure.cause == "the deadline passed"
                    && !self.has_held(artifact)
                    && !ending.coverage.exercised.contains_key(&self.check)
            }
        };
        let new = &self.scribe.transcript;
        let is_same =
            |old: &Transcript| repeats(old, new, failed.log.time) && new.remarks.starts_with(&old.remarks);
        // A fix may put off what opens the window, so that the same event now rightly comes before it.
        let opens_by_itself = referents.position.zip(ending.pace.as_ref()).is_some_and(|(was, pace)| {
            was.legs == 0
                && was.last_leg.is_some_and(|leg| !leg.may_poll)
                && !pace.opened_by_condition.contains(&self.check)
        });
        let violates = self.has_violation && (self.windows == 0 || opens_by_itself);
        is_missing && (referents.transcript.as_ref().is_some_and(is_same) || violates)
    }

    /// When the check stopped being judged, if that is too soon for the artifact's failure.
    fn too_soon(&self, artifact: &Artifact, ending: &Ending) -> Option<VirtualTime> {
        let (failed_at, old) = (artifact.shrunk.log.time, artifact.referents.progress);
        let is_closed = self.has_held(artifact) && self.progress.holds >= self.windows;
        let (at, new, output) =
            self.held.clone().filter(|_| is_closed).unwrap_or((ending.time, self.progress, None));
        // A scenario that polls has no waits. It goes on to its check once a node has said something new.
        let is_new = |is: &Entry| {
            !artifact.events().iter().any(|was| (was.time, was.id) == (is.time, is.id) && was.what == is.what)
        };
        let paces = artifact.referents.position.zip(ending.pace.as_ref());
        let has_opener = paces.is_some_and(|(_, pace)| pace.opened_by_condition.contains(&self.check));
        let given = artifact.referents.position.and_then(|was| was.given).filter(|_| !has_opener);
        let due = given.map_or(failed_at, |given| given.min(failed_at));
        // Whether as much time follows a moment of this run as followed its counterpart.
        let lasts = |is: VirtualTime, was: VirtualTime| at - is >= due - was.min(due);
        // The log does not show that a wait was met by an alarm, as one for a lasting value is.
        let met_at = |pace: &Pace, from: usize| {
            pace.legs.iter().skip(from).filter_map(|leg| leg.met_at).rfind(|&time| time <= at)
        };
        let has_one_more_wait =
            new.waits > old.waits || paces.is_some_and(|(was, pace)| met_at(pace, was.legs).is_some());
        let pauses_less = |leg: fn(Position) -> Option<Leg>| {
            paces.is_some_and(|(was, pace)| pauses_less(pace, was.legs, leg(was)))
        };
        let stored = artifact.referents.transcript.as_ref();
        let has_polled_less = stored.is_some()
            && paces
                .and_then(|(was, pace)| leg_at(pace, was.legs).zip(was.last_leg))
                .is_some_and(|(is, was)| polls_less(is, was));
        // A window that spans the poll ends with the run, and one that follows it keeps its length.
        let keeps_window = match new.opened_at.zip(old.opened_at) {
            Some((is, was)) if is != was => lasts(is, was),
            Some(_) => at == ending.time,
            None => true,
        };
        let nodes_may_be_sooner = (has_polled_less && keeps_window)
            || (has_one_more_wait && !pauses_less(|was| was.pausing))
            || lasts(new.last_wait, old.last_wait)
            || paces.is_some_and(|(was, pace)| lasts(met_at(pace, 0).unwrap_or_default(), was.met_at))
            || (has_opener && new.opened_at.zip(old.opened_at).is_some_and(|(is, was)| lasts(is, was)))
            || (self.windows == 0 && output.as_ref().is_some_and(is_new) && !pauses_less(|was| was.last_leg));
        // The failure came in a wait, which begins as it did and is now met.
        let meets_its_wait = paces.is_some_and(|(was, pace)| {
            let leg = leg_at(pace, was.legs).zip(was.last_leg).filter(|_| was.pausing.is_none());
            leg.is_some_and(|(is, was)| is.met_at.is_some() && is.paused >= was.paused)
        });
        let is_edited = || {
            let new = &self.scribe.transcript;
            stored.is_some_and(|old| {
                scenario_omits(old, new, at) || (!meets_its_wait && scenario_departs_first(old, new, at))
            })
        };
        let is_far_enough = at >= due
            || (is_closed && artifact.shrunk.failure.is_overdue())
            || (nodes_may_be_sooner && !is_edited());
        (!is_far_enough).then_some(at)
    }
}

/// Whether a leg of the failing run now spends less time in its pauses, and not as a poll that a fix has ended.
fn pauses_less(pace: &Pace, place: usize, was: Option<Leg>) -> bool {
    leg_at(pace, place).zip(was).is_some_and(|(is, was)| is.paused < was.paused && !polls_less(is, was))
}

/// A single pause may be the first round of a poll.
fn polls_less(is: &Leg, was: Leg) -> bool {
    (was.may_poll || was.pauses == 1) && is.pauses < was.pauses
}

fn leg_at(pace: &Pace, place: usize) -> Option<&Leg> {
    pace.legs.iter().chain([&pace.last_leg]).nth(place)
}

impl Runner {
    /// Whether the nodes do all that they did before the instant of the failure, at the same times.
    pub(super) fn repeats_failing_run(&mut self, wanted: &Wanted<'_>) -> Result<bool, Error> {
        let Some(old) = &wanted.artifact.referents.transcript else { return Ok(false) };
        let (tracker, _) = self.track(wanted.itself(), wanted.artifact)?;
        Ok(repeats(old, &tracker.scribe.transcript, wanted.stored.log.time))
    }

    /// Executes an attempt on behalf of the artifact's check.
    pub(super) fn track(
        &mut self,
        attempt: Attempt,
        artifact: &Artifact,
    ) -> Result<(Tracker, Ending), Error> {
        let mut tracker = Tracker::of(&artifact.shrunk.failure.check);
        tracker.earlier_windows = artifact.referents.progress.holds;
        let is_output = |it: &&Entry| matches!(it.what, What::Event(_) | What::Publish(..));
        let is_of_window = |it: &&Entry| {
            it.time == artifact.shrunk.log.time && artifact.referents.progress.opened_at.is_some()
        };
        tracker.violation = artifact.last_events.iter().rfind(is_output).filter(is_of_window).cloned();
        tracker.scribe = Scribe::like(artifact.referents.transcript.as_ref());
        let logged = self.as_understood(Attempt { log: Some(Filter::default()), ..attempt });
        let ending = self.execute(On::First, &logged, &mut |entry| tracker.push(&entry))?;
        Ok((tracker, ending))
    }

    /// Why the wanted failure's absence may be due to an edit of its scenario.
    pub(super) fn doubt_about_scenario(&mut self, wanted: &Wanted<'_>) -> Result<Option<Staleness>, Error> {
        let (tracker, ending) = self.track(wanted.itself(), wanted.artifact)?;
        let is_renumbered = |was: &&Participant| {
            let named = |is: &&Participant| is.name == was.name;
            let mut ids = ending.participants.iter().filter(named).map(|is| is.id).peekable();
            ids.peek().is_some() && ids.all(|id| id != was.id)
        };
        let names_nodes = !wanted.schedule.absent.is_empty() || !wanted.schedule.decisions.is_empty();
        if let Some(node) = wanted.stored.participants.iter().filter(|_| names_nodes).find(is_renumbered) {
            return Ok(Some(Staleness::OtherNode(node.name.clone())));
        }
        let failed_at = wanted.stored.log.time;
        if let Some(at) = tracker.too_soon(wanted.artifact, &ending) {
            return Ok(Some(Staleness::TooShort { at, failed_at }));
        }
        // An attempt that gave up may not have reached the end of a wait that is now longer.
        let whole = Attempt { give_up_at: VirtualTime::NEVER, ..wanted.itself() };
        if tracker.is_unjudged(wanted.artifact, &ending)
            && let (tracker, ending) = self.track(whole, wanted.artifact)?
            && tracker.is_unjudged(wanted.artifact, &ending)
        {
            return Ok(Some(Staleness::Unjudged(wanted.stored.failure.check.clone())));
        }
        self.doubt_about_defaults(wanted)
    }

    /// Whether the schedule still has its failure with the defaults that its parameters had then.
    fn doubt_about_defaults(&mut self, wanted: &Wanted<'_>) -> Result<Option<Staleness>, Error> {
        let now = &self.scenario(&wanted.run.scenario)?.parameters;
        let mut former = wanted.artifact.referents.defaults.clone();
        former.retain(|name, was| {
            !wanted.run.parameters.contains_key(name)
                && now.iter().any(|is| is.name == *name && is.default != *was)
        });
        if former.is_empty() {
            return Ok(None);
        }
        let settings = Vec::from_iter(former.iter().map(|(name, value)| format!("`{name}={value}`")));
        let mut attempt = Attempt { give_up_at: VirtualTime::NEVER, ..wanted.itself() };
        attempt.run.parameters.extend(former);
        // A value that the scenario now rejects has no failure.
        let ending = self.execute(On::First, &self.as_understood(attempt), &mut drop)?;
        Ok(wanted.failure_in(&ending).map(|_| Staleness::OtherDefaults(settings.join(" and "))))
    }
}
