//! One node's pure result serves another.

use crate::fixture::*;
use seedbed_node::secs;
use seedbed_sim::{NodeId, Outcome, Sim, event};

fn adds(sim: &mut Sim<Puppet>, node: NodeId, terms: [u8; 2], computed: bool) -> Outcome {
    let expected = Event::Added { sum: terms[0] + terms[1], computed };
    sim.command(node, Command::Add(terms));
    sim.wait(event!(seen if *seen == expected).on(node)).within(secs(1)).map(drop)
}

#[test]
fn a_result_serves_its_own_inputs_and_no_others() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        adds(sim, ada, [1, 2], true)?;
        adds(sim, bob, [1, 2], false)?;
        adds(sim, bob, [2, 1], true)?;
        adds(sim, bob, [1, 3], true)?;
        adds(sim, bob, [2, 2], true)
    });
}

#[test]
fn without_sharing_each_node_computes() {
    passes(|sim| {
        sim.set_sharing(false);
        let (ada, bob) = pair(sim);
        adds(sim, ada, [1, 2], true)?;
        adds(sim, bob, [1, 2], true)
    });
}
