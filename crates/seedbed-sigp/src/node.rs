//! The application around the crate: commands become calls, and results become events.
//!
//! It retries no request and repairs nothing, so what the checks judge is the crate.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use seedbed::discovery::{
    Command, DiscoveryConfig, DiscoveryNode, Event, Identity, Network, NodeType, PeerId, Query, Record,
    Ticket,
};
use seedbed::{Link, Sim, Tokio, TokioNode};
use seedbed_discv5::record::second_address;
use seedbed_discv5::{Reporter, TableReporter};
use tokio::sync::{Notify, watch};
use tracing::Metadata;

use crate::client::{Client, Own};
use crate::release::{Change, Release};
use crate::request_log::{Line, REQUEST_LOG, sender, start_of_id};
use crate::settings::{JOIN_INTERVAL, JOIN_PEERS};
use crate::setup::{Setup, listening};

/// How often the whole table is compared with what has been reported.
const TABLE_INTERVAL: Duration = Duration::from_secs(10);

/// What comes before a secp256k1 key in a libp2p peer id: the headers of an identity multihash and of a protobuf.
const PEER_ID_PREFIX: [u8; 6] = [0, 37, 8, 2, 18, 33];

/// A node of this [`Client`], as in `Sim<Sigp<Ours>>`.
pub type Sigp<C> = Tokio<Adapter<C>>;

/// Nodes of this client, for `Network::run`.
pub fn nodes<C: Client, L: DiscoveryNode>(sim: &Sim<L>, network: &Network, client: C) -> NodeType<L> {
    NodeType::of::<Sigp<C>>(Setup::for_network(sim, network, client))
}

/// Nodes of the client `old`, which the fault `upgrade` restarts as `new`.
pub fn upgrading<Old: Client, New: Client, L: DiscoveryNode>(
    sim: &Sim<L>,
    network: &Network,
    old: Old,
    new: New,
) -> NodeType<L> {
    let (old, new) = (Setup::for_network(sim, network, old), Setup::for_network(sim, network, new));
    let next = new.clone();
    let old = move |identity: Identity, bootnodes| {
        let payload_limit = Some(next(identity.clone(), Vec::new()).profile().payload_limit);
        Setup { payload_limit, ..old(identity, bootnodes) }
    };
    NodeType::upgrading::<Sigp<Old>, Sigp<New>>(old, new)
}

/// A running `Discv5` service. Start it as a [`Sigp`].
pub struct Adapter<C: Client> {
    service: Arc<<C::Release as Release>::Service>,
    link: Link<Self>,
    reporter: Reporter<Self>,
    /// Where it listens.
    addresses: Arc<[SocketAddr]>,
    table: Arc<Mutex<TableReporter<Self>>>,
    /// Signals a change to the table for which the crate has no event.
    unannounced: Arc<Notify>,
}

impl<C: Client> Clone for Adapter<C> {
    fn clone(&self) -> Self {
        Adapter {
            service: self.service.clone(),
            link: self.link,
            reporter: self.reporter.clone(),
            addresses: self.addresses.clone(),
            table: self.table.clone(),
            unannounced: self.unannounced.clone(),
        }
    }
}

impl<C: Client> TokioNode for Adapter<C> {
    type Config = Setup<C>;
    type Command = Command;
    type Event = Event;

    async fn run(setup: Setup<C>, link: Link<Self>) {
        let reporter = Reporter::attach(link, &setup.identity, &setup.keyring);
        let started = Arc::new(OnceLock::<Self>::new());
        let (node, has_workers) = (started.clone(), setup.workers > 0);
        let is_signal: fn(&Metadata<'_>) -> bool = match has_workers {
            true => |line| Line::of(line).is_some(),
            false => |line| Line::of(line).is_some_and(|line| line != Line::Answering),
        };
        reporter.read_log(REQUEST_LOG, is_signal, move |line| {
            node.get().into_iter().for_each(|node| node.hear(line, has_workers))
        });
        if !has_workers {
            return Self::serve(setup, link, reporter, &started).await;
        }
        // What `#[tokio::main]` does. It needs a thread of its own, since this one is in a runtime already.
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime =
            runtime.worker_threads(setup.workers).enable_all().build().expect("a runtime can be built");
        let main = std::thread::spawn(move || runtime.block_on(Self::serve(setup, link, reporter, &started)));
        main.join().expect("a panic ends the node");
    }
}

