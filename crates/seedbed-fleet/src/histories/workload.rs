//! The sweeps of a history, the clients that submit them, and what their runs do.

use std::sync::LazyLock;
use std::time::Duration;

use fastrand::Rng;
use seedbed_format::encoding::tagged;
use seedbed_format::{
    Checkpoint, Digest, Divergence, Evidence, LogSummary, Plan, Series, Table, Tables, Trace,
};
use seedbed_runner::{Dispute, FailureAlarm};
use serde::Serialize;

use super::coordinators::Waiter;
use super::world::{Theme, World};
use crate::ledger::{Command, INLINE_BYTES_MAX, QueryError, Refusal, SweepId, SweepSpec, SweepState};
use crate::protocol::work::{AuditStage, Job, JobResult, Lease};

const BUILD_FILE: &[u8] = b"a build";
pub(super) static BUILD: LazyLock<Digest> = LazyLock::new(|| Digest::of(BUILD_FILE));

/// The evidence of a pass, of a failure and of a divergence.
static SAMPLES: LazyLock<[Evidence; 3]> = LazyLock::new(|| {
    let files: [&[u8]; 3] = [
        include_bytes!("../../../seedbed-format/tests/samples/pass.seedbed"),
        include_bytes!("../../../seedbed-format/tests/samples/fail.seedbed"),
        include_bytes!("../../../seedbed-format/tests/samples/diverged.seedbed"),
    ];
    files.map(|file| Trace::decode(file).unwrap().evidence)
});

/// What a run does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Nature {
    Passes,
    /// It passes, and its trace is too large to travel with its verdict.
    PassesAtLength,
    Fails,
    /// No attempt finishes.
    Dies,
    /// Each attempt passes, fails or dies at random, and one that fails may die before it is reported.
    Erratic,
    /// It passes, with another event log on each machine.
    Leaks,
}

pub(super) struct PlannedSweep {
    pub id: SweepId,
    pub runs: Vec<Nature>,
    spec: SweepSpec,
    run_time: Duration,
    submit_at: Duration,
    /// When its client cancels or deletes it, if it does.
    withdrawal: Option<(Duration, Command)>,
}

pub(super) struct Workload {
    pub sweeps: Vec<PlannedSweep>,
}

impl Workload {
    /// Sweeps that are submitted before `end`.
    pub fn draw(theme: Theme, random: &mut Rng, end: Duration) -> Workload {
        let count = if theme == Theme::LastSlots { 1 } else { random.u64(1..=3) };
        Workload {
            sweeps: (0..count).map(|id| PlannedSweep::draw(SweepId(id), theme, random, end)).collect(),
        }
    }

    /// Gives limits to some of the sweeps, and returns whether any got one.
    pub fn add_limits(&mut self) -> bool {
        self.sweeps.iter_mut().for_each(PlannedSweep::add_limits);
        self.sweeps.iter().any(|it| it.spec.time_limit.is_some() || it.spec.storage_limit.is_some())
    }

    pub fn nature_of(&self, job: Job) -> Nature {
        self.sweeps[job.sweep.0 as usize].runs[job.run as usize]
    }
}

impl PlannedSweep {
    fn draw(id: SweepId, theme: Theme, random: &mut Rng, end: Duration) -> PlannedSweep {
        let nature = |random: &mut Rng| match random.u32(..500) {
            0 => Nature::PassesAtLength,
            1..50 => Nature::Fails,
            50..75 => Nature::Dies,
            75..150 => Nature::Erratic,
            150..200 => Nature::Leaks,
            _ => Nature::Passes,
        };
        let (runs_max, milliseconds) = match theme {
            Theme::Anything => [(12, 20), (6, 600), (3, 2500), (1, 4000)][random.usize(..4)],
            Theme::LastSlots => (1, 3000),
        };
        let audits_per_thousand =
            if theme == Theme::LastSlots { 1000 } else { [0, 400, 1000, 1000][random.usize(..4)] };
        let submit_at = end.mul_f64(random.f64() * 0.8);
        let withdraw_at = submit_at + end.mul_f64(random.f64() * 0.2);
        PlannedSweep {
            id,
            runs: (0..random.usize(1..=runs_max)).map(|_| nature(random)).collect(),
            spec: SweepSpec {
                build: *BUILD,
                build_file: *BUILD,
                audits_per_thousand,
                stop_after_failures: (random.u32(..20) == 0).then_some(1),
                ..SweepSpec::default()
            },
            run_time: Duration::from_millis(milliseconds),
            submit_at,
            withdrawal: match random.u32(..20) {
                0 => Some((withdraw_at, Command::Cancel(id))),
                1 => Some((withdraw_at, Command::Delete(id))),
                _ => None,
            },
        }
    }

    /// Gives some sweeps a limit on time, and a few one on storage. It draws nothing from the history's generator.
    fn add_limits(&mut self) {
        let (mut random, planned) =
            (Rng::with_seed(self.submit_at.as_nanos() as u64), self.runs.len() as u64);
        if planned > 1 && random.u32(..3) == 0 {
            let middle = random.u64(1..planned);
            self.spec.tables = Tables(vec![Table::new(0..middle), Table::new(middle..planned)]);
            self.spec.time_limit = Some(Duration::from_millis(random.u64(1..4000)));
        }
        self.spec.storage_limit = (random.u32(..20) == 0).then(|| random.u64(1..3000));
    }

    /// Whether it must get every verdict and every audit, if it has stored this much.
    pub fn must_finish(&self, stored_bytes: u64) -> bool {
        self.withdrawal.is_none()
            && self.spec.storage_limit.is_none_or(|limit| stored_bytes < limit)
            && self.spec.stop_after_failures.is_none()
    }

