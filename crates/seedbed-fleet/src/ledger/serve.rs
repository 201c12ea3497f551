//! Answering other coordinators.
//!
//! Surveys and copies are answered from the disk, also while this coordinator is itself rejoining: after a
//! power cut all of them are. Raft's own requests are answered only once it has rejoined.

use std::sync::Arc;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::AppendError;
use openraft::type_config::alias::SnapshotOf;
use tokio::time::{Instant, timeout};

use super::copies::until_applied;
use super::fit::{CopyRoom, FollowerRoom, room_for_a_backlog};
use super::forks::{Finding, named_entries};
use super::history::contradicts;
use super::incarnation::Incarnation;
use super::inventory::Inventory;
use super::peers::{Admission, PeerError, PeerReply, PeerRequest, Stamped};
use super::raft::Raft;
use super::raft_types::{AppendRequest, LogId, MESSAGE_BYTES, Types, Vote};
use super::ranks::Rank;
use super::replica::Replica;
use super::snapshot::{self, Snapshot};
use super::status::LedgerPhase;
use super::store::Store;
use crate::wire::{Connection, CoordinatorId, WireError};

/// How long a request waits for this coordinator to rejoin. When all start together, this lets the
/// first election succeed instead of timing out.
const REJOIN_WAIT: Duration = Duration::from_millis(100);
/// Bounds what a vanished peer's connections hold on to. A live peer connects again.
const IDLE_LIMIT: Duration = Duration::from_secs(600);
const SEND_LIMIT: Duration = Duration::from_secs(30);

/// Answers requests from coordinator `from` until the connection is of no more use.
pub async fn serve(replica: &Replica, from: CoordinatorId, connection: Connection) -> Result<(), PeerError> {
    let mut caller = Caller { connection, from, replica };
    loop {
        let request: Stamped<PeerRequest> = caller.connection.recv_acknowledging(IDLE_LIMIT).await?;
        replica.peers.endpoint.require_valid_coordinator(caller.connection.receiver.peer_key)?;
        let (peers, rank) = (&replica.peers, request.credentials.known.of(from));
        let refusal = |admission| match admission {
            Admission::Granted => None,
            Admission::Outranked => Some(PeerReply::Refused),
            Admission::Elsewhere => Some(peers.refusal_of_a_stray()),
        };
        let early_reply = match request.message {
            PeerRequest::Identify => Some(PeerReply::Identified),
            PeerRequest::CheckAddress => Some(peers.check_address(from, rank).await?),
            PeerRequest::Includes(position) => Some(match replica.incarnation() {
                Some(it) if peers.has_replaced(from, rank).await? => {
                    PeerReply::Included(it.store.run(Store::survey).await?.1.includes(position))
                }
                _ => PeerReply::Unavailable,
            }),
            PeerRequest::Survey => refusal(peers.admit_survey(from, &request.credentials).await?),
            _ => refusal(peers.admit(from, &request.credentials).await?),
        };
        if let Some(reply) = early_reply {
            caller.reply(reply).await?;
        } else if let Some(incarnation) = replica.incarnation().filter(|it| !it.disk_hangs()) {
            // A copy needs no Raft, and may take longer than an instance lasts.
            let end = match request.message {
                PeerRequest::Copy { .. } => incarnation.store.closing.clone(),
                _ => incarnation.ended.clone(),
            };
            let answer = caller.answer(incarnation, rank, request.message);
            let answered = end.run_until_cancelled(answer).await.ok_or(WireError::Closed)?;
            if let Err(PeerError::Forked) = answered {
                tracing::warn!("coordinator {from} leads without writes that this one has saved");
                replica.peers.doubt();
            }
            answered?;
        } else {
            caller.reply(PeerReply::Unavailable).await?;
        }
    }
}

struct Caller<'a> {
    connection: Connection,
    from: CoordinatorId,
    replica: &'a Replica,
}

