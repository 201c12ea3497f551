//! AES-CTR with a 128-bit counter.

use aes::Aes128Enc;
use aes::cipher::{BlockEncrypt, KeyInit};
use archmage::{SimdToken, X64CryptoToken, arcane};
use bytemuck::cast;

use super::Key;
use super::rounds::Rounds;

type Block = [u8; 16];

/// What is masked of a header within a session.
const USUAL_LEN: usize = 55;

/// A key, ready for use.
pub enum Counter {
    /// For the processor's AES instructions. The library uses them too, but its keys are four times the size.
    Direct(X64CryptoToken, Rounds),
    Library(Key),
}

impl Counter {
    #[inline]
    pub fn new(key: &Key) -> Self {
        match X64CryptoToken::summon() {
            Some(proof) => expand(proof, key),
            None => Counter::Library(*key),
        }
    }

    /// Encrypts or decrypts `bytes`.
    #[inline]
    pub fn apply(&self, iv: &Block, bytes: &mut [u8]) {
        match self {
            Counter::Direct(proof, rounds) => directly(*proof, rounds, iv, bytes),
            Counter::Library(key) => by_library(key, iv, bytes),
        }
    }
}

#[arcane]
fn expand(proof: X64CryptoToken, key: &Key) -> Counter {
    Counter::Direct(proof, Rounds::new(key))
}

#[arcane]
fn directly(_proof: X64CryptoToken, rounds: &Rounds, iv: &Block, bytes: &mut [u8]) {
    let encrypt = |block| cast(rounds.encrypt_one(cast(block)));
    // With a known length the blocks are encrypted side by side, and the ragged end takes no loop.
    match <&mut [u8; USUAL_LEN]>::try_from(&mut *bytes) {
        Ok(usual) => apply(iv, usual, encrypt),
        Err(_) => apply(iv, bytes, encrypt),
    }
}

fn by_library(key: &Key, iv: &Block, bytes: &mut [u8]) {
    let aes = Aes128Enc::new(key.into());
    apply(iv, bytes, |mut block| {
        aes.encrypt_block((&mut block).into());
        block
    });
}

#[inline(always)]
fn apply(iv: &Block, bytes: &mut [u8], encrypt: impl Fn(Block) -> Block) {
    let stream = |index: usize| encrypt(u128::from_be_bytes(*iv).wrapping_add(index as u128).to_be_bytes());
    let (blocks, rest) = bytes.as_chunks_mut::<16>();
    for (index, block) in blocks.iter_mut().enumerate() {
        let stream = stream(index);
        *block = std::array::from_fn(|place| block[place] ^ stream[place]);
    }
    rest.iter_mut().zip(stream(blocks.len())).for_each(|(byte, mask)| *byte ^= mask);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[ignore = "needs AES-NI"]
    fn the_instructions_agree_with_the_library() {
        let proof = X64CryptoToken::summon().expect("this processor has no AES-NI");
        let mut random = fastrand::Rng::with_seed(1);
        for len in 0..500 {
            let [key, iv] = [(); 2].map(|()| random.u128(..).to_be_bytes());
            let (mut ours, mut theirs) = (vec![len as u8; len], vec![len as u8; len]);
            expand(proof, &key).apply(&iv, &mut ours);
            Counter::Library(key).apply(&iv, &mut theirs);
            assert_eq!(ours, theirs);
        }
    }
}
