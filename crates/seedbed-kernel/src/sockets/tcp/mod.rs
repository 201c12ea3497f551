//! TCP sockets. The connections themselves are in the machine's [`Stack`](seedbed_machine::streams::Stack), which outlives the process.
//!
//! A call changes the stack directly, and then [catches up](crate::Kernel::catch_up_with_streams) with what has come of that. So
//! does every turn, since the stack goes on between turns.

mod connecting;
mod listening;
mod state;
mod transfer;

pub(super) use connecting::{connect, shutdown};
pub(super) use listening::{accept, listen};
pub(super) use transfer::{receive, send};
