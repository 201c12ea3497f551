//! What happens next while time passes: the section "Turns" of `docs/internals/order.md`.
//!
//! The model knows only bounds for when a datagram arrives, so it lets the real log say what came next. It
//! then checks that this was due, and that nothing else was overdue. Some things happen without an
//! entry, such as an arrival at a paused node. The model notes when one *may* have happened, and knows
//! that it has once its bounds have passed.

use seedbed_format::EventId;
use seedbed_format::log::{Entry, Loss, What};

use super::commands::Moment;
use super::turns::Input;
use super::{Model, Outcome};
use crate::script::{Declared, Nanos, Node, clock};

/// The earliest and the latest time at which something can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    pub earliest: Nanos,
    pub latest: Nanos,
}

impl Bounds {
    pub fn exactly(time: Nanos) -> Self {
        Self { earliest: time, latest: time }
    }

    /// The same, put off until at least 1 ns after something else.
    pub fn after(self, other: Self) -> Self {
        Self { earliest: self.earliest.max(other.earliest + 1), latest: self.latest.max(other.latest + 1) }
    }

    pub fn contains(self, time: Nanos) -> bool {
        (self.earliest..=self.latest).contains(&time)
    }
}

/// Something that falls due.
#[derive(Clone, Debug)]
pub enum Due {
    Input(Node, Input),
    /// The step at this index of the schedule.
    Step(usize),
    /// A declared action that the schedule does not list, so it must find nothing to do.
    Ineffective(Declared),
    /// The moment of a command in a span.
    Moment(Moment),
    /// The end of a fault's pause.
    Resume(Node),
    /// The end of the fault's cut that has this id.
    Heal(EventId),
}

/// Whether the id in its entry is the one that orders it within a nanosecond.
fn ties_by_id(due: &Due) -> bool {
    matches!(due, Due::Input(_, Input::Datagram(_) | Input::Timer { .. } | Input::Synced { .. }))
}

/// Whether an entry is of a datagram that met a cut or an impairment, and so never waited.
fn was_cut_off(real: &Entry) -> bool {
    matches!(real.what, What::Drop(_, Loss::Partitioned | Loss::TooLarge | Loss::Nat))
}

/// Whether something has fallen due without an entry in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unlogged {
    No,
    Maybe,
    Yes,
}

/// One thing in the queue. An input that waits for a paused node stays here too.
#[derive(Clone, Debug)]
pub struct Pending {
    pub due: Due,
    /// When it falls due. The network keeps the bounds of a datagram itself, since they narrow.
    pub time: Nanos,
    pub unlogged: Unlogged,
    /// The time and id of the latest input that came before it.
    lost_tie: Option<(Nanos, EventId)>,
}

#[derive(Default)]
pub struct Queue {
    /// In the order in which they were added, or became certain to wait.
    pub pending: Vec<Pending>,
    /// Nothing that is due at this time or later has been taken.
    pub untouched_from: Nanos,
}

impl Queue {
    pub fn add_at(&mut self, time: Nanos, due: Due) {
        self.pending.push(Pending { due, time, unlogged: Unlogged::No, lost_tie: None });
    }

    /// Adds an input that was given straight to a paused node. It comes after all that has fallen due.
    pub fn add_waiting(&mut self, node: Node, input: Input) {
        self.add_waiting_since(self.untouched_from.saturating_sub(1), node, input);
    }

    pub fn add_waiting_since(&mut self, time: Nanos, node: Node, input: Input) {
        self.pending.push(Pending {
            due: Due::Input(node, input),
            time,
            unlogged: Unlogged::Yes,
            lost_tie: None,
        });
    }

    pub fn cancel(&mut self, is_cancelled: impl Fn(&Due) -> bool) {
        self.pending.retain(|pending| !is_cancelled(&pending.due));
    }

    /// How many writes are covered by each sync of a paused node that may have finished.
    pub fn syncs_that_may_have_finished(&self, node: Node) -> impl Iterator<Item = usize> {
        self.pending.iter().filter_map(move |one| match one.due {
            Due::Input(of, Input::Synced { covers, .. }) if of == node && one.unlogged != Unlogged::No => {
                Some(covers)
            }
            _ => None,
        })
    }

    /// Removes the node's boot if it is due, and says whether it was.
    pub fn take_boot_due(&mut self, node: Node, now: Nanos) -> bool {
        let is_due = |one: &mut Pending| matches!(one.due, Due::Input(of, Input::Boot) if of == node && one.time <= now);
        self.pending.extract_if(.., is_due).count() > 0
    }
}

/// How far time may pass.
#[derive(Clone, Copy)]
pub enum Limit {
    /// Up to this instant, where only alarms sound.
    Before(Nanos),
    /// To the end of this instant.
    Through(Nanos),
}

impl Limit {
    /// The last instant for alarms, and the first that is too late for anything else.
    fn times(self) -> (Nanos, Nanos) {
        match self {
            Self::Before(time) => (time, time),
            Self::Through(time) => (time, time + 1),
        }
    }
}

