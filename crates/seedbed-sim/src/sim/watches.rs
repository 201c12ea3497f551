//! Watching for a condition while the scenario does other things. A wait is built on a watch.

use super::handle::{Sim, failure};
use crate::condition::flaw::Flaw;
use crate::condition::interface::{Alarmed, Condition};
use crate::interest::Interest;
use crate::monitor::{Monitor, Review, Seen};
use crate::view::View;
use seedbed_format::{Location, NodeId, VirtualTime};
use seedbed_machine::process::Launch;
use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

/// A condition that is being watched from an earlier moment. Waiting for it succeeds even if it
/// held before the wait began. See [`Sim::watch`].
#[must_use = "a watch checks nothing until it is waited for"]
pub struct Watch<E, T>(pub(super) Rc<RefCell<Watched<E, T>>>, pub(super) Role);

/// What one handle of a watch is asked, as a condition.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    /// Whether the condition has held.
    Waiting,
    /// Whether it still stands, for the witness of a window that opened after it had held. Time alone cannot change
    /// the latest answer before `next_time`.
    OldWitness { next_time: Option<VirtualTime> },
    /// It has just said that the condition held.
    Given,
    /// Whether it holds again, since a window goes on after a violation.
    Repeating,
}

pub(super) struct Watched<E, T> {
    pub condition: Alarmed<dyn Condition<E, Output = T>>,
    /// What the condition gave, and the position of the log at which it did.
    pub result: Option<(T, usize)>,
    /// Where the log ended at that moment.
    judged_at: usize,
    /// The alternatives that held then.
    alternatives: Vec<(u64, Vec<NodeId>)>,
    /// The time from which it has held. Until it does, that at which the wait before it ended.
    pub since: VirtualTime,
    /// When it was found to hold, if no event made it.
    found_at: Option<VirtualTime>,
    /// A wait is shown more than its condition needs, so that it can report the nearest miss.
    is_wait: bool,
    /// Where the scenario made it, until a wait or a window takes it or a clone of it.
    unused_since: Option<Location>,
}

impl<E, T> Clone for Watch<E, T> {
    fn clone(&self) -> Self {
        Self(Rc::clone(&self.0), self.1)
    }
}

impl<E: 'static, T: 'static> Watch<E, T> {
    /// Lets the run pass although the condition never holds and nothing waits for it.
    pub fn optional(self) -> Self {
        self.0.borrow_mut().unused_since = None;
        self
    }

    fn check(&self, seen: Option<&Seen<'_, E>>, review: &mut Review<'_>) {
        let watched = &mut *self.0.borrow_mut();
        if watched.result.is_some() {
            return;
        }
        if let Some(output) = watched.condition.inner.check(seen, review.view) {
            watched.result = Some((output, review.view.position()));
            watched.judged_at = review.view.0.log().end();
            watched.alternatives = watched.condition.inner.held_alternatives();
            watched.since = seen.map_or(review.view.now(), |seen| seen.time);
            watched.found_at = seen.is_none().then_some(watched.since);
            // It sets no further alarm, which a search would have to put in order for nothing.
            return review.retire();
        }
        watched.condition.follow_deadline(review);
        if let Some(seen) = seen {
            watched.condition.inner.note_miss(seen);
        }
    }
}

impl<E: 'static, T: 'static> Monitor<E> for Watch<E, T> {
    fn start(&mut self, review: &mut Review<'_>) {
        let previous_wait = self.0.borrow().since;
        self.check(None, review);
        let watched = &mut *self.0.borrow_mut();
        if watched.result.is_some() {
            watched.since = watched.condition.inner.earliest_time(previous_wait);
        }
    }

    fn observe(&mut self, seen: &Seen<'_, E>, review: &mut Review<'_>) {
        self.check(Some(seen), review);
    }

    fn interests(&self) -> Vec<Interest> {
        let watched = self.0.borrow();
        let interests = watched.condition.inner.interests();
        if watched.is_wait {
            let everything = Interest::everything(interests.iter().any(|it| it.includes_traffic()));
            interests.into_iter().filter(|&it| it == Interest::STATE).chain([everything]).collect()
        } else {
            interests
        }
    }

    fn true_interests(&self) -> Vec<Interest> {
        self.0.borrow().condition.inner.interests()
    }

    fn on_alarm(&mut self, _: u64, review: &mut Review<'_>) {
        self.check(None, review);
    }

    fn look_again(&mut self, review: &mut Review<'_>) {
        self.check(None, review);
    }

    /// It has not held, since it would have retired. If nothing ever asked whether it has, it checked nothing.
    fn finish(&mut self, review: &mut Review<'_>) {
        let Watched { condition, unused_since, .. } = &*self.0.borrow();
        if let Some(location) = unused_since.clone().filter(|_| !review.view.leaves_nodes_out()) {
            let message = format!(
                "{} never held, and nothing waited for its watch, which is not `optional`",
                condition.inner.describe()
            );
            review.fail_with(failure("checks-complete", "a watch was never waited for", message, location));
        }
    }
}

