//! How an input passes through the world: it reaches a node, the node's code runs, and the effects are applied one at a
//! time. A datagram starts as an [`Effect::Send`], gets its fate in [`World::send`], and reaches its receiver in
//! [`World::arrive`]. All the way it is named by its `slot` in the network's table of flights.

use super::World;
use super::nodes::{Timer, Waiting};
use super::turns::{Handled, InputKind};
use crate::dice::Branch;
use crate::disk::FinishedSync;
use crate::queue::{Due, Task};
use crate::record::RecordKind;
use crate::strategy::HandledEvent;
use crate::turn::{Boot, Effect, Turn};
use crate::{ClosedPort, Conditions, Datagram, Faults, Input, Loss, address};
use seedbed_format::{EventId, NodeId};

impl World {
    pub fn boot(&mut self, node: NodeId, id: EventId) {
        self.nodes.boot(node, id, self.routes.address(node), &mut self.timeline);
        self.start_turn(node, id, InputKind::Boot);
    }

    pub fn boot_if_due(&mut self, node: NodeId) {
        if let Some(id) = self.nodes.due_boot(node, self.now()) {
            self.boot(node, id);
        }
    }

    #[inline]
    pub fn arrive(&mut self, slot: u32) {
        let loss = match self.network.arrive(slot, &self.routes, &self.impairments, self.timeline.now()) {
            Ok(to) if !self.nodes[to.index()].up => Loss::Down,
            Ok(_) if self.network.flight(slot).is_orphan => Loss::Dropped,
            Ok(to) => return self.deliver(slot, to),
            Err(loss) => loss,
        };
        self.network.lose(slot, loss, false, &mut self.timeline);
    }

    /// Offers a datagram to a node that is up. Only the node knows whether anything in it receives on that port.
    #[inline]
    fn deliver(&mut self, slot: u32, to: NodeId) {
        if self.nodes.keep_if_paused(to, self.now(), || Waiting::Datagram(slot)) {
            return;
        }
        let handled =
            Handled { id: self.network.flight(slot).id, node: to, input: InputKind::Datagram(slot) };
        if self.run_node(handled) {
            self.timeline.record_datagram(
                self.network.flight(slot),
                None,
                to,
                false,
                RecordKind::Deliver(slot),
            );
            self.open_turn(handled, handled.id, false);
        } else {
            self.network.refuse(slot, to, &mut self.timeline);
        }
    }

    #[inline]
    pub(super) fn fire_timer(&mut self, due: Due, node: NodeId, number: u64) {
        let Some(&Timer { id, cause, token, peer, .. }) = self.nodes.timers().due(due, node, number) else {
            return;
        };
        if !self.nodes.keep_if_paused(node, self.now(), || Waiting::Timer(due, number)) {
            self.nodes.remove_timer(node, number);
            self.timeline.record(id, Some(cause), node, false, RecordKind::Timer(token, peer));
            self.start_turn(node, id, InputKind::Timer(token, peer));
            self.count_timer(node);
        }
    }

    /// The disk finishes on time even while its node is paused. Only the news of it waits.
    pub(super) fn finish_sync(&mut self, node: NodeId, id: EventId) {
        let finished = self.nodes.disk(node).finish_sync(id, self.timeline.now());
        if let Some(FinishedSync { token, has_failed, update }) = finished {
            self.turns.processes.update_disk(node, update);
            self.report_sync(node, id, token, has_failed);
        }
    }

    fn report_sync(&mut self, node: NodeId, id: EventId, token: u64, has_failed: bool) {
        if !self.nodes.keep_if_paused(node, self.now(), || Waiting::Synced { id, token, has_failed }) {
            let (kind, input) = match has_failed {
                false => (RecordKind::Synced(token), InputKind::Synced(token)),
                true => (RecordKind::SyncFailed(token), InputKind::SyncFailed(token)),
            };
            self.timeline.record(id, None, node, false, kind);
            self.start_turn(node, id, input);
        }
    }

    pub(super) fn report_closed_port(&mut self, node: NodeId, id: EventId, closed: ClosedPort) {
        if self.nodes[node.index()].up
            && !self.nodes.keep_if_paused(node, self.now(), || Waiting::PortClosed(id, closed))
        {
            self.timeline.record(id, None, node, false, RecordKind::PortClosed(closed.destination.into()));
            self.start_turn(node, id, InputKind::PortClosed(closed));
        }
    }

    /// Gives a node the scenario's command: at once, when it resumes, or never if it is down.
    pub fn command(&mut self, node: NodeId, id: EventId, bytes: &[u8]) {
        let waiting = || Waiting::Command { id, bytes: bytes.into() };
        let state = &self.nodes[node.index()];
        if state.present && !state.up {
            self.timeline.record(id, None, node, false, RecordKind::CommandLost);
        } else if state.up && !self.nodes.keep_if_paused(node, self.now(), waiting) {
            self.give_command(node, id, id, bytes, false);
        }
    }

