//! Catching up before voting or answering: the [`RejoinGate`]'s steps, carried out on a real disk and network.

pub(super) mod gate;

#[cfg(test)]
mod model;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use self::gate::{RejoinGate, RejoinStep};

use super::fit::{CopyRoom, LatestCopy, TriedCopy};
use super::incarnation::Incarnation;
use super::peers::{PeerError, PeerReply, PeerRequest, Peers};
use super::raft_types::{Ballot, LogId, RaftEntry, Vote, position_of};
use super::status::LedgerPhase;
use super::store::Store;
use super::survey::DiskReport;
use super::{StoreError, snapshot};
use crate::wire::{Connection, CoordinatorId, WireError};

const RETRY_INTERVAL: Duration = Duration::from_millis(25);
const STALL_INTERVAL: Duration = Duration::from_millis(250);
/// A disk that has no room to catch up asks this often whether the ledger has shrunk.
const ROOM_INTERVAL: Duration = Duration::from_secs(1);
/// An attempt that has waited this long for a peer begins again, since the others may run by now.
const SURVEY_PATIENCE: Duration = Duration::from_secs(1);

/// Returns once Raft may start in `incarnation`, telling `set_phase` what it is waiting for meanwhile. It returns no
/// error: a peer's is retried, and the store records its own.
pub async fn rejoin(
    incarnation: &Incarnation,
    peers: &Peers,
    latest_copy: &LatestCopy,
    accept_loss: bool,
    set_phase: &(dyn Fn(LedgerPhase) + Sync),
) {
    loop {
        if peers.is_outranked() {
            peers.renew_rank(accept_loss, set_phase).await;
        }
        let attempt = async {
            let gate =
                RejoinGate::new((peers.own_id, incarnation.survey(peers).await?), peers.ids(), accept_loss);
            let store = &incarnation.store;
            RejoinAttempt { gate, do_entries_fit: false, latest_copy, store, peers, set_phase }.run().await
        };
        match attempt.await {
            Ok(true) => return,
            Ok(false) => sleep(STALL_INTERVAL).await,
            Err(PeerError::Retired) => {
                set_phase(LedgerPhase::Retired);
                sleep(STALL_INTERVAL).await;
            }
            Err(error @ PeerError::NoRoom) => {
                set_phase(LedgerPhase::DiskFailed { reason: error.to_string() });
                sleep(ROOM_INTERVAL).await;
            }
            Err(error) => {
                tracing::debug!("surveying again: {error}");
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

struct RejoinAttempt<'a> {
    gate: RejoinGate,
    /// Whether the source has found room here for all the entries that are being copied.
    do_entries_fit: bool,
    latest_copy: &'a LatestCopy,
    store: &'a Arc<Store>,
    peers: &'a Peers,
    set_phase: &'a (dyn Fn(LedgerPhase) + Sync),
}

impl RejoinAttempt<'_> {
    /// Returns whether the coordinator has rejoined, and `false` if it must stall and try again.
    async fn run(&mut self) -> Result<bool, PeerError> {
        // Applied entries are committed, so every log that is worth copying agrees with ours that far.
        let mut agreed = self.store.run(Store::applied).await?;
        let started = Instant::now();
        loop {
            self.peers.until_ranks_are_stored().await;
            let own = self.store.run(|store| store.report(&store.log.view()?)).await?;
            match self.gate.poll_step(own, &self.peers.known()) {
                _ if self.peers.is_outranked() => return Err(PeerError::Unexpected),
                RejoinStep::Survey(peers) => {
                    if !self.survey(peers).await && started.elapsed() > SURVEY_PATIENCE {
                        return Ok(false);
                    }
                }
                RejoinStep::Stall(blank) => return Ok(self.stall(LedgerPhase::TooManyBlank { blank })),
                RejoinStep::NoHistory => return Ok(self.stall(LedgerPhase::NoHistory)),
                RejoinStep::Fork { applied_by, missing_from } => {
                    return Ok(self.stall(LedgerPhase::Forked { applied_by, missing_from }));
                }
                RejoinStep::RestoreVote(vote) => self.raise_vote(own, Some(vote)).await?,
                RejoinStep::Copy(from) => {
                    let peers = self.peers;
                    agreed = tokio::select! {
                        end = self.copy(from, agreed, own) => end?,
                        never = stay_known(peers) => match never {},
                    };
                }
                RejoinStep::Open(met) => {
                    return self.peers.settle(met).then_some(true).ok_or(PeerError::Unexpected);
                }
                RejoinStep::BeginAgain => return Err(PeerError::Unexpected),
            }
        }
    }

    fn stall(&self, why: LedgerPhase) -> bool {
        (self.set_phase)(why);
        false
    }

    /// Returns whether all of `awaited` that are needed gave an answer that counts.
    async fn survey(&mut self, awaited: Vec<CoordinatorId>) -> bool {
        let (peers, had_enough) = (self.peers, self.gate.has_enough());
        let mut replies: FuturesUnordered<_> =
            awaited.iter().map(|&peer| async move { (peer, peers.survey(peer).await) }).collect();
        let (mut silent, mut unready, mut disagreeing) = (Vec::new(), Vec::new(), BTreeMap::new());
        while let Some((peer, reply)) = replies.next().await {
            match reply {
                Ok(survey) => unready.extend((!self.gate.handle_survey(peer, survey)).then_some(peer)),
                Err(PeerError::Wire(WireError::Disagreement(how))) => drop(disagreeing.insert(peer, how)),
                Err(_) => silent.push(peer),
            }
            if self.gate.has_enough() != had_enough || self.gate.is_void() {
                return true;
            }
        }
        if let Some((peer, disagreement)) = disagreeing.pop_first() {
            (self.set_phase)(LedgerPhase::Disagreeing { peer, disagreement });
            sleep(STALL_INTERVAL).await;
            return false;
        }
        // Those that are not ready are most likely waiting for the silent ones too.
        let mut waiting_for = if silent.is_empty() { unready } else { silent };
        if waiting_for.is_empty() {
            return true;
        }
        waiting_for.sort_unstable();
        (self.set_phase)(LedgerPhase::Surveying { waiting_for });
        sleep(RETRY_INTERVAL).await;
        false
    }

    /// Copies the piece of history that follows `agreed`, and returns its end.
    async fn copy(
        &mut self,
        from: CoordinatorId,
        agreed: Option<LogId>,
        own: DiskReport,
    ) -> Result<Option<LogId>, PeerError> {
        let bytes = self.store.run(|store| Ok(store.room_for_a_copy())).await?;
        let tried = *self.latest_copy.lock().unwrap();
        let room =
            bytes.filter(|_| !self.do_entries_fit).map(|bytes| CopyRoom { bytes, last: own.last, tried });
        let mut exchange = self.peers.open(from).await?;
        let reply = match exchange.ask(PeerRequest::Copy { after: agreed, room }).await? {
            PeerReply::Retired => return Err(PeerError::Retired),
            PeerReply::NoRoom => return Err(PeerError::NoRoom),
            reply => reply,
        };
        self.do_entries_fit = matches!(reply, PeerReply::Entries { .. });
        (self.set_phase)(LedgerPhase::Copying { from });
        let end = match reply {
            PeerReply::Entries { source, entries } if !entries.is_empty() => {
                self.accept_source(source, own).await?;
                let end = entries.last().map(|entry| entry.log_id);
                self.store.run(move |store| store_new(store, &entries)).await?;
                end
            }
            PeerReply::Snapshot { source, freed_at } => {
                self.accept_source(source, own).await?;
                let Connection { sender, receiver } = &mut exchange.connection;
                let latest = self.latest_copy.clone();
                let remember =
                    move |taken_bytes| *latest.lock().unwrap() = Some(TriedCopy { taken_bytes, freed_at });
                let receive = snapshot::receive(receiver, self.store, remember);
                let state = snapshot::to_the_end(sender, self.store, receive).await?;
                let install = |store: &Store| {
                    store.install(state)?;
                    store.log.continue_from(store.applied()?)?;
                    store.applied()
                };
                self.store.run(install).await?
            }
            _ => return Err(PeerError::Unexpected),
        };
        exchange.finish();
        Ok(end)
    }

    async fn accept_source(&self, source: DiskReport, own: DiskReport) -> Result<(), PeerError> {
        let vote = self.gate.handle_source(source, own).ok_or(PeerError::Unexpected)?;
        Ok(self.raise_vote(own, vote).await?)
    }

    async fn raise_vote(&self, own: DiskReport, vote: Option<Ballot>) -> Result<(), StoreError> {
        let Some(vote) = vote.filter(|_| vote > own.vote) else { return Ok(()) };
        self.store.run(move |store| store.log.save_vote(Vote::new(vote.term, vote.node_id))).await
    }
}

/// Surveys each peer that restarts during a long copy. That peer may need our answer, which counts only after this.
async fn stay_known(peers: &Peers) -> Infallible {
    loop {
        sleep(STALL_INTERVAL).await;
        join_all(peers.unsurveyed().into_iter().map(|peer| peers.survey(peer))).await;
    }
}

/// Stores `entries` from the first that the log lacks. Removing any more would forget acknowledgements.
fn store_new(store: &Store, entries: &[RaftEntry]) -> Result<(), StoreError> {
    let log = store.log.view()?;
    // An entry left over from a lost history can have the same log id as a current one, so positions are compared
    // too.
    let holds = |entry: &RaftEntry| -> Result<bool, StoreError> {
        let stored = log.entries(entry.log_id.index..entry.log_id.index + 1, 0)?;
        Ok(match stored.first() {
            Some(stored) => (stored.log_id, position_of(stored)) == (entry.log_id, position_of(entry)),
            None => Some(entry.log_id) == log.head.purged,
        })
    };
    let mut known = 0;
    while known < entries.len() && holds(&entries[known])? {
        known += 1;
    }
    store.note_owner();
    store.log.append(&entries[known..])
}
