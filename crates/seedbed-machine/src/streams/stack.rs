//! The stack's tables, and its side towards the network.

use super::connection::{Connection, Finish, Keepalive, Phase, Settings};
use super::listener::{Cookie, Listening};
use super::segment::{ConnectionId, Ends, Output, Owner, Segment, SegmentKind, Wake};
use super::table::Connections;
use crate::prefetch::take_first;
use rustc_hash::FxHashMap;
use seedbed_format::{NodeId, VirtualTime};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

/// A machine's stack, which the kernel of the present boot uses during its turns.
pub type SharedStack = Rc<RefCell<Stack>>;

#[derive(Clone)]
pub(super) struct Listener {
    pub listening: Listening,
    /// The connections that can be accepted, oldest first.
    pub queue: VecDeque<ConnectionId>,
    /// Those that were in their handshake when it last took a dial.
    pub handshakes: Vec<ConnectionId>,
    pub cookies: FxHashMap<Ends, Cookie>,
    /// Whether its start, or its end, is still staged. Only its own machine then knows of that.
    pub is_starting: bool,
    pub is_ending: bool,
    /// How many connections have left the queue by calls that are still staged.
    pub staged_accepts: usize,
}

/// What a call has done that no other machine may notice yet.
#[derive(Clone)]
pub(super) enum Staged {
    Segment(Segment),
    /// It has left so many bytes in a connection's buffer.
    Bytes(ConnectionId, usize),
    /// It has read so many bytes of a connection.
    Read(ConnectionId, usize),
    ShutReading(ConnectionId),
    ShutWriting(ConnectionId),
    /// It has set a connection's keepalive and patience.
    SetTimers(ConnectionId, Option<Keepalive>, Option<Duration>),
    /// It has changed whether closing a connection resets it.
    SwitchLinger(ConnectionId),
    Accept(Owner),
    /// It has closed a connection's socket.
    Close(ConnectionId),
    /// It has started the oldest listener that is starting.
    Listen,
    StopListening(Owner),
    /// It has only brought the alarm forward.
    Alarm,
}

/// One machine's TCP.
#[derive(Clone, Default)]
pub struct Stack {
    /// Sets this machine's sequence numbers apart from those of another that has had its address.
    salt: u64,
    opened: u32,
    pub(super) connections: Connections,
    pub(super) listeners: Vec<Listener>,
    pub(super) out: Output,
    /// Segments for other machines.
    pub(super) outbox: VecDeque<Segment>,
    pub(super) staged: VecDeque<Staged>,
    /// How many of those the kernel has yet to report.
    pub(super) unreported: usize,
    /// No connection has anything to do before this.
    alarm: Option<VirtualTime>,
    /// Whether that has been brought forward since it was last asked for.
    pub(super) has_alarm_moved: bool,
}

impl Stack {
    pub fn shared(node: NodeId) -> SharedStack {
        Rc::new(Self { salt: u64::from(node.0) << 20, ..Self::default() }.into())
    }

    /// Tells it the time, which must come before anything else that is done at that time.
    pub fn at(&mut self, now: VirtualTime) -> &mut Self {
        self.out.now = now;
        self
    }

    pub(super) fn open(&mut self, ends: Ends, settings: Settings, first: Option<u64>) -> ConnectionId {
        /// Keeps the numbers of two connections apart, in their low 32 bits too.
        const SPACING: u64 = (1 << 36) + 1_000_003;
        self.opened += 1;
        let first = first.unwrap_or(u64::from(self.opened) * SPACING + self.salt);
        self.connections.insert(self.opened, Connection::new(ends, first, settings, self.out.now))
    }

    /// Changes a connection, and brings the tables and the alarm up to date.
    pub(super) fn change<R>(
        &mut self,
        id: ConnectionId,
        change: impl FnOnce(&mut Connection, &mut Output) -> R,
    ) -> R {
        let connection = self.connections.get_mut(id).expect("a connection is kept while anything names it");
        let was_closed = connection.phase == Phase::Closed;
        let result = change(connection, &mut self.out);
        if let Some(deadline) = connection.deadline()
            && self.alarm.is_none_or(|alarm| deadline < alarm)
        {
            (self.alarm, self.has_alarm_moved) = (Some(deadline), true);
        }
        if connection.phase == Phase::Closed {
            let has_owner = connection.owner.is_some();
            if !was_closed {
                self.connections.free_ends(id);
            }
            let is_queued = || self.listeners.iter().any(|listener| listener.queue.contains(&id));
            if !has_owner && !is_queued() {
                self.connections.remove(id);
            }
        }
        result
    }

