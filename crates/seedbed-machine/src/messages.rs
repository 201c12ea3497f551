//! What the world can tell or ask a node's machine between two turns, and the answers. All of it can travel as bytes.

use std::borrow::Cow;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use seedbed_format::schedule::Stall;
use seedbed_format::{Failure, Signal, VirtualTime};
use serde::{Deserialize, Serialize};

use crate::busy::Allowance;
use crate::disk::{DiskUpdate, InodeId};
use crate::port::Conditions;
use crate::prefetch::Depth;
use crate::process::Program;
use crate::setup::Setup;
use crate::streams::{ConnectionId, Ends, Segment};

/// Stands for the function that boots a program. See [`Nodes::add_code`](crate::nodes::Nodes::add_code).
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CodeId(pub(crate) usize);

/// A change that has no answer.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Adds the node, which has the next number. One that the schedule leaves out has no program.
    Add(Option<Program<CodeId>>),
    /// Makes its later boots run this program, with the setup that it has.
    ReplaceProgram(Program<CodeId>),
    /// Changes what its later boots are given.
    SetUp(Setup),
    /// Has its next turn count its points, and stall threads at these.
    PlanStalls(Vec<Stall>),
    /// Ends its boot.
    Crash,
    /// Tells its disk what the world has decided.
    Disk(DiskUpdate),
    /// Gives the smallest buffers to its connection with these ends.
    ShrinkBuffers(Ends),
    /// Ends its connections without a word to their peers.
    ForgetConnections,
}

/// A question that changes nothing. Each has a method of `dyn` [`Nodes`](crate::nodes::Nodes), which says what it means.
#[derive(Serialize, Deserialize)]
pub enum Question<'a> {
    MayBeDeadlocked,
    WouldDieOf(Signal),
    CalendarLead,
    LiveBytes,
    Handles,
    IsDiskFull(VirtualTime),
    UnsettledAlong(&'a str),
    ReadFile { path: &'a str, operations: u64 },
    FilePaths { operations: u64 },
    HasStack,
    HasStreamNews,
    Remotes,
    IsEstablished(Ends),
    IsResetBy(Cow<'a, Segment>, IpAddr),
}

/// A question for which the node's code may be run or inspected, apart from the run. Each has such a method too.
#[derive(Serialize, Deserialize)]
#[allow(
    clippy::large_enum_variant,
    reason = "it is only passed on, and a box would be allocated at each stop"
)]
pub enum Inquiry<'a> {
    /// It is run on under these conditions.
    Fate(Allowance, Conditions),
    LastLine {
        stream: u8,
        line: &'a [u8],
    },
    Threads,
}

/// The answer to either.
#[derive(Serialize, Deserialize)]
pub enum Answer {
    Whether(bool),
    Count(usize),
    Handles(Handles),
    Time(Duration),
    Inodes(Vec<InodeId>),
    Contents(Option<Vec<u8>>),
    Lines(Vec<String>),
    Addresses(Vec<SocketAddr>),
    Fate(Fate),
    Events(Result<Vec<Vec<u8>>, String>),
}

/// What becomes of a boot that nothing reaches from outside any more.
#[derive(Serialize, Deserialize)]
pub enum Fate {
    /// It calms down or ends, and has no deadlock.
    Idles,
    /// It does not calm down.
    StaysBusy,
    /// One of its threads neither waits nor looks for input.
    StaysDeaf,
    /// It has ended its process just after a second with this much busy time.
    EndedBusy(Duration),
    /// Why it cannot be told whether it has a deadlock, in words that follow its name.
    Unknown(String),
    Fails(#[serde(with = "seedbed_format::encoding::tagged")] Box<Failure>),
}

/// What a boot holds besides memory and timers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handles {
    /// Its open files, sockets and the like. The duplicates of a descriptor count once.
    pub files: usize,
    /// The unfinished tasks of the runtime that seedbed made for it, if it is a `TokioNode`.
    pub tasks: usize,
}

impl Handles {
    pub const NONE: Self = Self { files: 0, tasks: 0 };
}

/// The answers that the world may want of a node after any turn. A node that has run ahead could no longer give them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Summary {
    pub live_bytes: usize,
    pub handles: Handles,
    pub may_be_deadlocked: bool,
    /// Whether its [`Fate`] is known to be `Idles`, with no need to run it on.
    pub idles: bool,
}

impl Summary {
    /// That of a node with no boot.
    pub const DOWN: Self =
        Self { live_bytes: 0, handles: Handles::NONE, may_be_deadlocked: false, idles: true };
}

/// What will probably be needed soon. See [`prefetch`](crate::prefetch).
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Hint {
    Turn(Depth),
    Stack,
    Connection(ConnectionId),
}