    /// Gives a running node a command. Its effects descend from `cause`, which differs from `id` only for a prompt that
    /// stands in for another event.
    pub(super) fn give_command(
        &mut self,
        node: NodeId,
        id: EventId,
        cause: EventId,
        bytes: &[u8],
        decided: bool,
    ) {
        let stored = self.timeline.log.bytes.store(bytes);
        self.timeline.record(cause, None, node, decided, RecordKind::Command(stored));
        let input = InputKind::Command(stored);
        self.run_node(Handled { id, node, input });
        self.open_turn(Handled { id: cause, node, input }, cause, id != cause);
    }

    /// Gives the node that has just resumed the oldest thing that waited, and says whether there was one.
    #[inline]
    pub fn take_waiting_input(&mut self) -> bool {
        let Some((node, waiting)) = self.nodes.pop_waiting() else { return false };
        match waiting {
            Waiting::RestOfTurn(turn) => self.turns.restore(*turn),
            Waiting::Datagram(slot) => self.deliver(slot, node),
            Waiting::Timer(due, number) => self.fire_timer(due, node, number),
            Waiting::Synced { id, token, has_failed } => self.report_sync(node, id, token, has_failed),
            Waiting::Signal(id, signal) => self.signal(node, id, signal),
            Waiting::PortClosed(id, closed) => self.report_closed_port(node, id, closed),
            Waiting::EndOfStall(id) => self.end_stall(node, id),
            Waiting::Command { id, bytes } => self.command(node, id, &bytes),
        }
        true
    }

    /// Lets a node handle an input that has just been logged.
    #[inline]
    pub(super) fn start_turn(&mut self, node: NodeId, id: EventId, input: InputKind) {
        let handled = Handled { id, node, input };
        self.run_node(handled);
        self.open_turn(handled, handled.id, false);
    }

    /// Runs the node's code for one input, and says whether the node accepted it.
    #[inline]
    pub(super) fn run_node(&mut self, handled: Handled) -> bool {
        self.plan_stalls(&handled);
        let Handled { id, node, input } = handled;
        if self.recorder.is_some() {
            self.record_turn(node, matches!(input, InputKind::Timer(..)));
        }
        let input = match input {
            InputKind::Boot => Input::Boot,
            InputKind::Datagram(slot) => {
                let flight = self.network.flight(slot);
                let (Datagram { source, destination, .. }, own) =
                    (flight.datagram, self.routes.address(node));
                let from = if own.is_ipv6() { address::mapped(source) } else { source };
                let to = flight.local_port.map_or(destination, |port| (own.ip(), port).into());
                Input::Datagram { from, to, payload: &flight.payload }
            }
            InputKind::Timer(token, _) => Input::Timer(token),
            InputKind::Synced(token) => Input::Synced(token),
            InputKind::Signal(signal) => Input::Signal(signal),
            InputKind::PortClosed(closed) => Input::PortClosed(closed),
            InputKind::EndOfStall(thread) => Input::EndOfStall(thread),
            InputKind::SyncFailed(token) => Input::SyncFailed(token),
            InputKind::Command(bytes) => Input::Command(self.timeline.log.bytes.get(bytes)),
        };
        let state = &self.nodes[node.index()];
        let boot = Boot { number: state.boots, id: state.boot_id, address: self.routes.address(node) };
        let skew = self.impairments.skew(node);
        let may_exit = self.exits.are_allowed || state.is_signalled;
        let conditions = Conditions {
            send_error: self.impairments.send_error(node),
            has_backlog: self.nodes.has_backlog(node),
            resumption: self.nodes.take_resumption(node),
        };
        let turn = Turn { conditions, node, boot, id, now: self.now(), may_exit, skew, input };
        let is_accepted = self.turns.run(turn, &mut *self.host);
        if let Some(since) = self.turns.unread_since() {
            self.nodes.note_late_read(node, since..turn.now);
        }
        is_accepted
    }

    /// Makes the collected effects the next things to happen. The input must be the latest entry of the log.
    #[inline]
    pub(super) fn open_turn(&mut self, handled: Handled, cause: EventId, is_stand_in: bool) {
        self.nodes.note_turn(handled.node, self.timeline.log.end());
        // A turn that panicked is applied at once, or the scenario could hide the panic by crashing the node first.
        if let Some(failure) = self.turns.open(handled, cause, is_stand_in) {
            while self.apply_next_effect() {}
            self.fail_in_turn(handled, *failure);
        }
        self.check_memory(handled.node);
    }

    /// Applies the turn's effects up to the next one that is logged, and says whether there was one.
    /// If there was not, the turn is over, and the strategy and the waiting decisions react to it.
    #[inline]
    pub fn continue_turn(&mut self) -> bool {
        let position = self.log().end();
        while self.apply_next_effect() {
            if self.log().end() > position {
                return true;
            }
        }
        let Some(handled) = self.turns.close() else { return false };
        self.keep_effect_ids(handled.node);
        if self.scheduler.is_strategy_active() {
            let points = self.turns.points();
            let moves = self.consult(|strategy, view, moves| {
                strategy.after_event(&HandledEvent { points, ..view.describe_event(&handled) }, view, moves)
            });
            self.scheduler.make_moves(moves, handled.id, &self.network, &mut self.timeline);
        }
        self.scheduler.after_event(handled.id, &self.network, &mut self.timeline);
        self.free_input(handled.input);
        false
    }

