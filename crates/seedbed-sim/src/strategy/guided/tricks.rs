//! The moves that a bout makes: its opening, and its answers to each datagram and event.

use super::temper::{Temper, Trick};
use super::{odds, share};
use crate::Dice;
use crate::strategy::Move;
use crate::strategy::holds::{Awaited, Hold, Holds};
use crate::timers::Timer;
use crate::world::{Handled, InputKind, World};
use seedbed_format::schedule::{Action, Arrival, Fate, Step, Trigger};
use seedbed_format::{EventId, Kind, NodeId, VirtualTime};
use seedbed_node::{micros, millis};
use std::time::Duration;

/// A datagram that is being sent, and the event that its sender is handling.
#[derive(Clone, Copy)]
pub(super) struct Scene {
    pub id: EventId,
    pub cause: EventId,
    pub from: NodeId,
    pub to: NodeId,
}

pub(super) struct Tricks<'a> {
    pub world: &'a World,
    pub moves: &'a mut Vec<Move>,
    pub cast: &'a [NodeId],
    pub temper: &'a mut Temper,
    pub dice: &'a mut Dice,
    pub holds: &'a mut Holds,
    pub kinds: &'a [Kind],
}

fn after(event: EventId, delay: Duration) -> Trigger {
    Trigger::After { event, delay }
}

