//! The commands, and `cargo test`, driven as a user drives them.
//!
//! This executable is also the build under test: `planted` registers its scenarios.

mod fixture;
mod harness;
mod log;
mod mistakes;
mod planted;
mod replay;
mod run;
mod samples;
mod shrink;
mod size;
mod sweep;
