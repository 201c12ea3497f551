//! The symmetric cryptography of discv5: header masking, message encryption and key derivation.
//!
//! Nearly every datagram is under another key than the last, and a library spends most of its time on what does not
//! depend on the length. So where the processor has the instructions, this module uses them itself. Every way takes
//! constant time, and none allocates.

mod blockwise;
mod counter;
mod general;
mod narrow;
mod part;
mod rounds;
mod wide;

use archmage::{SimdToken, X64V3CryptoToken, X64V4xToken};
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

/// Nothing is boxed, since the heap would then depend on the processor.
enum Expanded {
    Wide(wide::Gcm),
    Narrow(narrow::Gcm),
    General(general::Gcm),
}

impl Cipher {
    /// Expands `key`.
    #[inline(always)]
    pub fn new(key: &Key) -> Self {
        if let Some(proof) = X64V4xToken::summon() {
            Cipher(Expanded::Wide(wide::Gcm::new(proof, key)))
        } else if let Some(proof) = X64V3CryptoToken::summon() {
            Cipher(Expanded::Narrow(narrow::Gcm::new(proof, key)))
        } else {
            Cipher(Expanded::General(general::Gcm::new(key)))
        }
    }

    /// Encrypts `message` in place and returns its tag.
    #[inline]
    pub fn seal(&self, nonce: &Nonce, associated: &[u8], message: &mut [u8]) -> Tag {
        match &self.0 {
            Expanded::Wide(gcm) => gcm.seal(nonce, associated, message),
            Expanded::Narrow(gcm) => gcm.seal(nonce, associated, message),
            Expanded::General(gcm) => gcm.seal(nonce, associated, message),
        }
    }
}

/// Decrypts `message` in place, and says whether `tag` is right. If it is not, `message` must not be used.
#[inline]
#[must_use]
pub fn open(key: &Key, nonce: &Nonce, associated: &[u8], message: &mut [u8], tag: &Tag) -> bool {
    if let Some(proof) = X64V4xToken::summon() {
        wide::open(proof, key, nonce, associated, message, tag)
    } else if let Some(proof) = X64V3CryptoToken::summon() {
        narrow::open(proof, key, nonce, associated, message, tag)
    } else {
        general::open(key, nonce, associated, message, tag)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[ignore = "needs AVX-512"]
    fn wide_vectors_seal_and_open_every_length_as_ring_does() {
        let proof = X64V4xToken::summon().expect("this processor has no AVX-512");
        compare_with_ring(
            |key, nonce, associated, message| wide::Gcm::new(proof, key).seal(nonce, associated, message),
            |key, nonce, associated, message, tag| wide::open(proof, key, nonce, associated, message, tag),
        );
    }

    #[test]
    #[ignore = "needs VAES"]
    fn narrow_vectors_seal_and_open_every_length_as_ring_does() {
        let proof = X64V3CryptoToken::summon().expect("this processor has no VAES");
        compare_with_ring(
            |key, nonce, associated, message| narrow::Gcm::new(proof, key).seal(nonce, associated, message),
            |key, nonce, associated, message, tag| narrow::open(proof, key, nonce, associated, message, tag),
        );
    }

    fn compare_with_ring(
        seal: impl Fn(&Key, &Nonce, &[u8], &mut [u8]) -> Tag,
        open: impl Fn(&Key, &Nonce, &[u8], &mut [u8], &Tag) -> bool,
    ) {
        let mut random = fastrand::Rng::with_seed(1);
        let mut random = |len| std::iter::repeat_with(|| random.u8(..)).take(len).collect::<Vec<_>>();
        let short = (0..=130).flat_map(|associated| (0..=130).map(move |len| (associated, len)));
        // The longest take the counter past one byte.
        for (associated, len) in short.chain((0..1300).chain(4050..4150).map(|len| (len % 480, len))) {
            let (key, nonce) = (random(16).try_into().unwrap(), random(12).try_into().unwrap());
            let (associated, plain) = (random(associated), random(len));
            let (mut ours, mut theirs) = (plain.clone(), plain.clone());

            let tag = general::Gcm::new(&key).seal(&nonce, &associated, &mut theirs);
            assert_eq!((seal(&key, &nonce, &associated, &mut ours), &ours), (tag, &theirs));
            assert!(open(&key, &nonce, &associated, &mut ours, &tag));
            assert_eq!(ours, plain);
            assert!(general::open(&key, &nonce, &associated, &mut theirs.clone(), &tag));
            let wrong = (u128::from_le_bytes(tag) ^ 1 << (len % 128)).to_le_bytes();
            assert!(!open(&key, &nonce, &associated, &mut theirs, &wrong));
        }
    }
}
