//! Inversion modulo a 256-bit prime, in variable time.
//!
//! This is the binary GCD as Pornin arranges it ("Optimized Binary GCD for Modular Inversion", 2020): many steps are
//! taken on the top and bottom words alone, and then applied to the whole numbers at once. Unlike his, a step here
//! removes every trailing zero, and the loop stops when it is done.

use std::hint::select_unpredictable;

const BITS: u32 = 62;
const MASK: i64 = (1 << BITS) - 1;

/// A number in limbs of [`BITS`] bits, least significant first. The last has the sign.
type Number = [i64; 5];

/// An odd prime above 2²⁵⁵.
pub struct Modulus {
    prime: Number,
    /// Modulo 2⁶⁴.
    inverse: i64,
}

impl Modulus {
    pub const fn new(prime: [u64; 4]) -> Self {
        // Each of Newton's steps doubles the bits that are right.
        let mut inverse: u64 = 1;
        while prime[0].wrapping_mul(inverse) != 1 {
            inverse = inverse.wrapping_mul(2_u64.wrapping_sub(prime[0].wrapping_mul(inverse)));
        }
        Modulus { prime: split(prime), inverse: inverse.cast_signed() }
    }

    /// The inverse of `value`, unless that is a multiple of the prime. It may exceed the prime.
    pub fn invert(&self, value: [u64; 4]) -> Option<[u64; 4]> {
        // Throughout, `b` is odd, and modulo the prime `a` is `u` times the value and `b` is `v` times it.
        let (mut a, mut b, mut u, mut v) = (split(value), self.prime, [1, 0, 0, 0, 0], [0; 5]);
        while a != [0; 5] {
            let [(next_a, next_u), (next_b, next_v)] = steps(&a, &b).map(
                #[inline(always)]
                |[f, g]| {
                    let next = shifted_sum([(f, &a), (g, &b)]);
                    // The top words can misjudge which of two close numbers is greater.
                    if next[4] < 0 {
                        std::hint::cold_path();
                        return (shifted_sum([(-f, &a), (-g, &b)]), self.shifted_sum(-f, &u, -g, &v));
                    }
                    (next, self.shifted_sum(f, &u, g, &v))
                },
            );
            (a, b, u, v) = (next_a, next_b, next_u, next_v);
        }
        while v[4] >> 8 != 0 {
            v = shifted_sum([(1 << BITS, &v), (-v[4].signum() << BITS, &self.prime)]);
        }
        (b == [1, 0, 0, 0, 0]).then(|| join(v))
    }

    /// `(f·u + g·v) / 2⁶²` modulo the prime.
    #[inline(always)]
    fn shifted_sum(&self, f: i64, u: &Number, g: i64, v: &Number) -> Number {
        let low = f.wrapping_mul(u[0]).wrapping_add(g.wrapping_mul(v[0]));
        let cancelling = low.wrapping_mul(self.inverse).wrapping_neg() << 2 >> 2;
        shifted_sum([(f, u), (g, v), (cancelling, &self.prime)])
    }
}

/// The factors of `a` and `b` that give each of them, times 2⁶², after it has been halved 62 times.
#[inline(always)]
fn steps(a: &Number, b: &Number) -> [[i64; 2]; 2] {
    let top = (2..5).rfind(|&limb| a[limb] | b[limb] != 0).unwrap_or(1);
    let [a_top, b_top] = [a, b].map(|number| (number[top] as u128) << BITS | number[top - 1] as u128);
    let excess = 64_u32.saturating_sub((a_top | b_top).leading_zeros());
    // Each is a number's top word, its bottom word, and its two factors.
    let mut a = [(a_top >> excess) as u64, a[0] as u64, 1, 0];
    let mut b = [(b_top >> excess) as u64, b[0] as u64, 0, 1];
    let (mut left, mut zeros) = (BITS, a[1].trailing_zeros());
    while zeros < left {
        left -= zeros;
        a = [a[0] >> zeros, a[1] >> zeros, a[2], a[3]];
        b = [b[0], b[1], b[2] << zeros, b[3] << zeros];
        zeros = a[1].wrapping_sub(b[1]).trailing_zeros();
        let swaps = a[0] < b[0];
        for word in 0..4 {
            let (greater, lesser) = (
                select_unpredictable(swaps, b[word], a[word]),
                select_unpredictable(swaps, a[word], b[word]),
            );
            (a[word], b[word]) = (greater.wrapping_sub(lesser), lesser);
        }
    }
    [[a[2], a[3]], [b[2] << left, b[3] << left]].map(|factors| factors.map(u64::cast_signed))
}

/// The sum of the products, which is a multiple of 2⁶², divided by that.
#[inline(always)]
fn shifted_sum<const N: usize>(terms: [(i64, &Number); N]) -> Number {
    let column = |limb: usize| {
        terms.iter().map(|(factor, number)| i128::from(*factor) * i128::from(number[limb])).sum::<i128>()
    };
    let (mut result, mut carry) = ([0; 5], column(0) >> BITS);
    for limb in 1..5 {
        carry += column(limb);
        result[limb - 1] = carry as i64 & MASK;
        carry >>= BITS;
    }
    result[4] = carry as i64;
    result
}

const fn split([a, b, c, d]: [u64; 4]) -> Number {
    [
        a as i64 & MASK,
        (a >> 62 | b << 2) as i64 & MASK,
        (b >> 60 | c << 4) as i64 & MASK,
        (c >> 58 | d << 6) as i64 & MASK,
        (d >> 56) as i64,
    ]
}

fn join(number: Number) -> [u64; 4] {
    [0, 1, 2, 3].map(|word| (number[word] >> (2 * word) | number[word + 1] << (62 - 2 * word)) as u64)
}
