//! `never` and `always`: monitors over a window `[start, end)` of virtual time.

use super::dispatch::{read_log, read_unfinished_lines};
use super::handle::{Outcome, Sim};
use crate::alarm_purpose::Purpose;
use crate::condition::combined::Unit;
use crate::condition::flaw::Flaw;
use crate::condition::interface::{Alarmed, Condition};
use crate::condition::state::State;
use crate::condition::variants::variants_of;
use crate::interest::Interest;
use crate::monitor::{Happening, Monitor, Review, Seen, unseen};
use crate::record::RecordKind;
use crate::view::View;
use seedbed_format::{Coverage, Failure, Location, NodeId, VirtualTime};
use seedbed_machine::process::Launch;
use seedbed_node::Message;
use std::ops::{Bound, ControlFlow, Range, RangeBounds};
use std::time::Duration;

const NEVER_OPENED: &str = "its window never opened";
const NO_WITNESS: &str = "it had no witness";

type Test<E> = Alarmed<dyn Condition<E, Output = ()>>;

fn test<E: 'static>(condition: impl Condition<E>) -> Test<E> {
    Alarmed::new(Box::new(Unit(condition)))
}

/// A check that still needs its window. Dropping it fails the run.
#[must_use = "a check needs a window: call `.during(…)`, `.over(…)` or `.after(…)`"]
pub struct Window<'a, L: Launch> {
    sim: &'a mut Sim<L>,
    name: String,
    location: Location,
    violation: Test<L::Event>,
    witnesses: Vec<Test<L::Event>>,
}

impl<L: Launch> Sim<L> {
    /// Checks that something is not so on entry to a window, and does not happen at any instant of it.
    #[track_caller]
    pub fn never(&mut self, name: &str, violation: impl Condition<L::Event>) -> Window<'_, L> {
        note!(self, "never({name}, {})", violation.in_full());
        let location = self.begin_check();
        Window { sim: self, name: name.into(), location, violation: test(violation), witnesses: Vec::new() }
    }

    /// Checks that every published value in scope satisfies `state`, on entry to a window and throughout it.
    ///
    /// [`lasting`](State::lasting) here is how long a value must be wrong before it fails the check.
    #[track_caller]
    pub fn always<T: Message>(&mut self, name: &str, state: State<T>) -> Window<'_, L> {
        self.never(name, state.negated())
    }

    /// The position of the log at which an opener came to hold, if that has happened, and the earliest time for that.
    fn find_opening(
        &self,
        opener: &mut dyn Condition<L::Event, Output = ()>,
    ) -> Option<(usize, VirtualTime)> {
        let (view, unread) = (self.view(), self.used_up..self.view().position());
        let _rewind = view.rewind(unread.start);
        let mut opening = None;
        // A value can hold on entry although it was published later, so an earlier opening may still turn up.
        let mut look = |seen: Option<&Seen<'_, L::Event>>| {
            if opener.check(seen, view).is_some() {
                let since = (opener.held_since(view, unread.clone()), opener.earliest_time(self.wait_ended));
                opening = Some(since.min(opening.unwrap_or(since)));
            }
            let is_final = opening.is_some_and(|(opening, _)| opening <= view.position());
            if is_final { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        if look(None).is_continue() {
            read_log(view, unread.clone(), |seen| look(Some(seen)));
        }
        opening
    }

    /// Adds a window whose opener held at this position, unless a wait has used up events that it would have to judge.
    fn add_open_window(&mut self, mut guard: Guard<L::Event>, position: usize, earliest: VirtualTime) {
        let (log, start, before) = (self.world.log(), position.max(self.used_up), position.saturating_sub(1));
        if before < log.start() || log.between(position..start).iter().any(|it| !matches!(it.kind, unseen!()))
        {
            let message = format!(
                "the opener of `{}` held before the previous wait ended, so the window would miss its first events. Write \
                 the window before that wait",
                guard.name
            );
            self.fail("checks-complete", "a window was written too late", message, guard.location);
            return;
        }
        let time = log.between(before..position).iter().fold(earliest, |time, entry| time.max(entry.time));
        guard.phase = Phase::Scheduled(time);
        self.inside(|sim| sim.add_monitor(guard, start, Some(time)));
    }

    /// Whether the condition is about no node or no datagram. That fails the check, unless shrinking emptied it.
    pub(super) fn refuse_if_empty<C>(&mut self, check: &str, condition: &C, location: &Location) -> bool
    where
        C: Condition<L::Event> + ?Sized,
    {
        let Some(flaw @ Flaw::Empty(_)) = condition.flaw(self.view()) else { return false };
        if !flaw.is_excused(self.view()) {
            let message = format!("{}: {}", condition.describe(), flaw.into_message());
            self.fail(check, Flaw::CAUSE, message, location.clone());
        }
        true
    }
}