impl Tricks<'_> {
    /// Starts the cast talking, with some of the bout's prompts, and plans the probes that follow it.
    pub fn open(&mut self) {
        let (now, length, longest) = (self.world.now, self.temper.length, self.world.allowance.longest);
        let mut at = now;
        for _ in 0..(self.temper.prompts * odds::OPENING).div_ceil(1000) {
            // Requests come in volleys, so that they overlap and cross.
            if self.dice.chance(odds::NEW_VOLLEY, 1000) && at > now {
                at = now + self.dice.duration(Duration::ZERO..length);
            }
            at = at + self.dice.spread(micros(100)..self.world.links.latency.end);
            let node = self.member();
            let peer = (!self.dice.chance(odds::SOLO, 1000)).then(|| self.partner(node));
            self.prompt(Trigger::At(at), node, peer);
        }
        for &node in self.cast {
            let at = now + length + self.dice.duration(2 * longest..3 * longest);
            let peer = self.partner(node);
            self.temper.prompts += 1;
            self.prompt(Trigger::At(at), node, Some(peer));
        }
    }

    pub fn on_send(&mut self, scene: Scene, kind: usize) {
        for index in 0..self.temper.tricks() {
            if let Some(trick) = self.temper.play(index, kind, self.dice) {
                self.play(trick, scene);
            }
        }
    }

    fn play(&mut self, trick: Trick, Scene { id, cause, from, to }: Scene) {
        let (latency, longest) = (self.world.links.latency.clone(), self.world.allowance.longest);
        let (node, peer) = if self.dice.chance(1, 2) { (from, to) } else { (to, from) };
        // Just after the send, or just after the delivery.
        let moment = if node == from || self.dice.chance(1, 3) { cause } else { id };
        match trick {
            Trick::Jostle => {
                let extreme =
                    if node == from { latency.start } else { latency.end.saturating_sub(micros(1)) };
                self.moves.push(Move::Fate(Fate::Arrive(Arrival::After(extreme.max(latency.start)))));
            }
            Trick::Cross => {
                let delay = self.dice.duration(Duration::ZERO..self.world.base_latency(id));
                let (node, peer) = match self.dice.below(4) {
                    0 => (from, to),
                    1 => (self.partner(node), node),
                    _ => (to, from),
                };
                self.prompt(after(cause, delay), node, Some(peer));
            }
            Trick::Drop => self.moves.push(Move::Fate(Fate::Drop)),
            Trick::Cut => {
                let everyone = (0..self.world.nodes.len() as u32).map(NodeId).filter(|&other| other != node);
                let others =
                    if self.temper.wide && self.dice.chance(1, 2) { everyone.collect() } else { vec![peer] };
                let (from, to) =
                    if self.dice.chance(1, 2) { (vec![node], others) } else { (others, vec![node]) };
                let (one_way, duration) =
                    (self.dice.chance(1, 2), self.dice.spread(latency.end..2 * longest));
                self.step(after(moment, Duration::ZERO), Action::Partition { from, to, one_way, duration });
            }
            Trick::Hold => self.hold(id, node, peer, Fate::Arrive, false),
            Trick::HoldCopy => self.hold(id, node, peer, Fate::Duplicate, false),
            Trick::Late | Trick::LateCopy => {
                let late = Arrival::After(
                    self.temper
                        .lateness
                        .unwrap_or_else(|| self.dice.spread(share(longest, odds::LATENESS_MIN)..longest)),
                );
                self.moves.push(Move::Fate(if trick == Trick::Late {
                    Fate::Arrive(late)
                } else {
                    Fate::Duplicate(late)
                }));
            }
            Trick::AtTimer => {
                let Some(timer) = self.timer(to, from) else { return };
                let arrival = Arrival::AtTimer { timer: timer.id, offset: self.offset() };
                self.moves.push(Move::Fate(if self.dice.chance(3, 4) {
                    Fate::Arrive(arrival)
                } else {
                    Fate::Duplicate(arrival)
                }));
            }
            Trick::PromptAtTimer => {
                let Some(timer) = self.timer(from, to) else { return };
                let at = VirtualTime(timer.deadline.0.saturating_add_signed(self.offset().into()));
                self.prompt(Trigger::At(at), node, Some(peer));
            }
            Trick::Pause => {
                let until = self.timer(node, peer).filter(|_| self.dice.chance(1, 2));
                let duration = match until {
                    Some(timer) => timer.deadline - self.world.now + self.dice.spread(micros(1)..latency.end),
                    None => self.dice.spread(latency.end..2 * longest),
                };
                self.step(after(moment, Duration::ZERO), Action::Pause { node, duration });
            }
            Trick::Restart => _ = self.restart(moment, Duration::ZERO, node, peer),
            Trick::AcrossRestart => {
                let copied = self.dice.chance(1, 2);
                let delay =
                    if copied { self.dice.spread(micros(100)..4 * latency.end) } else { Duration::ZERO };
                if self.restart(if copied { id } else { cause }, delay, node, peer) {
                    self.hold(id, node, peer, if copied { Fate::Duplicate } else { Fate::Arrive }, true);
                }
            }
        }
    }

    /// Reacts to a moment that no datagram marks: a timer, a sync, or writes that are not yet durable.
    pub fn after(&mut self, handled: &Handled, unsynced: bool) {
        let peer = match handled.input {
            InputKind::Timer(_, Some(peer)) if self.cast.contains(&peer) => peer,
            _ if unsynced || matches!(handled.input, InputKind::Synced(_)) => self.partner(handled.node),
            _ => return,
        };
        if !self.dice.chance(odds::MOMENT, 1000) {
            return;
        }
        match self.dice.below(3) {
            0 if self.temper.has(Trick::Restart) => {
                let delay = self.dice.duration(Duration::ZERO..self.world.links.sync);
                self.restart(handled.id, delay, handled.node, peer);
            }
            1 => self.prompt(after(handled.id, Duration::ZERO), handled.node, Some(peer)),
            2 if unsynced => {
                let delay = self.dice.duration(Duration::ZERO..self.world.links.sync);
                self.prompt(after(handled.id, delay), handled.node, None);
            }
            _ => {}
        }
    }

    fn member(&mut self) -> NodeId {
        *self.dice.pick(self.cast).expect("a cast is never empty")
    }

    /// Another member of the cast, unless it has only the one.
    fn partner(&mut self, node: NodeId) -> NodeId {
        let start = self.dice.below(self.cast.len() as u64) as usize;
        let rotated = self.cast[start..].iter().chain(self.cast);
        rotated.copied().find(|&other| other != node).unwrap_or(node)
    }

    /// One of the node's timers that a fault can reach: mostly one that waits for `peer`.
    fn timer(&mut self, node: NodeId, peer: NodeId) -> Option<Timer> {
        let (any, horizon) = (self.dice.chance(1, 4), self.world.now + self.world.allowance.longest);
        let timers = self
            .world
            .timers
            .of(node)
            .filter(|timer| timer.deadline <= horizon && (any || timer.peer == Some(peer)));
        let salt = self.dice.bits();
        timers.min_by_key(|timer| timer.id.0 ^ salt).copied()
    }

    /// Nanoseconds either side of a deadline, at every scale up to a few milliseconds.
    fn offset(&mut self) -> i32 {
        let distance = self.dice.spread(micros(20)..millis(5)).as_nanos() as i32;
        if self.dice.chance(1, 3) { -distance } else { distance }
    }

    fn step(&mut self, when: Trigger, action: Action) {
        self.moves.push(Move::Step(Step { id: EventId(self.dice.bits()), when, action }));
    }

    fn prompt(&mut self, when: Trigger, node: NodeId, peer: Option<NodeId>) {
        if self.temper.prompts > 0 {
            // A node that is alone in its cast can only be asked to do something of its own.
            let peer = peer.filter(|&peer| peer != node);
            self.temper.prompts -= 1;
            let (id, draw) = (EventId(self.dice.bits()), self.dice.bits());
            self.moves.push(Move::Prompt { id, when, node, peer, draw });
        }
    }

    /// Restarts a member, and mostly has the pair talk again as soon as it is back. Says whether it did.
    fn restart(&mut self, event: EventId, delay: Duration, node: NodeId, peer: NodeId) -> bool {
        if self.temper.restarts == 0 || !self.cast.contains(&node) {
            return false;
        }
        self.temper.restarts -= 1;
        let longest = if !self.dice.chance(odds::LONG_DOWNTIME, 1000) {
            self.world.links.latency.end
        } else {
            self.world.allowance.longest
        };
        let downtime = self.dice.spread(millis(1)..longest);
        let (wiped, moved) = (self.dice.chance(1, 6), self.dice.chance(1, 6));
        self.step(after(event, delay), Action::Restart { node, downtime: Some(downtime), wiped, moved });
        let rejoins = [
            (node, None, odds::REJOIN_SOLO),
            (node, Some(peer), odds::REJOIN),
            (peer, Some(node), odds::REJOIN),
        ];
        for (node, peer, odds) in rejoins {
            if self.dice.chance(odds, 1000) {
                let pause =
                    self.world.links.sync + self.dice.spread(micros(100)..self.world.links.latency.end);
                self.temper.prompts += 1;
                self.prompt(after(event, delay + downtime + pause), node, peer);
            }
        }
        true
    }

    fn hold(
        &mut self,
        datagram: EventId,
        node: NodeId,
        peer: NodeId,
        fate: fn(Arrival) -> Fate,
        after_boot: bool,
    ) {
        let (awaited, count) = match self.dice.below(8) {
            0 => (Awaited::Timer, 1 + self.dice.below(2)),
            1..4 => (
                Awaited::Packet(*self.dice.pick(self.kinds).expect("one is being sent")),
                1 + self.dice.below(2),
            ),
            _ => (Awaited::Anything, self.dice.below(4) + u64::from(!after_boot)),
        };
        let hold = Hold { datagram, node, peer, after_boot, awaited, count };
        self.moves.push(self.holds.add(hold, fate, self.world));
    }
}
