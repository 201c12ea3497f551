//! Conditions on published values start from the present, and judge each node by its own value.

use crate::fixture::*;
use seedbed_node::secs;
use seedbed_sim::{NodeId, Outcome, Sim, event, published};

/// A node whose alarm was off at its boot, and is on now. No time has passed.
fn alarmed(sim: &mut Sim<Puppet>) -> NodeId {
    let ada = sim.start("ada", ());
    sim.command(ada, Command::Show(vec![true]));
    ada
}

#[test]
fn a_wait_is_not_met_by_a_value_that_a_later_action_replaced() {
    passes(|sim| {
        let ada = alarmed(sim);
        sim.command(ada, Command::Set(secs(1), vec![false]));
        sim.wait(lowered()).within(secs(2))?;
        sim.check_eq("when", sim.now().elapsed(), secs(1))
    });
}

#[test]
fn a_wait_is_not_met_by_a_value_of_an_earlier_life() {
    let failure = fails(|sim| {
        let ada = alarmed(sim);
        sim.restart(ada);
        sim.wait(raised()).within(secs(1)).map(drop)
    });
    assert_eq!(failure.cause, "the deadline passed");
}

#[test]
fn a_window_does_not_count_the_values_of_its_setup() {
    passes(|sim| {
        alarmed(sim);
        sim.always("alarm", raised()).during(secs(1))
    });
}

#[test]
fn a_window_keeps_a_value_that_later_actions_left_alone() {
    let failure = fails(|sim| {
        let ada = alarmed(sim);
        sim.command(ada, Command::Store(1, false));
        sim.never("alarm", raised()).during(secs(1))
    });
    assert_eq!(failure.cause, "it happened");
}

#[test]
fn a_window_counts_what_the_latest_action_set_and_cleared() {
    let failure = fails(|sim| {
        let (ada, bob) = pair(sim);
        sim.command(ada, Command::Show(vec![true, false]));
        sim.command(bob, Command::Store(1, false));
        sim.never("alarm", raised()).during(secs(1))
    });
    assert_eq!(failure.cause, "it happened");
}

#[test]
fn a_window_begins_at_the_value_that_was_waited_for() {
    passes(|sim| {
        let ada = sim.start("ada", ());
        sim.command(ada, Command::Show(vec![false, true]));
        sim.wait(raised()).within(secs(0))?;
        sim.always("alarm", raised()).during(secs(1))
    });
}

#[test]
fn one_nodes_value_does_not_stand_for_its_group() {
    let failure = fails(|sim| {
        let swarm = sim.start_many(3, ());
        sim.wait(swarm.each(event!(Event::Booted { .. }))).within(secs(0))?;
        sim.command(swarm[0], Command::Show(vec![true]));
        swarm.iter().for_each(|&node| sim.command(node, Command::Store(1, true)));
        sim.wait(swarm.each(raised())).within(secs(1))
    });
    assert!(failure.message.ends_with("among them n1, n2"), "{}", failure.message);
}

#[test]
fn a_group_needs_no_event_to_see_its_values() {
    fn all_raised_for(sim: &mut Sim<Puppet>, seconds: u64) -> Outcome {
        let swarm = sim.start_many(3, ());
        sim.run_for(secs(1))?;
        sim.wait(swarm.each(lowered())).within(secs(0))?;
        for (delay, &node) in (1..).zip(swarm.iter()) {
            sim.command(node, Command::Set(secs(delay), vec![true]));
        }
        sim.wait(swarm.each(raised().lasting(secs(seconds)))).within(secs(60))?;
        sim.check_eq("when", sim.now().elapsed(), secs(4 + seconds))
    }
    passes(|sim| all_raised_for(sim, 0));
    passes(|sim| all_raised_for(sim, 10));
}

#[test]
fn a_value_read_as_a_shorter_type_is_refused() {
    let failure = fails(|sim| {
        sim.start("ada", ());
        sim.never("alarm", published("alarm", |(): &()| false)).during(secs(1))
    });
    assert_eq!(failure.check, "scenario-completes");
}

#[test]
fn a_window_counts_the_value_at_its_opener() {
    fn opened_by_the_alarm(sim: &mut Sim<Puppet>, command: Command) -> Outcome {
        let ada = sim.start("ada", ());
        sim.command(ada, command);
        sim.never("alarm", raised()).after(raised(), secs(1));
        sim.run_for(secs(2))
    }
    let to_come = fails(|sim| opened_by_the_alarm(sim, Command::Set(secs(1), vec![true, false])));
    let already_logged = fails(|sim| opened_by_the_alarm(sim, Command::Show(vec![true, false])));
    assert_eq!([to_come.cause, already_logged.cause], ["it happened"; 2]);
}

#[test]
fn a_value_read_as_a_type_with_the_same_bytes_is_refused() {
    let scripts: [Script; 3] = [
        |sim| {
            alarmed(sim);
            sim.run_for(secs(1))?;
            sim.always("on entry", published("alarm", |count: &u8| *count <= 1)).during(secs(1))
        },
        |sim| {
            sim.always("on publication", published("alarm", |count: &u8| *count <= 1)).over(..secs(1));
            alarmed(sim);
            Ok(())
        },
        |sim| {
            let ada = alarmed(sim);
            sim.check_eq("in a view", sim.view().published::<u8>(ada, "alarm"), Some(1))
        },
    ];
    for failure in scripts.map(fails) {
        let expected = "ada published `alarm` as `bool`, but the scenario reads it as `u8`";
        assert!(failure.message.contains(expected), "{}", failure.message);
    }
}
