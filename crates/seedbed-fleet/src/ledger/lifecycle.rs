//! Runs a coordinator's ledger: opens the disk, rejoins the cluster, runs Raft, and starts over after a failure.
//!
//! There is only one way to recover. Any disk error ends the current incarnation, so that nothing more is
//! acknowledged, and the next incarnation rejoins as it would after a restart. Damaged data is set aside first, and
//! rejoining then copies sound data from a peer.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, ServerState};
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::distance::DistanceWatch;
use super::incarnation::Incarnation;
use super::raft::{self, ElectionBackoff, Promises, Raft};
use super::rejoin::rejoin;
use super::replica::Replica;
use super::stalls::{self, Hangs, QuorumWatch};
use super::status::hanging;
use super::store::{self, Store};
use super::{LedgerPhase, Position, StopReason, StoreError, copies, roll_call, upkeep};
use crate::wire::ClusterIdentity;

const REOPEN_INTERVAL: Duration = Duration::from_millis(500);
/// A disk that hangs must not keep the process from stopping. Stopping at any moment is safe.
const CLOSE_LIMIT: Duration = Duration::from_secs(30);

/// A leader that no quorum has answered for this long stops claiming to lead, and a follower that has heard none
/// stops claiming to follow. Safety does not depend on it.
pub const QUORUM_SILENCE_MAX: Duration = Duration::from_secs(2);

const PHASE_INTERVAL: Duration = Duration::from_millis(20);

enum IncarnationEnd {
    Store(StoreError),
    Stopped(StopReason),
    /// It has been outranked, or has met a history that the rejoin rule has not checked.
    Doubt,
}

impl Replica {
    /// Runs one incarnation after another, until the coordinator must stop.
    pub async fn run(&self) {
        let give_up = async {
            self.shut_down.cancelled().await;
            sleep(CLOSE_LIMIT).await;
            tracing::warn!("stopping although the store has not closed in {CLOSE_LIMIT:?}");
            StopReason::ShutDown
        };
        let stopped = tokio::select! {
            stopped = self.run_incarnations() => stopped,
            stopped = give_up => stopped,
        };
        self.set_phase(LedgerPhase::Stopped(stopped));
    }

    async fn run_incarnations(&self) -> StopReason {
        loop {
            let open = TaskTracker::new();
            let ending = match self.open(open.clone()).await {
                Ok(store) => self.run_incarnation(store).await,
                Err(ending) => ending,
            };
            if let IncarnationEnd::Store(error) = &ending {
                self.set_phase(LedgerPhase::DiskFailed { reason: error.to_string() });
            }
            if let IncarnationEnd::Doubt = &ending {
                if self.peers.is_outranked() {
                    tracing::warn!("a peer knows of a later process of this coordinator; rejoining");
                }
                self.set_phase(LedgerPhase::Opening);
            }
            open.close();
            open.wait().await;
            match ending {
                IncarnationEnd::Stopped(why) => break why,
                IncarnationEnd::Doubt => {}
                IncarnationEnd::Store(StoreError::Damaged(what)) if self.is_alone() => {
                    let data = self.config.data.display();
                    break StopReason::UnusableData(format!(
                        "{data} is damaged, and there is no other copy: {what}"
                    ));
                }
                IncarnationEnd::Store(StoreError::Damaged(_)) if self.set_aside() => {
                    tracing::warn!("the damaged data is set aside, and will be copied afresh from a peer");
                }
                IncarnationEnd::Store(_) => {
                    if timeout(REOPEN_INTERVAL, self.shut_down.cancelled()).await.is_ok() {
                        break StopReason::ShutDown;
                    }
                }
            }
        }
    }

    fn set_aside(&self) -> bool {
        let moved = store::set_aside(&self.config.data, &self.config.cluster);
        moved
            .map_err(|error| {
                self.set_phase(LedgerPhase::DiskFailed {
                    reason: format!("cannot set damaged data aside: {error}"),
                })
            })
            .is_ok()
    }

    fn is_alone(&self) -> bool {
        self.peers.ids().next().is_none()
    }

    fn cluster(&self) -> ClusterIdentity {
        ClusterIdentity { id: self.config.cluster.clone(), coordinators: self.peers.ids().count() + 1 }
    }

