//! The application around the crate: commands become calls, and results become events.
//!
//! This file is compiled once for each release under test, which its parent module names in `release`. It retries
//! no request and repairs nothing, so what the checks judge is the crate.

use std::cell::RefCell;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use seedbed::discovery::{Command, Event, PeerId, Query, Record, RequestId, Ticket};
use seedbed::{Link, TokioNode};
use seedbed_discv5::{Reporter, TableReporter};
use sigp_discv5::{Config, JOIN_INTERVAL, JOIN_PEERS, REQUEST_LOG};

use super::release::discv5::{self, ConfigBuilder, Discv5, Enr};
use super::release::enr::{CombinedKey, NodeId};
use super::release::talk_target;

/// How often the whole table is compared with what has been reported.
const TABLE_INTERVAL: Duration = Duration::from_secs(10);
const USUAL_RECORD_LENGTH: usize = 150;

/// A running `Discv5` service. Start it as `Tokio<Sigp>`.
#[derive(Clone)]
pub struct Sigp {
    service: Arc<Discv5>,
    reporter: Reporter<Sigp>,
}

impl TokioNode for Sigp {
    type Config = Config;
    type Command = Command;
    type Event = Event;

    async fn run(config: Config, link: Link<Self>) {
        let reporter = Reporter::attach(link, &config.identity, &config.keyring);
        reporter.read_request_ids(REQUEST_LOG);
        if config.workers == 0 {
            return Sigp::serve(config, link, reporter).await;
        }
        // What `#[tokio::main]` does. It needs a thread of its own, since this one is in a runtime already.
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime =
            runtime.worker_threads(config.workers).enable_all().build().expect("a runtime can be built");
        std::thread::spawn(move || runtime.block_on(Sigp::serve(config, link, reporter)));
    }
}

impl Sigp {
    async fn serve(config: Config, link: Link<Self>, reporter: Reporter<Self>) {
        let record = decode(&reporter.publish_record(None).await);
        let key = CombinedKey::secp256k1_from_bytes(&mut { config.identity.secret }).expect("a valid secret");
        let address = SocketAddr::new(link.address().ip().to_canonical(), link.address().port());
        let mut settings = ConfigBuilder::new(address.into()).request_retries(config.sends).build();
        settings.session_cache_capacity = config.session_limit.unwrap_or(settings.session_cache_capacity);
        let mut service: Discv5 = Discv5::new(record, key, settings).expect("the record has this key");
        // The crate signs a record of its own when its peers agree on another address for it.
        let own = service.external_enr();
        reporter.follow_record(move |seq| {
            own.try_read().filter(|own| own.seq() > seq).map(|own| alloy_rlp::encode(&*own))
        });
        service.start().await.expect("the address is the node's own");
        let mut events = service.event_stream().await.expect("the service has started");

        let node = Sigp { service: Arc::new(service), reporter };
        let table = RefCell::new(TableReporter::new(link));
        let look_at = |id: NodeId| {
            table.borrow_mut().observe(PeerId(id.raw()), node.service.find_enr(&id).as_ref().map(bytes_of));
        };
        let look_at_all = || {
            let reported = table.borrow().peers().into_iter().map(|peer| NodeId::new(&peer.0));
            reported.chain(node.service.table_entries_id()).for_each(look_at);
        };
        let learn =
            |records: &[Record]| records.iter().filter_map(|record| node.add(record)).for_each(look_at);
        learn(&config.bootnodes);
        tokio::spawn(node.clone().join(link, !config.bootnodes.is_empty()));

        // The crate's events have a loop of their own, so that they never wait for the disk. Every change to the table
        // comes with one of them. Dropping a `TalkRequest` sends its empty reply.
        let listen = async {
            while let Some(event) = events.recv().await {
                // The crate drops events while its channel is full.
                if events.len() + 1 == events.max_capacity() {
                    look_at_all();
                }
                match event {
                    discv5::Event::NodeInserted { node_id, replaced } => {
                        replaced.into_iter().chain([node_id]).for_each(look_at);
                    }
                    discv5::Event::Discovered(enr) | discv5::Event::SessionEstablished(enr, _) => {
                        look_at(enr.node_id())
                    }
                    // The crate has evicted that peer, which may have been its last.
                    discv5::Event::UnverifiableEnr { enr, .. } => {
                        look_at(enr.node_id());
                        if node.service.table_entries_id().is_empty() {
                            learn(&config.bootnodes);
                        }
                    }
                    _ => {}
                }
            }
        };
        let obey = async {
            loop {
                match link.command().await {
                    Command::Request { ticket, to, query } => node.request(ticket, &to, query),
                    Command::Lookup { ticket, target } => {
                        tokio::spawn(node.clone().look_up(Some(ticket), target));
                    }
                    Command::Learn(records) => learn(&records),
                    Command::UpdateRecord(payload) => {
                        let record = node.reporter.publish_record(Some(&payload)).await;
                        *node.service.external_enr().write() = decode(&record);
                    }
                }
            }
        };
        // A change that came with no event would be a bug of the crate's, which the checks must see too.
        let watch = async {
            loop {
                tokio::time::sleep(TABLE_INTERVAL).await;
                look_at_all();
            }
        };
        tokio::join!(listen, obey, watch);
    }

