//! Who a node will be, for scenarios that must know before they declare it.

use super::roster::Roster;
use seedbed_node::discovery::Identity;
use seedbed_sim::{Launch, NodeId, Sim};

/// The identity that a [`Kit`](super::Kit) gives this node in this run.
///
/// A classifier that holds both ends' secrets can derive their session keys, and read their messages.
pub fn identity_of<L: Launch>(sim: &Sim<L>, node: NodeId) -> Identity {
    Roster::new(sim.dice("identities")).identity(node)
}
