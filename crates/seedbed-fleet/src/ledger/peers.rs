//! Calls between coordinators, and the fencing of replaced processes.
//!
//! A call is one request and one reply on a connection that nobody else is using. Both carry their sender's
//! *boot*, a number that each process draws at random. A coordinator trusts one boot of each peer: the one
//! that answers a fresh connection to that peer's address. A replacement surveys every peer before it votes,
//! so by then all have stopped trusting its predecessor, and if that was merely paused it can never vote or
//! lead beside it. Asking the address, rather than believing the latest survey, keeps a delayed message from
//! a dead process from fencing the live one.
//!
//! An old file can still hold a replaced process's address. So a coordinator does not rejoin while it trusts
//! another boot than a peer does: the two processes could otherwise vote in two majorities. Nor does it if its
//! own trust has changed since it asked, as that peer may have compared with the earlier one. An address can also
//! change after that. So a boot that was seen to be replaced is never trusted again, and a coordinator that has
//! rejoined takes on only a boot that has yet to survey it. Meeting any other, a *stranger*, makes it rejoin again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::{RwLock, SetOnce, watch};
use tokio::time::Instant;

use super::disk_space::DiskSpace;
use super::fit::{CopyRoom, FollowerRoom};
use super::history::Lineage;
use super::raft_types::{
    AppendRequest, LogId, RaftEntry, TransferRequest, TransferResponse, Vote, VoteRequest, VoteResponse,
    payload_bytes,
};
use super::stalls::DiskPace;
use super::store_error::StoreError;
use super::survey::{Attendance, Boots, DiskReport, DiskSurvey, Turns};
use crate::wire::{Connection, CoordinatorId, Endpoint, KeyId, Service, WireError};

/// How long a near peer may be silent in a call, besides the time to store its entries at [`SLOWEST_BYTES_PER_SECOND`].
const CALL_LIMIT: Duration = Duration::from_secs(2);
const SLOWEST_BYTES_PER_SECOND: u64 = 256 << 10;
/// A new connection and its first call take four round trips. A peer that has been seen to need more gets more.
const CONNECT_LIMIT: Duration = Duration::from_secs(3);
/// The same, before the reply to a copy or an install.
const TRANSFER_LIMIT: Duration = Duration::from_secs(10);
/// A round trip is the quickest of this many calls, unless one of them shows the peer to be near.
const TIMED_CALLS: usize = 3;
const NEAR: Duration = Duration::from_millis(10);
/// Every process reads its file once a second.
const ADDRESS_WAIT: Duration = Duration::from_secs(5);
const IDLE_CONNECTIONS_MAX: usize = 8;

/// A request or reply, with its sender's boot.
#[derive(Serialize, Deserialize)]
pub struct Stamped<T> {
    pub boot: u64,
    pub message: T,
    /// The [`DiskPace::slack`] of the sender's own disk.
    #[serde(default)]
    pub slack: Duration,
}

#[derive(Serialize, Deserialize)]
pub enum PeerRequest {
    /// Asks only for the reply's boot.
    Identify,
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
    /// The leader makes way for a follower.
    Transfer(TransferRequest),
    /// Asks for these bytes back, to [try the link](super::echoes).
    Echo(Bytes),
}

#[derive(Serialize, Deserialize)]
pub enum PeerReply {
    Identified {
        /// Whether this process has neither rejoined nor surveyed the caller, and so cannot vote unknown to it.
        is_new: bool,
    },
    Surveyed(DiskSurvey, Boots, Vec<KeyId>),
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
    /// Another process answers at the caller's address.
    Fenced,
    Present(Attendance),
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
    pub boot: u64,
    /// The first peer to say that this process has been replaced.
    pub fenced_by: SetOnce<CoordinatorId>,
    standing: watch::Sender<Standing>,
    has_ever_rejoined: AtomicBool,
    started_at: Instant,
    pub endpoint: Endpoint,
    /// This coordinator's own disk.
    pub pace: Arc<DiskPace>,
    round_trip: Mutex<Duration>,
    peers: BTreeMap<CoordinatorId, Peer>,
}

/// Whether the boots that this process trusts may change freely.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// They may, since rejoining will compare them with the peers'.
    Rejoining,
    Settled,
    InDoubt,
}

