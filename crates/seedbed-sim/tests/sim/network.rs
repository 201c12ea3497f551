//! The network keeps its word about latency, order and delivery, and gates compose.

use crate::fixture::*;
use crate::story::*;
use seedbed_format::Strategy;
use seedbed_format::log::{Entry, What};
use seedbed_node::{millis, secs};
use seedbed_sim::{Faults, Links, Loss, NodeId, Outcome, Packets, Sim, delivered, event, packet};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

const STRATEGIES: [Strategy; 4] = [Strategy::Plain, Strategy::Dense, Strategy::Pct, Strategy::Guided];

/// Where the second node to be started will be.
fn second_address() -> SocketAddr {
    ([10, 0, 1, 1], 9000).into()
}

/// Two nodes ask each other again and again, over links that take 200 to 250 ms.
fn chatter(sim: &mut Sim<Puppet>, faults: Faults) -> Outcome {
    sim.set_links(Links { latency: millis(200)..millis(250), ..Links::default() });
    sim.allow(faults);
    let (ada, bob) = pair(sim);
    for _ in 0..50 {
        ask(sim, ada, bob);
        ask(sim, bob, ada);
        sim.run_for(millis(70))?;
    }
    sim.run_for(secs(5))
}

fn logs(script: Script) -> impl Iterator<Item = Vec<Entry>> {
    STRATEGIES.into_iter().flat_map(move |strategy| (0..20).map(move |seed| log_of(seed, strategy, script)))
}

#[test]
fn no_fault_beats_the_least_latency() {
    for entry in logs(|sim| chatter(sim, Faults::all())).flatten() {
        if let What::Deliver(datagram) = entry.what {
            assert!(entry.time - datagram.sent >= millis(200), "{entry:?}");
        }
    }
}

#[test]
fn without_reorder_a_datagram_first_arrives_in_the_order_of_its_link() {
    let mut copies = 0;
    for log in logs(|sim| chatter(sim, Faults::DROP | Faults::DUPLICATE | Faults::DELAY)) {
        let (mut sends, mut arrived, mut latest) = (BTreeMap::new(), BTreeSet::new(), BTreeMap::new());
        for entry in log {
            match entry.what {
                What::Send(..) => _ = sends.insert(entry.id, entry.index),
                What::Duplicate(_) => {
                    sends.insert(entry.id, sends[&entry.cause.unwrap()]);
                    copies += 1;
                }
                What::Deliver(datagram) if arrived.insert(sends[&entry.id]) => {
                    assert!(latest.insert(datagram.from, sends[&entry.id]) < Some(sends[&entry.id]));
                }
                _ => {}
            }
        }
    }
    assert!(copies > 1000, "{copies}");
}

#[test]
fn a_datagram_for_a_node_that_starts_later_meets_every_strategy() {
    for strategy in STRATEGIES {
        let script: Script = |sim| {
            sim.allow(Faults::all());
            let ada = sim.start("ada", ());
            (0..50).for_each(|_| sim.command(ada, Command::Ask(second_address())));
            sim.start("bob", ());
            sim.run_for(secs(1))
        };
        let is_dropped =
            |entry: Entry| matches!(entry.what, What::Drop(datagram, Loss::Dropped) if datagram.to.is_none());
        assert!((0..50).flat_map(|seed| log_of(seed, strategy, script)).any(is_dropped), "{strategy:?}");
    }
}

#[test]
fn a_datagram_for_a_node_that_starts_later_meets_gates_and_patterns() {
    passes(|sim| {
        let ada = sim.start("ada", ());
        let gate = sim.hold(packet!(Ask).to(sim.next_node()));
        sim.command(ada, Command::Ask(second_address()));
        let bob = sim.start("bob", ());
        sim.wait(packet!(Ask).to(bob).sent()).within(secs(0))?;
        sim.never("it passes the gate", delivered!(Ask)).during(secs(1))?;
        sim.release(gate);
        sim.wait(delivered!(Ask).to(bob)).within(secs(0)).map(drop)
    });
}

#[test]
fn a_link_without_latency_takes_no_time_even_at_the_start() {
    passes(|sim| {
        sim.set_links(Links { latency: secs(0)..secs(0), ..Links::default() });
        let (ada, bob) = pair(sim);
        ask(sim, ada, bob);
        sim.wait(event!(Event::Got(1))).within(secs(0)).map(drop)
    });
}

