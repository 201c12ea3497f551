//! What the world knows of each node: whether it is up or paused, its timers, its unsynced writes and its published
//! values. The nodes' code is behind [`Turns`](super::turns::Turns).

pub(super) mod exits;
pub(crate) mod past;
mod pauses;
mod sleep;
pub(super) mod stalled_thread;
pub(crate) mod table;
mod timers;
mod unfinished_lines;
pub(super) mod waiting;
mod work;

pub(crate) use table::NodeTable;
pub(super) use timers::Timer;
pub(super) use waiting::Waiting;