    async fn open(&self, open: TaskTracker) -> Result<Arc<Store>, IncarnationEnd> {
        let data = self.config.data.clone();
        let cluster = self.cluster();
        let (changes, peers) = (self.changes.clone(), self.peers.clone());
        let opened = tokio::task::spawn_blocking(move || {
            let store = Store::open(&data, &cluster, open, changes)?;
            peers.recall(&store).map(|()| store)
        });
        let hangs = Hangs::default();
        let opened = tokio::select! {
            opened = opened => opened,
            never = hangs.probe(&self.config.data) => match never {},
            never = self.show_hangs(&hangs) => match never {},
        };
        match opened.unwrap_or_else(|error| Err(StoreError::Failed(error.to_string()))) {
            Ok(store) => Ok(Arc::new(store)),
            Err(StoreError::Unusable(why)) => Err(IncarnationEnd::Stopped(StopReason::UnusableData(why))),
            Err(error) => Err(IncarnationEnd::Store(error)),
        }
    }

    async fn run_incarnation(&self, store: Arc<Store>) -> IncarnationEnd {
        let mut ending = tokio::select! {
            biased;
            () = self.shut_down.cancelled() => IncarnationEnd::Stopped(StopReason::ShutDown),
            by = self.peers.fenced() => IncarnationEnd::Stopped(StopReason::Fenced { by, only_copy: None }),
            error = store.failure.wait() => IncarnationEnd::Store(error.clone()),
            () = self.peers.doubted() => IncarnationEnd::Doubt,
            error = upkeep::watch_files(&store) => IncarnationEnd::Store(error),
            Err(error) = upkeep::scrub_files(&store) => IncarnationEnd::Store(error),
            Err(error) = upkeep::merge_tables(&store, Store::merge_log) => IncarnationEnd::Store(error),
            Err(error) = upkeep::merge_tables(&store, Store::merge_state) => IncarnationEnd::Store(error),
            Err(error) = upkeep::compact_state(&store) => IncarnationEnd::Store(error),
            Err(error) = upkeep::keep_spare_room(&store) => IncarnationEnd::Store(error),
            Err(error) = upkeep::keep_refusals(&store, &self.peers) => IncarnationEnd::Store(error),
            Err(error) = self.peers.store_ranks(&store) => IncarnationEnd::Store(error),
            Err(error) = self.rejoin_and_serve(&store) => IncarnationEnd::Store(error),
        };
        store.closing.cancel();
        self.stop_serving().await;
        self.peers.unsettle();
        if let IncarnationEnd::Stopped(StopReason::Fenced { only_copy, .. }) = &mut ending {
            *only_copy = self.may_have_the_only_copy(&store).await.then(|| self.config.data.clone());
        }
        ending
    }

    /// Replaced processes that are a majority cannot know it, and save what their successors lack.
    async fn may_have_the_only_copy(&self, store: &Arc<Store>) -> bool {
        let Ok((_, history)) = store.run(Store::survey).await else { return true };
        history.saved != Position::default() && !self.peers.does_any_include(history.saved).await
    }

    /// Answers nobody any more, and stops Raft. If this is cut short, calling it again finishes it.
    async fn stop_serving(&self) {
        let Some(incarnation) = self.incarnation.lock().unwrap().clone() else { return };
        incarnation.ended.cancel();
        if let Some(raft) = incarnation.raft.get() {
            // An error here only repeats one that ends this incarnation.
            let _ = raft.shutdown().await;
        }
        *self.incarnation.lock().unwrap() = None;
    }

