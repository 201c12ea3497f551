//! Coordinators come back with empty, old, damaged, full and foreign disks.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use seedbed_format::RunOutcome;
use tokio::signal::unix::{SignalKind, signal};

use super::cluster::{Cluster, files_under, identity, saved_runs, soon};
use super::{SWEEP, noise, pass, save};
use crate::ledger::*;

/// Only A and B hold some verdicts. Both stop, and B loses them. Plain Raft would now let B and C elect a
/// leader without those verdicts.
async fn a_bad_disk_waits_for_the_only_other_copy(spoil: fn(&Cluster, u64)) {
    let cluster = Cluster::new(3).await;
    let [_, b, _] = cluster.roles().await;
    cluster.back_up(b).await;
    let (a, c) = (b % 3 + 1, (b + 1) % 3 + 1);
    cluster.cut_off(&[c]);
    cluster.save(0..100).await;
    cluster.stop(a).await;
    cluster.stop(b).await;
    spoil(&cluster, b);

    cluster.cut_off(&[]);
    cluster.start(b);

    let waiting = LedgerPhase::Surveying { waiting_for: vec![a] };
    assert_eq!(cluster.until(b, |phase| *phase == waiting || phase.has_rejoined()).await, waiting);
    assert!(waiting.to_string().contains(&format!("waiting for coordinator {a}")));
    cluster.start(a);
    cluster.until(b, LedgerPhase::has_rejoined).await;
    // B must have caught up by itself, and not count on A to lead it.
    cluster.stop(a).await;
    cluster.assert_saved(c, 100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_waits_for_the_only_other_copy() {
    a_bad_disk_waits_for_the_only_other_copy(Cluster::empty_disk).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_waits_for_the_only_other_copy() {
    a_bad_disk_waits_for_the_only_other_copy(Cluster::roll_back).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_copy_is_enough_when_every_other_disk_is_old_or_empty() {
    for coordinators in [3, 5] {
        let cluster = Cluster::new(coordinators).await;
        for id in 2..coordinators {
            cluster.back_up(id).await;
        }
        cluster.save(0..100).await;
        cluster.assert_saved(1, 100).await;
        for id in cluster.ids() {
            cluster.stop(id).await;
        }
        (2..coordinators).for_each(|id| cluster.roll_back(id));
        cluster.empty_disk(coordinators);

        cluster.ids().for_each(|id| drop(cluster.start(id)));

        cluster.assert_saved(coordinators, 100).await;
    }
}

/// 1 hears from 3, which lags. 3 then catches up from 2, and 2 loses the verdicts before 1 hears from it.
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_moves_during_a_survey_is_found() {
    let cluster = Cluster::new(3).await;
    cluster.back_up(1).await;
    cluster.back_up(2).await;
    cluster.cut_off(&[3]);
    cluster.save(0..100).await;
    cluster.stop(1).await;
    cluster.roll_back(1);
    cluster.cut_links(&[(1, 2), (2, 3)]);
    cluster.start(1);
    cluster.until(1, |phase| *phase == LedgerPhase::Surveying { waiting_for: vec![2] }).await;
    cluster.cut_links(&[(1, 2)]);
    cluster.assert_saved(3, 100).await;
    cluster.stop(2).await;
    cluster.roll_back(2);
    // Without a leader, 1 can get the verdicts only by rejoining.
    cluster.stop(3).await;
    cluster.cut_links(&[(1, 3), (2, 3)]);
    cluster.start(2);

    let waiting = [2, 3].map(|peer| LedgerPhase::Surveying { waiting_for: vec![peer] });
    cluster.until(2, |phase| *phase == waiting[1]).await;
    cluster.start(3);
    cluster.cut_links(&[(1, 3)]);
    let phase = cluster.until(1, |phase| *phase == waiting[1] || phase.has_rejoined()).await;
    assert_eq!(phase, waiting[1], "it trusted what 3 said before catching up");
    cluster.cut_links(&[]);
    cluster.assert_saved(1, 100).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_a_lost_history_overwrites_nothing_and_is_left_alone() {
    let cluster = Cluster::new(3).await;
    cluster.back_up(1).await;
    cluster.back_up(2).await;
    cluster.cut_off(&[3]);
    for run in 100..150 {
        cluster.save(run..run + 1).await;
    }
    cluster.stop(1).await;
    cluster.stop(2).await;
    let mislaid = cluster.data(1).with_extension("mislaid");
    fs::rename(cluster.data(1), &mislaid).unwrap();
    cluster.roll_back(2);
    cluster.cut_off(&[]);
    cluster.start(1);
    cluster.start(2);
    cluster.save(0..10).await;
    cluster.assert_saved(1, 10).await;
    // The fork will stall any coordinator that has yet to rejoin.
    cluster.assert_saved(2, 10).await;
    cluster.stop(1).await;

    cluster.start_on(1, mislaid);

    let phase = cluster.until(1, |phase| {
        phase.has_rejoined() || matches!(phase, LedgerPhase::Forked { .. } | LedgerPhase::Copying { .. })
    });
    assert!(matches!(phase.await, LedgerPhase::Forked { .. }));
    cluster.assert_saved(2, 10).await;
    let kept = cluster.ledger(1).read_local(saved_runs).await.unwrap();
    assert!(kept.starts_with(&[100]), "{kept:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_disk_in_turn_is_replaced_from_a_snapshot() {
    for coordinators in [3, 5] {
        let cluster = Cluster::with_log_kib(coordinators, 8).await;
        let mut saved = cluster.save_until_purged(0).await;
        for id in cluster.ids() {
            cluster.stop(id).await;
            cluster.empty_disk(id);
            cluster.start(id);
            cluster.save(saved..saved + 10).await;
            saved += 10;
            cluster.assert_saved(id, saved).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_disks_never_serve_an_empty_history() {
    let cluster = Cluster::new(3).await;
    for id in cluster.ids() {
        cluster.stop(id).await;
        cluster.empty_disk(id);
    }
    for id in cluster.ids() {
        cluster.start(id);
    }
    for id in cluster.ids() {
        cluster.until(id, |phase| *phase == LedgerPhase::NoHistory).await;
        assert_eq!(cluster.ledger(id).write(vec![pass(0)]).await, Err(LedgerError::NotLeader));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_empty_disks_stall_until_the_operator_accepts_the_loss() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(0..10).await;
    cluster.assert_saved(3, 10).await;
    for id in [1, 2] {
        cluster.stop(id).await;
        cluster.empty_disk(id);
    }
    cluster.start(1);
    cluster.start(2);
    cluster.until(1, |phase| *phase == LedgerPhase::TooManyBlank { blank: vec![2] }).await;
    cluster.until(2, |phase| *phase == LedgerPhase::TooManyBlank { blank: vec![1] }).await;

    cluster.stop(1).await;
    cluster.settings.accept_loss = true;
    cluster.start(1);

    cluster.assert_saved(2, 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_finds_out_that_every_disk_was_rolled_back() {
    let cluster = Cluster::new(1).await;
    let before = cluster.save(0..10).await;
    cluster.back_up(1).await;
    let lost = cluster.save(10..20).await;
    cluster.stop(1).await;
    cluster.roll_back(1);
    cluster.start(1);
    let read = async |seen| cluster.ask(async |leader| leader.read(seen, saved_runs).await).await.map(drop);

    assert_eq!(read(lost).await, Err(LedgerError::HistoryLost));
    // The new history grows past the lost write's index, in the same term and under the same leader.
    while cluster.save(20..30).await <= lost {}
    assert_eq!(read(lost).await, Err(LedgerError::HistoryLost));
    assert_eq!(read(before).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn another_clusters_disk_is_refused() {
    let cluster = Cluster::new(3).await;
    cluster.stop(2).await;
    cluster.empty_disk(2);
    Ledger::init(&cluster.data(2), &identity("other", 3)).unwrap();

    let stopped = soon("the refusal", cluster.start(2).stopped()).await;

    assert!(stopped.to_string().contains("belongs to cluster other"), "{stopped}");
}

/// Inverts a byte at `summary` of the way through the part of a file that is in use.
fn flip_byte(path: &Path, summary: f64) {
    let contents = fs::read(path).unwrap();
    let Some(used) = contents.iter().rposition(|&byte| byte != 0) else { return };
    let offset = (used as f64 * summary) as usize;
    overwrite(path, offset, &[!contents[offset]]);
}

pub fn overwrite(path: &Path, offset: usize, bytes: &[u8]) {
    OpenOptions::new().write(true).open(path).unwrap().write_all_at(bytes, offset as u64).unwrap();
}

/// A cluster in which coordinator 3 has data in tables, which came from a snapshot, and in journals.
pub async fn cluster_with_tables() -> (Cluster, u64) {
    let cluster = Cluster::with_log_kib(3, 8).await;
    cluster.save(0..500).await;
    let saved = cluster.save_until_purged(500).await;
    cluster.stop(3).await;
    cluster.empty_disk(3);
    cluster.start(3);
    cluster.until(3, LedgerPhase::has_rejoined).await;
    cluster.save(saved..saved + 10).await;
    (cluster, saved + 10)
}

async fn damage_random_files(rounds: u32) {
    let (cluster, mut saved) = cluster_with_tables().await;
    let mut random = fastrand::Rng::with_seed(1);
    for round in 0..rounds {
        cluster.stop(3).await;
        let files = files_under(&cluster.data(3));
        let file = random.choice(&files).unwrap();
        println!("round {round} damages {}", file.display());
        match round % 3 {
            0 => flip_byte(file, random.f64()),
            1 => fs::write(file, fs::read(file).unwrap().get(..100).unwrap_or_default()).unwrap(),
            _ => fs::remove_file(file).unwrap(),
        }
        cluster.start(3);
        cluster.save(saved..saved + 5).await;
        saved += 5;
        cluster.assert_saved(3, saved).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_any_file_is_repaired_from_a_peer() {
    damage_random_files(30).await;
}

// This tries many more damaged files. It is off for its length, so run it after a change to the store. See
// `journal/ledger.md`.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes several minutes"]
async fn a_thousand_damaged_files() {
    damage_random_files(1000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_that_fjall_does_not_report_is_repaired() {
    let (cluster, mut saved) = cluster_with_tables().await;
    let lose_version = |log: &Path| fs::remove_file(log.join("version")).unwrap();
    let spoil_sequence_number = |log: &Path| overwrite(&log.join("0.jnl"), 12, &[0xff]);
    let spoil_section_count = |file: &Path| {
        let contents = fs::read(file).unwrap().windows(4).rposition(|bytes| bytes == b"TOC!").unwrap();
        overwrite(file, contents + 4, &[0xff; 4]);
    };
    let spoil_tables = |log: &Path| {
        files_under(&log.join("keyspaces/0/tables")).iter().for_each(|file| spoil_section_count(file))
    };
    let spoil_manifest = |log: &Path| spoil_section_count(&log.join("keyspaces/1/v0"));
    for damage in [&lose_version as &dyn Fn(&Path), &spoil_sequence_number, &spoil_tables, &spoil_manifest] {
        cluster.stop(3).await;
        damage(&cluster.data(3).join("ledger/log"));
        cluster.start(3);
        cluster.save(saved..saved + 10).await;
        saved += 10;
        cluster.assert_saved(3, saved).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_found_by_a_read_is_never_shown_and_is_repaired() {
    let (cluster, saved) = cluster_with_tables().await;
    let tables =
        files_under(&cluster.data(3)).into_iter().filter(|path| path.parent().unwrap().ends_with("tables"));
    flip_byte(&tables.max_by_key(|path| path.metadata().unwrap().len()).unwrap(), 0.5);
    let mut phase = cluster.ledger(3).phase();
    let left = tokio::spawn(async move { phase.wait_for(|phase| !phase.has_rejoined()).await.map(drop) });

    assert_eq!(cluster.ledger(3).read_local(saved_runs).await, Err(LedgerError::NotLeader));

    soon("the repair to begin", left).await.unwrap().unwrap();
    cluster.assert_saved(3, saved).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_torn_by_a_power_cut_is_not_damage() {
    // With one coordinator there is no peer to hide the difference.
    let cluster = Cluster::new(1).await;
    cluster.save(0..10).await;
    let torn = noise(1000, 20_000);
    let receipt = cluster.data(1).join("ledger/log/receipt");
    let before = fs::read(&receipt).unwrap();
    cluster.write(vec![save(SWEEP, 10, RunOutcome::Pass, torn.clone())]).await;
    cluster.stop(1).await;

    // The power fails during the sync, so nothing that follows the sync has happened.
    fs::write(receipt, before).unwrap();
    let journals = files_under(&cluster.data(1)).into_iter().filter(|path| path.ends_with("0.jnl"));
    let sectors_lost = journals.map(|path| {
        let at = fs::read(&path).unwrap().windows(64).position(|bytes| bytes == &torn[..64]).unwrap();
        overwrite(&path, at.next_multiple_of(4096), &[0; 4096]);
    });
    assert_eq!(sectors_lost.count(), 2);

    cluster.start(1);
    cluster.assert_saved(1, 10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_copy_is_left_alone_when_it_is_damaged() {
    let flip = |log: &Path| flip_byte(&log.join("0.jnl"), 0.5);
    let remove = |log: &Path| fs::remove_dir_all(log).unwrap();
    for damage in [flip, remove] {
        let cluster = Cluster::new(1).await;
        cluster.save(0..100).await;
        cluster.stop(1).await;
        let log = cluster.data(1).join("ledger/log");
        damage(&log);
        let state: Vec<_> =
            files_under(&cluster.data(1)).into_iter().filter(|file| !file.starts_with(&log)).collect();

        let stopped = soon("the refusal", cluster.start(1).stopped()).await;

        assert!(stopped.to_string().contains("is damaged, and there is no other copy"), "{stopped}");
        assert!(!state.is_empty() && state.iter().all(|file| file.exists()));
    }
}

/// The limit on file sizes applies to a whole process, so the story runs in one of its own.
#[test]
fn a_full_disk_acknowledges_nothing() {
    let story = "ledger::tests::disks::fill_every_disk";
    let mut command = std::process::Command::new(std::env::current_exe().unwrap());
    let output = command.args(["--ignored", "--exact", story]).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && printed.contains("1 passed"), "{printed}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "`a_full_disk_acknowledges_nothing` runs it, in a process of its own"]
async fn fill_every_disk() {
    let _survive = signal(SignalKind::from_raw(libc::SIGXFSZ)).unwrap();
    let cluster = Cluster::new(3).await;
    cluster.save(0..100).await;
    let leader = cluster.leader().await;
    let roomy = getrlimit(Resource::Fsize);

    setrlimit(Resource::Fsize, Rlimit { current: Some(0), ..roomy }).unwrap();
    assert_eq!(leader.write(vec![pass(100)]).await, Err(LedgerError::NotLeader));
    cluster.until(leader.status().id, |phase| matches!(phase, LedgerPhase::DiskFailed { .. })).await;

    setrlimit(Resource::Fsize, roomy).unwrap();
    // The unconfirmed write may yet be applied, so its sender must send it again.
    cluster.save(100..110).await;
    for id in cluster.ids() {
        cluster.assert_saved(id, 110).await;
    }
}

/// A leader that was cut off writes entry 2 in one history. In the other, that entry begins its successor's term.
#[test]
fn a_history_holds_no_write_in_the_place_of_an_entry_that_is_none() {
    use openraft::EntryPayload;

    use crate::ledger::raft_types::{Ballot, LogId, Proposal, RaftEntry, founding_entry};
    use crate::ledger::stored::Storable;

    let data = tempfile::tempdir().unwrap();
    let cluster = identity("test", 1);
    let store = store::Store::open(data.path(), &cluster, Default::default(), Default::default()).unwrap();
    let write = |incarnation| {
        EntryPayload::Normal(Proposal { incarnation, commands: Vec::<Command>::new().encode() })
    };
    let entries = (1..).zip([write(7), EntryPayload::Blank, write(8)]).map(|(index, payload)| RaftEntry {
        log_id: LogId::new(Ballot { term: 1, node_id: 1 }, index),
        payload,
    });
    let entries = Vec::from_iter([founding_entry(1)].into_iter().chain(entries));
    store.log.append(&entries).unwrap();
    let positions = [(1, 7), (2, 7), (3, 8)].map(|(index, incarnation)| Position { index, incarnation });

    for entry in entries {
        store.state().apply(&[entry]).unwrap();
        assert_eq!(positions.map(|it| store.survey().unwrap().1.includes(it)), [true, false, true]);
    }
    let state = store.state().view();
    assert_eq!(positions.map(|it| LedgerView::new(state.rows()).includes(it).unwrap()), [true, false, true]);
}
