//! The discovery kit.
#![allow(dead_code)]
mod checks;
mod findings;
mod judge;
mod races;
mod seen;
#[cfg(test)]
mod story;
mod world;
pub use checks::{Check, CheckSet};
