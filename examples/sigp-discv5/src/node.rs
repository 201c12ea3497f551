//! The application around the crate: commands become calls, and results become events.
//!
//! This file is compiled once for each release under test, which its parent module names in `release`. It retries
//! no request and repairs nothing, so what the checks judge is the crate.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use seedbed::discovery::{
    Command, Event, LookupId, Origin, PeerId, Query, Record, RecordTags, Reply, RequestId, Ticket,
};
use seedbed::{Link, TokioNode};
use sigp_discv5::records::{self, Summary};
use sigp_discv5::{Config, RequestIds, Tap};

use super::release::discv5::{self, ConfigBuilder, Discv5, Enr};
use super::release::enr::{CombinedKey, NodeId};
use super::release::talk_target;

/// The wait before a node whose lookup found nobody tries again to join. The crate leaves joining to its application.
const JOIN_INTERVAL: Duration = Duration::from_secs(3);

/// Joining ends once this many of the closest nodes have answered. Waiting for 16, as other lookups do, costs 500
/// nodes more than a run's time limit in signature checks.
const JOIN_PEERS: usize = 4;

/// A running `Discv5` service. Start it as `Tokio<Sigp>`.
#[derive(Clone)]
pub struct Sigp {
    service: Arc<Discv5>,
    link: Link<Sigp>,
    request_ids: RequestIds,
    /// How many requests and lookups have begun.
    calls: Arc<AtomicU32>,
}

impl TokioNode for Sigp {
    type Config = Config;
    type Command = Command;
    type Event = Event;

    async fn run(config: Config, link: Link<Self>) {
        link.classify_with(Tap::new(link, &config));
        let record = decode(&records::publish(link, &config.identity, None).await);
        let key = CombinedKey::secp256k1_from_bytes(&mut { config.identity.secret }).expect("a valid secret");
        let settings = ConfigBuilder::new(link.address().into()).request_retries(config.sends).build();
        let mut service: Discv5 = Discv5::new(record, key, settings).expect("the record has this key");
        service.start().await.expect("the address is the node's own");
        let mut news = service.event_stream().await.expect("the service has started");

        let (service, request_ids) = (Arc::new(service), RequestIds::listen());
        let node = Sigp { service, link, request_ids, calls: Arc::default() };
        let table = RefCell::new(Table { node: node.clone(), reported: HashMap::new() });
        table.borrow_mut().learn(&config.bootnodes);
        tokio::spawn(node.clone().join(!config.bootnodes.is_empty()));

        // Apart from the commands, so that the crate never waits for the disk.
        let listen = async {
            while let Some(event) = news.recv().await {
                table.borrow_mut().hear(event);
            }
        };
        let obey = async {
            loop {
                match link.command().await {
                    Command::Request { ticket, to, query } => node.request(ticket, &to, query),
                    Command::Lookup { ticket, target } => {
                        _ = tokio::spawn(node.clone().look_up(Some(ticket), target))
                    }
                    Command::Learn(records) => table.borrow_mut().learn(&records),
                    Command::UpdateRecord(payload) => {
                        let record = records::publish(link, &config.identity, Some(&payload)).await;
                        *node.service.external_enr().write() = decode(&record);
                    }
                }
            }
        };
        tokio::join!(listen, obey);
    }
}

impl Sigp {
    fn next_call(&self) -> u32 {
        self.calls.fetch_add(1, Ordering::Relaxed) + 1
    }

    fn request(&self, ticket: Ticket, to: &Record, query: Query) {
        let (link, request, record) = (self.link, RequestId(self.next_call()), decode(&to.bytes));
        let (origin, peer, to, asked) = (Origin::Command(ticket), to.id.tag(), to.addr, query.clone());
        let query = RequestIds::distinctive(query);
        self.request_ids.expect(to, &query, move |wire_id| {
            link.emit(&Event::RequestStarted {
                request,
                origin,
                peer,
                to,
                query: asked,
                wire_id: Some(wire_id),
            });
        });
        match query {
            Query::Ping => self.report(request, self.service.send_ping(record), |_| Vec::new()),
            Query::Talk => {
                let call = self.service.talk_req(talk_target(record), b"unknown".to_vec(), Vec::new());
                self.report(request, call, |_| Vec::new());
            }
            Query::FindNodes(distances) => {
                let distances = distances.into_iter().map(u64::from).collect();
                self.report(request, self.service.find_node_designated_peer(record, distances), |found| {
                    found
                });
            }
        }
    }

