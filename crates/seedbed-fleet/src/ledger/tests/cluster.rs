//! The fixture: coordinators that can be stopped, cut off and given other disks.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tracing_subscriber::EnvFilter;

use super::{SWEEP, begin, pass, trace_of};
use crate::config::{self, CoordinatorConfig, Layout, Membership};
use crate::ledger::backup_offer::BackupOffer;
use crate::ledger::*;
use crate::wire::{ClusterIdentity, Connection, CoordinatorId, Endpoint, Listener, Role, Service};

pub const RUNS: u64 = 1_000_000;
/// Turns a hang into a failure. No test is meant to come near it.
const HANG: Duration = Duration::from_secs(120);

pub async fn soon<T>(what: &str, work: impl Future<Output = T>) -> T {
    tokio::time::timeout(HANG, work).await.unwrap_or_else(|_| panic!("gave up waiting for {what}"))
}

/// The log is shown if the test fails. `RUST_LOG` can ask for more.
fn keep_a_log() {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "seedbed_fleet=info,fjall=warn".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_ansi(false).with_target(false);
    let _an_earlier_test_has_begun_it = log.with_test_writer().try_init();
}

pub fn identity(id: &str, coordinators: u64) -> ClusterIdentity {
    ClusterIdentity { id: id.into(), coordinators: coordinators as usize }
}

type Running = watch::Sender<BTreeMap<CoordinatorId, Ledger>>;

/// Coordinators that reach no peer, and pairs that do not reach each other.
#[derive(Default)]
struct Cuts {
    alone: Vec<CoordinatorId>,
    links: Vec<(CoordinatorId, CoordinatorId)>,
    /// One that no call reaches, although its own get out.
    closed: Option<CoordinatorId>,
}

impl Cuts {
    fn separate(&self, a: CoordinatorId, b: CoordinatorId) -> bool {
        [(a, b), (b, a)].iter().any(|link| self.alone.contains(&link.0) || self.links.contains(link))
    }
}

pub struct Cluster {
    pub settings: LedgerSettings,
    memberships: Vec<Membership>,
    running: Running,
    cut_off: watch::Sender<Cuts>,
    _listeners: JoinSet<()>,
    directory: TempDir,
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            // A status waits for a disk that hangs.
            let (statuses, said) = std::sync::mpsc::channel();
            for ledger in self.running_ledgers() {
                let statuses = statuses.clone();
                std::thread::spawn(move || statuses.send(ledger.status()).is_ok());
            }
            drop(statuses);
            while let Ok(status) = said.recv_timeout(Duration::from_secs(5)) {
                println!("at the failure: {status:?}");
            }
        }
    }
}

impl Cluster {
    /// A running cluster with an open sweep of [`RUNS`] runs.
    pub async fn new(coordinators: u64) -> Cluster {
        Cluster::with_log_kib(coordinators, LedgerSettings::default().log_kib).await
    }

    pub async fn with_log_kib(coordinators: u64, log_kib: u64) -> Cluster {
        keep_a_log();
        let directory = TempDir::new().unwrap();
        let layout = Layout { coordinators: (0..coordinators).map(|_| "127.0.0.1:0".into()).collect() };
        let files = config::init(&directory.path().join("config"), &layout).unwrap();
        let configs: Vec<_> =
            (1..=coordinators).map(|id| CoordinatorConfig::load(&files.coordinator(id)).unwrap()).collect();
        let sockets: Vec<_> =
            configs.iter().map(|(config, endpoint)| endpoint.listen(config.listen).unwrap()).collect();
        let memberships = configs.into_iter().map(|(mut config, _)| {
            config.cluster.coordinators = sockets.iter().map(|socket| socket.address().to_string()).collect();
            config.cluster
        });
        let memberships = memberships.collect();

        let (running, cut_off) = (Running::default(), watch::Sender::default());
        let listeners =
            (1..).zip(sockets).map(|(id, socket)| accept(id, socket, running.clone(), cut_off.clone()));
        let _listeners = listeners.collect();
        let settings = LedgerSettings { log_kib, ..LedgerSettings::default() };
        let cluster = Cluster { settings, memberships, running, cut_off, _listeners, directory };
        for id in cluster.ids() {
            Ledger::init(&cluster.data(id), &identity("test", coordinators)).unwrap();
            cluster.start(id);
        }
        cluster.write(begin(RUNS)).await;
        for id in cluster.ids() {
            cluster.until(id, LedgerPhase::has_rejoined).await;
        }
        cluster
    }

    pub fn ids(&self) -> Range<CoordinatorId> {
        1..self.memberships.len() as u64 + 1
    }

    /// The leader, then the other two of three.
    pub async fn roles(&self) -> [CoordinatorId; 3] {
        let leader = self.leader().await.status().id;
        [leader, leader % 3 + 1, (leader + 1) % 3 + 1]
    }

    pub fn data(&self, id: CoordinatorId) -> PathBuf {
        self.directory.path().join(id.to_string())
    }

