//! Adding points, over one field element or eight at once. The formulas are the Explicit-Formulas Database's.
//!
//! None can add a point to itself or its opposite. That gives a `zzz` of zero, which every later sum keeps and which
//! has no inverse, so it cannot lead to a wrong result.

use std::ops::{Mul, Sub};

use super::field::Field;
use crate::curve::PublicKey;

/// The point `(x / zz, y / zzz)`, where `zz³ = zzz²`.
#[derive(Clone, Copy)]
pub struct Point<F> {
    pub x: F,
    pub y: F,
    pub zz: F,
    pub zzz: F,
}

impl<F: Copy + Mul<Output = F> + Sub<Output = F>> Point<F> {
    /// The sum of two points given as `x` and `y` (`mmadd-2008-s`).
    #[inline(always)]
    pub fn sum([x, y]: [F; 2], other: [F; 2]) -> Self {
        let (p, r) = (other[0] - x, other[1] - y);
        let pp = p * p;
        let (ppp, q) = (p * pp, x * pp);
        let x = r * r - q - q - ppp;
        Point { x, y: r * (q - x) - y * ppp, zz: pp, zzz: ppp }
    }

    /// `madd-2008-s`.
    #[inline(always)]
    pub fn plus_affine(self, [x, y]: [F; 2]) -> Self {
        Point::sum([self.x, self.y], [x * self.zz, y * self.zzz]).over(self.zz, self.zzz)
    }

    /// `add-2008-s`.
    #[inline(always)]
    pub fn plus(self, other: Self) -> Self {
        Point::sum([self.x * other.zz, self.y * other.zzz], [other.x * self.zz, other.y * self.zzz])
            .over(self.zz * other.zz, self.zzz * other.zzz)
    }

    #[inline(always)]
    pub fn map<G>(self, change: impl Fn(F) -> G) -> Point<G> {
        Point { x: change(self.x), y: change(self.y), zz: change(self.zz), zzz: change(self.zzz) }
    }

    /// Takes account of the denominators that both terms of a sum had.
    #[inline(always)]
    fn over(self, zz: F, zzz: F) -> Self {
        Point { zz: self.zz * zz, zzz: self.zzz * zzz, ..self }
    }
}

impl Point<Field> {
    pub fn compress(&self, zzz_inverse: Field) -> PublicKey {
        let z_inverse = self.zz * zzz_inverse;
        let mut key = [2 + ((self.y * zzz_inverse).to_bytes()[31] & 1); 33];
        key[1..].copy_from_slice(&(self.x * z_inverse * z_inverse).to_bytes());
        key
    }
}
