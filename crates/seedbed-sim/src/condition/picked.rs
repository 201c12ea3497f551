//! A condition on events that gives a part of the event.

use seedbed_format::NodeId;
use std::fmt::Debug;

use super::events::{Events, Sighting};
use super::flaw::Flaw;
use super::interface::Condition;
use super::times::Momentary;
use crate::interest::Interest;
use crate::monitor::Seen;
use crate::view::View;

/// What `event!(Asked { id } => id)` makes: it holds when [`Events`] would, and gives the value after the arrow.
pub struct Picked<E, T> {
    events: Events<E>,
    pick: Pick<E, T>,
}

type Pick<E, T> = Box<dyn Fn(NodeId, &E) -> Option<T>>;

impl<E: 'static, T: 'static> Picked<E, T> {
    /// Holds for each event from which `pick` gets a value.
    pub fn matching(description: impl Into<String>, pick: impl Fn(&E) -> Option<T> + 'static) -> Self {
        Self { events: Events::matching(description, |_| true), pick: Box::new(move |_, event| pick(event)) }
    }

    /// Says that its description is the text of a pattern.
    #[doc(hidden)]
    #[must_use]
    pub fn written_as_source(self) -> Self {
        Self { events: self.events.written_as_source(), ..self }
    }

    /// Only this node's events, and those of any nodes that were named before.
    #[must_use]
    pub fn on(self, node: NodeId) -> Self {
        self.on_any(&[node])
    }

    /// Only these nodes' events, and those of any nodes that were named before.
    #[must_use]
    pub fn on_any(self, nodes: &[NodeId]) -> Self {
        Self { events: self.events.on_any(nodes), ..self }
    }

    /// Also gives the node that emitted the event.
    pub fn with_node(self) -> Picked<E, (NodeId, T)> {
        let Self { events, pick } = self;
        Picked { events, pick: Box::new(move |node, event| Some((node, pick(node, event)?))) }
    }
}

impl<E, T> Momentary for Picked<E, T> {}

impl<E: Clone + Debug + 'static, T: 'static> Condition<E> for Picked<E, T> {
    type Output = T;

    fn check(&mut self, seen: Option<&Seen<'_, E>>, view: View<'_>) -> Option<T> {
        let Sighting { node, event, .. } = self.events.check(seen, view)?;
        (self.pick)(node, &event)
    }

    fn describe(&self) -> String {
        self.events.describe()
    }

    fn outline(&self) -> String {
        self.events.outline()
    }

    fn sort_held(&self, alternative: u64, names: &[&str]) -> Vec<String> {
        self.events.sort_held(alternative, names)
    }

    fn needs_traffic(&self) -> bool {
        false
    }

    fn interests(&self) -> Vec<Interest> {
        self.events.interests()
    }

    fn note_miss(&mut self, seen: &Seen<'_, E>) {
        self.events.note_miss(seen);
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        self.events.nearest_miss(view)
    }

    fn flaw(&self, view: View<'_>) -> Option<Flaw> {
        self.events.flaw(view)
    }
}
