//! Every node's secret, so that a classifier can derive session keys.
//!
//! A handshake's keys come from the initiator's ephemeral secret, which never leaves the crate, or from the
//! recipient's node key. So to read its own sessions, an initiator needs its peers' keys.

use seedbed::discovery::{Identity, Record, identity_of};
use seedbed::{Launch, NodeId, Sim};
use seedbed_discv5::curve::KeyPair;
use seedbed_discv5::id::Id;
use serde::{Deserialize, Serialize};

use crate::Config;

/// The ids and secrets of a run's nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keyring(Vec<([u8; 32], [u8; 32])>);

impl Keyring {
    /// Those of the first `nodes` nodes that the kit will start or declare.
    pub fn of<L: Launch>(sim: &Sim<L>, nodes: u32) -> Keyring {
        let secrets = (0..nodes).map(|node| identity_of(sim, NodeId(node)).secret);
        Keyring(secrets.map(|secret| (KeyPair::new(secret).id().0, secret)).collect())
    }

    /// What the kit needs to configure nodes that send each request `sends` times.
    pub fn nodes(self, sends: u8) -> impl Fn(Identity, Vec<Record>) -> Config + Clone {
        move |identity, bootnodes| Config { identity, bootnodes, sends, keyring: self.clone() }
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = Id> {
        self.0.iter().map(|&(id, _)| Id(id))
    }

    pub(crate) fn key_of(&self, node: Id) -> Option<KeyPair> {
        self.0.iter().find(|(id, _)| *id == node.0).map(|&(_, secret)| KeyPair::new(secret))
    }
}
