//! Every node's secret, from which a tap derives session keys.

use std::net::SocketAddr;

use seedbed::discovery::Identities;
use seedbed::{Launch, NodeId, Place, Sim, notebook};
use serde::{Deserialize, Serialize};

use crate::bad_peer;
use crate::curve::KeyPair;
use crate::id::Id;

/// The ids and secrets of a run's nodes. Put it in each node's configuration.
///
/// A session's keys can be derived from the initiator's ephemeral secret, which never leaves the implementation, or
/// from the recipient's node key. So the tap of an initiator needs the keys of its peers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keyring {
    /// The source of the nodes' secrets, if these are the kit's.
    identities: Option<Identities>,
    /// How many of its first nodes are on the keyring.
    first: u32,
    /// Those that follow them.
    entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    id: [u8; 32],
    secret: [u8; 32],
}

impl Keyring {
    /// The keyring of the nodes that the discovery kit starts or declares in this run. The run's first
    /// `nodes` nodes are on it at once, and any other when a datagram first goes to an address that [names](Place::likely_owner) it.
    pub fn of<L: Launch>(sim: &Sim<L>, nodes: u32) -> Keyring {
        Keyring { identities: Some(Identities::of(sim)), first: nodes, entries: Vec::new() }
    }

    fn secret_at(&self, place: u32) -> Option<[u8; 32]> {
        match place.checked_sub(self.first) {
            Some(later) => Some(self.entries.get(later as usize)?.secret),
            None => Some(self.identities?.identity(NodeId(place)).secret),
        }
    }

    fn id_at(&self, place: u32) -> Option<Id> {
        match place.checked_sub(self.first) {
            Some(later) => Some(Id(self.entries.get(later as usize)?.id)),
            None => notebook::recall(place.into(), &|| Some(Entry::new(self.secret_at(place)?).id)).map(Id),
        }
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = Id> {
        (0..).map_while(|place| self.id_at(place))
    }

    /// A guess at who has this address.
    pub(super) fn likely_owner(&self, address: SocketAddr) -> Option<Id> {
        self.id_at(Place::likely_owner(address.ip())?.0)
    }

    /// Adds the node that an address names, and returns its id, if `accepts` takes that.
    pub(super) fn add_owner_if(
        &mut self,
        address: SocketAddr,
        accepts: impl FnOnce(Id) -> bool,
    ) -> Option<Id> {
        let entry = Entry::new(self.identities?.identity(Place::likely_owner(address.ip())?).secret);
        accepts(Id(entry.id)).then_some(Id(entry.id)).inspect(|_| self.entries.push(entry))
    }

    /// The same for an identity that a bad peer at this address has made up.
    pub(super) fn add_invented_if(
        &mut self,
        address: SocketAddr,
        mut accepts: impl FnMut(Id) -> bool,
    ) -> Option<Id> {
        let mut invented = bad_peer::invented(address).map(|(secret, _)| Entry::new(secret));
        let entry = invented.find(|entry| accepts(Id(entry.id)))?;
        self.entries.push(entry);
        Some(Id(entry.id))
    }

    /// The key of a node, which is probably the one at this address.
    pub(super) fn key_of(&self, node: Id, address: SocketAddr) -> Option<KeyPair> {
        let likely = Place::likely_owner(address.ip()).map(|owner| owner.0);
        let mut places = likely.into_iter().chain(0..self.first + self.entries.len() as u32);
        self.secret_at(places.find(|&place| self.id_at(place) == Some(node))?).map(KeyPair::new)
    }
}

impl Entry {
    fn new(secret: [u8; 32]) -> Entry {
        Entry { id: KeyPair::new(secret).id().0, secret }
    }
}

impl FromIterator<[u8; 32]> for Keyring {
    fn from_iter<I: IntoIterator<Item = [u8; 32]>>(secrets: I) -> Keyring {
        Keyring { entries: secrets.into_iter().map(Entry::new).collect(), identities: None, first: 0 }
    }
}
