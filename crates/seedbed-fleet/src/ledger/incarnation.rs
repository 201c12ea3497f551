//! One period of a coordinator's service, from opening its store until it closes it again.

use std::sync::{Arc, Mutex, OnceLock};

use tokio::sync::SetOnce;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::echoes::Echoes;
use super::forks::LeaderCheck;
use super::peers::Peers;
use super::raft::Raft;
use super::raft_types::Ballot;
use super::store::Store;
use super::store_error::StoreError;
use super::survey::DiskSurvey;
use super::writes::Marker;

/// An open store, and the Raft instance that runs on it. Every holder must drop this once `ended` is cancelled, so
/// that the store can close, or Raft start again.
pub struct Incarnation {
    pub store: Arc<Store>,
    /// Set once the coordinator has rejoined.
    pub raft: SetOnce<Raft>,
    /// The vote with which it rejoined. That may have gone to another process of the same coordinator, so it is not
    /// granted again: one ballot would elect both.
    pub spent_ballot: OnceLock<Ballot>,
    /// When it last accepted a leader's entries or heartbeat.
    pub led_at: Mutex<Option<Instant>>,
    /// While it leads and entries wait to be applied, since when none has been.
    pub stuck_since: Mutex<Option<Instant>>,
    pub echoes: Echoes,
    pub leader_check: LeaderCheck,
    /// The latest that it has saved as a leader.
    pub marker: tokio::sync::Mutex<Option<Marker>>,
    /// Drawn at random. The [positions](super::Position) of its writes follow from it.
    pub id: u64,
    pub ended: CancellationToken,
}

impl Incarnation {
    pub fn new(store: Arc<Store>) -> Incarnation {
        let (raft, marker, spent_ballot, led_at, stuck_since, echoes, leader_check, ended) =
            Default::default();
        Incarnation {
            store,
            raft,
            marker,
            spent_ballot,
            led_at,
            stuck_since,
            echoes,
            leader_check,
            id: fastrand::u64(1..),
            ended,
        }
    }

    /// The same incarnation, for another Raft instance. Its store has stayed open, so it has forgotten no vote and no entry.
    pub fn continued(&self) -> Incarnation {
        Incarnation { id: self.id, ..Incarnation::new(self.store.clone()) }
    }

    pub fn disk_hangs(&self) -> bool {
        self.store.hangs.any()
    }

    /// What a survey learns about this disk.
    pub async fn survey(&self, peers: &Peers) -> Result<DiskSurvey, StoreError> {
        // These are read before the disk, which may be an old copy until the coordinator has rejoined.
        let (runs, has_surveyed_everyone) = (self.raft.initialized(), peers.unsurveyed().is_empty());
        let credentials = peers.credentials();
        peers.until_ranks_are_stored().await;
        let (report, history) = self.store.run(Store::survey).await?;
        Ok(DiskSurvey { credentials, report, history, runs, has_surveyed_everyone })
    }
}
