//! The nodes' side of a run: each node's code, and the disk and the TCP of its machine.
//!
//! The simulator reaches it only through [`nodes::Nodes`], whose calls carry [messages] of plain data. So the nodes
//! could be in another process. The model of Linux reaches it from the other side, through a [`port::Port`] during a turn.
//!
//! Like the simulator, it does no I/O of its own.

#![forbid(unsafe_code)]
#![deny(clippy::float_arithmetic, clippy::iter_over_hash_type)]
#![allow(missing_docs, reason = "only seedbed's own crates use this one, so a name may speak for itself")]

pub mod address;
pub mod boot;
pub mod busy;
pub mod bytes;
pub mod dice;
pub mod disk;
pub mod effects;
pub mod encoding;
pub mod fault_points;
pub mod halts;
mod local_nodes;
pub mod messages;
pub mod names;
pub mod nodes;
pub mod place;
pub mod points;
pub mod port;
pub mod prefetch;
pub mod process;
pub mod setup;
pub mod shards;
pub mod streams;
pub mod turn;
mod turn_port;
pub mod wire;

pub use local_nodes::LocalNodes;
