//! The symmetric cryptography of discv5: header masking, message encryption and key derivation.
//!
//! Nearly every datagram is under another key than the last, so a library spends most of its time setting up.
//! Where the processor has AVX-512, `wide` does the same work in a fraction of the time. Both take constant time.

mod general;
mod ghash;
mod part;
mod rounds;
mod wide;

use archmage::{SimdToken, X64V4xToken};
use hkdf::Hkdf;
use sha2::Sha256;

use crate::curve::PublicKey;
use crate::id::Id;

/// An AES-128 key for one direction of a session.
pub type Key = [u8; 16];
/// An AES-GCM nonce.
pub type Nonce = [u8; 12];
/// The bytes that encryption adds to a message.
pub const TAG_LEN: usize = 16;

type Tag = [u8; TAG_LEN];

/// AES-CTR keyed by a recipient's id. It hides headers from casual inspection and is not secret.
pub struct Masking(Key);

impl Masking {
    /// The masking of packets sent to `recipient`.
    pub fn new(recipient: &Id) -> Self {
        Masking(recipient.0.as_chunks().0[0])
    }

    /// Masks or unmasks `header`.
    #[inline]
    pub fn apply(&self, iv: &[u8; 16], header: &mut [u8]) {
        match X64V4xToken::summon() {
            Some(proof) => wide::mask(proof, &self.0, iv, header),
            None => general::mask(&self.0, iv, header),
        }
    }
}

/// AES-GCM under one key.
pub struct Cipher(Key);

impl Cipher {
    /// The cipher of `key`.
    pub fn new(key: &Key) -> Self {
        Cipher(*key)
    }

    /// Encrypts `message` in place and returns its tag.
    #[inline]
    pub fn seal(&self, nonce: &Nonce, associated: &[u8], message: &mut [u8]) -> Tag {
        match X64V4xToken::summon() {
            Some(proof) => wide::seal(proof, &self.0, nonce, associated, message),
            None => general::seal(&self.0, nonce, associated, message),
        }
    }

    /// Decrypts `message` in place, and says whether `tag` is right. If not, `message` is of no use.
    #[inline]
    #[must_use]
    pub fn open(&self, nonce: &Nonce, associated: &[u8], message: &mut [u8], tag: &Tag) -> bool {
        match X64V4xToken::summon() {
            Some(proof) => wide::open(proof, &self.0, nonce, associated, message, tag),
            None => general::open(&self.0, nonce, associated, message, tag),
        }
    }
}

/// The keys that a handshake's initiator and recipient write with, in that order.
pub fn derive_keys(shared: &PublicKey, challenge_data: &[u8], initiator: &Id, recipient: &Id) -> [Key; 2] {
    let mut keys = [Key::default(); 2];
    Hkdf::<Sha256>::new(Some(challenge_data), shared)
        .expand_multi_info(
            &[b"discovery v5 key agreement", &initiator.0, &recipient.0],
            keys.as_flattened_mut(),
        )
        .expect("32 bytes is within the output limit of HKDF");
    keys
}
