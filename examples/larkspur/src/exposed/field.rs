//! Arithmetic modulo secp256k1's prime, in variable time. Four full limbs need half the multiplications of the
//! libraries' five partial ones.

use std::arch::x86_64::{_addcarry_u64, _subborrow_u64};
use std::ops::{Mul, Sub};

use ruint::aliases::U256;

/// The prime is 2²⁵⁶ less this.
pub const EXCESS: u64 = 0x1_0000_03d1;

/// Any number below 2²⁵⁶, least significant limb first, standing for its remainder.
#[derive(Clone, Copy)]
pub struct Field(pub [u64; 4]);

impl Field {
    /// The sum, which must be below 2²⁵⁶.
    #[inline]
    pub fn plus(self, term: u64) -> Field {
        Field(add(self.0, [term, 0, 0, 0]).0)
    }

    /// The remainder, big-endian.
    pub fn to_bytes(self) -> [u8; 32] {
        let (less_prime, carry) = add(self.0, [EXCESS, 0, 0, 0]);
        let limbs = if carry == 1 { less_prime } else { self.0 };
        [3, 2, 1, 0].map(|limb| limbs[limb].to_be_bytes()).as_flattened().as_chunks().0[0]
    }

    /// The inverse, unless this stands for zero.
    pub fn invert(self) -> Option<Field> {
        U256::from_limbs(self.0).inv_mod(-U256::from(EXCESS)).map(|inverse| Field(inverse.into_limbs()))
    }
}

impl Mul for Field {
    type Output = Field;

    #[inline(always)]
    fn mul(self, other: Field) -> Field {
        // Whole rows are added, so that each carry stays in the processor's flag.
        let (mut low, mut high) = ([0; 4], [0; 4]);
        for (place, factor) in other.0.into_iter().enumerate() {
            let (row, top) = scale(self.0, factor);
            let (sum, carry) = if place == 0 { (row, 0) } else { add(high, row) };
            (low[place], high) = (sum[0], [sum[1], sum[2], sum[3], add_carry(top, carry)]);
        }
        // Each 2²⁵⁶ is worth the excess.
        let (row, top) = scale(high, EXCESS);
        let (sum, carry) = add(low, row);
        let (low, high) = add_carry(top, carry).carrying_mul(EXCESS, 0);
        match add(sum, [low, high, 0, 0]) {
            (sum, 0) => Field(sum),
            (sum, _) => {
                std::hint::cold_path();
                Field(sum).plus(EXCESS)
            }
        }
    }
}

impl Sub for Field {
    type Output = Field;

    #[inline(always)]
    #[expect(clippy::suspicious_arithmetic_impl, reason = "the product selects without a branch")]
    fn sub(self, other: Field) -> Field {
        let (difference, borrowed) = subtract(self.0, other.0);
        match subtract(difference, [EXCESS * u64::from(borrowed), 0, 0, 0]) {
            (difference, 0) => Field(difference),
            (difference, _) => {
                std::hint::cold_path();
                Field(subtract(difference, [EXCESS, 0, 0, 0]).0)
            }
        }
    }
}

/// The product's four lower limbs, and its fifth.
#[inline(always)]
fn scale(limbs: [u64; 4], factor: u64) -> ([u64; 4], u64) {
    let [a, b, c, d] = limbs.map(|limb| limb.carrying_mul(factor, 0));
    let ([second, third, fourth, top], _) = add([b.0, c.0, d.0, 0], [a.1, b.1, c.1, d.1]);
    ([a.0, second, third, fourth], top)
}

/// The sum and its carry. The intrinsic compiles to fewer instructions than `carrying_add`.
#[inline(always)]
fn add(mut limbs: [u64; 4], other: [u64; 4]) -> ([u64; 4], u8) {
    let mut carry = 0;
    for (limb, other) in limbs.iter_mut().zip(other) {
        carry = _addcarry_u64(carry, *limb, other, limb);
    }
    (limbs, carry)
}

#[inline(always)]
fn add_carry(mut limb: u64, carry: u8) -> u64 {
    _addcarry_u64(carry, limb, 0, &mut limb);
    limb
}

#[inline(always)]
fn subtract(mut limbs: [u64; 4], other: [u64; 4]) -> ([u64; 4], u8) {
    let mut borrow = 0;
    for (limb, other) in limbs.iter_mut().zip(other) {
        borrow = _subborrow_u64(borrow, *limb, other, limb);
    }
    (limbs, borrow)
}

#[cfg(test)]
pub mod tests {
    use k256::Secp256k1;
    use k256::elliptic_curve::hazmat::FieldArithmetic;

    use super::*;

    /// Random numbers never reach the second carry or borrow, or lie above the prime. These do.
    pub fn extremes() -> impl Iterator<Item = Field> {
        let lows = [0, 1, EXCESS, EXCESS.wrapping_neg() - 1, EXCESS.wrapping_neg(), u64::MAX];
        lows.into_iter().flat_map(|low| [0, 1 << 63, u64::MAX].map(|high| Field([low, high, high, high])))
    }

    #[test]
    fn the_extremes_agree_with_k256() {
        let theirs = |value: Field| {
            <Secp256k1 as FieldArithmetic>::FieldElement::from_bytes(&value.to_bytes().into()).unwrap()
        };
        for (one, other) in extremes().flat_map(|one| extremes().map(move |other| (one, other))) {
            assert_eq!((one * other).to_bytes(), *(theirs(one) * theirs(other)).to_bytes());
            assert_eq!((one - other).to_bytes(), *(theirs(one) - theirs(other)).to_bytes());
            let inverse = theirs(one).invert().into_option();
            assert_eq!(one.invert().map(Field::to_bytes), inverse.map(|inverse| inverse.to_bytes().into()));
        }
    }
}
