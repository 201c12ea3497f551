//! Datagrams that a strategy keeps back until something happens to their pair of nodes.

use super::Move;
use crate::world::{Handled, InputKind, World};
use seedbed_format::schedule::{Arrival, Fate};
use seedbed_format::{EventId, Kind, NodeId, VirtualTime};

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
    /// At least 1, unless `after_boot`.
    pub count: u64,
}

#[derive(Default)]
pub(super) struct Holds {
    /// For each node, the holds that count its events, each with the time by which the world has ended it.
    /// One may outlast its datagram's wait, since releasing a datagram that is not held does nothing.
    by_node: Vec<Vec<(Hold, VirtualTime)>>,
    /// For each node, the union of its holds' [`bit`]s, so that most events need not read the list.
    peers: Vec<u64>,
}

fn bit(peer: NodeId) -> u64 {
    1 << (peer.0 % 64)
}

impl Holds {
    /// Starts a hold, and returns the fate that goes with it. `Fate::Arrive` holds the datagram
    /// itself and `Fate::Duplicate` a copy.
    pub fn add(&mut self, mut hold: Hold, fate: fn(Arrival) -> Fate, world: &World) -> Move {
        let fate = fate(Arrival::Behind { event: None, limit: world.allowance.longest });
        if matches!(fate, Fate::Duplicate(_)) {
            hold.datagram = World::copy_id(hold.datagram);
        }
        let count = self.by_node.len().max(hold.node.index() + 1);
        self.by_node.resize_with(count, Vec::new);
        self.peers.resize(count, 0);
        self.by_node[hold.node.index()].push((hold, world.now + world.allowance.longest));
        self.peers[hold.node.index()] |= bit(hold.peer);
        Move::Fate(fate)
    }

    /// Releases the holds for which this was the last awaited event.
    #[inline]
    pub fn after(&mut self, world: &World, handled: &Handled, moves: &mut Vec<Move>) {
        let Some(peers) = self.peers.get_mut(handled.node.index()) else { return };
        let (peer, kind) = match handled.input {
            InputKind::Datagram(slot) => {
                (Some(world.flights[slot].datagram.from), Some(world.flights[slot].datagram.label.kind))
            }
            InputKind::Timer(_, peer @ Some(_)) => (peer, None),
            InputKind::Boot => (None, None),
            _ => return,
        };
        if peer.is_some_and(|peer| *peers & bit(peer) == 0) {
            return;
        }
        let holds = &mut self.by_node[handled.node.index()];
        holds.retain_mut(|(hold, end)| {
            let counts = peer == Some(hold.peer)
                && match hold.awaited {
                    Awaited::Anything => true,
                    Awaited::Packet(awaited) => kind == Some(awaited),
                    Awaited::Timer => kind.is_none(),
                };
            hold.count -= u64::from(counts && !hold.after_boot);
            hold.after_boot &= !matches!(handled.input, InputKind::Boot);
            let over = hold.count == 0 && !hold.after_boot;
            if over {
                moves.push(Move::Release(hold.datagram));
            }
            !over && *end >= world.now
        });
        *peers = holds.iter().fold(0, |peers, (hold, _)| peers | bit(hold.peer));
    }
}
