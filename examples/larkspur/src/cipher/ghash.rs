//! GCM's hash on four blocks at once.
//!
//! It works as POLYVAL, which is GHASH with each block's bytes reversed (RFC 8452, appendix A). There, a product
//! carries a factor of x⁻¹²⁸. A factor that is kept beside itself times x⁻⁶⁴ has half of that reduction done.

use std::arch::x86_64::*;

use archmage::rite;
use bytemuck::cast;

use super::part;

/// The field's polynomial, less x¹²⁸.
const POLYNOMIAL: u128 = 0xc2 << 120 | 1;

/// The hash's key, and its square, cube and fourth power.
pub struct Powers(Factor);

impl Powers {
    /// Each quarter of `keys` is the key.
    #[rite(v4x)]
    pub fn new(keys: __m512i) -> Self {
        // POLYVAL's key is GHASH's times x.
        let halves = |low: u64, high: u64| cast([[low, high]; 4]);
        let (first_half, second_half) = (0x0001_0203_0405_0607, 0x0809_0a0b_0c0d_0e0f);
        let key = _mm512_shuffle_epi8(keys, halves(second_half, first_half));
        let high = _mm512_shuffle_epi8(keys, halves(first_half, first_half));
        let carries = _mm512_shuffle_epi8(keys, halves(u64::MAX, second_half));
        let overflow = _mm512_and_si512(_mm512_srai_epi64::<63>(high), cast([POLYNOMIAL; 4]));
        let first = _mm512_xor_si512(_mm512_shldi_epi64::<1>(key, carries), overflow);
        let square = Factor::new(first).times(first);
        let lower = _mm512_mask_blend_epi64(0b1100_1100, first, square);
        Powers(Factor::new(_mm512_mask_blend_epi64(0b1111_0000, lower, Factor::new(square).times(lower))))
    }
}

/// A hash under way. Its value is the sum of each quarter of `sums` times that quarter of `powers`.
pub struct Ghash {
    powers: Factor,
    /// Nothing at first, so that the first blocks wait for no multiplication.
    sums: Option<__m512i>,
}

impl Ghash {
    #[inline]
    pub fn new(powers: &Powers) -> Self {
        Ghash { powers: powers.0, sums: None }
    }

    /// Hashes the first `len` of `bytes`, from 1 to 64, padded with zeros to whole blocks.
    #[rite(v4x)]
    pub fn absorb(&mut self, bytes: __m512i, len: usize) {
        let blocks = len.div_ceil(16);
        // Reversing them all also puts the last block in the quarter of the lowest power.
        let sources = _mm512_sub_epi8(_mm512_set1_epi8(16 * blocks as i8 - 1), part::places());
        let present = _mm512_cmplt_epu8_mask(sources, _mm512_set1_epi8(len as i8));
        let reversed = _mm512_maskz_permutexvar_epi8(present, sources, bytes);
        self.sums = Some(match self.sums {
            Some(sums) => _mm512_xor_si512(self.powers.quarter(blocks - 1).times(sums), reversed),
            None => reversed,
        });
    }

    #[rite(v4x)]
    pub fn finish(self) -> __m128i {
        let [low, high]: [__m256i; 2] = cast(self.powers.times(self.sums.unwrap_or(_mm512_setzero_si512())));
        let [low, high]: [__m128i; 2] = cast(_mm256_xor_si256(low, high));
        _mm_shuffle_epi8(
            _mm_xor_si128(low, high),
            _mm_set_epi64x(0x0001_0203_0405_0607, 0x0809_0a0b_0c0d_0e0f),
        )
    }
}

/// Four elements of the field, ready to multiply by.
#[derive(Clone, Copy)]
struct Factor {
    value: __m512i,
    folded: __m512i,
}

impl Factor {
    #[rite(v4x)]
    fn new(value: __m512i) -> Self {
        Factor { value, folded: fold(value) }
    }

    /// One of the four, in every quarter.
    #[rite(v4x)]
    fn quarter(self, index: usize) -> Self {
        let halves = _mm512_add_epi64(_mm512_set1_epi64(2 * index as i64), _mm512_set4_epi64(1, 0, 1, 0));
        Factor {
            value: _mm512_permutexvar_epi64(halves, self.value),
            folded: _mm512_permutexvar_epi64(halves, self.folded),
        }
    }

    #[rite(v4x)]
    fn times(self, other: __m512i) -> __m512i {
        let low = _mm512_xor_si512(
            _mm512_clmulepi64_epi128::<0x00>(other, self.folded),
            _mm512_clmulepi64_epi128::<0x01>(other, self.value),
        );
        let high = _mm512_xor_si512(
            _mm512_clmulepi64_epi128::<0x10>(other, self.folded),
            _mm512_clmulepi64_epi128::<0x11>(other, self.value),
        );
        _mm512_xor_si512(fold(low), high)
    }
}

/// Multiplies by x⁻⁶⁴.
#[rite(v4x)]
fn fold(value: __m512i) -> __m512i {
    let cancelled = _mm512_clmulepi64_epi128::<0x00>(value, _mm512_set1_epi64((POLYNOMIAL >> 64) as i64));
    _mm512_xor_si512(_mm512_shuffle_epi32::<_MM_PERM_BADC>(value), cancelled)
}
