//! Turns a script's conditions and patterns into the simulator's.
//!
//! Each kind of condition has a type of its own in the simulator. Boxing them behind a trait of ours
//! would hide whatever that trait forgot to forward, so macros repeat the calling code for each type.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use scenario_model::notes::Sight;
use scenario_model::puppet::{Event, KINDS, NAMES};
use scenario_model::script::{self, Name, Node, Pattern, clock};
use seedbed::prelude::*;
use seedbed::{Agreed, Datagram, Either, Events, Gate, Sighting, Snapshot, State, Watch};
use seedbed_format::VirtualTime;

pub fn ids(nodes: &[Node]) -> Vec<NodeId> {
    nodes.iter().copied().map(NodeId).collect()
}

pub fn packets(pattern: &Pattern) -> Packets {
    let mut packets = pattern.kind.map_or_else(Packets::any, |kind| Packets::of_kind(KINDS[kind]));
    if let Some(least) = pattern.least_part {
        packets = packets.labelled("a late part", move |label| label.part >= least);
    }
    packets = ids(&pattern.from).into_iter().fold(packets, Packets::from);
    packets = ids(&pattern.to).into_iter().fold(packets, Packets::to);
    if let Some((one, other)) = pattern.between {
        packets = packets.between(NodeId(one), NodeId(other));
    }
    if let Some(count) = pattern.first {
        packets = packets.first(count);
    }
    packets
}

pub fn events(value: u8, scope: &script::Scope) -> Events<Event> {
    let events = event!(Event::Value(emitted) if *emitted == value);
    match scope.as_deref() {
        None => events,
        Some(&[node]) => events.on(NodeId(node)),
        Some(nodes) => events.on_any(&ids(nodes)),
    }
}

/// The condition that a value is high or, if `high` is false, that it is not.
pub fn value_test(state: &script::State, high: bool) -> State<u8> {
    let least = state.least;
    let condition = published(NAMES[state.name], move |value: &u8| (*value >= least) == high);
    let condition = match state.scope.as_deref() {
        None => condition,
        Some(&[node]) => condition.on(NodeId(node)),
        Some(nodes) => condition.on_any(&ids(nodes)),
    };
    match state.lasting {
        Some(length) => condition.lasting(Duration::from_nanos(length)),
        None => condition,
    }
}

pub fn all_high(name: usize, least: u8) -> Snapshot {
    state("all high", move |view| view.nodes().all(|node| view.published(node, NAMES[name]) >= Some(least)))
}

pub fn time_within(times: std::ops::Range<u64>) -> Snapshot {
    state("the time", move |view| {
        view.has_reached(VirtualTime(times.start)) && !view.has_reached(VirtualTime(times.end))
    })
}

pub fn agreement(name: usize, scope: &script::Scope) -> Agreed<u8> {
    scope.iter().fold(agreed(NAMES[name]), |agreed, nodes| agreed.among(&ids(nodes)))
}

/// The gates, watches and monitors that a script has made so far.
#[derive(Default)]
pub struct Handles {
    pub gates: BTreeMap<Name, Gate>,
    pub watches: BTreeMap<Name, AnyWatch>,
    /// How many events each monitor has been shown.
    pub shown: Vec<Rc<Cell<usize>>>,
}

/// A watch, whatever its condition returns.
pub enum AnyWatch {
    Event(Watch<Event, Sighting<Event>>),
    Datagram(Watch<Event, Datagram>),
    Node(Watch<Event, NodeId>),
    Nothing(Watch<Event, ()>),
}

/// What a simple condition returns.
pub trait SimpleOutput: Sized {
    fn erase(watch: Watch<Event, Self>) -> AnyWatch;
}

/// What any condition returns.
pub trait Output {
    fn sight(self) -> Sight;
}

macro_rules! simple_output {
    ($type:ty, $variant:ident, |$output:pat_param| $sight:expr) => {
        impl SimpleOutput for $type {
            fn erase(watch: Watch<Event, Self>) -> AnyWatch {
                AnyWatch::$variant(watch)
            }
        }

        impl Output for $type {
            fn sight(self) -> Sight {
                let $output = self;
                $sight
            }
        }
    };
}

simple_output!(Sighting<Event>, Event, |seen| Sight::Event(seen.event, seen.node.0, clock(seen.time)));
simple_output!(Datagram, Datagram, |datagram| Sight::Datagram(datagram));
simple_output!(NodeId, Node, |node| Sight::Node(node.0));
simple_output!((), Nothing, |()| Sight::Nothing);

impl<A: Output, B: Output> Output for (A, B) {
    fn sight(self) -> Sight {
        Sight::Both(Box::new(self.0.sight()), Box::new(self.1.sight()))
    }
}

