//! AES-GCM from `ring`, for any processor.

use ring::aead::{self, AES_128_GCM, Aad, LessSafeKey, UnboundKey};

use super::{Key, Nonce, Tag};

/// AES-GCM under one key.
pub struct Gcm(LessSafeKey);

impl Gcm {
    #[inline]
    pub fn new(key: &Key) -> Self {
        Gcm(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("the key has the right length")))
    }

    pub fn seal(&self, nonce: &Nonce, associated: &[u8], message: &mut [u8]) -> Tag {
        let nonce = aead::Nonce::assume_unique_for_key(*nonce);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(associated), message);
        tag.expect("a datagram is far below the length limit of GCM").as_ref().as_chunks().0[0]
    }
}

pub fn open(key: &Key, nonce: &Nonce, associated: &[u8], message: &mut [u8], tag: &Tag) -> bool {
    let nonce = aead::Nonce::assume_unique_for_key(*nonce);
    Gcm::new(key)
        .0
        .open_in_place_separate_tag(nonce, Aad::from(associated), (*tag).into(), message, 0..)
        .is_ok()
}
