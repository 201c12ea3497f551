//! What a node did in a turn.

use std::cell::Cell;
use std::net::SocketAddr;
use std::time::Duration;

use seedbed_format::schedule::Stall;
use seedbed_format::{EventId, Exit, Failure, Label, VirtualTime};
use serde::{Deserialize, Serialize};

use crate::bytes::{Bytes, Span};
use crate::disk::log::{Reach, SyncScope};
use crate::points::PointCounts;

/// Something that a node did. Its spans lie in [`Effects::bytes`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Effect {
    Send(Send),
    /// Each boot numbers its own timers.
    SetTimer {
        number: u64,
        deadline: VirtualTime,
        token: u64,
        peer: Option<SocketAddr>,
    },
    CancelTimer(u64),
    /// An operation on the disk. Its name is what a story calls it.
    Write {
        name: Span,
        reach: Reach,
        /// What it needs of earlier operations, encoded.
        needs: Span,
    },
    Sync {
        token: u64,
        scope: SyncScope,
        can_fail: bool,
    },
    Emit(Span),
    /// It is always the last.
    Exit(Exit),
    /// Its `main` has returned, and it may not exit.
    Return,
    Publish {
        name: Span,
        value: Span,
        /// An encoded [`ValueType`](seedbed_node::ValueType).
        value_type: Span,
    },
    Stall(StallReport),
    /// A thread is stalled for the time that its work takes.
    Work {
        time: Duration,
        thread: u32,
        name: Span,
    },
    Stray(SocketAddr),
    Misplaced(SocketAddr),
    UnknownName(Span),
    /// It has passed the `reached!` or `fault_point!` with this index so many times, and found it on or not.
    CodePoint {
        index: u32,
        is_on: bool,
        times: u32,
    },
    /// Why the answer to a call may not be that of Linux.
    Doubt(Span),
    /// The oldest thing that a call has staged in the machine's TCP.
    Staged,
    UnfinishedLine {
        stream: u8,
        step: LineStep<Span>,
    },
}

/// A datagram that a node has sent.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Send {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub label: Label,
    pub payload: Span,
    pub options: SendOptions,
}

/// What the socket of a datagram has asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendOptions {
    /// Whether it gets [`Input::PortClosed`](crate::process::Input::PortClosed) if the receiver refuses the datagram.
    pub wants_errors: bool,
    /// The time to live. Without one, any path is short enough.
    pub hops: Option<u8>,
}

/// A planned stall that has taken effect.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StallReport {
    /// The event for whose turn it was planned.
    pub event: EventId,
    pub stall: Stall,
    pub thread: u32,
    pub name: Span,
    pub backtrace: Span,
}

/// What the answer to a node's call may depend on, and the scenario can change.
#[derive(Clone, Copy)]
pub enum Reliance {
    Calendar,
    /// Any clock, the calendar included.
    Clock,
    DiskContents,
    DiskSpace,
    SendError,
    FaultPoint,
}

/// What came of a turn.
#[derive(Default, Serialize, Deserialize)]
pub struct Effects {
    /// In the order in which the node made them.
    pub list: Vec<Effect>,
    pub bytes: Bytes,
    /// For each [`Reliance`], how many effects came before the latest such call.
    reliances: [Cell<Option<usize>>; 6],
    /// Why the input is lost, if it was a datagram that nothing in the node receives.
    pub refusal: Option<seedbed_format::log::Loss>,
    /// Whether the node has halted, so that more effects may follow.
    pub is_halted: bool,
    /// For how long it has been busy since it was last idle, or zero if it is idle.
    pub busy_time: Duration,
    /// Whether the boot, whose first turn this is, gets a turn at the end of each pause.
    pub hears_resumptions: bool,
    /// Whether it gets one at each step of its calendar from now on.
    pub hears_calendar_steps: bool,
    pub points: PointCounts,
    /// Those of its sockets, if they have changed.
    pub udp_ports: Option<Vec<u16>>,
    /// When the oldest datagram arrived that the node has read in this turn, if that was at an earlier time.
    pub unread_since: Option<VirtualTime>,
    /// Until when a UDP socket that has sent in this turn is not writable.
    pub full_until: Option<VirtualTime>,
    /// Why the node's code stopped after its last effect, if it did not return.
    #[serde(with = "seedbed_format::encoding::tagged")]
    pub failure: Option<Box<Failure>>,
}