impl Model<'_> {
    pub(super) fn run_until(&mut self, time: Nanos) -> Outcome {
        while self.step(Limit::Before(time))? {}
        Ok(())
    }

    /// Finishes the turn, and lets a node that has just resumed handle the inputs that waited.
    pub(super) fn catch_up(&mut self) -> Outcome {
        self.finish_turn()?;
        while self.handle_waiting_input()? {
            self.finish_turn()?;
        }
        Ok(())
    }

    /// Does the first thing that can be done. It returns false once the clock has reached the limit.
    pub(super) fn step(&mut self, limit: Limit) -> Outcome<bool> {
        let (last_instant, too_late) = limit.times();
        if self.apply_next_effect()? || self.sound_due_alarm()? {
            return Ok(true);
        }
        if self.now < too_late
            && (self.apply_step_after_turn()?
                || self.handle_waiting_input()?
                || self.give_overdue_command()?)
        {
            return Ok(true);
        }
        let alarm = self.next_alarm().filter(|alarm| *alarm <= last_instant);
        if self.take_earliest(alarm.unwrap_or(too_late))? {
            return Ok(true);
        }
        self.move_clock(alarm.unwrap_or(last_instant).max(self.now))?;
        Ok(alarm.is_some())
    }

    /// Takes the earliest thing that is due before `too_late`, and says whether there was one.
    fn take_earliest(&mut self, too_late: Nanos) -> Outcome<bool> {
        let real = self.peek().filter(|real| clock(real.time) < too_late && self.comes_from_queue(real));
        let time = real.map_or(too_late, |real| clock(real.time));
        let untouched_from = if real.is_some() { time + 1 } else { time };
        self.note_unlogged(untouched_from);

        // The log has moved on, so this can only have happened without an entry.
        if let Some((index, latest)) = self.most_overdue().filter(|(_, latest)| *latest < time) {
            self.move_clock(latest.max(self.now))?;
            self.take_unlogged(index)?;
            return Ok(true);
        }
        self.queue.untouched_from = self.queue.untouched_from.max(untouched_from);
        let Some(real) = real else { return Ok(false) };
        self.require(time >= self.now, "time should not run backwards")?;
        self.move_clock(time)?;
        match self.find(real, |pending| pending.unlogged != Unlogged::Yes) {
            Some(index) => self.take(index, real)?,
            None => self.wake_tokio_node(real)?,
        }
        Ok(true)
    }

    fn move_clock(&mut self, time: Nanos) -> Outcome {
        if time > self.now {
            self.now = time;
            self.require_punctual_tokio_timers()?;
        }
        Ok(())
    }

    /// Takes what the real log says came next.
    fn take(&mut self, index: usize, real: &Entry) -> Outcome {
        let pending = self.queue.pending.remove(index);
        let bounds = self.bounds(&pending);
        if !bounds.contains(self.now) {
            return self.disagree(format!("this is due within {bounds:?}"));
        }
        if ties_by_id(&pending.due) {
            let in_order = pending.lost_tie.is_none_or(|(time, id)| time < self.now || id < real.id);
            self.require(
                in_order,
                "things that are due in one nanosecond should come in the order of their ids",
            )?;
            self.queue.pending.iter_mut().for_each(|other| other.lost_tie = Some((self.now, real.id)));
        }
        self.require(!self.is_unlogged(&pending.due), "this should wait, or do nothing")?;
        self.happen(pending.due)
    }

    /// Takes something for which the real log has no entry. If it needs one, logging that disagrees.
    fn take_unlogged(&mut self, index: usize) -> Outcome {
        let pending = self.queue.pending.remove(index);
        match (&pending.due, pending.unlogged) {
            (_, Unlogged::No) | (Due::Moment(_), _) => return self.happen(pending.due),
            (Due::Input(node, input), _) => {
                self.arrive_unseen(*node, input);
                self.queue.pending.push(Pending { unlogged: Unlogged::Yes, ..pending });
            }
            _ => {}
        }
        Ok(())
    }

    fn happen(&mut self, due: Due) -> Outcome {
        match due {
            Due::Input(_, Input::Datagram(flight)) => self.arrive(flight),
            Due::Input(node, input) => self.handle(node, input),
            Due::Step(index) => self.apply_step(index),
            Due::Ineffective(action) => self.disagree(format!("the declared {action:?} should take effect")),
            Due::Moment(moment) => self.reach_moment(moment),
            Due::Resume(node) => self.resume(node),
            Due::Heal(cut) => self.heal(cut),
        }
    }

    /// Whether it would leave no entry if it fell due now.
    fn is_unlogged(&self, due: &Due) -> bool {
        match due {
            Due::Input(_, Input::Datagram(flight)) => self.would_wait(*flight),
            Due::Input(node, _) => self.node(*node).paused.is_some(),
            Due::Ineffective(action) => self.passes_over(action, true),
            Due::Moment(moment) => self.passes_unlogged(moment),
            Due::Step(_) | Due::Resume(_) | Due::Heal(_) => false,
        }
    }

    /// Notes what may fall due without an entry before `time`, if the world stays as it is until then.
    fn note_unlogged(&mut self, time: Nanos) {
        for index in 0..self.queue.pending.len() {
            let pending = &self.queue.pending[index];
            if pending.unlogged == Unlogged::No
                && self.bounds(pending).earliest < time
                && self.is_unlogged(&pending.due)
            {
                self.queue.pending[index].unlogged = Unlogged::Maybe;
            }
        }
    }

    pub(super) fn bounds(&self, pending: &Pending) -> Bounds {
        match pending.due {
            Due::Input(_, Input::Datagram(flight)) => self.network.arrival(flight),
            _ => Bounds::exactly(pending.time),
        }
    }

    /// The index and latest time of the thing that must happen first.
    fn most_overdue(&self) -> Option<(usize, Nanos)> {
        let to_come = self.queue.pending.iter().enumerate().filter(|(_, one)| one.unlogged != Unlogged::Yes);
        to_come.map(|(index, one)| (index, self.bounds(one).latest)).min_by_key(|(_, latest)| *latest)
    }

    fn comes_from_queue(&self, real: &Entry) -> bool {
        self.tokio_node_woken_by(real).is_some()
            || self.find(real, |pending| pending.unlogged != Unlogged::Yes).is_some()
    }

    /// The index of the pending thing that a real entry is about, among those that pass `test`.
    pub(super) fn find(&self, real: &Entry, test: impl Fn(&Pending) -> bool) -> Option<usize> {
        let is_about = |due: &Due| match (due, &real.what) {
            (Due::Input(node, input), _) => self.is_about_input(real, *node, input),
            (Due::Step(index), _) => real.decided && real.id == self.step_at(*index).id,
            (Due::Moment(moment), _) => moment.is_logged_by(real),
            (Due::Resume(node), What::Resume) => real.node.is_some_and(|real| real.0 == *node),
            (Due::Heal(cut), What::Heal) => real.id == *cut,
            _ => false,
        };
        self.queue.pending.iter().position(|pending| is_about(&pending.due) && test(pending))
    }

    /// Removes the oldest input that waited for a node, if there is one that passes `test`.
    ///
    /// The model cannot always tell which came first, or whether one had come at all. It takes the one that
    /// the real log names, provided that no other is certain to be older.
    pub(super) fn take_waiting(&mut self, node: Node, test: fn(&Input) -> bool) -> Outcome<Option<Input>> {
        let waits = |one: &Pending| {
            one.unlogged != Unlogged::No
                && matches!(&one.due, Due::Input(of, input) if *of == node && test(input))
        };
        let is_certain = |one: &Pending| waits(one) && one.unlogged == Unlogged::Yes;
        let named = self
            .peek()
            .filter(|real| clock(real.time) == self.now && !was_cut_off(real))
            .and_then(|real| self.find(real, waits));
        let Some(index) = named.or_else(|| self.queue.pending.iter().position(is_certain)) else {
            return Ok(None);
        };
        let taken = &self.queue.pending[index];
        for (position, other) in self.queue.pending.iter().enumerate().filter(|(_, other)| waits(other)) {
            let given_later = position < index && is_certain(other) && self.was_given(taken);
            if given_later
                || self.came(other).latest < self.came(taken).earliest
                || self.overtakes(taken, other)
            {
                return self.disagree(format!("an older input waits for this node: {:?}", other.due));
            }
        }
        let Due::Input(_, input) = self.queue.pending.remove(index).due else { unreachable!("it waits") };
        self.arrive_unseen(node, &input);
        Ok(Some(input))
    }

    /// Whether the scenario gave this input to its node, as opposed to its falling due.
    fn was_given(&self, pending: &Pending) -> bool {
        match pending.due {
            Due::Input(_, Input::Datagram(flight)) => self.network.flights[flight].released,
            Due::Input(_, Input::Command { .. } | Input::Signal) => true,
            _ => false,
        }
    }

    /// When an input began to wait, for comparison with the others.
    fn came(&self, pending: &Pending) -> Bounds {
        if self.was_given(pending) { Bounds::exactly(pending.time) } else { self.bounds(pending) }
    }

    fn overtakes(&self, one: &Pending, other: &Pending) -> bool {
        match (&one.due, &other.due) {
            (Due::Input(_, Input::Datagram(one)), Due::Input(_, Input::Datagram(other))) => {
                self.network.flights[*one].behind.contains(other)
            }
            _ => false,
        }
    }

    /// Notes that nothing waits for a node any more, so what may have come has not.
    pub(super) fn stop_waiting(&mut self, node: Node) {
        for pending in &mut self.queue.pending {
            if matches!(pending.due, Due::Input(of, _) if of == node) {
                pending.unlogged = Unlogged::No;
            }
        }
    }
}
