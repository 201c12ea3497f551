//! The commands, and `cargo test`, driven as a user drives them.
//!
//! This executable is also the build under test: `planted` registers its scenarios.

mod features;
mod fixture;
mod harness;
mod init;
mod log;
mod long_failures;
mod mistakes;
mod out;
mod planted;
mod profile;
mod repeats;
mod replay;
mod run;
mod samples;
mod shrink;
mod size;
mod stale;
mod sweep;
