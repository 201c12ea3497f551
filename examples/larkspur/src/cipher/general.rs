//! AES-CTR and AES-GCM from libraries, for any processor.

use aes::cipher::{BlockEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use ring::aead::{self, AES_128_GCM, Aad, LessSafeKey, UnboundKey};

use super::{Key, Nonce, Tag};

pub fn mask(key: &Key, iv: &[u8; 16], header: &mut [u8]) {
    let aes = Aes128Enc::new(key.into());
    // An ordinary header is four blocks, for which a general CTR mode spends more on set-up than on AES.
    for (chunk, index) in header.chunks_mut(64).zip(0..) {
        let first = u128::from_be_bytes(*iv).wrapping_add(4 * index);
        let mut stream: [Block; 4] = [0, 1, 2, 3].map(|block| first.wrapping_add(block).to_be_bytes().into());
        aes.encrypt_blocks(&mut stream);
        for (bytes, block) in chunk.chunks_mut(16).zip(&stream) {
            bytes.iter_mut().zip(block).for_each(|(byte, mask)| *byte ^= mask);
        }
    }
}

pub fn seal(key: &Key, nonce: &Nonce, associated: &[u8], message: &mut [u8]) -> Tag {
    let nonce = aead::Nonce::assume_unique_for_key(*nonce);
    let tag = expand(key).seal_in_place_separate_tag(nonce, Aad::from(associated), message);
    tag.expect("a datagram is far below the length limit of GCM").as_ref().as_chunks().0[0]
}

pub fn open(key: &Key, nonce: &Nonce, associated: &[u8], message: &mut [u8], tag: &Tag) -> bool {
    let nonce = aead::Nonce::assume_unique_for_key(*nonce);
    expand(key).open_in_place_separate_tag(nonce, Aad::from(associated), (*tag).into(), message, 0..).is_ok()
}

#[inline]
fn expand(key: &Key) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("the key has the right length"))
}
