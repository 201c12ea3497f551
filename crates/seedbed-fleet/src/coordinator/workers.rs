//! The leader's side of a worker's session.
//!
//! A worker is lost when its connection closes or falls silent. Its jobs are then requeued, and those that
//! it had started are listed as unfinished without using a try. Should it come back, it keeps whichever are
//! still needed.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use seedbed_format::Digest;
use tokio::sync::mpsc;

use super::term::{Submission, Term};
use super::{BEAT_INTERVAL, results};
use crate::dispatch::{Order, Origin, WorkerKey};
use crate::ledger::{LedgerError, Refusal, SweepId, SweepSpec};
use crate::protocol::work::{Audited, FromWorker, Job, Join, Lease, ToWorker};
use crate::wire::{Connection, Receiver, Sender, WireError};

/// Workers send a heartbeat each second.
const WORKER_SILENCE_MAX: Duration = Duration::from_secs(5);
const SLOTS_MAX: u32 = 4096;
const MACHINE_NAME_BYTES_MAX: usize = 255;

/// A worker's name, in the forms that people and the dispatcher use.
#[derive(Clone)]
pub(super) struct Worker {
    pub(super) name: Arc<str>,
    pub(super) origin: Origin,
}

/// A message waiting to be sent. Leases are filled in by the session, outside the desk's lock.
enum Outgoing {
    Leases(Vec<(Job, u64, Arc<Submission>)>),
    Message(ToWorker),
}

/// The way to each connected worker.
#[derive(Default)]
pub(super) struct Sessions(HashMap<WorkerKey, mpsc::UnboundedSender<Outgoing>>);

impl Sessions {
    pub(super) fn order(&self, worker: WorkerKey, order: Order, sweeps: &HashMap<SweepId, Arc<Submission>>) {
        if !order.cancel.is_empty() {
            self.tell(worker, ToWorker::Cancel(order.cancel));
        }
        if !order.lease.is_empty() {
            let leases =
                order.lease.into_iter().map(|(job, memory)| (job, memory, sweeps[&job.sweep].clone()));
            self.queue(worker, Outgoing::Leases(leases.collect()));
        }
    }

    pub(super) fn tell(&self, worker: WorkerKey, message: ToWorker) {
        self.queue(worker, Outgoing::Message(message));
    }

    fn queue(&self, worker: WorkerKey, outgoing: Outgoing) {
        if let Some(outbox) = self.0.get(&worker) {
            let _the_session_may_be_ending = outbox.send(outgoing);
        }
    }
}

/// Serves a worker that calls from `ip`, until it is lost or opens another session.
pub(super) async fn serve(term: &Arc<Term>, connection: Connection, ip: IpAddr) -> anyhow::Result<()> {
    let Connection { sender, mut receiver } = connection;
    receiver.limit_silence(WORKER_SILENCE_MAX);
    let FromWorker::Join(join) = receiver.recv().await? else { bail!("the worker did not introduce itself") };
    check(&join)?;
    let name = join.name();
    let worker = Worker { origin: Origin::named(&name), name: name.into() };
    let (key, serves_at) = (worker.origin.worker, SocketAddr::new(ip, join.port));
    let (outbox, outgoing) = mpsc::unbounded_channel();
    // The desk holds the only sender, so a later session of this worker ends this one by replacing it.
    let this_session = outbox.downgrade();
    term.at_desk(|desk, now| {
        desk.dispatcher.leave(key, now);
        desk.sessions.0.insert(key, outbox);
        desk.dispatcher.join(&join, now);
    });

    let ended = tokio::select! {
        ended = listen(term, receiver, &worker, serves_at) => ended,
        ended = speak(term, sender, outgoing) => ended,
    };
    let started = term.at_desk(|desk, now| {
        this_session.upgrade()?;
        desk.sessions.0.remove(&key);
        desk.sources.remove(serves_at);
        Some(desk.dispatcher.leave(key, now))
    });
    if let (Some(started), Err(error)) = (started, ended) {
        tracing::info!("lost worker {}: {error}", worker.name);
        results::list_lost(term, &worker, started, &error).await;
    }
    Ok(())
}

