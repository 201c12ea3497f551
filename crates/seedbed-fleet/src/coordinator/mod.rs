//! The coordinator process: one copy of the ledger, and the services around it.
//!
//! Any coordinator replicates, serves builds and reports its status. Workers and clients wait on their
//! connections until it leads, and are then served by a `Term`. That drives the state machine in
//! `leader`, which makes every decision about the work. When leadership is lost, the term's tasks and connections end together.

mod admission;
mod clients;
mod commits;
mod forwarding;
pub(crate) mod leader;
mod monitoring;
mod packs;
mod replication;
mod term;
mod workers;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
/// The allocator that a coordinator's binary should use. Its threads free what others allocated, a memtable at a
/// time, and the C library's then stalls the thread that applies entries.
pub use mimalloc::MiMalloc as Allocator;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::builds::serve_chunks;
use crate::config::CoordinatorConfig;
use crate::descriptors::DescriptorBudget;
use crate::ledger::{Leadership, Ledger, LedgerConfig, LedgerPhase};
use crate::monitoring::{Gauges, Monitored, Monitoring};
use crate::protocol::sweeps::CoordinatorStatus;
use crate::wire::{
    Accepted, Caller, Connection, Endpoint, LeaderStatus, Listener, QUIET_AFTER, Role, SILENCE_MAX, Service,
};
use admission::Admission;
use packs::Packs;
use replication::Replication;
use term::Term;

/// How long a leader keeps its term's state after it has lost its quorum. A busy leader may miss a few answers and
/// then carry on, and it would only get busier if every worker had to reconnect. Meanwhile the ledger accepts no
/// read or write from it.
const QUORUM_LOSS_MAX: Duration = Duration::from_secs(3);

/// How often a waiting worker or client is told again why this coordinator does not lead.
const STATUS_INTERVAL: Duration = Duration::from_secs(SILENCE_MAX.as_secs() / 4);

/// Runs a coordinator until `stop` completes, or its ledger must stop. Needs a multi-threaded runtime.
pub async fn run(
    config: CoordinatorConfig,
    endpoint: Endpoint,
    stop: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let listener =
        endpoint.listen(config.listen).with_context(|| format!("cannot listen at {}", config.listen))?;
    let monitoring = Monitoring::listen(config.metrics).await?;
    monitoring::describe_totals();
    tracing::info!("coordinator {} listens at {}", config.id, listener.address());
    if config.ledger.keep_sweeps.is_some() {
        tracing::warn!(
            "`keep_sweeps` has no effect, so remove it: every sweep is kept for `keep_days`, unless \
             `max_ended_sweeps` is set"
        );
    }
    if config.ledger.retire_seconds.is_some() {
        tracing::warn!(
            "`retire_seconds` has no effect, so remove it: while one coordinator of three is down, another \
             that restarts waits for it"
        );
    }
    if config.ledger.keep_days == 0 {
        tracing::warn!("`keep_days` is 0, so every sweep is deleted as soon as it has ended");
    }

    let coordinators = config.cluster.coordinators.len();
    let replication = Replication::start()?;
    let ledger_config = LedgerConfig {
        cluster: config.cluster.id,
        id: config.id,
        data: config.data,
        settings: config.ledger,
    };
    let peers = endpoint.clone();
    let ledger = replication.spawn(async { Ledger::start(ledger_config, peers) }).await?;
    let coordinator = Arc::new(Coordinator {
        packs: Packs::new(ledger.clone()),
        ledger: ledger.clone(),
        endpoint,
        replication,
        coordinators,
        term: watch::Sender::new(None),
    });
    let monitor = async { Some(monitoring.as_ref()?.serve(&*coordinator).await) };
    let outcome = tokio::select! {
        () = coordinator.clone().accept(listener) => unreachable!("accepting never ends"),
        () = coordinator.follow_leadership() => unreachable!("following never ends"),
        Some(never) = monitor => match never {},
        reason = ledger.stopped() => Err(reason.into()),
        () = stop => Ok(()),
    };
    ledger.shut_down().await;
    outcome
}

struct Coordinator {
    ledger: Ledger,
    endpoint: Endpoint,
    replication: Replication,
    packs: Packs,
    coordinators: usize,
    /// Present while this coordinator leads and is ready to serve.
    term: watch::Sender<Option<Arc<Term>>>,
}

impl Monitored for Coordinator {
    async fn examine(&self, gauges: &Gauges) -> Option<Result<(), String>> {
        let status = self.status().await.ok()?;
        monitoring::set_gauges(&status, gauges);
        Some(monitoring::health(&status))
    }
}

impl Coordinator {
    async fn accept(self: Arc<Self>, mut listener: Listener) {
        let (mut callers, mut admission) =
            (JoinSet::new(), Admission::new(DescriptorBudget::of_this_process()));
        loop {
            let accepted = listener.accept().await;
            let (coordinator, caller) = (self.clone(), accepted.caller);
            let Some(place) = admission.admit(caller.role, accepted.service) else { continue };
            callers.spawn(async move {
                let _place = place;
                if let Err(error) =
                    coordinator.endpoint.until_revoked(caller, coordinator.serve(accepted)).await
                {
                    tracing::debug!("the connection from {} ended: {error:#}", caller.address);
                }
            });
            while callers.try_join_next().is_some() {}
        }
    }

