//! How a leader writes, so that every disk that holds a saved write can show that a lost history lacks it.
//!
//! A disk that returns from a lost history may look further ahead than the cluster. Raft would then take saved writes for ones that
//! were never committed, and remove them. The state cannot be relied on to show otherwise: it is not synced, and a follower hears
//! of a commit late. So the evidence is in the log. After an election, and whenever a peer has rejoined and so may have forgotten a
//! history, a leader first saves an empty write, the *marker*. Each later write names it as committed.

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, ForwardReason};
use openraft::impls::ProgressResponder;
use tokio::sync::Mutex;

use super::command::{Command, CommandResult};
use super::peers::Peers;
use super::raft::Raft;
use super::raft_types::{Ballot, Proposal, writer_id};
use super::ranks::Known;
use super::record::Position;
use super::stored::{Storable, after_saved};

/// A committed write, and the ballot and the ranks after which it was proposed.
pub struct Marker {
    after: (Ballot, Known),
    position: Position,
}

/// Writes in one ballot. Its methods give `None` once that has ended.
pub struct Writer<'a> {
    raft: &'a Raft,
    ballot: Ballot,
    id: u64,
}

impl<'a> Writer<'a> {
    pub fn new(raft: &'a Raft, incarnation: u64) -> Writer<'a> {
        let ballot = raft.metrics().borrow_watched().vote.leader_id;
        Writer { raft, ballot, id: writer_id(incarnation, ballot) }
    }

    /// Returns once the encoded `commands` are applied, and a majority has the evidence.
    pub async fn save(
        &self,
        commands: &[u8],
        latest: &Mutex<Option<Marker>>,
        peers: &Peers,
    ) -> Option<(Vec<CommandResult>, Position)> {
        let mut latest = latest.lock().await;
        let after = (self.ballot, peers.known());
        let marker = match latest.as_ref().filter(|it| it.after == after) {
            Some(marker) => marker.position,
            None => {
                let (_, position) = self.append(nothing()).await?;
                latest.insert(Marker { after: after.clone(), position }).position
            }
        };
        drop(latest);
        let (results, position) = self.append(after_saved(marker, commands)).await?;
        if peers.known() != after.1 {
            // The peer that has rejoined meanwhile may have forgotten a history that has the marker.
            self.append(after_saved(position, &nothing())).await?;
        }
        Some((results, position))
    }

    /// Appends an empty write that nobody relies on.
    pub async fn probe(&self) {
        self.append(nothing()).await;
    }

    async fn append(&self, commands: Bytes) -> Option<(Vec<CommandResult>, Position)> {
        let (proposal, mut metrics) = (Proposal { incarnation: self.id, commands }, self.raft.metrics());
        loop {
            let answered_at = metrics.borrow_watched().last_quorum_acked;
            let (responder, written) = ProgressResponder::complete_only();
            self.raft.write(proposal.clone()).with_leader(self.ballot).responder(responder).await.ok()?;
            match written.await.ok()? {
                // Raft takes no write unless a majority has answered just now, and a slow disk answers nothing during a
                // sync. All who wait try again at the next answer, so that they share the next sync.
                Err(ClientWriteError::ForwardToLeader(it)) if it.reason == ForwardReason::LeaseExpired => {
                    while metrics.borrow_watched().last_quorum_acked == answered_at {
                        metrics.changed().await.ok()?;
                    }
                }
                Err(_) => return None,
                Ok(it) => return Some((it.data, Position { index: it.log_id.index, incarnation: self.id })),
            }
        }
    }
}

fn nothing() -> Bytes {
    Vec::<Command>::new().encode()
}
