//! All that the history holds.

use std::net::SocketAddr;
use std::ops::{Index, IndexMut};
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use seedbed_format::NodeId;
use seedbed_node::discovery::{Digest, PeerTag, Profile};
use seedbed_node::{Kind, Label, VirtualTime};

use super::by_node::NodeMap;
use super::challenges::{Challenges, HandledHandshake};
use super::closest::Ids;
use super::disturbances::Disturbances;
use super::handshakes::Sessions;
use super::limits::Doubt;
use super::member::Member;
use super::versions::Records;

/// The datagram that a node is handling.
#[derive(Clone, Copy)]
pub(crate) struct Handling {
    pub from: NodeId,
    pub to: NodeId,
    pub source: SocketAddr,
    pub label: Label,
    pub sent_at: VirtualTime,
    /// Its digest, if it is a challenge.
    pub(super) challenge: Option<Digest>,
    /// What it answers, if it is a handshake.
    pub handshake: Option<HandledHandshake>,
}

/// A handshake on its way.
pub(super) struct Handshake {
    pub(super) sent_at: VirtualTime,
    /// Whether a datagram that its sender sent after it has arrived.
    pub(super) overtaken: bool,
}

/// The discovery nodes of a run and what has passed between them.
pub(crate) struct History {
    pub now: VirtualTime,
    /// The position in the event log of the latest event.
    pub position: u64,
    /// When the last fault is over. The calm tail begins once nodes have settled after it.
    pub faults_end: VirtualTime,
    /// The longest settling time of any member.
    pub settling: Duration,
    /// The shortest that any member waits for a reply or a handshake.
    pub(super) shortest_timeout: Duration,
    /// Whether any profile declares a defence, and whether a node that is not ours has booted.
    pub has_defences: bool,
    pub has_foreigners: bool,
    pub(super) doubt: Option<Doubt>,
    /// `None` while a node handles anything but a datagram.
    pub handling: Option<Handling>,
    /// The last forged datagram to arrive: when, at which node, whose it was, and its kind.
    pub(super) forgery: Option<(VirtualTime, NodeId, NodeId, Kind)>,
    /// The nodes that the latest node to answer has answered at that instant.
    pub(super) answered: (Option<(NodeId, VirtualTime)>, Vec<NodeId>),
    pub challenges: Challenges,
    pub disturbances: Disturbances,
    /// The owners of the records that the kit has made for nodes, which need not have booted.
    pub declared_tags: FxHashMap<PeerTag, NodeId>,
    pub(super) members: NodeMap<Option<Box<Member>>>,
    /// The owners of the records that nodes have published.
    pub(super) by_tag: FxHashMap<PeerTag, NodeId>,
    pub ids: Ids,
    pub(super) profiles: Vec<Rc<Profile>>,
    pub records: Records,
    /// The nodes that have booted at each address.
    pub(super) owners: FxHashMap<SocketAddr, FxHashSet<NodeId>>,
    pub(super) sessions: Sessions,
    /// When a tapped node first sent with each key.
    pub(super) keys_used_since: FxHashMap<Digest, VirtualTime>,
    /// The sender, receiver and time of each message whose key is older than its receiver's boot.
    pub(super) stale_sends: FxHashSet<(NodeId, NodeId, VirtualTime)>,
    /// The last handshake from one node to another, if either says that overtaking it can lose a request.
    pub(super) handshakes: FxHashMap<(NodeId, NodeId), Handshake>,
}

impl Index<NodeId> for History {
    type Output = Member;

    fn index(&self, node: NodeId) -> &Member {
        self.member(node).expect("only members are observed")
    }
}

impl IndexMut<NodeId> for History {
    fn index_mut(&mut self, node: NodeId) -> &mut Member {
        self.members.get_mut(node).as_mut().expect("only members are observed")
    }
}
