//! What a coordinator syncs, and when. A power cut can take whatever it has not.
//!
//! This binary defines `fsync`, `fdatasync` and `pwrite64` in the C library's place, to see each call and to
//! make some fail or hang.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Condvar, Mutex};
use std::time::Duration;

use seedbed_fleet::client::ClientError::Rejected;
use seedbed_fleet::config::{self, ClientConfig, ClusterFiles, CoordinatorConfig, Layout};
use seedbed_fleet::ledger::{self, Ledger, LedgerConfig, LedgerPhase};
use seedbed_fleet::wire::{CoordinatorId, Endpoint, Role};
use seedbed_fleet::{client, coordinator};
use seedbed_format::{Plan, Series};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use walkdir::WalkDir;

/// Each path that was synced, with the entries that it has had at those times if it is a directory.
static SYNCED: Mutex<BTreeMap<PathBuf, BTreeSet<PathBuf>>> = Mutex::new(BTreeMap::new());
/// Each blob file, and whether its name was durable when its tree next wrote a manifest.
static BLOBS: Mutex<BTreeMap<PathBuf, Option<bool>>> = Mutex::new(BTreeMap::new());
/// Whether each table and manifest was durable when a file that names it was synced.
static RELIED_ON: Mutex<BTreeSet<(bool, PathBuf)>> = Mutex::new(BTreeSet::new());
static MANIFEST_WRITTEN: Notify = Notify::const_new();
/// How far each journal had been written when its data was last synced.
static SYNCED_UP_TO: Mutex<BTreeMap<PathBuf, usize>> = Mutex::new(BTreeMap::new());
/// How many bytes were last written over the start of each file.
static WRITTEN_AGAIN: Mutex<BTreeMap<PathBuf, usize>> = Mutex::new(BTreeMap::new());
static FAULTS: Mutex<BTreeMap<PathBuf, Option<Fault>>> = Mutex::new(BTreeMap::new());
/// The paths of which a sync has met [`Fault::Hang`].
static HUNG: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
static FAULTS_CHANGED: Condvar = Condvar::new();

// SAFETY: it has the signature of the function that it replaces.
#[unsafe(no_mangle)]
extern "C" fn fsync(file: BorrowedFd) -> libc::c_int {
    let path = path_of(file);
    if !suffers_no_fault(&path) {
        // SAFETY: this is the calling thread's `errno`.
        unsafe { *libc::__errno_location() = libc::ENOSPC };
        return -1;
    }
    note_sync(path);
    rustix::fs::fsync(file).map_or(-1, |()| 0)
}

// SAFETY: it has the signature of the function that it replaces.
#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: BorrowedFd) -> libc::c_int {
    let path = path_of(file);
    suffers_no_fault(&path);
    SYNCED_UP_TO.lock().unwrap().insert(path, rustix::fs::tell(file).unwrap_or(0) as usize);
    rustix::fs::fdatasync(file).map_or(-1, |()| 0)
}

// SAFETY: it has the signature of the function that it replaces.
#[unsafe(no_mangle)]
extern "C" fn pwrite64(file: BorrowedFd, bytes: *const u8, length: usize, at: i64) -> isize {
    if at == 0 {
        WRITTEN_AGAIN.lock().unwrap().insert(path_of(file), length);
    }
    // SAFETY: these are the caller's own arguments to the same call.
    unsafe { libc::syscall(libc::SYS_pwrite64, file.as_raw_fd(), bytes, length, at) as isize }
}

fn path_of(file: BorrowedFd) -> PathBuf {
    fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap_or_default()
}

/// Longer than a call between coordinators usually may take.
const SLOW_SYNC: Duration = Duration::from_millis(2200);
/// So much longer that no write slips through before a leader gives up on its quorum.
const SLOWER_SYNC: Duration = Duration::from_secs(3);
/// Making room for a snapshot then takes twice as long as its sender waits for a silent peer.
const DRAGGING_SYNC: Duration = Duration::from_millis(400);
/// Longer than Raft's lease.
const DAWDLING_SYNC: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Hang,
    Fail,
    /// It takes [`SLOW_SYNC`].
    Lag,
    /// It takes [`SLOWER_SYNC`].
    Crawl,
    /// It takes [`DRAGGING_SYNC`].
    Drag,
    /// It takes [`DAWDLING_SYNC`].
    Dawdle,
    /// It suffers that fault only while the directory's coordinator receives a snapshot.
    InSnapshot(&'static Fault),
}

