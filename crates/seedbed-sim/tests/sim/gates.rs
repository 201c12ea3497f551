//! Scripts can force an order of deliveries.

use crate::fixture::*;
use seedbed_format::log::What;
use seedbed_format::{Choices, Strategy};
use seedbed_node::{millis, secs};
use seedbed_sim::{event, packet};
use std::collections::BTreeSet;

fn parts_delivered(seed: u64, script: Script) -> Vec<u8> {
    let (ending, log) = play_attempt(&attempt(seed, Strategy::Guided, Choices::Strategy), script);
    assert_eq!(ending.conclusion, seedbed_format::Conclusion::Passed);
    let part =
        |what: &What| if let What::Deliver(datagram) = what { Some(datagram.label.part) } else { None };
    log.iter().filter_map(|entry| part(&entry.what)).filter(|&part| part > 0).collect()
}

#[test]
fn links_keep_order_unless_told_otherwise() {
    for seed in 0..50 {
        let order = parts_delivered(seed, |sim| {
            let (ada, bob) = pair(sim);
            ask(sim, ada, bob);
            sim.run_for(secs(1))
        });
        assert_eq!(order, [1, 2, 3]);
    }
}

#[test]
fn held_datagrams_go_in_the_chosen_order() {
    let order = parts_delivered(1, |sim| {
        let (ada, bob) = pair(sim);
        let gate = sim.hold(packet!(Answer).between(ada, bob));
        ask(sim, ada, bob);
        sim.wait(gate.caught(3)).within(secs(1))?;
        sim.release_only(gate, packet!(Answer { part: 3, .. }));
        sim.release_only(gate, packet!(Answer).first(1));
        sim.discard(gate);
        sim.run_for(secs(1))
    });
    assert_eq!(order, [3, 1]);
}

#[test]
fn any_order_reaches_all_six() {
    let script: Script = |sim| {
        let (ada, bob) = pair(sim);
        let gate = sim.hold(packet!(Answer));
        ask(sim, ada, bob);
        sim.wait(gate.holds_from([bob])).within(secs(1))?;
        sim.release_in_any_order(gate);
        sim.run_for(secs(1))
    };
    assert_eq!((0..60).map(|seed| parts_delivered(seed, script)).collect::<BTreeSet<_>>().len(), 6);
}

#[test]
fn gates_drop_duplicate_and_delay() {
    let order = parts_delivered(1, |sim| {
        let (ada, bob) = pair(sim);
        sim.delay(packet!(Answer { part: 1, .. }), millis(300));
        sim.drop(packet!(Answer { part: 2, .. }));
        sim.duplicate(packet!(Answer { part: 3, .. }).to(ada));
        ask(sim, ada, bob);
        sim.wait(event!(Event::Got(1))).within(secs(1)).map(drop)
    });
    assert_eq!(order, [3, 3, 1]);
}

#[test]
fn a_race_that_never_forms_fails_and_says_what_was_caught() {
    let one_sided = fails(|sim| {
        let (ada, bob) = pair(sim);
        let gate = sim.hold(packet!(Ask));
        ask(sim, ada, bob);
        sim.wait(gate.holds_from([ada, bob])).within(secs(1))
    });
    assert!(one_sided.message.contains("holds [Ask from ada to bob]"), "{}", one_sided.message);
    let idle = fails(|sim| {
        sim.drop(packet!(Ask));
        sim.run_for(secs(1))
    });
    assert_eq!(idle.check, "gates-catch");
}

#[test]
fn a_gate_that_caught_nothing_says_why() {
    let preempted = fails(|sim| {
        let (ada, bob) = pair(sim);
        sim.drop(packet!(Ask));
        let gate = sim.hold(packet!(Ask));
        ask(sim, ada, bob);
        sim.wait(gate.caught(1)).within(secs(1))
    });
    assert!(preempted.message.contains("another `hold` or `drop` gate took"), "{}", preempted.message);
    let released_too_soon = fails(|sim| {
        let (ada, bob) = pair(sim);
        let gate = sim.hold(packet!(Answer));
        ask(sim, ada, bob);
        sim.release(gate);
        sim.run_for(secs(1))
    });
    let message = released_too_soon.message;
    assert!(message.contains("released or discarded before any datagram matched Answer"), "{message}");
}
