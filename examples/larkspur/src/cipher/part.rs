//! Loads and stores of from 1 to `W` bytes, where `W` is at most 64.
//!
//! The processor's masked ones take raw pointers. These move the two ends of a slice instead, which may overlap.

/// Calls `$function::<N, ..>` with an `N` that is at least half of `$len`, and no more than it.
macro_rules! by_size {
    ($len:expr, $function:ident::<$($rest:ident),+> $arguments:tt) => {
        match $len {
            32.. if W > 32 => $function::<32, $($rest),+> $arguments,
            16.. if W > 16 => $function::<16, $($rest),+> $arguments,
            8.. => $function::<8, $($rest),+> $arguments,
            4.. => $function::<4, $($rest),+> $arguments,
            2.. => $function::<2, $($rest),+> $arguments,
            _ => $function::<1, $($rest),+> $arguments,
        }
    };
}

/// Gives `join` both ends of `bytes`, padded with zeros, and the index at which the second starts.
#[inline(always)]
pub fn load<const W: usize, T>(bytes: &[u8], join: impl FnOnce([[u8; W]; 2], usize) -> T) -> T {
    by_size!(bytes.len(), load_ends::<W, T>(bytes, join))
}

/// Fills `bytes` from two ends, which `split` makes from the index at which the second starts.
#[inline(always)]
pub fn store<const W: usize>(bytes: &mut [u8], split: impl FnOnce(usize) -> [[u8; W]; 2]) {
    by_size!(bytes.len(), store_ends::<W>(bytes, split));
}

#[inline(always)]
fn load_ends<const N: usize, const W: usize, T>(
    bytes: &[u8],
    join: impl FnOnce([[u8; W]; 2], usize) -> T,
) -> T {
    let (start, mut ends) = (bytes.len() - N, [[0; W]; 2]);
    ends[0][..N].copy_from_slice(&bytes[..N]);
    ends[1][..N].copy_from_slice(&bytes[start..]);
    join(ends, start)
}

#[inline(always)]
fn store_ends<const N: usize, const W: usize>(bytes: &mut [u8], split: impl FnOnce(usize) -> [[u8; W]; 2]) {
    let start = bytes.len() - N;
    let ends = split(start);
    bytes[..N].copy_from_slice(&ends[0][..N]);
    bytes[start..].copy_from_slice(&ends[1][..N]);
}
