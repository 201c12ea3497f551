//! A check that looks at no node, or at nodes that can do nothing, is not a pass.

use crate::fixture::*;
use seedbed_format::{Choices, Conclusion, NodeId, Schedule, Strategy};
use seedbed_node::{VirtualTime, secs};
use seedbed_sim::{Condition, Group, Outcome, Sim, delivered, event, packet, sent};

#[track_caller]
fn could_not_fail(explanation: &str, script: Script) {
    let failure = fails(script);
    assert_eq!(failure.cause, "it could not fail");
    assert!(failure.message.contains(explanation), "{}", failure.message);
}

/// A node whose boot is due long after the run's end.
fn latecomer(sim: &mut Sim<Puppet>) -> NodeId {
    sim.background("late", || (), VirtualTime::ZERO + secs(100)).unwrap()
}

#[test]
fn a_run_with_no_node_and_no_check_fails() {
    assert_eq!(fails(|_| Ok(())).cause, "the run checked nothing");
    let unbooted = fails(|sim| {
        latecomer(sim);
        sim.run_for(secs(1))
    });
    assert_eq!(unbooted.cause, "the run checked nothing");
    passes(|sim| sim.check("sums", true));
    // A node's own assertions are checks.
    passes(|sim| {
        pair(sim);
        sim.run_for(secs(1))
    });
}

#[test]
fn an_empty_scope_group_or_count_fails_wherever_it_stands() {
    could_not_fail("its scope has no node", |sim| {
        pair(sim);
        sim.never("sync", event!(Event::Synced).on_any(&[])).during(secs(1))
    });
    could_not_fail("its scope has no node", |sim| {
        sim.never("sync", event!(Event::Synced).and(raised().on_any(&[]))).during(secs(1))
    });
    could_not_fail("its group has no node", |sim| {
        let nobody = sim.start_many(0, ());
        sim.never("alarm", raised()).witnessed_by(nobody.each(lowered())).during(secs(1))
    });
    could_not_fail("its group has no node", |sim| {
        let nobody = sim.start_many(0, ());
        sim.wait(nobody.each(lowered())).within(secs(1))
    });
    could_not_fail("it asks for no datagram", |sim| {
        let gate = sim.hold(packet!(Ask));
        let watch = sim.watch(gate.caught(0));
        sim.wait(watch).within(secs(1))
    });
    could_not_fail("it asks for no datagram", |sim| {
        let gate = sim.hold(packet!(Ask));
        sim.never("alarm", raised()).after(gate.holds_from([]), secs(1));
        Ok(())
    });
}

#[test]
fn a_window_over_nodes_that_never_boot_fails() {
    could_not_fail("ever booted", |sim| sim.never("sync", event!(Event::Synced)).during(secs(1)));
    could_not_fail("ever booted", |sim| {
        let (_, late) = (pair(sim), latecomer(sim));
        sim.never("ask", sent!(Ask).from(late)).during(secs(1))
    });
    could_not_fail("ever booted", |sim| {
        let (_, late) = (pair(sim), latecomer(sim));
        sim.never("ask", delivered!(Ask).to(late)).during(secs(1))
    });
    passes(|sim| {
        let (_, late) = (pair(sim), latecomer(sim));
        sim.never("ask", sent!(Ask).to(late)).during(secs(1))
    });
}

#[test]
fn each_fails_if_one_node_could_never_be_counted() {
    could_not_fail("late, which is in the group, never booted", |sim| {
        let group: Group = [Some(pair(sim).0), Some(latecomer(sim))].into_iter().collect();
        sim.never("alarm", group.each(lowered())).during(secs(1))
    });
    could_not_fail("n1, which is in the group, is outside", |sim| {
        let swarm = sim.start_many(2, ());
        sim.never("boot", swarm.each(event!(Event::Booted { .. }).on(swarm[0]))).during(secs(1))
    });
}

#[test]
fn each_takes_no_value_from_outside_its_group() {
    let failure = fails(|sim| {
        let (_, bob) = pair(sim);
        sim.crash(bob);
        sim.never("alarm", [Some(bob)].into_iter().collect::<Group>().each(raised())).during(secs(1))
    });
    assert_eq!(failure.cause, "it had no witness");
}

#[test]
fn naming_nodes_twice_covers_both() {
    fn alarm_at(sim: &mut Sim<Puppet>, index: usize) -> (NodeId, NodeId) {
        let (ada, bob) = pair(sim);
        sim.command([ada, bob][index], Command::Set(secs(1), vec![true]));
        (ada, bob)
    }
    fn by_event(sim: &mut Sim<Puppet>, index: usize) -> Outcome {
        let (ada, bob) = alarm_at(sim, index);
        sim.never("alarm", event!(Event::Alarm(_)).on(ada).on(bob)).during(secs(2))
    }
    fn by_value(sim: &mut Sim<Puppet>, index: usize) -> Outcome {
        let (ada, bob) = alarm_at(sim, index);
        sim.never("alarm", raised().on_any(&[ada]).on(bob)).during(secs(2))
    }
    let scripts: [Script; 4] =
        [|sim| by_event(sim, 0), |sim| by_event(sim, 1), |sim| by_value(sim, 0), |sim| by_value(sim, 1)];
    assert_eq!(scripts.map(|script| fails(script).cause), ["it happened"; 4]);
}

#[test]
fn shrinking_may_empty_a_group() {
    let schedule = Schedule { absent: vec![NodeId(0), NodeId(1)], ..Schedule::default() };
    let (ending, _) = play_attempt(&attempt(1, Strategy::Guided, Choices::Recorded(schedule)), |sim| {
        let swarm = sim.start_many(2, ());
        sim.wait(swarm.each(lowered())).within(secs(1))?;
        sim.never("all are alarmed", swarm.each(raised())).over(..secs(1));
        sim.never("a sync", event!(Event::Synced)).after(lowered(), secs(1));
        sim.always("quiet", lowered().on_any(&swarm)).over(..secs(1));
        sim.never("an ask", sent!(Ask)).witnessed_by(swarm.each(lowered())).during(secs(1))
    });
    assert_eq!(ending.conclusion, Conclusion::Passed);
}

#[test]
fn a_wait_for_a_node_that_is_never_declared_misses_its_deadline() {
    let failure = fails(|sim| sim.wait(event!(Event::Synced).on(NodeId(3))).within(secs(1)).map(drop));
    assert_eq!(failure.cause, "the deadline passed");
}

#[test]
fn a_window_over_the_exit_of_a_node_that_never_boots_could_not_fail() {
    let failure = fails(|sim| {
        sim.start("ada", ());
        let bob = sim.background("bob", || (), sim.now() + secs(60)).unwrap();
        sim.never("an exit", seedbed_sim::exited(bob)).during(secs(1))
    });
    assert_eq!(failure.cause, "it could not fail");
}
