//! The promises that follow from a client's settings, to which the stock checks hold it.

use std::time::Duration;

use seedbed::discovery::{
    Bans, Costs, Defences, Profile, Quota, RateLimits, Reports, SubnetLimit, Upkeep, Votes,
};
use seedbed::{Families, millis, secs};

/// How many peers a bucket of the crate holds, and a lookup returns.
const BUCKET_SIZE: usize = 16;

/// What `ip_limit` means.
const IP_LIMIT: SubnetLimit = SubnetLimit { prefix_v4: 24, prefix_v6: None, per_bucket: 2, per_table: 10 };

/// How often the crate looks for bans that have ended.
const UNBAN_INTERVAL: Duration = secs(300);

/// No run fills a cache of this many sessions, so the kit need not follow how full it is.
const LARGE_CACHE: usize = 1000;

/// The wait before a node whose lookup found nobody tries again to join. The crate leaves joining to its application.
pub(crate) const JOIN_INTERVAL: Duration = secs(3);

/// Joining ends once this many of the closest nodes have answered. Waiting for 16, as other lookups do, costs 500
/// nodes more than a run's time limit in signature checks.
pub(crate) const JOIN_PEERS: usize = 4;

/// What the profile depends on in a `discv5::Config`, in the same form for every release.
#[expect(missing_docs, reason = "they are the crate's own fields")]
pub struct Settings {
    pub request_timeout: Duration,
    /// The crate calls this `request_retries`.
    pub sends: u8,
    pub query_timeout: Duration,
    pub query_peer_timeout: Duration,
    pub query_parallelism: usize,
    pub session_timeout: Duration,
    pub session_limit: usize,
    pub answer_size: usize,
    pub ping_interval: Duration,
    pub filters_packets: bool,
    /// Formatted with `Debug`, which is the only way in which it tells its quotas.
    pub rate_limiter: Option<String>,
    pub ids_per_ip: Option<usize>,
    pub ban_duration: Option<Duration>,
    pub ip_limit: bool,
    pub incoming_per_bucket: usize,
    pub follows_votes: bool,
    pub quorum: usize,
    pub vote_duration: Duration,
}

/// What it depends on in the code around the crate.
pub(crate) struct Application {
    pub asks_for_bootnodes: bool,
    pub learns_address: bool,
    pub families: Families,
    pub payload_limit: usize,
}

impl Settings {
    pub(crate) fn profile(&self, application: &Application) -> Profile {
        let Application { asks_for_bootnodes, learns_address, families, payload_limit } = *application;
        let trying = self.request_timeout * self.sends.max(1).into();
        // The crate states no limit. It restarts a request's timer at each challenge, new session and part, and
        // queues requests behind challenges, so this allows ten times what its documentation suggests.
        let request_deadline = 10 * trying;
        Profile {
            learns_address,
            dual_stack: families == Families::Both,
            prefers_ipv6: families == Families::V6,
            payload_limit,
            address_deadline: secs(learns_address.into()),
            request_deadline,
            reply_timeout: self.request_timeout,
            // A lookup with no timeout still runs out of peers to ask, and one that hangs must not hang its run.
            lookup_deadline: self.query_timeout.min(100 * request_deadline.max(secs(10))) + request_deadline,
            challenge_lifetime: self.request_timeout,
            // tokio rounds its timers up to whole milliseconds.
            challenge_expires_within: self.request_timeout + millis(5),
            drops_session_on_challenging: true,
            session_lifetime: self.session_timeout,
            session_limit: Some(self.session_limit).filter(|&limit| limit < LARGE_CACHE),
            // An opener and a handshake may each time out, and leave a challenge to expire.
            settling: 2 * trying + self.request_timeout,
            survives_one_loss: self.sends > 1,
            rejoins_within: Some(JOIN_INTERVAL),
            refreshes_records: true,
            lookup_size: BUCKET_SIZE,
            own_lookup_size: Some(JOIN_PEERS),
            lookup_recall: 50,
            // A lookup asks a few peers at a time, and as many as it returns once it stops getting closer.
            lookup_parallelism: Some(BUCKET_SIZE.max(self.query_parallelism)),
            lookup_patience: Some(self.query_peer_timeout),
            lookup_returns_responders: true,
            // Otherwise the lookup may stop waiting before the request times out and hands its parts over.
            lookup_keeps_partial_replies: self.query_peer_timeout >= 2 * trying,
            answer_size: self.answer_size,
            upkeep: Upkeep {
                joins_within: Some(secs(1) + request_deadline * asks_for_bootnodes.into()),
                checks_peers_within: Some(self.ping_interval),
                stores_session_peers: true,
                adopts_relayed_records: true,
                refreshes_when_pinged: true,
                fetches_only_newer: true,
                evicts_only_for_room: true,
                ..Upkeep::NONE
            },
            costs: Costs {
                requests_per_minute: 120,
                timers_per_minute: 400,
                memory_growth: 64 << 10,
                ..Costs::DEFAULT
            },
            defences: self.defences(),
            reports: Reports::TAPPED,
            ..Profile::DEFAULT
        }
    }

    fn defences(&self) -> Defences {
        let quota = |name| quota(self.rate_limiter.as_deref()?, name);
        let ban = self.ban_duration.unwrap_or(Duration::MAX);
        Defences {
            rate_limits: match self.filters_packets {
                true => RateLimits {
                    total: quota("total_rl"),
                    per_ip: quota("ip_rl"),
                    per_peer: quota("node_rl"),
                    ids_per_ip: self.ids_per_ip,
                },
                false => RateLimits::NONE,
            },
            bans: Some(Bans {
                at_least: ban,
                at_most: ban.saturating_add(UNBAN_INTERVAL),
                for_wrong_distances: true,
            }),
            verifies_addresses: true,
            filters_table: true,
            filters_lookups: true,
            drops_wrong_distances: true,
            subnet_limit: self.ip_limit.then_some(IP_LIMIT),
            incoming_per_bucket: Some(self.incoming_per_bucket).filter(|&limit| limit < BUCKET_SIZE),
            address_votes: self
                .follows_votes
                .then_some(Votes { quorum: self.quorum, lifetime: self.vote_duration }),
        }
    }
}

/// Reads a field like `ip_rl: Some(Limiter { tau: 1000000000, t: 111111111, ..`, which gives the nanoseconds in which
/// all tokens come back, and one.
fn quota(rate_limiter: &str, name: &str) -> Option<Quota> {
    let read = || {
        let (_, field) = rate_limiter.split_once(&format!(" {name}: "))?;
        if field.starts_with("None") {
            return Some(None);
        }
        let (all, rest) =
            field.trim_start_matches("Some(").strip_prefix("Limiter { tau: ")?.split_once(", t: ")?;
        let (all, one): (u64, u64) = (all.parse().ok()?, rest.split_once(',')?.0.parse().ok()?);
        Some(Some(Quota {
            datagrams: all.checked_div(one)?.try_into().ok()?,
            every: Duration::from_nanos(all),
        }))
    };
    read().unwrap_or_else(|| panic!("cannot read the quota `{name}` of this release's {rate_limiter}"))
}
