//! Turns an episode's mix of faults into moves: its first prompts, and its reactions to each datagram and event.

use super::fault_mix::{Disturbance, FaultMix, share};
use super::odds;
use crate::dice::Dice;
use crate::strategy::holds::{Awaited, Hold, Holds};
use crate::strategy::interface::Move;
use crate::strategy::view::{HandledEvent, HandledInput, Outgoing, PendingTimer, RunView};
use seedbed_format::schedule::{Action, Arrival, Fate, Step, Trigger};
use seedbed_format::{EventId, Kind, NodeId, VirtualTime};
use seedbed_node::{micros, millis};
use std::time::Duration;

/// Makes the moves of one episode, during one call of the strategy.
pub(super) struct Planner<'a> {
    pub view: &'a dyn RunView,
    pub moves: &'a mut Vec<Move>,
    pub group: &'a [NodeId],
    pub mix: &'a mut FaultMix,
    pub dice: &'a mut Dice,
    pub holds: &'a mut Holds,
    pub kinds: &'a [Kind],
}

fn after(event: EventId, delay: Duration) -> Trigger {
    Trigger::After { event, delay }
}

impl Planner<'_> {
    /// Plans the prompts that start the group talking, and one more for each member after the episode has ended.
    pub fn plan_prompts(&mut self) {
        let (now, length, longest) = (self.view.now(), self.mix.length, self.view.longest_fault());
        let mut at = now;
        for _ in 0..(self.mix.prompts * odds::PLANNED_PROMPTS).div_ceil(1000) {
            // Requests come in bursts, so that they overlap and cross.
            if self.dice.chance(odds::NEW_BURST, 1000) && at > now {
                at = now + self.dice.duration(Duration::ZERO..length);
            }
            at = at + self.dice.spread(micros(100)..self.view.links().latency.end);
            let node = self.member();
            let peer = (!self.dice.chance(odds::NO_PEER, 1000)).then(|| self.partner(node));
            self.prompt(Trigger::At(at), node, peer);
        }
        for &node in self.group {
            let at = now + length + self.dice.duration(2 * longest..3 * longest);
            let peer = self.partner(node);
            self.mix.prompts += 1;
            self.prompt(Trigger::At(at), node, Some(peer));
        }
    }

    pub fn on_send(&mut self, datagram: &Outgoing, kind: usize) {
        for index in 0..self.mix.disturbance_count() {
            if let Some(disturbance) = self.mix.draw_disturbance(index, kind, self.dice) {
                self.apply(disturbance, datagram);
            }
        }
    }

    fn apply(&mut self, disturbance: Disturbance, datagram: &Outgoing) {
        let Outgoing { id, cause, from, to, .. } = *datagram;
        let (latency, longest) = (self.view.links().latency.clone(), self.view.longest_fault());
        let (node, peer) = if self.dice.chance(1, 2) { (from, to) } else { (to, from) };
        // A step that follows `cause` comes just after the send, and one that follows `id` just after the delivery.
        let moment = if node == from || self.dice.chance(1, 3) { cause } else { id };
        match disturbance {
            Disturbance::ExtremeLatency => {
                let extreme =
                    if node == from { latency.start } else { latency.end.saturating_sub(micros(1)) };
                self.moves.push(Move::Fate(Fate::Arrive(Arrival::After(extreme.max(latency.start)))));
            }
            Disturbance::CrossingRequest => {
                let delay = self.dice.duration(Duration::ZERO..datagram.latency);
                let (node, peer) = match self.dice.below(4) {
                    0 => (from, to),
                    1 => (self.partner(node), node),
                    _ => (to, from),
                };
                self.prompt(after(cause, delay), node, Some(peer));
            }
            Disturbance::Drop => self.moves.push(Move::Fate(Fate::Drop)),
            Disturbance::Cut => {
                let everyone = (0..self.view.declared() as u32).map(NodeId).filter(|&other| other != node);
                let others = if self.mix.disturbs_outside_traffic && self.dice.chance(1, 2) {
                    everyone.collect()
                } else {
                    vec![peer]
                };
                let (from, to) =
                    if self.dice.chance(1, 2) { (vec![node], others) } else { (others, vec![node]) };
                let (one_way, duration) =
                    (self.dice.chance(1, 2), self.dice.spread(latency.end..2 * longest));
                self.step(after(moment, Duration::ZERO), Action::Partition { from, to, one_way, duration });
            }
            Disturbance::Hold => self.hold(id, node, peer, Fate::Arrive, false),
            Disturbance::HoldCopy => self.hold(id, node, peer, Fate::Duplicate, false),
            Disturbance::Late | Disturbance::LateCopy => {
                let late = Arrival::After(
                    self.mix
                        .lateness
                        .unwrap_or_else(|| self.dice.spread(share(longest, odds::LATENESS_MIN)..longest)),
                );
                self.moves.push(Move::Fate(if disturbance == Disturbance::Late {
                    Fate::Arrive(late)
                } else {
                    Fate::Duplicate(late)
                }));
            }
            Disturbance::AtTimer => {
                let Some(timer) = self.timer(to, from) else { return };
                let arrival = Arrival::AtTimer { timer: timer.id, offset: self.offset() };
                self.moves.push(Move::Fate(if self.dice.chance(3, 4) {
                    Fate::Arrive(arrival)
                } else {
                    Fate::Duplicate(arrival)
                }));
            }
            Disturbance::PromptAtTimer => {
                let Some(timer) = self.timer(from, to) else { return };
                let at = VirtualTime(timer.deadline.0.saturating_add_signed(self.offset().into()));
                self.prompt(Trigger::At(at), node, Some(peer));
            }
            Disturbance::Pause => {
                let until = self.timer(node, peer).filter(|_| self.dice.chance(1, 2));
                let duration = match until {
                    Some(timer) => {
                        timer.deadline - self.view.now() + self.dice.spread(micros(1)..latency.end)
                    }
                    None => self.dice.spread(latency.end..2 * longest),
                };
                self.step(after(moment, Duration::ZERO), Action::Pause { node, duration });
            }
            Disturbance::Restart => _ = self.restart(moment, Duration::ZERO, node, peer),
            Disturbance::AcrossRestart => {
                let copied = self.dice.chance(1, 2);
                let delay =
                    if copied { self.dice.spread(micros(100)..4 * latency.end) } else { Duration::ZERO };
                if self.restart(if copied { id } else { cause }, delay, node, peer) {
                    self.hold(id, node, peer, if copied { Fate::Duplicate } else { Fate::Arrive }, true);
                }
            }
        }
    }

    /// May restart or prompt a node after a timer, a sync, or a write that is not yet durable.
    pub fn after_event(&mut self, event: &HandledEvent, unsynced: bool) {
        let peer = match event.input {
            HandledInput::Timer { peer: Some(peer) } if self.group.contains(&peer) => peer,
            _ if unsynced || event.input == HandledInput::Synced => self.partner(event.node),
            _ => return,
        };
        if !self.dice.chance(odds::AT_TIMER_OR_WRITE, 1000) {
            return;
        }
        match self.dice.below(3) {
            0 if self.mix.has(Disturbance::Restart) => {
                let delay = self.dice.duration(Duration::ZERO..self.view.links().sync);
                self.restart(event.id, delay, event.node, peer);
            }
            1 => self.prompt(after(event.id, Duration::ZERO), event.node, Some(peer)),
            2 if unsynced => {
                let delay = self.dice.duration(Duration::ZERO..self.view.links().sync);
                self.prompt(after(event.id, delay), event.node, None);
            }
            _ => {}
        }
    }

    fn member(&mut self) -> NodeId {
        *self.dice.pick(self.group).expect("a group is never empty")
    }

    /// Another member of the group, or the node itself if it is alone.
    fn partner(&mut self, node: NodeId) -> NodeId {
        let start = self.dice.below(self.group.len() as u64) as usize;
        let rotated = self.group[start..].iter().chain(self.group);
        rotated.copied().find(|&other| other != node).unwrap_or(node)
    }

    /// Picks one of the node's timers that is due within the longest fault. It usually waits for `peer`.
    fn timer(&mut self, node: NodeId, peer: NodeId) -> Option<PendingTimer> {
        let (any, horizon) = (self.dice.chance(1, 4), self.view.now() + self.view.longest_fault());
        let timers = self
            .view
            .timers(node)
            .filter(|timer| timer.deadline <= horizon && (any || timer.peer == Some(peer)));
        let salt = self.dice.bits();
        timers.min_by_key(|timer| timer.id.0 ^ salt)
    }

    /// Draws an offset from a deadline, in nanoseconds. Its size is between 20 µs and 5 ms.
    fn offset(&mut self) -> i32 {
        let distance = self.dice.spread(micros(20)..millis(5)).as_nanos() as i32;
        if self.dice.chance(1, 3) { -distance } else { distance }
    }

    fn step(&mut self, when: Trigger, action: Action) {
        self.moves.push(Move::Step(Step { id: EventId(self.dice.bits()), when, action }));
    }

    fn prompt(&mut self, when: Trigger, node: NodeId, peer: Option<NodeId>) {
        if self.mix.prompts > 0 {
            // A node that is alone in its group can only be asked to do something of its own.
            let peer = peer.filter(|&peer| peer != node);
            self.mix.prompts -= 1;
            let (id, draw) = (EventId(self.dice.bits()), self.dice.bits());
            self.moves.push(Move::Prompt { id, when, node, peer, draw });
        }
    }

    /// Restarts a member, and mostly has the pair talk again as soon as it is back. Says whether it did.
    fn restart(&mut self, event: EventId, delay: Duration, node: NodeId, peer: NodeId) -> bool {
        if self.mix.restarts == 0 || !self.group.contains(&node) || self.view.has_long_outage() {
            return false;
        }
        self.mix.restarts -= 1;
        let longest = if !self.dice.chance(odds::LONG_DOWNTIME, 1000) {
            self.view.links().latency.end
        } else {
            self.view.longest_fault()
        };
        let downtime = self.dice.spread(millis(1)..longest);
        let (wiped, moved) = (self.dice.chance(1, 6), self.dice.chance(1, 6));
        self.step(after(event, delay), Action::Restart { node, downtime: Some(downtime), wiped, moved });
        let rejoins = [
            (node, None, odds::REJOIN_NO_PEER),
            (node, Some(peer), odds::REJOIN),
            (peer, Some(node), odds::REJOIN),
        ];
        for (node, peer, odds) in rejoins {
            if self.dice.chance(odds, 1000) {
                let pause =
                    self.view.links().sync + self.dice.spread(micros(100)..self.view.links().latency.end);
                self.mix.prompts += 1;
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
                Awaited::Packet(
                    *self.dice.pick(self.kinds).expect("the datagram that is being sent has a kind"),
                ),
                1 + self.dice.below(2),
            ),
            _ => (Awaited::Anything, self.dice.below(4) + u64::from(!after_boot)),
        };
        let hold = Hold { datagram, node, peer, after_boot, awaited, count };
        self.moves.push(self.holds.add(hold, fate, self.view));
    }
}
