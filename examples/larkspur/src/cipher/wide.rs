//! AES-CTR and AES-GCM (NIST SP 800-38D) in AVX-512, 64 bytes at a time, from a key that is not yet expanded.
//!
//! Nothing branches on a key or a message, or looks anything up by one.

use std::arch::x86_64::*;

use archmage::{X64V4xToken, arcane, rite};
use bytemuck::cast;

use super::ghash::Ghash;
use super::rounds::Rounds;
use super::{Key, Nonce, Tag, part};

#[arcane]
pub fn mask(_proof: X64V4xToken, key: &Key, iv: &[u8; 16], header: &mut [u8]) {
    let rounds = Rounds::new(key);
    let mut counters = count(_mm512_broadcast_i32x4(cast(u128::from_be_bytes(*iv))), [0, 1, 2, 3]);
    for chunk in header.chunks_mut(64) {
        part::store(chunk, _mm512_xor_si512(part::load(chunk), rounds.encrypt(big_endian(counters))));
        counters = count(counters, [4; 4]);
    }
}

#[arcane]
pub fn seal(_proof: X64V4xToken, key: &Key, nonce: &Nonce, associated: &[u8], message: &mut [u8]) -> Tag {
    cast(gcm::<true>(key, nonce, associated, message))
}

#[arcane]
pub fn open(
    _proof: X64V4xToken,
    key: &Key,
    nonce: &Nonce,
    associated: &[u8],
    message: &mut [u8],
    tag: &Tag,
) -> bool {
    _mm_cmpneq_epi8_mask(gcm::<false>(key, nonce, associated, message), cast(*tag)) == 0
}

/// Encrypts or decrypts `message`, and returns the tag of its encrypted form.
#[rite(v4x)]
fn gcm<const SEALS: bool>(key: &Key, nonce: &Nonce, associated: &[u8], message: &mut [u8]) -> __m128i {
    let rounds = Rounds::new(key);
    let nonce = big_endian(_mm512_shuffle_i32x4::<0>(part::load(nonce), part::load(nonce)));
    // The first block is zero, and the second has the nonce and a count of 1.
    let first = _mm512_maskz_add_epi32(0x00f0, nonce, cast([1_u128; 4]));
    let [hash_key, tag_mask, ..]: [__m128i; 4] = cast(rounds.encrypt(big_endian(first)));
    let mut hash = Ghash::new(cast(hash_key));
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
        let output = _mm512_xor_si512(input, rounds.encrypt(big_endian(counters)));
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
    _mm_xor_si128(hash.finish(), tag_mask)
}

/// Adds to each of four 128-bit counters.
#[rite(v4x)]
fn count(counters: __m512i, steps: [u128; 4]) -> __m512i {
    let sums = _mm512_add_epi64(counters, cast(steps));
    _mm512_mask_add_epi64(sums, _mm512_cmplt_epu64_mask(sums, counters) << 1, sums, _mm512_set1_epi64(1))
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

    /// Runs `check` with seeded random bytes, where the processor can.
    fn with_wide(check: impl FnOnce(X64V4xToken, &mut dyn FnMut(usize) -> Vec<u8>)) {
        let Some(wide) = X64V4xToken::summon() else { return eprintln!("NOT CHECKED: no AVX-512") };
        let mut random = fastrand::Rng::with_seed(1);
        check(wide, &mut |len| std::iter::repeat_with(|| random.u8(..)).take(len).collect());
    }

    #[test]
    fn every_length_is_sealed_and_opened_as_ring_does() {
        with_wide(|wide, random| {
            let short = (0..=130).flat_map(|associated| (0..=130).map(move |len| (associated, len)));
            // The longest take the counter past one byte.
            for (associated, len) in short.chain((0..1300).chain(4050..4150).map(|len| (len % 480, len))) {
                let (key, nonce) = (random(16).try_into().unwrap(), random(12).try_into().unwrap());
                let (associated, plain) = (random(associated), random(len));
                let (mut ours, mut theirs) = (plain.clone(), plain.clone());
                let tag = general::seal(&key, &nonce, &associated, &mut theirs);
                assert_eq!((seal(wide, &key, &nonce, &associated, &mut ours), &ours), (tag, &theirs));
                assert!(open(wide, &key, &nonce, &associated, &mut ours, &tag));
                assert_eq!(ours, plain);
                let wrong = (u128::from_le_bytes(tag) ^ 1 << (len % 128)).to_le_bytes();
                assert!(!open(wide, &key, &nonce, &associated, &mut theirs, &wrong));
            }
        });
    }

    #[test]
    fn masking_agrees_with_the_library_wherever_the_counter_carries() {
        with_wide(|wide, random| {
            let limits = [1 << 32, 1 << 64, 1 << 96, 0_u128];
            let ivs = limits.into_iter().flat_map(|limit| (0..14).map(move |less| limit.wrapping_sub(less)));
            for (iv, len) in ivs.flat_map(|iv| (0..=200).map(move |len| (iv.to_be_bytes(), len))) {
                let (key, mut ours) = (random(16).try_into().unwrap(), random(len));
                let mut theirs = ours.clone();
                mask(wide, &key, &iv, &mut ours);
                general::mask(&key, &iv, &mut theirs);
                assert_eq!(ours, theirs);
            }
        });
    }
}
