//! Calls between coordinators.
//!
//! A call is one request and one reply on a connection that nobody else is using. Both carry the ranks that their sender
//! knows, by which [`fencing`] decides whether they count.

mod fencing;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::RwLock;
use tokio::time::Instant;

use self::fencing::Fencing;
pub use self::fencing::{AddressCheck, Admission};
use super::disk_space::DiskSpace;
use super::fit::{CopyRoom, FollowerRoom};
use super::history::Lineage;
use super::inventory::Inventory;
use super::raft_types::{
    AppendRequest, LogId, RaftEntry, TransferRequest, TransferResponse, Vote, VoteRequest, VoteResponse,
    payload_bytes,
};
use super::ranks::{Credentials, Place, Rank};
use super::record::Position;
use super::stalls::DiskPace;
use super::store_error::StoreError;
use super::survey::{Attendance, DiskReport, DiskSurvey};
use crate::wire::{Connection, CoordinatorId, Endpoint, KeyId, Service, WireError};

/// How long a near peer may be silent in a call, besides the time to store its entries at [`SLOWEST_BYTES_PER_SECOND`].
const CALL_LIMIT: Duration = Duration::from_secs(2);
const SLOWEST_BYTES_PER_SECOND: u64 = 256 << 10;
/// A new connection and its first call take four round trips. A peer that has been seen to need more gets more.
const CONNECT_LIMIT: Duration = Duration::from_secs(3);
/// The same, before the reply to a copy or an install.
const TRANSFER_LIMIT: Duration = Duration::from_secs(10);
/// Fewer may be a short pause, or a spell of ordinary loss.
const MISSED_ROLL_CALLS: u64 = 4;
/// A round trip is the quickest of this many calls, unless one of them shows the peer to be near.
const TIMED_CALLS: usize = 3;
const NEAR: Duration = Duration::from_millis(10);
const IDLE_CONNECTIONS_MAX: usize = 8;

/// A request or reply, with the ranks that its sender knows.
#[derive(Serialize, Deserialize)]
pub struct Stamped<T> {
    pub credentials: Credentials,
    pub message: T,
    /// The [`DiskPace::slack`] of the sender's own disk.
    #[serde(default)]
    pub slack: Duration,
}

#[derive(Serialize, Deserialize)]
pub enum PeerRequest {
    /// Asks only for the reply's rank.
    Identify,
    /// Asks whether the caller's address leads to the caller, whatever its rank.
    CheckAddress,
    /// Asks whether a peer that has gone on without the caller has this write.
    Includes(Position),
    Survey,
    /// Asks for the history that follows an entry.
    Copy {
        after: Option<LogId>,
        /// Left out once all the entries are known to fit.
        room: Option<CopyRoom>,
    },
    /// A leader sends its lineage until the peer has answered, and again when it is asked to.
    Append(AppendRequest, Option<Lineage>),
    PreVote(VoteRequest),
    Vote(VoteRequest),
    /// Offers the leader's state, which follows in pages if the reply is `Ready`. A second reply ends the call.
    Install(Vote),
    RollCall,
    Inventory,
    /// Asks for the state, once it has applied this write. It follows in pages if the reply is `Ready`.
    State {
        from: Position,
    },
    /// The leader makes way for a follower.
    Transfer(TransferRequest),
    /// Asks for these bytes back, to [try the link](super::echoes).
    Echo(Bytes),
}

