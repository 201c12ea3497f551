//! `guided`: many small experiments at once, each aimed by what its nodes are doing.
//!
//! Races involve few nodes, so the network is dealt into *bouts*: a cast of two to four nodes that
//! are prompted to talk to each other for a few seconds, under a [`Temper`] of their own. Each bout
//! is an independent draw, so one run tries hundreds of mixes of faults and pays for joining the
//! network once. Afterwards the cast rests and is then probed, which lets a liveness check see
//! lasting damage long before the calm tail.
//!
//! A bout's faults follow its datagrams and writes. So that the moments between those are reached too, every
//! node also has blind [`Outages`]: rarely while bouts are disturbing it, and often while none is.

mod odds;
mod temper;
mod tricks;

use super::holds::Holds;
use super::outages::{Gaps, Outages};
use super::ticks::Ticks;
use super::{Move, Strategy};
use crate::flights::Flight;
use crate::world::{Handled, InputKind, World};
use crate::{Dice, Faults};
use seedbed_format::schedule::Fate;
use seedbed_format::{EventId, Kind, NodeId, VirtualTime};
use seedbed_node::{millis, secs};
use std::collections::VecDeque;
use std::time::Duration;
use temper::Temper;
use tricks::{Scene, Tricks};

/// How often free nodes are dealt into bouts.
const TICK: Duration = millis(50);

/// A node is idle once no bout of its own has seen a datagram to or from it for this long.
const IDLE_AFTER: Duration = secs(2);
const IDLE_GAPS: Gaps =
    Gaps { restart: secs(3), pause: Some(secs(6)), partition: Some(secs(12)), length: millis(1)..secs(2) };
const BUSY_GAPS: Gaps = Gaps {
    restart: secs(60),
    pause: Some(secs(120)),
    partition: Some(secs(240)),
    length: millis(1)..secs(2),
};

struct Bout {
    cast: Vec<NodeId>,
    temper: Temper,
    end: VirtualTime,
}

#[derive(Clone, Copy, Default)]
struct Player {
    /// The number of its latest bout, which may be over.
    bout: Option<usize>,
    free_at: VirtualTime,
    last_peer: Option<NodeId>,
    idle_at: VirtualTime,
}

pub(super) struct Guided {
    dice: Dice,
    ticks: Ticks,
    outages: Outages,
    holds: Holds,
    /// From the oldest that may still be going on.
    bouts: VecDeque<Bout>,
    /// The number of the first of them.
    first_bout: usize,
    players: Vec<Player>,
    /// The kinds of packet seen so far.
    kinds: Vec<Kind>,
}

fn share(whole: Duration, thousandths: u64) -> Duration {
    whole * thousandths as u32 / 1000
}

fn can_prompt(world: &World) -> bool {
    world.has_prompter && world.allowance.faults.contains(Faults::PROMPT)
}

impl Guided {
    pub fn new(dice: Dice) -> Self {
        let (holds, bouts, players, kinds) = Default::default();
        let (ticks, outages) = (Ticks::every(TICK), Outages::new(dice.fork(0)));
        Self { dice, ticks, outages, holds, bouts, first_bout: 0, players, kinds }
    }

    /// Makes sure that this many nodes have a [`Player`].
    fn make_room(&mut self, nodes: usize) {
        self.players.resize(self.players.len().max(nodes), Player::default());
    }

    /// The place of the bout that the node is in.
    fn bout_of(&self, node: NodeId, now: VirtualTime) -> Option<usize> {
        self.players[node.index()]
            .bout?
            .checked_sub(self.first_bout)
            .filter(|&bout| now < self.bouts[bout].end)
    }

    fn tricks<'a>(&'a mut self, bout: usize, world: &'a World, moves: &'a mut Vec<Move>) -> Tricks<'a> {
        let Bout { cast, temper, .. } = &mut self.bouts[bout];
        Tricks {
            world,
            moves,
            cast,
            temper,
            dice: &mut self.dice,
            holds: &mut self.holds,
            kinds: &self.kinds,
        }
    }

    fn start_bout(&mut self, cast: Vec<NodeId>, world: &World, moves: &mut Vec<Move>) -> usize {
        let longest = world.allowance.longest;
        // Without prompts a bout has only the traffic that comes by, so it takes all of it and never rests.
        let temper = Temper::draw(&mut self.dice, longest, !can_prompt(world));
        let typical_rest = share(longest, odds::REST);
        let rest = if can_prompt(world) {
            self.dice.spread(typical_rest / 4..typical_rest * 4)
        } else {
            Duration::ZERO
        };
        while self.bouts.pop_front_if(|oldest| oldest.end <= world.now).is_some() {
            self.first_bout += 1;
        }
        let (bout, end) = (self.bouts.len(), world.now + temper.length);
        for node in &cast {
            let player = &mut self.players[node.index()];
            (player.bout, player.free_at) = (Some(self.first_bout + bout), end + rest);
        }
        self.bouts.push_back(Bout { cast, temper, end });
        if can_prompt(world) {
            self.tricks(bout, world, moves).open();
        }
        bout
    }

    /// Deals the free nodes into casts. Often a node meets the peer that it last wrote to.
    fn deal(&mut self, world: &World, moves: &mut Vec<Move>) {
        let nodes = (0..world.nodes.len() as u32).map(NodeId);
        let mut free: Vec<_> = nodes
            .filter(|&node| self.players[node.index()].free_at <= world.now && world.is_running(node))
            .collect();
        self.dice.shuffle(&mut free);
        // The last free node waits for company, unless there is none to be had.
        let cast_min = if world.nodes.iter().filter(|node| node.up).count() == 1 { 1 } else { 2 };
        while free.len() >= cast_min
            && let Some(lead) = free.pop()
        {
            let acquaintance =
                self.players[lead.index()].last_peer.filter(|_| self.dice.chance(odds::ACQUAINTED, 1000));
            if let Some(place) = free.iter().position(|&node| Some(node) == acquaintance) {
                let last = free.len() - 1;
                free.swap(place, last);
            }
            let others = if self.dice.chance(odds::CROWDED, 1000) {
                2 + usize::from(self.dice.chance(1, 3))
            } else {
                1
            };
            let mut cast = free.split_off(free.len().saturating_sub(others));
            cast.push(lead);
            self.start_bout(cast, world, moves);
        }
    }
}

