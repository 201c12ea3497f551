//! A worker that executes nothing, but speaks the real protocol and reports results that were made beforehand.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use seedbed_fleet::protocol::work::{FromWorker, Job, JobReport, JobResult, Join, Lease, ToWorker};
use seedbed_fleet::wire::{Endpoint, LeaderEvent, LeaderLink, Service};
use tokio::sync::watch;

use crate::corpus::Corpus;

/// Reports in one message, when they are sent again.
const RESENT_AT_ONCE: usize = 10;
/// Without a pace, a worker holds back while this many of its reports are unconfirmed.
const WINDOW: usize = 40;
/// With one, it has about a real worker's smallest window. Stand-ins that had none could fall so far behind in sending
/// their reports again that they lost each new session.
const PACED_WINDOW: usize = 10;
const SLOTS: u32 = 32;

#[derive(Clone, Copy)]
pub struct Confirmation {
    pub at: Instant,
    /// Since the report was first sent.
    pub waited: Duration,
}

/// Every run's first confirmation, in order.
pub struct Tally {
    confirmed: Mutex<(Vec<bool>, Vec<Confirmation>)>,
    count: watch::Sender<u64>,
}

impl Tally {
    /// Nothing grows later, which would hold up every stand-in and count against the coordinators.
    pub fn new(runs: usize) -> Tally {
        Tally {
            confirmed: Mutex::new((vec![false; runs], Vec::with_capacity(runs))),
            count: watch::Sender::new(0),
        }
    }

    pub async fn until(&self, count: u64) {
        self.count.subscribe().wait_for(|&confirmed| confirmed >= count).await.expect("`self` is the sender");
    }

    pub fn confirmations(&self) -> Vec<Confirmation> {
        self.confirmed.lock().unwrap().1.clone()
    }

    fn confirm(&self, reports: impl Iterator<Item = (Job, Instant)>) {
        let (by_run, confirmations) = &mut *self.confirmed.lock().unwrap();
        let at = Instant::now();
        let first = reports.filter(|(job, _)| !std::mem::replace(&mut by_run[job.run as usize], true));
        confirmations.extend(first.map(|(_, sent)| Confirmation { at, waited: at - sent }));
        self.count.send_replace(confirmations.len() as u64);
    }
}

/// Reports `batch` runs every `pace`, or else as fast as they are confirmed.
pub async fn work(
    endpoint: Endpoint,
    number: u32,
    batch: usize,
    pace: Option<Duration>,
    corpus: Arc<Corpus>,
    tally: Arc<Tally>,
) {
    let mut link = LeaderLink::<ToWorker, FromWorker>::new(&endpoint, Service::Work);
    let mut leases = VecDeque::<Lease>::new();
    let mut unconfirmed = BTreeMap::<Job, (Instant, Lease)>::new();
    let mut next_batch = tokio::time::Instant::now() + pace.unwrap_or_default().mul_f64(fastrand::f64());
    let window = if pace.is_some() { PACED_WINDOW.max(2 * batch) } else { WINDOW };
    loop {
        let may_report = !leases.is_empty() && unconfirmed.len() < window;
        tokio::select! {
            event = link.next() => match event {
                LeaderEvent::Connected(_) => {
                    let held = unconfirmed.keys().copied().chain(leases.iter().map(|lease| lease.job)).collect();
                    let machine = format!("stand-in-{number}");
                    link.send(FromWorker::Join(Join { machine, process: number, port: 0, slots: SLOTS, memory: 1 << 40, glibc: None, held, ages: Vec::new(), not_started: 0 }));
                    let again: Vec<_> = unconfirmed.values().map(|(_, lease)| report(lease, &corpus)).collect();
                    again.chunks(RESENT_AT_ONCE).for_each(|batch| link.send(FromWorker::Reports(batch.to_vec())));
                }
                LeaderEvent::Message(ToWorker::Leases(more)) => leases.extend(more),
                LeaderEvent::Message(ToWorker::Cancel(jobs)) => leases.retain(|lease| !jobs.contains(&lease.job)),
                LeaderEvent::Message(ToWorker::Confirmed(jobs)) => {
                    let sent = jobs.into_iter().filter_map(|job| Some((job, unconfirmed.remove(&job)?.0)));
                    tally.confirm(sent.filter(|(job, _)| !job.is_audit()));
                }
                LeaderEvent::Message(_) | LeaderEvent::Lost => {}
            },
            () = tokio::time::sleep_until(next_batch), if may_report => {
                // Slots that have been idle do not make up for it.
                next_batch = (next_batch + pace.unwrap_or_default()).max(tokio::time::Instant::now());
                let batch: Vec<_> = leases.drain(..leases.len().min(batch)).collect();
                let reports = batch.iter().map(|lease| report(lease, &corpus)).collect();
                unconfirmed.extend(batch.into_iter().map(|lease| (lease.job, (Instant::now(), lease))));
                link.send(FromWorker::Reports(reports));
            }
        }
    }
}

fn report(&Lease { job, ref audited, .. }: &Lease, corpus: &Corpus) -> JobReport {
    if audited.is_some() {
        return JobReport { job, result: JobResult::matched() };
    }
    let (verdict, trace) = corpus.result(job.run);
    JobReport { job, result: JobResult::verdict(verdict, trace) }
}
