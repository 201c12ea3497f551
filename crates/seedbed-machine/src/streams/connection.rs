//! The state of one end of a connection, and how it sends and ends.

use super::segment::{ConnectionId, Ends, FRAME, Output, Owner, Segment, SegmentKind, Wake};
use super::slow_start::SlowStart;
use seedbed_format::VirtualTime;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How many bytes each buffer holds, unless the socket has asked for a size.
const BUFFER: usize = 128 << 10;
/// Linux lets the send buffer of a connection within one machine grow to this at once.
const INTERNAL_SEND_BUFFER: usize = 2560 << 10;
/// The least that Linux allows for sending and for receiving.
const SMALL_BUFFERS: (usize, usize) = (4608, 2304);
/// The most bytes in one segment: 45 Ethernet frames, which Linux also passes on as one.
const SEGMENT_MAX: usize = 45 * FRAME;

/// The options of a socket that matter to its connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct Settings {
    pub send_buffer: Option<usize>,
    pub receive_buffer: Option<usize>,
    pub keepalive: Option<Keepalive>,
    /// `TCP_USER_TIMEOUT`.
    pub patience: Option<Duration>,
    /// The time to live for IPv4 and for IPv6, if the socket has chosen one.
    pub hops: [Option<u8>; 2],
    /// Whether it lingers for no time, so that closing it is a reset.
    pub resets_on_close: bool,
    pub reuses_address: bool,
    pub reuses_port: bool,
    pub is_only_v6: bool,
    /// Whether the scope of an IPv6 address has tied it to its interface.
    pub is_tied: bool,
    /// A socket can be shut down before it has a connection. That then ends its stream only if it answers a dial.
    pub is_reading_shut: bool,
    pub is_writing_shut: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Keepalive {
    pub idle: Duration,
    pub interval: Duration,
    pub count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    SynSent,
    SynReceived,
    /// From the end of the handshake until both directions have ended.
    Open,
    /// It has ended, but keeps its port and answers its peer for a while.
    TimeWait,
    Closed,
}

/// Why a connection ended early.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    Refused,
    Reset,
    /// It was reset after its peer had finished writing.
    BrokenPipe,
    TimedOut,
    /// It has timed out, and found no route when it repeated a segment.
    Unreachable,
}

/// What a socket can see of its connection.
#[derive(Clone, Copy, Debug)]
pub struct Status {
    pub phase: Phase,
    pub unread: usize,
    /// Whether the end of the peer's bytes has arrived.
    pub has_peer_finished: bool,
    /// How much has been written and not acknowledged. The end of the stream counts as one.
    pub queued: usize,
    /// How many more bytes can be written.
    pub room: usize,
    /// Whether that is enough to wake a writer.
    pub is_writable: bool,
}

/// How far the end of its own bytes has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Finish {
    NotAsked,
    Asked,
    Sent,
}

/// A wait for the peer, in which something is sent again at growing intervals.
#[derive(Clone, Copy)]
pub(super) struct Retries {
    pub since: VirtualTime,
    pub count: u32,
    /// When the present interval began.
    pub latest: VirtualTime,
}

#[derive(Clone)]
pub(super) struct Connection {
    pub ends: Ends,
    /// Its own id, and its peer's if that is known.
    pub hints: [Option<ConnectionId>; 2],
    pub phase: Phase,
    pub settings: Settings,
    pub has_small_buffers: bool,
    /// It has none before it is accepted, or after it is closed.
    pub owner: Option<Owner>,
    /// The listener that has yet to accept it.
    pub listener: Option<Owner>,
    /// Whether that was closed during the handshake. Linux forgets such a connection when it next looks at it.
    pub is_stranded: bool,
    /// If its machine has lost the address of one of its ends, the first number that had not been sent by then.
    pub sent_at_roam: Option<u64>,
    /// Whether it has found no route since, which Linux reports in place of a timeout.
    pub is_unroutable: bool,
    /// Whether its socket has been closed by a call that the world has yet to come to.
    pub is_closing: bool,
    pub failure: Option<Failure>,