impl Strategy for Guided {
    fn on_send(&mut self, world: &World, flight: &Flight, cause: EventId, moves: &mut Vec<Move>) {
        if world.allowance.faults.is_empty() {
            return;
        }
        let (from, Some(to), kind) = (flight.datagram.from, flight.receiver, flight.datagram.label.kind)
        else {
            return;
        };
        self.make_room(world.nodes.len().max(to.index() + 1));
        self.players[from.index()].last_peer = Some(to);
        let kind = self.kinds.iter().position(|&seen| seen == kind).unwrap_or_else(|| {
            self.kinds.push(kind);
            self.kinds.len() - 1
        });
        let bout = match [from, to].map(|node| self.bout_of(node, world.now)) {
            [Some(one), Some(other)] if one == other => Some(one),
            [None, None] if !can_prompt(world) => Some(self.start_bout(vec![from, to], world, moves)),
            [Some(bout), _] if self.bouts[bout].temper.shunning => return moves.push(Move::Fate(Fate::Drop)),
            bouts => bouts.into_iter().flatten().find(|&bout| self.bouts[bout].temper.wide),
        };
        if let Some(bout) = bout {
            for node in [from, to].into_iter().filter(|node| self.bouts[bout].cast.contains(node)) {
                self.players[node.index()].idle_at = world.now + IDLE_AFTER;
            }
            self.tricks(bout, world, moves).on_send(Scene { id: flight.id, cause, from, to }, kind);
        }
    }

    fn after(&mut self, world: &World, handled: &Handled, moves: &mut Vec<Move>) {
        self.holds.after(world, handled, moves);
        let unsynced = world.nodes[handled.node.index()].disk.has_unsynced();
        if !unsynced && matches!(handled.input, InputKind::Datagram(_)) {
            return;
        }
        self.make_room(world.nodes.len());
        let mut bout = self.bout_of(handled.node, world.now);
        // A node that writes is worth restarting, even if it has nobody to talk to.
        if bout.is_none()
            && unsynced
            && !can_prompt(world)
            && world.allowance.faults.contains(Faults::RESTART)
        {
            bout = Some(self.start_bout(vec![handled.node], world, moves));
        }
        if let Some(bout) = bout {
            self.tricks(bout, world, moves).after(handled, unsynced);
        }
    }

    fn on_wake(&mut self, world: &World, moves: &mut Vec<Move>) {
        let until = self.ticks.next(world.now, moves);
        self.make_room(world.nodes.len());
        let is_idle = |node: NodeId| self.players[node.index()].idle_at <= world.now;
        self.outages.draw(world, until, |node| if is_idle(node) { &IDLE_GAPS } else { &BUSY_GAPS }, moves);
        if can_prompt(world) {
            self.deal(world, moves);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Unsealed;

    #[test]
    fn a_bout_is_forgotten_once_it_is_over_and_no_sooner() {
        let guided = || Guided::new(Dice::new(1, "bouts"));
        let mut world = World::new(EventId(0), Faults::all(), Box::new(guided()), Box::new(Unsealed(drop)));
        let (mut guided, mut ends) = (guided(), Vec::new());
        guided.players.resize(1000, Player::default());
        for node in (0..1000).map(NodeId) {
            world.set_time(world.now + millis(200));
            let bout = guided.start_bout(vec![node], &world, &mut Vec::new());
            ends.push((node, guided.bouts[bout].end));
            for &(node, end) in &ends {
                let cast = guided.bout_of(node, world.now).map(|bout| guided.bouts[bout].cast.clone());
                assert_eq!(cast, (world.now < end).then(|| vec![node]));
            }
        }
        assert!(guided.bouts.len() < 100);
    }
}