impl<L: Launch> Window<'_, L> {
    /// Fails the check unless `witness` occurs inside the window, so that silence is not a pass.
    pub fn witnessed_by(mut self, witness: impl Condition<L::Event>) -> Self {
        note!(self.sim, "witnessed_by({})", witness.in_full());
        if !self.sim.refuse_if_empty(&self.name, &witness, &self.location) {
            self.witnesses.push(test(witness));
        }
        self
    }

    /// Opens the window now, and lets time pass until it closes.
    ///
    /// # Errors
    /// If this or another check fails meanwhile.
    pub fn during(self, length: Duration) -> Outcome {
        let Self { sim, name, location, violation, witnesses } = self;
        Window { sim: &mut *sim, name, location, violation, witnesses }.over(..length);
        sim.run_for(length)
    }

    /// Checks over this stretch, counted from now, while the scenario carries on. The run lasts at
    /// least that long. A stretch with no end, such as `..`, lasts until the run ends.
    pub fn over(self, stretch: impl RangeBounds<Duration>) {
        let (now, instant) = (self.sim.now(), Duration::from_nanos(1));
        let start = match stretch.start_bound() {
            Bound::Included(&start) => now + start,
            Bound::Excluded(&start) => now + start + instant,
            Bound::Unbounded => now,
        };
        let end = match stretch.end_bound() {
            Bound::Included(&end) => now + end + instant,
            Bound::Excluded(&end) => now + end,
            Bound::Unbounded => VirtualTime::NEVER,
        };
        note!(self.sim, "over({:?}, {:?})", stretch.start_bound(), stretch.end_bound());
        self.install(Phase::Scheduled(start), end - start);
    }

    /// Checks for `length` from the first time that `opener` holds, while the scenario carries on.
    pub fn after(self, opener: impl Condition<L::Event>, length: Duration) {
        note!(self.sim, "after({}, {length:?})", opener.in_full());
        self.install(Phase::Awaiting(test(opener)), length);
    }

    fn install(self, mut phase: Phase<L::Event>, length: Duration) {
        let Self { sim, name, location, violation, witnesses } = self;
        sim.incomplete.pop();
        if length.is_zero() {
            sim.fail(&name, NEVER_OPENED, "the window is empty".into(), location);
            return;
        }
        let mut is_empty = |condition: &Test<_>| sim.refuse_if_empty(&name, &*condition.inner, &location);
        let is_void = is_empty(&violation) || matches!(&phase, Phase::Awaiting(opener) if is_empty(opener));
        if is_void {
            return;
        }
        let opening = match &mut phase {
            Phase::Awaiting(opener) => sim.find_opening(&mut *opener.inner),
            _ => None,
        };
        // An opener has just read what no wait has used up, and may count it.
        let unread = if matches!(phase, Phase::Awaiting(_)) { sim.view().position() } else { sim.used_up };
        let guard = Guard {
            name,
            location,
            is_unjudged: false,
            has_failed: false,
            standing: Vec::new(),
            unheard: None,
            violation,
            witnesses,
            length,
            phase,
        };
        match opening {
            Some((position, earliest)) => sim.add_open_window(guard, position, earliest),
            None => sim.add_check(guard, unread, || false),
        }
    }
}

/// The cause of a violation, which goes on to name its sort if the window forbids several.
const HAPPENED: &str = "it happened";

/// The monitor of one window.
struct Guard<E> {
    name: String,
    location: Location,
    violation: Test<E>,
    /// Those that have not occurred yet.
    witnesses: Vec<Test<E>>,
    length: Duration,
    phase: Phase<E>,
    /// Whether it closed without a violation after a failure had ended the scenario.
    is_unjudged: bool,
    /// A run that goes on may show it another bug, so it stays open after a violation.
    has_failed: bool,
    /// The alternatives that have been reported and still hold, as a wrong value does, with their nodes.
    standing: Vec<(u64, Vec<NodeId>)>,
    /// Its times, if it has closed while an adapter had yet to hear a line that was written in it.
    unheard: Option<Range<VirtualTime>>,
}

enum Phase<E> {
    /// The window opens at this time.
    Scheduled(VirtualTime),
    /// It opens when this condition holds.
    Awaiting(Test<E>),
    /// It has been open since this time.
    Open(VirtualTime),
    Closed,
}

