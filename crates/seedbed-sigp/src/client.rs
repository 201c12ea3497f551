//! What a team says about its client.

use std::marker::PhantomData;
use std::net::SocketAddr;

use seedbed::discovery::Identity;
use seedbed_discv5::Fields;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::release::Release;

/// An application of the `discv5` crate: its settings, its record and how it finds its bootnodes.
pub trait Client: Clone + PartialEq + Send + Serialize + DeserializeOwned + 'static {
    /// The name that [`release!`](crate::release) gave to the client's release of the crate.
    type Release: Release;

    /// Whether it is given only a multiaddr for each bootnode, and asks there for the record. That needs the crate's
    /// feature `libp2p`.
    const BOOTNODES_BY_MULTIADDR: bool = false;

    /// The settings that it ships with.
    ///
    /// Of `listen_config` only the families count, since a node listens on its own address and port. A node that has
    /// none of those families listens on the one that it has. `report_discovered_peers` is turned on, since those
    /// events are how the adapter follows the table. They change nothing else.
    fn config() -> <Self::Release as Release>::Config;

    /// Changes the settings, other than `listen_config`, that differ between runs or nodes.
    fn adjust(&self, _config: &mut <Self::Release as Release>::Config) {}

    /// The record with which each boot begins. Pass one that the client's own code has built to [`Fields::of`].
    fn record(own: Own<'_, Self::Release>) -> Fields {
        Fields::at(own.addresses)
    }
}

/// What a node knows of itself when it builds its record.
pub struct Own<'a, R> {
    /// Where it listens: one address for each of its families, with IPv4 first.
    pub addresses: &'a [SocketAddr],
    /// Its secp256k1 secret.
    pub secret: [u8; 32],
    release: PhantomData<R>,
}

impl<'a, R: Release> Own<'a, R> {
    pub(crate) fn new(identity: &Identity, addresses: &'a [SocketAddr]) -> Self {
        Own { addresses, secret: identity.secret, release: PhantomData }
    }

    /// Its `CombinedKey`.
    pub fn key(&self) -> R::Key {
        R::key(self.secret)
    }
}

/// The same client with no IP address in its record, so that it must learn one from its peers' votes.
///
/// Nobody can call it until then, so a network's bootnodes must be of another type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WithoutAddress<C>(pub C);

impl<C: Client> Client for WithoutAddress<C> {
    type Release = C::Release;
    const BOOTNODES_BY_MULTIADDR: bool = C::BOOTNODES_BY_MULTIADDR;

    fn config() -> <C::Release as Release>::Config {
        C::config()
    }

    fn adjust(&self, config: &mut <C::Release as Release>::Config) {
        self.0.adjust(config);
    }

    fn record(own: Own<'_, C::Release>) -> Fields {
        C::record(own).without_ips()
    }
}
