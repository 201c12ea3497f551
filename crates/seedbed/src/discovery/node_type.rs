//! The types of node that a stock network is made of.

use super::identities::identity_of;
use super::kit::Kit;
use super::shared::DiscoveryNode;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Identity, Record};
use seedbed_sim::NodeId;

type StartNode<L> = dyn Fn(&mut Kit<'_, L>, &[Record], VirtualTime) -> Option<NodeId>;

/// One type of node and how to configure it, for a network whose simulation is a `Sim<L>`.
pub struct NodeType<L: DiscoveryNode> {
    start: Box<StartNode<L>>,
    pub(super) role: Role,
    pub(super) has_upgrade: bool,
    /// Whether datagrams can wait in its sockets, so that it reads several at once.
    pub(super) has_sockets: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Ours,
    NotOurs,
    BadPeer,
}

impl<L: DiscoveryNode> NodeType<L> {
    /// Nodes of type `M`, each configured from its identity and its bootnodes.
    pub fn of<M: DiscoveryNode>(configure: impl Fn(Identity, Vec<Record>) -> M::Config + 'static) -> Self {
        NodeType {
            start: Box::new(move |kit, bootnodes, start| kit.background::<M>(&configure, bootnodes, start)),
            role: Role::Ours,
            has_upgrade: false,
            has_sockets: M::MAY_BLOCK,
        }
    }

    /// Nodes that begin as `Old`, and that the fault `upgrade` restarts as `New`, with their disks.
    ///
    /// A test or sweep is not green unless `New` has run, so add that fault to the network's `faults`.
    pub fn upgrading<Old: DiscoveryNode, New: DiscoveryNode>(
        old: impl Fn(Identity, Vec<Record>) -> Old::Config + 'static,
        new: impl Fn(Identity, Vec<Record>) -> New::Config + 'static,
    ) -> Self {
        let start = move |kit: &mut Kit<'_, L>, bootnodes: &[Record], start| {
            let node = kit.background::<Old>(&old, bootnodes, start)?;
            kit.offer_upgrade_as::<New>(node, new(identity_of(kit, node), bootnodes.into()));
            Some(node)
        };
        NodeType {
            start: Box::new(start),
            role: Role::Ours,
            has_upgrade: true,
            has_sockets: Old::MAY_BLOCK || New::MAY_BLOCK,
        }
    }

    /// The same nodes, [marked as not ours](seedbed_sim::Sim::mark_not_ours). They take their turn and get commands as
    /// before. The checks do not judge them, and do not blame our nodes for what they do.
    #[must_use]
    pub fn not_ours(self) -> Self {
        NodeType { role: Role::NotOurs, ..self }
    }

    /// The same nodes as the network's bad peers, which act on [`Context::misconduct`](seedbed_node::Context::misconduct).
    ///
    /// They are not ours, and take no turn. In a run whose shape has [`BAD_PEERS`](super::Traits::BAD_PEERS) they take
    /// the places of a few nodes.
    #[must_use]
    pub fn bad_peers(self) -> Self {
        NodeType { role: Role::BadPeer, ..self }
    }

    pub(super) fn declare(
        &self,
        kit: &mut Kit<'_, L>,
        bootnodes: &[Record],
        start: VirtualTime,
    ) -> Option<NodeId> {
        if self.role != Role::Ours {
            let node = kit.next_node();
            kit.mark_not_ours(node);
        }
        (self.start)(kit, bootnodes, start)
    }
}
