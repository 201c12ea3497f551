//! Watching for a condition while the scenario does other things. A wait is built on a watch.

use super::Sim;
use crate::condition::Alarmed;
use crate::{Condition, Flaw, Interest, Launch, Monitor, Review, Seen, View};
use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

/// A condition that is being watched from an earlier moment. Waiting for it succeeds even if it
/// held before the wait began. See [`Sim::watch`].
#[must_use = "a watch checks nothing until it is waited for"]
pub struct Watch<E, T>(pub(super) Rc<RefCell<Watched<E, T>>>);

pub(super) struct Watched<E, T> {
    pub condition: Alarmed<dyn Condition<E, Output = T>>,
    /// What the condition gave, and the position of the log at which it did.
    pub result: Option<(T, usize)>,
    /// Where the log ended at that moment.
    judged_at: usize,
    /// A wait is shown more than its condition needs, so that it can report the nearest miss.
    is_wait: bool,
}

impl<E, T> Clone for Watch<E, T> {
    fn clone(&self) -> Self {
        Self(Rc::clone(&self.0))
    }
}

impl<E: 'static, T: 'static> Watch<E, T> {
    fn check(&self, seen: Option<&Seen<'_, E>>, review: &mut Review<'_>) {
        let watched = &mut *self.0.borrow_mut();
        if watched.result.is_some() {
            return;
        }
        if let Some(output) = watched.condition.check(seen, review) {
            watched.result = Some((output, review.view.position()));
            watched.judged_at = review.view.0.log().end();
            review.retire();
        } else if let Some(seen) = seen {
            watched.condition.inner.note_miss(seen);
        }
    }
}

impl<E: 'static, T: 'static> Monitor<E> for Watch<E, T> {
    fn start(&mut self, review: &mut Review<'_>) {
        self.check(None, review);
    }

    fn observe(&mut self, seen: &Seen<'_, E>, review: &mut Review<'_>) {
        self.check(Some(seen), review);
    }

    fn interests(&self) -> Vec<Interest> {
        let watched = self.0.borrow();
        let interests = watched.condition.inner.interests();
        if watched.is_wait {
            vec![Interest::everything(interests.into_iter().any(Interest::includes_traffic))]
        } else {
            interests
        }
    }

    fn on_alarm(&mut self, _: u64, review: &mut Review<'_>) {
        self.check(None, review);
    }
}

impl<E: 'static, T: Clone + 'static> Condition<E> for Watch<E, T> {
    type Output = T;

    fn check(&mut self, _: Option<&Seen<'_, E>>, view: View<'_>) -> Option<T> {
        let watched = self.0.borrow();
        let (output, position) = watched.result.as_ref()?;
        (*position <= view.position()).then(|| output.clone())
    }

    fn held_since(&mut self, view: View<'_>, positions: Range<usize>) -> usize {
        let Watched { condition, result, judged_at, .. } = &mut *self.0.borrow_mut();
        let _rewind = view.rewind(result.as_ref().map_or(view.position(), |&(_, position)| position));
        condition.inner.held_since(view, positions.start..*judged_at)
    }

    fn describe(&self) -> String {
        self.0.borrow().condition.inner.describe()
    }

    fn outline(&self) -> String {
        self.0.borrow().condition.inner.outline()
    }

    fn deadline(&self) -> Option<seedbed_format::VirtualTime> {
        self.0.borrow().condition.inner.deadline()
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
        self.0.borrow().condition.inner.flaw(view)
    }

    fn vacuity(&self) -> Option<String> {
        self.0.borrow().condition.inner.vacuity()
    }
}

impl<L: Launch> Sim<L> {
    /// Starts watching for a condition without letting time pass, so that a later wait cannot miss it.
    pub fn watch<C: Condition<L::Event>>(&mut self, condition: C) -> Watch<L::Event, C::Output> {
        self.add_watch(condition, false)
    }

    pub(super) fn add_watch<C: Condition<L::Event>>(
        &mut self,
        condition: C,
        is_wait: bool,
    ) -> Watch<L::Event, C::Output> {
        let condition: Box<dyn Condition<L::Event, Output = C::Output>> = Box::new(condition);
        let watch = Watch(Rc::new(RefCell::new(Watched {
            condition: Alarmed::new(condition),
            result: None,
            judged_at: 0,
            // A search must know which events can really matter to a wait.
            is_wait: is_wait && self.world.recorder.is_none(),
        })));
        self.add_check(watch.clone(), self.used_up, || watch.0.borrow().result.is_some());
        watch
    }
}
