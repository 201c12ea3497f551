//! The trait of all conditions.

use std::collections::BTreeSet;
use std::ops::Range;

use seedbed_format::{NodeId, VirtualTime};

use super::either::Either;
use super::flaw::Flaw;
use super::{combined, either};
use crate::alarm_purpose::Purpose;
use crate::interest::Interest;
use crate::monitor::{Review, Seen};
use crate::view::View;

/// Something that can hold at a moment of a run whose nodes emit `E`.
///
/// Make one with [`event!`](crate::event), [`sent!`](crate::sent), [`delivered!`](crate::delivered),
/// [`published`](crate::published), [`agreed`](crate::agreed), [`state`](crate::state()), a [`Gate`](crate::Gate) or a [`Watch`](crate::Watch), and join them
/// with [`and`](Self::and) and [`or`](Self::or).
pub trait Condition<E>: 'static {
    /// What a wait returns.
    type Output: 'static;

    /// Whether it holds now. `seen` is `None` on entry and at a [`deadline`](Self::deadline).
    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<Self::Output>;

    /// When it has just held while reading old events, the position of the log at which it really came to hold. That
    /// differs from the view's if it judged the state as it was at the end of `positions`. Their start is early enough,
    /// except for a watch or a gate, which tells of one moment and gives that.
    #[doc(hidden)]
    fn held_since(&mut self, view: View<'_>, positions: Range<usize>) -> usize {
        if positions.is_empty() || !view.passes_at(positions.end, |view| self.check(None, view).is_some()) {
            return view.position();
        }
        view.unbroken_since(positions, |view| self.check(None, view).is_some())
    }

    /// When it has just held while reading old events, a time before which it did not come to hold.
    #[doc(hidden)]
    fn earliest_time(&self, previous_wait: VirtualTime) -> VirtualTime {
        previous_wait
    }

    /// Says that it is the witness of a window that opens now, so that nothing earlier counts.
    #[doc(hidden)]
    fn begin_witnessing(&mut self, _: View<'_>) {}

    /// Whether the state that the view shows is enough for it to hold, whatever it has seen so far.
    #[doc(hidden)]
    fn stands(&self, _: View<'_>) -> bool {
        false
    }

    /// A short phrase that is the same in every run.
    fn describe(&self) -> String;

    /// The same with the nodes that it looks at, for the record of a scenario's calls.
    #[doc(hidden)]
    fn in_full(&self) -> String {
        let nodes = BTreeSet::from_iter(self.interests().into_iter().filter_map(Interest::node));
        if nodes.is_empty() { self.describe() } else { format!("{} on {nodes:?}", self.describe()) }
    }

    /// The same without any count, length of time or name that a pattern binds. It names a missed wait, and so gives it its id.
    fn outline(&self) -> String {
        self.describe()
    }

    /// Whether a send or a delivery can matter to it. See [`Monitor::needs_traffic`](crate::Monitor::needs_traffic).
    fn needs_traffic(&self) -> bool {
        true
    }

    /// The events that it must be shown. See [`Monitor::interests`](crate::Monitor::interests).
    fn interests(&self) -> Vec<Interest> {
        vec![Interest::everything(self.needs_traffic())]
    }

    /// When it will hold if nothing happens first.
    fn deadline(&self) -> Option<VirtualTime> {
        None
    }

    /// Lets it remember an event that did not satisfy it, for [`nearest_miss`](Self::nearest_miss).
    fn note_miss(&mut self, _seen: &Seen<'_, E>) {}

    /// What came closest, for a wait whose deadline passed.
    fn nearest_miss(&self, _view: View<'_>) -> String {
        "nothing came close".into()
    }

    /// The nodes at which it has just held, if they are not simply those of the event.
    fn culprits(&self) -> Vec<NodeId> {
        Vec::new()
    }

    /// The alternatives of an [`or`](Self::or) that have just held, each with a number of its own and its culprits. Any
    /// other condition is its only one.
    #[doc(hidden)]
    fn held_alternatives(&self) -> Vec<(u64, Vec<NodeId>)> {
        vec![(1, self.culprits())]
    }

    /// What sets one of those alternatives apart from the other ways in which the condition can hold. `names` are the
    /// variants of the present event, or the kind of its datagram. It is part of a failure's id.
    #[doc(hidden)]
    fn sort_held(&self, _alternative: u64, _names: &[&str]) -> Vec<String> {
        Vec::new()
    }

    /// A mistake in the scenario, if there is one, that has kept the condition from checking anything so far.
    fn flaw(&self, _view: View<'_>) -> Option<Flaw> {
        None
    }

    /// What it needed to see and never saw, such as a value whose name is misspelt. That fails a window.
    fn vacuity(&self) -> Option<String> {
        None
    }

    /// Holds once both have held, in either order, and gives both outputs.
    fn and<C: Condition<E>>(self, other: C) -> impl Condition<E, Output = (Self::Output, C::Output)>
    where
        Self: Sized,
        E: 'static,
    {
        combined::Both::new(self, other)
    }

    /// Holds when either does, and says which.
    fn or<C: Condition<E>>(self, other: C) -> impl Condition<E, Output = Either<Self::Output, C::Output>>
    where
        Self: Sized,
    {
        either::Or::new(self, other)
    }
}

/// A condition whose monitor is woken at its deadline.
pub(crate) struct Alarmed<C: ?Sized> {
    pub inner: Box<C>,
    alarm: Option<VirtualTime>,
}

impl<C: ?Sized> Alarmed<C> {
    pub fn new(inner: Box<C>) -> Self {
        Self { inner, alarm: None }
    }

    pub fn check<E>(&mut self, seen: Option<&Seen<'_, E>>, review: &mut Review<'_>) -> Option<C::Output>
    where
        C: Condition<E>,
    {
        let output = self.inner.check(seen, review.view);
        self.follow_deadline(review);
        output
    }

    pub fn follow_deadline<E>(&mut self, review: &mut Review<'_>)
    where
        C: Condition<E>,
    {
        let deadline = self.inner.deadline();
        if std::mem::replace(&mut self.alarm, deadline) != deadline
            && let Some(deadline) = deadline
        {
            review.set_alarm_for(Purpose::Wake, deadline, 0);
        }
    }
}
