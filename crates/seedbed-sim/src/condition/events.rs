//! Conditions on the events that nodes emit.

use super::combined::PerNode;
use super::flaw::Flaw;
use super::interface::Condition;
use super::scope::Scope;
use crate::interest::Interest;
use crate::monitor::{Happening, Seen};
use crate::view::View;
use seedbed_format::{NodeId, VirtualTime};
use std::fmt::Debug;
use std::mem::discriminant;

/// A condition: some node emits an event that matches the pattern, which may have an `if` guard.
///
/// ```
/// # #[derive(Clone, Debug)] enum Event { Evicted { peer: u32 }, Joined }
/// let eviction = seedbed_sim::event!(Event::Evicted { peer } if *peer < 10);
/// ```
///
/// With an arrow, it gives a clone of what follows the arrow in place of the whole event:
///
/// ```
/// # #[derive(Clone, Debug)] enum Event { Evicted { peer: u32 }, Joined }
/// let evicted_peer = seedbed_sim::event!(Event::Evicted { peer } => peer);
/// ```
///
/// A name in the pattern binds a new variable, which matches anything. It is an error unless the guard uses it:
///
/// ```compile_fail
/// # #[derive(Clone, Debug)] enum Event { Evicted { peer: u32 }, Joined }
/// let peer = 3;
/// let eviction = seedbed_sim::event!(Event::Evicted { peer });
/// ```
#[macro_export]
macro_rules! event {
    // A method cannot be called on the whole event, whose type only the wait knows.
    ($name:ident => $value:ident) => {
        $crate::Picked::matching(stringify!($name), move |event| {
            #[deny(unused_variables, reason = "a name in a pattern matches anything")]
            #[allow(unreachable_patterns, unused_macro_rules, clippy::clone_on_copy)]
            match event {
                $name => {
                    macro_rules! picked {
                        ($name) => { ::core::clone::Clone::clone($value) };
                        ($value) => { $value.clone() };
                    }
                    ::core::option::Option::Some(picked!($value))
                }
                _ => ::core::option::Option::None,
            }
        })
        .written_as_source()
    };
    ($pattern:pat $(if $guard:expr)? => $value:expr) => {
        $crate::Picked::matching(stringify!($pattern $(if $guard)?), move |event| {
            #[deny(unused_variables, reason = "a name in a pattern matches anything")]
            #[allow(unreachable_patterns, clippy::clone_on_copy)]
            match event {
                $pattern $(if $guard)? => ::core::option::Option::Some($value.clone()),
                _ => ::core::option::Option::None,
            }
        })
        .written_as_source()
    };
    ($pattern:pat $(if $guard:expr)?) => {
        $crate::Events::matching(
            stringify!($pattern $(if $guard)?),
            move |event| $crate::matches_pattern!(event, $pattern $(if $guard)?),
        )
        .written_as_source()
    };
}

/// Like `matches!`, but refuses a variable that the guard does not use. Its author meant a comparison.
#[doc(hidden)]
#[macro_export]
macro_rules! matches_pattern {
    ($value:expr, $pattern:pat $(if $guard:expr)?) => {{
        #[deny(
            unused_variables,
            reason = "a name in a pattern matches anything; to compare with a value, write a guard such as `if *name == wanted`"
        )]
        let matches = ::core::matches!($value, $pattern $(if $guard)?);
        matches
    }};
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
    /// Whether that is the text of a pattern, and not a phrase of the user's.
    is_source: bool,
    test: Box<dyn Fn(&E) -> bool>,
    scope: Scope,
    /// The latest event of each variant that did not match.
    misses: Vec<Sighting<E>>,
}

impl<E> Events<E> {
    /// Holds for each event that passes `test`.
    pub fn matching(description: impl Into<String>, test: impl Fn(&E) -> bool + 'static) -> Self {
        Self {
            description: description.into(),
            is_source: false,
            test: Box::new(test),
            scope: Scope::default(),
            misses: Vec::new(),
        }
    }

    /// Says that its description is the text of a pattern.
    #[doc(hidden)]
    #[must_use]
    pub fn written_as_source(self) -> Self {
        Self { is_source: true, ..self }
    }

    /// Only this node's events, and those of any nodes that were named before.
    #[must_use]
    pub fn on(self, node: NodeId) -> Self {
        self.on_any(&[node])
    }

    /// Only these nodes' events, and those of any nodes that were named before.
    #[must_use]
    pub fn on_any(mut self, nodes: &[NodeId]) -> Self {
        self.scope.add(nodes);
        self
    }
}

impl<E> PerNode for Events<E> {
    fn can_hold_at(&self, node: NodeId, _is_up: bool) -> bool {
        self.scope.contains(node)
    }
}

impl<E: Clone + Debug + 'static> Condition<E> for Events<E> {
    type Output = Sighting<E>;

    fn check(&mut self, seen: Option<&Seen<'_, E>>, _: View<'_>) -> Option<Sighting<E>> {
        let &Seen { node, time, what: Happening::Event(event), .. } = seen? else { return None };
        let holds = self.scope.contains(node) && (self.test)(event);
        holds.then(|| Sighting { node, time, event: event.clone() })
    }

    fn describe(&self) -> String {
        self.description.clone()
    }

    fn outline(&self) -> String {
        if self.is_source { super::outline::outline(&self.description) } else { self.describe() }
    }

    /// A pattern that names each of the variants, and has no alternative, matches no other sort.
    fn sort_held(&self, _: u64, names: &[&str]) -> Vec<String> {
        let mut pattern = self
            .description
            .split(|c: char| !c.is_alphanumeric() && c != '_')
            .take_while(|&word| word != "if");
        let is_only_sort = self.is_source
            && !self.description.contains('|')
            && names.iter().all(|&name| pattern.any(|word| word == name));
        names.iter().filter(|_| !is_only_sort).map(|&name| name.into()).collect()
    }

    fn needs_traffic(&self) -> bool {
        false
    }

    fn interests(&self) -> Vec<Interest> {
        self.scope.interests(Interest::EVENTS)
    }

    fn flaw(&self, view: View<'_>) -> Option<Flaw> {
        self.scope.flaw(view)
    }

    fn note_miss(&mut self, seen: &Seen<'_, E>) {
        if let &Seen { node, time, what: Happening::Event(event), .. } = seen {
            self.misses.retain(|miss| discriminant(&miss.event) != discriminant(event));
            self.misses.push(Sighting { node, time, event: event.clone() });
        }
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        // Rust cannot tell which variant a pattern matches, so the variant's name is looked for in the pattern's text.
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
            None if self.scope.listed().is_some() => "nothing was emitted there".into(),
            None => "no node emitted anything".into(),
        };
        match self.scope.listed().filter(|nodes| nodes.len() == 1).and_then(|nodes| nodes.first()) {
            Some(&node) => format!("it was expected on {}; {nearest}", view.name(node)),
            None => nearest,
        }
    }
}
