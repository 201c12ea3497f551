//! The requests that this node makes: sending, retrying, and ending each exactly once.
//!
//! A request has three attempts, all with one id on the wire, and a timer from its start to its end.

use std::net::SocketAddr;
use std::time::Duration;

use seedbed_node::discovery::{Digest, Event, Origin, Query, RecordTags, Reply, RequestId};
use seedbed_node::{TimerId, VirtualTime, millis, secs};
use smallvec::SmallVec;

use super::handshakes::Answered;
use super::{Context, Larkspur};
use crate::cipher::Nonce;
use crate::known::Known;
use crate::outgoing::Writer;
use crate::parts::{ANSWER_RECORDS_MAX, Assembly, Part};
use crate::scratch::{Purpose, Scratch};
use crate::session::Peer;
use crate::wire::message::{Body, Distances, Message};
use crate::wire::packet::Auth;
use crate::{Defect, outgoing};

const ATTEMPTS: u32 = 3;
const ATTEMPT_TIMEOUT: Duration = millis(500);
pub const REQUEST_DEADLINE: Duration = ATTEMPT_TIMEOUT.saturating_mul(ATTEMPTS);
const BAN: Duration = secs(60);

pub struct Request {
    pub id: RequestId,
    pub peer: Peer,
    /// The record that the request was addressed from.
    pub record: Known,
    pub origin: Origin,
    pub answered: Vec<Answered>,
    query: Query,
    pub wire_id: [u8; 8],
    /// The sequence number that a PING states.
    seq: u64,
    started_at: VirtualTime,
    attempt: u32,
    timer: TimerId,
    /// The nonce of every packet sent for it. A challenge that is sent again still echoes the first.
    nonces: SmallVec<[Nonce; 1]>,
    /// The nonce in the latest challenge from the peer that no request drew, and the attempt that first met it.
    stray: Option<(Nonce, u32)>,
    parts: Assembly,
}

impl Request {
    /// Whether a challenge from `from` that echoes `nonce` is meant for this request.
    pub fn drew(&self, from: SocketAddr, nonce: &Nonce) -> bool {
        self.peer.addr == from && self.nonces.contains(nonce)
    }

    /// Whether to answer a challenge that no request drew: yes, if an earlier attempt met it too.
    ///
    /// A peer repeats its challenge until it expires, even one drawn by an answer or by a request that has
    /// ended. Ignoring it would fail this request, whose last opener might then draw the challenge that fails
    /// the next.
    pub fn takes_on(&mut self, from: SocketAddr, nonce: &Nonce) -> bool {
        if self.peer.addr != from {
            return false;
        }
        match self.stray {
            Some((stray, attempt)) if stray == *nonce => attempt < self.attempt,
            _ => {
                self.stray = Some((*nonce, self.attempt));
                false
            }
        }
    }

    /// Whether nothing has been sent, because another request is opening the session.
    pub fn is_waiting(&self) -> bool {
        self.nonces.is_empty()
    }

    pub fn message<'a>(&'a self, scratch: &'a mut Vec<u8>) -> Message<'a> {
        let body = match &self.query {
            Query::Ping => Body::Ping { seq: self.seq },
            Query::FindNodes(distances) => Body::FindNode(Distances::encode(distances, scratch)),
            Query::Talk => Body::TalkRequest { protocol: b"larkspur", request: &[] },
        };
        Message { request_id: &self.wire_id, body }
    }

    /// When the present attempt ends, if no timer has been late.
    fn attempt_ends_at(&self) -> VirtualTime {
        self.started_at + ATTEMPT_TIMEOUT * self.attempt
    }

    /// Sets the timer again for the whole milliseconds that the attempt has left, if there are any.
    pub fn round_timer(&mut self, cx: &mut Context) {
        cx.cancel_timer(self.timer);
        match (self.attempt_ends_at() - cx.now()).as_millis() {
            0 => {}
            left => self.set_timer(cx, millis(left as u64)),
        }
    }

    fn set_timer(&mut self, cx: &mut Context, delay: Duration) {
        self.timer = cx.set_peer_timer(self.peer.addr, delay, self.id.0.into());
    }
}

