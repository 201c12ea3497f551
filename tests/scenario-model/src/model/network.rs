//! When a datagram arrives, and what becomes of it: the section "The network" of `docs/internals/order.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use seedbed_format::log::{Datagram, Loss, What};
use seedbed_format::{EventId, NodeId, VirtualTime};

use super::conditions::Fact;
use super::log::Predicted;
use super::time::{Bounds, Due};
use super::turns::Input;
use super::{Model, Outcome};
use crate::puppet::{Address, Message, PORT};
use crate::script::{Cut, Fault, Nanos, Node};

/// A datagram, or a copy of one.
#[derive(Clone)]
pub struct Flight {
    pub id: EventId,
    /// As its send was logged.
    pub datagram: Datagram,
    pub destination: Address,
    /// The node that had that address at the send.
    meant_for: Node,
    pub message: Message,
    /// How many facts there were once it was sent.
    pub facts_at_send: usize,
    /// When it would arrive on an empty link. Once it has arrived, when it did.
    pub bounds: Bounds,
    /// When it arrives, given what is known of the flights that it is behind.
    arrival: Bounds,
    /// The flights that it arrives at least 1 ns after.
    pub behind: Vec<usize>,
    pub arrived: bool,
    /// Whether the scenario released it.
    pub released: bool,
    is_lost: bool,
    /// For a strategy's copy on a link that keeps order, the flight without which it does not arrive.
    original: Option<usize>,
}

impl Flight {
    /// Its sender, and its receiver as that was at the send.
    pub fn link(&self) -> (Node, Node) {
        (self.datagram.from.0, self.meant_for)
    }
}

#[derive(Default)]
pub struct Network {
    /// Every flight so far. The rest of the model names one by its index here.
    pub flights: Vec<Flight>,
    /// For each link, the latest flight that later ones may not overtake.
    pub last_in_order: BTreeMap<(Node, Node), usize>,
    /// For each link, the latest of those that is spared delays, and when the last that a fault has delayed is due.
    last_spared: BTreeMap<(Node, Node), usize>,
    pub held_up_until: BTreeMap<(Node, Node), Nanos>,
    /// For each link and latency, the latest flight that a gate delayed.
    pub last_delayed: BTreeMap<((Node, Node), Nanos), usize>,
    /// For each address that has changed hands, by its node and its moves, the last node to have it.
    pub new_owners: BTreeMap<(Node, u8), Node>,
    /// The open cuts, oldest first, each with its id and whether the schedule made it.
    cuts: Vec<(EventId, Cut, bool)>,
}

impl Network {
    /// When a flight arrives, as far as is known now.
    pub fn arrival(&self, index: usize) -> Bounds {
        self.flights[index].arrival
    }

    /// Works out the arrivals of a flight that has changed, and of the later ones, which may be behind it.
    pub fn update_arrivals(&mut self, changed: usize) {
        for index in changed..self.flights.len() {
            let flight = &self.flights[index];
            let ahead = flight.behind.iter().filter(|_| !flight.arrived).map(|ahead| self.arrival(*ahead));
            self.flights[index].arrival = ahead.fold(flight.bounds, Bounds::after);
        }
    }

    /// Notes that a flight arrived at a paused node, at `now` or before.
    pub fn note_arrival_by(&mut self, index: usize, now: Nanos) {
        let bounds = self.arrival(index);
        self.settle(index, Bounds { latest: bounds.latest.min(now), ..bounds });
    }

    fn settle(&mut self, index: usize, bounds: Bounds) {
        (self.flights[index].bounds, self.flights[index].arrived) = (bounds, true);
        self.update_arrivals(index);
    }

    pub fn is_cut(&self, from: Node, to: Node) -> bool {
        self.is_stopped(from, to, false)
    }

    /// Whether a cut stops a datagram. One that is spared partitions meets only the scenario's.
    fn is_stopped(&self, from: Node, to: Node, is_spared: bool) -> bool {
        let crosses = |cut: &Cut, from, to| cut.from.contains(from) && cut.to.contains(to);
        self.cuts
            .iter()
            .filter(|(_, _, decided)| !(is_spared && *decided))
            .any(|(_, cut, _)| crosses(cut, &from, &to) || (!cut.one_way && crosses(cut, &to, &from)))
    }
}