fn check(join: &Join) -> anyhow::Result<()> {
    ensure!((1..=SLOTS_MAX).contains(&join.slots), "a worker has 1 to {SLOTS_MAX} slots, not {}", join.slots);
    ensure!(join.machine.len() <= MACHINE_NAME_BYTES_MAX, "the machine's name is too long");
    Ok(())
}

async fn listen(
    term: &Arc<Term>,
    mut receiver: Receiver,
    worker: &Worker,
    serves_at: SocketAddr,
) -> Result<(), WireError> {
    loop {
        match receiver.recv().await? {
            FromWorker::Reports(reports) => results::accept(term, worker, reports).await,
            FromWorker::WantBuild { build_file, last_source_failed } => {
                let answer = name_source(
                    term.clone(),
                    worker.origin.worker,
                    serves_at,
                    build_file,
                    last_source_failed,
                );
                term.spawn(answer);
            }
            FromWorker::Alarm(job, alarm) => results::note_alarm(term, worker, job, alarm).await,
            FromWorker::Join(_) => tracing::debug!("worker {} introduced itself twice", worker.name),
        }
    }
}

async fn name_source(term: Arc<Term>, worker: WorkerKey, serves_at: SocketAddr, file: Digest, failed: bool) {
    match term.packs.get(file).await {
        Ok(pack) => term.at_desk(|desk, now| {
            let source = desk.sources.choose(now, file, serves_at, failed);
            desk.sessions.tell(
                worker,
                ToWorker::BuildSource { build_file: file, manifest: pack.manifest().clone(), source },
            );
        }),
        Err(error) => tracing::warn!("cannot offer build {file:.8}: {error:#}"),
    }
}

async fn speak(
    term: &Term,
    mut sender: Sender,
    mut outgoing: mpsc::UnboundedReceiver<Outgoing>,
) -> Result<(), WireError> {
    let (ready, mut messages) = mpsc::unbounded_channel();
    let prepare = async move {
        while let Some(next) = outgoing.recv().await {
            let messages = match next {
                Outgoing::Message(message) => vec![message],
                // An audit carries its trace, and several artifacts together may be too large for a message.
                Outgoing::Leases(leases) => (fill_in(term, leases).await)
                    .split_inclusive(|lease| lease.audited.is_some())
                    .map(|leases| ToWorker::Leases(leases.to_vec()))
                    .collect(),
            };
            for message in messages {
                let _the_session_may_be_ending = ready.send(message);
            }
        }
        Ok(())
    };
    tokio::try_join!(prepare, sender.forward(&mut messages, BEAT_INTERVAL)).map(drop)
}

async fn fill_in(term: &Term, grants: Vec<(Job, u64, Arc<Submission>)>) -> Vec<Lease> {
    let mut leases = Vec::with_capacity(grants.len());
    for (job, memory, open) in grants {
        let audited = if job.audit { audited(term, job).await } else { Ok(None) };
        let Ok(audited) = audited else {
            // The sweep was deleted, or this copy is being repaired. Either way the ledger is asked again.
            term.at_desk(|desk, now| desk.dispatcher.retire(job, now));
            continue;
        };
        let run = open.plan.run(job.run).expect("only planned runs are leased");
        let SweepSpec { build, build_file, wall_limit, memory_limit, .. } = open.sweep.spec;
        leases.push(Lease { job, build, build_file, run, wall_limit, memory_limit, memory, audited });
    }
    leases
}

/// `None` for an early audit.
async fn audited(term: &Term, job: Job) -> Result<Option<Audited>, LedgerError> {
    if let Some(dispute) = term.at_desk(|desk, _| desk.dispatcher.dispute(job)) {
        return Ok(Some(Audited::Dispute(dispute)));
    }
    // A saved verdict has been applied here, so a local read finds it.
    match term.ledger.read_local(move |view| view.trace(job.sweep, job.run)).await {
        Err(LedgerError::Refused(Refusal::NoVerdict(_))) => Ok(None),
        trace => Ok(Some(Audited::Trace(trace?))),
    }
}
