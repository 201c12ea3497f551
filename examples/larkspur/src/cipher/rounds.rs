//! AES-128 (FIPS 197) in the processor's own instructions.

use std::arch::x86_64::*;

use archmage::rite;
use bytemuck::cast;

use super::Key;

/// The round keys.
pub struct Rounds(pub [__m128i; 11]);

impl Rounds {
    #[rite(x64_crypto)]
    pub fn new(key: &Key) -> Self {
        let mut keys = [cast(*key); 11];
        for (round, constant) in [1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36].into_iter().enumerate() {
            let key = keys[round];
            // With the rotated last word in every column, a last round only substitutes and adds the constant.
            let rotated = _mm_shuffle_epi8(key, _mm_set1_epi32(0x0c0f_0e0d));
            let substituted = _mm_aesenclast_si128(rotated, _mm_set1_epi32(constant));
            let pairs = _mm_xor_si128(key, _mm_bslli_si128::<4>(key));
            let prefixes = _mm_xor_si128(pairs, _mm_bslli_si128::<8>(pairs));
            keys[round + 1] = _mm_xor_si128(prefixes, substituted);
        }
        Rounds(keys)
    }

    #[rite(x64_crypto)]
    pub fn encrypt_one(&self, block: __m128i) -> __m128i {
        let [first, middle @ .., last] = &self.0;
        let mut block = _mm_xor_si128(block, *first);
        for key in middle {
            block = _mm_aesenc_si128(block, *key);
        }
        _mm_aesenclast_si128(block, *last)
    }
}
