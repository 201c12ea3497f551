//! Patterns over datagrams' labels and ends, and the conditions made from them.

use crate::{Condition, Datagram, Gate, Happening, Seen, View};
use seedbed_format::{Kind, Label, NodeId, VirtualTime};
use std::fmt;

/// A pattern for datagrams: a [`Kind`] constant, and optionally patterns for fields of the label.
///
/// ```
/// seedbed_node::kinds! { Nodes }
/// let any_part = seedbed_sim::packet!(Nodes);
/// let tail = seedbed_sim::packet!(Nodes { part: 2.., .. });
/// ```
#[macro_export]
macro_rules! packet {
    ($kind:path) => {
        $crate::Packets::of_kind($kind)
    };
    ($kind:path { $($fields:tt)* }) => {
        $crate::Packets::of_kind($kind).labelled(
            stringify!({ $($fields)* }),
            |label| matches!(label, $crate::Label { $($fields)* }),
        )
    };
}

/// A condition: a datagram that matches the [`packet!`](crate::packet) pattern is sent.
#[macro_export]
macro_rules! sent {
    ($($pattern:tt)*) => { $crate::packet!($($pattern)*).sent() };
}

/// A condition: a datagram that matches the [`packet!`](crate::packet) pattern is delivered.
#[macro_export]
macro_rules! delivered {
    ($($pattern:tt)*) => { $crate::packet!($($pattern)*).delivered() };
}

/// A pattern for datagrams; see [`packet!`](crate::packet).
#[derive(Clone, Debug)]
pub struct Packets {
    kind: Option<Kind>,
    fields: &'static str,
    test: fn(&Label) -> bool,
    from: Option<NodeId>,
    to: Option<NodeId>,
    either_way: bool,
    pub(crate) quota: u64,
}

impl Packets {
    /// Every datagram, labelled or not.
    pub fn any() -> Self {
        Self {
            kind: None,
            fields: "",
            test: |_| true,
            from: None,
            to: None,
            either_way: false,
            quota: u64::MAX,
        }
    }

    /// Datagrams of one kind.
    pub fn of_kind(kind: Kind) -> Self {
        Self { kind: Some(kind), ..Self::any() }
    }

    /// Only those whose label passes `test`, which `fields` describes.
    #[must_use]
    pub fn labelled(self, fields: &'static str, test: fn(&Label) -> bool) -> Self {
        Self { fields, test, ..self }
    }

    /// Only those that this node sends.
    #[must_use]
    pub fn from(self, node: NodeId) -> Self {
        Self { from: Some(node), ..self }
    }

    /// Only those sent to this node.
    #[must_use]
    pub fn to(self, node: NodeId) -> Self {
        Self { to: Some(node), ..self }
    }

    /// Only those between these nodes, in either direction.
    #[must_use]
    pub fn between(self, one: NodeId, other: NodeId) -> Self {
        Self { either_way: true, ..self.from(one).to(other) }
    }

    /// For a gate or a release: only the first `count` that match.
    #[must_use]
    pub fn first(self, count: u64) -> Self {
        Self { quota: count, ..self }
    }

    /// The condition that one is sent.
    pub fn sent(self) -> Traffic {
        Traffic { packets: self, delivered: false, miss: None }
    }

    /// The condition that one is delivered.
    pub fn delivered(self) -> Traffic {
        Traffic { packets: self, delivered: true, miss: None }
    }

    pub(crate) fn matches(&self, datagram: &Datagram) -> bool {
        self.likeness(datagram) == [true; 3]
    }

    /// Which parts of the pattern a datagram meets, the most telling first.
    fn likeness(&self, datagram: &Datagram) -> [bool; 3] {
        let runs =
            |from, to| (self.from.is_none() || self.from == from) && (self.to.is_none() || self.to == to);
        let (from, to) = (Some(datagram.from), datagram.to);
        [
            self.kind.is_none_or(|kind| kind == datagram.label.kind),
            runs(from, to) || self.either_way && runs(to, from),
            (self.test)(&datagram.label),
        ]
    }
}

impl fmt::Display for Packets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(
            format!("{} {}", self.kind.as_ref().map_or("datagram", Kind::name), self.fields).trim_end(),
        )
    }
}

