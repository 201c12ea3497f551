//! `never` and `always`: monitors over a window `[start, end)` of virtual time.

use super::{Outcome, Sim};
use crate::condition::{Alarmed, Unit};
use crate::fact::Deed;
use crate::monitor::Effect;
use crate::{Condition, Happening, Launch, Monitor, Review, Seen, State};
use seedbed_format::{Coverage, Failure, Location, NodeId, VirtualTime};
use seedbed_node::Message;
use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

type Test<E> = Alarmed<dyn Condition<E, Output = ()>>;

fn test<E: 'static>(condition: impl Condition<E>) -> Test<E> {
    Alarmed::new(Box::new(Unit(condition)))
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// It opens at this time; `NEVER` while it waits for a condition.
    Before(VirtualTime),
    /// It closes at this time.
    Open(VirtualTime),
    Closed,
}

/// A window that must have closed before the run can pass.
pub(super) struct Pending {
    name: String,
    location: Location,
    phase: Rc<Cell<Phase>>,
}

/// A check that still needs its window. Dropping it fails the run.
#[must_use = "a check needs a window: call `.during(…)`, `.over(…)` or `.after(…)`"]
pub struct Window<'a, L: Launch> {
    sim: &'a mut Sim<L>,
    guard: Guard<L::Event>,
}

struct Guard<E> {
    name: String,
    location: Location,
    violation: Test<E>,
    /// Those that have not occurred yet.
    witnesses: Vec<Test<E>>,
    opener: Option<Test<E>>,
    length: Duration,
    phase: Rc<Cell<Phase>>,
}

impl<L: Launch> Sim<L> {
    /// Checks that something is not so on entry to a window, and does not happen at any instant of it.
    #[track_caller]
    pub fn never(&mut self, name: &str, violation: impl Condition<L::Event>) -> Window<'_, L> {
        let guard = Guard {
            name: name.into(),
            location: self.begin_check(),
            violation: test(violation),
            witnesses: Vec::new(),
            opener: None,
            length: Duration::ZERO,
            phase: Rc::new(Cell::new(Phase::Before(VirtualTime::NEVER))),
        };
        Window { sim: self, guard }
    }

    /// Checks that every published value in scope satisfies `state`, on entry to a window and throughout it.
    ///
    /// [`lasting`](State::lasting) here is how long a value must be wrong before it fails the check.
    #[track_caller]
    pub fn always<T: Message>(&mut self, name: &str, state: State<T>) -> Window<'_, L> {
        self.never(name, state.negated())
    }

    /// Runs on until every window has closed. Whatever the scenario left undone fails the run.
    pub(crate) fn close_windows(&mut self) -> Outcome {
        if let Some(location) = self.incomplete.pop() {
            let message = "a wait needs `.within(…)`, and `never` or `always` a window such as `.during(…)`";
            return Err(self.fail("checks-complete", "no deadline or window", message.into(), location));
        }
        let next = |window: &Pending| match window.phase.get() {
            Phase::Before(time) | Phase::Open(time) => Some(time).filter(|&time| time != VirtualTime::NEVER),
            Phase::Closed => None,
        };
        while let Some(time) = self.windows.iter().filter_map(next).max() {
            self.run_until(time)?;
        }
        if let Some(index) = self.windows.iter().position(|window| window.phase.get() != Phase::Closed) {
            let Pending { name, location, .. } = self.windows.swap_remove(index);
            return Err(self.fail(&name, "its window never opened", "nothing was checked".into(), location));
        }
        if let Some(rule) = self.world.rules.iter().find(|rule| rule.caught == 0) {
            let message = format!("no datagram matched {}, so the race never formed", rule.packets);
            return Err(self.fail("gates-catch", "a gate caught nothing", message, rule.location.clone()));
        }
        self.proceed()
    }
}

