//! What a run counts for the report's table "Reached".

use crate::fixture::*;
use seedbed_format::schedule::{Damage, Forgery, Impairment, SendError};
use seedbed_format::{Choices, Strategy};
use seedbed_node::{millis, secs};
use seedbed_sim::{Faults, Outcome, Packets, Sim, event};
use std::cell::Cell;
use std::collections::BTreeMap;

#[test]
fn the_faults_of_a_script_are_counted() {
    let ending = play(|sim| {
        let (ada, bob) = pair(sim);
        let cy = sim.start("cy", ());
        sim.forge(Packets::any().first(1), Forgery::From(cy));
        sim.damage(Packets::any().first(1), Damage::Truncate(1));
        (0..2).for_each(|_| ask(sim, ada, bob));
        sim.impair(ada, Impairment::Skew(5));
        sim.impair(ada, Impairment::FailedSends(SendError::NoRoute));
        sim.fill_disk(ada, secs(1));
        sim.offer_upgrade(ada, ());
        sim.upgrade(ada);
        sim.kill(bob);
        (0..2).for_each(|_| sim.relocate(bob));
        sim.swap_addresses(ada, bob);
        Ok(())
    });
    let once = [
        "datagrams spoofed",
        "datagrams damaged",
        "datagrams lost",
        "calendars skewed",
        "spells of failed sends",
        "disks filled",
        "upgrades",
        "kills and exits",
        "addresses swapped",
    ];
    let expected = once.map(|name| (name, 1)).into_iter().chain([("moves", 2), ("crashes", 3)]);
    assert_eq!(
        ending.coverage.reached,
        BTreeMap::from_iter(expected.map(|(name, count)| (name.into(), count)))
    );
}

#[test]
fn each_fault_that_a_strategy_causes_has_a_count_of_its_own() {
    thread_local!(static ALLOWED: Cell<Faults> = const { Cell::new(Faults::empty()) });
    fn script(sim: &mut Sim<Puppet>) -> Outcome {
        let nodes = sim.start_many(3, ());
        sim.offer_upgrade(nodes[0], ());
        sim.allow(ALLOWED.get());
        for round in 0..300 {
            ask(sim, nodes[round % 3], nodes[(round + 1) % 3]);
            sim.run_for(millis(100))?;
        }
        Ok(())
    }
    let mut names = Vec::new();
    for (name, fault) in Faults::every().iter_names() {
        ALLOWED.set(fault);
        let endings =
            (0..5).map(|seed| play_attempt(&attempt(seed, Strategy::Guided, Choices::Strategy), script).0);
        let mut coverages = endings.map(|ending| ending.coverage);
        let Some(coverage) = coverages.find(|it| it.faults.get(&name.to_lowercase()) == Some(&true)) else {
            continue;
        };
        let is_new = |counted: &String| {
            !names.contains(counted) && counted != "datagrams held" && counted != "datagrams lost"
        };
        let new = Vec::from_iter(coverage.reached.into_keys().filter(is_new));
        assert_eq!(new.len(), 1, "{name} has {new:?}");
        names.extend(new);
    }
    assert!(names.len() >= 18, "{names:?}");
}

#[test]
fn the_deadlines_that_the_end_of_a_run_cuts_off_are_counted() {
    fn script<const BEATS: u64>(sim: &mut Sim<Puppet>) -> Outcome {
        let (ada, _) = pair(sim);
        let beat = || event!(Event::Alarm(_));
        sim.after_each("it beats again", event!(Event::Alarm(true)), move |_| beat()).within(secs(2));
        (0..BEATS).for_each(|count| sim.command(ada, Command::Set(secs(count), vec![count + 1 < BEATS])));
        sim.run_for(millis(1))
    }
    let cut_off =
        |script| play(script).coverage.reached.get("deadlines cut off by the end of the run").copied();
    assert_eq!([script::<3> as Script, script::<30>].map(cut_off), [None, Some(1)]);
}
