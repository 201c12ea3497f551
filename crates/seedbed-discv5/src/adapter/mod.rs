//! What the adapter of any tokio implementation needs, to report to the discovery kit.

mod fields;
mod onlooker;
mod own_record;
mod request_log;
mod table;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use seedbed::discovery::{
    self, Digest, Event, Identity, LookupId, Origin, PeerId, PeerTag, Query, RecordTags, Reply, RequestId,
    Ticket, WireEvent,
};
use seedbed::{Classifier, Label, Link, Linked};

use crate::record::Record;
use crate::tap::{Keyring, Tap, tag_of};
pub use fields::Fields;
pub use onlooker::{Onlooker, provisional_record};
use own_record::OwnRecord;
pub use own_record::first_record;
pub use request_log::{LoggedRequest, RequestLog};
pub use table::TableReporter;

/// Emits the discovery kit's events for one boot of a tokio node. Clone it into any task or thread.
///
/// The adapter tells it of each call that it makes to the implementation. It reads the rest from the node's
/// datagrams, with a [`Tap`]. Records are passed in their RLP encoding, and a method panics if given other bytes.
pub struct Reporter<T> {
    link: Link<T>,
    identity: Identity,
    state: Arc<Mutex<State>>,
}

struct State {
    tap: Tap,
    /// How many requests and lookups have begun.
    calls: u32,
    reads_log: bool,
    /// The commanded requests that the implementation has not yet logged.
    unlogged: Vec<Commanded>,
    record: OwnRecord,
    /// Where the reply came from that the implementation has just read, until it says what became of it.
    read_from: Option<SocketAddr>,
}

impl State {
    /// The starts of the commanded requests that a line of the log can be about. Among equal ones the log does not say
    /// which has which id, or which is sent first, so they all start with the first line and have none.
    fn started(&mut self, logged: &LoggedRequest) -> Vec<Event> {
        let is_it = |request: &Commanded| request.to == logged.to && request.query_to_send() == logged.query;
        let Some(first) = self.unlogged.iter().position(is_it) else { return Vec::new() };
        let equal: Vec<_> = self.unlogged.iter_mut().filter(|request| is_it(request)).collect();
        let wire_id = (equal.len() == 1).then(|| Digest::of(&logged.id));
        let starts = equal.into_iter().filter_map(|request| request.start(wire_id)).collect();
        self.unlogged.remove(first);
        starts
    }
}

/// A request that a command asked for.
struct Commanded {
    request: RequestId,
    ticket: Ticket,
    peer: PeerTag,
    to: SocketAddr,
    query: Query,
    has_started: bool,
}

impl Commanded {
    /// The event of its start, unless it has started already.
    fn start(&mut self, wire_id: Option<Digest>) -> Option<Event> {
        let Commanded { request, ticket, peer, to, ref query, .. } = *self;
        let origin = Origin::Command(ticket);
        let event = Event::RequestStarted { request, origin, peer, to, query: query.clone(), wire_id };
        (!std::mem::replace(&mut self.has_started, true)).then_some(event)
    }

    /// The query to send. A FINDNODE gives its last distance twice. That means the same, and tells it from the
    /// request of a lookup, which may ask the same peer for the same distances at the same instant.
    fn query_to_send(&self) -> Query {
        let mut query = self.query.clone();
        if let Query::FindNodes(distances) = &mut query {
            distances.extend(distances.last().copied());
        }
        query
    }
}

impl<T> Clone for Reporter<T> {
    fn clone(&self) -> Self {
        Reporter { link: self.link, identity: self.identity.clone(), state: self.state.clone() }
    }
}

impl<T: Linked<Event = Event>> Reporter<T> {
    /// Starts reading the node's datagrams. Call it before the implementation opens its socket.
    pub fn attach(link: Link<T>, identity: &Identity, keyring: &Keyring) -> Self {
        let state = State {
            tap: Tap::new(identity, keyring.clone()),
            calls: 0,
            reads_log: false,
            unlogged: Vec::new(),
            record: OwnRecord::default(),
            read_from: None,
        };
        let reporter = Reporter { link, identity: identity.clone(), state: Arc::new(Mutex::new(state)) };
        link.classify_with(reporter.clone());
        reporter
    }

    /// Takes the id of each commanded request from the implementation's log. The checks need it to pair a reply with
    /// its answer. The log also shows which lookups were open when a request was made. Call it before the node starts the threads that will write that log.
    ///
    /// If the log stops giving ids, requests end without having started, and `request-ends-once` fails.
    pub fn read_request_ids(&self, log: RequestLog) {
        self.read_log(log, |_| false, |_| {});
    }

