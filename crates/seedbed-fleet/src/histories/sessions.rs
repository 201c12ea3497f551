//! Connections between workers and leaders. Each delivers its messages in order, until it ends.

use std::time::Duration;

use super::coordinators::CoordinatorEvent;
use super::workers::WorkerEvent;
use super::world::{Place, World};
use crate::coordinator::leader::SessionId;
use crate::protocol::work::{FromWorker, ToWorker};

/// The longest that either end takes to notice that a connection has ended.
const SILENCE_MS_MAX: u64 = 5000;

pub(super) struct Session {
    pub worker: usize,
    pub coordinator: usize,
    pub term: u64,
    is_open: bool,
    /// When the latest message in each direction arrives.
    last_to_leader: Duration,
    last_to_worker: Duration,
}

impl Session {
    /// The places of its two ends.
    pub fn ends(&self) -> [Place; 2] {
        [Place::Worker(self.worker), Place::Coordinator(self.coordinator)]
    }
}

impl World {
    /// Connects a worker to a coordinator that it can reach, and that leads a later term than its `current` session's.
    pub fn find_leader(&mut self, worker: usize, current: Option<SessionId>) -> Option<SessionId> {
        let current = current.map(|session| self.sessions[session.0 as usize].term);
        let leaders =
            self.coordinators.iter().enumerate().filter_map(|(index, it)| Some((it.term()?, index)));
        let reachable = leaders.filter(|&(_, index)| {
            let (from, to) = (Place::Worker(worker), Place::Coordinator(index));
            !self.faults.cuts(from, to, self.time)
                && !self.faults.cuts(to, from, self.time)
                && self.faults.pause_of(to, self.time).is_none()
        });
        let (term, coordinator) = reachable.max().filter(|&(term, _)| Some(term) > current)?;
        self.end_sessions(|session| session.worker == worker);
        let (last_to_leader, last_to_worker) = (self.time, self.time);
        self.sessions.push(Session {
            worker,
            coordinator,
            term,
            is_open: true,
            last_to_leader,
            last_to_worker,
        });
        Some(SessionId(self.sessions.len() as u64 - 1))
    }

    pub fn send_to_leader(&mut self, id: SessionId, message: FromWorker) {
        let arrival = self.time + self.latency();
        let session = &mut self.sessions[id.0 as usize];
        if session.is_open {
            session.last_to_leader = session.last_to_leader.max(arrival);
            let (to, delay) = (session.coordinator, session.last_to_leader - self.time);
            self.tell_coordinator(to, delay, CoordinatorEvent::FromWorker(id, message));
        }
    }

    pub fn send_to_worker(&mut self, id: SessionId, message: ToWorker) {
        let arrival = self.time + self.latency();
        let session = &mut self.sessions[id.0 as usize];
        if session.is_open {
            session.last_to_worker = session.last_to_worker.max(arrival);
            let (to, delay) = (session.worker, session.last_to_worker - self.time);
            self.tell_worker(to, delay, WorkerEvent::FromLeader(id, message));
        }
    }

    /// Ends a session. What was sent still arrives, and each end notices at once or after a silence.
    pub fn end_session(&mut self, id: SessionId) {
        let session = &mut self.sessions[id.0 as usize];
        if !std::mem::take(&mut session.is_open) {
            return;
        }
        let Session { worker, coordinator, last_to_leader, last_to_worker, .. } = *session;
        let [at_leader, at_worker] = [last_to_leader, last_to_worker].map(|last| {
            let silence_max = if self.one_in(3) { SILENCE_MS_MAX } else { 5 };
            last.saturating_sub(self.time) + self.up_to(silence_max)
        });
        self.tell_coordinator(coordinator, at_leader, CoordinatorEvent::SessionEnded(id));
        self.tell_worker(worker, at_worker, WorkerEvent::SessionEnded(id));
    }

    pub fn end_sessions(&mut self, select: impl Fn(&Session) -> bool) {
        for index in 0..self.sessions.len() {
            if select(&self.sessions[index]) {
                self.end_session(SessionId(index as u64));
            }
        }
    }
}
