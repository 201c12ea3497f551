//! Disk space comes back when sweeps are deleted.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use seedbed_format::{Digest, RunOutcome};

use super::cluster::{Cluster, soon};
use super::{SWEEP, noise, save, spec, submit};
use crate::ledger::store::DiskSpace;
use crate::ledger::*;

const BUILD_BYTES: u64 = 20 << 20;

/// Submits a sweep with a large build of its own.
async fn submit_large(cluster: &Cluster, id: SweepId) -> Digest {
    let build = noise(id.0, BUILD_BYTES as usize);
    let build_file = Digest::of(&build);
    for command in Command::upload(build).chain([submit(id, SweepSpec { build_file, ..spec() }, 1)]) {
        cluster.write(vec![command]).await;
    }
    build_file
}

#[tokio::test(flavor = "multi_thread")]
async fn deleting_a_sweep_gives_its_space_back() {
    let cluster = Cluster::with_log_kib(1, 1024).await;
    for run in 0..200 {
        cluster.write(vec![save(SWEEP, run, RunOutcome::Fail, noise(run, 200_000))]).await;
    }
    let table_bytes = || bytes_in(&cluster.data(1), "tables");
    soon("the traces to reach tables", poll_until(|| table_bytes() > 30_000_000)).await;

    cluster.write(vec![Command::Delete(SWEEP)]).await;

    soon("the space", poll_until(|| table_bytes() < 100_000)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deleting_a_sweep_gives_its_builds_space_back() {
    let cluster = Cluster::with_log_kib(1, 1024).await;
    let [first, second, last] = [101, 102, 103].map(SweepId);
    submit_large(&cluster, first).await;
    submit_large(&cluster, second).await;
    let kept = submit_large(&cluster, last).await;
    let blob_bytes = || bytes_in(&cluster.data(1), "blobs");
    soon("the builds to reach their files", poll_until(|| blob_bytes() > 2 * BUILD_BYTES)).await;

    cluster.write(vec![Command::Delete(first), Command::Delete(second)]).await;

    soon("the space", poll_until(|| blob_bytes() < 2 * BUILD_BYTES)).await;
    assert_eq!(Digest::of(&cluster.ledger(1).read_local(move |view| view.file(kept)).await.unwrap()), kept);
    cluster.write(vec![Command::Delete(last)]).await;
    soon("the rest of the space", poll_until(|| blob_bytes() < BUILD_BYTES / 4)).await;
}

/// Flushing and compacting announce nothing, so there is no event to wait for.
async fn poll_until(reached: impl Fn() -> bool) {
    while !reached() {
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
}

/// The size of the files in every directory with this name, of the log and the state.
fn bytes_in(data: &Path, directory: &str) -> u64 {
    let files = walkdir::WalkDir::new(data).into_iter().flatten();
    let files = files.filter(|file| file.path().parent().unwrap().ends_with(directory));
    files.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

/// The disk fills at another point of its work in each round.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "fills a file system: set SMALL_DISK to an empty one of 1 GiB, such as a tmpfs"]
async fn a_disk_that_filled_recovers_and_a_nearly_full_one_gets_its_space_back() {
    let small = PathBuf::from(std::env::var_os("SMALL_DISK").expect("SMALL_DISK is set"));
    let free_bytes = || DiskSpace::at(&small).unwrap().free_bytes;
    let ballast = small.join("ballast");
    let leave_free = |bytes: u64| {
        let mut zeros = io::repeat(0).take(free_bytes() - bytes);
        io::copy(&mut zeros, &mut File::create(&ballast).unwrap()).unwrap();
    };
    let cluster = Cluster::new(3).await;
    let [_, _, follower] = cluster.roles().await;
    cluster.stop(follower).await;
    cluster.start_on(follower, small.join("data"));
    cluster.assert_saved(follower, 0).await;

    let sweeps = [1, 8, 15, 22, 29, 36].map(|free_mib| (SweepId(100 + free_mib), free_mib << 20));
    for (round, (id, free)) in (1..).zip(sweeps) {
        leave_free(free);
        submit_large(&cluster, id).await;
        cluster.until(follower, |phase| matches!(phase, LedgerPhase::DiskFailed { .. })).await;
        fs::remove_file(&ballast).unwrap();
        cluster.save(0..round).await;
        cluster.assert_saved(follower, round).await;
    }

    leave_free(32 << 20);
    cluster.write(sweeps.map(|(id, _)| Command::Delete(id)).into()).await;
    soon("the space", poll_until(|| free_bytes() > 5 * BUILD_BYTES)).await;
    cluster.assert_saved(follower, sweeps.len() as u64).await;
}