    fn report<T: 'static, E>(
        &self,
        request: RequestId,
        call: impl Future<Output = Result<T, E>> + Send + 'static,
        records: fn(T) -> Vec<Enr>,
    ) {
        let link = self.link;
        tokio::spawn(async move {
            let reply = call.await.map_or(Reply::Missing, |reply| Reply::Complete(tags(&records(reply))));
            link.emit(&Event::RequestEnded { request, reply });
        });
    }

    /// Returns whether it found anyone. One without a ticket is the node joining.
    async fn look_up(self, ticket: Option<Ticket>, target: PeerId) -> bool {
        let lookup = LookupId(self.next_call());
        self.link.emit(&Event::LookupStarted { lookup, ticket, target: target.tag() });
        let target = NodeId::new(&target.0);
        let found = match ticket {
            Some(_) => self.service.find_node(target).await,
            None => self.service.find_node_predicate(target, Box::new(|_| true), JOIN_PEERS).await,
        };
        let found = found.unwrap_or_default();
        self.link.emit(&Event::LookupEnded { lookup, found: tags(&found) });
        !found.is_empty()
    }

    async fn join(self, has_bootnodes: bool) {
        let own_id = PeerId(self.service.local_enr().node_id().raw());
        let mut joined = self.clone().look_up(None, own_id).await;
        self.link.emit(&Event::Bootstrapped);
        while has_bootnodes && !joined {
            tokio::time::sleep(JOIN_INTERVAL).await;
            joined = self.clone().look_up(None, own_id).await;
        }
    }
}

/// Reports the changes to a node's table.
struct Table {
    node: Sigp,
    reported: HashMap<NodeId, Enr>,
}

impl Table {
    fn learn(&mut self, records: &[Record]) {
        for record in records {
            let id = NodeId::new(&record.id.0);
            // `add_enr` replaces whatever is stored. It refuses a record whose bucket is full, as it should.
            if self.node.service.find_enr(&id).is_none_or(|held| held.seq() < record.seq) {
                _ = self.node.service.add_enr(decode(&record.bytes));
                self.look_at(id);
            }
        }
    }

    /// Every change to the table comes with one of these events. Dropping a `TalkRequest` sends its empty reply.
    fn hear(&mut self, event: discv5::Event) {
        match event {
            discv5::Event::NodeInserted { node_id, replaced } => {
                [node_id].into_iter().chain(replaced).for_each(|id| self.look_at(id));
            }
            discv5::Event::Discovered(enr)
            | discv5::Event::SessionEstablished(enr, _)
            | discv5::Event::UnverifiableEnr { enr, .. } => self.look_at(enr.node_id()),
            _ => {}
        }
    }

    /// Reports any change in what the table holds for a peer.
    fn look_at(&mut self, id: NodeId) {
        match self.node.service.find_enr(&id) {
            Some(record) if self.reported.get(&id) != Some(&record) => {
                self.node.link.emit(&summary(&record).stored());
                self.reported.insert(id, record);
            }
            None if self.reported.remove(&id).is_some() => {
                self.node.link.emit(&Event::Evicted { peer: PeerId(id.raw()).tag() });
            }
            _ => {}
        }
    }
}

fn decode(record: &[u8]) -> Enr {
    alloy_rlp::decode_exact(record).expect("the kit passes on only valid records")
}

fn summary(record: &Enr) -> Summary {
    Summary::of(&alloy_rlp::encode(record))
}

fn tags(records: &[Enr]) -> RecordTags {
    records.iter().map(|record| summary(record).tag()).collect()
}
