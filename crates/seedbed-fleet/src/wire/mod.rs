//! Connections between the processes of a cluster.
//!
//! Every connection is TLS 1.3 with a certificate on both sides, signed by the cluster's own authority.
//! A certificate names a [`Role`], the caller names a [`Service`], and a connection is handed to the
//! caller's code only if that role may use that service, and both sides have one [`ClusterIdentity`]. Messages
//! travel in frames of at most [`FRAME_BYTES_MAX`].

mod endpoint;
mod frame;
mod identity;
mod leader;
mod role;

pub use endpoint::{Accepted, Endpoint, Listener};
pub(crate) use frame::encoded_size;
pub use frame::{Connection, FRAME_BYTES_MAX, Receiver, Sender};
pub use identity::{ClusterIdentity, Disagreement};
pub use leader::{LeaderEvent, LeaderLink, SILENCE_MAX, Standing};
pub use role::{CoordinatorId, Role, Service};

/// Why a connection could not be made or used. The connection is useless afterwards.
#[derive(Debug, thiserror::Error)]
pub enum WireError {
    /// The socket or the TLS handshake failed.
    #[error("{0}")]
    Io(#[from] std::io::Error),
    /// The other side hung up.
    #[error("the connection was closed")]
    Closed,
    /// The other side sent nothing for too long.
    #[error("no answer for {0:?}")]
    Silent(std::time::Duration),
    /// A message is larger than a frame may be.
    #[error("a message of {0} bytes exceeds the limit of {FRAME_BYTES_MAX}")]
    TooLarge(usize),
    /// A frame did not hold the expected message.
    #[error("unreadable message: {0}")]
    Malformed(#[from] seedbed_format::encoding::Malformed),
    /// The certificates are unusable, or do not allow what was asked.
    #[error("{0}")]
    Untrusted(String),
    /// The other side has another idea of the cluster.
    #[error(transparent)]
    Disagreement(#[from] Disagreement),
}