impl<A: Output, B: Output> Output for Either<A, B> {
    fn sight(self) -> Sight {
        match self {
            Self::First(first) => Sight::First(Box::new(first.sight())),
            Self::Second(second) => Sight::Second(Box::new(second.sight())),
        }
    }
}

impl Output for seedbed::Exit {
    fn sight(self) -> Sight {
        Sight::Nothing
    }
}

impl Output for u8 {
    fn sight(self) -> Sight {
        Sight::Value(self)
    }
}

/// Evaluates `$body` with `$name` bound to `$value`.
macro_rules! bind {
    ($value:expr, |$name:ident| $body:expr) => {{
        let $name = $value;
        $body
    }};
}

/// Evaluates `$body` with `$name` bound to the simulator's form of a condition that `Group::each` takes.
macro_rules! with_per_node {
    ($condition:expr, |$name:ident| $body:expr) => {
        match $condition {
            script::Condition::Event(value, scope) => bind!(events(*value, scope), |$name| $body),
            script::Condition::Sent(pattern) => bind!(packets(pattern).sent(), |$name| $body),
            script::Condition::Delivered(pattern) => bind!(packets(pattern).delivered(), |$name| $body),
            script::Condition::Published(test) => bind!(value_test(test, true), |$name| $body),
            other => panic!("the script nests {other:?} where the player cannot"),
        }
    };
}

/// The same for a count of a condition.
macro_rules! with_count {
    ($condition:expr, $count:expr, |$name:ident| $body:expr) => {
        match $condition {
            script::Condition::Event(value, scope) => {
                bind!(events(*value, scope).times($count), |$name| $body)
            }
            script::Condition::Sent(pattern) => bind!(packets(pattern).sent().times($count), |$name| $body),
            script::Condition::Delivered(pattern) => {
                bind!(packets(pattern).delivered().times($count), |$name| $body)
            }
            other => panic!("the script counts {other:?}"),
        }
    };
}

/// The same for any condition that is not made of others.
macro_rules! with_simple {
    ($handles:expr, $condition:expr, |$name:ident| $body:expr) => {
        match $condition {
            script::Condition::Caught(gate, count) => {
                bind!($handles.gates[gate].caught(*count), |$name| $body)
            }
            script::Condition::HoldsFrom(gate, nodes) => {
                bind!($handles.gates[gate].holds_from(ids(nodes)), |$name| $body)
            }
            script::Condition::Watch(watch) => match &$handles.watches[watch] {
                AnyWatch::Event(watch) => bind!(watch.clone(), |$name| $body),
                AnyWatch::Datagram(watch) => bind!(watch.clone(), |$name| $body),
                AnyWatch::Node(watch) => bind!(watch.clone(), |$name| $body),
                AnyWatch::Nothing(watch) => bind!(watch.clone(), |$name| $body),
            },
            other => with_per_node!(other, |$name| $body),
        }
    };
}

/// The same for any condition.
macro_rules! with_any {
    ($sim:expr, $handles:expr, $condition:expr, |$name:ident| $body:expr) => {
        match $condition {
            script::Condition::And(one, other) => with_simple!($handles, &**one, |one| {
                with_simple!($handles, &**other, |other| bind!(
                    Condition::<Event>::and(one, other),
                    |$name| $body
                ))
            }),
            script::Condition::Each(nodes, inner) => {
                let if_present = |node| $sim.view().is_present(node).then_some(node);
                let group: seedbed::Group = ids(nodes).into_iter().map(if_present).collect();
                match &**inner {
                    script::Condition::Times(inner, count) => {
                        with_count!(&**inner, *count, |inner| bind!(group.each(inner), |$name| $body))
                    }
                    inner => with_per_node!(inner, |inner| bind!(group.each(inner), |$name| $body)),
                }
            }
            script::Condition::Or(one, other) => with_per_node!(&**one, |one| {
                with_per_node!(&**other, |other| bind!(Condition::<Event>::or(one, other), |$name| $body))
            }),
            script::Condition::Times(inner, count) => with_count!(&**inner, *count, |$name| $body),
            script::Condition::Exited(node) => bind!(seedbed::exited(NodeId(*node)), |$name| $body),
            script::Condition::AllHigh(name, least) => bind!(all_high(*name, *least), |$name| $body),
            script::Condition::Clock(from, to) => {
                bind!($crate::conditions::time_within(*from..*to), |$name| $body)
            }
            script::Condition::Agreed(name, scope) => bind!(agreement(*name, scope), |$name| $body),
            other => with_simple!($handles, other, |$name| $body),
        }
    };
}
