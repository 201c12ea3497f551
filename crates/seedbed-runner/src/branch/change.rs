//! Giving one datagram another fate before branching, or leaving out one step.
//!
//! A fate is decided at the send, which may be long before the chosen event. So the changed schedule is followed up to
//! that event's time. A change is limited like any fault, since a correct node need not survive what its scenario forbids.

use std::time::Duration;

use seedbed_format::log::{Entry, Filter, What};
use seedbed_format::schedule::{Arrival, Decision, Fate, Step, Trigger};
use seedbed_format::{Attempt, Edit, EventId, Recurrence, Schedule, Until, VirtualTime};

use super::{Stem, Trunk};
use crate::confirm::replay_of;
use crate::runner::On;
use crate::{Error, Runner};

/// What happens to a datagram in place of what the file has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// It is lost. A copy is never made, and a fault or a prompt never happens.
    Drop,
    /// It arrives this long after it was sent.
    Delay(Duration),
    /// It arrives whole, after its link's own latency.
    Deliver,
}

/// The entry with which a datagram's flight began.
struct Departure {
    /// The id of the send, by which its decisions go.
    send: EventId,
    is_copy: bool,
}

impl Runner {
    /// The trunk with this change to its event.
    pub(super) fn changed(&mut self, mut trunk: Trunk, change: Change) -> Result<Trunk, Error> {
        let Entry { index, time, id, ref what, .. } = trunk.event;
        let refuse = |why: &str| Error::Input(format!("event {index} cannot be changed so: {why}"));
        let Some(&datagram) = what.datagram() else {
            let step = trunk
                .stem
                .schedule
                .decisions
                .iter()
                .position(|decision| is_logged_as(decision, &trunk.event));
            return match step.filter(|_| change == Change::Drop) {
                Some(stall) if matches!(what, What::Stall { .. }) => self.without_stall(trunk, stall),
                Some(step) => self
                    .without_step(trunk, step)?
                    .ok_or_else(|| refuse("the scenario declares this step, and its checks may rely on it")),
                None if change == Change::Drop => Err(refuse("it is not a datagram, a fault or a prompt")),
                None => Err(refuse("it is not about a datagram")),
            };
        };
        let to = datagram.to.ok_or_else(|| refuse("its datagram is for no node"))?;
        // A segment that is repeated has the id of its first transmission, which alone takes a decision.
        let start = if datagram.tcp.is_some() { VirtualTime::ZERO } else { datagram.sent };
        let (mut departure, mut earlier) = (None, None);
        self.replay_between(&trunk.stem, start, datagram.sent, |entry| match entry.what {
            What::Send(..) if entry.id == id && entry.time < datagram.sent => {
                earlier.get_or_insert(entry.index);
            }
            What::Send(..) if entry.id == id => departure = Some(Departure { send: id, is_copy: false }),
            What::Duplicate(_) if entry.id == id && entry.decided => {
                departure = entry.cause.map(|send| Departure { send, is_copy: true });
            }
            _ => {}
        })?;
        if let Some(first) = earlier {
            return Err(refuse(&format!(
                "its segment repeats that of event {first}, and only that one can be changed"
            )));
        }
        let Departure { send, is_copy } =
            departure.ok_or_else(|| refuse("its datagram is a forgery, or a copy that the scenario made"))?;

        let is_replaced = |decision: &Decision| match *decision {
            Decision::Datagram { id, fate, .. } if id == send => match fate {
                Fate::Duplicate(_) => is_copy,
                Fate::Drop | Fate::Arrive(_) | Fate::Damage(_) => !is_copy,
                Fate::Forge(..) | Fate::Stream(_) => false,
            },
            _ => false,
        };
        let fate = match (change, is_copy) {
            (Change::Drop, false) => Some(Fate::Drop),
            (Change::Delay(latency), false) => Some(Fate::Arrive(Arrival::After(latency))),
            (Change::Delay(latency), true) => Some(Fate::Duplicate(Arrival::After(latency))),
            (Change::Drop, true) => None,
            (Change::Deliver, true) => return Err(refuse("its datagram is a copy, which has no usual time")),
            (Change::Deliver, false) if trunk.stem.schedule.decisions.iter().any(is_replaced) => None,
            (Change::Deliver, false) => {
                return Err(refuse("no decision of the schedule drops, delays or damages its datagram"));
            }
        };
        let decision = fate.map(|fate| Decision::Datagram { id: send, from: datagram.from, to, fate });
        let decisions = &trunk.stem.schedule.decisions;
        let removed = Vec::from_iter((0..).zip(decisions).filter(|it| is_replaced(it.1)).map(|it| it.0));
        let end = (decisions.len() - removed.len()) as u64;
        trunk.stem.apply(Edit { removed, added: decision.clone().map(|decision| (end, decision)) });

        let taken = self.replay_between(&trunk.stem, datagram.sent, time, |entry| {
            if entry.time < time || entry.id == send && matches!(entry.what, What::Send(..)) {
                trunk.after = entry.index;
            }
        })?;
        if decision.is_some_and(|decision| !taken.contains(&decision)) {
            return Err(refuse(match change {
                Change::Delay(_) => "the scenario allows its datagram no such latency at that moment",
                _ => "the scenario does not allow the loss of its datagram at that moment; try a delay",
            }));
        }
        trunk.alone = self.recurrence_under(&trunk.stem, trunk.stem.schedule.clone())?;
        Ok(trunk)
    }