    /// The first number that the peer has not acknowledged, and the first that has not been sent.
    pub acknowledged: u64,
    pub sent: u64,
    /// How many of the numbers between those are in segments that are still staged.
    pub staged_bytes: u64,
    /// The first number that the peer is not known to have room for.
    pub send_limit: u64,
    pub slow_start: SlowStart,
    pub unsent: VecDeque<u8>,
    /// How many of the last of those are from calls that the world has yet to come to.
    pub withheld: usize,
    pub finish: Finish,
    /// Whether it finished before it knew that its peer had.
    pub has_finished_first: bool,
    /// The segments that are neither acknowledged nor under way.
    pub lost: Vec<Segment>,
    /// Present from a loss, or from when the peer had no room, until there is progress.
    pub retries: Option<Retries>,
    /// The smoothed time of a round trip, once a segment has been delivered.
    pub round_trip: Option<Duration>,
    /// Whether its first dial met an earlier connection, and is to be repeated at once.
    pub is_hurried: bool,

    /// The next number that it expects.
    pub received: u64,
    /// The first number that it has not offered room for.
    pub offered: u64,
    pub unread: VecDeque<u8>,
    /// How many more bytes take up room, since the world has yet to come to the calls that read them.
    pub staged_reads: usize,
    /// The bytes that came ahead of others, by their first number. The stream's end has none.
    pub early: BTreeMap<u64, Vec<u8>>,
    pub has_peer_finished: bool,
    pub is_reading_shut: bool,

    /// When it last heard from its peer, or was closed.
    pub quiet_since: VirtualTime,
    pub unanswered_probes: u32,
    pub latest_probe: VirtualTime,
    /// When keepalive was turned on, unless its idle time has been changed since.
    pub keepalive_since: VirtualTime,
}

impl Connection {
    /// A connection whose stream starts with the number `first`. It has sent nothing.
    pub fn new(ends: Ends, first: u64, settings: Settings, now: VirtualTime) -> Self {
        Self {
            ends,
            hints: [None; 2],
            phase: Phase::SynSent,
            settings,
            has_small_buffers: false,
            owner: None,
            listener: None,
            is_stranded: false,
            sent_at_roam: None,
            is_unroutable: false,
            is_closing: false,
            failure: None,
            acknowledged: first,
            sent: first + 1,
            staged_bytes: 0,
            send_limit: 0,
            slow_start: SlowStart::new(first + 1),
            unsent: VecDeque::new(),
            withheld: 0,
            finish: Finish::NotAsked,
            has_finished_first: false,
            lost: Vec::new(),
            retries: None,
            round_trip: None,
            is_hurried: false,
            received: 0,
            offered: 0,
            unread: VecDeque::new(),
            staged_reads: 0,
            early: BTreeMap::new(),
            has_peer_finished: false,
            is_reading_shut: settings.is_reading_shut,
            quiet_since: now,
            unanswered_probes: 0,
            latest_probe: now,
            keepalive_since: now,
        }
    }

    pub fn status(&self) -> Status {
        let usual = if self.ends.is_internal { INTERNAL_SEND_BUFFER } else { BUFFER };
        let capacity =
            if self.has_small_buffers { SMALL_BUFFERS.0 } else { self.settings.send_buffer.unwrap_or(usual) };
        let queued = (self.sent - self.acknowledged) as usize
            + self.unsent.len()
            + usize::from(self.finish == Finish::Asked);
        let room = capacity.saturating_sub(queued);
        Status {
            phase: self.phase,
            unread: self.unread.len(),
            has_peer_finished: self.has_peer_finished,
            queued,
            room,
            is_writable: room >= queued / 2,
        }
    }

    pub fn receive_capacity(&self) -> usize {
        if self.has_small_buffers { SMALL_BUFFERS.1 } else { self.settings.receive_buffer.unwrap_or(BUFFER) }
    }

    /// The room that it offers. Like Linux, it makes no new offer of less than a frame or a sixteenth of its buffer.
    fn window(&self) -> usize {
        let capacity = self.receive_capacity();
        let room = capacity.saturating_sub(self.unread.len() + self.staged_reads);
        let is_worth_offering = room >= (capacity / 16).max(FRAME).min(capacity / 2);
        if is_worth_offering { room } else { room.min(self.offered.saturating_sub(self.received) as usize) }
    }

    /// Whether its socket has been closed.
    pub fn is_orphan(&self) -> bool {
        self.owner.is_none() && self.listener.is_none() && !self.is_closing
    }

