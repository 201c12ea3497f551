//! Catching up before voting or answering: the [`RejoinGate`]'s steps, carried out on a real disk and network.

pub(super) mod gate;

#[cfg(test)]
mod model;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use self::gate::{RejoinGate, RejoinStep};

use super::fit::{CopyRoom, LatestCopy, TriedCopy};
use super::incarnation::Incarnation;
use super::peers::{PeerError, PeerReply, PeerRequest, Peers};
use super::raft_types::{Ballot, LogId, RaftEntry, Vote, position_of};
use super::status::LedgerPhase;
use super::store::Store;
use super::survey::{Boots, DiskReport, Turns};
use super::{StoreError, snapshot};
use crate::wire::{Connection, CoordinatorId, WireError};

const RETRY_INTERVAL: Duration = Duration::from_millis(25);
const STALL_INTERVAL: Duration = Duration::from_millis(250);
/// A disk that has no room to catch up asks this often whether the ledger has shrunk.
const ROOM_INTERVAL: Duration = Duration::from_secs(1);
/// An attempt that has waited this long for a peer begins again, since the others may have retired that peer by now.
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
        let attempt = async {
            let gate = RejoinGate::new((peers.own_id, incarnation.survey().await?), peers.ids(), accept_loss);
            let store = &incarnation.store;
            let (trusted_by, turns_before) = Default::default();
            let mut attempt = RejoinAttempt {
                gate,
                trusted_by,
                turns_before,
                do_entries_fit: false,
                latest_copy,
                store,
                peers,
                set_phase,
            };
            let has_rejoined = attempt.run().await?;
            if let Some(retirement) = attempt.gate.retirement().filter(|_| has_rejoined) {
                incarnation.vouched.get_or_init(|| retirement);
            }
            if has_rejoined && attempt.gate.saw_two_blank_disks() {
                let roster = store.run(|store| store.roster(&store.log.view()?)).await?;
                incarnation.doubted.get_or_init(|| roster);
            }
            Ok::<_, PeerError>(has_rejoined)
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
    /// Whom each peer trusted when it last answered.
    trusted_by: BTreeMap<CoordinatorId, Boots>,
    /// Our own turns before each of those answers was asked for.
    turns_before: BTreeMap<CoordinatorId, Turns>,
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
            let own = self.store.run(|store| store.report(&store.log.view()?)).await?;
            let step = self.gate.poll_step(own);
            if let (RejoinStep::RestoreVote(_) | RejoinStep::Copy(_), Some(why)) =
                (&step, self.two_processes())
            {
                return Ok(self.stall(why));
            }
            match step {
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
                    agreed = self.copy(from, agreed, own).await?;
                }
                RejoinStep::BeginAgain => return Err(PeerError::Unexpected),
                RejoinStep::Open => {
                    let is_agreed = || match self.two_processes() {
                        Some(why) => Err(Some(why)),
                        None if has_turned(&self.turns_before, &self.peers.turns(), self.gate.skipped()) => {
                            Err(None)
                        }
                        None => Ok(()),
                    };
                    return match self.peers.settle(is_agreed) {
                        Ok(()) => Ok(true),
                        Err(Some(why)) => Ok(self.stall(why)),
                        Err(None) => Err(PeerError::Unexpected),
                    };
                }
            }
        }
    }

    /// Finds a coordinator for which a peer trusts another process than this one does. For a skipped
    /// coordinator, the leader makes this check before it promotes it.
    fn two_processes(&self) -> Option<LedgerPhase> {
        let mut ours = self.peers.trusted_boots();
        ours.retain(|&id, _| self.gate.skipped() != Some(id));
        self.trusted_by.iter().filter(|&(&peer, _)| self.gate.skipped() != Some(peer)).find_map(
            |(&peer, theirs)| {
                let (&of, _) =
                    theirs.iter().find(|&(id, boot)| ours.get(id).is_some_and(|ours| ours != boot))?;
                Some(LedgerPhase::TwoProcesses { of, peer })
            },
        )
    }

    fn stall(&self, why: LedgerPhase) -> bool {
        (self.set_phase)(why);
        false
    }

    /// Returns whether all of `awaited` that are needed gave an answer that counts.
    async fn survey(&mut self, mut awaited: Vec<CoordinatorId>) -> bool {
        let (peers, turns) = (self.peers, self.peers.turns());
        let mut replies: FuturesUnordered<_> =
            awaited.iter().map(|&peer| async move { (peer, peers.survey(peer).await) }).collect();
        let (mut silent, mut unready, mut disagreeing) = (Vec::new(), Vec::new(), BTreeMap::new());
        while !awaited.is_empty()
            && let Some((peer, reply)) = replies.next().await
        {
            match reply {
                Ok((survey, boots)) => match self.gate.handle_survey(peer, survey) {
                    true => {
                        self.trusted_by.insert(peer, boots);
                        self.turns_before.insert(peer, turns.clone());
                    }
                    false => unready.push(peer),
                },
                Err(PeerError::Wire(WireError::Disagreement(how))) => drop(disagreeing.insert(peer, how)),
                Err(_) => silent.push(peer),
            }
            awaited.retain(|&other| other != peer && self.gate.skipped() != Some(other));
        }
        let is_needed = |peer: &CoordinatorId| self.gate.skipped() != Some(*peer);
        if let Some((peer, disagreement)) = disagreeing.into_iter().find(|(peer, _)| is_needed(peer)) {
            (self.set_phase)(LedgerPhase::Disagreeing { peer, disagreement });
            sleep(STALL_INTERVAL).await;
            return false;
        }
        silent.retain(is_needed);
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

/// Whether a coordinator has turned to another process since it asked some peer whom that one trusts. If both did so,
/// each could agree with the other's earlier choice.
fn has_turned(before: &BTreeMap<CoordinatorId, Turns>, now: &Turns, skipped: Option<CoordinatorId>) -> bool {
    let mut asked = before.iter().filter(|&(&peer, _)| skipped != Some(peer));
    asked.any(|(_, then)| now.iter().any(|(id, turns)| skipped != Some(*id) && then.get(id) != Some(turns)))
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
