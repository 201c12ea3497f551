//! A real worker process, running the canaries for a leader that the test plays.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, kill_process_group, pidfd_open};
use seedbed_fleet::builds::{BuildSource, Pack, serve_pack};
use seedbed_fleet::config::{self, ClusterFiles, CoordinatorConfig, Holder, Layout, WorkerConfig};
use seedbed_fleet::ledger::{AuditFinding, SweepId};
use seedbed_fleet::local::{ClusterSize, LocalCluster};
use seedbed_fleet::protocol::work::{
    Alarm, AuditStage, FromWorker, Job, JobReport, JobResult, Lease, ToWorker,
};
use seedbed_fleet::wire::{Connection, Endpoint, LeaderStatus, Service, WireError};
use seedbed_format::{Digest, Evidence, RunOutcome, Seeds, Series, Trace};
use seedbed_runner::{Build, Options, Runner, Target};
use tokio::process::{Child, Command};
use tokio::sync::mpsc;

/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(120);

static BUILD: LazyLock<Build> = LazyLock::new(|| Target::package("canaries").compile().unwrap());
static CANARIES: LazyLock<Arc<Pack>> =
    LazyLock::new(|| Pack::new(&fs::read(BUILD.path()).unwrap()).unwrap().into());

fn job(run: u64) -> Job {
    Job::run(SweepId(1), run)
}

/// A lease for one canary. `map-order` passes, `spin` never ends and `memory` never stops allocating.
fn canary(run: u64, case: &str) -> Lease {
    let mut canary = Series::new("canary", Seeds::only(run)).run(run);
    canary.parameters.insert("case".into(), case.into());
    Lease {
        against: None,
        is_twins_last_try: false,
        job: job(run),
        build: CANARIES.manifest().digest,
        build_file: Digest::of(b"the pack"),
        run: canary,
        wall_limit: Some(10 * PATIENCE),
        memory_limit: 64 << 20,
        memory: 1,
        audited: None,
        at_once: false,
        shards: 0,
        proves: false,
        known: Default::default(),
        ranges: Default::default(),
        may_wait: false,
        earlier_cpu: Duration::ZERO,
    }
}

/// A worker with one slot, and the three coordinators that it calls.
struct Fleet {
    directory: tempfile::TempDir,
    /// Each coordinator's sessions with the worker.
    calls: Vec<mpsc::UnboundedReceiver<Connection>>,
    coordinators: Vec<Endpoint>,
    term: u64,
    worker: Child,
}

impl Fleet {
    fn new() -> Self {
        let pack = CANARIES.clone();
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        // Under a root worker, builds then cannot reach their own path.
        fs::set_permissions(&directory, fs::Permissions::from_mode(0o700)).unwrap();
        let files =
            config::init(directory.path(), &Layout { coordinators: vec!["127.0.0.1:0".into(); 3] }).unwrap();
        let mut worker_config = fs::read_to_string(files.worker()).unwrap();
        let (mut calls, mut coordinators) = (Vec::new(), Vec::new());
        for id in 1..=3 {
            let (config, endpoint) = CoordinatorConfig::load(&files.coordinator(id)).unwrap();
            let mut listener = endpoint.listen(config.listen).unwrap();
            worker_config =
                worker_config.replacen("\"127.0.0.1:0\",", &format!("\"{}\",", listener.address()), 1);
            let ((call, called), pack) = (mpsc::unbounded_channel(), pack.clone());
            calls.push(called);
            coordinators.push(endpoint);
            tokio::spawn(async move {
                loop {
                    let (caller, pack) = (listener.accept().await, pack.clone());
                    match caller.service {
                        Service::Builds => {
                            drop(tokio::spawn(serve_pack(caller.connection, async |_| Some(pack))))
                        }
                        _ => drop(call.send(caller.connection)),
                    }
                }
            });
        }
        fs::write(files.worker(), worker_config).unwrap();
        let worker = Self::worker_command(&files.worker()).spawn().unwrap();
        Self { directory, calls, coordinators, term: 0, worker }
    }

