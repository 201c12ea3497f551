//! XXH3-64, with the loop for long inputs in the widest vectors that the processor has.
//!
//! Every payload passes through here, and no library chooses AVX-512 at run time. The steps are those of the
//! xxHash specification's "large input" algorithm, with the default secret.

use fearless_simd::{Level, dispatch, prelude::*, u8x64, u64x8};
use twox_hash::XxHash3_64;

const SHORT_MAX: usize = 240;
const STRIPE: usize = 64;
const BLOCK_STRIPES: usize = 16;

const PRIME32: [u64; 3] = [0x9e37_79b1, 0x85eb_ca77, 0xc2b2_ae3d];
const PRIME64: [u64; 5] = [
    0x9e37_79b1_85eb_ca87,
    0xc2b2_ae3d_27d4_eb4f,
    0x1656_67b1_9e37_79f9,
    0x85eb_ca77_c2b2_ae63,
    0x27d4_eb2f_1656_67c5,
];
const START: [u64; 8] =
    [PRIME32[2], PRIME64[0], PRIME64[1], PRIME64[2], PRIME64[3], PRIME32[1], PRIME64[4], PRIME32[0]];
const SECRET: [u8; 192] = xxhash_rust::const_xxh3::const_custom_default_secret(0);

/// The choice of vectors.
#[derive(Clone, Copy)]
pub(crate) struct Xxh3(Level);

impl Xxh3 {
    #[inline]
    pub fn new() -> Self {
        Self(Level::new())
    }

    #[inline]
    pub fn hash(self, bytes: &[u8]) -> u64 {
        if bytes.len() <= SHORT_MAX {
            XxHash3_64::oneshot(bytes)
        } else {
            dispatch!(self.0, simd => long(simd, bytes))
        }
    }
}

#[inline(always)]
fn lanes<S: Simd>(simd: S, bytes: &[u8], start: usize) -> u64x8<S> {
    u8x64::from_slice(simd, &bytes[start..start + STRIPE]).bitcast()
}

/// What a stripe adds to the accumulators, given its place in the secret.
#[inline(always)]
fn contribution<S: Simd>(simd: S, stripe: &[u8], place: usize) -> u64x8<S> {
    let data = lanes(simd, stripe, 0);
    let keyed = data ^ lanes(simd, &SECRET, place);
    (keyed & 0xffff_ffff) * (keyed >> 32) + data.slide_within_blocks::<1>(data)
}

#[inline(always)]
fn long<S: Simd>(simd: S, bytes: &[u8]) -> u64 {
    let mut sums = u64x8::from_slice(simd, &START);
    // The last stripe is treated apart, even when it is a whole one.
    let (stripes, _) = bytes[..bytes.len() - 1].as_chunks::<STRIPE>();
    let (blocks, rest) = stripes.as_chunks::<BLOCK_STRIPES>();
    for block in blocks {
        for (index, stripe) in block.iter().enumerate() {
            sums += contribution(simd, stripe, 8 * index);
        }
        sums = (sums ^ (sums >> 47) ^ lanes(simd, &SECRET, SECRET.len() - STRIPE)) * PRIME32[0];
    }
    for (index, stripe) in rest.iter().enumerate() {
        sums += contribution(simd, stripe, 8 * index);
    }
    sums += contribution(simd, &bytes[bytes.len() - STRIPE..], SECRET.len() - STRIPE - 7);

    // Through memory, since the compiler otherwise shuffles the lanes about for longer than the rest takes.
    let sums = sums ^ lanes(simd, &SECRET, 11);
    merge(&sums, bytes.len())
}

#[inline(never)]
fn merge(sums: &[u64; 8], length: usize) -> u64 {
    let mut hash = (length as u64).wrapping_mul(PRIME64[0]);
    for pair in 0..4 {
        let product = u128::from(sums[2 * pair]) * u128::from(sums[2 * pair + 1]);
        hash = hash.wrapping_add(product as u64 ^ (product >> 64) as u64);
    }
    hash = (hash ^ hash >> 37).wrapping_mul(0x1656_6791_9e37_79f9);
    hash ^ hash >> 32
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Dice;

    #[test]
    fn every_length_and_vector_width_agrees_with_the_library() {
        let bytes: [u8; 4200] = Dice::new(1, "xxh3").bytes();
        let best = Level::new();
        let mut levels = vec![best, Level::baseline()];
        #[cfg(target_arch = "x86_64")]
        levels.extend(
            [best.as_avx2().map(Simd::level), best.as_sse4_2().map(Simd::level)].into_iter().flatten(),
        );
        for length in 0..bytes.len() - 64 {
            let bytes = &bytes[length % 64..][..length];
            let expected = XxHash3_64::oneshot(bytes);
            for &level in &levels {
                assert_eq!(Xxh3(level).hash(bytes), expected, "{length} bytes with {level:?}");
            }
        }
    }
}
