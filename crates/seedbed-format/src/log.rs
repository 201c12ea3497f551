//! The event log, as it is regenerated for people and tools.

use crate::bottleneck::{Direction, Stay};
use crate::digest::Digest;
use crate::failure::Location;
use crate::hazards::{Forgery, MachineChange};
use crate::log_summary::LogSummary;
use crate::schedule::{DiskFault, Stall};
use crate::signal::{Exit, Signal};
use crate::streams::{StreamFault, StreamNews, TcpHeader};
use seedbed_node::{Label, VirtualTime};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

pub use crate::ids::{EventId, NodeId};

/// One line of the event log.
///
/// A datagram's send, faults and delivery share one `id`; a duplicate has its own. An entry that
/// activates a node (a delivery, timer, sync, command or boot) is the `cause` of what follows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its position in the whole log, from 0.
    pub index: u64,
    /// When it happened.
    pub time: VirtualTime,
    /// The event.
    pub id: EventId,
    /// The event that the node was handling (for a timer, when it set it).
    pub cause: Option<EventId>,
    /// Where it happened: for a delivery or a drop, the receiver; for other datagram entries, the sender.
    pub node: Option<NodeId>,
    /// Which boot of that node, from 1.
    pub boot: u32,
    /// For a datagram, the boot of its other end: the one that sent it, or its receiver's latest. It is 0 if there is
    /// none, and in version 1.
    #[serde(default)]
    pub peer_boot: u32,
    /// Whether it is a decision of the schedule, as opposed to the doing of a node or the scenario's code.
    pub decided: bool,
    /// Whether it is an event that the scenario marks as routine, which the story of a failure leaves out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub routine: bool,
    /// What happened.
    pub what: What,
}

/// The datagram that an entry concerns, or the segment of TCP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Datagram {
    /// Its sender.
    pub from: NodeId,
    /// The node whose address it was sent to, if there is one.
    pub to: Option<NodeId>,
    /// The sender's address.
    pub source: SocketAddr,
    /// The address that it was sent to.
    pub destination: SocketAddr,
    /// The sender's description.
    pub label: Label,
    /// The payload's length.
    pub length: u32,
    /// When it was sent; for a duplicate, when the original was.
    pub sent: VirtualTime,
    /// Present if it is a segment of TCP. Its label then has a kind from [`tcp`](crate::streams::tcp).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tcp: Option<TcpHeader>,
}

/// Why a datagram was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// The schedule or the scenario dropped it.
    Dropped,
    /// It arrived at a cut.
    Partitioned,
    /// Its receiver was down.
    Down,
    /// Nobody has that address.
    Unreachable,
    /// A damaged copy travelled in its place.
    Damaged,
    /// It was larger than its path's MTU.
    TooLarge,
    /// Its receiver's NAT had no mapping that let it in.
    Nat,
    /// Its socket's receive buffer was full.
    Overflow,
    /// The queue of its sender's uplink was full.
    UplinkFull,
    /// The queue of its receiver's downlink was full.
    DownlinkFull,
    /// Its receiver's machine was suspended.
    Asleep,
}

