//! The build's first message, which lists its scenarios.
//!
//! Listing parameters runs the user's code, which may rely on constructors. Both run in a process of their own,
//! so that nothing they read or change reaches the statics that attempts start from.

use std::fs::File;
use std::{mem, panic};

use seedbed_format::protocol::{self, Guard, Hello, SharedFunction};

use super::forks::Result;
use crate::registry;
use crate::seal::libc::startup;
use crate::seal::symbols::executable;

/// Sends the [`Hello`].
pub(super) fn send(replies: &mut File, withheld: Vec<Guard>, shared: Vec<SharedFunction>) -> Result<()> {
    let status = super::forks::in_fork(|| {
        let sent = list_and_send(replies, withheld, shared);
        sent.inspect_err(|error| eprintln!("seedbed: {error}")).is_err().into()
    })?;
    if status.success() { Ok(()) } else { Err(format!("listing its scenarios ended with {status}").into()) }
}

fn list_and_send(replies: &mut File, withheld: Vec<Guard>, shared: Vec<SharedFunction>) -> Result<()> {
    // The seal's hook works only inside the seal.
    mem::forget(panic::take_hook());
    startup::prepare(&Default::default());
    startup::construct();
    let (scenarios, is_stripped) = (registry::listing()?, executable::is_stripped());
    Ok(protocol::send(
        replies,
        &Hello { scenarios, withheld, shared: Some(shared), is_stripped, has_places: true },
    )?)
}
