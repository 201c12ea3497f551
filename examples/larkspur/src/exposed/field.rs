//! Arithmetic modulo secp256k1's prime, in variable time. Four full limbs need half the multiplications of the
//! libraries' five partial ones.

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
        Field(add(self.0, term.into()).0)
    }

    /// The remainder, big-endian.
    pub fn to_bytes(self) -> [u8; 32] {
        let (less_prime, was_over) = add(self.0, EXCESS.into());
        let limbs = if was_over { less_prime } else { self.0 };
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
        let mut wide = [0; 8];
        for (row, one) in self.0.into_iter().enumerate() {
            let mut carry = 0;
            for (column, other) in other.0.into_iter().enumerate() {
                (wide[row + column], carry) = one.carrying_mul_add(other, wide[row + column], carry);
            }
            wide[row + 4] = carry;
        }
        // Each 2²⁵⁶ is worth the excess.
        let (mut low, mut carry) = ([0; 4], 0);
        for limb in 0..4 {
            (low[limb], carry) = wide[limb + 4].carrying_mul_add(EXCESS, wide[limb], carry);
        }
        match add(low, u128::from(carry) * u128::from(EXCESS)) {
            (sum, false) => Field(sum),
            (sum, true) => {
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
            (difference, false) => Field(difference),
            (difference, true) => {
                std::hint::cold_path();
                Field(subtract(difference, [EXCESS, 0, 0, 0]).0)
            }
        }
    }
}

#[inline(always)]
fn add(mut limbs: [u64; 4], term: u128) -> ([u64; 4], bool) {
    let mut carry = false;
    for (limb, term) in limbs.iter_mut().zip([term as u64, (term >> 64) as u64, 0, 0]) {
        (*limb, carry) = limb.carrying_add(term, carry);
    }
    (limbs, carry)
}

#[inline(always)]
fn subtract(mut limbs: [u64; 4], other: [u64; 4]) -> ([u64; 4], bool) {
    let mut borrow = false;
    for (limb, other) in limbs.iter_mut().zip(other) {
        (*limb, borrow) = limb.borrowing_sub(other, borrow);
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
