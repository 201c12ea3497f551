//! No node's result serves another.

use crate::fixture::*;
use seedbed_node::secs;
use seedbed_sim::{NodeId, Outcome, Sim, event};

fn adds(sim: &mut Sim<Puppet>, node: NodeId, terms: [u8; 2]) -> Outcome {
    let expected = Event::Added { sum: terms[0] + terms[1], computed: true };
    sim.command(node, Command::Add(terms));
    sim.wait(event!(seen if *seen == expected).on(node)).within(secs(1)).map(drop)
}

#[test]
fn each_node_computes_what_it_has_asked_to_share() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        [ada, ada, bob].into_iter().try_for_each(|node| adds(sim, node, [1, 2]))
    });
}
