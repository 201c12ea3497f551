//! Connections between the processes of a cluster.
//!
//! Every connection is TLS 1.3 with a certificate on both sides, signed by the cluster's own authority.
//! A certificate names a [`Role`], the caller names a [`Service`], and a connection is handed to the
//! caller's code only if that role may use that service, and both sides have one [`ClusterIdentity`]. Messages
//! travel in frames of at most [`FRAME_BYTES_MAX`].

mod detour;
mod directory;
mod distance;
mod endpoint;
mod frame;
mod handshakes;
mod identity;
mod key_id;
mod leader;
mod membership;
mod paced;
mod revocation;
mod role;
mod route;

pub use endpoint::{Accepted, Caller, Endpoint, Listener, Reloader};
pub(crate) use frame::encoded_size;
pub use frame::{BEAT_INTERVAL, Connection, FRAME_BYTES_MAX, QUIET_AFTER, Receiver, Sender, WireError};
pub use identity::{ClusterIdentity, Disagreement};
pub use key_id::KeyId;
pub(crate) use leader::SLOW_ELECTION_WAIT;
pub use leader::{LeaderEvent, LeaderLink};
pub(crate) use membership::authority_name;
pub use membership::{Credentials, Membership};
pub use revocation::Revocation;
pub use role::{CoordinatorId, Role, Service};
pub use route::{LeaderStatus, SILENCE_MAX};
