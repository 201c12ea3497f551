//! Eight elements of the field at once, in AVX-512's 52-bit multiplications.

use std::arch::x86_64::*;
use std::ops::{Mul, Sub};

use archmage::{X64V4xToken, arcane, rite};
use bytemuck::cast;

use super::field::{EXCESS, Field};

const LIMB_MAX: u64 = (1 << 52) - 1;
/// The part of the last limb that is below 2²⁵⁶.
const TOP_MAX: u64 = (1 << 48) - 1;
const PRIME: [u64; 5] = [LIMB_MAX - (EXCESS - 1), LIMB_MAX, LIMB_MAX, LIMB_MAX, TOP_MAX];

/// Limbs of 52 bits, least significant first. The last may pass [`TOP_MAX`] by a carry of a few bits.
type Limbs = [__m512i; 5];

/// A number in each lane, standing for its remainder.
#[derive(Clone, Copy)]
pub struct Lanes(X64V4xToken, Limbs);

impl Lanes {
    /// The first and the second of each pair of numbers, which have four full limbs.
    #[arcane(nested)]
    pub fn pair(proof: X64V4xToken, pairs: &[[[u64; 4]; 2]; 8]) -> [Lanes; 2] {
        let word =
            |half: usize, word: usize| -> __m512i { cast(pairs.each_ref().map(|pair| pair[half][word])) };
        let half = |half: usize| {
            let (a, b, c, d) = (word(half, 0), word(half, 1), word(half, 2), word(half, 3));
            Lanes(
                proof,
                [
                    low(a),
                    low(_mm512_shrdi_epi64::<52>(a, b)),
                    low(_mm512_shrdi_epi64::<40>(b, c)),
                    low(_mm512_shrdi_epi64::<28>(c, d)),
                    _mm512_srli_epi64::<16>(d),
                ],
            )
        };
        [half(0), half(1)]
    }

    #[inline(always)]
    pub fn get(self, lane: usize) -> Field {
        let [a, b, c, d, e] = self.1.map(|limb| cast::<_, [u64; 8]>(limb)[lane]);
        // What passes 2²⁵⁶ leaves the limbs below it far from full, so its worth can be added without overflow.
        Field([a | b << 52, b >> 12 | c << 40, c >> 24 | d << 28, d >> 36 | e << 16]).plus((e >> 48) * EXCESS)
    }

    /// Exchanges the lanes whose indices differ by the bit `distance`.
    #[inline(always)]
    pub fn swapped(self, distance: u64) -> Lanes {
        Lanes(self.0, swap(self.0, &self.1, distance))
    }
}

impl Mul for Lanes {
    type Output = Lanes;

    #[inline(always)]
    fn mul(self, other: Lanes) -> Lanes {
        Lanes(self.0, multiply(self.0, &self.1, &other.1))
    }
}

impl Sub for Lanes {
    type Output = Lanes;

    #[inline(always)]
    fn sub(self, other: Lanes) -> Lanes {
        Lanes(self.0, subtract(self.0, &self.1, &other.1))
    }
}

#[arcane]
fn multiply(_proof: X64V4xToken, one: &Limbs, other: &Limbs) -> Limbs {
    let mut wide = [_mm512_setzero_si512(); 10];
    for row in 0..5 {
        for column in 0..5 {
            wide[row + column] = _mm512_madd52lo_epu64(wide[row + column], one[row], other[column]);
            wide[row + column + 1] = _mm512_madd52hi_epu64(wide[row + column + 1], one[row], other[column]);
        }
    }
    // Each 2²⁶⁰ is worth 16 times the excess.
    let worth = splat(EXCESS << 4);
    let mut sums = [wide[0], wide[1], wide[2], wide[3], wide[4], _mm512_setzero_si512()];
    for limb in 0..5 {
        let upper = wide[limb + 5];
        sums[limb] = _mm512_madd52lo_epu64(sums[limb], upper, worth);
        sums[limb + 1] = _mm512_madd52hi_epu64(sums[limb + 1], upper, worth);
        // A multiplication reads only 52 bits of a sum. The last has no more.
        if limb < 4 {
            sums[limb + 1] = _mm512_madd52lo_epu64(sums[limb + 1], _mm512_srli_epi64::<52>(upper), worth);
        }
    }
    let [limbs @ .., beyond] = sums;
    carry(limbs, beyond)
}

#[arcane]
fn subtract(_proof: X64V4xToken, one: &Limbs, other: &Limbs) -> Limbs {
    let mut limbs = *one;
    for limb in 0..5 {
        // With twice the prime, no limb goes below zero.
        limbs[limb] = _mm512_sub_epi64(_mm512_add_epi64(one[limb], splat(2 * PRIME[limb])), other[limb]);
    }
    carry(limbs, _mm512_setzero_si512())
}

#[arcane]
fn swap(_proof: X64V4xToken, limbs: &Limbs, distance: u64) -> Limbs {
    let sources = _mm512_xor_si512(cast([0_u64, 1, 2, 3, 4, 5, 6, 7]), splat(distance));
    let mut limbs = *limbs;
    for limb in &mut limbs {
        *limb = _mm512_permutexvar_epi64(sources, *limb);
    }
    limbs
}

/// Brings limbs of up to 60 bits, and a sixth of up to 40, back to five of 52.
#[rite(v4x)]
fn carry(mut limbs: Limbs, beyond: __m512i) -> Limbs {
    let over = _mm512_add_epi64(_mm512_srli_epi64::<48>(limbs[4]), _mm512_slli_epi64::<4>(beyond));
    limbs[4] = _mm512_and_si512(limbs[4], splat(TOP_MAX));
    limbs[0] = _mm512_madd52lo_epu64(limbs[0], over, splat(EXCESS));
    limbs[1] = _mm512_madd52hi_epu64(limbs[1], over, splat(EXCESS));
    for limb in 0..4 {
        limbs[limb + 1] = _mm512_add_epi64(limbs[limb + 1], _mm512_srli_epi64::<52>(limbs[limb]));
        limbs[limb] = low(limbs[limb]);
    }
    limbs
}

#[rite(v4x)]
fn low(limb: __m512i) -> __m512i {
    _mm512_and_si512(limb, splat(LIMB_MAX))
}

#[rite(v4x)]
fn splat(value: u64) -> __m512i {
    _mm512_set1_epi64(value.cast_signed())
}

#[cfg(test)]
mod tests {
    use archmage::SimdToken;

    use super::super::field::tests::extremes;
    use super::*;

    /// The later results start from the loose limbs of earlier ones.
    fn results<F: Copy + Mul<Output = F> + Sub<Output = F>>([a, b]: [F; 2]) -> [F; 6] {
        let (product, difference) = (a * b, a - b);
        [
            product,
            difference,
            product * difference,
            product - difference,
            difference * difference,
            b - product,
        ]
    }

    #[test]
    #[ignore = "needs AVX-512"]
    fn the_extremes_agree_with_one_element_at_a_time() {
        let proof = X64V4xToken::summon().expect("this processor has no AVX-512");
        let pairs: Vec<_> =
            extremes().flat_map(|one| extremes().map(move |other| [one.0, other.0])).collect();
        for pairs in pairs.array_windows::<8>() {
            let together = results(Lanes::pair(proof, pairs));
            for (lane, pair) in pairs.iter().enumerate() {
                let alone = results(pair.map(Field)).map(Field::to_bytes);
                assert_eq!(together.map(|lanes| lanes.get(lane).to_bytes()), alone);
            }
        }
    }
}