/// Makes syncs under `directory` suffer `fault`, or ends that.
fn set_fault(directory: &Path, fault: Option<Fault>) {
    FAULTS.lock().unwrap().insert(directory.into(), fault);
    FAULTS_CHANGED.notify_all();
}

/// Waits while `path` hangs, and returns whether its sync is to succeed.
fn suffers_no_fault(path: &Path) -> bool {
    let fault = |faults: &BTreeMap<PathBuf, Option<Fault>>| {
        path.ancestors().find_map(|directory| match (*faults.get(directory)?)? {
            // A write of the log that hung would give it away.
            Fault::InSnapshot(Fault::Hang) if path.starts_with(directory.join("ledger/log")) => None,
            Fault::InSnapshot(fault) => (states_in(directory) > 1).then_some(*fault),
            fault => Some(fault),
        })
    };
    let hangs = |faults: &mut _| {
        let hangs = fault(faults) == Some(Fault::Hang);
        HUNG.lock().unwrap().extend(hangs.then(|| path.to_owned()));
        hangs
    };
    let suffered = fault(&FAULTS_CHANGED.wait_while(FAULTS.lock().unwrap(), hangs).unwrap());
    match suffered {
        Some(Fault::Lag) => std::thread::sleep(SLOW_SYNC),
        Some(Fault::Crawl) => std::thread::sleep(SLOWER_SYNC),
        Some(Fault::Drag) => std::thread::sleep(DRAGGING_SYNC),
        Some(Fault::Dawdle) => std::thread::sleep(DAWDLING_SYNC),
        _ => {}
    }
    suffered != Some(Fault::Fail)
}

/// How many generations of the state a data directory holds.
fn states_in(data: &Path) -> usize {
    let entries = fs::read_dir(data.join("ledger")).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_name().as_encoded_bytes().starts_with(b"state-")).count()
}

fn note_sync(path: PathBuf) {
    let entries = fs::read_dir(&path).into_iter().flatten().flatten().map(|entry| entry.path());
    SYNCED.lock().unwrap().entry(path.clone()).or_default().extend(entries);
    let (Some(directory), Some(name)) = (path.parent(), path.file_name()) else { return };
    RELIED_ON.lock().unwrap().extend(named_by(&path).into_iter().map(|file| {
        let is_synced = SYNCED.lock().unwrap().contains_key(&file);
        (is_synced && name_is_durable(&file), file)
    }));
    let mut blobs = BLOBS.lock().unwrap();
    if directory.ends_with("blobs") {
        blobs.entry(path.clone()).or_default();
    } else if name.as_encoded_bytes().starts_with(b"v") {
        for (blob, was_durable) in blobs.iter_mut().filter(|(blob, _)| blob.starts_with(directory)) {
            was_durable.get_or_insert_with(|| name_is_durable(blob));
        }
        MANIFEST_WRITTEN.notify_one();
    }
}

/// The tables that a manifest lists, or the manifest that a tree's next `current` file names.
fn named_by(path: &Path) -> Vec<PathBuf> {
    let Some(tree) = path.parent().filter(|it| it.parent().is_some_and(|above| above.ends_with("keyspaces")))
    else {
        return Vec::new();
    };
    let Ok(contents) = fs::read(path) else { return Vec::new() };
    if let (Some(number), true) =
        (contents.first_chunk(), path.to_str().unwrap().contains("/.tmp") && contents.len() == 25)
    {
        return vec![tree.join(format!("v{}", u64::from_le_bytes(*number)))];
    }
    let is_listed = |table: &PathBuf| {
        let checksum = twox_hash::XxHash3_128::oneshot(&fs::read(table).unwrap_or_default()).to_le_bytes();
        contents.windows(checksum.len()).any(|bytes| bytes == checksum)
    };
    fs::read_dir(tree.join("tables"))
        .into_iter()
        .flatten()
        .flatten()
        .map(|it| it.path())
        .filter(is_listed)
        .collect()
}

