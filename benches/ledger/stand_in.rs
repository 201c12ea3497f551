//! A worker that executes nothing, but speaks the real protocol and reports well-formed traces.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use seedbed_fleet::protocol::work::{FromWorker, Job, JobResult, Join, Lease, Report, ToWorker};
use seedbed_fleet::wire::{Endpoint, LeaderEvent, LeaderLink, Service};
use seedbed_format::{Checkpoint, Coverage, Digest, End, LogSummary, Run, Strategy, Trace, Verdict};
use tokio::sync::watch;

/// Reports in one message.
pub const BATCH: usize = 10;
/// Without a pace, a worker holds back while this many of its reports are unconfirmed.
const WINDOW: usize = 4 * BATCH;
const SLOTS: u32 = 64;

/// As many counts as a run of the reference node reports, under names as long.
static COVERAGE: LazyLock<Coverage> = LazyLock::new(|| {
    let counts = |count| (0..count).map(|n| (format!("situation-number-{n:02}"), 1000 + n)).collect();
    Coverage { reached: counts(20), exercised: counts(10), sometimes: BTreeMap::new() }
});

#[derive(Clone, Copy)]
pub struct Confirmation {
    pub at: Instant,
    /// Since the report was first sent.
    pub waited: Duration,
}

/// Every run's first confirmation, in order.
#[derive(Default)]
pub struct Tally {
    confirmed: Mutex<(HashSet<Job>, Vec<Confirmation>)>,
    count: watch::Sender<u64>,
}

impl Tally {
    pub async fn until(&self, count: u64) {
        self.count.subscribe().wait_for(|&confirmed| confirmed >= count).await.expect("`self` is the sender");
    }

    pub fn confirmations(&self) -> Vec<Confirmation> {
        self.confirmed.lock().unwrap().1.clone()
    }

    fn confirm(&self, reports: impl Iterator<Item = (Job, Instant)>) {
        let (jobs, confirmations) = &mut *self.confirmed.lock().unwrap();
        let at = Instant::now();
        let first = reports.filter(|(job, _)| jobs.insert(*job));
        confirmations.extend(first.map(|(_, sent)| Confirmation { at, waited: at - sent }));
        self.count.send_replace(confirmations.len() as u64);
    }
}

/// Reports a batch every `pace`, or else as fast as they are confirmed.
pub async fn work(endpoint: Endpoint, number: u32, pace: Option<Duration>, tally: Arc<Tally>) {
    let mut link = LeaderLink::<ToWorker, FromWorker>::new(&endpoint, Service::Work);
    let mut leases = VecDeque::<Lease>::new();
    let mut unconfirmed = BTreeMap::<Job, (Report, Instant)>::new();
    let mut next_batch = tokio::time::Instant::now() + pace.unwrap_or_default().mul_f64(fastrand::f64());
    loop {
        let may_report = !leases.is_empty() && (pace.is_some() || unconfirmed.len() < WINDOW);
        tokio::select! {
            event = link.next() => match event {
                LeaderEvent::Connected(_) => {
                    let held = unconfirmed.keys().copied().chain(leases.iter().map(|lease| lease.job)).collect();
                    let machine = format!("stand-in-{number}");
                    link.send(FromWorker::Join(Join { machine, process: number, port: 0, slots: SLOTS, memory: 1 << 40, held }));
                    let again: Vec<_> = unconfirmed.values().map(|(report, _)| report.clone()).collect();
                    again.chunks(BATCH).for_each(|batch| link.send(FromWorker::Reports(batch.to_vec())));
                }
                LeaderEvent::Message(ToWorker::Leases(more)) => leases.extend(more),
                LeaderEvent::Message(ToWorker::Cancel(jobs)) => leases.retain(|lease| !jobs.contains(&lease.job)),
                LeaderEvent::Message(ToWorker::Confirmed(jobs)) => {
                    tally.confirm(jobs.into_iter().filter_map(|job| Some((job, unconfirmed.remove(&job)?.1))));
                }
                LeaderEvent::Message(_) | LeaderEvent::Lost => {}
            },
            () = tokio::time::sleep_until(next_batch), if may_report => {
                next_batch += pace.unwrap_or_default();
                let reports: Vec<_> = leases.drain(..leases.len().min(BATCH)).map(report).collect();
                unconfirmed.extend(reports.iter().map(|report| (report.job, (report.clone(), Instant::now()))));
                link.send(FromWorker::Reports(reports));
            }
        }
    }
}

fn report(lease: Lease) -> Report {
    let (verdict, trace) = pass(lease.build, lease.run);
    Report { job: lease.job, result: JobResult::Verdict { verdict: Box::new(verdict), trace: trace.into() } }
}

fn pass(build: Digest, run: Run) -> (Verdict, Vec<u8>) {
    let mut random = fastrand::Rng::with_seed(run.seed);
    let checkpoints = (1..16).map(|n| Checkpoint { events: n << 16, hash: random.u64(..).to_le_bytes() });
    let log = LogSummary {
        hash: Digest::of(&run.seed.to_le_bytes()),
        checkpoints: checkpoints.collect(),
        events: 1 << 20,
        datagrams: 300_000,
        nodes: 100,
        time: Default::default(),
    };
    let (verdict, trace) = Trace { build, run, end: End::Passed(log) }.verdict();
    (
        Verdict { cpu: Duration::from_millis(100), memory: 1 << 20, coverage: COVERAGE.clone(), ..verdict },
        trace,
    )
}

/// How large a report's two parts are.
pub fn sizes() -> String {
    let run = Run {
        scenario: "network".into(),
        parameters: BTreeMap::new(),
        strategy: Strategy::default(),
        seed: 0,
    };
    let (verdict, trace) = pass(Digest::default(), run);
    let verdict_bytes = postcard::to_stdvec(&verdict).expect("a verdict encodes").len();
    format!("a verdict of {verdict_bytes} bytes and a trace of {}", trace.len())
}