    /// Whether the peer has acknowledged the end of its bytes.
    pub fn has_finished(&self) -> bool {
        self.finish == Finish::Sent && self.acknowledged == self.sent
    }

    /// Whether Linux keeps only a stub of it, and that for a limited time.
    pub fn is_remnant(&self) -> bool {
        self.phase == Phase::TimeWait || self.is_orphan() && self.has_finished()
    }

    pub fn wake(&self, whom: Wake, out: &mut Output) {
        out.news.extend(self.owner.map(|owner| (owner, whom)));
    }

    /// Sends a segment, which tells the peer what has been received and how much room there is.
    pub fn emit(&mut self, mut segment: Segment, out: &mut Output) {
        (segment.window, segment.has_small_buffers) = (self.window(), self.has_small_buffers);
        (segment.hints, segment.hops) =
            (self.hints, self.settings.hops[usize::from(self.ends.remote.is_ipv6())]);
        if segment.kind != SegmentKind::Syn {
            segment.acknowledged = Some(self.received);
            segment.early_bytes = self.early.values().map(|bytes| bytes.len() as u32).sum();
            self.offered = self.offered.max(self.received + segment.window as u64);
        }
        out.segments.push_back(segment);
    }

    /// Sends a segment without bytes.
    pub fn signal(&mut self, kind: SegmentKind, out: &mut Output) {
        let opens = matches!(kind, SegmentKind::Syn | SegmentKind::SynAck);
        self.emit(Segment::new(self.ends, kind, self.sent - u64::from(opens), None), out);
    }

    /// How many bytes the next segment may have.
    fn sendable(&mut self, now: VirtualTime) -> usize {
        if self.ends.is_internal {
            return self.acceptable();
        }
        self.slow_start.advance(now, self.timeout());
        if self.has_overflow() {
            return 0;
        }
        self.acceptable().min(self.slow_start.room(self.sent) as usize)
    }

    /// Whether a full queue has lost segments, which go before any new bytes.
    pub fn has_overflow(&self) -> bool {
        self.lost.iter().any(|segment| segment.has_met_full_queue)
    }

    /// Sends those again as the window has room, once an acknowledgement has shown that the queue moves (RFC 6675).
    fn repeat_overflow(&mut self, out: &mut Output) {
        self.slow_start.advance(out.now, self.timeout());
        self.lost.sort_by_key(|segment| segment.sequence);
        let overflow = self.lost.iter().filter(|it| it.has_met_full_queue).map(|it| it.payload.len() as u64);
        let mut left = self.sent.saturating_sub(overflow.sum());
        while self.slow_start.may_repeat(left)
            && let Some(first) = self.lost.iter().position(|segment| segment.has_met_full_queue)
        {
            let segment = self.lost.remove(first);
            left += segment.payload.len() as u64;
            self.slow_start.note_send(left, out.now);
            self.emit(segment, out);
        }
    }

    /// The same, as far as the peer is concerned.
    fn acceptable(&self) -> usize {
        if self.is_backing_off() {
            return 0;
        }
        SEGMENT_MAX.min(self.send_limit.saturating_sub(self.sent) as usize)
    }

    fn send_bytes(&mut self, payload: Vec<u8>, out: &mut Output) {
        let segment = Segment { payload, ..Segment::new(self.ends, SegmentKind::Data, self.sent, None) };
        self.sent = segment.end();
        self.slow_start.note_send(self.sent, out.now);
        self.emit(segment, out);
    }

    /// Takes the bytes of a write, and returns how many of them have to wait.
    pub fn write(&mut self, bytes: Vec<u8>, out: &mut Output) -> usize {
        let (length, is_behind_others) = (bytes.len(), !self.unsent.is_empty());
        if !is_behind_others && length <= self.sendable(out.now) {
            self.send_bytes(bytes, out);
            return 0;
        }
        self.unsent.extend(bytes);
        if !is_behind_others {
            self.transmit(out);
        }
        length.min(self.unsent.len())
    }

