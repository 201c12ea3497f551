//! What the node shares with one peer at one address: the keys of their last two handshakes.
//!
//! Two are kept because handshakes can cross, and each side then finishes with the other's. Requests go under
//! the newer keys; a peer that lacks them sends a challenge, which repairs the session.

use std::net::{IpAddr, SocketAddr};

use seedbed_node::discovery::RequestId;

use crate::cipher::{Key, Nonce};
use crate::id::Id;
use crate::wire::packet::Packet;
use crate::{Defect, Defects};

/// A node at an address. The same node at another address must shake hands again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Peer {
    pub id: Id,
    pub addr: SocketAddr,
}

/// An address as one word, for quick searches. IPv6 addresses can share one.
#[inline]
pub fn address_bits(addr: SocketAddr) -> u64 {
    let ip = match addr.ip() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64 ^ ip.to_bits() as u64,
    };
    ip.rotate_left(16) ^ u64::from(addr.port())
}

/// Which end of a handshake this node was.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Initiator,
    Recipient,
}

/// The outcome of one handshake.
#[derive(Clone)]
pub struct Keys {
    pub write: Key,
    pub read: Key,
    /// The last nonce used: a count, then bytes of the challenge that tell it from other sessions' nonces.
    pub nonce: Nonce,
    /// Whether the peer is known to hold these keys.
    confirmed: bool,
}

impl Keys {
    pub fn new(role: Role, [initiator, recipient]: [Key; 2], id_nonce: &[u8; 16]) -> Self {
        let (write, read) =
            if role == Role::Initiator { (initiator, recipient) } else { (recipient, initiator) };
        let mut nonce = Nonce::default();
        nonce[6..].copy_from_slice(&id_nonce[..6]);
        Keys { write, read, nonce, confirmed: role == Role::Recipient }
    }

    /// A nonce that these keys have never used.
    pub fn next_nonce(&mut self) -> Nonce {
        // Written as a whole word, since it is read back at once.
        let start = self.nonce.first_chunk_mut().expect("a nonce has 12 bytes");
        *start = u64::from_be_bytes(*start).wrapping_add(1 << 16).to_be_bytes();
        self.nonce
    }
}

#[derive(Default)]
pub struct Session {
    pub current: Option<Keys>,
    /// Boxed, since most sessions have had one handshake.
    previous: Option<Box<Keys>>,
    /// The request that has sent an opener. Others wait for its handshake.
    pub opening: Option<RequestId>,
    /// Whether the peer's last packet could not be read, so that it may be writing under keys that we lack.
    pub out_of_step: bool,
    /// How many handshakes there have been.
    pub handshakes: u32,
}

impl Session {
    /// Takes on the keys of a handshake.
    pub fn install(&mut self, keys: Keys, defects: Defects) {
        let replaced = self.current.replace(keys);
        if !defects.has(Defect::CrossedHandshakeKeys) {
            self.previous = replaced.map(Box::new);
        }
        (self.opening, self.out_of_step) = (None, false);
        self.handshakes = self.handshakes.wrapping_add(1);
    }

    /// Decrypts a packet into `message`, and returns the key that did it.
    pub fn open(&mut self, packet: &Packet, message: &mut Vec<u8>) -> Option<Key> {
        let mut held = self.current.iter_mut().chain(self.previous.as_deref_mut());
        let keys = held.find(|keys| packet.open(&keys.read, message));
        self.out_of_step = keys.is_none();
        let keys = keys?;
        keys.confirmed = true;
        Some(keys.read)
    }

    /// Whether we answered a challenge and have not yet heard that the answer was accepted.
    pub fn is_unconfirmed(&self) -> bool {
        self.current.as_ref().is_some_and(|keys| !keys.confirmed)
    }

    /// The keys to answer under. An answer cannot be challenged and sent again, so the peer must hold them.
    pub fn answering_keys(&mut self) -> Option<&mut Keys> {
        self.current.iter_mut().chain(self.previous.as_deref_mut()).find(|keys| keys.confirmed)
    }
}