fn show(datagram: &Datagram, view: View<'_>) -> String {
    let to = datagram.to.map_or_else(|| datagram.destination.to_string(), |to| view.name(to).into());
    format!("{} from {} to {to}", datagram.label, view.name(datagram.from))
}

/// A condition on sends or deliveries; see [`sent!`](crate::sent) and [`delivered!`](crate::delivered).
#[derive(Clone, Debug)]
pub struct Traffic {
    packets: Packets,
    delivered: bool,
    miss: Option<(Datagram, &'static str, VirtualTime)>,
}

impl Traffic {
    /// Only datagrams that this node sends.
    #[must_use]
    pub fn from(self, node: NodeId) -> Self {
        Self { packets: self.packets.from(node), ..self }
    }

    /// Only datagrams sent to this node.
    #[must_use]
    pub fn to(self, node: NodeId) -> Self {
        Self { packets: self.packets.to(node), ..self }
    }

    /// Only datagrams between these nodes, in either direction.
    #[must_use]
    pub fn between(self, one: NodeId, other: NodeId) -> Self {
        Self { packets: self.packets.between(one, other), ..self }
    }
}

impl<E> Condition<E> for Traffic {
    type Output = Datagram;

    fn check(&mut self, seen: Option<&Seen<'_, E>>, _: View<'_>) -> Option<Datagram> {
        match (&seen?.what, self.delivered) {
            (&Happening::Sent(datagram, _), false) | (&Happening::Delivered(datagram, _), true) => {
                self.packets.matches(datagram).then_some(*datagram)
            }
            _ => None,
        }
    }

    fn describe(&self) -> String {
        format!("{} {}", self.packets, if self.delivered { "delivered" } else { "sent" })
    }

    fn note_miss(&mut self, seen: &Seen<'_, E>) {
        let (datagram, fate) = match seen.what {
            Happening::Sent(datagram, _) => (datagram, "sent"),
            Happening::Delivered(datagram, _) => (datagram, "delivered"),
            Happening::Lost(datagram, _) => (datagram, "lost"),
            Happening::Held(datagram) => (datagram, "held"),
            Happening::Delayed(datagram, _) => (datagram, "delayed"),
            _ => return,
        };
        if self.miss.is_none_or(|(miss, ..)| self.packets.likeness(datagram) >= self.packets.likeness(&miss))
        {
            self.miss = Some((*datagram, fate, seen.time));
        }
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        match &self.miss {
            Some((datagram, fate, time)) => {
                format!("the nearest was {}, {fate} at {time}", show(datagram, view))
            }
            None => "nothing was sent".into(),
        }
    }
}

/// A condition on what a [`Gate`] has caught.
#[derive(Clone, Debug)]
pub struct Holds {
    pub(crate) gate: Gate,
    pub(crate) count: u64,
    pub(crate) senders: Vec<NodeId>,
}

impl Holds {
    fn held<'a>(&self, View(world): View<'a>) -> impl Iterator<Item = &'a Datagram> + use<'a> {
        world.rules[self.gate.0].holding.iter().map(|&slot| &world.flights[slot].datagram)
    }
}

impl<E> Condition<E> for Holds {
    type Output = ();

    fn check(&mut self, _: Option<&Seen<'_, E>>, view: View<'_>) -> Option<()> {
        let holds_from = |sender: &NodeId| self.held(view).any(|datagram| datagram.from == *sender);
        (view.0.rules[self.gate.0].caught >= self.count && self.senders.iter().all(holds_from)).then_some(())
    }

    fn describe(&self) -> String {
        match self.senders.len() {
            0 => format!("the gate to catch {}", self.count),
            senders => format!("the gate to hold datagrams from {senders} nodes"),
        }
    }

    fn nearest_miss(&self, view: View<'_>) -> String {
        let rule = &view.0.rules[self.gate.0];
        let held: Vec<_> = self.held(view).take(8).map(|datagram| show(datagram, view)).collect();
        format!("the gate for {} caught {} and holds [{}]", rule.packets, rule.caught, held.join("; "))
    }
}
