//! Waits end on events, or fail at a virtual deadline.

use crate::fixture::*;
use seedbed_node::secs;
use seedbed_sim::{Condition, Outcome, Sim, event};

#[test]
fn a_wait_sees_the_immediate_effects_of_earlier_actions_once() {
    let failure = fails(|sim| {
        let (ada, bob) = pair(sim);
        sim.wait(event!(Event::Booted { .. }).on(ada)).within(secs(0))?;
        sim.wait(event!(Event::Booted { .. }).on(bob)).within(secs(0))?;
        sim.wait(event!(Event::Booted { stored: None, .. })).within(secs(1)).map(drop)
    });
    assert!(failure.check.contains("stored: None"), "{}", failure.check);
}

#[test]
fn a_missed_deadline_shows_the_nearest_miss_and_the_line() {
    let failure = fails(|sim| {
        let (ada, bob) = pair(sim);
        ask(sim, ada, bob);
        sim.wait(event!(Event::Got(4))).within(secs(1)).map(drop)
    });
    assert!(failure.message.contains("the nearest was Got(3) on ada"), "{}", failure.message);
    assert!(failure.location.unwrap().file.ends_with("waits.rs"));
}

#[test]
fn a_watch_remembers_what_happened_during_other_waits() {
    passes(|sim| {
        let (ada, bob) = pair(sim);
        let answered = sim.watch(event!(Event::Got(1)));
        ask(sim, ada, bob);
        sim.run_for(secs(5))?;
        sim.command(bob, Command::Store(1, true));
        let (synced, got) = sim.wait(event!(Event::Synced).and(answered)).within(secs(1))?;
        sim.check_eq("who", (got.node, synced.node), (ada, bob))
    });
}

#[test]
fn each_needs_every_node_of_the_group() {
    let failure = fails(|sim| {
        let swarm = sim.start_many(5, ());
        sim.wait(swarm.each(event!(Event::Booted { .. }))).within(secs(1))?;
        for &node in swarm.split_at(4).0.iter() {
            sim.command(node, Command::Store(1, true));
        }
        sim.wait(swarm.each(event!(Event::Synced))).within(secs(1))
    });
    assert!(failure.message.ends_with("among them n4"), "{}", failure.message);
}

#[test]
fn forgetting_the_deadline_or_ignoring_a_result_cannot_pass() {
    let forgotten = fails(|sim| {
        let _ = sim.wait(event!(Event::Synced));
        Ok(())
    });
    let ignored = fails(|sim| {
        let _ = sim.check("sums", false);
        Ok(())
    });
    assert_eq!([forgotten.check, ignored.check], ["checks-complete", "sums"]);
}

#[test]
fn sometimes_holds_if_it_ever_did() {
    let ending = play(|sim| {
        [("once", true), ("once", false), ("not", false)]
            .into_iter()
            .for_each(|(name, holds)| sim.sometimes(seedbed_sim::Goal::declared(name), holds));
        Ok(())
    });
    assert_eq!(ending.coverage.sometimes, [("once".into(), true), ("not".into(), false)].into());
}

/// The check that fails.
fn missed(script: Script) -> String {
    fails(script).check
}

#[test]
fn a_missed_wait_has_one_name_whatever_its_count_and_its_variables() {
    let scripts: [Script; 2] = [
        |sim| sim.wait(event!(Event::Got(part) if *part > 1).times(3)).within(secs(1)).map(drop),
        |sim| sim.wait(event!(Event::Got(n) if *n > 1).times(8)).within(secs(1)).map(drop),
    ];
    let expected = "wait for Event::Got(a) if *a > 1 enough times";
    assert_eq!(scripts.map(missed), [expected, expected]);
    assert!(fails(scripts[1]).message.starts_with("Event::Got(n) if *n > 1 8 times: not within 1s"));
}

#[test]
fn two_waits_with_one_text_have_two_names() {
    fn script<const SYNCS: u8>(sim: &mut Sim<Puppet>) -> Outcome {
        let (ada, _) = pair(sim);
        (0..SYNCS).for_each(|value| sim.command(ada, Command::Store(value, true)));
        for _ in 0..2 {
            sim.wait(event!(Event::Synced)).within(secs(1))?;
        }
        sim.wait(event!(Event::Synced)).within(secs(1)).map(drop)
    }
    assert_eq!(missed(script::<1>), "wait for Event::Synced");
    assert_eq!(missed(script::<2>), "wait for Event::Synced (number 2 of its kind)");
}

#[test]
fn two_panics_of_a_scenario_have_two_causes() {
    let scripts: [Script; 2] = [|_| panic!("the first report"), |_| panic!("the second report is 117")];
    let causes = scripts.map(|script| fails(script).cause);
    assert_eq!(
        causes,
        [
            "the scenario's code panicked [the first report]",
            "the scenario's code panicked [the second report is]"
        ]
    );
}