    /// [`read_request_ids`](Self::read_request_ids), which also calls `signal` with each event that `is_signal` picks. A
    /// boot can have only one listener to its log.
    pub fn read_log(
        &self,
        log: RequestLog,
        is_signal: fn(&tracing::Metadata<'_>) -> bool,
        signal: impl Fn(&tracing::Event<'_>) + Send + Sync + 'static,
    ) {
        self.with_state(|state| state.reads_log = true);
        let reporter = self.clone();
        let hear = move |event: &tracing::Event<'_>| {
            if is_signal(event.metadata()) {
                signal(event);
            } else if let Some(logged) = log.read(event) {
                reporter.with_state(|state| {
                    let mut events = state.started(&logged);
                    if events.is_empty() && matches!(logged.query, Query::FindNodes(_)) {
                        events.push(Event::Wire(WireEvent::RequestMade { wire_id: Digest::of(&logged.id) }));
                    }
                    events.iter().for_each(|event| reporter.link.emit(event))
                });
            }
        };
        self.link.overhear(move |metadata| log.matches(metadata) || is_signal(metadata), hear);
    }

    /// Gives the node's record these fields, in place of its one address. Call it before the first `publish_record`.
    pub fn use_fields(&self, fields: Fields) {
        self.with_state(|state| state.record.fields = Some(fields));
    }

    /// Returns the node's record, which is then durable and reported. Call it at each boot, and with the payload of
    /// each `Command::UpdateRecord`.
    ///
    /// The sequence number rises with each change of its payload or fields. After the disk is lost, it starts again from 1.
    pub async fn publish_record(&self, payload: Option<&[u8]>) -> Vec<u8> {
        loop {
            let record = self.with_state(|state| state.record.write_next(self.link, &self.identity, payload));
            self.link.sync().await;
            if self.with_state(|state| state.record.report_unless_outdone(self.link, &record)) {
                return record.bytes;
            }
        }
    }

    /// Saves and reports the records that the implementation signs by itself, as when it learns its public address.
    ///
    /// `newer_than` is called before each datagram leaves, with the last sequence number that was reported. It returns
    /// the implementation's record if that has a greater one. It must not wait for a lock.
    pub fn follow_record(&self, newer_than: impl Fn(u64) -> Option<Vec<u8>> + Send + 'static) {
        self.with_state(|state| state.record.newer_than = Some(Box::new(newer_than)));
    }

    /// Calls that function now. Use it when the implementation signals that it has signed a record.
    pub fn look_at_record(&self) {
        self.with_state(|state| state.record.follow(self.link));
    }

    /// Reports a commanded request. Returns its id, and the query to give to the implementation.
    pub fn start_request(&self, ticket: Ticket, to: &discovery::Record, query: Query) -> (RequestId, Query) {
        let request = RequestId(self.next_call());
        let mut commanded =
            Commanded { request, ticket, peer: to.id.tag(), to: to.addr, query, has_started: false };
        let query = commanded.query_to_send();
        self.with_state(|state| {
            if state.reads_log {
                state.unlogged.push(commanded);
            } else {
                commanded.start(None).inspect(|event| self.link.emit(event));
            }
        });
        (request, query)
    }

    /// Reports a commanded request that fails at once, because its record has no address that the node can call.
    pub fn refuse_request(&self, ticket: Ticket, to: &discovery::Record, query: Query) {
        let (request, origin) = (RequestId(self.next_call()), Origin::Command(ticket));
        let (peer, to) = (to.id.tag(), to.addr);
        self.link.emit(&Event::RequestStarted { request, origin, peer, to, query, wire_id: None });
        self.end_request(request, None);
    }

    /// Reports the records that a request returned, or `None` if it failed.
    pub fn end_request(&self, request: RequestId, records: Option<Vec<Vec<u8>>>) {
        let reply = records.map_or(Reply::Missing, |records| Reply::Complete(tags(&records)));
        self.link.emit(&Event::RequestEnded { request, reply });
    }

    /// Reports a lookup. One that the node makes by itself, such as to join, has no ticket.
    pub fn start_lookup(&self, ticket: Option<Ticket>, target: PeerId) -> LookupId {
        let lookup = LookupId(self.next_call());
        self.link.emit(&Event::LookupStarted { lookup, ticket, target: target.tag() });
        lookup
    }

    /// Reports the records that a lookup returned.
    pub fn end_lookup(&self, lookup: LookupId, found: Vec<Vec<u8>>) {
        self.link.emit(&Event::LookupEnded { lookup, found: tags(&found) });
    }

    /// Reports that the implementation has read all that it will of the reply to a FINDNODE of its own, which it sent to
    /// this address. Call it for each such reply, or for none.
    pub fn read_reply(&self, from: SocketAddr) {
        self.with_state(|state| state.read_from = Some(from));
        self.link.emit(&Event::Wire(WireEvent::ReplyRead { from }));
    }

    /// Reports whether the lookup that the reply was for took it, or had ended.
    pub fn hand_reply_to_lookup(&self, is_taken: bool) {
        if let Some(from) = self.with_state(|state| state.read_from.take()).filter(|_| is_taken) {
            self.link.emit(&Event::Wire(WireEvent::ReplyTaken { from }));
        }
    }

    fn next_call(&self) -> u32 {
        self.with_state(|state| {
            state.calls += 1;
            state.calls
        })
    }

    /// No thread may stall while it has the state, since the tap needs it for every datagram.
    fn with_state<R>(&self, act: impl FnOnce(&mut State) -> R) -> R {
        self.link.uninterrupted(|| act(&mut self.state.lock().expect("a panic ends the boot")))
    }

    /// Gives the tap to `act`, and emits the events that result.
    fn with_tap<R>(&self, act: impl FnOnce(&mut Tap) -> R) -> R {
        self.with_state(|State { tap, .. }| {
            let result = act(tap);
            tap.drain_events().for_each(|event| self.link.emit(&event));
            result
        })
    }
}

impl<T: Linked<Event = Event>> Classifier for Reporter<T> {
    fn sent(&mut self, to: SocketAddr, payload: &[u8]) -> Label {
        self.look_at_record();
        self.with_tap(|tap| tap.sent(to, payload))
    }

    fn received(&mut self, from: SocketAddr, payload: &[u8]) {
        self.with_tap(|tap| tap.received_from(from, payload));
    }
}

/// Decodes a record that the node has already verified.
fn trusted(record: &[u8]) -> Record {
    Record::decode_trusted(record).expect("the adapter passes encoded records")
}

fn tags(records: &[Vec<u8>]) -> RecordTags {
    records.iter().map(|record| tag_of(record).expect("the adapter passes encoded records")).collect()
}
