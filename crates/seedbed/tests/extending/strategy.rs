//! A `Strategy` of one's own, which aims at bugs that need an old datagram to arrive again after a newer one.

use crate::monitor::AppliedOnce;
use crate::node::{Config, Peer, SendTo};
use crate::prompter::Sentences;
use seedbed::prelude::*;
use seedbed::strategy::{Arrival, Fate, HandledEvent, Move, Outgoing, RunView};
use seedbed::{Dice, EventId, Strategy};
use std::collections::HashMap;

/// Copies one datagram in four, and holds the copy until the next datagram on its link has been handled.
struct StaleCopies {
    dice: Dice,
    /// For each link, the held copy that waits for the next send.
    held: HashMap<(NodeId, NodeId), EventId>,
    /// For a datagram in flight, the copy that its delivery releases.
    releases: HashMap<EventId, EventId>,
}

impl Strategy for StaleCopies {
    fn on_send(&mut self, datagram: &Outgoing, view: &dyn RunView, moves: &mut Vec<Move>) {
        let link = (datagram.from, datagram.to);
        if let Some(copy) = self.held.remove(&link) {
            self.releases.insert(datagram.id, copy);
        } else if self.dice.chance(1, 4) {
            self.held.insert(link, datagram.copy_id());
            let until_released = Arrival::Behind { event: None, limit: view.longest_fault() };
            moves.push(Move::Fate(Fate::Duplicate(until_released)));
        }
    }

    fn after_event(&mut self, event: &HandledEvent, _: &dyn RunView, moves: &mut Vec<Move>) {
        moves.extend(self.releases.remove(&event.id).map(Move::Release));
    }
}

#[seedbed::strategy]
fn stale_copies(dice: Dice) -> impl Strategy {
    StaleCopies { dice, held: HashMap::new(), releases: HashMap::new() }
}

#[seedbed::test(faults = [duplicate], strategy = stale_copies, params(forgetful = true), fails = "applied-once")]
fn three_pairs_talk(sim: &mut Sim<Peer>) -> Outcome {
    let config = Config { forgetful: sim.param("forgetful")? };
    sim.monitor(AppliedOnce::default());
    sim.wording(Sentences);
    let nodes: Vec<NodeId> = (0..6).map(|number| sim.start(&format!("n{number}"), config)).collect();
    for _ in 0..20 {
        for pair in nodes.chunks(2) {
            sim.command(pair[0], SendTo(sim.view().address(pair[1])));
        }
        sim.run_for(millis(10))?;
    }
    sim.run_for(secs(3))
}