    fn worker_command(file: &Path) -> Command {
        let mut worker = Command::new(env!("CARGO_BIN_EXE_seedbed"));
        worker.arg("worker").arg(file).arg("--slots=1").env("SEEDBED_LOG", "off");
        worker.process_group(0).kill_on_drop(true);
        worker
    }

    /// Kills the worker, and starts another on its disk.
    async fn restart_worker(&mut self) {
        self.worker.kill().await.unwrap();
        self.worker = Self::worker_command(&self.directory.path().join("worker.toml")).spawn().unwrap();
    }

    /// Kills the worker, and starts another in which this C code replaces libc's.
    async fn restart_worker_with(&mut self, code: &str) {
        let (library, file) =
            (compile(code, self.directory.path()).await, self.directory.path().join("worker.toml"));
        self.worker.kill().await.unwrap();
        self.worker = Self::worker_command(&file).env("LD_PRELOAD", library).spawn().unwrap();
    }

    /// Returns a path. While that exists, the file system of the new worker's builds hangs.
    async fn restart_worker_on_an_ill_disk(&mut self) -> PathBuf {
        let flag = self.directory.path().join("hangs");
        self.restart_worker_with(&builds_hang_while(&flag)).await;
        flag
    }

    fn pid(&self) -> Pid {
        Pid::from_raw(self.worker.id().unwrap() as i32).unwrap()
    }

    /// Lets the next coordinator win an election.
    async fn elect(&mut self) -> Leader {
        self.term += 1;
        loop {
            let call = tokio::time::timeout(PATIENCE, self.calls[self.term as usize % 3].recv());
            let mut connection = call.await.unwrap().unwrap();
            connection.receiver.limit_silence(PATIENCE);
            // The worker hangs up on a coordinator that has long been silent, and calls again.
            if connection.send(&LeaderStatus::Leading { term: self.term }).await.is_ok()
                && let Ok(FromWorker::Join(join)) = connection.recv().await
            {
                return Leader {
                    connection,
                    held: join.held,
                    port: join.port,
                    memory: join.memory,
                    reports: Vec::new(),
                    alarms: Vec::new(),
                    saves_alarms: false,
                    kept: None,
                    downloads: 0,
                };
            }
        }
    }

    fn cache(&self) -> PathBuf {
        self.directory.path().join("worker/builds")
    }
}

/// Makes a shared library of C code.
async fn compile(code: &str, directory: &Path) -> PathBuf {
    let [source, library] = ["hang.c", "hang.so"].map(|it| directory.join(it));
    fs::write(&source, code).unwrap();
    let compiled = Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status();
    assert!(compiled.await.unwrap().success());
    library
}

/// C code that makes each look-up among a worker's builds wait for as long as `flag` exists.
fn builds_hang_while(flag: &Path) -> String {
    format!(
        r#"#include <string.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int statx(int directory, const char *path, int flags, unsigned mask, void *out) {{
            while (path && strstr(path, "/builds/") && !access({flag:?}, F_OK)) usleep(20000);
            return syscall(SYS_statx, directory, path, flags, mask, out);
        }}"#
    )
}

/// The processes that `parent` has started.
fn children_of(parent: Pid) -> Vec<Pid> {
    let stats = fs::read_dir("/proc")
        .unwrap()
        .filter_map(|entry| fs::read_to_string(entry.ok()?.path().join("stat")).ok());
    let parent = parent.as_raw_nonzero().to_string();
    let is_child = |stat: &String| stat.rsplit(") ").next().unwrap().split(' ').nth(1) == Some(&parent);
    stats.filter(is_child).filter_map(|stat| Pid::from_raw(stat.split(' ').next()?.parse().ok()?)).collect()
}

struct Leader {
    connection: Connection,
    /// What the worker said that it held when it joined.
    held: Vec<Job>,
    /// Where it serves builds.
    port: u16,
    memory: u64,
    reports: Vec<JobReport>,
    alarms: Vec<Alarm>,
    /// Whether it confirms each alarm as it comes.
    saves_alarms: bool,
    /// What the worker said that it kept, if it is draining.
    kept: Option<Vec<Job>>,
    downloads: u32,
}

