/// The bug: `used` may be over 100.
pub fn left(used: u8) -> u8 {
    100 - used
}
