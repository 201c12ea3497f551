//! One period of a coordinator's service, from opening its store until it closes it again.

use std::sync::Arc;

use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;

use super::StoreError;
use super::raft::Raft;
use super::store::Store;
use super::survey::DiskSurvey;

/// An open store, and the Raft instance that runs on it. Every holder must drop this once `ended` is cancelled, so
/// that the store can close.
pub struct Incarnation {
    pub store: Arc<Store>,
    /// Set once the coordinator has rejoined.
    pub raft: SetOnce<Raft>,
    /// Drawn at random, and stored with each of this incarnation's writes; see [`Position`](super::Position).
    pub id: u64,
    pub ended: CancellationToken,
}

impl Incarnation {
    pub async fn survey(&self) -> Result<DiskSurvey, StoreError> {
        let id = self.id;
        self.store.run(move |store| store.survey(id)).await
    }
}
