//! Builds travelling between workers over loopback TLS, past sources that misbehave.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use seedbed_format::Digest;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::transfer::Pull;
use super::*;
use crate::config::{self, CoordinatorConfig, Layout, WorkerConfig};
use crate::wire::{Endpoint, Listener};

/// What a source does after sending two good chunks.
#[derive(Clone, Copy, Debug)]
enum Fault {
    Dies,
    Pauses,
    Corrupts,
}

/// One coordinator that holds a pack of several chunks, and the leader's tree.
struct Fleet {
    directory: tempfile::TempDir,
    build: Vec<u8>,
    pack: Arc<Pack>,
    worker: Endpoint,
    sources: Mutex<Sources>,
    /// Who was told to use which source, in order.
    choices: Mutex<Vec<(SocketAddr, BuildSource)>>,
}

const FILE: Digest = Digest([7; 32]);

fn listen(endpoint: &Endpoint) -> Listener {
    endpoint.listen(([127, 0, 0, 1], 0).into()).unwrap()
}

/// Keeps a paused clock at the pace of the real one, except while this thread gets no processor. All the test's
/// machines share the thread, and on a busy host they would take each other for silent.
async fn keep_time() {
    const STEP: std::time::Duration = std::time::Duration::from_millis(10);
    loop {
        // A paused clock does not jump ahead while a blocking task runs.
        tokio::task::spawn_blocking(|| std::thread::sleep(STEP)).await.unwrap();
        tokio::time::advance(STEP).await;
    }
}

impl Fleet {
    fn new() -> Arc<Self> {
        tokio::spawn(keep_time());
        let directory = tempfile::tempdir().unwrap();
        let files =
            config::init(directory.path(), &Layout { coordinators: vec!["127.0.0.1:0".into()] }).unwrap();
        let mut listener = listen(&CoordinatorConfig::load(&files.coordinator(1)).unwrap().1);
        let mut membership = WorkerConfig::load(&files.worker()).unwrap().0.cluster;
        membership.coordinators = vec![listener.address().to_string()];

        let build = sample_build(1, 2_500_000);
        let pack = Arc::new(Pack::new(&build).unwrap());
        let served = pack.clone();
        tokio::spawn(async move {
            loop {
                let pack = served.clone();
                tokio::spawn(serve_pack(listener.accept().await.connection, async |_| Some(pack)));
            }
        });
        let worker = Endpoint::new(&membership).unwrap();
        let (sources, choices) = (Mutex::new(Sources::new(1)), Mutex::default());
        Arc::new(Self { directory, build, pack, worker, sources, choices })
    }

    fn choose(&self, worker: SocketAddr, failed: bool) -> BuildSource {
        let source = self.sources.lock().unwrap().choose(Instant::now(), FILE, worker, failed);
        self.choices.lock().unwrap().push((worker, source));
        source
    }

    /// Gives the next place in the tree to a worker with this fault.
    fn add_faulty_worker(&self, fault: Fault) {
        let mut listener = listen(&self.worker);
        self.choose(listener.address(), false);
        let chunks = self.pack.chunks.clone();
        tokio::spawn(async move {
            let mut held = Vec::new();
            loop {
                let mut connection = listener.accept().await.connection;
                connection.recv::<Pull>().await.unwrap();
                connection.send(&chunks[0]).await.unwrap();
                connection.send(&chunks[1]).await.unwrap();
                match fault {
                    Fault::Dies => continue,
                    Fault::Pauses => {}
                    Fault::Corrupts => connection.send(&chunks[1]).await.unwrap(),
                }
                held.push(connection);
            }
        });
    }

    /// Lets workers obtain the build side by side, each with the cache of its number, and checks each copy.
    async fn deliver_to(self: &Arc<Self>, workers: usize) {
        let mut deliveries = JoinSet::new();
        for number in 0..workers {
            let cache = Cache::new(self.directory.path().join(format!("cache-{number}")), u64::MAX);
            let (distributor, listener) =
                (Distributor::new(self.worker.clone(), cache), listen(&self.worker));
            let (fleet, address) = (self.clone(), listener.address());
            tokio::spawn(distributor.clone().serve(listener));
            deliveries.spawn(async move {
                let manifest = fleet.pack.manifest();
                let ask = |failed| std::future::ready((manifest.clone(), fleet.choose(address, failed)));
                let cached = distributor.obtain(manifest.digest, FILE, ask).await.unwrap();
                assert!(std::fs::read(cached.path()).unwrap() == fleet.build);
            });
        }
        deliveries.join_all().await;
    }