    /// Raft's timeouts are fixed when it starts, so it starts again whenever they no longer suit. So does a leader that
    /// steps down, or that has counted a promise which has lapsed, and any that takes a peer's state.
    async fn rejoin_and_serve(&self, store: &Arc<Store>) -> Result<Infallible, StoreError> {
        let mut incarnation = Arc::new(Incarnation::new(store.clone()));
        let rejoin = async {
            let (accept_loss, set_phase) = (self.config.settings.accept_loss, |phase| self.set_phase(phase));
            self.peers.renew_rank(accept_loss, &set_phase).await;
            *self.incarnation.lock().unwrap() = Some(incarnation.clone());
            rejoin(&incarnation, &self.peers, &self.latest_copy, accept_loss, &set_phase).await;
            self.peers.time_the_peers().await.map_or(Duration::ZERO, |trips| trips.furthest)
        };
        self.peers.set_round_trip(self.showing_hangs(store, rejoin).await);
        let (mut backoff, mut distance) = (Arc::default(), DistanceWatch::default());
        loop {
            let (in_use, promises) = (TaskTracker::new(), Arc::default());
            let start = self.start_raft(&incarnation, &backoff, &promises, in_use.token());
            let raft = self.showing_hangs(store, start).await?;
            let mut fuller = None;
            backoff = tokio::select! {
                error = self.serve(&incarnation, raft, &backoff) => return Err(error),
                round_trip = distance.until_unsuited(&self.peers) => {
                    tracing::warn!("the round trip is now {} ms; changing the timeouts to suit it", round_trip.as_millis());
                    self.peers.set_round_trip(round_trip);
                    Arc::default()
                }
                () = raft::until_a_promise_lapses(raft, &promises, &self.peers) => {
                    tracing::warn!("a peer has rejoined before its vote or acknowledgement was used; standing for election again");
                    Arc::default()
                }
                () = roll_call::call_the_roll(self, &incarnation, raft) => {
                    tracing::warn!("no majority can call this leader, so it steps down; check its address and firewall");
                    ElectionBackoff::making_way(self.peers.round_trip()).into()
                }
                state = copies::until_one_is_fuller(self, store) => {
                    fuller = Some(state);
                    Arc::default()
                }
                () = upkeep::watch_links(self, &incarnation) => {
                    tracing::warn!("this leader can exchange large messages with no majority, so it steps down; check its links' MTU");
                    ElectionBackoff::making_way(self.peers.round_trip()).into()
                }
            };
            self.set_phase(LedgerPhase::Electing);
            self.showing_hangs(store, self.stop_serving()).await;
            incarnation = Arc::new(incarnation.continued());
            in_use.close();
            // No survey is answered while a request that was cut short may still change the disk.
            self.showing_hangs(store, in_use.wait()).await;
            if let Some(state) = fuller {
                self.showing_hangs(store, store.run(|store| copies::install(store, state))).await?;
            }
            // Raft may have stopped between installing a snapshot and purging the log.
            self.showing_hangs(store, store.run(|store| store.log.continue_from(store.applied()?))).await?;
            *self.incarnation.lock().unwrap() = Some(incarnation.clone());
        }
    }

    async fn showing_hangs<T>(&self, store: &Store, work: impl Future<Output = T>) -> T {
        tokio::select! {
            done = work => done,
            never = self.show_hangs(&store.hangs) => match never {},
        }
    }

    async fn serve(&self, incarnation: &Incarnation, raft: &Raft, backoff: &ElectionBackoff) -> StoreError {
        tokio::select! {
            error = self.follow_phase(incarnation, raft, backoff) => error,
            never = upkeep::purge_log(&incarnation.store, raft, self.config.settings.log_kib << 10) => match never {},
            never = upkeep::collect_garbage(self, incarnation) => match never {},
            // Nobody could replace a lone coordinator, and no lease would stop the probes from swamping a slow disk.
            never = upkeep::probe_disk(incarnation, raft), if !self.is_alone() => match never {},
            never = incarnation.echoes.call(&self.peers), if !self.is_alone() => match never {},
            never = stalls::watch_processor() => match never {},
        }
    }

    /// Puts a disk that hangs in place of the phase, while opening or rejoining is held up by it.
    async fn show_hangs(&self, hangs: &Hangs) -> Infallible {
        let mut held_up = LedgerPhase::Opening;
        loop {
            sleep(PHASE_INTERVAL).await;
            let phase = self.phase.borrow().clone();
            match (hangs.any(), phase == hanging()) {
                (true, false) => {
                    held_up = phase;
                    self.set_phase(hanging());
                }
                (false, true) => self.set_phase(held_up.clone()),
                _ => {}
            }
        }
    }

