//! Ending a node's process at its own wish, or for a signal that it has no handler for.

use seedbed_format::Exit;
use seedbed_kernel::Host;

use super::with_kernel;
use crate::seal::fault::{abandon, refuse};

/// Runs no more of the node. Unless the scenario lets it end, that is a failure. So is an exit from a panic hook.
#[cold]
pub(super) fn end_process(exit: Exit) -> ! {
    if !std::thread::panicking() && with_kernel(|_, seal| seal.port().is_some_and(|port| port.exit(exit))) {
        abandon()
    }
    match exit {
        Exit::Status(status) => refuse("exited the process", || format!("status {status}")),
        Exit::Signal(number) => refuse("was ended by a signal of its own", || format!("number {number}")),
    }
}
