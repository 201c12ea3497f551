//! A scenario as a test.

/// A registered scenario, seen from `cargo test`.
#[derive(Clone, Copy, Debug)]
pub struct Test {
    /// The scenario's name.
    pub scenario: &'static str,
    /// The directory of its package, when it was compiled.
    pub compiled_in: Option<&'static str>,
}
