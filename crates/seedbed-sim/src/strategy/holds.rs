//! Datagrams that a strategy keeps back until something happens to their pair of nodes.

use super::interface::Move;
use super::view::{HandledEvent, HandledInput, RunView, copy_id};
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

impl Hold {
    fn is_over(&self) -> bool {
        self.count == 0 && !self.after_boot
    }
}

#[derive(Default)]
pub(super) struct Holds {
    by_node: Vec<NodeHolds>,
}

/// The holds that count one node's events.
#[derive(Default)]
struct NodeHolds {
    /// The [`bit`] of each one's peer, so that most events need not read the lists.
    bits: u128,
    /// Each one's peer, so that an event reads only the holds that it counts for.
    peers: Vec<NodeId>,
    /// Each with the time at which it expires. A hold may stay here after its datagram has arrived, which is harmless, since
    /// releasing such a datagram does nothing.
    list: Vec<(Hold, VirtualTime)>,
}

fn bit(peer: NodeId) -> u128 {
    1 << (peer.0 % u128::BITS)
}

/// Stands in [`NodeHolds::peers`] for a hold that is over.
const NOBODY: NodeId = NodeId(u32::MAX);

impl Holds {
    /// Starts a hold, and returns the fate that goes with it. `Fate::Arrive` holds the datagram
    /// itself and `Fate::Duplicate` a copy.
    pub fn add(&mut self, mut hold: Hold, fate: fn(Arrival) -> Fate, view: &dyn RunView) -> Move {
        let fate = fate(Arrival::Behind { event: None, limit: view.longest_fault() });
        if matches!(fate, Fate::Duplicate(_)) {
            hold.datagram = copy_id(hold.datagram);
        }
        let count = self.by_node.len().max(hold.node.index() + 1);
        self.by_node.resize_with(count, NodeHolds::default);
        let NodeHolds { bits, peers, list } = &mut self.by_node[hold.node.index()];
        if list.len() == list.capacity() {
            list.retain(|&(hold, end)| !hold.is_over() && end >= view.now());
            list.reserve(list.len() / 2);
            peers.clear();
            peers.extend(list.iter().map(|(hold, _)| hold.peer));
        }
        *bits |= bit(hold.peer);
        peers.push(hold.peer);
        list.push((hold, view.now() + view.longest_fault()));
        Move::Fate(fate)
    }

    /// Releases the holds for which this was the last awaited event.
    pub fn after_event(&mut self, event: &HandledEvent, view: &dyn RunView, moves: &mut Vec<Move>) {
        let Some(NodeHolds { bits, peers, list }) = self.by_node.get_mut(event.node.index()) else { return };
        let (peer, kind) = match event.input {
            HandledInput::Datagram { from, label } => (Some(from), Some(label.kind)),
            HandledInput::Timer { peer: Some(peer) } => (Some(peer), None),
            HandledInput::Boot => (None, None),
            _ => return,
        };
        if peer.is_some_and(|peer| *bits & bit(peer) == 0) {
            return;
        }
        *bits = 0;
        for (its_peer, (hold, end)) in peers.iter_mut().zip(list).filter(|(peer, _)| **peer != NOBODY) {
            if peer.is_some_and(|peer| peer != *its_peer) {
                *bits |= bit(*its_peer);
                continue;
            }
            let counts = peer == Some(hold.peer)
                && match hold.awaited {
                    Awaited::Anything => true,
                    Awaited::Packet(awaited) => kind == Some(awaited),
                    Awaited::Timer => kind.is_none(),
                };
            hold.count -= u64::from(counts && !hold.after_boot);
            hold.after_boot &= event.input != HandledInput::Boot;
            if hold.is_over() {
                moves.push(Move::Release(hold.datagram));
            }
            if hold.is_over() || *end < view.now() {
                *its_peer = NOBODY;
            } else {
                *bits |= bit(hold.peer);
            }
        }
    }
}
