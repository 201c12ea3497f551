//! The stack's side towards the kernel.

use super::connection::{Connection, Failure, Phase, Settings, Status};
use super::listener::Listening;
use super::segment::{ConnectionId, Ends, Output, Owner, SegmentKind, Wake};
use super::stack::{Listener, Stack, Staged};
use crate::prefetch::take_first;
use seedbed_node::secs;
use std::num::NonZeroU64;

impl Stack {
    /// Changes a connection for a call.
    fn call<R>(&mut self, id: ConnectionId, change: impl FnOnce(&mut Connection, &mut Output) -> R) -> R {
        let result = self.change(id, change);
        self.stage_segments();
        result
    }

    fn stage_segments(&mut self) {
        self.settle();
        self.unreported += self.outbox.len();
        self.staged.extend(std::mem::take(&mut self.outbox).into_iter().map(Staged::Segment));
    }

    fn stage(&mut self, staged: Staged) {
        self.staged.push_back(staged);
        self.unreported += 1;
    }

    /// Within one machine a call takes effect at once, since the node's code goes on from it.
    fn stage_unless_internal(&mut self, id: ConnectionId, staged: Staged) {
        if self.connections.get(id).is_some_and(|connection| !connection.ends.is_internal) {
            return self.stage(staged);
        }
        self.apply(staged);
        self.stage_segments();
    }

    /// How many things the calls have staged since this was last asked. Each needs a [`commit`](Self::commit).
    pub fn take_staged_count(&mut self) -> usize {
        if std::mem::take(&mut self.has_alarm_moved) && self.unreported == 0 {
            self.staged.push_back(Staged::Alarm);
            return 1;
        }
        std::mem::take(&mut self.unreported)
    }

    /// Whether a staged call sends anything on a connection.
    pub fn has_staged_traffic(&self) -> bool {
        self.staged.iter().any(|staged| match *staged {
            Staged::Segment(_) | Staged::Bytes(..) => true,
            Staged::Close(id) | Staged::ShutWriting(id) => {
                self.connections.get(id).is_some_and(|it| it.phase == Phase::Open)
            }
            _ => false,
        })
    }

    /// The oldest change that the process has yet to be told of.
    pub fn take_news(&mut self) -> Option<(Owner, Wake)> {
        take_first(&mut self.out.news)
    }

    /// Starts a listener, or changes it.
    pub fn listen(&mut self, listening: Listening) {
        if let Some(listener) = self.listener(listening.owner) {
            return listener.listening = listening;
        }
        let (queue, handshakes, cookies) = Default::default();
        self.listeners.push(Listener {
            listening,
            queue,
            handshakes,
            cookies,
            is_starting: true,
            is_ending: false,
            staged_accepts: 0,
        });
        self.stage(Staged::Listen);
    }

    /// Ends a listener. For other machines it stays until the world comes to this call, under a name that no socket has.
    pub fn stop_listening(&mut self, owner: Owner) {
        self.out.news.retain(|news| news.0 != owner);
        let stand_in = Owner(usize::MAX - self.staged.len());
        let Some(listener) = self.listeners.iter_mut().find(|it| it.listening.owner == owner) else { return };
        (listener.listening.owner, listener.is_ending) = (stand_in, true);
        listener.queue.retain(|&id| !self.connections[id].ends.is_internal);
        for id in self.connections.ids_where(|it| it.listener == Some(owner) && !it.ends.is_internal) {
            self.change(id, |connection, _| connection.listener = Some(stand_in));
        }
        self.remove_listener(owner);
        self.stage_segments();
        self.stage(Staged::StopListening(stand_in));
    }

    /// Whether a staged call ends this connection, so that its own machine has its ends free.
    fn is_given_up(&self, connection: &Connection) -> bool {
        let is_its = |it: &Listener| it.is_ending && connection.listener == Some(it.listening.owner);
        connection.is_about_to_vanish()
            || connection.phase == Phase::Open && self.listeners.iter().any(is_its)
    }

    /// The connection that has waited longest for this listener.
    pub fn next_to_accept(&self, listener: Owner) -> Option<(ConnectionId, Ends)> {
        let id = self.listeners.iter().find(|it| it.listening.owner == listener)?.queue.front()?;
        Some((*id, self.connections[*id].ends))
    }

    /// Gives that connection to a new socket.
    pub fn accept(&mut self, listener: Owner, owner: Owner) {
        if let Some(id) = self.listener(listener).and_then(|listener| listener.queue.pop_front()) {
            self.change(id, |connection, _| (connection.owner, connection.listener) = (Some(owner), None));
            self.listener(listener).into_iter().for_each(|listener| listener.staged_accepts += 1);
            self.stage_unless_internal(id, Staged::Accept(listener));
        }
    }

    /// Starts a connection, unless there is one between these ends. Its stream starts with the number `first`, if that is given.
    pub fn dial(
        &mut self,
        owner: Owner,
        ends: Ends,
        settings: Settings,
        first: Option<NonZeroU64>,
    ) -> Option<ConnectionId> {
        if let Some(old) = self.connections.between(ends, None) {
            // Two connections cannot have the same ends, so a staged end of the old one cannot wait.
            match self.connections[old].listener.is_some() && self.is_given_up(&self.connections[old]) {
                true => _ = self.change(old, Connection::abort),
                false => self.finish_closing(old),
            }
            self.stage_segments();
        }
        if let Some(old) = self.connections.between(ends, None) {
            self.change(old, |old, _| old.is_remnant().then(|| old.phase = Phase::Closed))?;
        }
        let id = self.open(ends, settings, first.map(u64::from));
        self.call(id, |connection, out| {
            connection.owner = Some(owner);
            connection.signal(SegmentKind::Syn, out);
        });
        Some(id)
    }