impl<E: Message> Guard<E> {
    /// Moves the window on to the present, then checks the event, or else the state.
    fn review(&mut self, seen: Option<&Seen<'_, E>>, review: &mut Review<'_>) {
        let now = review.view.now();
        // A line that lacked its end is judged by when it was written.
        let written =
            seen.and_then(|_| review.view.0.nodes.unfinished_lines.written_at(review.view.position()));
        match &mut self.phase {
            Phase::Scheduled(start) if now >= *start => self.open(review),
            Phase::Awaiting(opener) => {
                if opener.check(seen, review).is_some() {
                    self.open(review);
                }
            }
            Phase::Open(start) if now < *start + self.length => {
                if written.is_none_or(|time| time >= *start) {
                    self.check(seen, review)
                }
            }
            &mut Phase::Open(start) => {
                let times = start..start + self.length;
                if written.is_some_and(|time| times.contains(&time)) {
                    self.check(seen, review);
                }
                let is_unheard =
                    read_unfinished_lines(review.view, times.clone(), |seen| self.check(Some(seen), review));
                self.unheard = is_unheard.then_some(times);
                self.close(review)
            }
            Phase::Closed
                if self.unheard.as_ref().zip(written).is_some_and(|(times, at)| times.contains(&at)) =>
            {
                self.check(seen, review)
            }
            Phase::Scheduled(_) | Phase::Closed => {}
        }
    }

    fn open(&mut self, review: &mut Review<'_>) {
        let now = review.view.now();
        self.phase = Phase::Open(now);
        review.set_alarm_for(Purpose::WindowEdge, now + self.length, 0);
        review.change_interests();
        review.log(&self.name, RecordKind::WindowOpen);
        self.witnesses.iter_mut().for_each(|witness| witness.inner.begin_witnessing(review.view));
        self.check(None, review);
    }

    fn check(&mut self, seen: Option<&Seen<'_, E>>, review: &mut Review<'_>) {
        if matches!(self.phase, Phase::Closed) && self.unheard.is_none() {
            return;
        }
        self.witnesses.retain_mut(|witness| witness.check(seen, review).is_none());
        let held = self.held(seen, review);
        let is_new = |(number, nodes): &(u64, Vec<NodeId>)| {
            !self
                .standing
                .iter()
                .any(|(old, known)| old == number && nodes.iter().all(|it| known.contains(it)))
        };
        for (alternative, mut nodes) in held.into_iter().filter(is_new) {
            // Those that stand are another instance's, so a node's failure is the same whoever failed before it.
            let standing = self.standing.iter().find(|(old, _)| *old == alternative);
            nodes.retain(|node| standing.is_none_or(|(_, known)| !known.contains(node)));
            let nodes = Self::culprits(nodes, seen, review.view);
            let mut message = match seen {
                Some(Seen { what: Happening::Event(event), time, .. }) => format!("{event:?} at {time}"),
                _ => format!("{} at {}", self.violation.inner.describe(), review.view.now()),
            };
            if !nodes.is_empty() {
                let names: Vec<_> = nodes.iter().map(|&node| review.view.name(node)).collect();
                message += &format!(" ({})", names.join(", "));
            }
            let sort = self.violation.inner.sort_held(alternative, &Self::names_of(seen));
            let cause =
                if sort.is_empty() { HAPPENED.into() } else { format!("{HAPPENED}: {}", sort.join(", ")) };
            review.fail_with(self.failure(&cause, message, nodes));
            self.has_failed = true;
        }
        if self.has_failed {
            self.standing = self.held(None, review);
        }
    }