impl Model<'_> {
    pub(super) fn send(&mut self, from: Node, cause: EventId, to: Address, message: Message) -> Outcome {
        let meant_for = self.owner(to);
        let datagram = Datagram {
            tcp: None,
            from: NodeId(from),
            to: self.node_at(to),
            source: self.source(from, to),
            destination: to.socket_address(),
            label: message.label(),
            length: message.encode().len() as u32,
            sent: VirtualTime::ZERO + Duration::from_nanos(self.now),
        };
        let entry = Predicted::at(from, What::Send(datagram, message.encode()));
        let id = self.log(entry.caused_by(cause).meaning(Fact::Sent(datagram, meant_for)))?;
        let flight = self.add_flight(Flight {
            id,
            datagram,
            destination: to,
            meant_for,
            message,
            facts_at_send: self.checks.facts.len(),
            bounds: self.base_arrival((from, meant_for)),
            arrival: self.base_arrival((from, meant_for)),
            behind: Vec::new(),
            arrived: false,
            released: false,
            is_lost: false,
            original: None,
        })?;
        if !self.pass_gates(flight)? && !self.lose_on_link(flight)? {
            self.apply_fates(flight)?;
        }
        Ok(())
    }

    fn add_flight(&mut self, flight: Flight) -> Outcome<usize> {
        let is_new = self.network.flights.iter().all(|other| other.id != flight.id);
        self.require(is_new, "each datagram should have an id of its own")?;
        self.network.flights.push(flight);
        Ok(self.network.flights.len() - 1)
    }

    /// Logs a copy of a datagram that is being sent, and returns it.
    pub(super) fn copy(&mut self, original: usize, decided: bool) -> Outcome<usize> {
        let flight = self.network.flights[original].clone();
        let entry = Predicted::at(flight.datagram.from.0, What::Duplicate(flight.datagram));
        let id = self.log(entry.caused_by(flight.id).decided(decided))?;
        let (bounds, original) = (
            self.base_arrival(flight.link()),
            Some(original).filter(|_| decided && self.keeps_order(original)),
        );
        self.add_flight(Flight { id, bounds, behind: Vec::new(), original, ..flight })
    }

    /// Logs what a gate or the schedule does to a datagram as it is sent.
    pub(super) fn log_treatment(
        &mut self,
        index: usize,
        what: impl Fn(Datagram) -> What,
        decided: bool,
    ) -> Outcome {
        let flight = &self.network.flights[index];
        let entry = match what(flight.datagram) {
            what @ What::Drop(..) => self.at_receiver(flight.datagram, what),
            what => Predicted::at(flight.datagram.from.0, what),
        };
        self.log(entry.with_id(flight.id).decided(decided)).map(drop)
    }

    /// When a datagram that is sent now arrives, if nothing happens to it.
    fn base_arrival(&self, link: (Node, Node)) -> Bounds {
        let (least, greatest) = self.base_latency(link);
        Bounds { earliest: self.now + least, latest: self.now + greatest }
    }

    /// Whether a datagram that is sent now keeps its place on its link.
    pub(super) fn keeps_order(&self, flight: usize) -> bool {
        self.links.keep_order && !self.faults.allows(Fault::Reorder) || self.is_spared(flight, Fault::Reorder)
    }

    /// Puts a flight behind the others on its link, if that keeps order.
    pub(super) fn stay_behind(&mut self, flight: usize) {
        if self.keeps_order(flight) {
            let Network { flights, last_in_order, last_spared, .. } = &mut self.network;
            let link = flights[flight].link();
            flights[flight].behind.extend(last_in_order.get(&link).into_iter().chain(last_spared.get(&link)));
        }
    }

    /// Sends a flight on its way with the base latency. A shrunk schedule's constant one always keeps order.
    pub(super) fn fly_at_base_latency(&mut self, flight: usize) {
        self.fly_on_link(flight, self.keeps_order(flight) || self.record.schedule.latency.is_some());
    }

    /// Sends a flight on its way. If it is `in_order`, it neither overtakes nor is overtaken by others that are.
    pub(super) fn fly_on_link(&mut self, flight: usize, in_order: bool) {
        if in_order {
            let is_spared = self.is_spared(flight, Fault::Delay);
            let Network { flights, last_in_order, last_spared, held_up_until, .. } = &mut self.network;
            let link = flights[flight].link();
            flights[flight].behind.extend(last_spared.get(&link));
            if !(is_spared && held_up_until.get(&link).is_some_and(|until| *until > self.now)) {
                flights[flight].behind.extend(last_in_order.insert(link, flight));
            }
            last_spared.extend(is_spared.then_some((link, flight)));
        }
        self.fly(flight);
    }

    pub(super) fn fly(&mut self, flight: usize) {
        self.network.update_arrivals(flight);
        self.queue.add_at(self.now, Due::Input(self.receiver(flight), Input::Datagram(flight)));
    }

    /// The node that a flight would reach now.
    pub(super) fn receiver(&self, flight: usize) -> Node {
        self.owner(self.network.flights[flight].destination)
    }

    /// The declared node that has, had or will have an address.
    pub(super) fn node_at(&self, address: Address) -> Option<NodeId> {
        Some(NodeId(self.owner(address))).filter(|node| node.index() < self.nodes.len())
    }

    /// A datagram as it is logged on arrival, when its receiver may have been declared.
    pub(super) fn as_arrived(&self, flight: usize) -> Datagram {
        let flight = &self.network.flights[flight];
        Datagram { to: self.node_at(flight.destination), ..flight.datagram }
    }

    /// Why a flight that arrived now would be lost, if it would.
    fn loss(&self, flight: usize) -> Option<Loss> {
        let is_spared = self.is_spared(flight, Fault::Partition);
        let (index, flight) = (flight, &self.network.flights[flight]);
        let (from, to) = (flight.datagram.from.0, self.receiver(index));
        if self.node_at(flight.destination).is_none() {
            Some(Loss::Unreachable)
        } else if self.network.is_stopped(from, to, is_spared) {
            Some(Loss::Partitioned)
        } else if self.address(to) != (Address { port: PORT, ..flight.destination }) {
            Some(Loss::Unreachable)
        } else if let Some(loss) = self.impairment_loss(index) {
            Some(loss)
        } else if !self.node(to).is_up() {
            Some(Loss::Down)
        } else if flight.original.is_some_and(|original| self.network.flights[original].is_lost) {
            Some(Loss::Dropped)
        } else {
            None
        }
    }

    /// Whether a flight that arrived now would wait for a paused node.
    pub(super) fn would_wait(&self, flight: usize) -> bool {
        self.loss(flight).is_none() && self.node(self.receiver(flight)).paused.is_some()
    }

    pub(super) fn arrive(&mut self, flight: usize) -> Outcome {
        self.network.settle(flight, Bounds::exactly(self.now));
        match self.loss(flight) {
            Some(loss) => self.lose(flight, loss),
            None => self.give(self.receiver(flight), Input::Datagram(flight)),
        }
    }

    pub(super) fn lose(&mut self, flight: usize, loss: Loss) -> Outcome {
        self.network.flights[flight].is_lost = true;
        let datagram = self.as_arrived(flight);
        let entry = self.at_receiver(datagram, What::Drop(datagram, loss));
        self.log(entry.with_id(self.network.flights[flight].id)).map(drop)
    }

    /// An entry at a datagram's receiver or, if it has none, at its sender.
    fn at_receiver(&self, datagram: Datagram, what: What) -> Predicted {
        Predicted::at(datagram.to.unwrap_or(datagram.from).0, what)
    }

    /// Opens a cut and returns its id. `step` is the id of the schedule's step that does so, if one does.
    pub(super) fn partition(&mut self, cut: &Cut, step: Option<EventId>) -> Outcome<EventId> {
        let ids = |nodes: &[Node]| nodes.iter().copied().map(NodeId).collect();
        let what = What::Partition { from: ids(&cut.from), to: ids(&cut.to), one_way: cut.one_way };
        let id = self.log(Predicted::nowhere(what).with_id(step).decided(step.is_some()))?;
        self.network.cuts.push((id, cut.clone(), step.is_some()));
        Ok(id)
    }

    pub(super) fn heal(&mut self, cut: EventId) -> Outcome {
        self.network.cuts.retain(|(id, ..)| *id != cut);
        self.queue.cancel(|due| matches!(due, Due::Heal(id) if *id == cut));
        self.log(Predicted::nowhere(What::Heal).with_id(cut)).map(drop)
    }

    pub(super) fn heal_all(&mut self) -> Outcome {
        self.network.cuts.clone().iter().try_for_each(|(id, ..)| self.heal(*id))
    }
}