    /// The sources that workers left for another.
    fn abandoned(&self) -> Vec<BuildSource> {
        let choices = self.choices.lock().unwrap();
        let moved_on =
            |index: usize| choices[index + 1..].iter().any(|(worker, _)| *worker == choices[index].0);
        (0..choices.len()).filter(|&index| moved_on(index)).map(|index| choices[index].1).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn the_coordinator_sends_two_copies_and_the_workers_do_the_rest() {
    let fleet = Fleet::new();
    fleet.deliver_to(14).await;
    let choices = fleet.choices.lock().unwrap();
    assert_eq!(choices.iter().filter(|(_, source)| *source == BuildSource::Coordinator(1)).count(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_cached_build_is_not_fetched_again() {
    let fleet = Fleet::new();
    fleet.deliver_to(1).await;
    fleet.deliver_to(1).await;
    assert_eq!(fleet.choices.lock().unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn only_those_directly_beneath_a_faulty_source_have_to_move() {
    for fault in [Fault::Dies, Fault::Pauses, Fault::Corrupts] {
        let fleet = Fleet::new();
        fleet.add_faulty_worker(fault);
        fleet.deliver_to(13).await;
        let faulty = BuildSource::Worker(fleet.choices.lock().unwrap()[0].0);
        assert_eq!(fleet.abandoned(), [faulty, faulty], "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_source_that_never_finishes_the_handshake_is_left() {
    let fleet = Fleet::new();
    let frozen = listen(&fleet.worker);
    fleet.choose(frozen.address(), false);
    fleet.deliver_to(2).await;
    assert_eq!(fleet.abandoned(), [BuildSource::Worker(frozen.address())]);
}

#[tokio::test(start_paused = true)]
async fn a_source_that_answers_only_after_another_was_called_is_still_used() {
    let fleet = Fleet::new();
    let (mut slow, frozen) = (listen(&fleet.worker), listen(&fleet.worker));
    let (slow_address, moved_on) = (slow.address(), Notify::new());
    let ask = |failed| {
        if failed {
            moved_on.notify_one();
        }
        let source = BuildSource::Worker(if failed { frozen.address() } else { slow_address });
        std::future::ready((fleet.pack.manifest().clone(), source))
    };
    let answer_late = async {
        moved_on.notified().await;
        serve_pack(slow.accept().await.connection, async |_| Some(fleet.pack.clone())).await
    };

    let distributor =
        Distributor::new(fleet.worker.clone(), Cache::new(fleet.directory.path().join("cache"), u64::MAX));
    let both =
        async { tokio::join!(distributor.obtain(fleet.pack.manifest().digest, FILE, ask), answer_late) };
    let (cached, _) = timeout(Duration::from_secs(60), both).await.expect("the first call was given up");
    assert!(std::fs::read(cached.unwrap().path()).unwrap() == fleet.build);
}

#[tokio::test(start_paused = true)]
async fn a_pack_of_another_build_is_refused() {
    let fleet = Fleet::new();
    let distributor =
        Distributor::new(fleet.worker.clone(), Cache::new(fleet.directory.path().join("cache"), u64::MAX));
    let ask = |_| std::future::ready((fleet.pack.manifest().clone(), BuildSource::Coordinator(1)));
    let error = distributor.obtain(Digest::of(b"what the sweep names"), FILE, ask).await.unwrap_err();
    assert_eq!(error.to_string(), "the packed build is damaged: it holds another build");
}

#[tokio::test(start_paused = true)]
async fn only_the_newest_downloads_stay_in_memory() {
    let fleet = Fleet::new();
    let distributor = Distributor::new(fleet.worker.clone(), Cache::new(fleet.directory.path().into(), 0));
    let keep = |mib: usize| {
        let relay = Arc::default();
        let offered = Arc::downgrade(&relay);
        distributor.keep_offering(relay, mib << 20);
        offered
    };
    let offers = [30, 30, 30].map(keep);
    assert_eq!(offers.each_ref().map(|offer| offer.strong_count()), [0, 1, 1]);
    assert_eq!(keep(500).strong_count(), 1);
    assert_eq!(offers.map(|offer| offer.strong_count()), [0, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn after_an_edit_only_the_changed_and_the_damaged_chunks_are_fetched() {
    let fleet = Fleet::new();
    let earlier = Pack::new(&[&fleet.build[..1000], b"an edit", &fleet.build[1000..]].concat()).unwrap();
    let [cache, other] =
        ["cache", "cache-0"].map(|name| Cache::new(fleet.directory.path().join(name), u64::MAX));
    [&cache, &other].iter().for_each(|cache| drop(cache.insert(&earlier).unwrap()));
    let (manifest, chunks) = (fleet.pack.manifest(), &fleet.pack.chunks);
    std::fs::write(
        fleet.directory.path().join(format!("cache/{}.chunk", manifest.chunks[3].digest)),
        "damage",
    )
    .unwrap();
    let mut source = listen(&fleet.worker);
    let address = source.address();
    let send_two = async {
        let mut connection = source.accept().await.connection;
        assert_eq!(connection.recv::<Pull>().await.unwrap().held.len(), chunks.len() - 2);
        connection.send(&chunks[0]).await.unwrap();
        connection.send(&chunks[3]).await.unwrap();
        connection
    };

    let distributor = Distributor::new(fleet.worker.clone(), cache);
    let ask = |_| std::future::ready((manifest.clone(), BuildSource::Worker(address)));
    let (cached, _) = tokio::join!(distributor.obtain(manifest.digest, FILE, ask), send_two);
    assert!(std::fs::read(cached.unwrap().path()).unwrap() == fleet.build);

    // A worker that fetches only some passes on them all.
    fleet.deliver_to(6).await;
    assert_eq!(fleet.abandoned(), []);
}

#[tokio::test(start_paused = true)]
async fn a_source_that_is_slow_but_never_silent_is_left() {
    let fleet = Fleet::new();
    let (mut listener, chunks) = (listen(&fleet.worker), fleet.pack.chunks.clone());
    let slow = listener.address();
    // The third place is beneath the first.
    fleet.choose(slow, false);
    fleet.add_faulty_worker(Fault::Dies);
    tokio::spawn(async move {
        let mut connection = listener.accept().await.connection;
        for chunk in chunks {
            for _ in 0..12 {
                connection.sender.beat().await?;
                tokio::time::sleep(Duration::from_millis(250)).await;
            }
            connection.send(&chunk).await?;
        }
        connection.recv::<Pull>().await
    });

    fleet.deliver_to(1).await;

    assert_eq!(fleet.abandoned(), [BuildSource::Worker(slow)]);
}