impl<C: Client<Release = R>, R: Release> Adapter<C> {
    async fn serve(setup: Setup<C>, link: Link<Self>, reporter: Reporter<Self>, started: &OnceLock<Self>) {
        let config = setup.config();
        let addresses = listening(R::families(&config), link.address(), link.address_v6());
        reporter.use_fields(C::record(Own::new(&setup.identity, &addresses)));
        let record = reporter.publish_record(None).await;
        let mut service = R::new(config, &addresses, &record, setup.identity.secret);
        // The crate signs a record of its own when its peers agree on another address for it.
        reporter.follow_record(R::newer_records(&service));
        let mut events = R::start(&mut service).await;

        let node = started.get_or_init(|| Adapter {
            service: Arc::new(service),
            link,
            reporter,
            addresses: addresses.into(),
            table: Arc::new(Mutex::new(TableReporter::new(link))),
            unannounced: Arc::default(),
        });
        let report = |peer| node.report(peer);
        let learn =
            |records: &[Record]| records.iter().filter_map(|record| node.add(record)).for_each(report);
        let look_at = |peer| {
            let had_peers = !node.table().is_empty();
            report(peer);
            if had_peers && node.table().is_empty() && R::peers(&node.service).is_empty() {
                learn(&setup.bootnodes);
            }
        };
        let look_at_all = || {
            let reported = node.table().peers();
            let is_new = |peer: &PeerId| reported.binary_search_by_key(&peer.0, |other| other.0).is_err();
            let others = R::peers(&node.service).into_iter().filter(is_new);
            reported.iter().copied().chain(others).for_each(look_at);
        };
        // Workers may have stored peers before there was a stream for their events.
        if setup.workers > 0 {
            look_at_all();
        }
        if !C::BOOTNODES_BY_MULTIADDR {
            learn(&setup.bootnodes);
        }
        tokio::spawn(node.clone().join(PeerId(decoded(&record).id.0), setup.bootnodes.clone()));

        // The crate's events have a loop of their own, so that they never wait for the disk.
        let listen = async {
            while let Some(event) = events.recv().await {
                // The crate drops events while its channel is full.
                if events.len() + 1 == events.max_capacity() {
                    look_at_all();
                }
                match R::change(event) {
                    Some(Change::Entries(old, new)) => old.into_iter().chain([new]).for_each(look_at),
                    Some(Change::OwnRecord) => node.reporter.look_at_record(),
                    None => {}
                }
            }
        };
        // Nor do other commands. One record stands for all the updates that came during a sync.
        let (updates, mut latest) = watch::channel(Vec::new());
        let save = async {
            while latest.changed().await.is_ok() {
                let payload = latest.borrow_and_update().clone();
                R::set_record(&node.service, &node.reporter.publish_record(Some(&payload)).await);
            }
        };
        let obey = async {
            loop {
                match link.command().await {
                    Command::Request { ticket, to, query } => node.request(ticket, to, query),
                    Command::Lookup { ticket, target } => {
                        tokio::spawn(node.clone().look_up(Some(ticket), target));
                    }
                    Command::Learn(records) => learn(&records),
                    Command::UpdateRecord(payload) => _ = updates.send_replace(payload),
                }
            }
        };
        // A change that came with neither an event nor a line in the log would be a bug of the crate's, which the checks must see too.
        let watch = async {
            loop {
                tokio::time::sleep(TABLE_INTERVAL).await;
                look_at_all();
            }
        };
        let overhear = async {
            loop {
                node.unannounced.notified().await;
                look_at_all();
            }
        };
        tokio::join!(listen, obey, async { tokio::join!(watch, overhear, save) });
    }