fn name_is_durable(path: &Path) -> bool {
    SYNCED.lock().unwrap().get(path.parent().unwrap()).is_some_and(|entries| entries.contains(path))
}

/// The files of a new cluster of one.
struct Lone {
    config: CoordinatorConfig,
    endpoint: Endpoint,
    root: PathBuf,
    _directory: tempfile::TempDir,
}

impl Lone {
    fn new() -> Lone {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path().canonicalize().unwrap();
        let layout = Layout { coordinators: vec!["127.0.0.1:0".into()] };
        let files = config::init(&root.join("new/cluster"), &layout).unwrap();
        let (config, endpoint) = CoordinatorConfig::load(&files.coordinator(1)).unwrap();
        Lone { config, endpoint, root, _directory: directory }
    }

    fn launch_on(&self, data: &Path) -> Ledger {
        let (cluster, settings) = (self.config.cluster.id.clone(), self.config.ledger.clone());
        let config = LedgerConfig { cluster, id: 1, data: data.into(), settings };
        Ledger::start(config, self.endpoint.clone())
    }

    async fn start_on(&self, data: &Path) -> Ledger {
        let ledger = self.launch_on(data);
        ledger.phase().wait_for(|phase| matches!(phase, LedgerPhase::Leading { .. })).await.unwrap();
        ledger
    }
}

