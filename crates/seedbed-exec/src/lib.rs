//! Runs a Linux executable, in any language, as a seedbed node.
//!
//! A build script packs the program into an *image* with `seedbed-image`. A scenario then starts it as [`Lines`], whose events
//! are the lines that it prints, and whose commands are lines of its input:
//!
//! ```
//! use seedbed::prelude::*;
//! use seedbed_exec::{Executable, Lines, printed};
//!
//! fn answers(sim: &mut Sim<Lines>) -> Outcome {
//!     let ada = sim.start("ada", Executable::new("mine", "/bin/node").args(["--listen={address}"]));
//!     sim.command(ada, "status".into());
//!     sim.wait(printed("ready")).within(secs(5))?;
//!     Ok(())
//! }
//! ```
//!
//! Each boot is a real process with one real thread, which runs only while the simulator waits for it. A stub stops the
//! program at each system call, and the node's model of Linux answers. So the program has the network, disk, clocks,
//! threads and faults that a Rust node has.

mod address_space;
mod crashes;
mod deadlocks;
#[cfg(feature = "discv5")]
pub mod discv5;
mod executable;
mod futex_calls;
mod futex_waits;
mod goroutines;
mod images;
mod instructions;
mod last_words;
mod lasting_waits;
mod lines;
mod loader;
mod mailbox;
mod mapped_files;
mod process;
mod registers;
mod signals;
mod snapshots;
mod spins;
mod stack;
mod stub;
mod threads;
mod transcript;

pub use executable::Executable;
pub use lines::{Lines, LinesNode, printed};
pub use seedbed_kernel::Stream;
