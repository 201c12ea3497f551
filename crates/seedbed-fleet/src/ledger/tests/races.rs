//! Seeded sequences of faults, while rival writers race to give each run a different verdict.

use std::collections::BTreeMap;
use std::sync::Mutex;

use fastrand::Rng;
use futures_util::future::join_all;
use seedbed_format::{Digest, RunOutcome};
use tokio::sync::watch;

use super::cluster::{Cluster, RUNS, soon};
use super::{SWEEP, noise, save};
use crate::ledger::*;

const WRITERS: u64 = 3;

/// What the writers have been told, and how far the fastest has come.
#[derive(Default)]
struct Confirmed {
    /// The checksum of each verdict that was answered with `New`.
    winners: Mutex<BTreeMap<u64, Digest>>,
    runs: watch::Sender<u64>,
    done: watch::Sender<bool>,
}

async fn write_until_done(cluster: &Cluster, writer: u64, confirmed: &Confirmed) {
    for run in (0..RUNS).take_while(|_| !*confirmed.done.borrow()) {
        let trace = noise(run * WRITERS + writer, 300);
        let (answers, _) = cluster.write(vec![save(SWEEP, run, RunOutcome::Pass, trace.clone())]).await;
        if answers == [Ok(CommandEffect::New)] {
            let earlier = confirmed.winners.lock().unwrap().insert(run, Digest::of(&trace));
            assert_eq!(earlier, None, "run {run} got two verdicts");
        }
        confirmed.runs.send_modify(|runs| *runs = (run + 1).max(*runs));
    }
}

/// Waits until the writers have come `runs` further.
async fn progress(confirmed: &Confirmed, runs: u64) {
    let goal = *confirmed.runs.borrow() + runs;
    soon("the writers", confirmed.runs.subscribe().wait_for(|&runs| runs >= goal)).await.unwrap();
}

async fn strike(cluster: &Cluster, random: &mut Rng, confirmed: &Confirmed) {
    let victim = if random.bool() { cluster.leader().await.status().id } else { random.u64(cluster.ids()) };
    let fault = random.choice(["cut off", "restart", "empty disk", "old disk", "all at once"]).unwrap();
    println!("{fault}: coordinator {victim}");
    match fault {
        "cut off" => cluster.cut_off(&[victim]),
        "old disk" => cluster.back_up(victim).await,
        _ => {}
    }
    progress(confirmed, random.u64(1..100)).await;
    let stopped = match fault {
        "cut off" => Vec::new(),
        "all at once" => cluster.ids().collect(),
        _ => vec![victim],
    };
    join_all(stopped.iter().map(|&id| cluster.stop(id))).await;
    match fault {
        "old disk" => cluster.roll_back(victim),
        "empty disk" | "all at once" => cluster.empty_disk(victim),
        _ => {}
    }
    cluster.cut_off(&[]);
    for &id in &stopped {
        cluster.start(id);
    }
    // One bad disk at a time always leaves a copy, and a restart needs every peer.
    for id in cluster.ids() {
        cluster.until(id, LedgerPhase::has_rejoined).await;
    }
}

async fn weather(coordinators: u64, seed: u64, faults: u32) {
    println!("{coordinators} coordinators, seed {seed}");
    let cluster = Cluster::with_log_kib(coordinators, 16).await;
    let (mut random, confirmed) = (Rng::with_seed(seed), Confirmed::default());
    let writers = join_all((0..WRITERS).map(|writer| write_until_done(&cluster, writer, &confirmed)));
    let faults = async {
        for _ in 0..faults {
            strike(&cluster, &mut random, &confirmed).await;
        }
        confirmed.done.send_replace(true);
    };
    tokio::join!(writers, faults);

    let (_, end) = cluster.write(Vec::new()).await;
    let winners = confirmed.winners.into_inner().unwrap();
    for ledger in cluster.ids().map(|id| cluster.ledger(id)) {
        soon("a follower to apply", ledger.changes().wait_for(|applied| *applied >= end)).await.unwrap();
        let saved = ledger.read_local(|view| view.verdicts(SWEEP, 0, usize::MAX)).await.unwrap();
        assert!(saved.iter().map(|saved| saved.run).eq(0..*confirmed.runs.borrow()));
        assert!(winners.iter().all(|(&run, &checksum)| saved[run as usize].verdict.checksum == checksum));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn three_coordinators_give_each_run_one_verdict() {
    weather(3, 0, 12).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn five_coordinators_give_each_run_one_verdict() {
    weather(5, 0, 8).await;
}

// This tries many more faults. It is off for its length, so run it after a change to the ledger. See
// `journal/retirement.md`.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes a quarter of an hour"]
async fn a_thousand_faults() {
    for seed in 1..=50 {
        weather(if seed % 2 == 0 { 3 } else { 5 }, seed, 20).await;
    }
}