impl Leader {
    async fn tell(&mut self, message: ToWorker) {
        self.connection.send(&message).await.unwrap();
    }

    /// The next report. Meanwhile it sends heartbeats and answers questions about the build.
    async fn report(&mut self) -> JobReport {
        for _ in 0..PATIENCE.as_secs() {
            if !self.reports.is_empty() {
                break;
            }
            match tokio::time::timeout(Duration::from_secs(1), self.connection.recv())
                .await
                .map(Result::unwrap)
            {
                Ok(FromWorker::Reports(reports)) => self.reports = reports,
                Ok(FromWorker::WantBuild { build_file, last_source_failed }) => {
                    self.downloads += u32::from(!last_source_failed);
                    let (manifest, source) = (CANARIES.manifest().clone(), BuildSource::Coordinator(1));
                    self.tell(ToWorker::BuildSource { build_file, manifest, source }).await;
                }
                Ok(FromWorker::Alarm(alarm)) => {
                    if self.saves_alarms {
                        self.tell(ToWorker::AlarmSaved(alarm.id)).await;
                    }
                    self.alarms.push(alarm);
                }
                Ok(FromWorker::Drain(kept)) => self.kept = Some(kept),
                Ok(FromWorker::Early(_) | FromWorker::Wish(..)) => {}
                Ok(FromWorker::Join(_)) => panic!("the worker joined twice"),
                Err(_) => self.connection.sender.beat().await.unwrap(),
            }
        }
        assert!(!self.reports.is_empty(), "no report came");
        self.reports.remove(0)
    }

    /// Waits for the worker to end its session without a word.
    async fn see_worker_leave(mut self) {
        for _ in 0..PATIENCE.as_secs() {
            match tokio::time::timeout(Duration::from_secs(1), self.connection.recv::<FromWorker>()).await {
                Ok(heard) => return assert!(heard.is_err(), "{heard:?}"),
                Err(_) => _ = self.connection.sender.beat().await,
            }
        }
        panic!("the worker stays")
    }

    /// Leases one job, and confirms its result.
    async fn have_done(&mut self, lease: Lease) -> JobResult {
        self.tell(ToWorker::Leases(vec![lease.clone()])).await;
        let report = self.report().await;
        assert_eq!(report.job, lease.job);
        self.tell(ToWorker::Confirmed(vec![lease.job])).await;
        report.result
    }
}

/// The trace of a result that must be a pass.
#[track_caller]
fn passed(result: JobResult) -> Trace {
    let JobResult::Verdict { verdict, trace, .. } = result else { panic!("not a verdict: {result:?}") };
    assert_eq!((verdict.outcome, verdict.checksum), (RunOutcome::Pass, Digest::of(&trace)));
    Trace::decode(&trace).unwrap()
}

/// The reason of a result that must be unfinished, and whether it uses a try.
#[track_caller]
fn unfinished(result: JobResult) -> (String, bool) {
    let JobResult::Unfinished { reason, uses_try, .. } = result else { panic!("not unfinished: {result:?}") };
    (reason, uses_try)
}

#[tokio::test]
async fn the_successor_of_a_paused_leader_gets_what_was_not_confirmed() {
    let mut fleet = Fleet::new();
    let mut paused = fleet.elect().await;
    passed(paused.have_done(canary(0, "map-order")).await);
    paused
        .tell(ToWorker::Leases(vec![canary(1, "map-order"), canary(2, "spin"), canary(3, "map-order")]))
        .await;
    let unconfirmed = passed(paused.report().await.result);

    let mut successor = fleet.elect().await;
    assert_eq!(successor.held, [job(1), job(2), job(3)]);
    assert_eq!(passed(successor.report().await.result), unconfirmed);
}