    /// The variants of an event, or the kind of a datagram.
    fn names_of<'a>(seen: Option<&Seen<'a, E>>) -> Vec<&'a str> {
        match seen.map(|seen| &seen.what) {
            Some(&Happening::Event(event)) => variants_of(event),
            other => {
                Vec::from_iter(other.and_then(Happening::datagram).map(|datagram| datagram.label.kind.name()))
            }
        }
    }

    /// Checks for a violation, and gives the alternatives that hold.
    fn held(&mut self, seen: Option<&Seen<'_, E>>, review: &mut Review<'_>) -> Vec<(u64, Vec<NodeId>)> {
        self.violation.check(seen, review).map_or(Vec::new(), |()| self.violation.inner.held_alternatives())
    }

    /// The nodes to blame for a violation that has just held, given those that its condition names.
    fn culprits(mut nodes: Vec<NodeId>, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Vec<NodeId> {
        match seen {
            Some(Seen { what: Happening::Sent(datagram, _) | Happening::Delivered(datagram, _), .. }) => {
                nodes.extend([datagram.from].into_iter().chain(datagram.to));
            }
            // A partition happens at no node.
            Some(seen) if nodes.is_empty() && view.is_present(seen.node) => nodes.push(seen.node),
            _ => {}
        }
        nodes
    }

    fn close(&mut self, review: &mut Review<'_>) {
        self.phase = Phase::Closed;
        if self.has_failed {
            return review.retire();
        }
        // The rest of the scenario might have provoked a violation, or brought a witness that is missing.
        self.is_unjudged = review.view.0.failures.has_ended_scenario;
        match self.complaint(review.view) {
            Some(_) if self.is_unjudged => {}
            Some((cause, reason)) => {
                review.fail_with(self.failure(cause, format!("in the window, {reason}"), Vec::new()))
            }
            None => review.log(&self.name, RecordKind::CheckHeld),
        }
        if self.unheard.is_none() {
            review.retire();
        }
    }

    /// Why a window that saw no violation is still not a pass: the cause, and an explanation.
    fn complaint(&self, view: View<'_>) -> Option<(&'static str, String)> {
        if let Some(flaw) = self.violation.inner.flaw(view) {
            let description = self.violation.inner.describe();
            return (!flaw.is_excused(view))
                .then(|| (Flaw::CAUSE, format!("{description} could not hold: {}", flaw.into_message())));
        }
        let missing = self.witnesses.iter().find(|witness| !is_excused(witness, view));
        let missing = missing.map(|witness| format!("{} never occurred", witness.inner.describe()));
        missing.or_else(|| self.violation.inner.vacuity()).map(|reason| (NO_WITNESS, reason))
    }

    fn failure(&self, cause: &str, message: String, nodes: Vec<NodeId>) -> Failure {
        let (check, location) = (self.name.clone(), Some(self.location.clone()));
        Failure {
            check,
            cause: cause.into(),
            circumstances: Vec::new(),
            subject: None,
            message,
            nodes,
            location,
        }
    }
}

/// Whether shrinking has taken away the nodes that the condition needs.
fn is_excused<E: 'static>(condition: &Test<E>, view: View<'_>) -> bool {
    condition.inner.flaw(view).is_some_and(|flaw| flaw.is_excused(view))
}

impl<E: Message> Monitor<E> for Guard<E> {
    fn start(&mut self, review: &mut Review<'_>) {
        self.review(None, review);
        if let Phase::Scheduled(start) = self.phase {
            // A window with no end does not prolong the run, even to open.
            let is_endless = start + self.length == VirtualTime::NEVER;
            review.set_alarm_for(if is_endless { Purpose::Wake } else { Purpose::WindowEdge }, start, 0);
        }
    }

    fn interests(&self) -> Vec<Interest> {
        match &self.phase {
            Phase::Awaiting(opener) => opener.inner.interests(),
            Phase::Open(_) => self
                .witnesses
                .iter()
                .chain([&self.violation])
                .flat_map(|test| test.inner.interests())
                .collect(),
            Phase::Closed if self.unheard.is_some() => self.violation.inner.interests(),
            Phase::Scheduled(_) | Phase::Closed => Vec::new(),
        }
    }

    fn observe(&mut self, seen: &Seen<'_, E>, review: &mut Review<'_>) {
        self.review(Some(seen), review);
    }

    fn on_alarm(&mut self, _: u64, review: &mut Review<'_>) {
        self.review(None, review);
    }

    fn look_again(&mut self, review: &mut Review<'_>) {
        self.review(None, review);
    }

    /// Only a window with no end can still be open here.
    fn finish(&mut self, review: &mut Review<'_>) {
        match &self.phase {
            Phase::Open(start) if *start == review.view.now() && !self.has_failed => {
                review.fail_with(self.failure(
                    Flaw::CAUSE,
                    "the run ended as soon as the window opened".into(),
                    Vec::new(),
                ));
            }
            Phase::Open(_) => self.close(review),
            Phase::Awaiting(opener) if is_excused(opener, review.view) => {}
            Phase::Awaiting(_) | Phase::Scheduled(_) => {
                review.fail_with(self.failure(NEVER_OPENED, "nothing was checked".into(), Vec::new()));
            }
            Phase::Closed => {}
        }
    }

    fn report(&self, coverage: &mut Coverage) {
        let opened = matches!(self.phase, Phase::Open(_) | Phase::Closed);
        *coverage.exercised.entry(self.name.clone()).or_default() += u64::from(opened);
        if self.is_unjudged || !(self.has_failed || matches!(self.phase, Phase::Closed)) {
            coverage.open_windows.insert(self.name.clone());
        }
    }
}