    /// See [`prefetch`](crate::prefetch).
    pub(crate) fn prefetch(&self, id: ConnectionId) {
        self.connections.prefetch(id);
    }

    pub(super) fn listener(&mut self, owner: Owner) -> Option<&mut Listener> {
        self.listeners.iter_mut().find(|listener| listener.listening.owner == owner)
    }

    /// Delivers the segments that stay within the machine, and moves the others to the outbox.
    pub(super) fn settle(&mut self) {
        while let Some(segment) = take_first(&mut self.out.segments) {
            if segment.ends.is_internal {
                let sender = self.connections.between(segment.ends, segment.hints[0]);
                let is_lost = |id| self.connections[id].sent_at_roam.is_some();
                let receiver = || self.connections.between(segment.ends.reversed(), segment.hints[1]);
                if !sender.or_else(receiver).is_some_and(is_lost) {
                    self.dispatch(segment.ends.reversed(), &segment);
                }
                self.landed(segment, self.out.now, None);
            } else {
                self.outbox.push_back(segment);
            }
        }
    }

    /// Takes a segment from another machine. `ends` are as this one sees them.
    pub fn receive(&mut self, ends: Ends, segment: &Segment) {
        let is_own_dial =
            |it: &Staged| matches!(it, Staged::Segment(it) if (it.kind, it.ends) == (SegmentKind::Syn, ends));
        if self.staged.iter().any(is_own_dial) {
            // That dial has yet to be made. A listener cannot take its ends all the same, so the peer must try again.
            if self.listener_for(ends).is_none() {
                self.out.reject(ends, segment);
            }
            return self.settle();
        }
        // Linux lets a socket that is bound to `::1` dial another machine, and no machine takes that.
        let is_taken = ends.remote.ip() != std::net::Ipv6Addr::LOCALHOST;
        if is_taken && !(segment.is_forced && self.take_forced_reset(segment)) {
            self.dispatch(ends, segment);
        }
        self.settle();
    }

    /// Takes a receipt, which stands for an acknowledgement that would have taken this long to come back.
    pub(crate) fn receive_receipt(&mut self, ends: Ends, receipt: &Segment, way_back: Duration) {
        self.out.way_back = way_back;
        self.receive(ends, receipt);
        self.out.way_back = Duration::ZERO;
    }

    fn dispatch(&mut self, ends: Ends, segment: &Segment) {
        let known = self.connections.between(ends, segment.hints[1]).map(|id| (id, &self.connections[id]));
        if let Some((stranded, _)) = known.filter(|(_, connection)| connection.is_stranded) {
            self.change(stranded, |connection, out| connection.end(None, out));
            return self.dispatch(ends, segment);
        }
        if segment.kind == SegmentKind::Syn
            && known.is_none_or(|(_, old)| old.phase == Phase::TimeWait && segment.sequence > old.received)
            && let Some(listener) = self.listener_for(ends)
        {
            let (Listening { owner, settings, .. }, is_full) = (listener.listening, listener.is_full(ends));
            let old = known.map(|(old, _)| old);
            if let Some(old) = old {
                self.change(old, |old, _| old.phase = Phase::Closed);
            }
            if !is_full {
                let is_crowded = self.is_crowded(owner) && old.is_none();
                let id = self.open(ends, settings, None);
                self.change(id, |connection, out| {
                    connection.listener = Some(owner);
                    connection.answer_dial(segment, out);
                });
                let cookie = is_crowded.then(|| self.turn_into_cookie(id));
                let listener = self.listener(owner).expect("it has taken the dial");
                match cookie {
                    Some(cookie) => _ = listener.cookies.insert(ends, cookie),
                    None => listener.handshakes.push(id),
                }
            }
            return;
        }
        let Some((id, connection)) = known else {
            match self.listener_for(ends).filter(|it| it.has_cookie_for(ends, segment, self.out.now)) {
                Some(listener) if listener.is_full(ends) => {}
                Some(&Listener { listening, .. }) => {
                    self.redeem_cookie(ends, segment, listening);
                    self.dispatch(ends, segment);
                }
                None => self.out.reject(ends, segment),
            }
            return;
        };
        if let Some(owner) = connection.listener
            && connection.phase == Phase::SynReceived
            && connection.is_handshake_ended_by(segment)
        {
            let Some(listener) = self.listener(owner).filter(|listener| !listener.is_full(ends)) else {
                return;
            };
            listener.queue.push_back(id);
            let (settings, has_socket) = (listener.listening.settings, !listener.is_ending);
            self.change(id, |connection, _| connection.settings = settings);
            self.out.news.extend(has_socket.then_some((owner, Wake::Readers)));
        }
        self.change(id, |connection, out| connection.receive(segment, out));
    }

