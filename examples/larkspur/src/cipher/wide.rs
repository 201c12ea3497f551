//! AES-GCM (NIST SP 800-38D) in AVX-512, 64 bytes at a time, with little to set up for a key.
//!
//! Nothing branches on a key or a message, or looks anything up by one.

use std::arch::x86_64::*;

use archmage::{X64V4xToken, arcane, rite};
use bytemuck::cast;

use super::ghash::{Ghash, Powers};
use super::rounds::Rounds;
use super::{Key, Nonce, Tag, part};

/// AES-GCM under one key.
pub struct Gcm {
    proof: X64V4xToken,
    rounds: Rounds,
    powers: Powers,
}

impl Gcm {
    #[arcane(nested)]
    pub fn new(proof: X64V4xToken, key: &Key) -> Gcm {
        let rounds = Rounds::new(key);
        let powers = Powers::new(rounds.encrypt_four(_mm512_setzero_si512()));
        Gcm { proof, rounds, powers }
    }

    #[inline]
    pub fn seal(&self, nonce: &Nonce, associated: &[u8], message: &mut [u8]) -> Tag {
        seal(self.proof, self, nonce, associated, message)
    }
}

#[arcane]
fn seal(_proof: X64V4xToken, gcm: &Gcm, nonce: &Nonce, associated: &[u8], message: &mut [u8]) -> Tag {
    cast(crypt::<true>(gcm, nonce, associated, message))
}

#[arcane]
pub fn open(
    proof: X64V4xToken,
    key: &Key,
    nonce: &Nonce,
    associated: &[u8],
    message: &mut [u8],
    tag: &Tag,
) -> bool {
    _mm_cmpneq_epi8_mask(crypt::<false>(&Gcm::new(proof, key), nonce, associated, message), cast(*tag)) == 0
}

/// Encrypts or decrypts `message`, and returns the tag of its encrypted form.
#[rite(v4x)]
fn crypt<const SEALS: bool>(
    Gcm { rounds, powers, .. }: &Gcm,
    nonce: &Nonce,
    associated: &[u8],
    message: &mut [u8],
) -> __m128i {
    let nonce = big_endian(_mm512_broadcast_i32x4(_mm512_castsi512_si128(part::load(nonce))));
    let tag_mask = rounds.encrypt_four(big_endian(_mm512_add_epi32(nonce, cast([1_u128; 4]))));
    let mut hash = Ghash::new(powers);
    let (whole, rest) = associated.as_chunks::<64>();
    for chunk in whole {
        hash.absorb(cast(*chunk), 64);
    }
    if !rest.is_empty() {
        hash.absorb(part::load(rest), rest.len());
    }
    let lengths = [associated.len(), message.len()].map(|len| (8 * len).to_be_bytes());
    let mut counters = _mm512_add_epi32(nonce, cast([2_u128, 3, 4, 5]));
    let mut crypt = |input: __m512i, len: usize| {
        let output = _mm512_xor_si512(input, rounds.encrypt_four(big_endian(counters)));
        counters = _mm512_add_epi32(counters, cast([4_u128; 4]));
        hash.absorb(if SEALS { output } else { input }, len);
        output
    };
    let (whole, rest) = message.as_chunks_mut::<64>();
    for chunk in whole {
        *chunk = cast(crypt(cast(*chunk), 64));
    }
    if !rest.is_empty() {
        part::store(rest, crypt(part::load(rest), rest.len()));
    }
    hash.absorb(_mm512_zextsi128_si512(cast(lengths)), 16);
    _mm_xor_si128(hash.finish(), _mm512_castsi512_si128(tag_mask))
}

/// Reverses the bytes of each quarter.
#[rite(v4x)]
fn big_endian(numbers: __m512i) -> __m512i {
    _mm512_shuffle_epi8(numbers, cast([0x0001_0203_0405_0607_0809_0a0b_0c0d_0e0f_u128; 4]))
}

#[cfg(test)]
mod tests {
    use archmage::SimdToken;

    use super::super::general;
    use super::*;

    #[test]
    fn every_length_is_sealed_and_opened_as_ring_does() {
        let Some(wide) = X64V4xToken::summon() else { return eprintln!("NOT CHECKED: no AVX-512") };
        let mut random = fastrand::Rng::with_seed(1);
        let mut random = |len| std::iter::repeat_with(|| random.u8(..)).take(len).collect::<Vec<_>>();
        let short = (0..=130).flat_map(|associated| (0..=130).map(move |len| (associated, len)));
        // The longest take the counter past one byte.
        for (associated, len) in short.chain((0..1300).chain(4050..4150).map(|len| (len % 480, len))) {
            let (key, nonce) = (random(16).try_into().unwrap(), random(12).try_into().unwrap());
            let (associated, plain) = (random(associated), random(len));
            let (mut ours, mut theirs) = (plain.clone(), plain.clone());

            let tag = general::Gcm::new(&key).seal(&nonce, &associated, &mut theirs);
            assert_eq!((Gcm::new(wide, &key).seal(&nonce, &associated, &mut ours), &ours), (tag, &theirs));
            assert!(open(wide, &key, &nonce, &associated, &mut ours, &tag));
            assert_eq!(ours, plain);
            assert!(general::open(&key, &nonce, &associated, &mut theirs.clone(), &tag));
            let wrong = (u128::from_le_bytes(tag) ^ 1 << (len % 128)).to_le_bytes();
            assert!(!open(wide, &key, &nonce, &associated, &mut theirs, &wrong));
        }
    }
}
