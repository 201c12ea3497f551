//! Seeded histories of a whole fleet, in virtual time.
//!
//! Each history runs the product's leader, workers, dispatcher, rejoin gate, log and ledger state machine. Its seed
//! chooses the fleet, the sweeps and the faults. Then the faults end, and every sweep must finish. The promises are
//! checked throughout. To replay one seed and see its events:
//!
//! ```sh
//! SEEDBED_FLEET_SEEDS=17 cargo test --release -p seedbed-fleet --lib histories::every -- --nocapture
//! ```
//!
//! | Module | Job |
//! | --- | --- |
//! | `world` | The queue of events, and the processes that they happen to |
//! | `coordinators`, `workers` | The drivers around the state machines |
//! | `sessions` | Connections between workers and leaders |
//! | `workload` | The sweeps, and what their runs do |
//! | `faults` | What goes wrong |
//! | `promises` | The checks |

mod coordinators;
mod faults;
mod promises;
mod sessions;
mod workers;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::panic::catch_unwind;

use rayon::prelude::*;
use seedbed_format::Seeds;

use world::{Summary, World};

const HISTORIES: u64 = 10_000;

/// Each must happen in at least one history of a thousand, or the histories would prove little about it.
const SITUATIONS: [&str; 14] = [
    "a sweep outlived its leader",
    "a worker joined with unconfirmed reports",
    "a coordinator rejoined on an empty disk",
    "a coordinator rejoined on an old disk",
    "a coordinator ran with a wrong file",
    "a worker drained with a job running",
    "an early audit was reported",
    "a dispute took a step",
    "a pass was refused after an alarm",
    "a trace was uploaded in chunks",
    "a result was saved twice",
    "a run was inconclusive",
    "an audit found a mismatch",
    "an audit was abandoned",
];

#[test]
fn every_history_keeps_the_promises() {
    let chosen = std::env::var("SEEDBED_FLEET_SEEDS").ok().map(|seeds| seeds.parse::<Seeds>().unwrap());
    let first = chosen.map_or(0, Seeds::first);
    let count = chosen.map_or(HISTORIES, |seeds| seeds.count().expect("the range of seeds must end"));
    let outcomes = (first..first + count)
        .into_par_iter()
        .map(|seed| catch_unwind(|| World::run(seed, count == 1)).map_err(|_| seed));
    let summaries: Vec<Summary> = outcomes.collect::<Result<_, _>>().unwrap_or_else(|seed| {
        panic!("a history broke a promise; replay it with SEEDBED_FLEET_SEEDS={seed}")
    });

    let mut reached = BTreeMap::from(SITUATIONS.map(|situation| (situation, 0)));
    for situation in summaries.iter().flat_map(|summary| &summary.situations) {
        *reached.get_mut(situation).expect("every situation is listed") += 1;
    }
    let events: u64 = summaries.iter().map(|summary| summary.events).sum();
    println!(
        "{count} histories had {events} events, and so many of them reached each situation: {reached:#?}"
    );
    assert!(reached.values().all(|&histories| histories >= count / 1000), "the histories reach too little");
}

#[test]
fn a_seed_gives_the_same_history_every_time() {
    let histories = || Vec::from_iter((0..100).map(|seed| World::run(seed, false)));
    let (first, second) = rayon::join(histories, histories);
    assert_eq!(first, second);
    assert_ne!(first[0], first[1]);
}