    /// Whether the listener has more handshakes under way than its backlog.
    fn is_crowded(&mut self, owner: Owner) -> bool {
        let is_under_way =
            |&id: &_| self.connections.get(id).is_some_and(|it| it.phase == Phase::SynReceived);
        self.listeners.iter_mut().find(|it| it.listening.owner == owner).is_some_and(|listener| {
            listener.handshakes.retain(is_under_way);
            listener.handshakes.len() > listener.listening.backlog
        })
    }

    fn listener_for(&self, ends: Ends) -> Option<&Listener> {
        let known =
            self.listeners.iter().filter(|it| !if ends.is_internal { it.is_ending } else { it.is_starting });
        let fitting = known.filter_map(|it| Some((it.listening.fit(ends)?, it)));
        fitting.max_by(|one, other| one.0.cmp(&other.0)).map(|(_, listener)| listener)
    }

    /// Takes back one of its own segments, which left at `sent` and has now been delivered or lost. Only one that has
    /// reached another machine has a `round_trip`.
    pub(crate) fn landed(&mut self, segment: Segment, sent: VirtualTime, round_trip: Option<Duration>) {
        if let Some(id) = self.connections.between(segment.ends, segment.hints[0]) {
            self.change(id, |connection, out| connection.take_back(segment, sent, round_trip, out.now));
        }
    }

    /// The next segment that the machine sends of its own accord.
    pub fn take_segment(&mut self) -> Option<Segment> {
        take_first(&mut self.outbox)
    }

    /// The receipt for the segment that has just been received, if there is one.
    pub(crate) fn take_receipt(&mut self) -> Option<Segment> {
        self.outbox.front().filter(|segment| segment.kind == SegmentKind::Receipt)?;
        self.take_segment()
    }

    /// Lets the oldest thing that a call has staged take effect.
    pub fn commit(&mut self) {
        if let Some(staged) = take_first(&mut self.staged) {
            self.apply(staged);
            self.settle();
        }
    }

    pub(super) fn apply(&mut self, staged: Staged) {
        match staged {
            Staged::Segment(segment) => {
                if let Some(connection) = segment.hints[0].and_then(|id| self.connections.get_mut(id)) {
                    connection.staged_bytes =
                        connection.staged_bytes.saturating_sub(segment.payload.len() as u64);
                }
                self.outbox.push_back(segment);
            }
            Staged::Bytes(id, _)
            | Staged::Read(id, _)
            | Staged::ShutReading(id)
            | Staged::ShutWriting(id)
            | Staged::SetTimers(id, ..)
                if self.connections.get(id).is_none() => {}
            Staged::Bytes(id, count) => self.change(id, |connection, out| {
                connection.withheld = connection.withheld.saturating_sub(count);
                connection.transmit(out);
            }),
            Staged::Read(id, count) => self.change(id, |connection, out| connection.free_room(count, out)),
            Staged::ShutReading(id) => self.change(id, |connection, _| connection.is_reading_shut = true),
            Staged::ShutWriting(id) => self.change(id, Connection::finish),
            Staged::SetTimers(id, keepalive, patience) => {
                self.change(id, |connection, out| connection.set_timers(keepalive, patience, out.now))
            }
            Staged::Close(id) => self.finish_closing(id),
            Staged::Accept(owner) => {
                self.listener(owner)
                    .into_iter()
                    .for_each(|it| it.staged_accepts = it.staged_accepts.saturating_sub(1));
            }
            Staged::Listen => {
                self.listeners
                    .iter_mut()
                    .find(|it| it.is_starting)
                    .into_iter()
                    .for_each(|it| it.is_starting = false);
            }
            Staged::StopListening(owner) => self.remove_listener(owner),
            Staged::Alarm | Staged::SwitchLinger(_) => {}
        }
    }

    /// Closes a connection whose closing has been staged.
    pub(super) fn finish_closing(&mut self, id: ConnectionId) {
        if self.connections.get(id).is_some_and(|connection| connection.is_closing) {
            self.change(id, Connection::close);
        }
    }

