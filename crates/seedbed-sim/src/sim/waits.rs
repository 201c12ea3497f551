//! Waiting for a condition, always with a virtual deadline.

use super::stepping::Until;
use super::{Outcome, Sim};
use crate::condition::Alarmed;
use crate::record::RecordKind;
use crate::{Condition, Flaw, Interest, Launch, Monitor, Review, Seen, View};
use seedbed_format::Location;
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

/// A condition that is being watched from an earlier moment. Waiting for it succeeds even if it
/// held before the wait began. See [`Sim::watch`].
pub struct Watch<E, T>(Rc<RefCell<Watched<E, T>>>);

struct Watched<E, T> {
    condition: Alarmed<dyn Condition<E, Output = T>>,
    /// What the condition gave, and the position of the log at which it did.
    result: Option<(T, usize)>,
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

    fn describe(&self) -> String {
        self.0.borrow().condition.inner.describe()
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

/// A wait that still needs its deadline. Dropping it fails the run.
#[must_use = "a wait needs a deadline: call `.within(…)`"]
pub struct Wait<'a, L: Launch, C> {
    sim: &'a mut Sim<L>,
    condition: C,
    location: Location,
}

impl<L: Launch> Sim<L> {
    /// Waits until the condition holds. It sees every event since the previous wait ended, including the effects of the
    /// actions in between. It ends at its event, even in the middle of a node's turn.
    #[track_caller]
    pub fn wait<C: Condition<L::Event>>(&mut self, condition: C) -> Wait<'_, L, C> {
        let location = self.begin_check();
        Wait { sim: self, condition, location }
    }

    /// Starts watching for a condition without letting time pass, so that a later wait cannot miss it.
    pub fn watch<C: Condition<L::Event>>(&mut self, condition: C) -> Watch<L::Event, C::Output> {
        self.add_watch(condition, false)
    }

    fn add_watch<C: Condition<L::Event>>(
        &mut self,
        condition: C,
        is_wait: bool,
    ) -> Watch<L::Event, C::Output> {
        let condition: Box<dyn Condition<L::Event, Output = C::Output>> = Box::new(condition);
        let watch = Watch(Rc::new(RefCell::new(Watched {
            condition: Alarmed::new(condition),
            result: None,
            is_wait,
        })));
        self.add_monitor(watch.clone(), || watch.0.borrow().result.is_some());
        watch
    }

    /// Says why a wait's condition was not met: its event came too early, or else what came nearest.
    fn explain_miss<T: 'static>(&mut self, condition: &mut dyn Condition<L::Event, Output = T>) -> String {
        let nearest = condition.nearest_miss(self.view());
        self.earlier.save(&self.world);
        self.earlier.find(|seen| condition.check(Some(seen), self.view()).is_some()).map_or(nearest, |time| {
            format!(
                "a matching event came at {time}, before the wait began; to count it, call `sim.watch(…)` \
                 before it happens, and wait for the watch"
            )
        })
    }

    /// Notes a check that must be completed, by popping the note, or the run fails.
    #[track_caller]
    pub(super) fn begin_check(&mut self) -> Location {
        let location = Location::from(std::panic::Location::caller());
        self.incomplete.push(location.clone());
        location
    }
}

impl<L: Launch, C: Condition<L::Event>> Wait<'_, L, C> {
    /// Lets time pass until the condition holds, and returns what it saw.
    ///
    /// # Errors
    /// Fails the run, showing the nearest miss, if it has not held by the end of `limit`.
    pub fn within(self, limit: Duration) -> Outcome<C::Output> {
        let Self { sim, condition, location } = self;
        sim.incomplete.pop();
        let name = format!("wait for {}", condition.describe());
        sim.refuse_if_empty(&name, &condition, &location);
        let Watch(watched) = sim.add_watch(condition, true);
        sim.earlier.begin_wait(sim.used_up);
        sim.advance(Until::Deadline(sim.now() + limit), || watched.borrow().result.is_some())?;
        let watched = &mut *watched.borrow_mut();
        let Some((output, position)) = watched.result.take() else {
            let message =
                format!("not within {limit:?}; {}", sim.explain_miss(&mut *watched.condition.inner));
            return Err(sim.fail(&name, "the deadline passed", message, location));
        };
        sim.earlier.end_wait();
        sim.use_up(position);
        sim.world.record_check(&name, RecordKind::CheckHeld);
        sim.dispatch();
        Ok(output)
    }
}
