//! Every use of the `discv5` crate. It is a macro, so that it is compiled against the client's own release or fork.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::Pin;

use alloy_rlp::{Decodable, Encodable, Header};
use seedbed::Families;
use seedbed::discovery::{PeerId, Query};
use tokio::sync::mpsc::Receiver;

use crate::settings::Settings;
use crate::timers::Timers;

const USUAL_RECORD_LENGTH: usize = 150;

/// A release of the `discv5` crate. Only [`release!`](crate::release) implements it. Records pass in their RLP encoding.
pub trait Release: 'static {
    /// Its `Config`.
    type Config;
    /// Its `CombinedKey`.
    type Key;
    #[doc(hidden)]
    type Service: Send + Sync;
    #[doc(hidden)]
    type Event;

    #[doc(hidden)]
    fn key(secret: [u8; 32]) -> Self::Key;
    #[doc(hidden)]
    fn settings(config: &Self::Config) -> Settings;
    #[doc(hidden)]
    fn families(config: &Self::Config) -> Families;
    #[doc(hidden)]
    fn table_filter(config: &Self::Config) -> impl Fn(&[u8]) -> bool + use<Self>;
    #[doc(hidden)]
    fn limit_sessions(config: &mut Self::Config, limit: usize);
    #[doc(hidden)]
    fn shorten_timers(config: &mut Self::Config, timers: Timers);
    #[doc(hidden)]
    fn new(config: Self::Config, at: &[SocketAddr], record: &[u8], secret: [u8; 32]) -> Self::Service;
    #[doc(hidden)]
    fn start(service: &mut Self::Service) -> impl Future<Output = Receiver<Self::Event>>;
    #[doc(hidden)]
    fn newer_records(service: &Self::Service) -> impl Fn(u64) -> Option<Vec<u8>> + Send + use<Self>;
    #[doc(hidden)]
    fn set_record(service: &Self::Service, record: &[u8]);
    #[doc(hidden)]
    fn change(event: Self::Event) -> Option<Change>;
    #[doc(hidden)]
    fn peers(service: &Self::Service) -> Vec<PeerId>;
    #[doc(hidden)]
    fn stored(service: &Self::Service, peer: PeerId) -> Option<(u64, Vec<u8>)>;
    #[doc(hidden)]
    fn holds(service: &Self::Service, peer: PeerId, record: Option<&[u8]>) -> bool;
    #[doc(hidden)]
    fn store(service: &Self::Service, record: &[u8]);
    #[doc(hidden)]
    fn request(service: &Self::Service, to: &[u8], query: Query) -> Call;
    #[doc(hidden)]
    fn request_record(service: &Self::Service, multiaddr: String) -> Call;
    #[doc(hidden)]
    fn look_up(service: &Self::Service, target: PeerId, size: Option<usize>) -> Call;
}

/// A call that gives some records, or `None` if it fails.
pub type Call = Pin<Box<dyn Future<Output = Option<Vec<Vec<u8>>>> + Send>>;

/// What an event of the crate says has changed.
pub enum Change {
    /// The entries of these peers may have changed.
    Entries(Option<PeerId>, PeerId),
    /// The crate has signed a record with another address.
    OwnRecord,
}

/// Makes a [`Call`] of a method's result.
pub fn call<T: 'static, E>(
    result: impl Future<Output = Result<T, E>> + Send + 'static,
    records: fn(T) -> Vec<Vec<u8>>,
) -> Call {
    Box::pin(async move { result.await.ok().map(records) })
}

/// What a node with this address binds. A client's wildcard is kept, since only such a socket survives a roam.
pub fn bound(own: SocketAddr, is_wildcard: bool) -> SocketAddr {
    match own {
        SocketAddr::V4(_) if is_wildcard => (Ipv4Addr::UNSPECIFIED, own.port()).into(),
        SocketAddr::V6(_) if is_wildcard => (Ipv6Addr::UNSPECIFIED, own.port()).into(),
        _ => own,
    }
}

/// Makes the crate's `Enr` of a record.
pub fn decode<E: Decodable>(record: &[u8]) -> E {
    alloy_rlp::decode_exact(record).expect("the kit passes on only valid records")
}

/// `alloy_rlp::encode` would encode the record twice, to learn its length first.
pub fn encode(record: &impl Encodable) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_RECORD_LENGTH);
    record.encode(&mut bytes);
    bytes
}

/// Encodes the records of a reply.
pub fn encode_all(records: Vec<impl Encodable>) -> Vec<Vec<u8>> {
    records.iter().map(encode).collect()
}

