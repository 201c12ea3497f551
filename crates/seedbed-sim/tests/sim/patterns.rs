//! Patterns can depend on values at run time, and add up when they are narrowed twice.

use crate::fixture::*;
use seedbed_node::secs;
use seedbed_sim::{Outcome, Sim, Traffic, delivered, event, packet, sent};

#[test]
fn a_guard_captures_a_value() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        let gate = sim.hold(packet!(Answer));
        ask(sim, ada, bob);
        sim.wait(gate.caught(3)).within(secs(1))?;
        for wanted in [2, 3, 1] {
            sim.release_only(gate, packet!(Answer { part, .. } if *part == wanted));
            let got = sim.wait(event!(Event::Got(_))).within(secs(1))?;
            sim.check_eq("the part", got.event, Event::Got(wanted))?;
        }
        Ok(())
    });
}

#[test]
fn naming_ends_twice_covers_both() {
    /// Ada asks Bob, and Cy only looks on.
    fn forbid(sim: &mut Sim<Puppet>, traffic: fn([seedbed_sim::NodeId; 3]) -> Traffic) -> Outcome {
        let nodes = ["ada", "bob", "cy"].map(|name| sim.start(name, ()));
        sim.never("an ask", traffic(nodes)).over(..secs(1));
        ask(sim, nodes[0], nodes[1]);
        Ok(())
    }
    let scripts: [Script; 3] = [
        |sim| forbid(sim, |[ada, _, cy]| sent!(Ask).from(ada).from(cy)),
        |sim| forbid(sim, |[_, bob, cy]| delivered!(Ask).to(bob).to(cy)),
        |sim| forbid(sim, |[ada, bob, cy]| sent!(Ask).between(bob, ada).between(bob, cy)),
    ];
    assert_eq!(scripts.map(|script| fails(script).cause), ["it happened"; 3]);
    passes(|sim| forbid(sim, |[ada, bob, _]| sent!(Ask).between(ada, bob).from(bob)));
}