    pub fn ledger(&self, id: CoordinatorId) -> Ledger {
        self.running.borrow()[&id].clone()
    }

    pub fn running_ledgers(&self) -> Vec<Ledger> {
        self.running.borrow().values().cloned().collect()
    }

    pub fn start(&self, id: CoordinatorId) -> Ledger {
        self.start_on(id, self.data(id))
    }

    /// Starts a coordinator that takes over `id`'s address, whether or not another is running.
    pub fn start_on(&self, id: CoordinatorId, data: PathBuf) -> Ledger {
        self.start_with(id, data, &self.membership(id))
    }

    /// The `[cluster]` table of `id`'s file.
    pub fn membership(&self, id: CoordinatorId) -> Membership {
        self.memberships[id as usize - 1].clone()
    }

    /// Starts a coordinator whose file has been edited to say `membership`.
    pub fn start_with(&self, id: CoordinatorId, data: PathBuf, membership: &Membership) -> Ledger {
        let config = LedgerConfig { cluster: "test".into(), id, data, settings: self.settings.clone() };
        let ledger = Ledger::start(config, Endpoint::new(membership).unwrap());
        self.give_address_to(id, &ledger);
        ledger
    }

    pub fn give_address_to(&self, id: CoordinatorId, ledger: &Ledger) {
        self.running.send_modify(|running| drop(running.insert(id, ledger.clone())));
    }

    /// Makes the running coordinator `id` read a file that says `membership`.
    pub fn edit_file(&self, id: CoordinatorId, membership: &Membership) {
        edit_file_of(&self.ledger(id), membership);
    }

    pub async fn stop(&self, id: CoordinatorId) {
        let ledger = self.ledger(id);
        self.running.send_modify(|running| drop(running.remove(&id)));
        soon("a shutdown", ledger.shut_down()).await;
    }

    pub fn empty_disk(&self, id: CoordinatorId) {
        fs::remove_dir_all(self.data(id)).unwrap();
    }

    /// Restarts `id`, keeping a copy of its disk for [`roll_back`](Self::roll_back).
    pub async fn back_up(&self, id: CoordinatorId) {
        self.stop(id).await;
        let copied =
            std::process::Command::new("cp").arg("-r").arg(self.data(id)).arg(self.backup(id)).status();
        assert!(copied.unwrap().success());
        self.start(id);
        self.until(id, LedgerPhase::has_rejoined).await;
    }

    pub fn roll_back(&self, id: CoordinatorId) {
        self.empty_disk(id);
        fs::rename(self.backup(id), self.data(id)).unwrap();
    }

    pub fn backup(&self, id: CoordinatorId) -> PathBuf {
        self.data(id).with_extension("backup")
    }

    /// Cuts each of `ids` off from every peer, and heals all others.
    pub fn cut_off(&self, ids: &[CoordinatorId]) {
        self.cut_off.send_replace(Cuts { alone: ids.to_vec(), ..Cuts::default() });
    }

    /// Cuts everyone off, and returns once every connection has ended.
    pub async fn cut_off_everyone(&self) {
        self.cut_off(&Vec::from_iter(self.ids()));
        soon("the connections to end", self.cut_off.closed()).await;
    }

    /// Cuts these pairs off from each other, and heals all others.
    pub fn cut_links(&self, links: &[(CoordinatorId, CoordinatorId)]) {
        self.cut_off.send_replace(Cuts { links: links.to_vec(), ..Cuts::default() });
    }

    /// Lets no call reach `id`, and heals all else.
    pub fn close_port(&self, id: CoordinatorId) {
        self.cut_off.send_replace(Cuts { closed: Some(id), ..Cuts::default() });
    }

    pub async fn until(&self, id: CoordinatorId, reached: impl FnMut(&LedgerPhase) -> bool) -> LedgerPhase {
        let mut phase = self.ledger(id).phase();
        let Ok(reached) = tokio::time::timeout(HANG, phase.wait_for(reached)).await else {
            panic!("coordinator {id} is still {}", self.ledger(id).status().phase);
        };
        reached.unwrap().clone()
    }

    /// A coordinator that leads and is not cut off.
    pub async fn leader(&self) -> Ledger {
        let search = async {
            loop {
                let mut started = self.running.subscribe();
                let mut cut_off = self.cut_off.subscribe();
                let mut candidates = started.borrow_and_update().clone();
                candidates.retain(|id, _| !cut_off.borrow().alone.contains(id));
                let leading = candidates.into_values().map(async |ledger| {
                    ledger
                        .phase()
                        .wait_for(|phase| matches!(phase, LedgerPhase::Leading { .. }))
                        .await
                        .unwrap();
                    ledger
                });
                let mut leading: FuturesUnordered<_> = leading.collect();
                tokio::select! {
                    Some(leader) = leading.next() => return leader,
                    _ = started.changed() => {}
                    _ = cut_off.changed() => {}
                }
            }
        };
        soon("a leader", search).await
    }