impl<L: Launch> Window<'_, L> {
    /// Fails the check unless `witness` occurs inside the window, so that silence is not a pass.
    pub fn witnessed_by(mut self, witness: impl Condition<L::Event>) -> Self {
        self.guard.witnesses.push(test(witness));
        self
    }

    /// Opens the window now, and lets time pass until it closes.
    ///
    /// # Errors
    /// If this or another check fails meanwhile.
    pub fn during(self, length: Duration) -> Outcome {
        let Self { sim, guard } = self;
        Window { sim: &mut *sim, guard }.over(Duration::ZERO..length);
        sim.run_for(length)
    }

    /// Checks over this stretch, counted from now, while the scenario carries on. The run lasts at
    /// least that long.
    pub fn over(mut self, stretch: Range<Duration>) {
        self.guard.phase.set(Phase::Before(self.sim.now() + stretch.start));
        self.guard.length = stretch.end.saturating_sub(stretch.start);
        self.install();
    }

    /// Checks for `length` from the first time that `opener` holds, while the scenario carries on.
    pub fn after(mut self, opener: impl Condition<L::Event>, length: Duration) {
        (self.guard.opener, self.guard.length) = (Some(test(opener)), length);
        self.install();
    }

    fn install(self) {
        let Self { sim, guard } = self;
        sim.incomplete.pop();
        let (name, location) = (guard.name.clone(), guard.location.clone());
        if guard.length.is_zero() {
            sim.fail(&name, "its window never opened", "the window is empty".into(), location);
        } else {
            sim.windows.push(Pending { name, location, phase: Rc::clone(&guard.phase) });
            sim.monitor(guard);
        }
    }
}

impl<E: Message> Guard<E> {
    /// Moves the window on to the present, then checks the event, or else the state.
    fn review(&mut self, seen: Option<&Seen<'_, E>>, review: &mut Review<'_>) {
        let now = review.view.now();
        match self.phase.get() {
            Phase::Before(start) => {
                let opens =
                    self.opener.as_mut().map_or(now >= start, |opener| opener.check(seen, review).is_some());
                if opens {
                    self.phase.set(Phase::Open(now + self.length));
                    review.set_alarm(now + self.length, 0);
                    review.effects.push(Effect::Log(self.name.clone(), Deed::WindowOpen));
                    self.check(None, review);
                }
            }
            Phase::Open(end) if now < end => self.check(seen, review),
            Phase::Open(_) => self.close(review),
            Phase::Closed => {}
        }
    }

    fn check(&mut self, seen: Option<&Seen<'_, E>>, review: &mut Review<'_>) {
        self.witnesses.retain_mut(|witness| witness.check(seen, review).is_none());
        if self.violation.check(seen, review).is_none() {
            return;
        }
        let mut nodes = self.violation.inner.culprits();
        if let Some(Happening::Sent(datagram, _) | Happening::Delivered(datagram, _)) =
            seen.map(|seen| &seen.what)
        {
            nodes.extend([datagram.from].into_iter().chain(datagram.to));
        } else if nodes.is_empty() {
            nodes.extend(seen.map(|seen| seen.node));
        }
        let names: Vec<_> = nodes.iter().map(|&node| review.view.name(node)).collect();
        let what = match seen.map(|seen| &seen.what) {
            Some(Happening::Event(event)) => format!("{event:?}"),
            _ => self.violation.inner.describe(),
        };
        self.fail(
            "it happened",
            format!("{what} at {} ({})", review.view.now(), names.join(", ")),
            nodes,
            review,
        );
    }

    fn close(&mut self, review: &mut Review<'_>) {
        self.phase.set(Phase::Closed);
        let unseen =
            self.witnesses.first().map(|witness| format!("{} never occurred", witness.inner.describe()));
        match unseen.or_else(|| self.violation.inner.vacuity()) {
            Some(reason) => {
                self.fail("it had no witness", format!("in the window, {reason}"), Vec::new(), review)
            }
            None => review.effects.push(Effect::Log(self.name.clone(), Deed::CheckHeld)),
        }
        review.retire();
    }

    fn fail(&self, cause: &str, message: String, nodes: Vec<NodeId>, review: &mut Review<'_>) {
        let (check, location) = (self.name.clone(), Some(self.location.clone()));
        review.fail_with(Failure { check, cause: cause.into(), message, nodes, location });
    }
}

impl<E: Message> Monitor<E> for Guard<E> {
    fn start(&mut self, review: &mut Review<'_>) {
        if let Phase::Before(start) = self.phase.get() {
            review.set_alarm(start, 0);
        }
        self.review(None, review);
    }

    fn observe(&mut self, seen: &Seen<'_, E>, review: &mut Review<'_>) {
        self.review(Some(seen), review);
    }

    fn on_alarm(&mut self, _: u64, review: &mut Review<'_>) {
        self.review(None, review);
    }

    fn report(&self, coverage: &mut Coverage) {
        let opened = !matches!(self.phase.get(), Phase::Before(_));
        *coverage.exercised.entry(self.name.clone()).or_default() += u64::from(opened);
    }
}