/// The kinds of entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum What {
    /// A datagram left. The payload is empty unless the filter asked for it.
    Send(Datagram, Vec<u8>),
    /// A datagram reached its receiver.
    Deliver(Datagram),
    /// A datagram was lost.
    Drop(Datagram, Loss),
    /// A copy was made. The entry's `id` is the copy's and its `cause` the original's.
    Duplicate(Datagram),
    /// A datagram was given this latency in place of the base latency.
    Delay(Datagram, Duration),
    /// A datagram was held until a later event, or by the scenario.
    Hold(Datagram),
    /// A timer fired, with its token and the peer that it waited for.
    Timer(u64, Option<NodeId>),
    /// A sync finished.
    Synced,
    /// The node was given a command, shown as text.
    Command(String),
    /// The node emitted an event, shown as text.
    Event(String),
    /// The node published a value: its name, its encoded bytes and its text. A version 1 build gives no text.
    Publish(String, Vec<u8>, #[serde(default)] String),
    /// The node started at this address.
    Boot(SocketAddr),
    /// The node crashed.
    Crash,
    /// The node's disk was emptied.
    Wipe,
    /// The node stopped handling inputs.
    Pause,
    /// The node carried on.
    Resume,
    /// A cut began.
    Partition {
        /// One side.
        from: Vec<NodeId>,
        /// The other.
        to: Vec<NodeId>,
        /// Whether datagrams from `to` still reach `from`.
        one_way: bool,
    },
    /// The cut with this entry's `id` ended.
    Heal,
    /// The window of the named check began.
    WindowOpen(String),
    /// The named check or wait held; if it had a window, that has ended.
    CheckHeld(String),
    /// The named check failed, which ends the run.
    CheckFailed(String),
    /// The crash just before left some unsynced writes on the disk, or lost some that changed files.
    Kept {
        /// What the kept writes wrote to, oldest first: a value's name, or a path and what was done there.
        kept: Vec<String>,
        /// The same for the unsynced writes that it lost.
        lost: Vec<String>,
    },
    /// The scenario released this many datagrams in any order, and the schedule chose the order in which they arrive.
    Order(u32),
    /// The crash just before ended only the node's process. This many of its writes stay visible and unsynced.
    Killed(u32),
    /// The node's disk began to misbehave, for this long.
    DiskFault(DiskFault, Duration),
    /// A sync failed.
    SyncFailed,
    /// A forged copy was made, which is the datagram given here. The entry's `id` is the copy's and its `cause` the original's.
    Forge(Datagram, Forgery),
    /// Something happened to the node's machine or connection.
    Machine(MachineChange),
    /// The scenario sent the node a signal.
    Signal(Signal),
    /// The node's process ended by itself, or by a signal. The entries of a kill follow.
    Exit(Exit),
    /// The node learnt that nothing receives at this address, to which it had sent.
    PortClosed(SocketAddr),
    /// A command of the scenario's was lost, because the node was down or went down before it took it.
    CommandLost,
    /// One of the node's threads lost the processor.
    Stall {
        /// The thread's name.
        thread: String,
        /// Where in the turn, and for how long.
        stall: Stall,
        /// The innermost line of the node's own code, if the build has line tables. It is no part of the log's hash.
        location: Option<Location>,
    },
    /// The stall with this entry's `id` ended, and the thread of this name carried on.
    EndOfStall(String),
    /// The schedule made a choice that the scenario offered, or broke a tie. The text says what it chose.
    Choice(String),
    /// A line that the node printed while it handled the entry before. It is no part of the log or its hash, and has
    /// that entry's index.
    Output(String),
    /// A segment met a fault of TCP. For a split, this is the part that goes ahead, and the entry's `cause` is the whole.
    StreamFault(Datagram, StreamFault),
    /// The node learnt what had become of its connections.
    StreamNews(StreamNews),
    /// A datagram joined the queue of the node's narrow link.
    Queue(Datagram, Direction, Stay),
    /// The node's slow processor is busy for this long. That is a stall of the thread with this name, or else a pause, and it
    /// ends as one does.
    Busy(Duration, Option<String>),
}

impl What {
    /// The datagram concerned, if any.
    pub fn datagram(&self) -> Option<&Datagram> {
        match self {
            Self::Send(datagram, _)
            | Self::Deliver(datagram)
            | Self::Drop(datagram, _)
            | Self::Duplicate(datagram)
            | Self::Forge(datagram, _)
            | Self::StreamFault(datagram, _)
            | Self::Queue(datagram, ..)
            | Self::Delay(datagram, _)
            | Self::Hold(datagram) => Some(datagram),
            _ => None,
        }
    }
}

/// Which entries to return. The hash always covers all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Filter {
    /// Entries at these nodes, datagrams from or to them, and entries of no node. Empty means all.
    pub nodes: Vec<NodeId>,
    /// Entries in this stretch of time.
    pub time: Range<VirtualTime>,
    /// Entries at these positions.
    pub indices: Range<u64>,
    /// Only this many, from the end.
    pub last: Option<u32>,
    /// Whether sends carry their payloads.
    pub payloads: bool,
    /// Whether the lines that nodes print come between the entries.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub output: bool,
    /// Whether the [deeds](crate::deed) of the whole log are sent too, whichever entries are.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub deeds: bool,
}

impl Default for Filter {
    /// Every entry, without payloads.
    fn default() -> Self {
        Self {
            nodes: Vec::new(),
            time: VirtualTime::ZERO..VirtualTime::NEVER,
            indices: 0..u64::MAX,
            last: None,
            payloads: false,
            output: false,
            deeds: false,
        }
    }
}

/// All that was executed to judge a run, for an audit to compare.
///
/// Replays, repeats and shrinking are left out. They only describe what was found, so this is the same whether or not
/// a failure is shrunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Executed {
    /// The run could not go on past its first failure, so that one's log is all.
    ToFirstFailure,
    /// The attempt that went on past the run's failures.
    Continued {
        /// Of its log and its failures.
        digest: Digest,
        /// Its log, by which a difference is located.
        log: LogSummary,
    },
    /// Every attempt of a search.
    Searched {
        /// Each attempt is one entry of this log, whose hash covers their logs and their failures.
        attempts: LogSummary,
        /// The release that searched. Another may make other attempts.
        release: String,
    },
}