impl Larkspur {
    pub(super) fn start_request(
        &mut self,
        cx: &mut Context,
        record: Known,
        addr: SocketAddr,
        query: Query,
        origin: Origin,
    ) {
        self.requests_started = self.requests_started.wrapping_add(1);
        let id = RequestId(self.requests_started);
        // Random, so that a late reply to an earlier boot's request matches nothing.
        let wire_id = if self.defects.has(Defect::RequestIdReused) {
            u64::from(id.0).to_be_bytes()
        } else if self.defects.has(Defect::RequestIdFromClock) {
            (cx.now().elapsed().as_nanos() as u64 + self.requests.len() as u64).to_be_bytes()
        } else {
            cx.random()
        };
        let started = Event::RequestStarted {
            request: id,
            origin,
            peer: record.id.tag(),
            to: addr,
            query,
            wire_id: Some(Digest::of(&wire_id)),
        };
        cx.emit(&started);
        let Event::RequestStarted { query, .. } = started else { unreachable!("it was just built") };
        self.requests.push(Box::new(Request {
            id,
            peer: Peer { id: record.id, addr },
            seq: if query == Query::Ping { self.seq_to_state(&record.id) } else { 0 },
            record,
            origin,
            answered: Vec::new(),
            query,
            wire_id,
            started_at: cx.now(),
            attempt: 1,
            timer: cx.set_peer_timer(addr, ATTEMPT_TIMEOUT, id.0.into()),
            nonces: SmallVec::new(),
            stray: None,
            parts: Assembly::default(),
        }));
        self.transmit(cx, self.requests.len() - 1);
    }

    /// Sends each of the requests to `peer` that `chosen` picks.
    pub(super) fn transmit_each(&mut self, cx: &mut Context, peer: Peer, chosen: impl Fn(&Request) -> bool) {
        let near: SmallVec<[usize; 4]> = self.requests.near(peer.addr).map(|(index, _)| index).collect();
        for index in near {
            if self.requests[index].peer == peer && chosen(&self.requests[index]) {
                self.transmit(cx, index);
            }
        }
    }

    /// Sends a request under the session's keys, or an opener for it, or leaves it waiting.
    fn transmit(&mut self, cx: &mut Context, index: usize) {
        let request = &self.requests[index];
        let (id, peer) = (request.id, request.peer);
        let session = self.sessions.get_or_begin(peer, cx.now());
        // The peer can read us but we cannot read it: only a new handshake ends that.
        let start_over = session.out_of_step && request.attempt > 1;
        let nonce = if let Some(keys) = session.current.as_mut().filter(|_| !start_over) {
            let mut scratch = Scratch::take(Purpose::Distances);
            let message = request.message(&mut scratch);
            let mut writer = Writer::new(&peer.id, keys);
            let datagram = writer.seal(cx, Auth::Message { source: self.id }, &message);
            cx.send(peer.addr, datagram, outgoing::label(&message.body).request(id.0));
            writer.last_nonce()
        } else if self.defects.has(Defect::ParallelOpeners) {
            self.requests
                .iter_mut()
                .filter(|other| other.peer == peer)
                .for_each(|other| other.nonces.clear());
            outgoing::send_opener(cx, self.id, &peer, id.0)
        } else if *session.opening.get_or_insert(id) == id {
            outgoing::send_opener(cx, self.id, &peer, id.0)
        } else {
            return;
        };
        self.requests[index].nonces.push(nonce);
    }

    /// Abandons the present attempt of each request that `peer` has partly answered, and asks again.
    pub(super) fn restart_partial(&mut self, cx: &mut Context, peer: Peer) {
        for request in
            self.requests.iter().filter(|request| request.peer == peer && request.parts.has_begun())
        {
            cx.cancel_timer(request.timer);
        }
        self.transmit_each(cx, peer, |request| request.parts.has_begun());
    }

    pub(super) fn on_request_timer(&mut self, cx: &mut Context, id: RequestId) {
        let Some(index) = self.requests.iter().position(|request| request.id == id) else { return };
        let request = &mut self.requests[index];
        request.attempt += 1;
        if request.attempt <= ATTEMPTS {
            let wait = match self.defects.has(Defect::LateTimerWaitsAgain) {
                true => request.attempt_ends_at().elapsed().abs_diff(cx.now().elapsed()),
                false => ATTEMPT_TIMEOUT,
            };
            request.set_timer(cx, wait);
            return self.transmit(cx, index);
        }
        let mut request = self.requests.remove(index);
        if request.attempt == ATTEMPTS + 1 {
            self.end(cx, &request, false);
            if self.defects.has(Defect::ReplyAtDeadline) {
                request.set_timer(cx, millis(1));
                self.requests.push(request);
            }
        }
    }

