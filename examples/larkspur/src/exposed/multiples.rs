//! Multiples of the generator, as sums of one entry from each row of a table.

use archmage::{SimdToken, X64V4xToken, arcane};
use k256::elliptic_curve::ops::Reduce;
use k256::{FieldBytes, Scalar};

use super::field::Field;
use super::lanes::Lanes;
use super::point::Point;

/// Both coordinates of a point, least significant limb first.
type Entry = [[u64; 4]; 2];

/// Row `place` has the generator times `(byte + 2) · 256^place` for each byte. With the 2, no entry is the point at
/// infinity, and each is a greater multiple than any sum from the rows before it.
#[repr(align(64))]
struct Table([u8; 32 * 256 * size_of::<Entry>()]);

static TABLE: Table = Table(*include_bytes!(concat!(env!("OUT_DIR"), "/multiples")));

/// The generator times each of one or two scalars.
pub fn generator_times<const N: usize>(scalars: [Scalar; N]) -> [Point<Field>; N] {
    match X64V4xToken::summon() {
        Some(proof) => in_lanes(proof, scalars),
        None => scalars.map(in_turn),
    }
}

/// The entries that add up to the generator times `scalar`. They are all fetched now, so that the misses overlap.
#[inline(always)]
fn terms(scalar: Scalar) -> [&'static Entry; 32] {
    let rows: &[[Entry; 256]; 32] = bytemuck::from_bytes(&TABLE.0);
    let bytes = (scalar - Scalar::reduce(&FieldBytes::from([2; 32]))).to_bytes();
    let terms = std::array::from_fn(|place| &rows[place][usize::from(bytes[31 - place])]);
    terms.into_iter().for_each(seedbed_node::prefetch);
    terms
}

fn in_turn(scalar: Scalar) -> Point<Field> {
    let [first, second, rest @ ..] = terms(scalar).map(|entry| entry.map(Field));
    rest.into_iter().fold(Point::sum(first, second), Point::plus_affine)
}

/// Each lane sums a run of one scalar's terms. Then neighbouring lanes are added until each scalar has one sum.
#[arcane]
fn in_lanes<const N: usize>(proof: X64V4xToken, scalars: [Scalar; N]) -> [Point<Field>; N] {
    let (terms, run) = (scalars.map(terms), 32 * N / 8);
    let at =
        |step: usize| Lanes::pair(proof, std::array::from_fn(|lane| terms.as_flattened()[lane * run + step]));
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
    use super::*;
    use crate::curve::KeyPair;

    /// Between them, the scalars use every entry of the table.
    #[test]
    fn each_way_of_summing_gives_libsecp256k1s_key() {
        let key = |point: Point<Field>| point.compress(point.zzz.invert().unwrap());
        for first in 0..=255_u8 {
            let bytes = FieldBytes::from_fn(|place| first.wrapping_add(place as u8));
            let scalar = Scalar::reduce(&bytes) + Scalar::reduce(&FieldBytes::from([2; 32]));
            let [ours, opposite] =
                [scalar, -scalar].map(|scalar| KeyPair::new(scalar.to_bytes().into()).public());
            assert_eq!(key(in_turn(scalar)), ours);
            assert_eq!(generator_times([scalar]).map(key), [ours]);
            assert_eq!(generator_times([-scalar, scalar]).map(key), [opposite, ours]);
        }
    }
}