#[derive(Serialize, Deserialize)]
pub enum PeerReply {
    Identified,
    AddressChecked(AddressCheck),
    Included(bool),
    Surveyed(DiskSurvey, Vec<KeyId>),
    /// The next entries, read in one view with the report.
    Entries {
        source: DiskReport,
        entries: Vec<RaftEntry>,
    },
    /// The entries asked for are purged or would not fit, so the state follows, in pages.
    Snapshot {
        source: DiskReport,
        /// As in its [`StateSize`](super::disk_space::StateSize).
        freed_at: u64,
    },
    /// With the room that is left on the follower's disk.
    Appended(Option<LogId>, Option<FollowerRoom>),
    Conflict {
        at: LogId,
        hint: Option<Vec<LogId>>,
        room: Option<FollowerRoom>,
    },
    HigherVote(Vote),
    Voted(VoteResponse),
    Ready,
    Installed(Vote),
    /// The peer cannot serve this now.
    Unavailable,
    /// One end of the call has been outranked, the two are strangers, or the caller's address does not lead to it.
    Refused,
    /// Another process answers at the caller's address, so the caller must exit.
    Fenced,
    Present(Attendance),
    Inventory(Inventory),
    /// The caller may copy nothing, since it is not a voter in the peer's log.
    Retired,
    Transferred(TransferResponse),
    /// The peer takes no entries until it has the caller's lineage.
    LineageWanted,
    /// The caller has room for neither the entries nor the state.
    NoRoom,
    Echoed(Bytes),
}

#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    #[error(transparent)]
    Wire(#[from] WireError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the peer could not serve the request")]
    Unexpected,
    #[error("one end of the call is retired")]
    Retired,
    #[error("the peer has another history")]
    Forked,
    #[error("it has no room to catch up, until enough sweeps are deleted")]
    NoRoom,
}

/// How far away the peers are that answer.
#[derive(Clone, Copy)]
pub struct RoundTrips {
    /// The furthest of the nearest majority.
    pub majority: Duration,
    pub furthest: Duration,
}

/// The connections to every other coordinator.
pub struct Peers {
    pub own_id: CoordinatorId,
    fencing: Fencing,
    started_at: Instant,
    pub endpoint: Endpoint,
    /// This coordinator's own disk.
    pub pace: Arc<DiskPace>,
    round_trip: Mutex<Duration>,
    peers: BTreeMap<CoordinatorId, Peer>,
}

#[derive(Default)]
struct Peer {
    /// Held while asking who is at its address, so that many messages share one question.
    identifying: tokio::sync::Mutex<()>,
    /// The rank that last answered that question.
    reached: Mutex<Rank>,
    idle: Mutex<Vec<Connection>>,
    /// The rank with which it last answered a survey of this incarnation.
    surveyed: Mutex<Option<Rank>>,
    answered_at: Mutex<Option<Instant>>,
    /// What its latest reply said of its disk.
    slack: Mutex<Duration>,
    /// The room on its disk when it last accepted entries or a heartbeat, and when that was.
    room: Mutex<Option<(FollowerRoom, Instant)>>,
    /// Whether the latest entries or state that it was due were withheld.
    is_withheld: AtomicBool,
    /// How often an append to it has got nowhere, since that was last [forgotten](Peers::forget_stalls).
    stalls: AtomicU64,
    /// How many roll calls in a row it has not answered.
    missed_roll_calls: AtomicU64,
    /// Whether it answered the latest request for its vote.
    is_voting: AtomicBool,
    serving: RwLock<()>,
    /// How long the latest new connection took, even if that was too long for its caller.
    connect_time: Arc<Mutex<Duration>>,
}

impl Peer {
    fn connect_limit(&self) -> Duration {
        CONNECT_LIMIT.max(*self.connect_time.lock().unwrap() * 2)
    }

    /// A handshake takes three round trips, and a call gets two.
    fn call_limit(&self) -> Duration {
        CALL_LIMIT.max(*self.connect_time.lock().unwrap() * 2 / 3)
    }

    /// `None` unless it follows.
    fn recent_room(&self) -> Option<FollowerRoom> {
        let (room, at) = (*self.room.lock().unwrap())?;
        (at.elapsed() < self.call_limit() + *self.slack.lock().unwrap()).then_some(room)
    }
}

