//! Ways to make a lookup miss its target.

use crate::{quiet, race};
use larkspur::Larkspur;
use seedbed::discovery::{Command, Kit, RecordTags};
use seedbed::prelude::*;

/// `lookup-recall` judges 128 owed nodes at a time, and each lookup here owes two.
const LOOKUPS: usize = 64;

/// The 16 peers that Ada holds closest to Bob are all dead. Her one live peer is farther, and knows Bob.
fn stale_bucket(sim: &mut Sim<Larkspur>) -> Outcome {
    let node = quiet(sim)?;
    let mut sim = Kit::new(sim);
    sim.faults_end_at(sim.now() + secs(1));
    let ada = sim.start("ada", node);
    let mut others: [_; 64] = std::array::from_fn(|index| sim.start(&format!("peer{index}"), node));
    sim.run_for(secs(1))?;

    let own = sim.record(ada).id.tag();
    others.sort_by_key(|&node| sim.record(node).id.tag().distance(own));
    let [near, ref between @ .., bob] = others;
    let dead = &between[between.len() - 16..];
    dead.iter().for_each(|&node| sim.crash(node));
    let (bob, known) = (sim.record(bob), dead.iter().chain([&near]).map(|&node| sim.record(node)).collect());
    sim.command(near, Command::Learn(vec![bob.clone()]));
    sim.command(ada, Command::Learn(known));
    sim.run_for(secs(5))?;

    let lookups = Vec::from_iter((0..LOOKUPS).map(|_| sim.look_up(ada, bob.id)));
    let mut found = Vec::new();
    for lookup in lookups {
        found.push(sim.wait(lookup).within(secs(21))?);
    }
    let has_bob = |found: &RecordTags| found.iter().any(|record| record.peer() == bob.id.tag());
    sim.check("every lookup finds Bob", found.iter().all(has_bob))
}

race!(stale_bucket, [], a_lookup_gets_past_a_stale_bucket, a_stale_bucket_exposes_a_lookup_that_gives_up,
    "stale-bucket-ends-lookup" => "lookup-recall");