/// All of the usual [`Effects`] but their list and their bytes. Unlike them, it can be copied as it is.
#[derive(Clone, Copy, Default)]
pub struct Brief {
    /// One more than each count, or zero.
    reliances: [u32; 6],
    refusal: Option<seedbed_format::log::Loss>,
    points: PointCounts,
    unread_since: Option<VirtualTime>,
}

impl Effects {
    /// It is `None` if the turn was an unusual one.
    #[inline]
    pub fn brief(&self) -> Option<Brief> {
        let Self {
            list: _,
            bytes: _,
            ref reliances,
            refusal,
            is_halted: false,
            busy_time: Duration::ZERO,
            hears_resumptions: false,
            hears_calendar_steps: false,
            points,
            udp_ports: None,
            unread_since,
            full_until: None,
            failure: None,
        } = *self
        else {
            return None;
        };
        let reliances = reliances.each_ref().map(|it| it.get().map_or(0, |count| count as u32 + 1));
        Some(Brief { reliances, refusal, points, unread_since })
    }

    /// Becomes the effects that had these parts.
    #[inline]
    pub fn assemble(&mut self, brief: &Brief, list: &[Effect], bytes: &[u8]) {
        self.clear();
        self.list.extend_from_slice(list);
        self.bytes.store(bytes);
        self.reliances = brief.reliances.map(|it| Cell::new((it as usize).checked_sub(1)));
        (self.refusal, self.points, self.unread_since) = (brief.refusal, brief.points, brief.unread_since);
    }

    /// From when on this turn, taken at `now`, may have brought its node something of which the world gives less than `notice`.
    #[inline]
    pub fn unforeseen_from(&self, now: VirtualTime, notice: Duration) -> Option<VirtualTime> {
        let times = self.list.iter().filter_map(|effect| match *effect {
            Effect::Send(_) | Effect::Emit(_) | Effect::Publish { .. } | Effect::CancelTimer(_) => None,
            Effect::SetTimer { deadline, .. } => (deadline < now + notice).then_some(deadline.max(now)),
            _ => Some(now),
        });
        if self.brief().is_some() { times.min() } else { Some(now) }
    }

    #[inline]
    pub fn note_reliance(&self, what: Reliance) {
        self.reliances[what as usize].set(Some(self.list.len()));
    }

    /// Whether there was such a call after the first so many effects.
    pub fn rely_after(&self, count: usize, what: Reliance) -> bool {
        self.reliances[what as usize].get() >= Some(count)
    }

    pub fn has_exited(&self) -> bool {
        matches!(self.list.last(), Some(Effect::Exit(_)))
    }

    #[inline]
    pub fn clear(&mut self) {
        self.list.clear();
        self.bytes.clear();
        self.reliances = Default::default();
        (self.hears_resumptions, self.hears_calendar_steps, self.is_halted) = (false, false, false);
        (self.refusal, self.points, self.failure) = (None, PointCounts::NONE, None);
        (self.unread_since, self.full_until, self.busy_time, self.udp_ports) = Default::default();
    }
}

/// What becomes of a line that an executable has begun.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum LineStep<Bytes> {
    /// With `is_event`, the node would emit it as a `String`. Otherwise only its adapter can tell what it means.
    Grows {
        by: Bytes,
        is_event: bool,
    },
    /// The process is ending, and the node's next events are made of it.
    IsHeardAsItStands,
    Ends,
}

impl<Bytes> LineStep<Bytes> {
    pub fn map<Other>(self, change: impl FnOnce(Bytes) -> Other) -> LineStep<Other> {
        match self {
            Self::Grows { by, is_event } => LineStep::Grows { by: change(by), is_event },
            Self::IsHeardAsItStands => LineStep::IsHeardAsItStands,
            Self::Ends => LineStep::Ends,
        }
    }
}
