//! Conditions: what a wait waits for and what a window forbids.

mod combined;
mod events;
mod packets;
mod state;

pub(crate) use combined::Unit;
pub use combined::{Each, PerNode};
pub use events::{Events, Sighting};
pub use packets::{Holds, Packets, Traffic};
pub use state::{State, published};

use crate::{Review, Seen, View};
use seedbed_format::{NodeId, VirtualTime};

/// Something that can hold at a moment of a run whose nodes emit `E`.
///
/// Make one with [`event!`](crate::event), [`sent!`](crate::sent), [`delivered!`](crate::delivered),
/// [`published`], a [`Gate`](crate::Gate) or a [`Watch`](crate::Watch), and join them with
/// [`and`](Self::and).
pub trait Condition<E>: 'static {
    /// What a wait returns.
    type Output: 'static;

    /// Whether it holds now. `seen` is `None` on entry and at a [`deadline`](Self::deadline).
    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<Self::Output>;

    /// A short phrase that is the same in every run.
    fn describe(&self) -> String;

    /// Whether a send or a delivery can matter to it. See [`Monitor::needs_traffic`](crate::Monitor::needs_traffic).
    fn needs_traffic(&self) -> bool {
        true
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

    /// Why it could never have held, such as a misspelt name. That fails a window.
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

    #[inline]
    pub fn check<E>(&mut self, seen: Option<&Seen<'_, E>>, review: &mut Review<'_>) -> Option<C::Output>
    where
        C: Condition<E>,
    {
        let output = self.inner.check(seen, review.view);
        let deadline = self.inner.deadline();
        if std::mem::replace(&mut self.alarm, deadline) != deadline
            && let Some(deadline) = deadline
        {
            review.set_alarm(deadline, 0);
        }
        output
    }
}
