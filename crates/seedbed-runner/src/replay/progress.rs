//! Whether changed code takes its scenario as far as the failure was, and with the same nodes.
//!
//! A fix may end a run sooner, because a wait is met sooner. A scenario that has been shortened ends sooner too, and
//! then its bug only has no time to show. So the time since the last wait that the nodes ended is what must not shrink.
//! A window that a condition opens counts from its opening. Time that the nodes added after the scenario's end, by
//! owing a response or by spinning, need not come again.

use seedbed_format::log::{Entry, Filter, What};
use seedbed_format::{Artifact, Attempt, Ending, Pace, Participant, Position, Progress, VirtualTime};

use super::Staleness;
use super::wanted::Wanted;
use crate::runner::On;
use crate::{Error, Runner};

/// Follows a log on behalf of one check.
#[derive(Default)]
pub(crate) struct Tracker {
    check: String,
    pub progress: Progress,
    /// The time of the previous entry, if that was at a node.
    node_acted_at: Option<VirtualTime>,
    /// How many windows the check has opened.
    windows: u64,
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
        match &entry.what {
            What::WindowOpen(name) if *name == self.check => {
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
        let is_far_enough = at >= due
            || (is_closed && artifact.shrunk.failure.is_overdue())
            || (has_one_more_wait && !paces.is_some_and(|(was, pace)| pauses_less(pace, was)))
            || lasts(new.last_wait, old.last_wait)
            || paces.is_some_and(|(was, pace)| lasts(met_at(pace, 0).unwrap_or_default(), was.met_at))
            || (has_opener && new.opened_at.zip(old.opened_at).is_some_and(|(is, was)| lasts(is, was)))
            || (self.windows == 0 && output.as_ref().is_some_and(is_new));
        (!is_far_enough).then_some(at)
    }
}

/// Whether the pauses in which the failure came now end before it. Fewer pauses may be a poll that a fix has ended.
fn pauses_less(pace: &Pace, failed: Position) -> bool {
    let leg = pace.legs.iter().chain([&pace.last_leg]).nth(failed.legs);
    leg.zip(failed.pausing).is_some_and(|(is, was)| is.pauses >= was.pauses && is.paused < was.paused)
}

impl Runner {
    /// Executes an attempt on behalf of the artifact's check.
    pub(super) fn track(
        &mut self,
        attempt: Attempt,
        artifact: &Artifact,
    ) -> Result<(Tracker, Ending), Error> {
        let mut tracker = Tracker::of(&artifact.shrunk.failure.check);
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
        Ok(tracker.too_soon(wanted.artifact, &ending).map(|at| Staleness::TooShort { at, failed_at }))
    }
}