#[test]
fn a_datagram_for_another_port_is_lost() {
    let log = log_of(1, Strategy::Guided, |sim| {
        let (ada, bob) = pair(sim);
        sim.command(ada, Command::Ask((sim.view().address(bob).ip(), 1).into()));
        sim.never("a delivery", Packets::any().delivered()).during(secs(1))
    });
    assert!(log.iter().any(|entry| matches!(entry.what, What::Drop(_, Loss::Unreachable))));
}

/// Has bob answer ada, and stops once he has sent the last part, at 10 ms.
fn answer(sim: &mut Sim<Puppet>) -> Outcome<NodeId> {
    let (ada, bob) = steady_pair(sim);
    ask(sim, ada, bob);
    sim.wait(packet!(Answer { part: 3, .. }).sent()).within(secs(1))?;
    Ok(ada)
}

/// The story without the sends.
#[track_caller]
fn arrivals(script: Script) -> String {
    story(script).split(", ").filter(|line| !line.starts_with("send")).collect::<Vec<_>>().join(", ")
}

#[test]
fn a_restart_between_two_releases_gives_each_boot_its_part() {
    let story = arrivals(|sim| {
        let gate = sim.hold(packet!(Answer));
        let ada = answer(sim)?;
        sim.release_only(gate, packet!(Answer).first(1));
        sim.restart(ada);
        sim.release(gate);
        Ok(())
    });
    assert_eq!(story, "deliver 1 at 20, crash at 20, boot at 21, deliver 2 at 21, deliver 3 at 21");
}

#[test]
fn a_gate_never_makes_a_datagram_overtake() {
    let released: Script = |sim| {
        let (ada, bob) = pair(sim);
        let gate = sim.hold(packet!(Answer { part: 3, .. }));
        ask(sim, ada, bob);
        sim.wait(gate.caught(1)).within(secs(1))?;
        sim.release(gate);
        Ok(())
    };
    let hurried: Script = |sim| {
        let (ada, bob) = pair(sim);
        sim.delay(packet!(Answer { part: 2.., .. }), secs(0));
        ask(sim, ada, bob);
        sim.run_for(secs(1))
    };
    for log in logs(released).chain(logs(hurried)) {
        let part = |entry: &Entry| {
            if let What::Deliver(datagram) = entry.what { Some(datagram.label.part) } else { None }
        };
        assert_eq!(log.iter().filter_map(part).collect::<Vec<_>>(), [0, 1, 2, 3]);
    }
}

#[test]
fn duplicate_and_hold_keep_a_copy_for_later_whichever_comes_first() {
    fn replay(sim: &mut Sim<Puppet>, duplicate_first: bool) -> Outcome {
        let first_part = packet!(Answer { part: 1, .. });
        if duplicate_first {
            sim.duplicate(first_part.clone());
        }
        let gate = sim.hold(first_part.clone());
        if !duplicate_first {
            sim.duplicate(first_part.clone());
        }
        answer(sim)?;
        sim.release_only(gate, first_part.first(1));
        sim.run_for(millis(80))?;
        sim.release(gate);
        Ok(())
    }
    let expected = "copy 1 at 10, deliver 1 at 20, deliver 2 at 20, deliver 3 at 20, deliver 1 at 100";
    assert_eq!([arrivals(|sim| replay(sim, true)), arrivals(|sim| replay(sim, false))], [expected; 2]);
}

#[test]
fn delays_apply_to_copies_and_held_datagrams_but_not_to_dropped_ones() {
    let story = arrivals(|sim| {
        sim.delay(packet!(Answer), millis(40));
        sim.delay(packet!(Answer { part: 3, .. }), millis(90));
        sim.duplicate(packet!(Answer { part: 1 | 2, .. }));
        sim.drop(packet!(Answer { part: 1, .. }));
        let gate = sim.hold(packet!(Answer { part: 3, .. }));
        answer(sim)?;
        sim.release(gate);
        Ok(())
    });
    assert_eq!(story, "lose 1 at 10, copy 2 at 10, deliver 2 at 50, deliver 2 at 50, deliver 3 at 100");
}

#[test]
fn a_release_that_matches_nothing_fails_but_an_emptied_gate_just_opens() {
    let failure = fails(|sim| {
        let gate = sim.hold(packet!(Answer));
        answer(sim)?;
        sim.release_only(gate, packet!(Answer { part: 4, .. }));
        Ok(())
    });
    assert_eq!(
        (failure.check.as_str(), failure.cause.as_str()),
        ("gates-catch", "a release matched nothing")
    );
    passes(|sim| {
        let gate = sim.hold(packet!(Answer));
        answer(sim)?;
        sim.release_only(gate, packet!(Answer));
        sim.release(gate);
        sim.wait(event!(Event::Got(3))).within(secs(0)).map(drop)
    });
}
