//! The peers as openraft's network.

use std::sync::Arc;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{AppendError, AppendResult, ConflictHint, SnapshotResponse};
use openraft::type_config::alias::SnapshotOf;
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};

use super::reach::Reach;
use super::{AppendRequest, Types, Vote, VoteRequest, VoteResponse};
use crate::ledger::peers::{PeerError, Peers, Reply, Request};
use crate::ledger::snapshot::{self, Snapshot};
use crate::ledger::store::Store;
use crate::wire::CoordinatorId;

#[derive(Clone)]
pub struct Network {
    pub peers: Arc<Peers>,
    pub store: Arc<Store>,
    pub reach: Arc<Reach>,
}

/// The network, aimed at one peer.
pub struct Link {
    network: Network,
    to: CoordinatorId,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, to: CoordinatorId, _: &EmptyNode) -> Link {
        Link { network: self.clone(), to }
    }
}

impl Link {
    async fn ask_for_vote(&self, request: Request) -> Result<VoteResponse, RPCError<Types>> {
        match self.network.peers.call(self.to, request).await? {
            Reply::Voted(response) => Ok(response),
            _ => Err(PeerError::Unexpected.into()),
        }
    }

    async fn install(&self, vote: Vote, snapshot: Snapshot) -> Result<Vote, PeerError> {
        // Streaming a whole state to a peer that is still rejoining would be in vain.
        let mut exchange = self.network.peers.open(self.to).await?;
        let Reply::Ready = exchange.ask(Request::Install(vote)).await? else {
            return Err(PeerError::Unexpected);
        };
        snapshot::send(&mut exchange.connection, &self.network.store, snapshot).await?;
        match exchange.reply().await? {
            Reply::Installed(vote) => Ok(vote),
            _ => Err(PeerError::Unexpected),
        }
    }
}

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Snapshot;

    async fn append_entries(
        &mut self,
        request: AppendRequest,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let Network { peers, reach, .. } = &self.network;
        if !reach.begin_call(self.to) {
            return Err(Unreachable::from_string("no majority answers this leader").into());
        }
        let appended = match peers.call(self.to, Request::Append(request)).await? {
            Reply::Appended(last) => Ok(last),
            Reply::Conflict { at, hint } => {
                Err(AppendError::Conflict { log_id: at, hint: hint.map(ConflictHint::new) })
            }
            Reply::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
            _ => return Err(PeerError::Unexpected.into()),
        };
        reach.note_reply(self.to);
        Ok(appended)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest,
        _: RPCOption,
    ) -> Result<VoteResponse, RPCError<Types>> {
        self.ask_for_vote(Request::PreVote(request)).await
    }

    async fn vote(&mut self, request: VoteRequest, _: RPCOption) -> Result<VoteResponse, RPCError<Types>> {
        self.ask_for_vote(Request::Vote(request)).await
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