/// The signature in an encoded record.
#[inline]
pub fn signature_of(mut record: &[u8]) -> Option<&[u8]> {
    Header::decode(&mut record).ok()?;
    Header::decode_bytes(&mut record, false).ok()
}

/// Names a release or fork of the `discv5` crate and the `enr` that it uses, as in `release!(Current = discv5, enr)`.
///
/// Before 0.11 the crate does not export `NodeContact` from its root, so add a closure that makes what `talk_req` takes
/// of a record and the `Discv5`: `release!(Old = discv5, discv5::enr, talks_to = |record, _| record)`.
#[macro_export]
macro_rules! release {
    ($visibility:vis $name:ident = $($path:ident)::+, $($enr:ident)::+) => {
        $crate::release!($visibility $name = $($path)::+, $($enr)::+, talks_to = |record, service: &$($path)::+::Discv5| {
            $($path)::+::NodeContact::try_from_enr(record, service.ip_mode()).expect("the record has an address to call")
        });
    };
    ($visibility:vis $name:ident = $($path:ident)::+, $($enr:ident)::+, talks_to = $talks_to:expr) => {
        #[doc = concat!("The release of the `discv5` crate that `", stringify!($($path)::+), "` names.")]
        $visibility enum $name {}

        const _: () = {
            use ::std::net::SocketAddr;

            use $crate::internal::seedbed::Families;
            use $crate::internal::seedbed::discovery::{PeerId, Query};
            use $crate::internal::tokio::sync::mpsc::Receiver;
            use $crate::internal::{Call, Settings, Change, bound, call, decode, encode, encode_all, signature_of};
            use $($enr)::+::{CombinedKey, NodeId};
            use $($path)::+::{Config, Discv5, Enr, Event, ListenConfig, kbucket};

            /// The crate's own method takes precedence over this one, if its feature is on.
            #[allow(dead_code)]
            trait WithoutLibp2p {
                fn request_enr(&self, _: String) -> ::std::future::Ready<::std::result::Result<Enr, ()>> {
                    panic!("bootnodes by multiaddr need the feature `libp2p` of the `discv5` crate")
                }
            }

            impl WithoutLibp2p for Discv5 {}

            impl $crate::Release for $name {
                type Config = Config;
                type Key = CombinedKey;
                type Service = Discv5;
                type Event = Event;

                fn key(mut secret: [u8; 32]) -> CombinedKey {
                    CombinedKey::secp256k1_from_bytes(&mut secret).expect("a valid secret")
                }

                fn settings(config: &Config) -> Settings {
                    Settings {
                        request_timeout: config.request_timeout,
                        sends: config.request_retries,
                        query_timeout: config.query_timeout,
                        query_peer_timeout: config.query_peer_timeout,
                        query_parallelism: config.query_parallelism,
                        session_timeout: config.session_timeout,
                        session_limit: config.session_cache_capacity,
                        answer_size: config.max_nodes_response,
                        ping_interval: config.ping_interval,
                        filters_packets: config.enable_packet_filter,
                        rate_limiter: config.filter_rate_limiter.as_ref().map(|limiter| format!("{limiter:?}")),
                        ids_per_ip: config.filter_max_nodes_per_ip,
                        ban_duration: config.ban_duration,
                        ip_limit: config.ip_limit,
                        incoming_per_bucket: config.incoming_bucket_limit,
                        follows_votes: config.enr_update,
                        quorum: config.enr_peer_update_min,
                        vote_duration: config.vote_duration,
                    }
                }

                fn families(config: &Config) -> Families {
                    #[allow(unreachable_patterns)]
                    match config.listen_config {
                        ListenConfig::Ipv4 { .. } => Families::V4,
                        ListenConfig::Ipv6 { .. } => Families::V6,
                        ListenConfig::DualStack { .. } => Families::Both,
                        _ => panic!("`Client::config` must give addresses to listen on, and not open sockets"),
                    }
                }

                fn table_filter(config: &Config) -> impl Fn(&[u8]) -> bool + use<> {
                    let admits = config.table_filter;
                    move |record| admits(&decode(record))
                }

                fn limit_sessions(config: &mut Config, limit: usize) {
                    config.session_cache_capacity = limit;
                }

                fn shorten_timers(config: &mut Config, timers: $crate::Timers) {
                    for (setting, limit) in [
                        (&mut config.query_timeout, timers.query_timeout),
                        (&mut config.query_peer_timeout, timers.query_peer_timeout),
                        (&mut config.ping_interval, timers.ping_interval),
                        (&mut config.session_timeout, timers.session_timeout),
                    ] {
                        *setting = limit.map_or(*setting, |limit| limit.min(*setting));
                    }
                }

                fn new(mut config: Config, at: &[SocketAddr], record: &[u8], secret: [u8; 32]) -> Discv5 {
                    config.report_discovered_peers = true;
                    #[allow(unreachable_patterns)]
                    let wildcards = match config.listen_config {
                        ListenConfig::Ipv4 { ip, .. } => [ip.is_unspecified(); 2],
                        ListenConfig::Ipv6 { ip, .. } => [ip.is_unspecified(); 2],
                        ListenConfig::DualStack { ipv4, ipv6, .. } => [ipv4.is_unspecified(), ipv6.is_unspecified()],
                        _ => [false; 2],
                    };
                    let at = Vec::from_iter(at.iter().map(|&own| bound(own, wildcards[usize::from(own.is_ipv6())])));
                    config.listen_config = match at[..] {
                        [v4, SocketAddr::V6(v6)] => ListenConfig::from(v4).with_ipv6(*v6.ip(), v6.port()),
                        _ => at[0].into(),
                    };
                    Discv5::new(decode(record), Self::key(secret), config).expect("the record has this key")
                }

                async fn start(service: &mut Discv5) -> Receiver<Event> {
                    service.start().await.expect("the address is the node's own");
                    service.event_stream().await.expect("the service has started")
                }

                fn newer_records(service: &Discv5) -> impl Fn(u64) -> Option<Vec<u8>> + Send + use<> {
                    let own = service.external_enr();
                    move |seq| own.try_read().filter(|own| own.seq() > seq).map(|own| encode(&*own))
                }

                fn set_record(service: &Discv5, record: &[u8]) {
                    *service.external_enr().write() = decode(record);
                }

                // Dropping a `TalkRequest` sends its empty reply.
                fn change(event: Event) -> Option<Change> {
                    let peer = |id: NodeId| PeerId(id.raw());
                    Some(match event {
                        Event::NodeInserted { node_id, replaced } => {
                            Change::Entries(replaced.map(peer), peer(node_id))
                        }
                        Event::Discovered(enr)
                        | Event::SessionEstablished(enr, _)
                        | Event::UnverifiableEnr { enr, .. } => {
                            Change::Entries(None, peer(enr.node_id()))
                        }
                        Event::SocketUpdated(_) => Change::OwnRecord,
                        _ => return None,
                    })
                }

                fn peers(service: &Discv5) -> Vec<PeerId> {
                    service.table_entries_id().into_iter().map(|id| PeerId(id.raw())).collect()
                }

                fn stored(service: &Discv5, peer: PeerId) -> Option<(u64, Vec<u8>)> {
                    service.find_enr(&NodeId::new(&peer.0)).map(|record| (record.seq(), encode(&record)))
                }

                // It looks as `find_enr` does, but neither copies nor encodes. A signature stands for its whole record.
                fn holds(service: &Discv5, peer: PeerId, record: Option<&[u8]>) -> bool {
                    let key = kbucket::Key::from(NodeId::new(&peer.0));
                    service.with_kbuckets(|table| match (table.write().entry(&key), record) {
                        (kbucket::Entry::Present(entry, _), Some(record)) => {
                            signature_of(record) == Some(entry.value().signature())
                        }
                        (kbucket::Entry::Present(..), None) => false,
                        _ => record.is_none(),
                    })
                }

                // It refuses a record that a filter or a full bucket keeps out, as it should.
                fn store(service: &Discv5, record: &[u8]) {
                    _ = service.add_enr(decode(record));
                }

                fn request(service: &Discv5, to: &[u8], query: Query) -> Call {
                    let to: Enr = decode(to);
                    match query {
                        Query::Ping => call(service.send_ping(to), |_| Vec::new()),
                        Query::Talk => {
                            let to = $talks_to(to, service);
                            call(service.talk_req(to, b"unknown".to_vec(), Vec::new()), |_| Vec::new())
                        }
                        Query::FindNodes(distances) => {
                            let distances = distances.into_iter().map(u64::from).collect();
                            call(service.find_node_designated_peer(to, distances), encode_all)
                        }
                    }
                }

                fn request_record(service: &Discv5, multiaddr: String) -> Call {
                    call(service.request_enr(multiaddr), |record| vec![encode(&record)])
                }

                fn look_up(service: &Discv5, target: PeerId, size: Option<usize>) -> Call {
                    let target = NodeId::new(&target.0);
                    match size {
                        None => call(service.find_node(target), encode_all),
                        Some(size) => call(service.find_node_predicate(target, Box::new(|_| true), size), encode_all),
                    }
                }
            }
        };
    };
}
