//! Multiplying the generator by adding up entries of a large table.
//!
//! libsecp256k1's own table is small, and it reads all of it to hide the secret. A simulated node has none to hide.

use secp256k1::{PublicKey, SecretKey, ffi};

use crate::digits::{DIGIT_BITS, DIGIT_MAX, PLACES};

/// Keeps each entry within one cache line.
#[repr(align(64))]
struct Table([u8; PLACES * DIGIT_MAX * 64]);

/// For each place, the generator times each digit but zero in that place, in the library's own form.
static TABLE: Table = Table(*include_bytes!(concat!(env!("OUT_DIR"), "/multiples")));

/// The generator times `scalar`.
pub(crate) fn times(scalar: SecretKey) -> PublicKey {
    let mut bytes = [0; 36];
    bytes[4..].copy_from_slice(&scalar.secret_bytes());
    bytes.reverse();
    // Copying the entries first lets their cache misses overlap.
    let terms: [Option<PublicKey>; PLACES] = std::array::from_fn(|place| {
        let bit = place * DIGIT_BITS;
        let word = u32::from_le_bytes(*bytes[bit / 8..].first_chunk().expect("the scalar is padded"));
        let digit = (word >> (bit % 8)) as usize & DIGIT_MAX;
        let entry = TABLE.0.as_chunks().0[place * DIGIT_MAX + digit.checked_sub(1)?];
        // SAFETY: the library wrote these bytes.
        Some(unsafe { ffi::PublicKey::from_array_unchecked(entry) }.into())
    });
    let mut present = Vec::with_capacity(PLACES);
    present.extend(terms.iter().flatten());
    PublicKey::combine_keys(&present).expect("a secret is no multiple of the order")
}

#[test]
fn a_sum_of_entries_is_the_librarys_multiple() {
    let curve = secp256k1::Secp256k1::new();
    let bits = (0..256).map(|bit| std::array::from_fn(|place| u8::from(place == bit / 8) << (bit % 8)));
    let mut secrets = Vec::from_iter(bits.flat_map(SecretKey::from_byte_array));
    secrets.extend(secrets.clone().into_iter().map(SecretKey::negate));
    for index in 0..2000 {
        secrets.push(secrets[index].mul_tweak(&secrets[secrets.len() - 1].into()).unwrap());
    }
    for secret in secrets {
        assert_eq!(times(secret), secret.public_key(&curve));
    }
}
