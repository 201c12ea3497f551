//! The symmetric cryptography of discv5: header masking, message encryption and key derivation.

use aes::cipher::{BlockEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use hkdf::Hkdf;
use ring::aead::{self, AES_128_GCM, Aad, LessSafeKey, UnboundKey};
use sha2::Sha256;

use crate::curve::PublicKey;
use crate::id::Id;

/// An AES-128 key for one direction of a session.
pub type Key = [u8; 16];
/// An AES-GCM nonce.
pub type Nonce = [u8; 12];
/// The bytes that encryption adds to a message.
pub const TAG_LEN: usize = 16;

/// AES-CTR keyed by a recipient's id. It hides headers from casual inspection and is not secret.
pub struct Masking(Aes128Enc);

impl Masking {
    /// The masking of packets sent to `recipient`.
    pub fn new(recipient: &Id) -> Self {
        Masking(Aes128Enc::new(&recipient.0.as_chunks().0[0].into()))
    }

    /// Masks or unmasks `header`.
    pub fn apply(&self, iv: &[u8; 16], header: &mut [u8]) {
        // An ordinary header is four blocks, for which a general CTR mode spends more on set-up than on AES.
        for (chunk, index) in header.chunks_mut(64).zip(0..) {
            let first = u128::from_be_bytes(*iv).wrapping_add(4 * index);
            let mut stream: [Block; 4] =
                [0, 1, 2, 3].map(|block| first.wrapping_add(block).to_be_bytes().into());
            self.0.encrypt_blocks(&mut stream);
            for (bytes, block) in chunk.chunks_mut(16).zip(&stream) {
                bytes.iter_mut().zip(block).for_each(|(byte, mask)| *byte ^= mask);
            }
        }
    }
}

/// AES-GCM under one key.
pub struct Cipher(LessSafeKey);

impl Cipher {
    /// Expands `key`.
    #[inline]
    pub fn new(key: &Key) -> Self {
        Cipher(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("the key has the right length")))
    }

    /// Encrypts `message` in place and returns its tag.
    pub fn seal(&self, nonce: &Nonce, associated: &[u8], message: &mut [u8]) -> [u8; TAG_LEN] {
        let nonce = aead::Nonce::assume_unique_for_key(*nonce);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(associated), message);
        tag.expect("a datagram is far below the length limit of GCM").as_ref().as_chunks().0[0]
    }

    /// Decrypts `message` in place, and says whether `tag` is right.
    #[must_use]
    pub fn open(&self, nonce: &Nonce, associated: &[u8], message: &mut [u8], tag: &[u8; TAG_LEN]) -> bool {
        let nonce = aead::Nonce::assume_unique_for_key(*nonce);
        self.0.open_in_place_separate_tag(nonce, Aad::from(associated), (*tag).into(), message, 0..).is_ok()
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
