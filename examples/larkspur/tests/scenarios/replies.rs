//! Races inside split replies, forced on every seed. The stock check `reply-whole` watches each.

use crate::{quiet, race};
use larkspur::Larkspur;
use seedbed::discovery::kind::Nodes;
use seedbed::discovery::{Command, Kit};
use seedbed::prelude::*;

/// At least three parts' worth. Bob adds Ada's own record to them.
const RECORDS: u16 = 12;

fn duplicate_overtakes_tail(sim: &mut Sim<Larkspur>) -> Outcome {
    let node = quiet(sim)?;
    let mut sim = Kit::new(sim);
    let records = sim.strangers(RECORDS);
    let (ada, bob) = (sim.start("ada", node), sim.start("bob", node));
    sim.command(bob, Command::Learn(records.clone()));
    sim.duplicate(packet!(Nodes { part: 1, .. }).from(bob));
    let late = sim.hold(packet!(Nodes { part: 2, .. }).from(bob));

    let query = sim.find_nodes(ada, bob);
    sim.wait(late.caught(1)).within(secs(1))?;
    // By now Ada has as many parts as the total says, but one of them twice.
    sim.run_for(millis(100))?;
    sim.release(late);

    let reply = sim.wait(query.ok()).within(secs(1))?;
    sim.check("the reply has every record", records.iter().all(|record| reply.contains(record.tag())))
}

race!(duplicate_overtakes_tail, [], a_duplicate_part_does_not_complete_a_reply, a_duplicate_part_exposes_counting_it,
    "duplicate-part-counted" => "reply-whole");

#[seedbed::scenario(faults = [reorder, duplicate], params(defect = "none"))]
fn restart_mid_reply(sim: &mut Sim<Larkspur>) -> Outcome {
    let node = quiet(sim)?;
    let mut sim = Kit::new(sim);
    let records = sim.strangers(RECORDS);
    let (ada, bob) = (sim.start("ada", node), sim.start("bob", node));
    sim.command(bob, Command::Learn(records.clone()));
    let tail = sim.hold(packet!(Nodes { part: 2.., .. }).from(bob));

    let query = sim.find_nodes(ada, bob);
    sim.wait(delivered!(Nodes { part: 1, .. }).to(ada)).within(secs(2))?;

    sim.crash(bob); // Memory and timers go; synced storage stays.
    sim.discard(tail);
    sim.restart(bob);
    // The same records come back in another order, so the same request now has different parts.
    sim.command(bob, Command::Learn(records.iter().rev().cloned().collect()));

    let reply = sim.wait(query.finished()).within(secs(10))?;
    sim.sometimes("the retry completes", reply.is_complete());
    let lost = reply.records().is_some_and(|got| !records.iter().all(|record| got.contains(record.tag())));
    sim.check("a complete reply has every record", !(reply.is_complete() && lost))
}

race!(restart_mid_reply, [reorder, duplicate], restart_mid_reply_loses_no_records, restart_mid_reply_exposes_mixed_parts,
    "parts-mixed-across-restart" => "reply-whole");
