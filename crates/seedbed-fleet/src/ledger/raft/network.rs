//! The peers as openraft's network.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{BoxStream, Stream, StreamExt, try_unfold};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{AppendError, AppendResult, ConflictHint, SnapshotResponse};
use openraft::type_config::alias::SnapshotOf;
use openraft::{EmptyNode, LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};
use tokio::time::{sleep, timeout};

use super::pipeline::Pipeline;
use super::promises::{Promise, Promises};
use super::reachability::Reachability;
use crate::ledger::fit::{FollowerRoom, does_backlog_fit};
use crate::ledger::history::Lineage;
use crate::ledger::peers::{PeerError, PeerReply, PeerRequest, Peers};
use crate::ledger::raft_types::{
    AppendRequest, Ballot, TransferRequest, TransferResponse, Types, Vote, VoteRequest, VoteResponse,
    writer_id,
};
use crate::ledger::ranks::Rank;
use crate::ledger::roster::Voters;
use crate::ledger::snapshot::{self, Snapshot};
use crate::ledger::store::{MEMTABLE_BYTES, Store};
use crate::wire::{BEAT_INTERVAL, CoordinatorId};

const SHRINK_WAIT: Duration = Duration::from_secs(10);

type Appended = Result<AppendResult<Types>, RPCError<Types>>;

#[derive(Clone)]
pub struct PeerNetwork {
    pub peers: Arc<Peers>,
    pub store: Arc<Store>,
    pub reachability: Arc<Reachability>,
    pub promises: Arc<Mutex<Promises>>,
    /// The id from which the positions of this coordinator's writes follow.
    pub incarnation: u64,
}

/// The network, aimed at one peer.
pub struct PeerClient {
    network: PeerNetwork,
    to: CoordinatorId,
    /// This coordinator's lineage, as of the latest ballot in which it led.
    lineage: Mutex<Option<(Ballot, Lineage)>>,
    has_lineage: AtomicBool,
}

impl RaftNetworkFactory<Types> for PeerNetwork {
    type Network = PeerClient;

    async fn new_client(&mut self, to: CoordinatorId, _: &EmptyNode) -> PeerClient {
        PeerClient {
            network: self.clone(),
            to,
            lineage: Mutex::default(),
            has_lineage: AtomicBool::default(),
        }
    }
}

impl PeerClient {
    /// The voters in this coordinator's log, if both ends are among them.
    ///
    /// A coordinator whose disk hangs calls nobody, so that it is replaced if it leads.
    async fn require_voters(&self) -> Result<Voters, PeerError> {
        if self.network.store.hangs.any() {
            return Err(PeerError::Unexpected);
        }
        let voters = self.network.store.run(|store| store.roster(&store.log.view()?)).await?.voters;
        let both_vote = voters.includes(self.network.peers.own_id) && voters.includes(self.to);
        if both_vote { Ok(voters) } else { Err(PeerError::Retired) }
    }

    /// Fails if a peer's vote is a later one of this coordinator's than it has stored, and so is another process's.
    /// openraft would take that process's victory for its own, and lead with no election and an old log.
    async fn check_vote(&self, theirs: Vote) -> Result<Vote, PeerError> {
        let PeerNetwork { peers, store, .. } = &self.network;
        let own = store.run(|store| Ok(store.log.view()?.head.vote)).await?;
        if theirs.leader_id.node_id == peers.own_id && Some(theirs.leader_id) > own.map(|own| own.leader_id) {
            tracing::warn!("coordinator {} has voted for another process in this one's place", self.to);
            peers.doubt();
            return Err(PeerError::Unexpected);
        }
        Ok(theirs)
    }

    /// The peer's rank now. A reply to a later request is from that rank, unless a higher one is known by then.
    fn rank(&self) -> Rank {
        self.network.peers.rank_of(self.to)
    }

    /// Fails unless Raft may count this promise of the peer, which had `rank` before it was asked.
    fn count(&self, rank: Rank, promise: Promise) -> Result<(), PeerError> {
        // The ranks are read under this lock, or an earlier incarnation's promise could slip in after the news of its end.
        let mut promises = self.network.promises.lock().unwrap();
        let counts = promises.admit(&self.network.peers.known(), self.to, rank, promise);
        counts.then_some(()).ok_or(PeerError::Unexpected)
    }