#[tokio::test]
async fn sigterm_lets_the_running_job_finish_and_gives_back_the_queued_one() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    let running = Lease { wall_limit: Some(Duration::from_secs(3)), ..canary(1, "spin") };
    let first = Lease { wall_limit: running.wall_limit, ..canary(0, "map-order") };
    leader.tell(ToWorker::Leases(vec![first, running, canary(2, "spin")])).await;
    passed(leader.report().await.result);

    // The build must be executing the run. Its start would hide what it does with signals.
    let is_executing = || children_of(fleet.pid()).into_iter().any(|build| !children_of(build).is_empty());
    let began = std::time::Instant::now();
    while !is_executing() && began.elapsed() < Duration::from_secs(2) {}
    // As `kill %1` or a service manager would send it.
    kill_process_group(fleet.pid(), Signal::TERM).unwrap();

    assert!(unfinished(leader.report().await.result).0.contains("still running"));
    assert_eq!(leader.kept, Some(vec![job(0), job(1)]));
    leader.tell(ToWorker::Confirmed(vec![job(0), job(1)])).await;
    assert!(tokio::time::timeout(PATIENCE, fleet.worker.wait()).await.unwrap().unwrap().success());
}

#[tokio::test]
async fn cancelled_jobs_free_the_slot_and_are_never_reported() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    leader.tell(ToWorker::Leases(vec![canary(0, "map-order"), canary(1, "spin"), canary(2, "spin")])).await;
    passed(leader.report().await.result);
    leader.tell(ToWorker::Cancel(vec![job(1), job(2)])).await;
    passed(leader.have_done(canary(3, "map-order")).await);
}

#[tokio::test]
async fn a_run_that_exceeds_a_limit_uses_a_try_and_the_slot_carries_on() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    let (reason, uses_try) = unfinished(leader.have_done(canary(0, "memory")).await);
    assert!(uses_try && reason.contains("more than 64 MiB"), "{reason}");

    let impatient = Lease { wall_limit: Some(Duration::from_millis(100)), ..canary(1, "spin") };
    let (reason, uses_try) = unfinished(leader.have_done(impatient).await);
    assert!(uses_try && reason.contains("still running"), "{reason}");

    passed(leader.have_done(canary(2, "map-order")).await);
    assert_eq!(leader.downloads, 1);
}

#[tokio::test]
async fn an_audit_tells_a_true_trace_from_a_false_one() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    let mut trace = passed(leader.have_done(canary(0, "map-order")).await);
    let audit = |trace: &Trace| Lease {
        job: Job::audit(SweepId(1), 0),
        audited: Some(AuditStage::Trace(trace.encode().into())),
        ..canary(0, "map-order")
    };
    assert!(matches!(leader.have_done(audit(&trace)).await, JobResult::Audited(AuditFinding::Match, _)));

    let Evidence::Passed(log) = &mut trace.evidence else { unreachable!() };
    let true_hash = std::mem::take(&mut log.hash);
    let result = leader.have_done(audit(&trace)).await;
    assert!(
        matches!(result, JobResult::Disputed(dispute) if dispute.divergence.second.log.hash == true_hash)
    );
}

#[tokio::test]
async fn an_early_audit_tells_its_log_before_it_repeats_the_run_without_sharing() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    let early = Lease { job: Job::audit(SweepId(1), 0), proves: true, ..canary(0, "map-order") };
    let trace = passed(leader.have_done(early).await);
    let told = Vec::from_iter(leader.alarms.iter().map(|alarm| (alarm.is_note, alarm.seen.log_hash)));
    assert_eq!(told, [(true, trace.log().unwrap().hash)]);
}

#[tokio::test]
async fn an_early_audit_that_fails_raises_the_alarm_and_shrinks_nothing() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    let result = leader.have_done(Lease { job: Job::audit(SweepId(1), 0), ..canary(0, "abort") }).await;
    assert!(matches!(result, JobResult::Later(_)), "{result:?}");
    assert!(leader.alarms[0].seen.check.is_some() && !leader.alarms[0].is_note);
}

fn with_twin(lease: Lease) -> Lease {
    Lease { against: Some((lease.build, lease.build_file)), ..lease }
}

