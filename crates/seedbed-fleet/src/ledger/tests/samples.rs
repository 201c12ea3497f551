//! Data directories that earlier releases wrote still open whole.
//!
//! A sample holds one history twice: once only as rows of the state, and once only as commands in the log.
//! Neighbouring fields have different values, so that exchanging two shows. A change that breaks a sample
//! breaks every user's data; `docs/internals/formats.md` says what to do instead.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use openraft::EntryPayload;
use seedbed_format::{Coverage, Digest, Plan, Seeds, Series, Strategy, Trace, Verdict};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio_util::task::TaskTracker;

use super::cluster::{Cluster, identity};
use super::submit;
use crate::builds::Pack;
use crate::ledger::raft_types::{Ballot, LogId, Proposal, RaftEntry, Vote, founding_entry};
use crate::ledger::store::Store;
use crate::ledger::stored::{FORMAT, Storable};
use crate::ledger::*;

const IN_STATE: SweepId = SweepId(0x10);
const IN_LOG: SweepId = SweepId(0x20);
const LAST_WRITE: Position = Position { index: 2, incarnation: 77 };
const EXECUTABLE: &[u8] = b"a stand-in for an executable";
const RUNS: u64 = 27;
/// This run's artifact is stored as a file, and all others beside their verdicts.
const RUN_WITH_FILE: u64 = 6;

const PASS: &[u8] = include_bytes!("../../../../seedbed-format/tests/samples/pass.seedbed");
const FAIL: &[u8] = include_bytes!("../../../../seedbed-format/tests/samples/fail.seedbed");
const DIVERGED: &[u8] = include_bytes!("../../../../seedbed-format/tests/samples/diverged.seedbed");
const INCONCLUSIVE: &[u8] = include_bytes!("../../../../seedbed-format/tests/samples/inconclusive.seedbed");

#[tokio::test(flavor = "multi_thread")]
async fn the_sample_of_every_format_opens_whole() {
    for format in 1..=FORMAT {
        let cluster = Cluster::new(1).await;
        cluster.stop(1).await;
        cluster.empty_disk(1);
        fs::create_dir(cluster.data(1)).unwrap();
        tar(&sample(format), &cluster.data(1), &["--extract"]);

        // Opening checks every row and entry against its checksum, and leading applies the log.
        cluster.start(1);
        let ended_opening = |phase: &LedgerPhase| {
            matches!(
                phase,
                LedgerPhase::Leading { .. } | LedgerPhase::DiskFailed { .. } | LedgerPhase::Stopped(_)
            )
        };
        let phase = cluster.until(1, ended_opening).await;
        assert!(matches!(phase, LedgerPhase::Leading { .. }), "format {format}: {phase}");

        let read_back = |view: &LedgerView| {
            assert_eq!(view.sweeps().unwrap().len(), 4);
            for id in [IN_STATE, IN_LOG] {
                assert_holds_history(view, id).unwrap();
            }
            Ok(())
        };
        cluster.ledger(1).read(LAST_WRITE, read_back).await.expect("the sample reads back");
        cluster.stop(1).await;
    }
}

#[test]
#[ignore = "writes a file to check in; only for a new format"]
fn write_sample() {
    assert!(!sample(FORMAT).exists(), "format {FORMAT} has its sample, which is never replaced");
    let data = TempDir::new().unwrap();
    let identity = identity("test", 1);
    Ledger::init(data.path(), &identity).unwrap();
    let store = Store::open(data.path(), &identity, TaskTracker::new(), watch::Sender::default()).unwrap();

    let entries = [(1, IN_STATE), (LAST_WRITE.index, IN_LOG)].map(|(index, id)| RaftEntry {
        log_id: LogId::new(Ballot { term: 3, node_id: 1 }, index),
        payload: EntryPayload::Normal(Proposal {
            incarnation: LAST_WRITE.incarnation,
            commands: history(id).encode(),
        }),
    });
    store.log.save_vote(Vote::new_committed(3, 1)).unwrap();
    store.log.append(&entries).unwrap();
    let answers = store.state().apply(&[founding_entry(1), entries[0].clone()]).unwrap();
    assert!(answers.iter().flatten().all(Result::is_ok), "{answers:?}");
    // The state is then in tables and the log in a journal, so the sample has both kinds of file.
    store.state().compact_all().unwrap();
    store.log.purge(entries[0].log_id).unwrap();
    drop(store);

    let anonymous =
        ["--create", "--sparse", "--owner=0", "--group=0", "--numeric-owner", "--mtime=@0", "ledger"];
    tar(&sample(FORMAT), data.path(), &anonymous);
}

fn sample(format: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/samples/data-{format}.tar.gz"))
}

pub fn tar(archive: &Path, directory: &Path, arguments: &[&str]) {
    let mut tar = std::process::Command::new("tar");
    tar.arg("-zf").arg(archive).arg("-C").arg(directory).args(arguments);
    assert!(tar.status().unwrap().success(), "{tar:?}");
}

/// Finishes sweep `id`, cancels the next and deletes the one after. It has every kind of command.
fn history(id: SweepId) -> Vec<Command> {
    let build = Bytes::from(Pack::new(EXECUTABLE).unwrap().bytes());
    let spec = spec(Digest::of(&build));
    let mut commands: Vec<_> = Command::upload(build).chain(Command::upload(FAIL.into())).collect();
    commands.push(Command::Submit { sweep: id, spec: spec.clone(), plan: plan() });
    commands.extend(unfinished().into_iter().map(|attempt| Command::Unfinished { sweep: id, attempt }));
    commands.extend((0..RUNS).map(|run| Command::Save {
        sweep: id,
        run,
        verdict: verdict(run).into(),
        worker: format!("worker {run}"),
        trace: (run != RUN_WITH_FILE).then(|| trace(run).into()),
    }));
    commands.extend((0..RUNS).filter_map(audit).map(|audit| Command::Audit { sweep: id, audit }));

    let [cancelled, deleted] = [1, 2].map(|offset| SweepId(id.0 + offset));
    let (elapsed, keep_for) = (Duration::from_secs(60), Duration::from_secs(3600));
    commands.extend([
        submit(cancelled, spec.clone(), 1),
        Command::Cancel(cancelled),
        submit(deleted, spec, 1),
        Command::CollectGarbage { elapsed, keep_for, keep_sweeps: 100 },
        Command::Delete(deleted),
    ]);
    commands
}