    /// Fails unless the peer may be sent entries or a heartbeat now.
    async fn begin_append(&self, request: AppendRequest) -> Result<PeerRequest, RPCError<Types>> {
        let PeerNetwork { peers, store, reachability, .. } = &self.network;
        if !request.entries.is_empty() {
            // What is not yet applied was let in while a majority had room for it, and a deletion may wait behind it.
            let could_catch_up = |room: FollowerRoom| {
                store.run(move |store| {
                    does_backlog_fit(
                        &store.log.view()?,
                        room.log_end..store.applied()?.next_index(),
                        room.all_bytes,
                    )
                })
            };
            peers.require_room(self.to, |room| room.fits_entries(&request.entries), could_catch_up).await?;
        }
        if !reachability.begin_call(self.to, self.require_voters().await?, peers.slack() + peers.round_trip())
        {
            return Err(Unreachable::from_string("no majority answers this leader").into());
        }
        let lineage = self.lineage_to_send(request.vote.leader_id).await?;
        Ok(PeerRequest::Append(request, lineage))
    }

    /// Ends a stream of appends that has fallen behind the purging. openraft purges nothing that a stream has yet to send, so
    /// a slow follower would make the log grow without bound. It is sent a snapshot instead.
    fn require_kept(&self, request: &AppendRequest) -> Result<(), RPCError<Types>> {
        let goal = self.network.store.purge_goal.load(Ordering::Relaxed);
        match request.entries.last() {
            Some(last) if last.log_id.index + 1 < goal => {
                Err(Unreachable::from_string("it is too far behind").into())
            }
            _ => Ok(()),
        }
    }

    async fn lineage_to_send(&self, ballot: Ballot) -> Result<Option<Lineage>, PeerError> {
        if let Some((_, lineage)) = self.lineage.lock().unwrap().as_ref().filter(|it| it.0 == ballot) {
            return Ok((!self.has_lineage.load(Ordering::Relaxed)).then(|| lineage.clone()));
        }
        let (_, earlier) = self.network.store.run(Store::survey).await?;
        let lineage = Lineage { earlier, incarnation: writer_id(self.network.incarnation, ballot) };
        *self.lineage.lock().unwrap() = Some((ballot, lineage.clone()));
        Ok(Some(lineage))
    }

    async fn end_append(&self, rank: Rank, reply: PeerReply) -> Appended {
        self.has_lineage
            .store(matches!(reply, PeerReply::Appended(..) | PeerReply::Conflict { .. }), Ordering::Relaxed);
        let appended = match reply {
            PeerReply::Appended(last, room) => {
                self.count(rank, Promise::Entries(last.next_index()))?;
                self.network.peers.note_room(self.to, room);
                Ok(last)
            }
            PeerReply::Conflict { at, hint, room } => {
                self.network.peers.note_room(self.to, room);
                Err(AppendError::Conflict { log_id: at, hint: hint.map(ConflictHint::new) })
            }
            PeerReply::HigherVote(vote) => Err(AppendError::HigherVote(self.check_vote(vote).await?)),
            _ => return Err(PeerError::Unexpected.into()),
        };
        self.network.reachability.note_reply(self.to);
        Ok(appended)
    }

    async fn ask_for_vote(&self, request: PeerRequest) -> Result<VoteResponse, RPCError<Types>> {
        let reply = async {
            self.require_voters().await?;
            self.network.peers.call(self.to, request).await
        };
        let reply = reply.await;
        self.network.peers.note_voting(self.to, matches!(reply, Ok(PeerReply::Voted(_))));
        match reply? {
            PeerReply::Voted(response) => Ok(response),
            _ => Err(PeerError::Unexpected.into()),
        }
    }