    fn table(&self) -> MutexGuard<'_, TableReporter<Self>> {
        self.table.lock().expect("a panic ends the boot")
    }

    /// Reports the peer's entry, if that has changed.
    fn report(&self, peer: PeerId) {
        let mut table = self.table();
        if !R::holds(&self.service, peer, table.reported(peer)) {
            table.observe(peer, R::stored(&self.service, peer).map(|(_, record)| record));
        }
    }

    /// Acts on a line of the crate's log, in the task that is writing it.
    fn hear(&self, event: &tracing::Event<'_>, has_workers: bool) {
        let Some(line) = Line::of(event.metadata()) else { return };
        match line {
            Line::ReplyRead => sender(event).into_iter().for_each(|from| self.reporter.read_reply(from)),
            Line::ReplyTaken | Line::LookupOver => {
                self.reporter.hand_reply_to_lookup(line == Line::ReplyTaken)
            }
            // The entry may have changed since the adapter's own task last ran, and that would be lost.
            Line::SessionBegun => {
                let (start, peers) = (start_of_id(event).unwrap_or_default(), self.table().peers());
                peers
                    .into_iter()
                    .filter(|peer| peer.0.starts_with(&start))
                    .for_each(|peer| self.report(peer));
            }
            Line::FailedUpdate | Line::Answering => {}
        }
        // The crate announces a record that it has heard of before it stores that. So another thread may look too early.
        if line == Line::FailedUpdate || (has_workers && [Line::ReplyTaken, Line::Answering].contains(&line))
        {
            self.unannounced.notify_one();
        }
    }

    /// Offers a record to the table unless it holds one as new, which the crate would replace. Returns its id if so.
    fn add(&self, record: &Record) -> Option<PeerId> {
        // Otherwise a worker could store a newer one between the two calls.
        self.link.uninterrupted(|| {
            R::stored(&self.service, record.id).is_none_or(|(seq, _)| seq < record.seq).then(|| {
                R::store(&self.service, &record.bytes);
                record.id
            })
        })
    }

    /// The address at which the crate calls the owner of a record. It prefers IPv6.
    fn contact(&self, record: &Record) -> Option<SocketAddr> {
        let has_family = |to: &SocketAddr| self.addresses.iter().any(|own| own.is_ipv4() == to.is_ipv4());
        second_address(record)
            .into_iter()
            .chain([record.addr])
            .find(|to| has_family(to) && !to.ip().is_unspecified())
    }

    fn request(&self, ticket: Ticket, mut to: Record, query: Query) {
        let Some(addr) = self.contact(&to) else { return self.reporter.refuse_request(ticket, &to, query) };
        to.addr = addr;
        let (request, query) = self.reporter.start_request(ticket, &to, query);
        let (reporter, reply) = (self.reporter.clone(), R::request(&self.service, &to.bytes, query));
        tokio::spawn(async move { reporter.end_request(request, reply.await) });
    }

    /// Returns whether it found anyone. A lookup without a ticket is the node joining.
    async fn look_up(self, ticket: Option<Ticket>, target: PeerId) -> bool {
        let lookup = self.reporter.start_lookup(ticket, target);
        let size = ticket.is_none().then_some(JOIN_PEERS);
        let found = R::look_up(&self.service, target, size).await.unwrap_or_default();
        let found_anyone = !found.is_empty();
        self.reporter.end_lookup(lookup, found);
        found_anyone
    }

    async fn join(self, own_id: PeerId, bootnodes: Vec<Record>) {
        let mut joined = self.try_to_join(own_id, &bootnodes).await;
        self.link.emit(&Event::Bootstrapped);
        while !bootnodes.is_empty() && !joined {
            tokio::time::sleep(JOIN_INTERVAL).await;
            joined = self.try_to_join(own_id, &bootnodes).await;
        }
    }

    async fn try_to_join(&self, own_id: PeerId, bootnodes: &[Record]) -> bool {
        if C::BOOTNODES_BY_MULTIADDR {
            let unknown = bootnodes.iter().filter(|bootnode| R::stored(&self.service, bootnode.id).is_none());
            let multiaddrs = unknown.filter_map(|bootnode| self.multiaddr(bootnode));
            let requests = multiaddrs.map(|multiaddr| R::request_record(&self.service, multiaddr));
            let mut requests = tokio::task::JoinSet::from_iter(requests);
            while let Some(reply) = requests.join_next().await {
                // The crate stores a peer by itself only when their session begins.
                let records = reply.expect("a panic ends the boot").into_iter().flatten();
                records
                    .filter_map(|record| decoded(&record).to_discovery())
                    .for_each(|record| _ = self.add(&record));
                self.unannounced.notify_one();
            }
        }
        self.clone().look_up(None, own_id).await
    }

    fn multiaddr(&self, record: &Record) -> Option<String> {
        let to = self.contact(record)?;
        let key = decoded(&record.bytes).key;
        let peer = bs58::encode([&PEER_ID_PREFIX[..], &key].concat()).into_string();
        Some(format!("/ip{}/{}/udp/{}/p2p/{peer}", if to.is_ipv4() { 4 } else { 6 }, to.ip(), to.port()))
    }
}

fn decoded(record: &[u8]) -> seedbed_discv5::record::Record {
    seedbed_discv5::record::Record::decode_trusted(record).expect("the kit passes on only valid records")
}
