//! What it takes to test a discv5 implementation with seedbed.
//!
//! With the feature `adapter`, a `Reporter` connects an unmodified implementation to the discovery kit. Its `Tap`
//! decrypts the node's traffic, and reports what the implementation's API does not show. `docs/discovery.md` is the
//! manual.
//!
//! The modules are the wire format of discv5 5.1: packets, the messages inside them, node records and session keys.
//! This codec keeps no state. Its decoders accept any bytes and never panic.
//!
//! ```
//! use seedbed_discv5::id::Id;
//! use seedbed_discv5::message::{Body, Message};
//! use seedbed_discv5::packet::{Auth, Header, Packet};
//!
//! let (source, recipient, key) = (Id([1; 32]), Id([2; 32]), [3; 16]);
//! let header = Header { iv: [4; 16], nonce: [5; 12], auth: Auth::Message { source } };
//! let ping = Message { request_id: b"1", body: Body::Ping { seq: 7 } };
//! let datagram = Packet::encrypt(header, &key, &ping).encode(&recipient);
//!
//! let plaintext = Packet::decode(&datagram, &recipient)?.decrypt(&key).expect("the key is right");
//! assert_eq!(Message::decode(&plaintext)?, ping);
//! # Ok::<(), seedbed_discv5::Malformed>(())
//! ```

#![forbid(unsafe_code)]

#[cfg(feature = "adapter")]
mod adapter;
mod bad_peer;
pub mod cipher;
pub mod curve;
pub mod id;
mod malformed;
pub mod message;
pub mod packet;
pub mod record;
mod rlp;
#[cfg(feature = "adapter")]
mod tap;

pub use bad_peer::{BadPeer, BadPeerConfig};
pub use malformed::Malformed;
#[cfg(feature = "adapter")]
pub use {
    adapter::{
        Fields, LoggedRequest, Onlooker, Reporter, RequestLog, TableReporter, first_record,
        provisional_record,
    },
    tap::{Keyring, Tap},
};

/// The [`BadPeer`]s of the stock scenario. Add this to the types that it runs.
#[cfg(feature = "adapter")]
pub fn bad_peers<L: seedbed::discovery::DiscoveryNode>() -> seedbed::discovery::NodeType<L> {
    seedbed::discovery::NodeType::of::<BadPeer>(BadPeerConfig::new).bad_peers()
}
