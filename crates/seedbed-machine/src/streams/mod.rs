//! One machine's TCP: its listeners and connections. Calls, segments and time go in, and segments and news come out.
//!
//! Like a disk, a [`Stack`] belongs to the machine and not to a boot. So it goes on working while its process is paused,
//! and after that has been killed. The node's kernel makes its calls directly, and the world carries its segments. What
//! a call sends is *staged*, and leaves only when the world comes to that effect of the turn. A connection within the
//! machine needs no world, and makes progress during the call, as on Linux.
//!
//! It has TCP's states, sequence numbers, windows and slow start, but no other congestion control and no timer for a segment that is under
//! way. Whoever carries a segment [hands it back](StackCall::Delivered) when its flight has ended, and it is sent again if it
//! stays unacknowledged. So a connection that loses nothing sets timers only in a slow start, and a held segment is not overtaken by its
//! own repetition.
//!
//! The kernel's `tests/linux/tcp/` compares all this with Linux.

mod calls;
mod connection;
mod cookies;
mod faults;
mod listener;
mod receiving;
mod requests;
mod segment;
mod slow_start;
mod stack;
mod table;
mod timers;

pub use connection::{Failure, Keepalive, Phase, Settings, Status};
pub use listener::Listening;
pub use requests::{StackCall, StackOutput};
pub use segment::{ConnectionId, Ends, Owner, Segment, SegmentKind, Wake};
pub use stack::{SharedStack, Stack};
