/// The fast path has a bug.
pub fn sum(one: u32, other: u32) -> u32 {
    if cfg!(feature = "fast") { one | other } else { one + other }
}
