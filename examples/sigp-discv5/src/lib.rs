//! The [`discv5`] crate, unmodified, as a node for the discovery kit.
//!
//! [`Sigp`] is the application around the crate: it turns commands into calls and results into events. What the
//! crate's API does not show is read from its datagrams by [`seedbed_discv5`]. `docs/sigp-discv5.md` is the manual, and
//! `docs/findings.md` lists the defects that this has found.

// `node.rs` is also compiled against older releases, in a package that knows this one by name.
extern crate self as sigp_discv5;

mod config;
mod node;
mod request_log;

pub use config::{Config, JOIN_INTERVAL, JOIN_PEERS};
pub use node::Sigp;
pub use request_log::REQUEST_LOG;

/// What differs between releases.
mod release {
    pub use {discv5, enr};

    pub fn talk_target(record: discv5::Enr) -> discv5::NodeContact {
        discv5::NodeContact::try_from_enr(record, discv5::IpMode::Ip4)
            .expect("the kit's records give an address")
    }
}
