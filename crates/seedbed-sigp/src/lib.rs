//! Sigma Prime's `discv5` crate, unmodified and with a client's own settings, as a node for the discovery kit.
//!
//! Name the client's release of the crate with [`release!`], and give its `discv5::Config` as a [`Client`]. The adapter
//! works out from that what the stock checks may demand. It turns commands into calls and results into events, and
//! [`seedbed_discv5`] reads the rest from the node's datagrams. `docs/tutorial-discv5.md` has a whole example, and
//! `docs/discovery.md` is the manual.

#![forbid(unsafe_code)]

mod client;
mod node;
mod release;
mod request_log;
mod settings;
mod setup;
mod timers;

pub use client::{Client, Own, WithoutAddress};
pub use node::{Adapter, Sigp, nodes, upgrading};
pub use release::Release;
pub use request_log::REQUEST_LOG;
pub use seedbed_discv5::{Fields, bad_peers};
pub use setup::Setup;
pub use timers::Timers;

/// Lets a run's nodes share their secp256k1 arithmetic, which makes it several times faster and changes no log. Write
/// it once in the test target.
#[macro_export]
macro_rules! share {
    () => {
        $crate::internal::seedbed_secp256k1::share!();
    };
}

/// What the macros expand to.
#[doc(hidden)]
pub mod internal {
    pub use crate::release::{Call, Change, bound, call, decode, encode, encode_all, signature_of};
    pub use crate::settings::Settings;
    pub use {seedbed, seedbed_secp256k1, tokio};
}
