//! One coordinator's lives: open the disk, pass the rejoin gate, run Raft, and after a failure begin again.
//!
//! There is one way to recover. Whatever goes wrong with the disk ends the life, so nothing more is
//! acknowledged, and the next life rejoins like any other. If the data was damaged it is set aside first, and
//! rejoining then copies a sound one from a peer.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, ServerState};
use tokio::sync::{Notify, Semaphore, SetOnce, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::machine::rows::StoreError;
use super::peers::Peers;
use super::raft::{self, Patience, Raft};
use super::rejoin::{Survey, rejoin};
use super::stalls::{self, QuorumWatch};
use super::store::{self, Store};
use super::{Leadership, LedgerConfig, Phase, Position, Stopped, WRITE_BYTES_MAX, upkeep};
use crate::wire::{ClusterIdentity, Endpoint};

const REOPEN_INTERVAL: Duration = Duration::from_millis(500);
/// A leader that no quorum has answered for this long stops claiming to lead. Safety does not depend on it.
pub const QUORUM_SILENCE_MAX: Duration = Duration::from_secs(2);
const PHASE_INTERVAL: Duration = Duration::from_millis(20);

/// What outlasts a life.
pub struct Replica {
    pub config: LedgerConfig,
    pub peers: Arc<Peers>,
    pub phase: watch::Sender<Phase>,
    pub leadership: watch::Sender<Leadership>,
    pub changes: watch::Sender<Position>,
    /// Wakes the tidying, when a write may have left some to do.
    pub untidy: Notify,
    /// Bounds the bytes proposed and not yet applied, so that no sync is long enough to cause an election.
    pub under_way: Semaphore,
    pub shut_down: CancellationToken,
    life: Mutex<Option<Arc<Life>>>,
}

/// One opening of the store. Whoever holds it must let go when it has ended.
pub struct Life {
    pub store: Arc<Store>,
    /// Set once the gate is passed.
    pub raft: SetOnce<Raft>,
    /// Marks this life's proposals; see [`Position`].
    pub tenure: u64,
    pub ended: CancellationToken,
}

impl Life {
    pub async fn survey(&self) -> Result<Survey, StoreError> {
        let life = self.tenure;
        self.store.run(move |store| store.survey(life)).await
    }
}

enum Ending {
    Store(StoreError),
    Stopped(Stopped),
}

impl Replica {
    pub fn new(config: LedgerConfig, endpoint: Endpoint) -> Replica {
        Replica {
            peers: Arc::new(Peers::new(config.id, endpoint)),
            config,
            phase: watch::Sender::new(Phase::Opening),
            leadership: watch::Sender::new(Phase::Opening.leadership()),
            changes: watch::Sender::default(),
            untidy: Notify::new(),
            under_way: Semaphore::new(WRITE_BYTES_MAX),
            shut_down: CancellationToken::new(),
            life: Mutex::new(None),
        }
    }

    /// The current life, if the store is open.
    pub fn life(&self) -> Option<Arc<Life>> {
        self.life.lock().unwrap().clone()
    }

    /// Runs life after life, until one of them stops the coordinator.
    pub async fn run(&self) {
        let stopped = loop {
            let open = TaskTracker::new();
            let ending = match self.open(open.clone()).await {
                Ok(store) => self.live(store).await,
                Err(ending) => ending,
            };
            if let Ending::Store(error) = &ending {
                self.show(Phase::DiskFailed { reason: error.to_string() });
            }
            open.close();
            open.wait().await;
            match ending {
                Ending::Stopped(why) => break why,
                Ending::Store(StoreError::Damaged(what)) if self.is_alone() => {
                    let data = self.config.data.display();
                    break Stopped::UnusableData(format!(
                        "{data} is damaged, and there is no other copy: {what}"
                    ));
                }
                Ending::Store(StoreError::Damaged(_)) if store::set_aside(&self.config.data).is_ok() => {
                    tracing::warn!("the damaged data is set aside, and will be copied afresh from a peer");
                }
                Ending::Store(_) => {
                    if timeout(REOPEN_INTERVAL, self.shut_down.cancelled()).await.is_ok() {
                        break Stopped::ShutDown;
                    }
                }
            }
        };
        self.show(Phase::Stopped(stopped));
    }

    fn is_alone(&self) -> bool {
        self.peers.ids().next().is_none()
    }

    fn cluster(&self) -> ClusterIdentity {
        ClusterIdentity { id: self.config.cluster.clone(), coordinators: self.peers.ids().count() + 1 }
    }

    async fn open(&self, open: TaskTracker) -> Result<Arc<Store>, Ending> {
        let (data, cluster, changes) = (self.config.data.clone(), self.cluster(), self.changes.clone());
        let opened = tokio::task::spawn_blocking(move || Store::open(&data, &cluster, open, changes));
        // fjall meets some kinds of damage with a panic.
        match opened.await.unwrap_or_else(|panic| Err(StoreError::Damaged(panic.to_string()))) {
            Ok(store) => Ok(Arc::new(store)),
            Err(StoreError::Unusable(why)) => Err(Ending::Stopped(Stopped::UnusableData(why))),
            Err(error) => Err(Ending::Store(error)),
        }
    }

    async fn live(&self, store: Arc<Store>) -> Ending {
        let (raft, ended) = (SetOnce::new(), CancellationToken::new());
        let life = Arc::new(Life { store, raft, tenure: fastrand::u64(1..), ended });
        *self.life.lock().unwrap() = Some(life.clone());
        let ending = tokio::select! {
            biased;
            () = self.shut_down.cancelled() => Ending::Stopped(Stopped::ShutDown),
            &by = self.peers.fenced_by.wait() => Ending::Stopped(Stopped::Fenced { by }),
            error = life.store.failure.wait() => Ending::Store(error.clone()),
            error = self.rejoin_and_serve(&life) => Ending::Store(error),
        };
        *self.life.lock().unwrap() = None;
        life.ended.cancel();
        if let Some(raft) = life.raft.get() {
            // An error here only repeats the one that ended this life.
            let _ = raft.shutdown().await;
        }
        ending
    }

    async fn rejoin_and_serve(&self, life: &Life) -> StoreError {
        rejoin(life, &self.peers, self.config.settings.accept_loss, &|phase| self.show(phase)).await;
        let patience = Arc::default();
        let raft = match self.start_raft(life, &patience).await {
            Ok(raft) => raft,
            Err(error) => return error,
        };
        tokio::select! {
            error = self.follow_phase(raft, &patience) => error,
            error = upkeep::compact_state(&life.store) => error,
            never = upkeep::purge_log(&life.store, raft, self.config.settings.log_kib << 10) => match never {},
            never = upkeep::tidy(self, life) => match never {},
            never = upkeep::probe_disk(life, raft) => match never {},
            never = stalls::watch_processor() => match never {},
        }
    }

    async fn start_raft<'a>(&self, life: &'a Life, patience: &Arc<Patience>) -> Result<&'a Raft, StoreError> {
        let cluster = self.cluster();
        let adopt = move |store: &Store| store.adopt(cluster).and_then(|()| store.log.view());
        let never_voted = life.store.run(adopt).await?.head.vote.is_none();
        let _ = life.raft.set(raft::start(self.config.id, &life.store, &self.peers, patience).await?);
        let raft = life.raft.wait().await;
        if self.is_alone() || (never_voted && self.config.id == 1) {
            // There can be no leader to wait for. If Raft has stopped, `follow_phase` says why.
            let _ = raft.trigger().elect(false).await;
        }
        Ok(raft)
    }

    /// Keeps the phase, and whether to campaign, up to date until Raft fails.
    async fn follow_phase(&self, raft: &Raft, patience: &Patience) -> StoreError {
        let (metrics, mut quorum) = (raft.metrics(), QuorumWatch::default());
        loop {
            let phase = {
                let metrics = metrics.borrow_watched();
                if let Err(fatal) = &metrics.running_state {
                    return StoreError::Failed(fatal.to_string());
                }
                let silence = metrics.last_quorum_acked.map(|at| at.elapsed());
                // A lone coordinator is its own quorum, and has nobody to send heartbeats to.
                let has_quorum =
                    self.is_alone() || silence.is_some_and(|silence| silence < QUORUM_SILENCE_MAX);
                quorum.note(silence.filter(|_| !self.is_alone()));
                match (metrics.state, metrics.current_leader) {
                    (ServerState::Leader, _) if has_quorum => Phase::Leading { term: metrics.current_term },
                    (ServerState::Follower, Some(leader)) if leader != self.config.id => {
                        Phase::Following { leader }
                    }
                    _ => Phase::Electing,
                }
            };
            self.show(phase);
            raft.runtime_config().elect(patience.may_campaign());
            sleep(PHASE_INTERVAL).await;
        }
    }

    fn show(&self, phase: Phase) {
        if *self.phase.borrow() == phase {
            return;
        }
        match phase {
            Phase::TooManyBlank { .. }
            | Phase::NoHistory
            | Phase::Forked { .. }
            | Phase::Disagreeing { .. }
            | Phase::TwoProcesses { .. }
            | Phase::DiskFailed { .. } => {
                tracing::warn!("coordinator {}: {phase}", self.config.id);
            }
            _ => tracing::info!("coordinator {}: {phase}", self.config.id),
        }
        self.leadership.send_replace(phase.leadership());
        if let Phase::Leading { .. } = phase {
            // Only a write sets this term apart from one of the same number in a lost history.
            self.untidy.notify_one();
        }
        self.phase.send_replace(phase);
    }
}
