//! A script for each hard defect, which forces on every seed what a search needs luck to find.
//!
//! The scripts use only what a strategy may: prompts, and faults of at most 2 s. A stock check fails each defect.

mod challenges;
mod lookups;
mod records;
mod requests;

use crate::quiet;
use larkspur::Larkspur;
use seedbed::discovery::Kit;
use seedbed::prelude::*;
use std::time::Duration;

/// How long the simulator's disk takes to sync.
const SYNC: Duration = millis(5);

/// Starts quiet nodes, and lets their first records reach the disk.
fn start<'a, const N: usize>(
    sim: &'a mut Sim<Larkspur>,
    names: [&str; N],
) -> Outcome<(Kit<'a, Larkspur>, [NodeId; N])> {
    let node = quiet(sim)?;
    let mut sim = Kit::new(sim);
    let nodes = names.map(|name| sim.start(name, node));
    sim.run_for(2 * SYNC)?;
    Ok((sim, nodes))
}

/// Gives two nodes a session, and each the other's record.
fn greet(sim: &mut Kit<'_, Larkspur>, node: NodeId, peer: NodeId) -> Outcome {
    let ping = sim.ping(node, peer);
    sim.wait(ping.ok()).within(secs(1))?;
    Ok(())
}
