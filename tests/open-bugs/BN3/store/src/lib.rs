pub fn sum(one: u32, other: u32) -> u32 {
    one | other
}