    /// Frees what the input of a turn holds, once the turn is over.
    #[inline]
    pub(super) fn free_input(&mut self, input: InputKind) {
        if let InputKind::Datagram(slot) = input {
            self.network.end_flight(slot);
        }
    }

    /// Applies one effect of the open turn, and says whether any was left.
    #[inline]
    fn apply_next_effect(&mut self) -> bool {
        let Self { timeline, network, routes, impairments, nodes, turns, .. } = self;
        let Some((Handled { id: event, node, .. }, cause, effect)) = turns.next_effect() else {
            return false;
        };
        let now = timeline.now();
        match effect {
            Effect::Send { source, destination, label, payload, wants_errors } => {
                let id = turns.next_id(cause, Branch::Send, address::owner(destination));
                let (to, payload) = (routes.owner(destination), turns.bytes().get(payload));
                let length = payload.len() as u32;
                // Only the node itself sees its address in the mapped form.
                let source = if routes.address(node).is_ipv6() { address::unmapped(source) } else { source };
                let mut datagram = Datagram { from: node, to, source, destination, label, length, sent: now };
                let spared =
                    if impairments.are_any() { network.spared_for(&datagram) } else { Faults::empty() };
                let mapping_ends = impairments.translate_source(&mut datagram, spared);
                let slot = network.start_flight(id, cause, datagram, payload, timeline);
                if wants_errors {
                    network.report_errors(slot, source.port());
                }
                if let Some(end) = mapping_ends.filter(|_| self.recorder.is_some()) {
                    self.record_expiry(node, &format!("the mapping from {source} to {destination}"), id, end);
                }
                self.send(slot, event);
                self.count_datagram(node, length as usize);
            }
            Effect::SetTimer { number, deadline, token, peer } => {
                let peer = peer.and_then(|peer| routes.owner(peer));
                let id = turns.next_id(cause, Branch::Timer, peer);
                let timer = Timer { id, cause, peer, deadline, token };
                if turns.is_split() && nodes.set_overdue_timer(node, number, timer, now) {
                    self.record_overdue_timer(node);
                } else {
                    nodes.set_timer(node, number, Timer { deadline: deadline.max(now), ..timer }, timeline);
                    if self.recorder.is_some() {
                        self.record_timer(node, id, deadline);
                    }
                }
            }
            Effect::CancelTimer(number) => nodes.remove_timer(node, number),
            Effect::Write { name, reach } => {
                let id = turns.next_id(cause, Branch::Write, None);
                if let Some(update) = nodes.disk(node).push(id, turns.bytes().text(name).into(), reach) {
                    turns.processes.update_disk(node, update);
                }
            }
            Effect::Sync { token, scope } => {
                let id = turns.next_id(cause, Branch::Sync, None);
                nodes.disk(node).start_sync(id, token, scope);
                timeline.schedule(now + network.links.sync, id, Task::Sync(node));
            }
            Effect::Exit(exit) => self.exit(node, cause, exit),
            Effect::Stall(report) => self.begin_stall(node, cause, report),
            Effect::Emit(event) => {
                let event = timeline.log.bytes.store(turns.bytes().get(event));
                timeline.record(cause, Some(cause), node, false, RecordKind::Event(event));
            }
            Effect::Publish { name, value, value_type } => {
                let bytes = turns.bytes();
                nodes.publish(
                    node,
                    cause,
                    bytes.text(name),
                    bytes.get(value),
                    bytes.get(value_type),
                    timeline,
                );
            }
        }
        true
    }

    /// Settles what becomes of a datagram that has just left. The scenario's gates come before the strategy.
    #[inline]
    fn send(&mut self, slot: u32, cause: EventId) {
        if self.scheduler.is_silenced(self.now()) {
            return self.network.lose(slot, Loss::Dropped, false, &mut self.timeline);
        }
        let position = self.log().end();
        if self.network.apply_gates(slot, &self.routes, &mut self.timeline) {
            return self.record_gates(position);
        }
        if self.network.is_lost_on_link(slot) {
            return self.network.lose(slot, Loss::Dropped, false, &mut self.timeline);
        }
        let Some(to) = self.network.flight(slot).receiver.filter(|_| self.scheduler.is_strategy_active())
        else {
            return self.network.transmit(slot, &mut self.timeline);
        };
        let mut moves = self.consult(|strategy, view, moves| {
            strategy.on_send(&view.describe_send(slot, to, cause), view, moves)
        });
        if self.recorder.is_some() {
            self.record_send(slot, to, &moves);
        }
        let Self { timeline, network, routes, nodes, scheduler, .. } = self;
        scheduler.apply_fates(slot, &mut moves, nodes, routes, network, timeline);
        scheduler.make_moves(moves, cause, network, timeline);
    }
}
