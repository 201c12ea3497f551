//! The symmetric cryptography of discv5: header masking, message encryption and key derivation.
//!
//! Nearly every datagram is under another key than the last, and a library spends most of its time on what does not
//! depend on the length. So where the processor has the instructions, this module uses them itself. Either way takes
//! constant time, and neither allocates.

mod counter;
mod general;
mod ghash;
mod part;
mod rounds;
mod wide;

use archmage::{SimdToken, X64V4xToken};
use hkdf::Hkdf;
use sha2::Sha256;

use self::counter::Counter;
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
pub struct Masking(Counter);

impl Masking {
    /// The masking of packets sent to `recipient`.
    #[inline]
    pub fn new(recipient: &Id) -> Self {
        Masking(Counter::new(&recipient.0.as_chunks().0[0]))
    }

    /// Masks or unmasks `header`.
    #[inline]
    pub fn apply(&self, iv: &[u8; 16], header: &mut [u8]) {
        self.0.apply(iv, header);
    }
}

/// Seals messages with AES-GCM under one key.
pub struct Cipher(Expanded);

#[expect(clippy::large_enum_variant, reason = "a box would make the heap depend on the processor")]
enum Expanded {
    Wide(wide::Gcm),
    General(general::Gcm),
}

impl Cipher {
    /// Expands `key`.
    #[inline(always)]
    pub fn new(key: &Key) -> Self {
        match X64V4xToken::summon() {
            Some(proof) => Cipher(Expanded::Wide(wide::Gcm::new(proof, key))),
            None => Cipher(Expanded::General(general::Gcm::new(key))),
        }
    }

    /// Encrypts `message` in place and returns its tag.
    #[inline]
    pub fn seal(&self, nonce: &Nonce, associated: &[u8], message: &mut [u8]) -> Tag {
        match &self.0 {
            Expanded::Wide(gcm) => gcm.seal(nonce, associated, message),
            Expanded::General(gcm) => gcm.seal(nonce, associated, message),
        }
    }
}

/// Decrypts `message` in place, and says whether `tag` is right. If it is not, `message` must not be used.
#[inline]
#[must_use]
pub fn open(key: &Key, nonce: &Nonce, associated: &[u8], message: &mut [u8], tag: &Tag) -> bool {
    match X64V4xToken::summon() {
        Some(proof) => wide::open(proof, key, nonce, associated, message, tag),
        None => general::open(key, nonce, associated, message, tag),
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
