//! Conditions on the events that nodes emit.

use crate::{Condition, Happening, Seen, View};
use seedbed_format::{NodeId, VirtualTime};
use std::fmt::Debug;
use std::mem::discriminant;

/// A condition: some node emits an event that matches the pattern, which may have an `if` guard.
///
/// ```
/// # #[derive(Clone, Debug)] enum Event { Evicted { peer: u32 }, Joined }
/// let eviction = seedbed_sim::event!(Event::Evicted { peer } if *peer < 10);
/// ```
#[macro_export]
macro_rules! event {
    ($pattern:pat $(if $guard:expr)?) => {
        $crate::Events::matching(
            stringify!($pattern $(if $guard)?),
            move |event| matches!(event, $pattern $(if $guard)?),
        )
    };
}

/// An event, and where and when it was emitted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sighting<E> {
    /// Who emitted it.
    pub node: NodeId,
    /// When.
    pub time: VirtualTime,
    /// The event.
    pub event: E,
}

/// A condition on emitted events; see [`event!`](crate::event).
pub struct Events<E> {
    description: String,
    test: Box<dyn Fn(&E) -> bool>,
    nodes: Option<Vec<NodeId>>,
    /// The latest event of each variant that did not match.
    misses: Vec<Sighting<E>>,
}

impl<E> Events<E> {
    /// Holds for each event that passes `test`.
    pub fn matching(description: impl Into<String>, test: impl Fn(&E) -> bool + 'static) -> Self {
        Self { description: description.into(), test: Box::new(test), nodes: None, misses: Vec::new() }
    }

    /// Only this node's events.
    #[must_use]
    pub fn on(self, node: NodeId) -> Self {
        self.on_any(&[node])
    }

    /// Only these nodes' events.
    #[must_use]
    pub fn on_any(self, nodes: &[NodeId]) -> Self {
        Self { nodes: Some(nodes.into()), ..self }
    }
}

impl<E: Clone + Debug + 'static> Condition<E> for Events<E> {
    type Output = Sighting<E>;

    #[inline]
    fn check(&mut self, seen: Option<&Seen<'_, E>>, _: View<'_>) -> Option<Sighting<E>> {
        let &Seen { node, time, what: Happening::Event(event), .. } = seen? else { return None };
        let holds = (self.test)(event) && self.nodes.as_ref().is_none_or(|nodes| nodes.contains(&node));
        holds.then(|| Sighting { node, time, event: event.clone() })
    }

    fn describe(&self) -> String {
        self.description.clone()
    }

    fn needs_traffic(&self) -> bool {
        false
    }

    #[inline]
    fn note_miss(&mut self, seen: &Seen<'_, E>) {
        if let &Seen { node, time, what: Happening::Event(event), .. } = seen {
            self.misses.retain(|miss| discriminant(&miss.event) != discriminant(event));
            self.misses.push(Sighting { node, time, event: event.clone() });
        }
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        // A pattern cannot be asked for its variant, but its text names it.
        let same_variant = |miss: &&Sighting<E>| {
            let text = format!("{:?}", miss.event);
            text.split(|c: char| !c.is_alphanumeric())
                .next()
                .is_some_and(|name| self.description.contains(name))
        };
        let nearest = match self.misses.iter().rfind(same_variant).or(self.misses.last()) {
            Some(miss) => {
                format!("the nearest was {:?} on {} at {}", miss.event, view.name(miss.node), miss.time)
            }
            None => "no node emitted anything".into(),
        };
        match self.nodes.as_deref() {
            Some(&[node]) => format!("it was expected on {}; {nearest}", view.name(node)),
            _ => nearest,
        }
    }
}
