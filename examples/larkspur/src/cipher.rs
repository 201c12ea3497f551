//! The symmetric cryptography of discv5: header masking, message encryption and key derivation.

use aes::Aes128Enc;
use aes::cipher::{InnerIvInit, KeyInit, StreamCipherCore};
use aes_gcm::{AeadInOut, AesGcm, aead::consts::U12};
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

/// Neither mode ever runs AES backwards, so the decryption key schedule is left out.
type Gcm = AesGcm<Aes128Enc, U12>;

/// AES-CTR keyed by a recipient's id. It hides headers from casual inspection and is not secret.
pub struct Masking(Aes128Enc);

impl Masking {
    /// The masking of packets sent to `recipient`.
    pub fn new(recipient: &Id) -> Self {
        Masking(Aes128Enc::new(&recipient.0.as_chunks().0[0].into()))
    }

    /// Masks or unmasks `header`.
    pub fn apply(&self, iv: &[u8; 16], header: &mut [u8]) {
        ctr::CtrCore::<_, ctr::flavors::Ctr128BE>::inner_iv_init(&self.0, iv.into())
            .apply_keystream_partial(header.into());
    }
}

/// Encrypts `message` in place and returns its tag.
pub fn seal(key: &Key, nonce: &Nonce, associated: &[u8], message: &mut [u8]) -> [u8; TAG_LEN] {
    let tag = Gcm::new(key.into()).encrypt_inout_detached(nonce.into(), associated, message.into());
    tag.expect("a datagram is far below the length limit of GCM").into()
}

/// Decrypts `message` in place, and says whether `tag` is right.
#[must_use]
pub fn open(key: &Key, nonce: &Nonce, associated: &[u8], message: &mut [u8], tag: &[u8; TAG_LEN]) -> bool {
    Gcm::new(key.into()).decrypt_inout_detached(nonce.into(), associated, message.into(), tag.into()).is_ok()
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