    async fn install(&self, vote: Vote, snapshot: Snapshot) -> Result<Vote, PeerError> {
        self.require_voters().await?;
        let bytes = self.network.store.run(|store| Ok(store.state().size().copy_bytes)).await?;
        let could_catch_up = |room: FollowerRoom| std::future::ready(Ok(room.all_bytes >= bytes));
        self.network.peers.require_room(self.to, |room| room.fits(bytes), could_catch_up).await?;
        // Streaming a whole state to a peer that is still rejoining would be in vain.
        let mut exchange = self.network.peers.open(self.to).await?;
        let PeerReply::Ready = exchange.ask(PeerRequest::Install(vote)).await? else {
            return Err(PeerError::Unexpected);
        };
        let store = &self.network.store;
        let end = snapshot.view.meta()?.last_log_id.next_index();
        let is_sent = tokio::select! {
            sent = snapshot::send(&mut exchange.connection, store, snapshot) => sent.map(|()| true)?,
            () = keep_entries_from(end, store) => false,
        };
        if !is_sent {
            drop(exchange);
            tracing::warn!(
                "coordinator {} takes the ledger more slowly than it is written; check its link",
                self.to
            );
            let_the_state_shrink(store).await;
            return Err(PeerError::Unexpected);
        }
        let reply = tokio::select! {
            reply = exchange.reply() => reply?,
            () = keep_entries_from(u64::MAX, store) => unreachable!("no purge goes so far"),
        };
        match reply {
            PeerReply::Installed(vote) => self.check_vote(vote).await,
            _ => Err(PeerError::Unexpected),
        }
    }
}

/// Asks the log to keep the entries that a snapshot's receiver will need next, however long its disk keeps a page waiting.
/// Returns if the entry at `index` is to be purged all the same. The receiver would then need another snapshot, and until
/// this one had arrived the state would give back no space.
async fn keep_entries_from(index: u64, store: &Store) {
    loop {
        store.note_copy();
        sleep(BEAT_INTERVAL).await;
        if store.purge_goal.load(Ordering::Relaxed) > index {
            return;
        }
    }
}

/// Leaves time for the compaction that a snapshot has put off, before the next puts it off again.
async fn let_the_state_shrink(store: &Store) {
    let removed = store.state().removed_bytes().max(MEMTABLE_BYTES);
    let shrunk = async {
        while store.state().removed_bytes() >= removed {
            sleep(BEAT_INTERVAL).await;
        }
    };
    let _more_may_be_removed_for_ever = timeout(SHRINK_WAIT, shrunk).await;
}

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = Snapshot;

    async fn append_entries(&mut self, request: AppendRequest, _: RPCOption) -> Appended {
        let (rank, request) = (self.rank(), self.begin_append(request).await?);
        self.end_append(rank, self.network.peers.call(self.to, request).await?).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Appended>, RPCError<Types>>>
    where
        S: Stream<Item = AppendRequest> + Send + Unpin + 'static,
    {
        let (client, rank) = (&*self, self.rank());
        let pipeline = Pipeline::new(&client.network.peers, client.to);
        let results =
            try_unfold((pipeline, requests.fuse()), move |(mut pipeline, mut requests)| async move {
                loop {
                    tokio::select! {
                        biased;
                        Some(request) = requests.next(), if pipeline.has_room() => {
                            client.require_kept(&request)?;
                            pipeline.send(client.begin_append(request).await?).await?;
                        }
                        Some(arrival) = pipeline.arrival() => {
                            let appended = client.end_append(rank, pipeline.take(arrival).await?).await?;
                            return Ok(Some((appended, (pipeline, requests))));
                        }
                        else => return Ok(None),
                    }
                }
            });
        Box::pin(async { Ok(results.boxed()) })
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest,
        _: RPCOption,
    ) -> Result<VoteResponse, RPCError<Types>> {
        self.ask_for_vote(PeerRequest::PreVote(request)).await
    }

    async fn vote(&mut self, request: VoteRequest, _: RPCOption) -> Result<VoteResponse, RPCError<Types>> {
        let (rank, ballot) = (self.rank(), request.vote.leader_id);
        let response = self.ask_for_vote(PeerRequest::Vote(request)).await?;
        if response.vote_granted {
            self.count(rank, Promise::Vote(ballot))?;
        }
        Ok(response)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferRequest,
        _: RPCOption,
    ) -> Result<TransferResponse, RPCError<Types>> {
        self.require_voters().await?;
        match self.network.peers.call(self.to, PeerRequest::Transfer(request)).await? {
            PeerReply::Transferred(response) => Ok(response),
            _ => Err(PeerError::Unexpected.into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Snapshot>,
        cancelled: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancelled => Err(closed.into()),
            installed = self.install(vote, snapshot.snapshot) => {
                Ok(SnapshotResponse::new(installed.map_err(|error| Unreachable::new(&error))?))
            }
        }
    }
}

impl From<PeerError> for RPCError<Types> {
    fn from(error: PeerError) -> Self {
        RPCError::Unreachable(Unreachable::new(&error))
    }
}