    /// Sends `request` to whoever leads, as a client would, until one of them answers.
    pub async fn ask<T>(
        &self,
        request: impl AsyncFn(Ledger) -> Result<T, LedgerError>,
    ) -> Result<T, LedgerError> {
        let retry = async {
            loop {
                match request(self.leader().await).await {
                    Err(LedgerError::NotLeader) => tokio::task::yield_now().await,
                    answer => return answer,
                }
            }
        };
        soon("an answer", retry).await
    }

    pub async fn write(&self, commands: Vec<Command>) -> (Vec<CommandResult>, Position) {
        self.ask(async |leader| leader.write(commands.clone()).await).await.unwrap()
    }

    /// The leader, and a connection on which it is about to send the pages of a backup.
    pub async fn begin_a_backup(&self) -> (CoordinatorId, Connection) {
        let endpoint = Endpoint::new(&self.membership(1)).unwrap();
        let (mut listener, mut file) =
            (endpoint.listen("127.0.0.1:0".parse().unwrap()).unwrap(), self.membership(2));
        file.coordinators[0] = listener.address().to_string();
        let caller = Endpoint::new(&file).unwrap();
        loop {
            let (connection, accepted) = tokio::join!(caller.connect(1, Service::Backup), listener.accept());
            let (leader, mut connection) = (self.leader().await, connection.unwrap());
            let id = leader.status().id;
            tokio::spawn(async move { leader.serve_backup(accepted.connection).await });
            if connection.recv::<BackupOffer>().await.unwrap().is_ok() {
                return (id, connection);
            }
        }
    }

    /// Returns once the leader has had a new answer from `id`. It has that to one write by the time that `id` applies the next.
    pub async fn until_heard(&self, id: CoordinatorId) {
        for _ in 0..2 {
            let (_, position) = self.write(Vec::new()).await;
            soon("a write", self.ledger(id).changes().wait_for(|at| *at >= position)).await.unwrap();
        }
    }

    /// Saves a pass for each of `runs`.
    pub async fn save(&self, runs: Range<u64>) -> Position {
        let (answers, position) = self.write(runs.map(pass).collect()).await;
        assert!(answers.iter().all(Result::is_ok), "{answers:?}");
        position
    }

    /// Saves verdicts from run `first` on, until every running coordinator has purged entries that it had not
    /// applied before. Returns the next run.
    pub async fn save_until_purged(&self, mut first: u64) -> u64 {
        let start = self.leader().await.status().applied;
        while self.running.borrow().values().any(|ledger| ledger.status().purged <= start + 1) {
            self.save(first..first + 2).await;
            first += 2;
        }
        first
    }

    /// Asserts that runs `0..count` and no others are saved, once each, and that `id` comes to hold them too.
    pub async fn assert_saved(&self, id: CoordinatorId, count: u64) {
        let read = self.ask(async |leader| leader.read(Position::default(), saved_runs).await);
        let (runs, position) = read.await.unwrap();
        assert_eq!(runs, Vec::from_iter(0..count));
        let ledger = self.ledger(id);
        // Damage to a filter is found only by a look-up. That read then fails, and the disk is repaired.
        let read_own_copy = async {
            loop {
                self.until(id, LedgerPhase::has_rejoined).await;
                ledger.changes().wait_for(|applied| *applied >= position).await.unwrap();
                match ledger.read_local(saved_runs).await {
                    Err(LedgerError::NotLeader) => tokio::task::yield_now().await,
                    read => return read.unwrap(),
                }
            }
        };
        assert_eq!(soon("a follower's copy", read_own_copy).await, runs);
    }
}

pub fn edit_file_of(ledger: &Ledger, membership: &Membership) {
    ledger.peers().endpoint.reloader().reload(membership).unwrap();
}

/// The runs that have a verdict, after checking each one's trace.
pub fn saved_runs(view: &LedgerView) -> Result<Vec<u64>, QueryError> {
    let mut runs: Vec<_> = view.verdicts(SWEEP, 0, usize::MAX)?.iter().map(|saved| saved.run).collect();
    for &run in &runs {
        assert_eq!(view.trace(SWEEP, run)?, trace_of(run));
    }
    runs.sort_unstable();
    Ok(runs)
}

/// Every file under `directory`, in order.
pub fn files_under(directory: &Path) -> Vec<PathBuf> {
    let paths: BTreeSet<_> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.into_iter().flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

async fn accept(id: CoordinatorId, mut socket: Listener, running: Running, cut_off: watch::Sender<Cuts>) {
    loop {
        let accepted = socket.accept().await;
        let Role::Coordinator(from) = accepted.caller.role else { continue };
        let Some(ledger) = running.borrow().get(&id).cloned() else { continue };
        let mut cut_off = cut_off.subscribe();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = cut_off.wait_for(|cuts| cuts.separate(id, from) || cuts.closed == Some(id)) => {}
                () = ledger.serve_peer(from, accepted.connection) => {}
            }
        });
    }
}