    async fn start_raft<'a>(
        &self,
        incarnation: &'a Incarnation,
        backoff: &Arc<ElectionBackoff>,
        promises: &Arc<Mutex<Promises>>,
        in_use: TaskTrackerToken,
    ) -> Result<&'a Raft, StoreError> {
        let cluster = self.cluster();
        let adopt = move |store: &Store| store.adopt(cluster).and_then(|()| store.log.view());
        let vote = incarnation.store.run(adopt).await?.head.vote;
        if let Some(vote) = vote {
            incarnation.spent_ballot.get_or_init(|| vote.leader_id);
        }
        // A purge that an earlier instance had put off ended with it.
        incarnation.store.purge_goal.store(0, std::sync::atomic::Ordering::Relaxed);
        let _ = incarnation.raft.set(
            raft::start(
                self.config.id,
                incarnation.id,
                &incarnation.store,
                &self.peers,
                backoff,
                promises,
                in_use,
            )
            .await?,
        );
        let raft = incarnation.raft.wait().await;
        if self.is_alone() || (vote.is_none() && self.config.id == 1) {
            // There can be no leader to wait for. If Raft has stopped, `follow_phase` says why.
            let _ = raft.trigger().elect(false).await;
        }
        Ok(raft)
    }

    /// Keeps the phase, and whether to campaign, up to date until Raft fails.
    async fn follow_phase(
        &self,
        incarnation: &Incarnation,
        raft: &Raft,
        backoff: &ElectionBackoff,
    ) -> StoreError {
        let (metrics, mut quorum, mut applied) = (raft.metrics(), QuorumWatch::default(), None);
        loop {
            let (slack, led_at) =
                (self.peers.slack() + 2 * self.peers.round_trip(), *incarnation.led_at.lock().unwrap());
            let was_led_within = |limit| led_at.is_some_and(|at| at.elapsed() < limit);
            let phase = {
                let metrics = metrics.borrow_watched();
                if let Err(fatal) = &metrics.running_state {
                    return StoreError::Failed(fatal.to_string());
                }
                let silence = metrics.last_quorum_acked.map(|at| at.elapsed());
                // A lone coordinator is its own quorum, and has nobody to send heartbeats to.
                let has_quorum =
                    self.is_alone() || silence.is_some_and(|silence| silence < QUORUM_SILENCE_MAX + slack);
                quorum.note(silence.filter(|_| !self.is_alone()));
                let now_applied = metrics.last_applied.map(|id| id.index);
                let is_stuck = std::mem::replace(&mut applied, now_applied) == now_applied
                    && now_applied < metrics.last_log_index
                    && metrics.state == ServerState::Leader;
                let mut stuck_since = incarnation.stuck_since.lock().unwrap();
                *stuck_since = is_stuck.then(|| stuck_since.unwrap_or_else(tokio::time::Instant::now));
                // Raft keeps its last leader for as long as no other can be elected.
                let is_led = was_led_within(QUORUM_SILENCE_MAX + slack);
                match (metrics.state, metrics.current_leader) {
                    _ if incarnation.disk_hangs() => hanging(),
                    (ServerState::Leader, _) if has_quorum => {
                        LedgerPhase::Leading { term: metrics.current_term }
                    }
                    (ServerState::Follower, Some(leader)) if leader != self.config.id && is_led => {
                        LedgerPhase::Following { leader }
                    }
                    _ => LedgerPhase::Electing,
                }
            };
            self.set_phase(phase);
            // It waits for a leader only as long as its own disk explains, so that sound followers replace a slow one.
            let may_campaign = backoff.may_campaign(self.peers.election_slack());
            raft.runtime_config().elect(may_campaign && !was_led_within(self.peers.pace.slack()));
            sleep(PHASE_INTERVAL).await;
        }
    }

    fn set_phase(&self, phase: LedgerPhase) {
        if *self.phase.borrow() == phase {
            return;
        }
        match phase {
            LedgerPhase::TooManyBlank { .. }
            | LedgerPhase::NoHistory
            | LedgerPhase::Forked { .. }
            | LedgerPhase::Disagreeing { .. }
            | LedgerPhase::DiskFailed { .. } => {
                tracing::warn!("coordinator {}: {phase}", self.config.id);
            }
            _ => tracing::info!("coordinator {}: {phase}", self.config.id),
        }
        self.leadership.send_replace(phase.leadership());
        if let LedgerPhase::Leading { .. } = phase {
            // A new leader writes at once, so that a disk which returns from a lost history is soon found out.
            self.garbage_due.notify_one();
        }
        self.phase.send_replace(phase);
    }
}
