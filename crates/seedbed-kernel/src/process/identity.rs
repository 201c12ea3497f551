//! The user that every node runs as.

/// The id of the user that every node runs as, and of its group.
pub const USER_ID: u32 = 1000;

/// That user's name.
pub const USER_NAME: &str = "node";

/// That user's home directory.
pub const HOME: &str = "/home/node";

/// The text as a C string in a field of `N` bytes, cut short if need be.
pub(super) fn padded<const N: usize>(text: &str) -> [u8; N] {
    let (mut field, length) = ([0; N], text.len().min(N - 1));
    field[..length].copy_from_slice(&text.as_bytes()[..length]);
    field
}
