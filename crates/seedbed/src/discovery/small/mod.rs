//! The small kit: a stock scenario and checks for any protocol by which nodes find each other.
//!
//! A node starts from a [`Start`], and gives an [`Answer`] to each [`Lookup`]: where it finds the target, or where all its
//! members are. [`Network`] supplies the rest, and judges the answers by what the simulator knows. The kit reads no
//! packet, so the transport does not matter. `docs/any-protocol.md` is the manual.

mod answers;
mod checks;
mod messages;
mod monitor;
mod network;
mod outage;
mod probes;
mod promises;
mod prompts;
mod spell;
mod truth;

pub use messages::{Answer, Lookup, Peer, Start};
pub use network::Network;
pub use promises::{Answers, Promises};