    /// Whether `schedule` has the stem's failure, if that has one.
    fn recurrence_under(&mut self, stem: &Stem, schedule: Schedule) -> Result<Option<Recurrence>, Error> {
        self.recurrence_in(
            stem,
            Attempt { horizon: stem.horizon, ..replay_of(&stem.run, schedule, Until::End) },
        )
    }

    /// The trunk that leaves its schedule just before the stall at this place, which it lacks.
    fn without_stall(&mut self, mut trunk: Trunk, place: usize) -> Result<Trunk, Error> {
        trunk.stem.apply(Edit { removed: vec![place as u64], added: None });
        trunk.after = trunk.event.index - 1;
        trunk.alone = self.recurrence_under(&trunk.stem, trunk.stem.schedule.clone())?;
        Ok(trunk)
    }

    /// The trunk that leaves its schedule just before the step at this place, and never takes it. It is `None` if the
    /// scenario insists on the step.
    fn without_step(&mut self, mut trunk: Trunk, place: usize) -> Result<Option<Trunk>, Error> {
        let mut rest = trunk.stem.schedule.clone();
        let decision = rest.decisions.remove(place);
        let Decision::Step(step @ Step { id, when, .. }) = &decision else { unreachable!("it is a step") };
        // The chosen entry may be a later one of the step, as when a crash goes on to lose its disk.
        let start = match *when {
            Trigger::At(time) | Trigger::InPlaceOf { at: time, .. } => time.min(trunk.event.time),
            Trigger::After { .. } => VirtualTime::ZERO,
        };
        let mut first = (trunk.event.index, trunk.event.time);
        self.replay_between(&trunk.stem, start, trunk.event.time, |entry| {
            if is_logged_as(&decision, &entry) {
                first = first.min((entry.index, entry.time));
            }
        })?;
        trunk.alone = self.recurrence_under(&trunk.stem, rest)?;
        // Were it deleted, a step that the scenario declares would come back. One that is moved is no longer the declared one.
        let later = first.1 + Duration::from_nanos(1);
        let moved = Decision::Step(Step { when: Trigger::At(later), ..step.clone() });
        trunk.stem.apply(Edit { removed: vec![place as u64], added: Some((place as u64, moved)) });
        trunk.after = first.0.saturating_sub(1);
        let log = Some(Filter { indices: 0..0, ..Filter::default() });
        let give_up_at = later + Duration::from_nanos(1);
        let attempt = Attempt { log, give_up_at, ..trunk.stem.branch(trunk.after, 0) };
        let taken = self.execute(On::First, &attempt, &mut drop)?.schedule.unwrap_or_default().decisions;
        let is_taken = taken.stream().any(|it| matches!(it, Decision::Step(step) if step.id == *id));
        Ok((!is_taken).then_some(trunk))
    }

    /// Replays a stem up to `end` and past any failure, passes on its entries from `start` on, and returns the decisions that took effect.
    fn replay_between(
        &mut self,
        Stem { run, schedule, .. }: &Stem,
        start: VirtualTime,
        end: VirtualTime,
        mut on_entry: impl FnMut(Entry),
    ) -> Result<Vec<Decision>, Error> {
        let end = end + Duration::from_nanos(1);
        let log = Some(Filter { time: start..end, ..Filter::default() });
        let attempt = Attempt { log, give_up_at: end, ..replay_of(run, schedule.clone(), Until::End) };
        let schedule = self.execute(On::First, &attempt, &mut on_entry)?.schedule;
        Ok(schedule.expect("an attempt with a log reports its schedule").decisions.to_vec())
    }
}

/// Whether `decision` is a step or a stall, and `entry` one of those that it logs.
fn is_logged_as(decision: &Decision, entry: &Entry) -> bool {
    entry.decided
        && match *decision {
            Decision::Step(Step { when: Trigger::InPlaceOf { event, .. }, .. }) => event == entry.id,
            Decision::Step(Step { id, .. }) => id == entry.id,
            Decision::Stall { event, stall, .. } => {
                entry.cause == Some(event)
                    && matches!(entry.what, What::Stall { stall: it, .. } if it == stall)
            }
            _ => false,
        }
}
