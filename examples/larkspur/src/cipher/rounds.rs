//! AES-128 (FIPS 197) on four blocks at once.

use std::arch::x86_64::*;

use archmage::rite;
use bytemuck::cast;

use super::Key;

/// The round keys, each in all four quarters of a vector.
pub struct Rounds([__m512i; 11]);

impl Rounds {
    #[rite(v4x)]
    pub fn new(key: &Key) -> Self {
        let mut keys = [_mm512_broadcast_i32x4(cast(*key)); 11];
        for (round, constant) in [1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36].into_iter().enumerate() {
            let key = keys[round];
            // With the rotated last word in every column, a last round only substitutes and adds the constant.
            let rotated = _mm512_shuffle_epi8(key, _mm512_set1_epi32(0x0c0f_0e0d));
            let substituted = _mm512_aesenclast_epi128(rotated, _mm512_set1_epi32(constant));
            let pairs = _mm512_xor_si512(key, _mm512_bslli_epi128::<4>(key));
            let prefixes = _mm512_xor_si512(pairs, _mm512_bslli_epi128::<8>(pairs));
            keys[round + 1] = _mm512_xor_si512(prefixes, substituted);
        }
        Rounds(keys)
    }

    #[rite(v4x)]
    pub fn encrypt(&self, blocks: __m512i) -> __m512i {
        let [first, middle @ .., last] = &self.0;
        let mut blocks = _mm512_xor_si512(blocks, *first);
        for key in middle {
            blocks = _mm512_aesenc_epi128(blocks, *key);
        }
        _mm512_aesenclast_epi128(blocks, *last)
    }
}
