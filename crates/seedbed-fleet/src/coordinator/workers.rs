//! The leader's side of a worker's session.
//!
//! A worker is lost when its connection closes or falls silent. Its jobs are then requeued, and those that
//! it had started are listed as unfinished without using a try. Should it come back, it keeps whichever are
//! still needed.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use seedbed_format::Digest;
use tokio::sync::mpsc;

use super::results;
use super::sessions::{Outgoing, WorkerName};
use super::submission::Submission;
use super::term::{BEAT_INTERVAL, Term};
use crate::dispatch::{WorkerKey, WorkerLocation};
use crate::ledger::{LedgerError, Refusal, SweepSpec};
use crate::protocol::work::{AuditStage, FromWorker, Job, Join, Lease, ToWorker};
use crate::wire::{Connection, Receiver, Sender, WireError};

/// Workers send a heartbeat each second.
const WORKER_SILENCE_MAX: Duration = Duration::from_secs(5);
const SLOTS_MAX: u32 = 4096;
const MACHINE_NAME_BYTES_MAX: usize = 255;

/// Serves a worker that calls from `ip`, until it is lost or opens another session.
pub(super) async fn serve(term: &Arc<Term>, connection: Connection, ip: IpAddr) -> anyhow::Result<()> {
    let Connection { sender, mut receiver } = connection;
    receiver.limit_silence(WORKER_SILENCE_MAX);
    let FromWorker::Join(join) = receiver.recv().await? else { bail!("the worker did not introduce itself") };
    check(&join)?;
    let name = join.name();
    let worker = WorkerName { location: WorkerLocation::named(&name), name: name.into() };
    let key = worker.location.worker;
    let serves_at = SocketAddr::new(ip, join.port);
    let (outbox, outgoing) = mpsc::unbounded_channel();
    // The leader's state holds the only sender, so a later session of this worker ends this one by replacing it.
    let this_session = outbox.downgrade();
    term.with_state(|state, now| {
        state.dispatcher.leave(key, now);
        state.sessions.0.insert(key, outbox);
        state.dispatcher.join(&join, now);
    });

    let ended = tokio::select! {
        ended = receive_messages(term, receiver, &worker, serves_at) => ended,
        ended = send_messages(term, sender, outgoing) => ended,
    };
    let started = term.with_state(|state, now| {
        this_session.upgrade()?;
        state.sessions.0.remove(&key);
        state.sources.remove(serves_at);
        Some(state.dispatcher.leave(key, now))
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

async fn receive_messages(
    term: &Arc<Term>,
    mut receiver: Receiver,
    worker: &WorkerName,
    serves_at: SocketAddr,
) -> Result<(), WireError> {
    loop {
        match receiver.recv().await? {
            FromWorker::Reports(reports) => results::accept(term, worker, reports).await,
            FromWorker::WantBuild { build_file, last_source_failed } => {
                let answer = name_source(
                    term.clone(),
                    worker.location.worker,
                    serves_at,
                    build_file,
                    last_source_failed,
                );
                term.spawn(answer);
            }
            FromWorker::Alarm(job, alarm) => results::note_alarm(term, worker, job, alarm).await,
            FromWorker::Drain(_) => {
                term.with_state(|state, now| state.dispatcher.leave(worker.location.worker, now));
            }
            FromWorker::Join(_) => tracing::debug!("worker {} introduced itself twice", worker.name),
        }
    }
}

async fn name_source(term: Arc<Term>, worker: WorkerKey, serves_at: SocketAddr, file: Digest, failed: bool) {
    match term.packs.get(file).await {
        Ok(pack) => term.with_state(|state, now| {
            let source = state.sources.choose(now, file, serves_at, failed);
            state.sessions.send(
                worker,
                ToWorker::BuildSource { build_file: file, manifest: pack.manifest().clone(), source },
            );
        }),
        Err(error) => tracing::warn!("cannot offer build {file:.8}: {error:#}"),
    }
}

async fn send_messages(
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
        let audited = if job.is_audit() { audited(term, job).await } else { Ok(None) };
        let Ok(audited) = audited else {
            // The sweep was deleted, or this coordinator's data is being repaired. If the job is still needed, the
            // next reading of the ledger brings it back.
            term.with_state(|state, now| state.dispatcher.retire(job, now));
            continue;
        };
        let run = open.plan.run(job.run).expect("only planned runs are leased");
        let SweepSpec { build, build_file, wall_limit, memory_limit, .. } = open.sweep.spec;
        leases.push(Lease {
            job,
            build,
            build_file,
            run,
            wall_limit,
            memory_limit,
            memory,
            audited,
            at_once: false,
        });
    }
    leases
}

/// What an audit's lease starts from. It is `None` for an early audit, whose run has no verdict yet.
async fn audited(term: &Term, job: Job) -> Result<Option<AuditStage>, LedgerError> {
    if let Some(dispute) = term.with_state(|state, _| state.dispatcher.dispute(job)) {
        return Ok(Some(AuditStage::Dispute(dispute)));
    }
    // A saved verdict has been applied here, so a local read finds it.
    match term.ledger.read_local(move |view| view.trace(job.sweep, job.run)).await {
        Err(LedgerError::Refused(Refusal::NoVerdict(_))) => Ok(None),
        trace => Ok(Some(AuditStage::Trace(trace?))),
    }
}