impl Peers {
    pub fn new(own_id: CoordinatorId, place: Place, endpoint: Endpoint) -> Peers {
        let peers =
            endpoint.coordinators().filter(|&id| id != own_id).map(|id| (id, Peer::default())).collect();
        Peers {
            own_id,
            fencing: Fencing::new(own_id, place),
            started_at: Instant::now(),
            endpoint,
            pace: Arc::default(),
            round_trip: Mutex::default(),
            peers,
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = CoordinatorId> {
        self.peers.keys().copied()
    }

    pub fn stamp<T>(&self, message: T) -> Stamped<T> {
        Stamped { credentials: self.credentials(), message, slack: self.pace.slack() }
    }

    /// How much longer than usual to wait for a quorum, which may need the slowest disk. A peer that has been silent for
    /// longer than its disk explains does not count.
    pub fn slack(&self) -> Duration {
        let of = |peer: &Peer| {
            let (slack, answered_at) = (*peer.slack.lock().unwrap(), (*peer.answered_at.lock().unwrap())?);
            (answered_at.elapsed() < peer.call_limit() + slack).then_some(slack)
        };
        self.peers.values().filter_map(of).fold(self.pace.slack(), Duration::max)
    }

    /// Whether the peer's latest reply said that its disk is slow.
    pub fn is_slow(&self, id: CoordinatorId) -> bool {
        !self.peers[&id].slack.lock().unwrap().is_zero()
    }

    /// Times calls that need no disk, unless no majority answers.
    pub async fn time_the_peers(&self) -> Option<RoundTrips> {
        let is_heard = |at: Instant| at.elapsed() < TRANSFER_LIMIT;
        let heard = self.ids().filter(|id| self.peers[id].answered_at.lock().unwrap().is_some_and(is_heard));
        let mut times =
            Vec::from_iter(join_all(heard.map(|id| self.time_calls(id))).await.into_iter().flatten());
        times.sort_unstable();
        Some(RoundTrips {
            majority: *times.get((self.peers.len() / 2).checked_sub(1)?)?,
            furthest: *times.last()?,
        })
    }

    async fn time_calls(&self, id: CoordinatorId) -> Option<Duration> {
        let (mut exchange, mut quickest) = (self.open(id).await.ok()?, Duration::MAX);
        for _ in 0..TIMED_CALLS {
            let began = Instant::now();
            exchange.ask(PeerRequest::Identify).await.ok()?;
            quickest = quickest.min(began.elapsed());
            if quickest < NEAR {
                break;
            }
        }
        exchange.finish();
        Some(quickest)
    }

    pub fn set_round_trip(&self, round_trip: Duration) {
        *self.round_trip.lock().unwrap() = round_trip;
    }

    /// The one for which Raft's timeouts are set.
    pub fn round_trip(&self) -> Duration {
        *self.round_trip.lock().unwrap()
    }

    pub fn note_room(&self, id: CoordinatorId, room: Option<FollowerRoom>) {
        *self.peers[&id].room.lock().unwrap() = room.map(|room| (room, Instant::now()));
    }

    /// The fullest disk of those followers that the roomiest majority needs. One that no longer follows is no part of it.
    pub fn followers_space(&self) -> Option<DiskSpace> {
        let mut spaces =
            Vec::from_iter(self.peers.values().filter_map(Peer::recent_room).map(|room| room.space));
        spaces.sort_by_key(DiskSpace::roominess);
        spaces.into_iter().rev().take(self.peers.len() / 2).next_back()
    }

    /// Fails if something is to be withheld from a follower, since it `fits` a majority's disks and not that one's. If it
    /// fits no majority's, it is sent to one that `could_catch_up`.
    pub async fn require_room<F: Future<Output = Result<bool, StoreError>>>(
        &self,
        id: CoordinatorId,
        fits: impl Fn(&FollowerRoom) -> bool,
        could_catch_up: impl FnOnce(FollowerRoom) -> F,
    ) -> Result<(), PeerError> {
        let roomy = || self.peers.values().filter_map(Peer::recent_room).filter(&fits).count();
        let is_withheld = match self.peers[&id].recent_room().filter(|room| !fits(room)) {
            Some(room) => roomy() >= self.peers.len() / 2 || !could_catch_up(room).await?,
            None => false,
        };
        self.peers[&id].is_withheld.store(is_withheld, Ordering::Relaxed);
        if is_withheld { Err(PeerError::NoRoom) } else { Ok(()) }
    }

    /// The followers from which something is being withheld.
    pub fn withheld(&self) -> Vec<CoordinatorId> {
        let is_withheld =
            |peer: &Peer| peer.is_withheld.load(Ordering::Relaxed) && peer.recent_room().is_some();
        self.ids().filter(|id| is_withheld(&self.peers[id])).collect()
    }

    /// Counts an append that has ended in `error`, if that is because nothing of it moved.
    pub fn note_failed_append(&self, id: CoordinatorId, error: &PeerError) {
        let has_stalled = matches!(error, PeerError::Wire(WireError::Silent(_)));
        self.peers[&id].stalls.fetch_add(has_stalled.into(), Ordering::Relaxed);
    }

    pub fn forget_stalls(&self) {
        self.peers.values().for_each(|peer| peer.stalls.store(0, Ordering::Relaxed));
    }

    /// The peers to which appends have stalled again and again.
    pub fn stalling(&self) -> Vec<CoordinatorId> {
        self.ids().filter(|id| self.peers[id].stalls.load(Ordering::Relaxed) > 1).collect()
    }

    /// Whether the peer has lately taken this coordinator's entries or heartbeats.
    pub fn is_following(&self, id: CoordinatorId) -> bool {
        self.peers[&id].recent_room().is_some()
    }

    /// Whether some peers are `blocked`, and the others that take entries make no majority.
    pub fn lacks_a_majority_without(&self, blocked: &[CoordinatorId]) -> bool {
        let withheld = self.withheld();
        let takes_entries =
            |id: &_| self.is_following(*id) && !blocked.contains(id) && !withheld.contains(id);
        !blocked.is_empty() && self.ids().filter(takes_entries).count() < self.peers.len() / 2
    }

    pub fn note_voting(&self, id: CoordinatorId, has_answered: bool) {
        self.peers[&id].is_voting.store(has_answered, Ordering::Relaxed);
    }

    /// How much longer than this coordinator the quickest majority of those that vote needs to store a vote.
    pub fn election_slack(&self) -> Duration {
        let voting = self.peers.values().filter(|peer| peer.is_voting.load(Ordering::Relaxed));
        let mut slacks =
            Vec::from_iter(voting.map(|peer| *peer.slack.lock().unwrap()).chain([Duration::ZERO]));
        slacks.sort_unstable();
        slacks.get(self.peers.len() / 2).copied().unwrap_or_default().saturating_sub(self.pace.slack())
    }

    /// Asks `id` what is on its disk.
    pub async fn survey(&self, id: CoordinatorId) -> Result<DiskSurvey, PeerError> {
        let PeerReply::Surveyed(survey, revoked) = self.call(id, PeerRequest::Survey).await? else {
            return Err(PeerError::Unexpected);
        };
        self.endpoint.hear_revoked(&revoked);
        *self.peers[&id].surveyed.lock().unwrap() = Some(survey.credentials.known.of(id));
        Ok(survey)
    }

    /// The peers whose latest incarnation has not answered a survey of this one, and so may not know of it.
    pub fn unsurveyed(&self) -> Vec<CoordinatorId> {
        self.ids().filter(|&id| Some(self.rank_of(id)) != *self.peers[&id].surveyed.lock().unwrap()).collect()
    }

    pub fn note_roll_call(&self, id: CoordinatorId, has_answered: bool) {
        let missed = &self.peers[&id].missed_roll_calls;
        missed.store(if has_answered { 0 } else { missed.load(Ordering::Relaxed) + 1 }, Ordering::Relaxed);
    }

    /// The peers that have missed the last few roll calls.
    pub fn unreached(&self) -> Vec<CoordinatorId> {
        let missed = |id: &_| self.peers[id].missed_roll_calls.load(Ordering::Relaxed);
        self.ids().filter(|id| missed(id) >= MISSED_ROLL_CALLS).collect()
    }

    /// Makes one call.
    pub async fn call(&self, to: CoordinatorId, request: PeerRequest) -> Result<PeerReply, PeerError> {
        let mut exchange = self.open(to).await?;
        let reply = exchange.ask(request).await?;
        exchange.finish();
        Ok(reply)
    }

    /// Takes a connection for the caller's sole use, for a call that streams pages besides its request and reply.
    pub async fn open(&self, to: CoordinatorId) -> Result<PeerCall<'_>, PeerError> {
        let idle = self.peer(to)?.idle.lock().unwrap().pop();
        self.open_on(to, idle).await
    }

    /// The same, but leaves the idle connections to others.
    pub async fn open_anew(&self, to: CoordinatorId) -> Result<PeerCall<'_>, PeerError> {
        self.open_on(to, None).await
    }

