//! AES-GCM in 512-bit vectors. Their masks let a ragged end take the same step as a whole vector.

use std::arch::x86_64::{
    __m512i as Vector, _mm512_aesenc_epi128 as aes_round, _mm512_aesenclast_epi128 as aes_last_round,
    _mm512_broadcast_i32x4 as broadcast, _mm512_clmulepi64_epi128 as clmul,
    _mm512_shuffle_epi8 as shuffle_bytes, _mm512_shuffle_epi32 as shuffle_words, _mm512_xor_si512 as xor, *,
};

use archmage::{X64V4xToken, arcane, rite};
use bytemuck::cast;

use super::blockwise::{POLYNOMIAL, blockwise};
use super::rounds::Rounds;
use super::{Key, Nonce, Tag, part};

blockwise!(X64V4xToken, v4x);

#[rite(v4x)]
fn crypt<const SEALS: bool>(
    Gcm { rounds, powers, .. }: &Gcm,
    nonce: &Nonce,
    associated: &[u8],
    message: &mut [u8],
) -> __m128i {
    let nonce = reverse(broadcast(_mm512_castsi512_si128(load(nonce))));
    let tag_mask = encrypt(rounds, reverse(_mm512_add_epi32(nonce, cast([1_u128; 4]))));
    let mut hash = Ghash::new(powers);
    let (whole, rest) = associated.as_chunks::<64>();
    for chunk in whole {
        hash.absorb(cast(*chunk), 64);
    }
    if !rest.is_empty() {
        hash.absorb(load(rest), rest.len());
    }
    let lengths = [associated.len(), message.len()].map(|len| (8 * len).to_be_bytes());
    let mut counters = _mm512_add_epi32(nonce, cast([2_u128, 3, 4, 5]));
    let mut crypt = |input: Vector, len: usize| {
        let output = xor(input, encrypt(rounds, reverse(counters)));
        counters = _mm512_add_epi32(counters, cast([4_u128; 4]));
        hash.absorb(if SEALS { output } else { input }, len);
        output
    };
    let (whole, rest) = message.as_chunks_mut::<64>();
    for chunk in whole {
        *chunk = cast(crypt(cast(*chunk), 64));
    }
    if !rest.is_empty() {
        store(rest, crypt(load(rest), rest.len()));
    }
    hash.absorb(_mm512_zextsi128_si512(cast(lengths)), 16);
    _mm_xor_si128(hash.finish(), _mm512_castsi512_si128(tag_mask))
}

/// The hash's key, and its square, cube and fourth power.
struct Powers(Factor);

impl Powers {
    /// Each quarter of `keys` is the key.
    #[rite(v4x)]
    fn new(keys: Vector) -> Self {
        // POLYVAL's key is GHASH's times x.
        let halves = |low: u64, high: u64| cast([[low, high]; 4]);
        let (first_half, second_half) = (0x0001_0203_0405_0607, 0x0809_0a0b_0c0d_0e0f);
        let key = shuffle_bytes(keys, halves(second_half, first_half));
        let high = shuffle_bytes(keys, halves(first_half, first_half));
        let carries = shuffle_bytes(keys, halves(u64::MAX, second_half));
        let overflow = _mm512_and_si512(_mm512_srai_epi64::<63>(high), cast([POLYNOMIAL; 4]));
        let first = xor(_mm512_shldi_epi64::<1>(key, carries), overflow);
        let square = Factor::new(first).times(first);
        let lower = _mm512_mask_blend_epi64(0b1100_1100, first, square);
        Powers(Factor::new(_mm512_mask_blend_epi64(0b1111_0000, lower, Factor::new(square).times(lower))))
    }
}

/// A hash under way. Its value is the sum of each quarter of `sums` times that quarter of `powers`.
struct Ghash {
    powers: Factor,
    /// Nothing at first, so that the first blocks wait for no multiplication.
    sums: Option<Vector>,
}

impl Ghash {
    #[inline]
    fn new(powers: &Powers) -> Self {
        Ghash { powers: powers.0, sums: None }
    }

    /// Hashes the first `len` of `bytes`, from 1 to 64, padded with zeros to whole blocks.
    #[rite(v4x)]
    fn absorb(&mut self, bytes: Vector, len: usize) {
        let blocks = len.div_ceil(16);
        // Reversing them all also puts the last block in the quarter of the lowest power.
        let sources = _mm512_sub_epi8(_mm512_set1_epi8(16 * blocks as i8 - 1), places());
        let present = _mm512_cmplt_epu8_mask(sources, _mm512_set1_epi8(len as i8));
        let reversed = _mm512_maskz_permutexvar_epi8(present, sources, bytes);
        self.sums = Some(match self.sums {
            Some(sums) => xor(self.powers.quarter(blocks - 1).times(sums), reversed),
            None => reversed,
        });
    }

    #[rite(v4x)]
    fn finish(self) -> __m128i {
        let [low, high]: [__m256i; 2] = cast(self.powers.times(self.sums.unwrap_or(_mm512_setzero_si512())));
        let [low, high]: [__m128i; 2] = cast(_mm256_xor_si256(low, high));
        _mm_shuffle_epi8(
            _mm_xor_si128(low, high),
            _mm_set_epi64x(0x0001_0203_0405_0607, 0x0809_0a0b_0c0d_0e0f),
        )
    }
}

impl Factor {
    /// One of the four, in every quarter.
    #[rite(v4x)]
    fn quarter(self, index: usize) -> Self {
        let halves = _mm512_add_epi64(_mm512_set1_epi64(2 * index as i64), _mm512_set4_epi64(1, 0, 1, 0));
        Factor {
            value: _mm512_permutexvar_epi64(halves, self.value),
            folded: _mm512_permutexvar_epi64(halves, self.folded),
        }
    }
}

/// `bytes`, then zeros.
#[rite(v4x)]
fn load(bytes: &[u8]) -> Vector {
    part::load::<64, _>(bytes, |[first, last], start| {
        _mm512_mask_expand_epi8(cast(first), u64::MAX << start, cast(last))
    })
}

/// Fills `bytes` from the start of `vector`.
#[rite(v4x)]
fn store(bytes: &mut [u8], vector: Vector) {
    part::store::<64>(bytes, |start| {
        [cast(vector), cast(_mm512_maskz_compress_epi8(u64::MAX << start, vector))]
    });
}

/// Each byte holds its own index.
#[rite(v4x)]
fn places() -> Vector {
    cast(std::array::from_fn::<u8, 64, _>(|place| place as u8))
}