impl Caller<'_> {
    async fn answer(
        &mut self,
        incarnation: Arc<Incarnation>,
        rank: Rank,
        request: PeerRequest,
    ) -> Result<(), PeerError> {
        let peers = &self.replica.peers;
        peers.until_ranks_are_stored().await;
        let _serving = match request {
            PeerRequest::Append(..) | PeerRequest::Vote(_) | PeerRequest::Install(_) => {
                Some(peers.serving(self.from)?.read().await)
            }
            _ => None,
        };
        if rank < peers.rank_of(self.from) {
            return self.reply(PeerReply::Refused).await;
        }
        let raft = || async { timeout(REJOIN_WAIT, incarnation.raft.wait()).await.map_err(unavailable) };
        let reply = match request {
            PeerRequest::Identify | PeerRequest::CheckAddress | PeerRequest::Includes(_) => {
                unreachable!("they need no admission")
            }
            PeerRequest::Echo(bytes) => PeerReply::Echoed(bytes),
            PeerRequest::Survey => {
                PeerReply::Surveyed(incarnation.survey(peers).await?, peers.endpoint.revoked())
            }
            PeerRequest::RollCall => PeerReply::Present(self.replica.attendance().await),
            PeerRequest::Inventory if incarnation.raft.initialized() => {
                PeerReply::Inventory(incarnation.store.run(|store| Inventory::of(&store.state())).await?)
            }
            PeerRequest::Inventory => PeerReply::Unavailable,
            PeerRequest::State { from } => {
                until_applied(&incarnation.store, from).await?;
                let snapshot = Snapshot::of(incarnation.store.state());
                self.reply(PeerReply::Ready).await?;
                return snapshot::send(&mut self.connection, &incarnation.store, snapshot).await;
            }
            PeerRequest::Copy { after, room } => {
                let store = incarnation.store.clone();
                drop(incarnation);
                return self.copy(&store, after, room).await;
            }
            PeerRequest::Append(request, lineage) => {
                check_terms(raft().await?, &request)?;
                match incarnation.leader_check.judge(&incarnation.store, rank, &request, lineage).await? {
                    Finding::Sound => {}
                    Finding::Unknown => return self.reply(PeerReply::LineageWanted).await,
                    Finding::Forked => return Err(PeerError::Forked),
                }
                let appended = raft().await?.append_entries(request).await.map_err(unavailable)?;
                if !matches!(appended, Err(AppendError::HigherVote(_))) {
                    *incarnation.led_at.lock().unwrap() = Some(Instant::now());
                }
                let room = room_of(&incarnation.store, raft().await?);
                match appended {
                    Ok(last) => PeerReply::Appended(last, room),
                    Err(AppendError::HigherVote(vote)) => PeerReply::HigherVote(vote),
                    Err(AppendError::Conflict { log_id, hint }) => {
                        PeerReply::Conflict { at: log_id, hint: hint.map(|hint| hint.log_ids), room }
                    }
                }
            }
            PeerRequest::PreVote(request) => {
                PeerReply::Voted(raft().await?.pre_vote(request).await.map_err(unavailable)?)
            }
            PeerRequest::Vote(request) => {
                let raft = raft().await?;
                match incarnation.spent_ballot.get() == Some(&request.vote.leader_id) {
                    true => PeerReply::Unavailable,
                    false => PeerReply::Voted(raft.vote(request).await.map_err(unavailable)?),
                }
            }
            PeerRequest::Transfer(request) => PeerReply::Transferred(
                raft().await?.handle_transfer_leader(request).await.map_err(unavailable)?,
            ),
            PeerRequest::Install(vote) => {
                PeerReply::Installed(self.install(&incarnation.store, raft().await?, vote).await?)
            }
        };
        self.reply(reply).await
    }

    async fn copy(
        &mut self,
        store: &Arc<Store>,
        after: Option<LogId>,
        room: Option<CopyRoom>,
    ) -> Result<(), PeerError> {
        let from = self.from;
        let is_led = matches!(
            *self.replica.phase.borrow(),
            LedgerPhase::Leading { .. } | LedgerPhase::Following { .. }
        );
        let read = move |store: &Store| {
            let log = store.log.view()?;
            if !store.roster(&log)?.voters.includes(from) {
                return Ok((PeerReply::Retired, None));
            }
            let has_entries = log.holds(after)?;
            // Reading them all would delay every copy.
            let is_roomy = |room: &CopyRoom| room.bytes / 2 >= room_for_a_backlog(store.log.0.stored_bytes());
            let tight = room.filter(|room| !is_roomy(room));
            if has_entries && tight.map_or(Ok(true), |room| room.fits_entries(&log, is_led))? {
                store.note_copy();
                let entries = log.entries(after.next_index()..u64::MAX, MESSAGE_BYTES)?;
                return Ok((PeerReply::Entries { source: store.report(&log)?, entries }, None));
            }
            if !has_entries && after.next_index() >= log.head.purged.next_index() {
                return Ok((PeerReply::Unavailable, None));
            }
            let is_no_further = has_entries && store.applied()? <= after;
            let size = store.state().size();
            if is_no_further || room.is_some_and(|room| !room.fits_state(size)) {
                return Ok((PeerReply::NoRoom, None));
            }
            store.note_copy();
            // The report is read after the state, so that its vote is at least that of any entry applied.
            let snapshot = Snapshot::of(store.state());
            let source = store.report(&store.log.view()?)?;
            Ok(match store.roster(&store.log.view()?)?.voters.includes(from) {
                true => (PeerReply::Snapshot { source, freed_at: size.freed_at }, Some(snapshot)),
                false => (PeerReply::Retired, None),
            })
        };
        let (reply, snapshot) = store.run(read).await?;
        self.reply(reply).await?;
        match snapshot {
            Some(snapshot) => snapshot::send(&mut self.connection, store, snapshot).await,
            None => Ok(()),
        }
    }

    async fn install(&mut self, store: &Arc<Store>, raft: &Raft, vote: Vote) -> Result<Vote, PeerError> {
        self.reply(PeerReply::Ready).await?;
        let Connection { sender, receiver } = &mut self.connection;
        // The survey of a restarted leader waits for this request, which must therefore end soon after its sender.
        let state =
            snapshot::while_awaited(sender, store, snapshot::receive(receiver, store, drop)).await??;
        let snapshot = Snapshot::of(state);
        let snapshot = SnapshotOf::<Types, _> { meta: snapshot.view.meta()?, snapshot };
        let installed = snapshot::to_the_end(sender, store, raft.install_full_snapshot(vote, snapshot)).await;
        Ok(installed.map_err(unavailable)?.vote)
    }

    async fn reply(&mut self, message: PeerReply) -> Result<(), PeerError> {
        Ok(self.connection.send_unless_stalled(&self.replica.peers.stamp(message), SEND_LIMIT).await?)
    }
}

fn room_of(store: &Store, raft: &Raft) -> Option<FollowerRoom> {
    let log_end = raft.metrics().borrow_watched().last_log_index.map_or(0, |last| last + 1);
    let (space, all_bytes) = (store.last_space()?, store.last_room_for_a_copy()?);
    Some(FollowerRoom { space, all_bytes, log_end })
}

/// Fails if the leader's log cannot have the last entry applied here, even if that is no write. Raft would skip the
/// leader's entries up to there.
fn check_terms(raft: &Raft, request: &AppendRequest) -> Result<(), PeerError> {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let is_contradicted = |applied| named_entries(request).any(|id| contradicts(id, applied));
    // A leader that has been deposed may have any log.
    if request.vote.leader_id >= metrics.vote.leader_id && metrics.last_applied.is_some_and(is_contradicted) {
        return Err(PeerError::Forked);
    }
    Ok(())
}

/// Raft is not running here. Closing the connection tells the caller so.
fn unavailable<E>(_: E) -> PeerError {
    PeerError::Unexpected
}