    /// Sends the waiting bytes that the peer has room for, and then the stream's end if that is due.
    pub fn transmit(&mut self, out: &mut Output) {
        if self.phase != Phase::Open {
            return;
        }
        if self.has_overflow() {
            self.repeat_overflow(out);
        }
        while let length @ 1.. = self.sendable(out.now).min(self.unsent.len() - self.withheld) {
            let payload = self.unsent.make_contiguous()[..length].to_vec();
            self.unsent.drain(..length);
            self.send_bytes(payload, out);
        }
        if self.unsent.is_empty() && self.finish == Finish::Asked && !self.is_backing_off() {
            self.signal(SegmentKind::Fin, out);
            (self.finish, self.sent) = (Finish::Sent, self.sent + 1);
        }
        if self.is_blocked() {
            self.retries.get_or_insert(Retries { since: out.now, count: 0, latest: out.now });
        }
    }

    /// Whether it has bytes to send, and only news of room can let it go on.
    pub fn is_blocked(&self) -> bool {
        !self.unsent.is_empty() && self.acknowledged == self.sent && self.acceptable() == 0
    }

    /// Drops bytes that have been read. Their room is [freed](Self::free_room) later.
    pub fn consume(&mut self, count: usize) {
        self.staged_reads += count;
        self.unread.drain(..count);
        if self.unread.is_empty() {
            // A buffer that is kept has left the processor's cache by the node's next turn.
            self.unread = VecDeque::new();
        }
    }

    /// Frees the room of bytes that have been read. A peer that may be short of room is told once half the buffer is free.
    pub fn free_room(&mut self, count: usize, out: &mut Output) {
        self.staged_reads -= count;
        let (known, half) =
            (self.offered.saturating_sub(self.received) as usize, self.receive_capacity() / 2);
        let is_worth_telling = self.window() >= half.max(2 * known);
        if is_worth_telling && self.phase == Phase::Open && !self.has_peer_finished {
            self.signal(SegmentKind::Window, out);
        }
    }

    /// Ends its own bytes.
    pub fn finish(&mut self, out: &mut Output) {
        if self.finish == Finish::NotAsked && matches!(self.phase, Phase::SynReceived | Phase::Open) {
            (self.finish, self.has_finished_first) = (Finish::Asked, !self.has_peer_finished);
        }
        self.transmit(out);
    }

    /// Whether its socket's closing is staged, and will leave nothing of it.
    pub fn is_about_to_vanish(&self) -> bool {
        let is_cut_short =
            !self.unread.is_empty() || self.settings.resets_on_close || self.phase == Phase::SynSent;
        self.is_closing && is_cut_short && self.phase != Phase::TimeWait
    }

    /// Takes the closing of its socket.
    pub fn close(&mut self, out: &mut Output) {
        (self.owner, self.is_reading_shut, self.is_closing) = (None, true, false);
        if self.phase == Phase::TimeWait {
            return;
        }
        self.quiet_since = out.now;
        if !self.unread.is_empty() && self.phase == Phase::Open {
            self.signal(SegmentKind::Rst, out);
            self.end(None, out);
        } else if self.settings.resets_on_close || self.phase == Phase::SynSent {
            self.abort(out);
        } else {
            if self.phase == Phase::SynReceived {
                self.phase = Phase::Open;
            }
            self.finish(out);
        }
    }

    /// Ends it at once, and resets the peer if that could still expect anything. Says whether it was cut short.
    pub fn abort(&mut self, out: &mut Output) -> bool {
        let is_cut_short = match self.phase {
            Phase::TimeWait | Phase::Closed => return false,
            Phase::SynSent | Phase::SynReceived => true,
            Phase::Open => !self.has_peer_finished || self.finish != Finish::Sent,
        };
        if is_cut_short && self.phase != Phase::SynSent {
            self.signal(SegmentKind::Rst, out);
        }
        self.end(None, out);
        is_cut_short
    }

    /// Ends it as a reset from the peer does.
    pub fn take_reset(&mut self, out: &mut Output) {
        let failure = match self.phase {
            Phase::TimeWait | Phase::Closed => return self.phase = Phase::Closed,
            Phase::SynSent => Failure::Refused,
            _ if self.has_peer_finished && self.finish == Finish::NotAsked => Failure::BrokenPipe,
            _ => Failure::Reset,
        };
        self.end(Some(failure), out);
    }

    /// Ends it without a word to the peer. What has been received can still be read.
    pub fn end(&mut self, failure: Option<Failure>, out: &mut Output) {
        (self.phase, self.failure, self.withheld) = (Phase::Closed, failure, 0);
        (self.unsent, self.lost, self.early) = Default::default();
        self.wake(Wake::All, out);
    }
}