    /// Whether a dial that may choose its port can choose these ends. Within a machine, it can end `TIME_WAIT` after a second.
    pub fn can_choose(&self, ends: Ends) -> bool {
        self.connections.between(ends, None).map(|id| &self.connections[id]).is_none_or(|old| {
            self.is_given_up(old)
                || ends.is_internal
                    && old.phase == Phase::TimeWait
                    && self.out.now > old.quiet_since + secs(1)
        })
    }

    pub fn status(&self, id: ConnectionId) -> Status {
        self.connections[id].status()
    }

    /// If its dial is given up, the number with which Linux starts the same socket's next.
    pub fn number_after_dial(&self, id: ConnectionId) -> Option<NonZeroU64> {
        let connection = &self.connections[id];
        NonZeroU64::new(connection.sent + 2).filter(|_| connection.phase == Phase::SynSent)
    }

    pub fn take_failure(&mut self, id: ConnectionId) -> Option<Failure> {
        self.connections.get_mut(id)?.failure.take()
    }

    /// Takes a socket's new options. Its own later calls need most of them at once.
    pub fn configure(&mut self, id: ConnectionId, new: Settings) {
        let Settings { keepalive, patience, resets_on_close, .. } = self.connections[id].settings;
        self.change(id, |connection, _| connection.settings = Settings { keepalive, patience, ..new });
        if resets_on_close != new.resets_on_close {
            self.stage_unless_internal(id, Staged::SwitchLinger(id));
        }
        let is_changing = |it: &Staged| matches!(*it, Staged::SetTimers(other, ..) if other == id);
        if (keepalive, patience) != (new.keepalive, new.patience) || self.staged.iter().any(is_changing) {
            self.stage_unless_internal(id, Staged::SetTimers(id, new.keepalive, new.patience));
        }
    }

    /// Writes some bytes, for which there must be [room](Status::room).
    pub fn write(&mut self, id: ConnectionId, bytes: Vec<u8>) {
        let withheld = self.call(id, |connection, out| {
            let (sent, waiting) = (connection.sent, connection.write(bytes, out));
            if connection.ends.is_internal {
                return 0;
            }
            connection.staged_bytes += connection.sent - sent;
            connection.withheld += waiting;
            waiting
        });
        if withheld > 0 {
            self.stage(Staged::Bytes(id, withheld));
        }
    }

    /// The bytes that can be read.
    pub fn unread(&mut self, id: ConnectionId) -> &[u8] {
        self.connections.get_mut(id).map_or(&[], |connection| connection.unread.make_contiguous())
    }

    /// Drops the first of those.
    pub fn consume(&mut self, id: ConnectionId, count: usize) {
        self.change(id, |connection, _| connection.consume(count));
        self.stage_unless_internal(id, Staged::Read(id, count));
    }

    pub fn shut(&mut self, id: ConnectionId, reading: bool, writing: bool) {
        if reading {
            self.stage_unless_internal(id, Staged::ShutReading(id));
        }
        if writing {
            self.stage_unless_internal(id, Staged::ShutWriting(id));
        }
    }

    /// Takes the closing of a connection's socket.
    pub fn close(&mut self, id: ConnectionId) {
        self.disown(id);
        self.change(id, |connection, _| connection.is_closing = true);
        self.stage_unless_internal(id, Staged::Close(id));
    }

    /// Parts a connection from its socket and ends it at once. Says whether that cut it short.
    pub fn abort(&mut self, id: ConnectionId) -> bool {
        self.disown(id);
        // The connection will be gone when the world comes to a shutdown, so its segment takes its place.
        if let Some(place) =
            self.staged.iter().position(|it| matches!(*it, Staged::ShutWriting(other) if other == id))
        {
            self.change(id, Connection::finish);
            if let Some(end) = self.out.segments.pop_back() {
                self.staged[place] = Staged::Segment(end);
            }
        }
        self.call(id, Connection::abort)
    }

    fn disown(&mut self, id: ConnectionId) {
        let owner = self.connections.get_mut(id).and_then(|connection| connection.owner.take());
        self.out.news.retain(|news| Some(news.0) != owner);
    }

    /// The ends and settings of each connection that holds this port although no socket does so for it.
    pub fn holders(&self, port: u16) -> impl Iterator<Item = (Ends, Settings)> {
        let holds = move |connection: &Connection| match connection.phase {
            _ if connection.ends.local.port() != port || self.is_given_up(connection) => false,
            Phase::TimeWait => true,
            Phase::Open => connection.owner.is_none(),
            Phase::SynReceived => connection.is_orphan(),
            Phase::SynSent | Phase::Closed => false,
        };
        self.connections.iter().map(|(_, it)| it).filter(move |it| holds(it)).map(|it| (it.ends, it.settings))
    }
}
