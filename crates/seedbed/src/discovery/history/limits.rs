//! The state of one node's rate limits and bans.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};

use rustc_hash::{FxHashMap, FxHashSet};
use seedbed_format::NodeId;
use seedbed_node::discovery::{Bans, Quota};
use seedbed_node::{Kind, VirtualTime};

use super::disturbances::Latest;

/// A bucket of tokens, kept as the time at which it will be full again.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tokens(VirtualTime);

impl Tokens {
    /// Takes a token if there is one, and says whether there was.
    pub fn take(&mut self, quota: Option<Quota>, now: VirtualTime) -> bool {
        let Some(Quota { datagrams, every }) = quota else { return true };
        let Some(each) = every.checked_div(datagrams) else { return false };
        let full_at = self.0.max(now) + each;
        let has_token = full_at <= now + every;
        if has_token {
            self.0 = full_at;
        }
        has_token
    }

    /// Leaves it with no more tokens than the other has.
    pub(super) fn drain_to(&mut self, other: Tokens) {
        self.0 = self.0.max(other.0);
    }

    pub fn is_full(self, now: VirtualTime) -> bool {
        self.0 <= now
    }

    /// Like [`take`](Self::take), but a refusal empties the bucket, since the fuller one that it stands for may have given a token.
    pub(super) fn take_or_empty(&mut self, quota: Option<Quota>, now: VirtualTime) -> bool {
        let has_token = self.take(quota, now);
        if let Some(quota) = quota.filter(|_| !has_token) {
            self.0 = now + quota.every;
        }
        has_token
    }
}

/// When a source may first have been banned, and until when on the node's unpaused clock.
#[derive(Clone, Copy, Default)]
pub(super) struct Ban(pub(super) Option<(VirtualTime, VirtualTime)>);

impl Ban {
    pub(super) fn extend(&mut self, bans: Option<Bans>, now: VirtualTime, unpaused: VirtualTime) {
        if let Some(until) = bans.map(|bans| unpaused + bans.at_most) {
            self.0.get_or_insert((now, until)).1 = until;
        }
    }

    pub(super) fn lasts(self, unpaused: VirtualTime) -> bool {
        self.0.is_some_and(|(_, until)| unpaused <= until)
    }
}

#[derive(Default)]
pub(super) struct Source {
    pub(super) tokens: Tokens,
    pub(super) ban: Ban,
}

#[derive(Default)]
pub(super) struct Address {
    pub(super) source: Source,
    /// The nodes of ours that have sent from it, and how many datagrams may each have had another id.
    pub(super) senders: FxHashSet<NodeId>,
    pub(super) unknown_ids: usize,
}

/// What one boot of a node may have counted.
#[derive(Default)]
pub(crate) struct Intake {
    pub(super) total: Tokens,
    pub(super) by_ip: FxHashMap<IpAddr, Address>,
    pub(super) by_peer: FxHashMap<NodeId, Source>,
    /// The datagrams that it may have yet to read, oldest first, and when each arrived.
    pub(super) unread: VecDeque<(VirtualTime, Arrival)>,
}

/// A datagram that reaches a member, from any node.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub from: NodeId,
    pub to: NodeId,
    pub source: SocketAddr,
    pub kind: Kind,
    pub is_forged: bool,
}

/// The latest datagram, if it may be dropped, and how things stood before it.
pub(super) struct Doubt {
    pub(super) arrival: Arrival,
    pub(super) at: VirtualTime,
    pub(super) bans: [Ban; 2],
    pub(super) limited: Latest,
}
