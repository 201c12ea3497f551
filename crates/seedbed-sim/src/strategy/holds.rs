//! Datagrams that a strategy keeps back until something happens to their pair of nodes.

use super::Move;
use crate::world::{Cue, Handled, World};
use seedbed_format::schedule::{Arrival, Fate};
use seedbed_format::{EventId, Kind, NodeId};

/// The sort of event that a hold counts.
#[derive(Clone, Copy)]
pub(super) enum Awaited {
    /// A datagram from the peer, or a timer that waited for it.
    Anything,
    Packet(Kind),
    Timer,
}

#[derive(Clone, Copy)]
pub(super) struct Hold {
    pub datagram: EventId,
    /// The node whose events are counted.
    pub node: NodeId,
    pub peer: NodeId,
    /// Whether counting starts only once the node has booted again.
    pub after_boot: bool,
    pub awaited: Awaited,
    pub count: u64,
}

/// For each node, the holds that count its events.
#[derive(Default)]
pub(super) struct Holds(Vec<Vec<Hold>>);

impl Holds {
    /// Starts a hold, and returns the fate that goes with it. `Fate::Arrive` holds the datagram
    /// itself and `Fate::Duplicate` a copy.
    pub fn add(&mut self, mut hold: Hold, fate: fn(Arrival) -> Fate, world: &World) -> Move {
        let fate = fate(Arrival::Behind { event: None, limit: world.allowance.longest });
        if matches!(fate, Fate::Duplicate(_)) {
            hold.datagram = World::copy_id(hold.datagram);
        }
        self.0.resize_with(world.nodes.len(), Vec::new);
        self.0[hold.node.index()].push(hold);
        Move::Fate(fate)
    }

    /// Releases the holds for which this was the last awaited event.
    pub fn after(&mut self, world: &World, handled: &Handled<'_>, moves: &mut Vec<Move>) {
        let Some(holds) = self.0.get_mut(handled.node.index()) else { return };
        holds.retain_mut(|hold| {
            let counts = match (handled.cue, hold.awaited) {
                (Cue::Datagram(slot), Awaited::Anything) => world.flights[slot].datagram.from == hold.peer,
                (Cue::Datagram(slot), Awaited::Packet(kind)) => {
                    let datagram = &world.flights[slot].datagram;
                    datagram.from == hold.peer && datagram.label.kind == kind
                }
                (Cue::Timer(_, peer), Awaited::Anything | Awaited::Timer) => peer == Some(hold.peer),
                _ => false,
            };
            hold.count -= u64::from(counts && !hold.after_boot);
            hold.after_boot &= !matches!(handled.cue, Cue::Boot);
            let over = hold.count == 0 && !hold.after_boot;
            if over {
                moves.push(Move::Release(hold.datagram));
            }
            !over && world.network.is_held(hold.datagram)
        });
    }
}