    /// Offers a record to the table unless it holds one as new, and returns its id if so.
    fn add(&self, record: &Record) -> Option<NodeId> {
        let id = NodeId::new(&record.id.0);
        // `add_enr` replaces whatever is stored. It refuses a record whose bucket is full, as it should.
        self.service.find_enr(&id).is_none_or(|held| held.seq() < record.seq).then(|| {
            _ = self.service.add_enr(decode(&record.bytes));
            id
        })
    }

    fn request(&self, ticket: Ticket, to: &Record, query: Query) {
        let (request, query) = self.reporter.start_request(ticket, to, query);
        let to = decode(&to.bytes);
        match query {
            Query::Ping => self.await_reply(request, self.service.send_ping(to), |_| Vec::new()),
            Query::Talk => {
                let call = self.service.talk_req(talk_target(to), b"unknown".to_vec(), Vec::new());
                self.await_reply(request, call, |_| Vec::new());
            }
            Query::FindNodes(distances) => {
                let distances = distances.into_iter().map(u64::from).collect();
                self.await_reply(request, self.service.find_node_designated_peer(to, distances), encode);
            }
        }
    }

    fn await_reply<T: 'static, E>(
        &self,
        request: RequestId,
        call: impl Future<Output = Result<T, E>> + Send + 'static,
        records: fn(T) -> Vec<Vec<u8>>,
    ) {
        let reporter = self.reporter.clone();
        tokio::spawn(async move { reporter.end_request(request, call.await.ok().map(records)) });
    }

    /// Returns whether it found anyone. A lookup without a ticket is the node joining.
    async fn look_up(self, ticket: Option<Ticket>, target: PeerId) -> bool {
        let lookup = self.reporter.start_lookup(ticket, target);
        let target = NodeId::new(&target.0);
        let found = match ticket {
            Some(_) => self.service.find_node(target).await,
            None => self.service.find_node_predicate(target, Box::new(|_| true), JOIN_PEERS).await,
        };
        let found = found.unwrap_or_default();
        let found_anyone = !found.is_empty();
        self.reporter.end_lookup(lookup, encode(found));
        found_anyone
    }

    async fn join(self, link: Link<Sigp>, has_bootnodes: bool) {
        let own_id = PeerId(self.service.local_enr().node_id().raw());
        let mut joined = self.clone().look_up(None, own_id).await;
        link.emit(&Event::Bootstrapped);
        while has_bootnodes && !joined {
            tokio::time::sleep(JOIN_INTERVAL).await;
            joined = self.clone().look_up(None, own_id).await;
        }
    }
}

fn decode(record: &[u8]) -> Enr {
    alloy_rlp::decode_exact(record).expect("the kit passes on only valid records")
}

fn encode(records: Vec<Enr>) -> Vec<Vec<u8>> {
    records.iter().map(bytes_of).collect()
}

/// `alloy_rlp::encode` would encode the record twice, to learn its length first.
fn bytes_of(record: &Enr) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_RECORD_LENGTH);
    alloy_rlp::Encodable::encode(record, &mut bytes);
    bytes
}
