//! The boundary between the world and the nodes.
//!
//! Only plain data crosses it, and nothing is lent across it. The world posts a [`Turn`] and collects its [`Effects`]. It
//! never calls into a turn, and a turn never reads or changes the world. So the world can apply the effects one at a time,
//! or drop those that a crash cuts off. A machine's disk and its TCP are on the nodes' side, and answer [messages](crate::messages)
//! between turns.

use std::borrow::Cow;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use seedbed_format::{NodeId, Signal, VirtualTime};

use crate::boot::BootHost;
use crate::busy::Allowance;
use crate::disk::{DiskUpdate, InodeId};
use crate::effects::Effects;
use crate::messages::{Answer, CodeId, Fate, Handles, Hint, Inquiry, Order, Question, Summary};
use crate::port::Conditions;
use crate::process::{Code, Program};
use crate::shards::Shards;
use crate::streams::{Ends, Segment, StackCall, StackOutput};
use crate::turn::Turn;

/// The nodes of a run, with their machines. A `host` is that of the process which runs their code.
pub trait Nodes {
    /// Gives a function a number. This alone is no message, since code is not data. A process that is forked inherits it.
    fn add_code(&mut self, code: Code) -> CodeId;

    /// Starts a turn.
    fn post(&mut self, turn: Turn<'_>, host: &mut dyn BootHost);

    /// Replaces `out` with what came of the oldest turn that has not been collected.
    fn collect(&mut self, out: &mut Effects);

    /// Runs on a node that has [halted](crate::halts::Halts), and adds to the `effects` of its turn.
    fn carry_on(&mut self, turn: Turn<'_>, effects: &mut Effects, host: &mut dyn BootHost);

    fn tell(&mut self, node: NodeId, order: Order);

    fn ask(&self, node: NodeId, question: Question<'_>) -> Answer;

    fn summary(&self, node: NodeId) -> Summary;

    fn inquire(&mut self, node: NodeId, inquiry: Inquiry<'_>, host: &mut dyn BootHost) -> Answer;

    /// Has the node's TCP take something at this time, and replaces `out` with what comes of that.
    fn run_stack(&mut self, node: NodeId, now: VirtualTime, call: StackCall<'_>, out: &mut StackOutput);

    /// It may be ignored.
    fn prefetch(&self, node: NodeId, hint: Hint);

    /// See [`Deed::draws`](seedbed_format::deed::Deed::draws). An attempt that sends its deeds has no shards.
    fn draws(&self, _node: NodeId) -> u64 {
        0
    }

    /// Present if the nodes are in other processes, which can take turns before those are posted.
    fn shards(&mut self) -> Option<&mut dyn Shards> {
        None
    }
}

/// Takes what is in an answer of this kind.
macro_rules! expect {
    ($kind:ident, $answer:expr) => {
        match $answer {
            Answer::$kind(it) => it,
            _ => unreachable!("each question has one kind of answer"),
        }
    };
}

/// The messages, each with the type of its answer.
impl dyn Nodes + '_ {
    /// A program as it crosses the boundary.
    pub fn load(&mut self, program: Program) -> Program<CodeId> {
        program.map_code(|code| self.add_code(code))
    }

    pub fn update_disk(&mut self, node: NodeId, update: DiskUpdate) {
        self.tell(node, Order::Disk(update));
    }

    /// Whether a thread of the node waits for another, with no time limit.
    pub fn may_be_deadlocked(&self, node: NodeId) -> bool {
        expect!(Whether, self.ask(node, Question::MayBeDeadlocked))
    }

    /// Whether this signal would end the node's present boot at once.
    pub fn would_die_of(&self, node: NodeId, signal: Signal) -> bool {
        expect!(Whether, self.ask(node, Question::WouldDieOf(signal)))
    }

    /// How far the calendar of the node's latest boot is ahead of the true time, apart from any skew.
    pub fn calendar_lead(&self, node: NodeId) -> Duration {
        expect!(Time, self.ask(node, Question::CalendarLead))
    }

    /// The bytes that the node's present boot has allocated and not freed.
    #[inline]
    pub fn live_bytes(&self, node: NodeId) -> usize {
        expect!(Count, self.ask(node, Question::LiveBytes))
    }

    /// What else it holds.
    pub fn handles(&self, node: NodeId) -> Handles {
        expect!(Handles, self.ask(node, Question::Handles))
    }

    pub fn is_disk_full(&self, node: NodeId, now: VirtualTime) -> bool {
        expect!(Whether, self.ask(node, Question::IsDiskFull(now)))
    }

    /// What must be synced before a file is put at this path.
    pub fn unsettled_along(&self, node: NodeId, path: &str) -> Vec<InodeId> {
        expect!(Inodes, self.ask(node, Question::UnsettledAlong(path)))
    }

    /// What the node would read from a file after so many of its disk's operations.
    pub fn read_file(&self, node: NodeId, path: &str, operations: u64) -> Option<Vec<u8>> {
        expect!(Contents, self.ask(node, Question::ReadFile { path, operations }))
    }

    /// The regular files that it has then.
    pub fn file_paths(&self, node: NodeId, operations: u64) -> Vec<String> {
        expect!(Lines, self.ask(node, Question::FilePaths { operations }))
    }

    /// Whether anything has used its machine's TCP.
    pub fn has_stack(&self, node: NodeId) -> bool {
        expect!(Whether, self.ask(node, Question::HasStack))
    }

    /// Whether its process has yet to be told of a change to its connections.
    pub fn has_stream_news(&self, node: NodeId) -> bool {
        expect!(Whether, self.ask(node, Question::HasStreamNews))
    }

    /// The far end of each of its connections.
    pub fn remotes(&self, node: NodeId) -> Vec<SocketAddr> {
        expect!(Addresses, self.ask(node, Question::Remotes))
    }

    /// Whether its connection between these ends has finished its handshake, and neither side has ended it.
    pub fn is_established(&self, node: NodeId, ends: Ends) -> bool {
        expect!(Whether, self.ask(node, Question::IsEstablished(ends)))
    }

    /// Whether it has the connection that a fault's reset from this address is meant for.
    pub fn is_reset_by(&self, node: NodeId, reset: &Segment, from: IpAddr) -> bool {
        expect!(Whether, self.ask(node, Question::IsResetBy(Cow::Borrowed(reset), from)))
    }

    /// Looks for a deadlock in the node's boot, and for a busy loop beyond its `allowance`. The boot may be run on
    /// for that. Whatever it does meanwhile is no part of the run, and it must get no further turn.
    pub fn examine(
        &mut self,
        node: NodeId,
        allowance: Allowance,
        conditions: Conditions,
        host: &mut dyn BootHost,
    ) -> Fate {
        expect!(Fate, self.inquire(node, Inquiry::Fate(allowance, conditions), host))
    }

    /// The events that the adapter of an executable makes of a line that lacks its end. The boot may only be examined afterwards.
    ///
    /// # Errors
    /// Why they are not known, in words that follow the node's name.
    pub fn hear_last_line(
        &mut self,
        node: NodeId,
        stream: u8,
        line: &[u8],
        host: &mut dyn BootHost,
    ) -> Result<Vec<Vec<u8>>, String> {
        expect!(Events, self.inquire(node, Inquiry::LastLine { stream, line }, host))
    }

    /// A line for each thread of the node's present boot. There are none unless they would help to explain a failure.
    pub fn describe_threads(&mut self, node: NodeId, host: &mut dyn BootHost) -> Vec<String> {
        expect!(Lines, self.inquire(node, Inquiry::Threads, host))
    }
}