#[tokio::test]
async fn a_verdict_is_noted_before_its_twin_whose_cost_is_reported() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    for (run, case) in (0..).zip(["map-order", "abort"]) {
        let result = leader.have_done(with_twin(canary(run, case))).await;
        let JobResult::Verdict { verdict, twin_usage, .. } = result else { panic!("{result:?}") };
        let note = leader.alarms.pop().unwrap();
        assert_eq!(Some(Alarm { id: note.id, ..Alarm::of_verdict(job(run), &verdict).unwrap() }), Some(note));
        assert!(twin_usage.cpu >= verdict.twin.unwrap().cpu() && twin_usage.peak_memory > 0);
    }
}

#[tokio::test]
async fn a_disk_emptied_under_a_worker_costs_a_download_and_no_try() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    passed(leader.have_done(canary(0, "map-order")).await);
    fs::remove_dir_all(fleet.cache()).unwrap();

    // Other limits make the slot start the build again.
    let lease = Lease { wall_limit: Some(PATIENCE), ..canary(1, "map-order") };
    let (reason, uses_try) = unfinished(leader.have_done(lease.clone()).await);
    assert!(!uses_try, "{reason}");
    passed(leader.have_done(lease).await);
    assert_eq!(leader.downloads, 2);
}

#[tokio::test]
async fn a_failure_raises_the_alarm_and_a_pass_does_not() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    leader.have_done(canary(0, "abort")).await;
    passed(leader.have_done(canary(1, "map-order")).await);
    assert_eq!(Vec::from_iter(leader.alarms.iter().map(|alarm| alarm.job)), [job(0)]);
}

#[tokio::test]
async fn a_worker_that_cannot_store_the_build_uses_no_try() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    fs::remove_dir(fleet.cache()).unwrap();
    fs::write(fleet.cache(), "not a directory").unwrap();
    let (reason, uses_try) = unfinished(leader.have_done(canary(0, "map-order")).await);
    assert!(!uses_try && reason.starts_with("cannot obtain build"), "{reason}");
}

#[tokio::test]
async fn the_sandbox_changes_no_byte_of_a_trace_or_an_artifact() {
    let mut unconfined =
        Runner::start(&BUILD, Options { wall_limit: Some(10 * PATIENCE), ..Options::default() }).unwrap();
    let cases = ["heap-address", "os-random", "wall-clock", "thread", "real-socket", "real-file", "abort"];
    // These come first, since the leader is silent meanwhile and a worker would hang up on it.
    let traces = Vec::from_iter(
        (0..).zip(cases).map(|(run, case)| unconfined.try_run(&canary(run, case).run).unwrap().trace),
    );
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    for ((run, case), expected) in (0..).zip(cases).zip(traces) {
        let lease = canary(run, case);
        match leader.have_done(lease).await {
            JobResult::Verdict { trace, .. } => {
                assert_eq!(Trace::decode(&trace).unwrap(), expected, "{case}")
            }
            other => panic!("{case}: {other:?}"),
        }
    }
}

#[tokio::test]
async fn an_alarm_outlives_its_worker_until_it_is_confirmed() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    leader.have_done(canary(0, "abort")).await;
    fleet.restart_worker().await;

    let mut successor = fleet.elect().await;
    passed(successor.have_done(canary(1, "map-order")).await);
    assert_eq!(successor.alarms, leader.alarms);

    successor.tell(ToWorker::AlarmSaved(leader.alarms[0].id)).await;
    // This report shows that the worker has read the confirmation. It stays unconfirmed itself, so it comes again.
    successor.tell(ToWorker::Leases(vec![canary(2, "map-order")])).await;
    passed(successor.report().await.result);
    let mut last = fleet.elect().await;
    assert_eq!(last.report().await.job, job(2));
    passed(last.have_done(canary(3, "map-order")).await);
    assert_eq!(last.alarms, []);
}

#[tokio::test]
async fn a_hung_disk_holds_up_no_slot_whose_alarm_the_leader_has_saved() {
    let mut fleet = Fleet::new();
    fleet.restart_worker_with("#include <unistd.h>\nint fsync(int file) { for (;;) pause(); }").await;
    let mut leader = Leader { saves_alarms: true, ..fleet.elect().await };

    for run in 0..2 {
        assert!(matches!(leader.have_done(canary(run, "abort")).await, JobResult::Verdict { .. }));
    }

    assert_eq!(leader.alarms.len(), 2);
}

