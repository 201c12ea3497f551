//! Who each declared node is, whether or not the schedule leaves it out.
//!
//! An identity depends only on the seed and the node's id, so it survives shrinking. Keys and records cost real
//! cryptography, and are made only when something asks for them.

use super::history::NodeMap;
use seedbed_node::discovery::{DiscoveryConfig, Identity, PAYLOAD_LIMIT, Record};
use seedbed_sim::{Dice, Launch, NodeId, Sim};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// Makes a node's first record, from its address and any second one.
pub(super) type Signer = fn(&Identity, SocketAddr, Option<SocketAddr>) -> Record;

/// The [`Signer`] of one type of node.
pub(super) fn sign<C: DiscoveryConfig>(
    identity: &Identity,
    addr: SocketAddr,
    second: Option<SocketAddr>,
) -> Record {
    match second {
        Some(v6) => C::first_dual_record(identity, addr, v6),
        None => C::first_record(identity, addr),
    }
}

struct Declared {
    signer: Signer,
    first_addr: SocketAddr,
    second_addr: Option<SocketAddr>,
    first_record: Option<Record>,
}

/// The identities that a [`Kit`](super::Kit) gives the nodes of one run. It can be part of a node's configuration.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Identities {
    seed: u64,
}

impl Identities {
    /// Those of this run.
    pub fn of<L: Launch>(sim: &Sim<L>) -> Identities {
        Identities { seed: sim.seed() }
    }

    /// The identity of a node, whether or not it is declared yet.
    pub fn identity(self, node: NodeId) -> Identity {
        identity(Dice::new(self.seed, "identities").fork(node.0.into()))
    }
}

/// The nodes that have been declared.
pub(super) struct Roster {
    pub identities: Identities,
    declared: NodeMap<Option<Declared>>,
}

/// A random identity. One in four has a padded record, so that replies split in different places.
pub(super) fn identity(mut dice: Dice) -> Identity {
    let secret = dice.bytes();
    let padding = if dice.chance(1, 4) { dice.below(PAYLOAD_LIMIT as u64 + 1) } else { 0 };
    Identity { secret, payload: vec![0; padding as usize] }
}

/// The identity that a [`Kit`](super::Kit) gives this node in this run, whether or not it is declared yet.
///
/// A classifier that holds both ends' secrets can derive their session keys, and read their messages.
pub fn identity_of<L: Launch>(sim: &Sim<L>, node: NodeId) -> Identity {
    Identities::of(sim).identity(node)
}

impl Roster {
    pub fn new<L: Launch>(sim: &Sim<L>) -> Roster {
        Roster { identities: Identities::of(sim), declared: NodeMap::default() }
    }

    pub fn declare_identity(
        &mut self,
        node: NodeId,
        first_addr: SocketAddr,
        second_addr: Option<SocketAddr>,
        signer: Signer,
    ) {
        *self.declared.get_mut(node) = Some(Declared { signer, first_addr, second_addr, first_record: None });
    }

    /// The oldest record that the node can have, or `None` if it is not a discovery node.
    pub fn first_record(&mut self, node: NodeId) -> Option<Record> {
        self.declared.get(node)?.as_ref()?;
        let identity = self.identities.identity(node);
        let declared = self.declared.get_mut(node).as_mut()?;
        let record = declared
            .first_record
            .get_or_insert_with(|| (declared.signer)(&identity, declared.first_addr, declared.second_addr));
        Some(record.clone())
    }
}
