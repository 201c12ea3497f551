//! The machine's place in the network: its interfaces, addresses and routes. Nothing here knows of sockets.
//!
//! There are two interfaces: `lo`, and `eth0`, which has the node's addresses and the default routes.

pub(crate) mod interfaces;
mod ip;
pub(crate) mod requests;
mod routes;

pub(crate) use ip::Ip;
pub(crate) use routes::{Device, Network, Route};
