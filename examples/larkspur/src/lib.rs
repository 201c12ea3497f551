//! Larkspur: a discv5 5.1 node, with defects that can be switched on.
//!
//! [`Larkspur`] is a [`seedbed_node::Node`], so the same code runs under the simulator and on real UDP.
//! `docs/larkspur.md` states its policy wherever the specification is silent, and lists the [`Defect`]s.

pub mod cipher;
pub mod curve;
pub mod id;
pub mod wire;

mod bucket;
mod challenge;
mod config;
mod defect;
mod exposed;
mod known;
mod lookup;
mod node;
mod outgoing;
mod own_record;
mod parts;
mod report;
mod scratch;
mod session;
mod sessions;
mod shared;
mod table;

pub use config::Config;
pub use defect::{Defect, Defects, UnknownDefect};
pub use node::Larkspur;
