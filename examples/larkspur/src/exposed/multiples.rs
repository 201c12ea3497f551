//! Multiples of the generator, as sums of one entry from each row of a table.

use archmage::{SimdToken, X64V3Token, X64V4xToken, arcane};
use k256::Scalar;

use super::field::{EXCESS, Field};
use super::lanes::Lanes;
use super::point::Point;
use super::{ORDER, number};

/// The bits of a scalar that one row stands for.
const WIDTH: usize = 11;
const ROWS: usize = 256_usize.div_ceil(WIDTH);
const ROW_LEN: usize = 1 << (WIDTH - 1);

/// Both coordinates of a point, least significant limb first.
type Entry = [[u64; 4]; 2];

/// Row `place` has the generator times `digit · 2048^place` for each odd digit below 2048. So no entry is the point at
/// infinity, and each is a greater multiple than any sum from the rows before it.
#[repr(align(64))]
struct Table([u8; ROWS * ROW_LEN * size_of::<Entry>()]);

static TABLE: Table = Table(*include_bytes!(concat!(env!("OUT_DIR"), "/multiples")));

/// The generator times each of one or two scalars.
pub fn generator_times<const N: usize>(scalars: [Scalar; N]) -> [Point<Field>; N] {
    let terms = scalars.map(terms);
    match (X64V4xToken::summon(), X64V3Token::summon()) {
        (Some(proof), _) => in_lanes(proof, &terms),
        (None, Some(proof)) => terms.each_ref().map(|terms| in_turn_with_mulx(proof, terms)),
        (None, None) => terms.each_ref().map(in_turn),
    }
}

/// An entry of the table, or its opposite.
#[derive(Clone, Copy)]
struct Term {
    entry: &'static Entry,
    is_negated: bool,
}

impl Term {
    #[inline(always)]
    fn point(self) -> Entry {
        let (&[x, y], mask) = (self.entry, u64::from(self.is_negated).wrapping_neg());
        // The prime less `y`. No entry's lowest limb is so large that this borrows.
        [x, [(y[0] ^ mask) - ((EXCESS - 1) & mask), y[1] ^ mask, y[2] ^ mask, y[3] ^ mask]]
    }
}

/// The terms that add up to the generator times `scalar`. They are all fetched now, so that the misses overlap.
///
/// An odd number is a sum of odd digits from -2047 to 2047. Each digit is 12 of the number's bits with
/// the lowest set, less 2048. The last has nothing taken off. An even scalar is the opposite of an odd one.
#[inline(always)]
fn terms(scalar: Scalar) -> [Term; ROWS] {
    let scalar = number(scalar);
    let rows: &[[Entry; ROW_LEN]; ROWS] = bytemuck::from_bytes(&TABLE.0);
    let is_even = !scalar.bit(0);
    let mut rest = if is_even { ORDER - scalar } else { scalar };
    std::array::from_fn(|place| {
        let bits = rest.as_limbs()[0] as usize >> 1;
        rest >>= WIDTH;
        let is_negative = bits & ROW_LEN == 0 && place < ROWS - 1;
        let entry = &rows[place][(bits ^ usize::from(is_negative).wrapping_neg()) % ROW_LEN];
        Term { entry, is_negated: is_negative != is_even }
    })
}

#[inline(always)]
fn in_turn(terms: &[Term; ROWS]) -> Point<Field> {
    let at = |place: usize| terms[place].point().map(Field);
    let mut sum = Point::sum(at(0), at(1));
    for place in 2..ROWS {
        sum = sum.plus_affine(at(place));
    }
    sum
}

/// The same code, compiled with a multiplication that leaves the carry alone.
#[arcane]
fn in_turn_with_mulx(_proof: X64V3Token, terms: &[Term; ROWS]) -> Point<Field> {
    in_turn(terms)
}

/// Each lane sums a run of one scalar's terms. Then neighbouring lanes are added until each scalar has one sum.
#[arcane]
fn in_lanes<const N: usize>(proof: X64V4xToken, terms: &[[Term; ROWS]; N]) -> [Point<Field>; N] {
    let (terms, run) = (terms.as_flattened(), ROWS * N / 8);
    let at = |step: usize| Lanes::pair(proof, &std::array::from_fn(|lane| terms[lane * run + step].point()));
    let mut sums = Point::sum(at(0), at(1));
    for step in 2..run {
        sums = sums.plus_affine(at(step));
    }
    for level in 0..(8 / N).ilog2() {
        sums = sums.plus(sums.map(|lanes| lanes.swapped(1 << level)));
    }
    std::array::from_fn(|index| sums.map(|lanes| lanes.get(index * 8 / N)))
}

#[cfg(test)]
mod tests {
    use ruint::aliases::U256;

    use super::super::reduce;
    use super::*;
    use crate::curve::KeyPair;

    /// Between them, the scalars use every entry that any scalar can, with both signs.
    #[test]
    fn each_way_of_summing_gives_libsecp256k1s_key() {
        let key = |point: Point<Field>| point.compress(point.zzz.invert().unwrap());
        for first in 0..1 << WIDTH {
            let bits =
                (0..ROWS).map(|place| U256::from((first + place) % (1 << WIDTH)) << (WIDTH * place + 1));
            let scalar = reduce(bits.fold(U256::ONE, |sum, bits| sum | bits).to_be_bytes());
            let [ours, opposite] =
                [scalar, -scalar].map(|scalar| KeyPair::new(scalar.to_bytes().into()).public());
            assert_eq!(key(in_turn(&terms(scalar))), ours);
            if let Some(proof) = X64V3Token::summon() {
                assert_eq!(key(in_turn_with_mulx(proof, &terms(scalar))), ours);
            }
            assert_eq!(generator_times([scalar]).map(key), [ours]);
            assert_eq!(generator_times([-scalar, scalar]).map(key), [opposite, ours]);
        }
    }
}