    fn submission(&self) -> Vec<Command> {
        let seeds = format!("0..{}", self.runs.len()).parse().unwrap();
        let plan = Plan::new(vec![Series::new(&format!("takes-{:?}", self.run_time), seeds)]).unwrap();
        let submit = Command::Submit { sweep: self.id, spec: self.spec.clone(), plan };
        Command::upload(BUILD_FILE.into()).chain([submit]).collect()
    }
}

impl World {
    /// Sends the requests that are due, and that the ledger has not carried out, to a coordinator that says it leads.
    pub fn make_requests(&mut self) {
        let leaders = (0..self.coordinators.len()).filter(|&index| self.coordinators[index].term().is_some());
        let Some(leader) = self.random.choice(Vec::from_iter(leaders)) else { return };
        let ledger = self.promises.ledger();
        let requests = self.workload.sweeps.iter().filter_map(|sweep| {
            match (ledger.sweep(sweep.id), &sweep.withdrawal) {
                (Err(QueryError::Refused(Refusal::NoSuchSweep(_))), _) if self.time >= sweep.submit_at => {
                    Some((sweep.id, sweep.submission()))
                }
                (Ok(saved), Some((time, command)))
                    if saved.state == SweepState::Open && self.time >= *time =>
                {
                    Some((sweep.id, vec![command.clone()]))
                }
                _ => None,
            }
        });
        for (sweep, commands) in Vec::from_iter(requests) {
            self.write(leader, commands, Waiter::Client(sweep));
        }
    }

    /// Decides how long an attempt on a worker takes, whether it raises an alarm, and how it ends.
    pub fn execute(&mut self, worker: usize, lease: &Lease) -> (Duration, Option<FailureAlarm>, JobResult) {
        let slowness = if self.has_faults() && self.one_in(5) { 4.0 } else { 1.0 };
        let run_time = self.workload.sweeps[lease.job.sweep.0 as usize].run_time;
        let time = run_time.mul_f64(slowness * (0.5 + self.random.f64()));
        let nature = self.workload.nature_of(lease.job);
        let is_erratic = nature == Nature::Erratic;
        let fails = nature == Nature::Fails || is_erratic && self.one_in(3);
        let dies = nature == Nature::Dies || is_erratic && self.one_in(2);

        let mut evidence = SAMPLES[usize::from(fails)].clone();
        if let (Evidence::Passed(log), Nature::Leaks) = (&mut evidence, nature) {
            log.hash = Digest::of(self.hosts[worker].machine.as_bytes());
        }
        if let (Evidence::Passed(log), Nature::PassesAtLength) = (&mut evidence, nature) {
            lengthen(log);
        }
        let trace = Trace::new(lease.build, lease.run.clone(), evidence);
        let log_hash = trace.log().expect("a pass or a failure has a log").hash;
        let alarm = (fails && lease.audited.is_none())
            .then(|| FailureAlarm { check: Some("a check".into()), log_hash });
        let result = match &lease.audited {
            _ if dies => JobResult::unfinished("the run died", true),
            // An early audit that has failed gives up. It has a verdict only if it diverges, for which the other runs stand.
            None if fails && lease.job.is_audit() && lease.job.run.is_multiple_of(2) => {
                JobResult::Later(Default::default())
            }
            // In every second run, a failure looks like a known one.
            None if fails && lease.may_wait && lease.job.run.is_multiple_of(2) => {
                self.reach("a run was handed back");
                JobResult::Later(seedbed_format::protocol::Usage { cpu: time, ..Default::default() })
            }
            None => {
                let (mut verdict, file) = trace.verdict();
                verdict.cpu = time;
                JobResult::verdict(verdict, file)
            }
            Some(AuditStage::Trace(saved)) => match Trace::decode(saved).unwrap().log() {
                Some(log) if log.hash == log_hash => JobResult::matched(),
                Some(_) => JobResult::Disputed(dispute_after(0)),
                None => panic!("a run without a log is audited"),
            },
            Some(AuditStage::Dispute(dispute)) => {
                self.reach("a dispute took a step");
                JobResult::Disputed(dispute_after(dispute.divergence.window.start + 1))
            }
        };
        (time, alarm, result)
    }
}

/// Adds checkpoints that do not compress, until they alone exceed what may travel with a verdict.
fn lengthen(log: &mut LogSummary) {
    let mut random = Rng::with_seed(0);
    let checkpoints = (1..).map(|events| Checkpoint { events, hash: random.u64(..).to_le_bytes() });
    log.checkpoints = checkpoints.take(INLINE_BYTES_MAX / size_of::<u64>() + 1).collect();
}

/// A dispute in which this many steps have been taken. Its window counts them.
fn dispute_after(steps: u64) -> Box<Dispute> {
    // Only a runner makes a `Dispute`, so these types mirror its encoding.
    #[derive(Serialize)]
    enum Step {
        HashBlocks,
        FindBlock { dissenters: Vec<Digest> },
        FindEntry,
    }
    #[derive(Serialize)]
    struct Encoded {
        divergence: Divergence,
        next: Option<Step>,
    }
    let Evidence::Diverged(sample) = &SAMPLES[2] else { unreachable!("the third sample is a divergence") };
    let divergence = Divergence { window: steps..u64::MAX, ..Divergence::clone(sample) };
    let next = [Step::HashBlocks, Step::FindBlock { dissenters: vec![] }, Step::FindEntry]
        .into_iter()
        .nth(steps as usize);
    tagged::decode(&tagged::encode(&Encoded { divergence, next })).unwrap()
}