#[derive(Default)]
struct Peer {
    trusted_boot: Mutex<Option<u64>>,
    /// How often another boot has come to be trusted. It changes only while `trusted_boot` is locked.
    turns: AtomicU64,
    replaced_boots: Mutex<BTreeSet<u64>>,
    /// The stranger that has answered at its address since a boot was last trusted.
    stranger: Mutex<Option<u64>>,
    /// Held while asking, so that a slow answer cannot overwrite a later one.
    identifying: tokio::sync::Mutex<()>,
    idle: Mutex<Vec<Connection>>,
    /// Whether it has answered this process's survey, and so has fenced any that this process replaced.
    surveyed: AtomicBool,
    answered_at: Mutex<Option<Instant>>,
    /// What its latest reply said of its disk.
    slack: Mutex<Duration>,
    /// The room on its disk when it last accepted entries or a heartbeat, and when that was.
    room: Mutex<Option<(FollowerRoom, Instant)>>,
    /// Whether the latest entries or state that it was due were withheld.
    is_withheld: AtomicBool,
    /// How often an append to it has got nowhere, since that was last [forgotten](Peers::forget_stalls).
    stalls: AtomicU64,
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
    pub fn new(own_id: CoordinatorId, endpoint: Endpoint) -> Peers {
        let peers =
            endpoint.coordinators().filter(|&id| id != own_id).map(|id| (id, Peer::default())).collect();
        Peers {
            own_id,
            boot: fastrand::u64(..),
            fenced_by: SetOnce::new(),
            standing: watch::Sender::new(Standing::Rejoining),
            has_ever_rejoined: AtomicBool::new(false),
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
        Stamped { boot: self.boot, message, slack: self.pace.slack() }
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
        let silent = self.silent_for(TRANSFER_LIMIT);
        let heard = self.ids().filter(|id| !silent.contains(id) && !self.unsurveyed().contains(id));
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

    /// Asks `id` what is on its disk, and whom it trusts.
    pub async fn survey(&self, id: CoordinatorId) -> Result<(DiskSurvey, Boots), PeerError> {
        let PeerReply::Surveyed(survey, boots, revoked) = self.call(id, PeerRequest::Survey).await? else {
            return Err(PeerError::Unexpected);
        };
        self.endpoint.hear_revoked(&revoked);
        self.peers[&id].surveyed.store(true, Ordering::Relaxed);
        Ok((survey, boots))
    }

    pub fn unsurveyed(&self) -> Vec<CoordinatorId> {
        self.ids().filter(|id| !self.peers[id].surveyed.load(Ordering::Relaxed)).collect()
    }

    /// The peers that have not answered this process for `silence`.
    pub fn silent_for(&self, silence: Duration) -> Vec<CoordinatorId> {
        let answered_at = |id: &_| self.peers[id].answered_at.lock().unwrap().unwrap_or(self.started_at);
        self.ids().filter(|id| answered_at(id).elapsed() >= silence).collect()
    }

    pub fn trusted_boots(&self) -> Boots {
        self.peers
            .iter()
            .filter_map(|(&id, peer)| Some((id, (*peer.trusted_boot.lock().unwrap())?)))
            .collect()
    }

    /// How often this process has turned to another boot of each peer.
    pub fn turns(&self) -> Turns {
        let of = |(&id, peer): (&_, &Peer)| {
            let _trusted = peer.trusted_boot.lock().unwrap();
            (id, peer.turns.load(Ordering::Relaxed))
        };
        self.peers.iter().map(of).collect()
    }

    /// The boots that were seen to be replaced.
    pub fn replaced(&self) -> Vec<(CoordinatorId, u64)> {
        let of = |(&id, peer): (&_, &Peer)| {
            Vec::from_iter(peer.replaced_boots.lock().unwrap().iter().map(|&boot| (id, boot)))
        };
        self.peers.iter().flat_map(of).collect()
    }

    /// Never trusts these either, which an earlier process saw replaced.
    pub fn recall_replaced(&self, boots: &[(CoordinatorId, u64)]) {
        for (peer, boot) in boots.iter().filter_map(|(id, boot)| Some((self.peers.get(id)?, *boot))) {
            let mut trusted = peer.trusted_boot.lock().unwrap();
            trusted.take_if(|trusted| *trusted == boot);
            peer.replaced_boots.lock().unwrap().insert(boot);
        }
    }

    /// Refuses strangers from now on, if `is_agreed` approves of the boots that are trusted now.
    pub fn settle<E>(&self, is_agreed: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
        self.standing.send_replace(Standing::Settled);
        is_agreed().inspect_err(|_| self.unsettle())?;
        self.has_ever_rejoined.store(true, Ordering::SeqCst);
        Ok(())
    }

    /// Undoes [`settle`](Self::settle), once Raft has stopped. Strangers are trusted from here, and checked by rejoining.
    /// That may skip a retired peer without calling it, and the same stranger would then start it all over again.
    pub fn unsettle(&self) {
        for peer in self.peers.values() {
            let mut trusted = peer.trusted_boot.lock().unwrap();
            *trusted = peer.stranger.lock().unwrap().take().or(*trusted);
        }
        self.standing.send_replace(Standing::Rejoining);
    }

    /// Makes this coordinator rejoin again, because of something that the rejoin rule has not checked.
    pub fn doubt(&self) {
        self.standing.send_if_modified(|now| {
            let is_settled = *now == Standing::Settled;
            *now = if is_settled { Standing::InDoubt } else { *now };
            is_settled
        });
    }

    /// Completes after [`doubt`](Self::doubt).
    pub async fn doubted(&self) {
        let _met = self.standing.subscribe().wait_for(|now| *now == Standing::InDoubt).await.map(drop);
    }

    /// This process's answer when `caller` asks who is at its address.
    pub fn identify_to(&self, caller: CoordinatorId) -> PeerReply {
        let is_new = self.unsurveyed().contains(&caller) && !self.has_ever_rejoined.load(Ordering::SeqCst);
        PeerReply::Identified { is_new }
    }

    /// The lock that `id`'s requests hold for reading while they may change the disk. A survey by `id` waits for
    /// them, because a request from a dead process must not take effect after its replacement has surveyed this
    /// disk.
    pub fn serving(&self, id: CoordinatorId) -> Result<&RwLock<()>, PeerError> {
        Ok(&self.peer(id)?.serving)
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

    /// Whether `boot` is the process that answers at `id`'s address, and was never replaced.
    pub async fn is_current(&self, id: CoordinatorId, boot: u64) -> Result<bool, PeerError> {
        let peer = self.peer(id)?;
        let is_trusted = || *peer.trusted_boot.lock().unwrap() == Some(boot);
        if is_trusted() {
            return Ok(true);
        }
        if peer.replaced_boots.lock().unwrap().contains(&boot) {
            return Ok(false);
        }
        let identify = async {
            let _identifying = peer.identifying.lock().await;
            if !is_trusted() {
                let mut connection = self.connect(id).await?;
                connection.send(&self.stamp(PeerRequest::Identify)).await?;
                let current: Stamped<PeerReply> = connection.recv().await?;
                if !self.trust(
                    id,
                    current.boot,
                    matches!(current.message, PeerReply::Identified { is_new: true }),
                ) {
                    // The caller may be the right process, so it must not be told that it has been replaced.
                    return Err(WireError::Closed);
                }
                *peer.idle.lock().unwrap() = vec![connection];
            }
            match is_trusted() {
                // Until it has rejoined, this process may be the one with the wrong address.
                false if *self.standing.borrow() == Standing::Rejoining => Err(WireError::Closed),
                is_trusted => Ok(is_trusted),
            }
        };
        within(peer.connect_limit(), identify).await
    }

    /// Trusts `boot` as coordinator `id`, in place of any other, if that is safe now.
    fn trust(&self, id: CoordinatorId, boot: u64, is_new: bool) -> bool {
        let peer = &self.peers[&id];
        let (mut trusted, mut replaced) =
            (peer.trusted_boot.lock().unwrap(), peer.replaced_boots.lock().unwrap());
        if replaced.contains(&boot) {
            return false;
        }
        if let Some(earlier) = trusted.filter(|&earlier| earlier != boot) {
            if !is_new && *self.standing.borrow() != Standing::Rejoining {
                tracing::warn!(
                    "coordinator {id}'s address leads to another process, which has rejoined without this one"
                );
                *peer.stranger.lock().unwrap() = Some(boot);
                self.doubt();
                return false;
            }
            // Otherwise it is not known which of the two came first.
            if is_new {
                replaced.insert(earlier);
            }
        }
        peer.turns.fetch_add((*trusted != Some(boot)).into(), Ordering::Relaxed);
        (*trusted, *peer.stranger.lock().unwrap()) = (Some(boot), None);
        true
    }

    /// Whether this process may be a replacement whose address its peers have yet to read. It cannot rejoin until they have.
    fn may_be_early(&self) -> bool {
        !self.has_ever_rejoined.load(Ordering::SeqCst) && self.started_at.elapsed() < ADDRESS_WAIT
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
            PeerRequest::Copy { .. } => TRANSFER_LIMIT,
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
        // What broke one connection has probably broken the idle ones too.
        let reply = reply.inspect_err(|_| self.peers.peers[&self.to].idle.lock().unwrap().clear())?;
        self.peers.endpoint.require_valid_coordinator(self.connection.receiver.peer_key)?;
        if !self.peers.is_current(self.to, reply.boot).await? {
            return Err(PeerError::Unexpected);
        }
        *self.peers.peers[&self.to].slack.lock().unwrap() = reply.slack;
        match reply.message {
            PeerReply::Fenced if self.peers.may_be_early() => {}
            PeerReply::Fenced => drop(self.peers.fenced_by.set(self.to)),
            // A coordinator whose disk has failed is as good as dead, and can still say who it is.
            PeerReply::Unavailable | PeerReply::Identified { .. } | PeerReply::Echoed(_) => {}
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
    Peers::new(1, crate::config::roles::CoordinatorConfig::load(&file).unwrap().1)
}

#[test]
fn a_stranger_makes_a_coordinator_rejoin_only_once_even_if_that_skips_it() {
    let peers = peers_of_the_first_of(3);
    let rejoin = || peers.settle(|| Ok::<_, ()>(())).unwrap();
    assert!(peers.trust(2, 10, false));
    rejoin();

    assert!(!peers.trust(2, 11, false) && !peers.trust(2, 11, false), "Raft is still running");
    peers.unsettle();
    rejoin();

    assert!(peers.trust(2, 11, false));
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

#[test]
fn a_turn_to_another_process_and_back_is_counted() {
    let peers = peers_of_the_first_of(3);
    assert!(peers.trust(2, 10, false));
    let before = peers.turns();
    assert!(peers.trust(2, 10, false) && peers.turns() == before);

    assert!(peers.trust(2, 11, false) && peers.trust(2, 10, false));

    assert_eq!(peers.turns(), Turns::from([(2, before[&2] + 2), (3, 0)]));
}