    /// Handles a reply that comes in one piece, to a request that asked `query`.
    pub(super) fn on_whole_reply(&mut self, cx: &mut Context, peer: Peer, wire_id: &[u8], query: &Query) {
        if let Some(index) =
            self.requests.position(peer, wire_id).filter(|&index| self.requests[index].query == *query)
        {
            let asked = &self.requests[index].record;
            if self.defects.has(Defect::PongRestoresAddress)
                && *query == Query::Ping
                && self.table.get(&peer.id).is_some_and(|held| held.addr != asked.addr)
            {
                self.table.overwrite(cx, asked);
            }
            self.complete(cx, index);
        }
    }

    pub(super) fn on_part(&mut self, cx: &mut Context, peer: Peer, wire_id: &[u8], mut part: Part) {
        let Some(index) = self.requests.position(peer, wire_id) else { return };
        if self.defects.has(Defect::PartsDatedOnArrival)
            && let Some(newest) =
                self.sessions.get(&peer, cx.now()).and_then(|session| session.current.as_ref())
        {
            part.key = newest.read;
        }
        let request = &mut self.requests[index];
        if matches!(request.query, Query::FindNodes(_)) && request.parts.add(cx, &part, self.defects) {
            self.complete(cx, index);
        }
    }

    fn complete(&mut self, cx: &mut Context, index: usize) {
        let request = self.requests.remove(index);
        cx.cancel_timer(request.timer);
        self.end(cx, &request, true);
    }

    /// Gives a request's outcome to the table and to whatever made it.
    fn end(&mut self, cx: &mut Context, request: &Request, is_complete: bool) {
        let lookup = self.lookup_of(request);
        let records = self.valid_records(cx, request);
        let was_answered = is_complete || request.parts.has_begun();
        if let Some(lookup) = lookup {
            self.inform_lookup(lookup, &request.record, was_answered.then_some(&records));
        }
        let tags: RecordTags = records.iter().map(|record| record.tag()).collect();
        let reply = match (is_complete, was_answered) {
            (true, _) => Reply::Complete(tags),
            (false, true) => Reply::Partial(tags),
            (false, false) => Reply::Missing,
        };
        cx.emit(&Event::RequestEnded { request: request.id, reply });

        match request.record.addr == Some(request.peer.addr) {
            true if was_answered => self.table.add_live(cx, &request.record),
            true => self.table.note_failure(cx, &request.record),
            false => {}
        }
        records.iter().for_each(|record| self.table.hear_of(cx, record));
        if request.origin == Origin::Upkeep && self.defects.has(Defect::FetchedRecordOverwrites) {
            records.iter().for_each(|record| self.table.overwrite(cx, record));
        }
        if is_complete || !self.defects.has(Defect::HandshakeStateStuck) {
            self.stop_opening(cx, request);
        }
        if let Some(lookup) = lookup {
            self.advance(cx, lookup);
        }
    }

    /// If `ended` was opening its session, passes that on to a request that was waiting for it.
    fn stop_opening(&mut self, cx: &mut Context, ended: &Request) {
        let session = self.sessions.get(&ended.peer, cx.now());
        if session.and_then(|session| session.opening.take_if(|id| *id == ended.id)).is_some() {
            self.transmit_each(cx, ended.peer, Request::is_waiting);
        }
    }

    /// The records of a reply that were asked for. Sending others earns a ban.
    fn valid_records<'a>(
        &mut self,
        cx: &mut Context,
        request: &'a Request,
    ) -> SmallVec<[&'a Known; ANSWER_RECORDS_MAX]> {
        let Query::FindNodes(asked) = &request.query else { return SmallVec::new() };
        let mut records = SmallVec::new();
        let mut is_honest = true;
        for record in request.parts.records() {
            let distance = request.peer.id.log_distance(&record.id);
            is_honest &= distance != 0 || !self.defects.has(Defect::RecordRefreshBansPeer);
            if asked.contains(&distance) {
                records.push(record);
            } else {
                is_honest = false;
            }
        }
        if !is_honest {
            self.bans.retain(|&(_, until)| until > cx.now());
            self.bans.push((request.peer.id, cx.now() + BAN));
        }
        records
    }
}
