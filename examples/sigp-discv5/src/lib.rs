//! The [`discv5`] crate, unmodified and with its default settings, as a node for the discovery kit.
//!
//! [`seedbed_sigp`] is the adapter. The README lists the scenarios, and `docs/findings.md` lists the defects that
//! this has found.

use discv5::{Config, ConfigBuilder, ListenConfig};
use seedbed_sigp::Client;
use serde::{Deserialize, Serialize};

seedbed_sigp::release!(pub Current = discv5, enr);

/// The crate's default settings.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plain {
    /// How many times a request is sent. The crate calls this `request_retries`.
    pub sends: u8,
}

/// With the default for `sends` too.
pub const PLAIN: Plain = Plain { sends: 1 };

impl Client for Plain {
    type Release = Current;

    fn config() -> Config {
        ConfigBuilder::new(ListenConfig::default()).build()
    }

    fn adjust(&self, config: &mut Config) {
        config.request_retries = self.sends;
    }
}
