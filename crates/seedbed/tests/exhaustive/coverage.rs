//! Races whose orders can be counted by hand.

use seedbed::prelude::*;
use seedbed::{Faults, Links, SearchLimits};
use seedbed_runner::Search;

use crate::node::{Act, Command, Letter, Scribe, note_history, rule};
use crate::{outcomes, run, runner, searched, set};

/// Ada sends Bob the letters, once she is given `!`.
pub fn letters(sim: &mut Sim<Scribe>, letters: &str) -> (NodeId, NodeId) {
    let rules = letters.chars().map(|letter| rule('!', Act::Send(1, letter))).collect();
    (sim.start("ada", rules), sim.start("bob", Vec::new()))
}

#[seedbed::scenario(params(timeout = 0))]
fn reply_or_timeout(sim: &mut Sim<Scribe>) -> Outcome {
    let timeout = sim.param("timeout")?;
    let ada = sim.start("ada", vec![rule('!', Act::Send(1, 'q')), rule('!', Act::Set(timeout, 't'))]);
    sim.start("bob", vec![rule('q', Act::Send(0, 'r'))]);
    sim.command(ada, Command::Handle('!'));
    sim.run_for(secs(1))?;
    note_history(sim, ada)
}

/// Each way takes 10 to 60 ms, so a timeout of 100 ms comes first only if the request is slow as well as the reply.
#[test]
fn a_timer_meets_a_reply_exactly_when_the_links_allow() {
    for (timeout, expected) in [
        ("19", &["!tr"][..]),
        ("20", &["!rt", "!tr"]),
        ("100", &["!rt", "!tr"]),
        ("120", &["!rt", "!tr"]),
        ("121", &["!rt"]),
    ] {
        assert_eq!(searched("reply_or_timeout", &[("timeout", timeout)]), set(expected), "{timeout} ms");
    }
}

#[seedbed::scenario(params(fault = "", faults = 1))]
fn two_letters(sim: &mut Sim<Scribe>) -> Outcome {
    let (fault, faults): (String, _) = (sim.param("fault")?, sim.param("faults")?);
    sim.limit_search(SearchLimits { faults, ..SearchLimits::default() });
    let (ada, bob) = letters(sim, "ab");
    sim.allow(Faults::from_name(&fault).unwrap_or(Faults::empty()));
    sim.search_within(|sim| {
        sim.command(ada, Command::Handle('!'));
        sim.run_for(millis(100))
    })?;
    sim.run_for(secs(3))?;
    note_history(sim, bob)
}

#[test]
fn every_placing_of_the_stated_number_of_faults_is_tried() {
    for (fault, faults, expected) in [
        ("", "1", &["ab"][..]),
        ("REORDER", "0", &["ab", "ba"]),
        ("DROP", "0", &["ab"]),
        ("DROP", "1", &["ab", "a", "b"]),
        ("DROP", "2", &["ab", "a", "b", ""]),
        ("DUPLICATE", "1", &["ab", "aab", "aba", "abb"]),
        ("RESTART", "1", &["ab", "b", ""]),
        ("PARTITION", "1", &["ab", "a", "b", ""]),
    ] {
        let found = searched("two_letters", &[("fault", fault), ("faults", faults)]);
        assert_eq!(found, set(expected), "{faults} of {fault}");
    }
}

#[seedbed::scenario]
fn crash_with_unsynced_writes(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = sim.start("ada", vec![rule('!', Act::Write('X')), rule('!', Act::Write('Y'))]);
    sim.command(ada, Command::Handle('!'));
    sim.restart(ada);
    note_history(sim, ada)
}

#[test]
fn a_crash_keeps_every_subset_of_the_unsynced_writes() {
    assert_eq!(searched("crash_with_unsynced_writes", &[]), set(&["", "X", "Y", "XY"]));
}

#[seedbed::scenario]
fn simultaneous_timers(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = sim.start("ada", "abc".chars().map(|name| rule('!', Act::Set(10, name))).collect());
    sim.command(ada, Command::Handle('!'));
    sim.run_for(secs(1))?;
    note_history(sim, ada)
}

#[test]
fn timers_of_one_instant_fire_in_every_order() {
    assert_eq!(searched("simultaneous_timers", &[]).len(), 6);
}

#[seedbed::scenario]
fn scripted_deliveries(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = sim.start(
        "ada",
        vec![rule('!', Act::Send(1, 'a')), rule('!', Act::Send(1, 'b')), rule('r', Act::Send(1, 'c'))],
    );
    let bob = sim.start("bob", vec![rule('a', Act::Send(0, 'r'))]);
    let gate = sim.hold(packet!(Letter));
    sim.command(ada, Command::Handle('!'));
    while sim.release_any(gate).is_some() {}
    note_history(sim, bob)
}

#[test]
fn a_loop_of_releases_interleaves_the_replies_too() {
    assert_eq!(searched("scripted_deliveries", &[]), set(&["abc", "acb", "bac"]));
}

#[seedbed::scenario]
fn three_greetings(sim: &mut Sim<Scribe>) -> Outcome {
    sim.set_links(Links { keep_order: false, ..Links::default() });
    let mut nodes = Vec::new();
    for (own, name) in (0..3).zip('a'..) {
        let mut rules: Vec<_> = [1, 2].map(|step| rule('!', Act::Send((own + step) % 3, name))).into();
        rules.extend(('a'..='c').map(|name| rule(name, Act::Publish(name))));
        nodes.push(sim.start("node", rules));
    }

    nodes.iter().for_each(|&node| sim.command(node, Command::Handle('!')));
    sim.run_for(secs(1))?;
    nodes.iter().try_for_each(|&node| note_history(sim, node))
}

#[test]
fn a_race_among_three_nodes_needs_under_a_tenth_of_the_attempts() {
    let run = run("three_greetings", &[]);
    let (reduced, few) = outcomes(&mut runner(), Search::new(run.clone()).without_other_times());
    let (plain, all) = outcomes(&mut runner(), Search::unreduced(run).without_other_times());
    println!("{} attempts of {}", few.attempts, all.attempts);
    assert_eq!((reduced.len(), &reduced), (8, &plain));
    assert!(all.attempts >= 720 && few.attempts <= 72, "{} attempts of {}", few.attempts, all.attempts);
}