#[tokio::test]
async fn a_build_that_was_killed_while_idle_costs_the_next_run_nothing() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    leader.have_done(canary(0, "abort")).await;
    let builds = children_of(fleet.pid());
    assert!(!builds.is_empty());
    for build in builds {
        let process = pidfd_open(build, PidfdFlags::empty()).unwrap();
        kill_process(build, Signal::KILL).unwrap();
        poll(&mut [PollFd::new(&process, PollFlags::IN)], None).unwrap();
    }
    assert!(matches!(leader.have_done(canary(1, "abort")).await, JobResult::Verdict { .. }));
}

#[tokio::test]
async fn a_cached_build_that_cannot_be_executed_costs_a_download_and_no_try() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    passed(leader.have_done(canary(0, "map-order")).await);
    for build in fs::read_dir(fleet.cache()).unwrap() {
        fs::set_permissions(build.unwrap().path(), fs::Permissions::from_mode(0o444)).unwrap();
    }

    // Other limits make the slot start the build again.
    let lease = Lease { wall_limit: Some(PATIENCE), ..canary(1, "map-order") };
    let (reason, uses_try) = unfinished(leader.have_done(lease.clone()).await);
    assert!(!uses_try, "{reason}");
    passed(leader.have_done(lease).await);
}

#[tokio::test]
async fn a_last_good_build_that_does_not_start_costs_a_download_and_spoils_no_twin() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    passed(leader.have_done(canary(0, "map-order")).await);
    // The slot's build is still running, so only the twin has to start it.
    for build in fs::read_dir(fleet.cache()).unwrap() {
        fs::set_permissions(build.unwrap().path(), fs::Permissions::from_mode(0o444)).unwrap();
    }
    let lease = with_twin(canary(1, "map-order"));

    let (reason, uses_try) = unfinished(leader.have_done(lease.clone()).await);

    assert!(!uses_try && leader.alarms[0].is_note, "{reason}");
    let JobResult::Verdict { verdict, .. } = leader.have_done(lease).await else { panic!("no verdict") };
    assert!(matches!(verdict.twin, Some(seedbed_format::Twin::Compared(_))), "{:?}", verdict.twin);
}

#[tokio::test]
async fn a_worker_passes_no_build_to_one_whose_key_is_revoked() {
    let mut fleet = Fleet::new();
    let file = fleet.directory.path().join("leaked.toml");
    let key = config::issue(&ClusterFiles(fleet.directory.path().into()), Holder::Worker, &file).unwrap();
    let leaked = WorkerConfig::load(&file).unwrap().1;
    let mut leader = fleet.elect().await;
    let address = ([127, 0, 0, 1], leader.port).into();
    leaked.connect_worker(address).await.unwrap();

    leader.tell(ToWorker::Revoked(vec![key])).await;
    passed(leader.have_done(canary(0, "map-order")).await);

    assert!(matches!(leaked.connect_worker(address).await, Err(WireError::Revoked(_))));
}

#[tokio::test]
async fn a_worker_plans_within_the_limit_of_its_own_cgroup() {
    let cgroups = fs::read_to_string("/proc/self/cgroup").unwrap();
    let own = |controller| cgroups.lines().find_map(|line| Some(line.split_once(controller)?.1));
    let first = own(":memory:").map(|own| format!("/sys/fs/cgroup/memory{own}/memory.limit_in_bytes"));
    let limit = first.or(own("0::").map(|own| format!("/sys/fs/cgroup{own}/memory.max"))).unwrap_or_default();
    let mut fleet = Fleet::new();
    fleet.worker.kill().await.unwrap();
    fs::write(fleet.directory.path().join("limit"), format!("{}\n", 1 << 30)).unwrap();
    // The limit is a file that only this process sees.
    let limited = || {
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", r#"mount --bind limit "$0" && exec "$@""#, &limit]);
        command.current_dir(&fleet.directory).env("SEEDBED_LOG", "off").kill_on_drop(true);
        command
    };
    if !limited().arg("true").output().await.is_ok_and(|it| it.status.success()) {
        return eprintln!("left out, since this process has no cgroup or may not mount");
    }

    let _worker = limited().args([env!("CARGO_BIN_EXE_seedbed"), "worker", "worker.toml"]).spawn().unwrap();

    assert!(fleet.elect().await.memory <= 768 << 20);
}

