//! A backup that was restored without a sync is only in the page cache, and a power cut would empty its files.
//!
//! This binary defines `fsync` in the C library's place, to see what a coordinator syncs before it votes.

use std::collections::BTreeSet;
use std::fs;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Mutex;

use seedbed_fleet::config::{self, CoordinatorConfig, Layout};
use seedbed_fleet::ledger::{Ledger, LedgerConfig, Phase};
use walkdir::WalkDir;

static SYNCED: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

// SAFETY: it has the signature of the function that it replaces.
#[unsafe(no_mangle)]
extern "C" fn fsync(file: BorrowedFd) -> libc::c_int {
    SYNCED.lock().unwrap().extend(fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())));
    rustix::fs::fsync(file).map_or(-1, |()| 0)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_file_of_a_restored_backup_is_synced_before_the_coordinator_votes() {
    let directory = tempfile::tempdir().unwrap();
    let files = config::init(directory.path(), &Layout { coordinators: vec!["127.0.0.1:0".into()] }).unwrap();
    let (config, endpoint) = CoordinatorConfig::load(&files.coordinator(1)).unwrap();
    let start_on = async |data| {
        let (cluster, settings) = (config.cluster.id.clone(), config.ledger.clone());
        let ledger = Ledger::start(LedgerConfig { cluster, id: 1, data, settings }, endpoint.clone());
        ledger.phase().wait_for(Phase::has_rejoined).await.unwrap();
        ledger
    };
    start_on(config.data.clone()).await.shut_down().await;
    let restored = directory.path().canonicalize().unwrap().join("restored");
    assert!(Command::new("cp").arg("-r").arg(&config.data).arg(&restored).status().unwrap().success());
    let copied: BTreeSet<_> =
        WalkDir::new(&restored).into_iter().map(|file| file.unwrap().into_path()).collect();

    let ledger = start_on(restored).await;

    let unsynced: Vec<_> = copied.difference(&SYNCED.lock().unwrap()).cloned().collect();
    assert!(copied.len() > 10 && unsynced.is_empty(), "never synced: {unsynced:#?}");
    ledger.shut_down().await;
}
