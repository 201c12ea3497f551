//! When each pair of nodes last talked, and when a fault last touched their datagrams.

use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use std::time::Duration;

/// Both directions between two nodes.
#[derive(Clone, Copy, Default)]
pub(super) struct Link {
    /// The last send or fault.
    used_at: Option<Moment>,
    /// The turn in which the present spell of traffic began.
    busy_since_turn: u32,
    /// The last fault other than a loss.
    faulted_at: Option<Moment>,
    /// The last two losses, the latest first.
    lost_at: [Option<Moment>; 2],
}

/// A time plus one nanosecond, so that an absent one takes no extra room: a storm has 100,000 links.
type Moment = std::num::NonZeroU64;

fn moment(time: VirtualTime) -> Option<Moment> {
    Some(Moment::MIN.saturating_add(time.0))
}

impl Link {
    /// Whether the faults from `start` on were more than this many losses, at most one.
    pub fn faulted_since(&self, start: VirtualTime, losses_survived: usize) -> bool {
        self.faulted_at.max(self.lost_at[losses_survived]) >= moment(start)
    }

    /// Whether the latest spell of traffic had begun before this turn.
    pub fn was_busy_before(&self, turn: u32) -> bool {
        self.used_at.is_some() && self.busy_since_turn < turn
    }
}

/// Every link that has carried a datagram.
#[derive(Default)]
pub(super) struct Links {
    links: FxHashMap<(NodeId, NodeId), Link>,
    turn: u32,
}

impl Links {
    pub fn get(&self, one: NodeId, other: NodeId) -> Link {
        self.links.get(&(one.min(other), one.max(other))).copied().unwrap_or_default()
    }

    fn get_mut(&mut self, one: NodeId, other: NodeId) -> &mut Link {
        self.links.entry((one.min(other), one.max(other))).or_default()
    }

    /// Marks a point in the order of events.
    pub fn next_turn(&mut self) -> u32 {
        self.turn += 1;
        self.turn
    }

    /// Notes a send. One that follows a silence longer than `gap` begins a new spell of traffic.
    pub fn carry(&mut self, from: NodeId, to: NodeId, now: VirtualTime, gap: Duration) {
        let turn = self.turn;
        let link = self.get_mut(from, to);
        if link.used_at < moment(now - gap) {
            link.busy_since_turn = turn;
        }
        link.used_at = moment(now);
    }

    pub fn disturb(&mut self, from: NodeId, to: NodeId, lost: bool, now: VirtualTime) {
        let link = self.get_mut(from, to);
        link.used_at = moment(now);
        if lost {
            link.lost_at = [moment(now), link.lost_at[0]];
        } else {
            link.faulted_at = moment(now);
        }
    }
}