    async fn open_on(&self, to: CoordinatorId, idle: Option<Connection>) -> Result<PeerCall<'_>, PeerError> {
        let connection = match idle {
            Some(connection) => connection,
            None => within(self.peer(to)?.connect_limit(), self.connect(to)).await?,
        };
        self.endpoint.require_valid_coordinator(connection.receiver.peer_key)?;
        Ok(PeerCall { connection, peers: self, to })
    }

    /// The handshake goes on if its caller gives up, which tells a distant peer from one that is paused.
    async fn connect(&self, to: CoordinatorId) -> Result<Connection, WireError> {
        let (endpoint, connect_time, began) =
            (self.endpoint.clone(), self.peers[&to].connect_time.clone(), Instant::now());
        let connect = async move {
            endpoint
                .connect(to, Service::Peer)
                .await
                .inspect(|_| *connect_time.lock().unwrap() = began.elapsed())
        };
        tokio::spawn(connect).await.unwrap_or(Err(WireError::Closed))
    }

    fn peer(&self, id: CoordinatorId) -> Result<&Peer, PeerError> {
        self.peers.get(&id).ok_or(PeerError::Unexpected)
    }
}

/// A connection to one peer. Dropping it unfinished closes it.
pub struct PeerCall<'a> {
    pub connection: Connection,
    peers: &'a Peers,
    to: CoordinatorId,
}

