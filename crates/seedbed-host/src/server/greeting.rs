//! The build's first message, which lists its scenarios.
//!
//! Listing parameters runs the user's code, which may rely on constructors. Both run in a process of their own,
//! so that nothing they read or change reaches the statics that attempts start from.

use std::fs::File;
use std::{io, mem, panic};

use seedbed_format::protocol::{self, Guard, Hello};

use super::Result;
use crate::registry;
use crate::seal::{startup, stop};

/// Sends the [`Hello`].
pub(super) fn send(replies: &mut File, withheld: Vec<Guard>) -> Result<()> {
    // This is `fork`, except that a debugger which is waiting for the attempt's process does not follow it.
    // SAFETY: the only other thread is waiting for this one, and holds no lock.
    let pid = unsafe { libc::syscall(libc::SYS_clone, libc::CLONE_UNTRACED | libc::SIGCHLD, 0, 0, 0, 0) };
    if pid < 0 {
        return Err(io::Error::last_os_error().into());
    }
    if pid == 0 {
        let sent = list_and_send(replies, withheld).inspect_err(|error| eprintln!("seedbed: {error}"));
        stop::exit(sent.is_err().into());
    }
    let (status, _) = super::watch::wait(pid as libc::pid_t)?;
    if status.success() { Ok(()) } else { Err(format!("listing its scenarios ended with {status}").into()) }
}

fn list_and_send(replies: &mut File, withheld: Vec<Guard>) -> Result<()> {
    // The seal's hook works only inside the seal.
    mem::forget(panic::take_hook());
    startup::run_constructors();
    Ok(protocol::send(replies, &Hello { scenarios: registry::listing()?, withheld })?)
}
