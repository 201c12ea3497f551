//! What the released commands themselves stored still opens whole.
//!
//! Each sample is a lone coordinator's data after real workers ran real sweeps: finished, cancelled, deleted and open
//! ones, with every kind of verdict. Their builds are small programs that start the examples' builds. Beside each is
//! a text: its cluster's id, and then what that release's `sweeps` and `verdicts` said of it. None is ever replaced.

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use seedbed_format::{Digest, RunOutcome, Trace, Twin};
use tempfile::TempDir;

use super::cluster::soon;
use super::samples::tar;
use super::{save, submit, trace_of};
use crate::builds::Pack;
use crate::config::{self, ClientConfig, ClusterFiles, CoordinatorConfig, Layout, WorkerConfig};
use crate::ledger::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_of_each_release_opens_whole_and_its_open_sweeps_go_on() {
    for name in ["released-2", "released-1-then-2", "released-3", "released-4", "released-5", "released-6"] {
        let directory = TempDir::new().unwrap();
        let text = fs::read_to_string(sample(&format!("{name}.txt"))).unwrap();
        let (cluster, expected) = text.split_once('\n').unwrap();
        let files = config::init(directory.path(), &lone()).unwrap();
        let (mut config, _) = CoordinatorConfig::load(&files.coordinator(1)).unwrap();
        fs::remove_file(config.data.join("founder")).unwrap();
        tar(&sample(&format!("{name}.tar.gz")), &config.data, &["--extract"]);
        config.cluster.id = cluster.into();

        // The second start reads what the first has written beside the old rows.
        for is_last in [false, true] {
            let ledger = lead(&config, &files.coordinator(1)).await;
            assert_eq!(ledger.read(Position::default(), describe).await.unwrap().0, expected, "{name}");
            if is_last {
                finish_open_sweeps(&ledger).await;
            }
            ledger.shut_down().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_released_backup_restores_whole() {
    for name in ["released-2", "released-3", "released-4", "released-5", "released-6"] {
        let directory = TempDir::new().unwrap();
        let text = fs::read_to_string(sample(&format!("{name}.txt"))).unwrap();
        let expected = text.split_once('\n').unwrap().1.replace(" open ", " paused ");

        let restored =
            restore(&sample(&format!("{name}.backup")), directory.path(), &lone(), &Default::default());
        let file = restored.unwrap().files.coordinator(1);

        let ledger = lead(&CoordinatorConfig::load(&file).unwrap().0, &file).await;
        assert_eq!(ledger.read(Position::default(), describe).await.unwrap().0, expected, "{name}");
        finish_open_sweeps(&ledger).await;
        ledger.shut_down().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinators_start_with_the_configuration_and_data_of_a_release() {
    for name in ["released-3", "released-4", "released-5", "released-6"] {
        let directory = TempDir::new().unwrap();
        let files = unpack_released_cluster(name, directory.path());
        WorkerConfig::load(&files.worker()).unwrap();
        ClientConfig::load(&files.client()).unwrap();
        config::issue(&files, config::Holder::Worker, &directory.path().join("issued.toml")).unwrap();

        let ledger =
            lead(&CoordinatorConfig::load(&files.coordinator(1)).unwrap().0, &files.coordinator(1)).await;

        let text = fs::read_to_string(sample(&format!("{name}.txt"))).unwrap();
        assert_eq!(
            ledger.read(Position::default(), describe).await.unwrap().0,
            text.split_once('\n').unwrap().1
        );
        ledger.shut_down().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_format_6_added_still_means_what_it_meant() {
    let [upgraded, restored] = [(); 2].map(|()| TempDir::new().unwrap());
    let restored_files = restore(&sample("released-6.backup"), restored.path(), &lone(), &Default::default());
    for files in [unpack_released_cluster("released-6", upgraded.path()), restored_files.unwrap().files] {
        let file = files.coordinator(1);
        let ledger = lead(&CoordinatorConfig::load(&file).unwrap().0, &file).await;
        let read = |view: &LedgerView| {
            assert_eq!(view.evicted()?, ["retired".to_owned()].into());
            let twins = view.sweeps()?.into_iter().find(|sweep| sweep.spec.against.is_some()).unwrap();
            assert_eq!(twins.spec.against.unwrap().against.accepted[0].reason, "it was meant");
            let saved = view.verdicts(twins.id, 0, usize::MAX)?;
            let verdicts = Vec::from_iter(saved.iter().map(|saved| saved.verdict.unpack().unwrap()));
            assert!(verdicts.iter().all(|it| !it.wall.is_zero() && it.counted_memory > 0));
            assert!(verdicts.iter().all(|it| it.coverage.bytes.is_some()));
            let differs =
                |twin: &Twin| matches!(twin, Twin::Compared(twins) if !twins.differences.is_empty());
            assert!(verdicts.iter().flat_map(|it| &it.twin).any(differs));
            assert!(verdicts.iter().any(|it| matches!(it.twin, Some(Twin::NotCompared(_)))));
            Ok(())
        };
        ledger.read(Position::default(), read).await.unwrap();
        ledger.shut_down().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_number_of_sweeps_expires_one_of_a_released_cluster_or_its_backup() {
    const SMALL_SWEEPS: u64 = 1100;
    let [upgraded, restored] = [(); 2].map(|()| TempDir::new().unwrap());
    let restored_files = restore(&sample("released-3.backup"), restored.path(), &lone(), &Default::default());
    for files in [unpack_released_cluster("released-3", upgraded.path()), restored_files.unwrap().files] {
        let file = files.coordinator(1);
        let ledger = lead(&CoordinatorConfig::load(&file).unwrap().0, &file).await;
        let (old, _) = ledger.read(Position::default(), |view| view.sweeps()).await.unwrap();

        let small = |id| [submit(SweepId(id), old[0].spec.clone(), 1), Command::Cancel(SweepId(id))];
        ledger.write((0..SMALL_SWEEPS).flat_map(small).collect()).await.unwrap();
        // A deletion brings on a collection of garbage, which moves the ledger's clock.
        let (mut changes, last) = (ledger.changes(), SweepId(SMALL_SWEEPS - 1));
        let clock = || async { ledger.read_local(|view| Ok(view.clock()?)).await.unwrap() };
        let before = clock().await;
        ledger.write(vec![Command::Delete(last)]).await.unwrap();
        while clock().await == before {
            soon("garbage collection", changes.changed()).await.unwrap();
        }

        let kept = ledger.read_local(|view| view.sweeps()).await.unwrap();
        assert_eq!((&kept[..old.len()], kept.len() as u64), (&old[..], old.len() as u64 + SMALL_SWEEPS - 1));
        ledger.shut_down().await;
    }
}

#[test]
fn a_restore_removes_what_a_killed_one_has_left_but_not_what_one_is_using() {
    let parent = TempDir::new().unwrap();
    let staged = ["new/", "", ""]
        .map(|place| place.to_owned() + &crate::abandoned::temporary_name(".seedbed-restore-"))
        .map(|it| parent.path().join(it));
    staged.iter().for_each(|it| fs::create_dir_all(it.join("coordinator-1")).unwrap());
    let in_use = fs::File::open(&staged[2]).unwrap();
    in_use.lock().unwrap();

    restore(&sample("released-4.backup"), &parent.path().join("new"), &lone(), &Default::default()).unwrap();

    assert_eq!(staged.map(|it| it.exists()), [false, false, true]);
}

/// The directory of a released cluster. Its keys were made for this sample, and have guarded nothing else.
fn unpack_released_cluster(name: &str, directory: &Path) -> ClusterFiles {
    let data = directory.join("coordinator-1");
    fs::create_dir(&data).unwrap();
    tar(&sample(&format!("{name}.tar.gz")), &data, &["--extract"]);
    tar(&sample(&format!("{name}-files.tar.gz")), directory, &["--extract"]);
    ClusterFiles(directory.into())
}

fn sample(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples").join(name)
}

fn lone() -> Layout {
    Layout { coordinators: vec!["127.0.0.1:0".into()] }
}

async fn lead(config: &CoordinatorConfig, file: &Path) -> Ledger {
    let CoordinatorConfig { cluster, data, ledger: settings, .. } = config.clone();
    let config = LedgerConfig { cluster: cluster.id, id: 1, data, settings };
    let ledger = Ledger::start(config, CoordinatorConfig::load(file).unwrap().1);
    let has_opened = |phase: &LedgerPhase| {
        matches!(
            phase,
            LedgerPhase::Leading { .. } | LedgerPhase::DiskFailed { .. } | LedgerPhase::Stopped(_)
        )
    };
    let phase = soon("the start", ledger.phase().wait_for(has_opened)).await.unwrap().clone();
    assert!(matches!(phase, LedgerPhase::Leading { .. }), "{phase}");
    ledger
}

/// Reads everything, and gives it in the form of the samples' texts.
fn describe(view: &LedgerView) -> Result<String, QueryError> {
    let mut text = String::new();
    for Sweep { id, spec, state, totals, .. } in view.sweeps()? {
        let (plan, state) = (view.plan(id)?, format!("{state:?}").to_lowercase());
        let mismatches = view.mismatches(id, usize::MAX)?.len();
        write!(text, "sweep {id} {state} planned={} mismatches={mismatches}", plan.len()).unwrap();
        if totals.not_started > 0 {
            write!(text, " not_started={}", totals.not_started).unwrap();
        }
        text.push('\n');
        for (build, file) in spec.builds() {
            assert_eq!(Digest::of(&Pack::parse(view.file(file)?).unwrap().unpack().unwrap()), build);
        }
        assert_eq!(view.unfinished(id, 0..plan.len(), usize::MAX)?.len() as u64, totals.unfinished_attempts);
        for (number, run) in (0..).map_while(|number| Some((number, plan.run(number)?))) {
            let Some(saved) = view.verdict(id, number)? else { continue };
            let (verdict, trace) = (saved.verdict.unpack()?, view.trace(id, number)?);
            assert_eq!(Trace::decode(&trace).unwrap().verdict().0.outcome, verdict.outcome);
            let log_hash = verdict.log_hash.map_or("-".into(), |hash| hash.to_string());
            write!(text, "{number} {} {} {} {log_hash} ", run.scenario, run.seed, verdict.outcome).unwrap();
            write!(text, "{} {} {}", Digest::of(&trace), verdict.nodes, verdict.datagrams).unwrap();
            for failure in &verdict.failures {
                write!(text, " {}/{}", failure.check, failure.group()).unwrap();
                if let Some(shrunk) = failure.shrunk {
                    write!(text, "/{}/{}", shrunk.nodes, shrunk.decisions).unwrap();
                }
            }
            text.push('\n');
        }
    }
    Ok(text)
}

async fn finish_open_sweeps(ledger: &Ledger) {
    let remaining = |view: &LedgerView| {
        let mut commands = Vec::new();
        for Sweep { id, .. } in view.sweeps()?.into_iter().filter(|sweep| sweep.ended_at.is_none()) {
            let Pending { runs, audits, .. } = view.pending(id)?;
            let runs = runs.into_iter().flatten();
            commands.push(Command::Resume(id));
            commands.extend(runs.map(|run| save(id, run, RunOutcome::Inconclusive, trace_of(run))));
            let audit = |run| Audit { run, worker: "auditor".into(), finding: AuditFinding::Match };
            commands.extend(audits.into_iter().map(|run| Command::Audit { sweep: id, audit: audit(run) }));
        }
        Ok(commands)
    };
    let (answers, _) = ledger.write(ledger.read_local(remaining).await.unwrap()).await.unwrap();
    assert!(answers.len() > 4 && answers.iter().all(Result::is_ok), "{answers:?}");
    assert!(ledger.read_local(remaining).await.unwrap().is_empty());
}