fn paths_under(directory: &Path) -> Vec<PathBuf> {
    WalkDir::new(directory).min_depth(1).into_iter().map(|file| file.unwrap().into_path()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_file_of_a_restored_backup_is_synced_before_the_coordinator_votes() {
    let lone = Lone::new();
    lone.start_on(&lone.config.data).await.shut_down().await;
    let restored = lone.root.join("restored");
    assert!(Command::new("cp").arg("-r").arg(&lone.config.data).arg(&restored).status().unwrap().success());
    let copied = [paths_under(&restored), vec![restored.clone()]].concat();

    let ledger = lone.start_on(&restored).await;

    let unsynced: Vec<_> = copied.iter().filter(|path| !SYNCED.lock().unwrap().contains_key(*path)).collect();
    assert!(copied.len() > 10 && unsynced.is_empty(), "never synced: {unsynced:#?}");
    ledger.shut_down().await;
}

/// Whether this is a table, a later manifest or a temporary file. The first compaction runs while the coordinator leads,
/// and publishes those only once it has synced them, so one that it was still writing must be synced or gone when it ends.
fn is_made_by_compaction(path: &Path) -> bool {
    let name = path.file_name().unwrap().to_str().unwrap();
    let manifest = name.strip_prefix('v').and_then(|number| number.parse::<u64>().ok());
    name.starts_with(".tmp") || manifest > Some(0) || path.parent().unwrap().ends_with("tables")
}

#[tokio::test(flavor = "multi_thread")]
async fn every_name_in_a_new_cluster_is_durable_before_the_coordinator_votes() {
    let lone = Lone::new();
    let ledger = lone.start_on(&lone.config.data).await;
    let mut paths = paths_under(&lone.root);
    assert!(paths.iter().any(|path| path.ends_with("blobs")));
    paths.retain(|path| !name_is_durable(path));
    ledger.shut_down().await;
    paths.retain(|path| !is_made_by_compaction(path) || (path.exists() && !name_is_durable(path)));
    assert!(paths.is_empty(), "a power cut could lose {paths:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_blob_files_name_is_durable_before_a_manifest_relies_on_it() {
    let lone = Lone::new();
    let ledger = lone.start_on(&lone.config.data).await;
    // This is more than a memtable holds, in both the log and the state.
    for command in ledger::Command::upload(vec![7; 20 << 20].into()) {
        ledger.write(vec![command]).await.unwrap();
    }
    let judged = || -> Vec<bool> {
        let blobs = BLOBS.lock().unwrap();
        blobs.iter().filter(|(blob, _)| blob.starts_with(&lone.root)).filter_map(|(_, was)| *was).collect()
    };
    while judged().len() < 2 {
        MANIFEST_WRITTEN.notified().await;
    }
    assert!(!judged().contains(&false), "{:#?}", BLOBS.lock().unwrap());
    ledger.shut_down().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_and_a_manifest_are_durable_before_anything_names_them() {
    let lone = Lone::new();
    let ledger = lone.start_on(&lone.config.data).await;
    for command in ledger::Command::upload(vec![7; 40 << 20].into()) {
        ledger.write(vec![command]).await.unwrap();
    }
    ledger.shut_down().await;

    let mut relied_on = RELIED_ON.lock().unwrap().clone();
    relied_on.retain(|(_, file)| file.starts_with(&lone.root));
    let tables = relied_on.iter().filter(|(_, file)| file.parent().unwrap().ends_with("tables")).count();
    assert!(tables > 2 && relied_on.len() > tables + 2, "{relied_on:#?}");
    assert!(relied_on.iter().all(|(was_durable, _)| *was_durable), "{relied_on:#?}");
}

async fn soon<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(120), work).await.expect("the test hangs")
}

fn journals_under(directory: &Path) -> Vec<PathBuf> {
    paths_under(directory).into_iter().filter(|path| path.extension().is_some_and(|it| it == "jnl")).collect()
}

/// After a failed sync the page cache may hold what the disk lacks, and syncing again would write none of it.
#[tokio::test(flavor = "multi_thread")]
async fn every_journal_is_written_again_before_the_coordinator_votes() {
    let lone = Lone::new();
    let ledger = lone.start_on(&lone.config.data).await;
    ledger.write(ledger::Command::upload(vec![7; 100_000].into()).collect()).await.unwrap();
    ledger.shut_down().await;
    let used = |path: &Path| fs::read(path).unwrap().iter().rposition(|&byte| byte != 0).unwrap() + 1;
    let journals: Vec<_> = journals_under(&lone.root).into_iter().map(|path| (used(&path), path)).collect();

    lone.start_on(&lone.config.data).await.shut_down().await;

    assert_eq!(journals.len(), 2);
    for (used, path) in journals {
        assert_eq!(WRITTEN_AGAIN.lock().unwrap().get(&path), Some(&used), "{}", path.display());
    }
}

/// Otherwise damage to its last writes would pass, after a power cut, for a write that was torn.
#[tokio::test(flavor = "multi_thread")]
async fn a_lone_coordinator_syncs_the_receipt_of_a_write_before_it_answers() {
    let lone = Lone::new();
    let (ledger, receipt) =
        (lone.start_on(&lone.config.data).await, lone.config.data.join("ledger/log/receipt"));
    SYNCED_UP_TO.lock().unwrap().remove(&receipt);

    ledger.write(Vec::new()).await.unwrap();

    assert!(SYNCED_UP_TO.lock().unwrap().clone().contains_key(&receipt));
    ledger.shut_down().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_recovers_from_a_flush_that_fails_while_writes_wait_for_it() {
    let lone = Lone::new();
    let ledger = lone.start_on(&lone.config.data).await;
    let is_of_the_state =
        |path: &PathBuf| path.ends_with("blobs") && !path.starts_with(lone.config.data.join("ledger/log"));
    let blobs = paths_under(&lone.root).into_iter().find(is_of_the_state).unwrap();
    set_fault(&blobs, Some(Fault::Hang));
    let flush_hangs = || HUNG.lock().unwrap().iter().any(|path| path.starts_with(&blobs));
    // Nothing announces that a write is being held up. One that is late before the flush hangs is merely slow.
    let write_until_held_up = async {
        for command in ledger::Command::upload(vec![7; 100 << 20].into()) {
            let mut write = std::pin::pin!(ledger.write(vec![command]));
            while tokio::time::timeout(Duration::from_secs(1), &mut write).await.is_err() {
                if flush_hangs() {
                    return;
                }
            }
        }
        panic!("no write waited for the flush");
    };
    soon(write_until_held_up).await;

    set_fault(&blobs, Some(Fault::Fail));

    soon(ledger.phase().wait_for(|phase| matches!(phase, LedgerPhase::DiskFailed { .. }))).await.unwrap();
    set_fault(&blobs, None);
    soon(ledger.phase().wait_for(|phase| matches!(phase, LedgerPhase::Leading { .. }))).await.unwrap();
    ledger.shut_down().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_coordinator_with_a_slow_disk_answers_writes_that_overlap() {
    let lone = Lone::new();
    let ledger = lone.start_on(&lone.config.data).await;
    set_fault(&lone.config.data, Some(Fault::Dawdle));
    let write_from = async |delay_ms| {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        for _ in 0..4 {
            ledger.write(ledger::Command::upload(noise(100_000).into()).collect()).await.unwrap();
        }
    };

    soon(futures_util::future::join_all([0, 500, 1500].map(write_from))).await;

    set_fault(&lone.config.data, None);
    ledger.shut_down().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_that_starts_on_a_hung_disk_says_so() {
    let lone = Lone::new();
    set_fault(&lone.config.data, Some(Fault::Hang));
    let ledger = lone.launch_on(&lone.config.data);
    let mut phase = ledger.phase();

    let says_so = phase.wait_for(|phase| matches!(phase, LedgerPhase::DiskFailed { .. }));
    let has_said_so = tokio::time::timeout(Duration::from_secs(60), says_so).await.is_ok();
    // The runtime cannot end while a sync hangs.
    set_fault(&lone.config.data, None);

    assert!(has_said_so);
    soon(phase.wait_for(|phase| matches!(phase, LedgerPhase::Leading { .. }))).await.unwrap();
    ledger.shut_down().await;
}

fn configure(coordinators: usize) -> (tempfile::TempDir, ClusterFiles) {
    let directory = tempfile::tempdir().unwrap();
    let host = format!("127.{}.{}.{}", fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255));
    let layout =
        Layout { coordinators: (17411..).take(coordinators).map(|port| format!("{host}:{port}")).collect() };
    let files = config::init(&directory.path().canonicalize().unwrap(), &layout).unwrap();
    (directory, files)
}

fn start_three() -> (tempfile::TempDir, ClusterFiles) {
    let (directory, files) = configure(3);
    for id in 1..=3 {
        let (config, endpoint) = CoordinatorConfig::load(&files.coordinator(id)).unwrap();
        tokio::spawn(coordinator::run(config, endpoint, std::future::pending()));
    }
    (directory, files)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_whose_disks_are_all_slow_still_writes() {
    let (_directory, files) = start_three();
    let mut client = client::Client::new(&ClientConfig::load(&files.client()).unwrap());
    client.never_give_up(drop);
    soon(client.sweeps()).await.unwrap();

    set_fault(&files.0, Some(Fault::Lag));

    for sweep in 1..=2 {
        soon(client.cancel(ledger::SweepId(sweep))).await.unwrap_err();
    }
    soon(client.sweeps()).await.unwrap();
    set_fault(&files.0, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_whose_disks_are_all_slow_takes_a_new_build() {
    let (_directory, files) = start_three();
    let mut client = client::Client::new(&ClientConfig::load(&files.client()).unwrap());
    client.never_give_up(drop);
    soon(client.sweeps()).await.unwrap();
    let plan = Plan::new(vec![Series::new("scenario", "0..1".parse().unwrap())]).unwrap();

    set_fault(&files.0, Some(Fault::Dawdle));
    let build = noise(4 << 20);
    let submit = client.submit(ledger::SweepId(1), ledger::SweepSpec::default(), plan, &build);

    soon(submit).await.unwrap();
    set_fault(&files.0, None);
}

/// Bytes that cannot be compressed.
fn noise(length: usize) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(0);
    Vec::from_iter(std::iter::repeat_with(|| random.u8(..)).take(length))
}

/// Gives the leader's disk and the two followers' these faults, and requires that an ordinary client is served.
async fn assert_served_despite(faults: [Option<Fault>; 3]) {
    let (_directory, files) = start_three();
    let endpoint = ClientConfig::load(&files.client()).unwrap();
    let find_leader = async {
        loop {
            let statuses = client::status(&endpoint).await.into_iter().filter_map(|(_, status)| status.ok());
            let followed = statuses.filter_map(|status| match status.ledger.phase {
                LedgerPhase::Following { leader } => Some(leader),
                _ => None,
            });
            if let [leader, _] = Vec::from_iter(followed)[..] {
                break leader;
            }
        }
    };
    let leader = soon(find_leader).await;
    let disks =
        [leader, leader % 3 + 1, (leader + 1) % 3 + 1].map(|id| files.coordinator(id).with_extension(""));
    let mut client = client::Client::new(&endpoint);

    disks.iter().zip(faults).for_each(|(disk, fault)| set_fault(disk, fault));

    let answers = async {
        let (first, second) =
            (client.cancel(ledger::SweepId(1)).await, client.cancel(ledger::SweepId(2)).await);
        (first, second, client.sweeps().await)
    };
    let answers = tokio::time::timeout(Duration::from_secs(120), answers).await;
    // The runtime cannot end while a sync hangs.
    disks.iter().for_each(|disk| set_fault(disk, None));
    assert!(matches!(answers, Ok((Err(Rejected(_)), Err(Rejected(_)), Ok(_)))), "{answers:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sound_leader_waits_for_two_slow_followers() {
    assert_served_despite([None, Some(Fault::Crawl), Some(Fault::Crawl)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sound_candidate_waits_for_a_slow_voter() {
    assert_served_despite([Some(Fault::Hang), None, Some(Fault::Lag)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_whose_disk_hangs_says_so() {
    let (_directory, files) = start_three();
    let endpoint = ClientConfig::load(&files.client()).unwrap();
    let find = async |wanted: &dyn Fn(&ledger::LedgerStatus) -> bool| loop {
        let statuses = client::status(&endpoint).await.into_iter().filter_map(|(_, status)| status.ok());
        if let Some(status) = statuses.map(|status| status.ledger).find(wanted) {
            break status.id;
        }
    };
    let hung = soon(find(&|status| matches!(status.phase, LedgerPhase::Following { .. }))).await;
    let data = files.coordinator(hung).with_extension("");

    set_fault(&data, Some(Fault::Hang));
    let mut client = client::Client::new(&endpoint);
    client.never_give_up(drop);
    soon(client.cancel(ledger::SweepId(1))).await.unwrap_err();

    soon(find(&|status| status.id == hung && matches!(status.phase, LedgerPhase::DiskFailed { .. }))).await;
    set_fault(&data, None);
    soon(find(&|status| status.id == hung && matches!(status.phase, LedgerPhase::Following { .. }))).await;
}

const POLL: Duration = Duration::from_millis(5);

/// Three ledgers with short logs, of which one needs a snapshot that is too large for a socket's buffers.
struct LeftBehind {
    ledgers: BTreeMap<CoordinatorId, (Ledger, JoinSet<()>)>,
    follower: CoordinatorId,
    files: ClusterFiles,
    _directory: tempfile::TempDir,
}

#[derive(Clone, Copy, PartialEq)]
enum Reason {
    /// It gets the snapshot from the leader, as a voter.
    Lag,
    /// It fetches the snapshot before it rejoins.
    Restart,
}

impl LeftBehind {
    /// The follower's disk suffers `fault` while it receives the snapshot.
    async fn new(reason: Reason, fault: &'static Fault) -> LeftBehind {
        let (_directory, files) = configure(3);
        let mut it = LeftBehind { ledgers: BTreeMap::new(), follower: 0, files, _directory };
        (1..=3).for_each(|id| it.start(id));
        let follows = |phase: &LedgerPhase| matches!(phase, LedgerPhase::Following { .. });
        it.until("two followers", || it.ledgers.keys().filter(|&&id| follows(&it.phase(id))).count() == 2)
            .await;
        it.follower = (1..=3).find(|&id| follows(&it.phase(id))).unwrap();
        match reason {
            Reason::Lag => set_fault(&it.data(), Some(Fault::Hang)),
            Reason::Restart => it.ledgers[&it.follower].0.shut_down().await,
        }
        for command in ledger::Command::upload(noise(24 << 20).into()) {
            it.write(vec![command]).await;
        }
        let others = Vec::from_iter((1..=3).filter(|&id| id != it.follower));
        let end = others.iter().map(|id| it.ledgers[id].0.status().applied).max().unwrap();
        it.until("a purge", || others.iter().all(|id| it.ledgers[id].0.status().purged > end / 2)).await;
        set_fault(&it.data(), Some(Fault::InSnapshot(fault)));
        if reason == Reason::Restart {
            it.stop(it.follower).await;
            it.start(it.follower);
        }
        it.until("the snapshot", || states_in(&it.data()) > 1).await;
        it
    }

    fn start(&mut self, id: CoordinatorId) {
        let (config, endpoint) = CoordinatorConfig::load(&self.files.coordinator(id)).unwrap();
        let mut listener = endpoint.listen(config.listen).unwrap();
        let settings = ledger::LedgerSettings { log_kib: 256, ..config.ledger };
        let config = LedgerConfig { cluster: config.cluster.id, id, data: config.data, settings };
        let (ledger, mut listening) = (Ledger::start(config, endpoint), JoinSet::new());
        let served = ledger.clone();
        listening.spawn(async move {
            loop {
                let (accepted, ledger) = (listener.accept().await, served.clone());
                let Role::Coordinator(from) = accepted.caller.role else { continue };
                tokio::spawn(async move { ledger.serve_peer(from, accepted.connection).await });
            }
        });
        self.ledgers.insert(id, (ledger, listening));
    }

    async fn stop(&mut self, id: CoordinatorId) {
        let (ledger, mut listening) = self.ledgers.remove(&id).unwrap();
        ledger.shut_down().await;
        listening.shutdown().await;
    }

    async fn write(&self, commands: Vec<ledger::Command>) {
        let retry = async {
            for (ledger, _) in self.ledgers.values().cycle() {
                if ledger.write(commands.clone()).await.is_ok() {
                    return;
                }
                tokio::time::sleep(POLL).await;
            }
        };
        soon(retry).await;
    }

    fn data(&self) -> PathBuf {
        self.files.coordinator(self.follower).with_extension("")
    }

    fn phase(&self, id: CoordinatorId) -> LedgerPhase {
        self.ledgers[&id].0.status().phase
    }

    async fn until(&self, what: &str, is_reached: impl Fn() -> bool) {
        let poll = async {
            while !is_reached() {
                tokio::time::sleep(POLL).await;
            }
        };
        assert!(
            tokio::time::timeout(Duration::from_secs(120), poll).await.is_ok(),
            "gave up waiting for {what}"
        );
    }

    async fn until_caught_up(&self) {
        let status = |id| self.ledgers[&id].0.status();
        let goal = (1..=3).map(|id| status(id).applied).max().unwrap();
        self.until("it to catch up", || status(self.follower).applied >= goal).await;
    }
}

/// The runtime cannot end while a sync hangs.
impl Drop for LeftBehind {
    fn drop(&mut self) {
        set_fault(&self.data(), None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_disk_takes_a_snapshot_from_the_leader() {
    LeftBehind::new(Reason::Lag, &Fault::Drag).await.until_caught_up().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_disk_takes_a_snapshot_before_it_rejoins() {
    LeftBehind::new(Reason::Restart, &Fault::Drag).await.until_caught_up().await;
}

async fn assert_hang_is_noticed(reason: Reason) {
    let cluster = LeftBehind::new(reason, &Fault::Hang).await;
    let hung = cluster.follower;
    let says_so = || matches!(cluster.phase(hung), LedgerPhase::DiskFailed { .. });
    cluster.until("the end of any earlier hang", || !says_so()).await;
    cluster.until("it to say so", says_so).await;
    cluster.write(Vec::new()).await;

    set_fault(&cluster.data(), None);
    cluster.until_caught_up().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_hangs_in_a_snapshot_from_the_leader_says_so() {
    assert_hang_is_noticed(Reason::Lag).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_hangs_in_a_snapshot_before_it_rejoins_says_so() {
    assert_hang_is_noticed(Reason::Restart).await;
}