impl PeerCall<'_> {
    /// Sends a request and waits for its reply.
    pub async fn ask(&mut self, request: PeerRequest) -> Result<PeerReply, PeerError> {
        let limit = self.limit_for(&request);
        let reply = async {
            self.connection.send_unless_stalled(&self.peers.stamp(request), limit).await?;
            self.connection.receiver.recv_unless_silent(limit).await
        };
        let reply = reply.await.map_err(PeerError::from);
        self.check(reply).await
    }

    /// How long the peer may be silent in a call. One whose bytes keep arriving may take any time.
    pub fn limit_for(&self, request: &PeerRequest) -> Duration {
        let peer = &self.peers.peers[&self.to];
        let limit = match request {
            PeerRequest::Append(append, _) => {
                let bytes: u64 = append.entries.iter().map(payload_bytes).sum();
                peer.call_limit() + Duration::from_secs(bytes / SLOWEST_BYTES_PER_SECOND)
            }
            PeerRequest::Copy { .. } | PeerRequest::State { .. } => TRANSFER_LIMIT,
            // The peer first calls back.
            PeerRequest::CheckAddress | PeerRequest::Includes(_) => peer.call_limit() + peer.connect_limit(),
            _ => peer.call_limit(),
        };
        limit + self.peers.pace.slack().max(*peer.slack.lock().unwrap())
    }

    /// Waits for the reply that follows pages, for as long as the peer sends heartbeats.
    pub async fn reply(&mut self) -> Result<PeerReply, PeerError> {
        let reply = self.connection.receiver.recv_unless_silent(TRANSFER_LIMIT).await;
        self.check(reply.map_err(PeerError::from)).await
    }

    /// Keeps the connection for another call.
    pub fn finish(self) {
        let mut idle = self.peers.peers[&self.to].idle.lock().unwrap();
        if idle.len() < IDLE_CONNECTIONS_MAX {
            idle.push(self.connection);
        }
    }

    /// Takes in what came of a request that was sent on the connection.
    pub async fn check(
        &mut self,
        reply: Result<Stamped<PeerReply>, PeerError>,
    ) -> Result<PeerReply, PeerError> {
        // What broke one connection has probably broken the idle ones too, or they lead to the same wrong process.
        let close_idle = || self.peers.peers[&self.to].idle.lock().unwrap().clear();
        let reply = reply.inspect_err(|_| close_idle())?;
        self.peers.endpoint.require_valid_coordinator(self.connection.receiver.peer_key)?;
        let admission = self.peers.admit(self.to, &reply.credentials).await?;
        let is_latest = reply.credentials.known.of(self.to) == self.peers.rank_of(self.to);
        match (admission, &reply.message) {
            (Admission::Granted, _) => {}
            // An outranked process must hear where its address leads. Its peers may all be outranked too.
            (Admission::Outranked, PeerReply::Identified | PeerReply::Included(_)) => {}
            (Admission::Outranked, PeerReply::AddressChecked(it)) if it.is_reached || is_latest => {}
            (Admission::Outranked, PeerReply::Refused | PeerReply::Fenced) if is_latest => {}
            _ => {
                close_idle();
                return Err(PeerError::Unexpected);
            }
        }
        *self.peers.peers[&self.to].slack.lock().unwrap() = reply.slack;
        match reply.message {
            PeerReply::Fenced => self.peers.note_fence(self.to),
            PeerReply::AddressChecked(check) if !check.is_reached && check.runs => {
                self.peers.note_fence(self.to)
            }
            // A coordinator whose disk has failed is as good as dead, and can still say who it is.
            PeerReply::Unavailable
            | PeerReply::Identified
            | PeerReply::AddressChecked(_)
            | PeerReply::Refused
            | PeerReply::Echoed(_) => {}
            _ => *self.peers.peers[&self.to].answered_at.lock().unwrap() = Some(Instant::now()),
        }
        Ok(reply.message)
    }
}

/// Gives up on `work` after `limit`.
pub async fn within<T>(
    limit: Duration,
    work: impl Future<Output = Result<T, WireError>>,
) -> Result<T, PeerError> {
    Ok(tokio::time::timeout(limit, work).await.map_err(|_| WireError::Silent(limit))??)
}

#[cfg(test)]
fn peers_of_the_first_of(coordinators: usize) -> Peers {
    let directory = tempfile::tempdir().unwrap();
    let layout = crate::config::init::Layout { coordinators: vec!["127.0.0.1:0".into(); coordinators] };
    let file = crate::config::init(directory.path(), &layout).unwrap().coordinator(1);
    Peers::new(1, Place::default(), crate::config::roles::CoordinatorConfig::load(&file).unwrap().1)
}

#[test]
fn an_election_waits_for_a_slow_disk_only_if_a_majority_needs_it() {
    let (peers, slow) = (peers_of_the_first_of(5), Duration::from_secs(12));
    *peers.peers[&2].slack.lock().unwrap() = slow;
    (2..=4).for_each(|id| peers.note_voting(id, true));
    assert_eq!(peers.election_slack(), Duration::ZERO);

    peers.note_voting(4, false);

    assert_eq!(peers.election_slack(), slow);
}