#[tokio::test]
async fn ctrl_c_does_not_reach_a_run() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    passed(leader.have_done(canary(0, "map-order")).await);
    let builds = children_of(fleet.pid());
    assert!(!builds.is_empty());

    // Sent to the whole group, it would race with the worker's own exit.
    builds.iter().for_each(|&build| kill_process(build, Signal::INT).unwrap());

    passed(leader.have_done(canary(1, "map-order")).await);
    assert_eq!(children_of(fleet.pid()), builds);
}

#[tokio::test]
async fn a_drain_ends_once_the_cluster_refuses_the_worker() {
    let mut fleet = Fleet::new();
    let mut leader = fleet.elect().await;
    leader.tell(ToWorker::Leases(vec![canary(0, "map-order")])).await;
    passed(leader.report().await.result);
    let files = ClusterFiles(fleet.directory.path().into());
    config::revoke(&files, files.worker().to_str().unwrap()).unwrap();
    // The coordinators here are only listeners, so the test ends their sessions.
    for endpoint in &fleet.coordinators {
        let (config, _) = CoordinatorConfig::load(&files.coordinator(1)).unwrap();
        endpoint.reloader().reload(&config.cluster).unwrap();
    }
    drop(leader);

    kill_process(fleet.pid(), Signal::TERM).unwrap();

    assert_eq!(tokio::time::timeout(PATIENCE, fleet.worker.wait()).await.unwrap().unwrap().code(), Some(1));
}

#[tokio::test]
async fn a_worker_whose_file_system_hangs_stays_away_until_it_answers_and_can_be_stopped() {
    let mut fleet = Fleet::new();
    let flag = fleet.restart_worker_on_an_ill_disk().await;
    let hang_with = async |mut leader: Leader, run| {
        fs::write(&flag, "").unwrap();
        // Other limits make the slot start the build again.
        leader
            .tell(ToWorker::Leases(vec![Lease {
                memory_limit: (64 + run) << 20,
                ..canary(run, "map-order")
            }]))
            .await;
        // Had this come first, a worker whose last look-up was still ending could have left without the lease.
        leader.tell(ToWorker::Confirmed(vec![job(run - 1)])).await;
        leader.see_worker_leave().await
    };
    let mut leader = fleet.elect().await;
    passed(leader.have_done(canary(0, "map-order")).await);
    hang_with(leader, 1).await;

    fs::remove_file(&flag).unwrap();
    let mut leader = fleet.elect().await;
    assert_eq!(leader.held, [job(1)]);
    passed(leader.report().await.result);

    hang_with(leader, 2).await;
    kill_process(fleet.pid(), Signal::TERM).unwrap();
    assert_eq!(tokio::time::timeout(PATIENCE, fleet.worker.wait()).await.unwrap().unwrap().code(), Some(1));
}

#[tokio::test]
async fn an_attempt_that_reaches_its_limit_while_the_file_system_hangs_uses_no_try() {
    let mut fleet = Fleet::new();
    let flag = fleet.restart_worker_on_an_ill_disk().await;
    let hasty = |run, case| Lease { wall_limit: Some(Duration::from_secs(2)), ..canary(run, case) };
    let mut leader = fleet.elect().await;
    passed(leader.have_done(hasty(0, "map-order")).await);

    fs::write(&flag, "").unwrap();
    leader.tell(ToWorker::Leases(vec![hasty(1, "spin")])).await;
    leader.see_worker_leave().await;
    fs::remove_file(&flag).unwrap();

    let mut leader = fleet.elect().await;
    let (reason, uses_try) = unfinished(leader.report().await.result);
    assert!(!uses_try && reason.contains("file system hung"), "{reason}");
    leader.tell(ToWorker::Confirmed(vec![job(1)])).await;
    assert!(unfinished(leader.have_done(hasty(1, "spin")).await).1);
}

