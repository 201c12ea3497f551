//! AES-GCM in 256-bit vectors. They have no masks, so a ragged end takes a vector, a block and part of one in turn.

use std::arch::x86_64::{
    __m256i as Vector, _mm256_aesenc_epi128 as aes_round, _mm256_aesenclast_epi128 as aes_last_round,
    _mm256_broadcastsi128_si256 as broadcast, _mm256_clmulepi64_epi128 as clmul,
    _mm256_shuffle_epi8 as shuffle_bytes, _mm256_shuffle_epi32 as shuffle_words, _mm256_xor_si256 as xor, *,
};

use archmage::{X64V3CryptoToken, arcane, rite};
use bytemuck::cast;

use super::blockwise::{POLYNOMIAL, blockwise};
use super::rounds::Rounds;
use super::{Key, Nonce, Tag, part};

blockwise!(X64V3CryptoToken, v3_crypto);

#[rite(v3_crypto)]
fn crypt<const SEALS: bool>(
    Gcm { rounds, powers, .. }: &Gcm,
    nonce: &Nonce,
    associated: &[u8],
    message: &mut [u8],
) -> __m128i {
    let nonce = reverse(repeat(load(nonce)));
    let masks_at = |counts: Vector| encrypt(rounds, reverse(_mm256_add_epi32(nonce, counts)));
    let tag_mask = masks_at(repeat(1));
    let mut counts = cast([0_u128, 1]);
    let mut next_masks = || {
        counts = _mm256_add_epi32(counts, repeat(2));
        masks_at(counts)
    };
    // The masks run a step ahead, so that the hash need not wait for them.
    let mut masks = [next_masks(), next_masks()];
    let lengths = [associated.len(), message.len()].map(|len| (8 * len).to_be_bytes());

    let mut hash = Ghash::new(powers, associated);
    let (whole, rest) = message.as_chunks_mut::<64>();
    for chunk in whole {
        let input: [Vector; 2] = cast(*chunk);
        let output = [xor(input[0], masks[0]), xor(input[1], masks[1])];
        *chunk = cast(output);
        masks = [next_masks(), next_masks()];
        hash.absorb_four(if SEALS { output } else { input });
    }

    let [mut mask, later] = masks;
    let (pair, rest) = rest.as_chunks_mut::<32>();
    if let [pair] = pair {
        let input = cast(*pair);
        let output = xor(input, mask);
        *pair = cast(output);
        hash.absorb_two(if SEALS { output } else { input });
        mask = later;
    }
    let [mut mask, later]: [__m128i; 2] = cast(mask);
    let (block, rest) = rest.as_chunks_mut::<16>();
    if let [block] = block {
        let input = cast(*block);
        let output = _mm_xor_si128(input, mask);
        *block = cast(output);
        hash.absorb_one(if SEALS { output } else { input });
        mask = later;
    }
    if rest.is_empty() {
        hash.absorb_one(cast(lengths));
    } else {
        let input = load(rest);
        let output = input ^ cast::<_, u128>(mask) & ((1 << (8 * rest.len())) - 1);
        store(rest, output);
        hash.absorb_two(cast([if SEALS { output } else { input }, cast(lengths)]));
    }
    _mm_xor_si128(hash.finish(), _mm256_castsi256_si128(tag_mask))
}

/// Powers of the hash's key, each in both halves of a vector.
struct Powers {
    first: Factor,
    second: Factor,
    fourth: Factor,
}

impl Powers {
    /// Each half of `keys` is the key.
    #[rite(v3_crypto)]
    fn new(keys: Vector) -> Self {
        // POLYVAL's key is GHASH's times x.
        let key = reverse(keys);
        let carries = _mm256_srai_epi32::<31>(shuffle_words::<0b11_01_11_11>(key));
        let carried = _mm256_and_si256(carries, repeat(POLYNOMIAL | 1 << 64));
        let first = Factor::new(xor(_mm256_add_epi64(key, key), carried));
        let second = first.squared();
        Powers { first, second, fourth: second.squared() }
    }
}

/// A hash under way. Its value is the first half of `sums` times the key's square, plus the second times the key.
struct Ghash<'a> {
    powers: &'a Powers,
    sums: Vector,
}

impl<'a> Ghash<'a> {
    /// Begins with `bytes`, padded with zeros to whole blocks.
    #[rite(v3_crypto)]
    fn new(powers: &'a Powers, bytes: &[u8]) -> Self {
        // The first two blocks wait for no multiplication.
        let (first, rest) = bytes.split_first_chunk().unwrap_or((&[0_u8; 32], bytes));
        let mut hash = Ghash { powers, sums: reverse(cast(*first)) };
        let (pairs, rest) = rest.as_chunks::<32>();
        for pair in pairs {
            hash.absorb_two(cast(*pair));
        }
        for block in rest.chunks(16) {
            hash.absorb_one(cast(load(block)));
        }
        hash
    }

    #[rite(v3_crypto)]
    fn absorb_four(&mut self, [earlier, later]: [Vector; 2]) {
        let ([a, b], [c, d]) =
            (self.powers.fourth.partly_times(self.sums), self.powers.second.partly_times(reverse(earlier)));
        let high = xor(b, xor(d, reverse(later)));
        self.sums = xor(fold(xor(a, c)), high);
    }

    #[rite(v3_crypto)]
    fn absorb_two(&mut self, blocks: Vector) {
        self.sums = xor(self.powers.second.times(self.sums), reverse(blocks));
    }

    #[rite(v3_crypto)]
    fn absorb_one(&mut self, block: __m128i) {
        let blocks = _mm256_set_m128i(block, _mm_setzero_si128());
        self.sums = xor(self.powers.first.times(self.sums), reverse(blocks));
    }

    #[rite(v3_crypto)]
    fn finish(self) -> __m128i {
        let Powers { first, second, .. } = self.powers;
        let powers = Factor {
            value: _mm256_blend_epi32::<0xf0>(second.value, first.value),
            folded: _mm256_blend_epi32::<0xf0>(second.folded, first.folded),
        };
        let [low, high]: [__m128i; 2] = cast(reverse(powers.times(self.sums)));
        _mm_xor_si128(low, high)
    }
}

impl Factor {
    /// In a square, the products of unlike halves cancel.
    #[rite(v3_crypto)]
    fn squared(self) -> Self {
        let low = clmul::<0x00>(self.value, self.value);
        let high = clmul::<0x11>(self.value, self.value);
        Factor::new(xor(fold(fold(low)), high))
    }
}

/// `bytes` as a little-endian number.
#[inline(always)]
fn load(bytes: &[u8]) -> u128 {
    part::load(bytes, |[first, last], start| {
        u128::from_le_bytes(first) | u128::from_le_bytes(last) << (8 * start)
    })
}

/// Fills `bytes` from the low end of `number`.
#[inline(always)]
fn store(bytes: &mut [u8], number: u128) {
    part::store(bytes, |start| [number.to_le_bytes(), (number >> (8 * start)).to_le_bytes()]);
}