fn assert_holds_history(view: &LedgerView, id: SweepId) -> Result<(), QueryError> {
    let sweep = view.sweep(id)?;
    let totals = SweepTotals {
        not_started: 0,
        audit_cpu: Duration::ZERO,
        verdict_bytes: 0,
        planned: RUNS,
        pass: 6,
        fail: 4,
        diverged: 8,
        inconclusive: 9,
        unfinished_attempts: 7,
        audits_pending: 0,
        audit_matches: 5,
        audit_mismatches: 3,
        audits_abandoned: 2,
        trace_bytes: (0..RUNS).map(|run| trace(run).len() as u64).sum(),
    };
    assert_eq!((sweep.id, sweep.state, sweep.totals), (id, SweepState::Finished, totals));
    assert_eq!(sweep.spec, spec(sweep.spec.build_file));
    assert_eq!(Pack::parse(view.file(sweep.spec.build_file)?).unwrap().unpack().unwrap(), EXECUTABLE);
    assert_eq!((view.plan(id)?, view.pending(id)?), (plan(), Pending::default()));
    assert_eq!(view.unfinished(id, 0..RUNS, usize::MAX)?, unfinished());

    assert_eq!(view.verdicts(id, 0, usize::MAX)?.len() as u64, RUNS);
    for run in 0..RUNS {
        let (saved, expected) = (view.verdict(id, run)?.unwrap(), verdict(run));
        assert_eq!((saved.run, saved.worker), (run, format!("worker {run}")));
        assert_eq!(saved.unfinished_attempts, u32::from(run < 7));
        let PackedVerdict { outcome, log_hash, checksum, .. } = saved.verdict;
        assert_eq!((outcome, log_hash, checksum), (expected.outcome, expected.log_hash, expected.checksum));
        assert_eq!(saved.verdict.unpack()?, expected);
        assert_eq!(view.trace(id, run)?, trace(run));
        assert_eq!(view.audit(id, run)?, audit(run));
    }

    assert_eq!(view.sweep(SweepId(id.0 + 1))?.state, SweepState::Cancelled);
    assert!(matches!(view.sweep(SweepId(id.0 + 2)), Err(QueryError::Refused(Refusal::Deleted(_)))));
    Ok(())
}

fn spec(build_file: Digest) -> SweepSpec {
    SweepSpec {
        name: "sample.toml".into(),
        build: Digest::of(EXECUTABLE),
        build_file,
        audits_per_thousand: 1000,
        stop_after_failures: Some(99),
        wall_limit: Some(Duration::from_secs(90)),
        memory_limit: 1 << 30,
        submitted_at: 1_700_000_000,
        ..SweepSpec::default()
    }
}

fn plan() -> Plan {
    let settings = [("nodes", "50..91"), ("duration", "30s..2m"), ("fixed", "true")];
    let settings = settings.map(|(name, setting)| (name.into(), setting.parse().unwrap())).into();
    let seeds = Seeds::new(100..100 + RUNS).unwrap();
    Plan::new(vec![Series { scenario: "duplicate".into(), seeds, strategy: Strategy::Dense, settings }])
        .unwrap()
}

fn trace(run: u64) -> &'static [u8] {
    match run {
        0..6 => PASS,
        6..10 => FAIL,
        10..18 => DIVERGED,
        _ => INCONCLUSIVE,
    }
}

fn verdict(run: u64) -> Verdict {
    Verdict {
        checksum: Digest::of(trace(run)),
        cpu: Duration::from_millis(250),
        wall: Duration::ZERO,
        shards: 0,
        shrink_cpu: Duration::from_millis(1500),
        counted_memory: 0,
        continued: None,
        twin: None,
        memory: 40 << 20,
        coverage: Coverage {
            bytes: None,
            open_windows: Default::default(),
            search: None,
            unheard: Default::default(),
            measurements: Default::default(),
            faults: Default::default(),
            reached: [("a race".into(), 3)].into(),
            exercised: [("answered-once".into(), 8)].into(),
            sometimes: [("a retry".into(), true)].into(),
            waivable: Default::default(),
        },
        ..Trace::decode(trace(run)).unwrap().verdict().0
    }
}

fn unfinished() -> Vec<UnfinishedAttempt> {
    let attempt = |run| UnfinishedAttempt {
        run,
        id: 50 + run,
        worker: "slow".into(),
        reason: "hung".into(),
        uses_try: run < 3,
        by_audit: false,
        cpu: Duration::ZERO,
        of_twin: false,
        blames_sharing: false,
    };
    (0..7).map(attempt).collect()
}

fn audit(run: u64) -> Option<Audit> {
    let finding = match run {
        0..5 => AuditFinding::Match,
        5..8 => AuditFinding::Mismatch {
            log_hash: Digest::of(b"other"),
            difference: "event 3".into(),
            provisional: false,
        },
        8..10 => AuditFinding::Abandoned { reason: "no other worker".into() },
        _ => return None,
    };
    Some(Audit { run, worker: "auditor".into(), finding })
}
