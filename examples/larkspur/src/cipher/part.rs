//! Loads and stores of part of a vector, from 1 byte to 64.
//!
//! The processor's masked ones take raw pointers. These move the two ends of a slice instead, which may overlap.

use std::arch::x86_64::*;

use archmage::rite;
use bytemuck::cast;

/// Calls `$function::<N>` with an `N` that is at least half of `$len`, and no more than it.
macro_rules! by_size {
    ($len:expr, $function:ident $arguments:tt) => {
        match $len {
            32.. => $function::<32> $arguments,
            16.. => $function::<16> $arguments,
            8.. => $function::<8> $arguments,
            4.. => $function::<4> $arguments,
            2.. => $function::<2> $arguments,
            _ => $function::<1> $arguments,
        }
    };
}

/// `bytes`, then zeros.
#[rite(v4x)]
pub fn load(bytes: &[u8]) -> __m512i {
    by_size!(bytes.len(), load_ends(bytes))
}

/// Fills `bytes` from the start of `vector`.
#[rite(v4x)]
pub fn store(bytes: &mut [u8], vector: __m512i) {
    by_size!(bytes.len(), store_ends(bytes, vector));
}

/// Each byte holds its own index.
#[rite(v4x)]
pub fn places() -> __m512i {
    cast(std::array::from_fn::<u8, 64, _>(|place| place as u8))
}

#[rite(v4x)]
fn load_ends<const N: usize>(bytes: &[u8]) -> __m512i {
    let (start, mut ends) = (bytes.len() - N, [[0_u8; 64]; 2]);
    ends[0][..N].copy_from_slice(&bytes[..N]);
    ends[1][..N].copy_from_slice(&bytes[start..]);
    _mm512_mask_expand_epi8(cast(ends[0]), u64::MAX << start, cast(ends[1]))
}

#[rite(v4x)]
fn store_ends<const N: usize>(bytes: &mut [u8], vector: __m512i) {
    let start = bytes.len() - N;
    let ends: [[u8; 64]; 2] = [cast(vector), cast(_mm512_maskz_compress_epi8(u64::MAX << start, vector))];
    bytes[..N].copy_from_slice(&ends[0][..N]);
    bytes[start..].copy_from_slice(&ends[1][..N]);
}