    /// How many changes the process has yet to be told of.
    pub fn news_count(&self) -> usize {
        self.out.news.len()
    }

    /// When [`ring`](Self::ring) must next be called.
    pub(crate) fn alarm(&mut self) -> Option<VirtualTime> {
        self.has_alarm_moved = false;
        self.alarm
    }

    /// Does whatever is due.
    pub fn ring(&mut self) {
        if self.alarm.take_if(|alarm| *alarm <= self.out.now).is_none() {
            return;
        }
        for id in self.connections.ids_where(|connection| connection.deadline().is_some()) {
            self.change(id, Connection::ring);
        }
        self.settle();
    }

    /// Whether a connection between these ends has finished its handshake, and neither side has ended it.
    pub(crate) fn is_established(&self, ends: Ends) -> bool {
        let connection = self.connections.between(ends, None).map(|id| &self.connections[id]);
        connection
            .is_some_and(|it| it.phase == Phase::Open && it.finish != Finish::Sent && !it.has_peer_finished)
    }

    /// The far end of each connection.
    pub(crate) fn remotes(&self) -> Vec<SocketAddr> {
        self.connections.iter().map(|(_, connection)| connection.ends.remote).collect()
    }

    /// Closes every socket, as the end of the process does. The calls that are still staged were never made.
    pub(crate) fn end_process(&mut self) {
        while let Some(staged) = self.staged.pop_back() {
            self.retract(staged);
        }
        while let Some(listener) = self.listeners.last() {
            self.remove_listener(listener.listening.owner);
        }
        for id in self.connections.ids_where(|_| true) {
            self.change(id, |it, out| if it.is_orphan() { it.transmit(out) } else { it.close(out) });
        }
        self.settle();
        self.out.news.clear();
    }

    /// Undoes the latest thing that is staged.
    fn retract(&mut self, staged: Staged) {
        match staged {
            Staged::Bytes(id, count) => {
                let Some(connection) = self.connections.get_mut(id) else { return };
                connection.unsent.truncate(connection.unsent.len().saturating_sub(count));
                connection.withheld = 0;
            }
            // The bytes are unread after all, so the end of the process is a reset.
            Staged::Read(id, count) => {
                self.connections
                    .get_mut(id)
                    .into_iter()
                    .for_each(|it| it.unread.resize(it.unread.len() + count, 0));
            }
            Staged::SwitchLinger(id) => {
                self.connections.get_mut(id).into_iter().for_each(|it| it.settings.resets_on_close ^= true);
            }
            Staged::Alarm
            | Staged::ShutReading(_)
            | Staged::ShutWriting(_)
            | Staged::SetTimers(..)
            | Staged::Close(_)
            | Staged::Accept(_)
            | Staged::Listen
            | Staged::StopListening(_) => {}
            // Its connection is gone, and the peer must hear of that.
            Staged::Segment(segment) if segment.kind == SegmentKind::Rst => self.outbox.push_front(segment),
            Staged::Segment(segment) => {
                let Some(id) = self.connections.between(segment.ends, segment.hints[0]) else { return };
                self.change(id, |connection, _| {
                    let is_in_stream = matches!(segment.kind, SegmentKind::Data | SegmentKind::Fin);
                    if is_in_stream && (connection.acknowledged..connection.sent).contains(&segment.sequence)
                    {
                        if segment.kind == SegmentKind::Data {
                            connection.unsent.clear();
                        }
                        connection.sent = segment.sequence;
                        if connection.finish == Finish::Sent {
                            connection.finish = Finish::Asked;
                        }
                    }
                });
            }
        }
    }

    /// Ends a listener, and resets the connections that it has not accepted.
    pub(super) fn remove_listener(&mut self, owner: Owner) {
        self.listeners.retain(|listener| listener.listening.owner != owner);
        for id in self.connections.ids_where(|connection| connection.listener == Some(owner)) {
            self.change(id, |connection, out| match connection.phase {
                Phase::SynReceived => connection.is_stranded = true,
                _ => _ = connection.abort(out),
            });
        }
    }

    /// Forgets everything without a word, as a loss of power does.
    pub(crate) fn clear(&mut self) {
        *self = Self { salt: self.salt, opened: self.opened, ..Self::default() };
    }
}

impl Listener {
    fn is_full(&self, ends: Ends) -> bool {
        self.queue.len() + if ends.is_internal { 0 } else { self.staged_accepts } > self.listening.backlog
    }
}