#[tokio::test]
async fn an_audited_sweep_passes_within_a_minute_though_one_of_two_workers_file_systems_hangs() {
    let (status, summary) = sweep_beside_a_hung_worker(&["sh", "-c", r#"exec "$@""#], 60).await;
    assert!(status == Some(0) && summary["audits"] == 40, "{summary}");
}

/// The audits first wait 65 s for that machine. Left to themselves they would take twice the wall limit, or 180 s.
#[tokio::test]
async fn a_sweep_ends_and_is_not_green_if_the_only_other_machines_file_system_hangs() {
    let unshare: &[_] =
        if rustix::process::geteuid().is_root() { &["unshare"] } else { &["unshare", "--map-root-user"] };
    let named = [unshare, &["--uts", "sh", "-c", r#"hostname "$0" && exec "$@""#]].concat();
    if !Command::new(named[0])
        .args(&named[1..])
        .args(["name", "true"])
        .status()
        .await
        .is_ok_and(|it| it.success())
    {
        return eprintln!("left out, since this user cannot give a worker a host name");
    }
    let (status, summary) = sweep_beside_a_hung_worker(&named, 60 + 65).await;
    assert!(status == Some(106) && summary["audits_abandoned"] == 40, "{summary}");
}

/// Has a real leader sweep 40 audited runs within so many `seconds`, and returns the exit status and the summary. Each
/// worker's command comes after `wrapper` and a name.
async fn sweep_beside_a_hung_worker(wrapper: &[&str], seconds: u64) -> (Option<i32>, serde_json::Value) {
    let seedbed = Path::new(env!("CARGO_BIN_EXE_seedbed"));
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let path = |name: &str| directory.path().join(name);
    let size = ClusterSize { coordinators: 1, workers: 0 };
    let mut cluster = LocalCluster::start(seedbed, &path("cluster"), &size).unwrap();
    cluster.ready().await.unwrap();
    let worker = |name: &str, library: &Path| {
        let mut worker = Command::new(wrapper[0]);
        worker.args(&wrapper[1..]).arg(name).arg(seedbed);
        worker.arg("worker").arg(cluster.files().worker()).args(["--slots=2", "--data"]).arg(path(name));
        worker.env("SEEDBED_LOG", "off").env("LD_PRELOAD", library).kill_on_drop(true).spawn().unwrap()
    };
    let sweep = async |seeds: u64| {
        let suite =
            format!("[[runs]]\nscenario = 'canary'\nseeds = '0..{seeds}'\nset = {{ case = 'map-order' }}");
        fs::write(path("suite.toml"), suite).unwrap();
        let mut sweep = Command::new(seedbed);
        sweep.args(["sweep", "suite.toml", "--audit=100", "--json", "--build"]).arg(BUILD.path());
        // Other limits make the slots start the build again.
        sweep.arg(format!("--memory-limit={}", 64 + seeds));
        sweep.arg("--cluster").arg(cluster.files().client()).current_dir(&directory).kill_on_drop(true);
        let said = tokio::time::timeout(Duration::from_secs(seconds), sweep.output()).await.unwrap().unwrap();
        let lines = String::from_utf8(said.stdout).unwrap();
        (
            said.status.code(),
            serde_json::from_str::<serde_json::Value>(lines.lines().last().unwrap()).unwrap(),
        )
    };
    let _ill = worker("ill", &compile(&builds_hang_while(&path("hangs")), directory.path()).await);
    assert_eq!(sweep(1).await.0, Some(0));
    let _sound = worker("sound", Path::new(""));
    fs::write(path("hangs"), "").unwrap();

    let (status, summary) = sweep(40).await;

    assert!(summary["pass"] == 40, "{summary}");
    assert!(summary["inconclusive_attempts"] != 0, "the ill worker held nothing up: {summary}");
    (status, summary)
}