impl<E: 'static, T: Clone + 'static> Condition<E> for Watch<E, T> {
    type Output = T;

    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<T> {
        view.0.questions.has_asked_watch.set(true);
        let watched = &mut *self.0.borrow_mut();
        watched.unused_since = None;
        let (output, position) = watched.result.as_ref()?;
        if matches!(self.1, Role::Given | Role::Repeating) {
            self.1 = Role::Repeating;
            return watched.condition.inner.check(seen, view);
        }
        let mut holds = *position <= view.position();
        if let Role::OldWitness { next_time } = &mut self.1 {
            view.0.questions.next_time.set(None);
            holds = holds && watched.condition.inner.stands(view);
            *next_time = view.0.questions.next_time.get();
        }
        holds.then(|| {
            self.1 = Role::Given;
            output.clone()
        })
    }

    fn held_alternatives(&self) -> Vec<(u64, Vec<NodeId>)> {
        let Watched { condition, alternatives, .. } = &*self.0.borrow();
        if self.1 == Role::Repeating { condition.inner.held_alternatives() } else { alternatives.clone() }
    }

    fn sort_held(&self, alternative: u64, names: &[&str]) -> Vec<String> {
        self.0.borrow().condition.inner.sort_held(alternative, names)
    }

    fn held_since(&mut self, view: View<'_>, positions: Range<usize>) -> usize {
        let Watched { condition, result, judged_at, .. } = &mut *self.0.borrow_mut();
        let position = result.as_ref().map_or(view.position(), |&(_, position)| position);
        if position < positions.start {
            return position;
        }
        let _rewind = view.rewind(position);
        condition.inner.held_since(view, positions.start..*judged_at)
    }

    fn earliest_time(&self, _: VirtualTime) -> VirtualTime {
        let Watched { condition, since, .. } = &*self.0.borrow();
        condition.inner.earliest_time(*since).max(*since)
    }

    fn begin_witnessing(&mut self, view: View<'_>) {
        let Watched { result, found_at, .. } = &*self.0.borrow();
        let has_held = result.as_ref().is_some_and(|&(_, position)| position <= view.position());
        if has_held && *found_at < Some(view.now()) {
            self.1 = Role::OldWitness { next_time: None };
        }
    }

    fn describe(&self) -> String {
        self.0.borrow().condition.inner.describe()
    }

    fn in_full(&self) -> String {
        // The rest was noted when it was made. By now its nodes may depend on what it has seen.
        self.describe()
    }

    fn outline(&self) -> String {
        self.0.borrow().condition.inner.outline()
    }

    fn deadline(&self) -> Option<VirtualTime> {
        match self.1 {
            Role::OldWitness { next_time } => next_time,
            _ => self.0.borrow().condition.inner.deadline(),
        }
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        self.0.borrow().condition.inner.nearest_miss(view)
    }

    fn needs_traffic(&self) -> bool {
        self.0.borrow().condition.inner.needs_traffic()
    }

    fn interests(&self) -> Vec<Interest> {
        self.0.borrow().condition.inner.interests()
    }

    fn flaw(&self, view: View<'_>) -> Option<Flaw> {
        self.0.borrow_mut().unused_since = None;
        self.0.borrow().condition.inner.flaw(view)
    }

    fn vacuity(&self) -> Option<String> {
        self.0.borrow().condition.inner.vacuity()
    }
}

impl<L: Launch> Sim<L> {
    /// Starts watching for a condition without letting time pass, so that a later wait cannot miss it.
    ///
    /// If the condition never holds, and no wait or window ever takes the watch, the run fails, unless it is [`optional`](Watch::optional).
    #[track_caller]
    pub fn watch<C: Condition<L::Event>>(&mut self, condition: C) -> Watch<L::Event, C::Output> {
        note!(self, "watch({})", condition.in_full());
        let watch = self.add_watch(condition, false);
        watch.0.borrow_mut().unused_since = Some(std::panic::Location::caller().into());
        watch
    }

    pub(super) fn add_watch<C: Condition<L::Event>>(
        &mut self,
        condition: C,
        is_wait: bool,
    ) -> Watch<L::Event, C::Output> {
        let condition: Box<dyn Condition<L::Event, Output = C::Output>> = Box::new(condition);
        let watch = Watch(
            Rc::new(RefCell::new(Watched {
                condition: Alarmed::new(condition),
                result: None,
                judged_at: 0,
                alternatives: Vec::new(),
                since: self.wait_ended,
                found_at: None,
                is_wait,
                unused_since: None,
            })),
            Role::Waiting,
        );
        self.add_check(watch.clone(), self.used_up, || watch.0.borrow().result.is_some());
        watch
    }
}