    async fn serve(&self, Accepted { mut connection, caller, service }: Accepted) -> anyhow::Result<()> {
        match service {
            Service::Peer => {
                let Role::Coordinator(peer) = caller.role else {
                    unreachable!("only coordinators may use this service")
                };
                let ledger = self.ledger.clone();
                self.replication.spawn(async move { ledger.serve_peer(peer, connection).await }).await?;
            }
            Service::Builds => {
                serve_chunks(connection, |file, first| self.packs.download(file, first)).await?
            }
            Service::Backup => {
                forwarding::serve_backup(&self.ledger, &self.endpoint, caller, connection).await?
            }
            Service::Status => connection.send(&self.status().await?).await?,
            Service::Work | Service::Sweeps => self.serve_as_leader(caller, connection).await?,
            Service::Forward => forwarding::forward(&self.ledger, &self.endpoint, caller, connection).await?,
            Service::Forwarded => {
                let caller: Caller = connection.recv().await?;
                // The follower may be wrong about who leads. Hanging up makes the caller ask it again.
                let mut terms = self.term.subscribe();
                timeout(QUIET_AFTER, async { terms.wait_for(Option::is_some).await.map(drop) }).await??;
                self.endpoint.until_revoked(caller, self.serve_as_leader(caller, connection)).await?;
            }
        }
        Ok(())
    }

    /// Serves a worker or a client, from when this coordinator leads until its term ends.
    async fn serve_as_leader(&self, caller: Caller, mut connection: Connection) -> anyhow::Result<()> {
        let term = self.wait_for_term(&mut connection).await?;
        connection.echo_heartbeats();
        let served = match caller.role {
            Role::Worker => {
                term.during(workers::serve(&term, &self.endpoint, connection, caller.address.ip())).await
            }
            Role::Submitter => term.during(clients::serve(&term, caller.key, connection)).await,
            Role::Coordinator(_) => bail!("a coordinator has no session with the leader"),
        };
        served.unwrap_or(Ok(()))
    }

    /// This coordinator's status. The winner of an election counts as leading only once it has read the open
    /// sweeps.
    async fn status(&self) -> anyhow::Result<CoordinatorStatus> {
        let ledger = self.ledger.clone();
        let mut ledger = tokio::task::spawn_blocking(move || ledger.status()).await?;
        let term = self
            .term
            .borrow()
            .clone()
            .filter(|term| ledger.phase == LedgerPhase::Leading { term: term.number });
        if let Some(term) = &term {
            term.amend(&mut ledger);
        } else if matches!(ledger.phase, LedgerPhase::Leading { .. }) {
            ledger.phase = LedgerPhase::Electing;
        }
        let revoked = [self.endpoint.revoked(), self.endpoint.revoked_coordinators()].concat();
        Ok(CoordinatorStatus { ledger, load: term.map(|term| term.load()), revoked })
    }

    /// Tells a caller why this coordinator does not lead, until it does.
    async fn wait_for_term(&self, connection: &mut Connection) -> anyhow::Result<Arc<Term>> {
        let (mut terms, mut phases) = (self.term.subscribe(), self.ledger.phase());
        loop {
            let revocations = self.endpoint.revocations();
            if !revocations.is_empty() {
                connection.send(&LeaderStatus::Revoked(revocations)).await?;
            }
            let term = terms.borrow_and_update().clone();
            if let Some(term) = term {
                connection.send(&LeaderStatus::Addresses(self.endpoint.addresses())).await?;
                connection.send(&LeaderStatus::Leading { term: term.number }).await?;
                return Ok(term);
            }
            let (has_slow_disks, addresses) = (self.ledger.has_slow_disks(), self.endpoint.addresses());
            let status = match &*phases.borrow_and_update() {
                &LedgerPhase::Following { leader } => {
                    LeaderStatus::Following { leader, addresses: addresses.clone(), has_slow_disks }
                }
                LedgerPhase::Electing | LedgerPhase::Leading { .. } if has_slow_disks => {
                    LeaderStatus::ElectingSlowly
                }
                phase => LeaderStatus::Waiting(phase.to_string()),
            };
            connection.send(&status).await?;
            tokio::select! {
                _ = terms.changed() => {}
                _ = phases.changed() => {}
                () = self.endpoint.moved_from(&addresses) => {}
                () = sleep(STATUS_INTERVAL) => {}
            }
        }
    }

    async fn follow_leadership(&self) {
        let (mut leadership, mut phases) = (self.ledger.leadership(), self.ledger.phase());
        let current_leadership = leadership.clone();
        loop {
            let current = leadership.borrow_and_update().clone();
            let Leadership::Leading { term: number } = current else {
                let _changed = leadership.changed().await;
                continue;
            };
            let lead = async {
                let (term, background) =
                    Term::begin(number, self.ledger.clone(), self.packs.clone(), self.coordinators).await;
                self.term.send_replace(Some(term));
                background.await;
            };
            // The phase changes just after the leadership, so it may still be the one from before this term.
            let follows_another = |phase: &LedgerPhase| {
                matches!(phase, LedgerPhase::Following { .. }) && *current_leadership.borrow() != current
            };

            tokio::select! {
                () = lead => {}
                () = end_of_term(&mut leadership, number) => {}
                _ = async { phases.wait_for(follows_another).await.map(drop) } => {}
            }
            if let Some(ended) = self.term.send_replace(None) {
                ended.fall_silent().await;
            }
        }
    }
}

async fn end_of_term(leadership: &mut watch::Receiver<Leadership>, term: u64) {
    loop {
        let _in_doubt = leadership.wait_for(|now| *now != Leadership::Leading { term }).await.map(drop);
        let leads_again = leadership.wait_for(|now| matches!(now, Leadership::Leading { .. }));
        let outcome = timeout(QUORUM_LOSS_MAX, leads_again).await;
        let same_term = matches!(outcome, Ok(Ok(now)) if *now == Leadership::Leading { term });
        if !same_term {
            return;
        }
    }
}
