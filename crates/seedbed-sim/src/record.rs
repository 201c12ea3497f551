//! The compact form of a log entry, which is kept for as long as a monitor or a wait may need it.
//!
//! A [`LogRecord`] is the only form that the world writes. It refers to bytes that are kept elsewhere, so it is expanded for
//! its readers: into a borrowed, typed [`Seen`](crate::Seen) for monitors, and an owned
//! [`Entry`](seedbed_format::log::Entry) for an attempt that asks for its log.

use seedbed_format::bottleneck::{Direction, Stay};
use seedbed_format::log::Loss;
use seedbed_format::schedule::DiskFault;
use seedbed_format::schedule::{Forgery, MachineChange};
use seedbed_format::streams::{StreamFault, StreamNews};
use seedbed_format::{EventId, Exit, NodeId, Signal, VirtualTime};
use seedbed_machine::bytes::Span;
use std::net::SocketAddr;
use std::time::Duration;

/// Stands for "no node" in a record.
pub(crate) const NO_NODE: NodeId = NodeId(u32::MAX);

/// An entry of the log.
#[derive(Clone, Copy)]
pub(crate) struct LogRecord {
    pub time: VirtualTime,
    pub id: EventId,
    pub cause: Option<EventId>,
    pub node: NodeId,
    /// Which boot of that node, from 1.
    pub boot: u32,
    /// Whether a decision of the schedule brought it about.
    pub decided: bool,
    pub kind: RecordKind,
}

/// Datagrams are named by their flight's slot, and cuts by their index.
#[derive(Clone, Copy)]
pub(crate) enum RecordKind {
    Send(u32),
    Deliver(u32),
    Drop(u32, Loss),
    Duplicate(u32),
    Delay(u32, Duration),
    Hold(u32),
    Timer(u64, Option<NodeId>),
    Synced(u64),
    Command(Span),
    Event(Span),
    /// The name, the value, and its encoded type followed by its text. The last is no part of the log's hash.
    Publish(Span, Span, Span),
    Boot(SocketAddr),
    Crash,
    Wipe,
    Pause,
    Resume,
    /// The cut, and a digest of its sides and direction.
    Partition(usize, u64),
    Heal(usize),
    WindowOpen(Span),
    CheckHeld(Span),
    CheckFailed(Span),
    /// The names of the writes that a crash kept and of those that it lost, as two encoded lists.
    Kept(Span),
    Order(u32),
    /// How many writes stay unsynced.
    Killed(u32),
    DiskFault(DiskFault, Duration),
    SyncFailed(u64),
    Forge(u32, Forgery),
    Machine(MachineChange),
    Signal(Signal),
    Exit(Exit),
    PortClosed(SocketAddr),
    CommandLost,
    Stall {
        /// The thread's name and the stall, encoded.
        description: Span,
        /// The thread's return addresses. They are no part of the log's hash.
        backtrace: Span,
    },
    /// The thread's name.
    EndOfStall(Span),
    /// What was chosen, as text.
    Choice(Span),
    StreamFault(u32, StreamFault),
    StreamNews(StreamNews),
    /// The node's `main` has returned, although it may not exit.
    Return,
    Queue(u32, Direction, Stay),
    /// With the thread's name, if the node has threads.
    Busy(Duration, Option<Span>),
}

/// The names under which a run's coverage counts entries, by tag. Each fault has a count of its own too.
pub(crate) const COUNTED: [(usize, &str); 2] = [(2, "datagrams lost"), (5, "datagrams held")];

pub(crate) const SEND_TAG: usize = 0;
pub(crate) const COMMAND_TAG: usize = 8;
/// Those of sends, events, published values and the two kinds of exit.
pub(crate) const OUTPUT_TAGS: [usize; 5] = [SEND_TAG, 9, 10, 29, 37];
pub(crate) const TAGS: usize = 40;

impl RecordKind {
    /// Its number in the log hash.
    #[inline]
    pub fn tag(&self) -> usize {
        match self {
            Self::Send(_) => SEND_TAG,
            Self::Deliver(_) => 1,
            Self::Drop(..) => 2,
            Self::Duplicate(_) => 3,
            Self::Delay(..) => 4,
            Self::Hold(_) => 5,
            Self::Timer(..) => 6,
            Self::Synced(_) => 7,
            Self::Command(_) => COMMAND_TAG,
            Self::Event(_) => 9,
            Self::Publish(..) => 10,
            Self::Boot(_) => 11,
            Self::Crash => 12,
            Self::Wipe => 13,
            Self::Pause => 14,
            Self::Resume => 15,
            Self::Partition(..) => 16,
            Self::Heal(_) => 17,
            Self::WindowOpen(_) => 18,
            Self::CheckHeld(_) => 19,
            Self::CheckFailed(_) => 20,
            Self::Kept(_) => 21,
            Self::Order(_) => 22,
            Self::Choice(_) => 33,
            Self::Forge(..) => 26,
            Self::Machine(_) => 27,
            Self::Signal(_) => 28,
            Self::Exit(_) => 29,
            Self::PortClosed(_) => 30,
            Self::Killed(_) => 23,
            Self::DiskFault(..) => 24,
            Self::SyncFailed(_) => 25,
            Self::Stall { .. } => 31,
            Self::EndOfStall(_) => 32,
            Self::CommandLost => 34,
            Self::StreamFault(..) => 35,
            Self::StreamNews(_) => 36,
            Self::Return => 37,
            Self::Queue(..) => 38,
            Self::Busy(..) => 39,
        }
    }
}
