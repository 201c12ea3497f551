//! Patterns that pick datagrams, for conditions and for gates.

use std::fmt;
use std::rc::Rc;

use seedbed_format::log::Datagram;
use seedbed_format::{Kind, Label, NodeId};

use super::scope::Scope;

/// A pattern for datagrams; see [`packet!`](crate::packet).
#[derive(Clone)]
pub struct Packets {
    pub(super) kind: Option<Kind>,
    /// The tests of the label, each with its description.
    pub(super) tests: Vec<(&'static str, LabelTest)>,
    pub(super) senders: Scope,
    pub(super) receivers: Scope,
    /// If there are any, a datagram must pass between the nodes of one pair.
    pub(super) pairs: Vec<[NodeId; 2]>,
    /// If there are any, one of them must be its source's or its destination's.
    ports: Vec<u16>,
    pub(crate) quota: u64,
}

type LabelTest = Rc<dyn Fn(&Label) -> bool>;

impl Packets {
    /// Every datagram, labelled or not.
    pub fn any() -> Self {
        let (tests, senders, receivers, pairs, ports) = Default::default();
        Self { kind: None, tests, senders, receivers, pairs, ports, quota: u64::MAX }
    }

    /// Datagrams of one kind.
    pub fn of_kind(kind: Kind) -> Self {
        Self { kind: Some(kind), ..Self::any() }
    }

    /// Only those whose label passes `test`, which `fields` describes.
    #[must_use]
    pub fn labelled(mut self, fields: &'static str, test: impl Fn(&Label) -> bool + 'static) -> Self {
        self.tests.push((fields, Rc::new(test)));
        self
    }

    /// Only those that this node sends, or any sender that was named before.
    #[must_use]
    pub fn from(mut self, node: NodeId) -> Self {
        self.senders.add(&[node]);
        self
    }

    /// Only those sent to this node, or to any receiver that was named before.
    #[must_use]
    pub fn to(mut self, node: NodeId) -> Self {
        self.receivers.add(&[node]);
        self
    }

    /// Only those between these nodes, in either direction, or between any pair that was named before.
    #[must_use]
    pub fn between(mut self, one: NodeId, other: NodeId) -> Self {
        self.pairs.push([one, other]);
        self
    }

    /// Only those from or to this port, or any that was named before. This tells a node's services apart. Behind a NAT,
    /// both the node's own port and the public one count.
    #[must_use]
    pub fn on_port(mut self, port: u16) -> Self {
        self.ports.push(port);
        self
    }

    /// For a gate or a release: only the first `count` that match.
    #[must_use]
    pub fn first(self, count: u64) -> Self {
        Self { quota: count, ..self }
    }

    /// `receiver` counts if the datagram names none, since it is for a node that has yet to be declared. `inner_ports` are
    /// those of its ends behind any NATs.
    pub(crate) fn matches(
        &self,
        datagram: &Datagram,
        receiver: Option<NodeId>,
        inner_ports: [u16; 2],
    ) -> bool {
        self.has_kind_of(datagram)
            && self.has_ends_of(datagram, receiver)
            && self.has_fields_of(datagram, inner_ports)
    }

    /// Which parts of the pattern a datagram meets, the most telling first.
    pub(super) fn likeness(
        &self,
        datagram: &Datagram,
        receiver: Option<NodeId>,
        inner_ports: [u16; 2],
    ) -> [bool; 3] {
        let has_kind = self.has_kind_of(datagram);
        // A guard may assume its kind, so it is not tried on other kinds.
        [
            has_kind,
            self.has_ends_of(datagram, receiver),
            has_kind && self.has_fields_of(datagram, inner_ports),
        ]
    }

    /// Whether it picks datagrams by their way alone, whatever they hold and however many they are.
    pub(crate) fn is_whole_path(&self) -> bool {
        self.kind.is_none() && self.tests.is_empty() && self.quota == u64::MAX
    }

    /// Its description with its ends and its quota, for the record of a scenario's calls.
    pub(crate) fn in_full(&self) -> String {
        let details = [
            self.senders.listed().map(|nodes| format!(" from {nodes:?}")),
            self.receivers.listed().map(|nodes| format!(" to {nodes:?}")),
            (!self.pairs.is_empty()).then(|| format!(" between {:?}", self.pairs)),
            (self.quota < u64::MAX).then(|| format!(", the first {}", self.quota)),
        ];
        format!("{self}{}", String::from_iter(details.into_iter().flatten()))
    }

    pub(super) fn kind_name(&self) -> &str {
        self.kind.as_ref().map_or("datagram", Kind::name)
    }

    fn has_kind_of(&self, datagram: &Datagram) -> bool {
        self.kind.is_none_or(|kind| datagram.label.kind.includes(kind))
    }

    fn has_ends_of(&self, datagram: &Datagram, receiver: Option<NodeId>) -> bool {
        let from = datagram.from;
        // At a home's NAT it names none because any member could yet take its port.
        let is_known = |_: &NodeId| !seedbed_machine::place::is_of_a_homes_nat(datagram.destination);
        let Some(to) = datagram.to.or_else(|| receiver.filter(is_known)) else {
            return self.senders.contains(from) && self.receivers.listed().is_none() && self.pairs.is_empty();
        };
        let is_pair = |pair: &[NodeId; 2]| *pair == [from, to] || *pair == [to, from];
        self.senders.contains(from)
            && self.receivers.contains(to)
            && (self.pairs.is_empty() || self.pairs.iter().any(is_pair))
    }

    fn has_fields_of(&self, datagram: &Datagram, inner_ports: [u16; 2]) -> bool {
        let has_port = |port: &u16| {
            [datagram.source.port(), datagram.destination.port()].contains(port) || inner_ports.contains(port)
        };
        self.tests.iter().all(|(_, test)| test(&datagram.label))
            && (self.ports.is_empty() || self.ports.iter().any(has_port))
    }

    /// The nodes of all its pairs, or every node if it has none.
    pub(super) fn paired(&self) -> Scope {
        let mut scope = Scope::default();
        self.pairs.iter().for_each(|pair| scope.add(pair));
        scope
    }
}

impl fmt::Display for Packets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.kind_name())?;
        self.tests.iter().try_for_each(|(fields, _)| write!(f, " {fields}"))?;
        self.ports.iter().try_for_each(|port| write!(f, " on port {port}"))
    }
}

impl fmt::Debug for Packets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "packet!({self})")
    }
}
