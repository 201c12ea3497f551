//! The small kit passes a correct node, and each of its rules fails a node with the matching defect.

#![cfg(feature = "discovery")]

mod gossip;
mod lan;
mod memory;
mod mesh;

use gossip::{Config, Gossip};
use mesh::Mesh;
use seedbed::Tokio;
use seedbed::discovery::small::{Network, Promises};
use seedbed::prelude::*;
use seedbed_format::schedule::Decision;
use seedbed_format::{Artifact, Attempt, Choices, Conclusion, Ending, Run, Strategy, Which};
use seedbed_runner::{Adapted, Build, Options, Runner};
use std::collections::BTreeMap;

fn gossip_network(sim: &mut Sim<Gossip>) -> Outcome {
    let (network, lists, defect) = (Network::read(sim)?, sim.param("lists")?, sim.param::<String>("defect")?);
    let fanout = network.setting(sim, "fanout", [2, 3, 4]);
    let promises = Promises { tries: sim.param("tries")?, ..gossip::promises(lists) };
    network.run(sim, promises, |start| Config { start, lists, fanout, defect: defect.clone() })
}

#[seedbed::test(seeds = 32, params(lists = true, defect = "none", tries = 1, ..Network::parameters()))]
fn network(sim: &mut Sim<Gossip>) -> Outcome {
    gossip_network(sim)
}

#[seedbed::test(seeds = 32, params(lists = false, defect = "none", tries = 1, ..Network::parameters()))]
fn network_that_finds(sim: &mut Sim<Gossip>) -> Outcome {
    gossip_network(sim)
}

const WEAK: &str = "narrow_link,roam,suspend,slow_processor";

#[seedbed::test(
    seeds = 64,
    params(lists = true, defect = "none", tries = 1, faults = WEAK, ..Network::parameters())
)]
fn network_of_weak_machines(sim: &mut Sim<Gossip>) -> Outcome {
    gossip_network(sim)
}

#[seedbed::test(seeds = 16, params(quirk = "none", is_supervised = false, ..Network::parameters()))]
fn mesh(sim: &mut Sim<Tokio<Mesh>>) -> Outcome {
    if sim.param("is_supervised")? {
        sim.allow_exits(Some(secs(1)));
    }
    let quirk = sim.param::<String>("quirk")?;
    Network::read(sim)?.run(sim, mesh::PROMISES, |start| (start, quirk.clone()))
}

fn runner() -> Runner {
    Runner::start(&Build::open(&std::env::current_exe().unwrap()).unwrap(), Options::default()).unwrap()
}

/// A short run of six nodes, with these parameters besides. Only the mesh has a `quirk`.
fn run(seed: u64, parameters: &[(&str, &str)]) -> Run {
    let scenario = if parameters.iter().any(|&(name, _)| name == "quirk") { "mesh" } else { "network" };
    let parameters = [("nodes", "6"), ("duration", "10s")].iter().chain(parameters);
    let parameters = parameters.map(|&(name, value)| (name.into(), value.into())).collect();
    Run { scenario: scenario.into(), parameters, strategy: Strategy::Guided, seed }
}

fn attempt(runner: &mut Runner, run: Run) -> Ending {
    runner.attempt(&Attempt::new(run, Choices::Strategy), drop).unwrap()
}

/// The first such run that fails in this way.
fn first_failure(runner: &mut Runner, parameters: &[(&str, &str)], expected: (&str, &str)) -> Run {
    let fails = |run: &Run| {
        let ending = attempt(runner, run.clone());
        ending.conclusion.failure().is_some_and(|it| (it.check.as_str(), it.cause.as_str()) == expected)
    };
    let first = (0..64).map(|seed| run(seed, parameters)).find(fails);
    first.unwrap_or_else(|| panic!("no run with {parameters:?} fails as {expected:?}"))
}

const LATE: (&str, &str) = ("lookup-ends-once", "a lookup outlived its deadline");
const NOT_FOUND: (&str, &str) = ("live-node-found", "a live node was not found");
const MOVED: (&str, &str) = ("node-rejoins", "a node that had moved was not found at its present address");
const DEAD: (&str, &str) = ("dead-node-dropped", "an answer holds a dead node");

#[test]
fn each_defect_fails_its_rule() {
    let (both, finds, lists) = (&["true", "false"][..], &["false"][..], &["true"][..]);
    let mut runner = runner();
    for (defect, kinds, expected) in [
        ("times-out-late", finds, LATE),
        ("answers-twice", finds, ("lookup-ends-once", "a lookup ended that was not open")),
        ("finds-nobody", both, NOT_FOUND),
        ("tiny-table", both, NOT_FOUND),
        ("keeps-first-address", both, MOVED),
        ("refuses-later-boots", both, ("node-rejoins", "a node that had restarted was not found")),
        ("deaf-after-restart", both, ("node-rejoins", "a node that had restarted did not find another")),
        ("never-evicts", both, DEAD),
        (
            "lists-first-address-too",
            lists,
            ("dead-node-dropped", "an answer holds an address that its node has left"),
        ),
        ("invents-a-member", lists, ("answer-true", "an answer holds an address that no node has had")),
        ("chatters", lists, ("settles", "the network's traffic does not settle")),
        ("leaks", lists, ("settles", "a node's memory keeps growing")),
        ("forgets-timers", lists, ("settles", "a node's timers pile up")),
    ] {
        for lists in kinds {
            let shape = if expected.0 == "settles" { "gentle,long" } else { "any" };
            first_failure(&mut runner, &[("defect", defect), ("lists", lists), ("shape", shape)], expected);
        }
    }
}

#[test]
fn a_lookup_may_not_add_the_addresses_of_other_nodes() {
    let expected = ("answer-true", "an answer holds an address that its target has never had");
    first_failure(&mut runner(), &[("defect", "finds-everyone"), ("lists", "false")], expected);
}

#[test]
fn a_node_that_its_peers_have_given_up_on_must_be_found_again() {
    let expected = ("node-rejoins", "a node that had restarted was not found");
    let with =
        |off| [("defect", "refuses-the-long-gone"), ("shape", "gentle,long"), (off, "0"), ("rolling", "0")];
    first_failure(&mut runner(), &with("partitions"), expected);
    first_failure(&mut runner(), &[&with("churn")[..], &[("faults", "none")]].concat(), NOT_FOUND);
}

#[test]
fn an_old_network_must_drop_a_node_that_leaves() {
    first_failure(&mut runner(), &[("defect", "stops-evicting")], DEAD);
}

#[test]
fn an_old_network_must_take_in_a_node_that_joins() {
    first_failure(&mut runner(), &[("defect", "refuses-latecomers"), ("faults", "none")], NOT_FOUND);
}

#[test]
fn an_old_node_that_restarts_quickly_must_be_found_again() {
    let expected = ("node-rejoins", "a node that had restarted was not found");
    // No node restarts quickly in so short a first step.
    let calm = [
        ("shape", "gentle,long"),
        ("duration", "1s"),
        ("joining", "0s"),
        ("faults", "none"),
        ("rolling", "0"),
        ("partitions", "0"),
    ];
    first_failure(&mut runner(), &[&calm[..], &[("defect", "counts-from-its-boot")]].concat(), expected);
}

#[test]
fn a_repeated_lookup_is_the_next_try_of_one_that_missed() {
    let mut runner = runner();
    for lists in ["true", "false"] {
        let with = |defect| {
            [
                ("defect", defect),
                ("lists", lists),
                ("tries", "3"),
                ("shape", "gentle,long"),
                ("churn", "0"),
                ("rolling", "0"),
                ("faults", "none"),
            ]
        };
        first_failure(&mut runner, &with("goes-blind-for-a-minute"), NOT_FOUND);
        assert_eq!(attempt(&mut runner, run(0, &with("misses-first-tries"))).conclusion, Conclusion::Passed);
    }
}

#[test]
fn a_node_that_ends_by_itself_must_come_back() {
    let expected = ("node-rejoins", "a node that had ended by itself did not come back");
    for quirk in ["keeps-its-lock", "ends-when-it-evicts"] {
        first_failure(&mut runner(), &[("quirk", quirk)], expected);
    }
}

#[test]
fn a_crash_loop_fails() {
    let expected = ("node-rejoins", "a node ended by itself long after the last fault");
    first_failure(&mut runner(), &[("quirk", "keeps-its-lock"), ("is_supervised", "true")], expected);
}

fn assert_leak_is_found(leak: (&str, &str), cause: &str) {
    let ending = attempt(&mut runner(), run(0, &[leak, ("shape", "gentle,long")]));
    assert_eq!(ending.conclusion.failure().map(|it| (&*it.check, &*it.cause)), Some(("settles", cause)));
}

#[test]
fn tasks_may_not_pile_up() {
    assert_leak_is_found(("quirk", "leaks-sleeps"), "a node's tasks pile up");
}

#[test]
fn sockets_may_not_pile_up() {
    assert_leak_is_found(("quirk", "leaks-sockets"), "a node's open files pile up");
}

#[test]
fn a_lookup_may_not_leave_memory_or_a_socket_behind() {
    assert_leak_is_found(("defect", "leaks-per-lookup"), "a node's memory keeps growing");
    assert_leak_is_found(("quirk", "leaks-a-socket-per-lookup"), "a node's open files pile up");
}

#[test]
fn a_multicast_that_nobody_hears_counts_as_traffic() {
    assert_leak_is_found(("quirk", "floods-a-group"), "the network's traffic does not settle");
}

#[test]
fn the_allowance_for_many_peers_hides_no_leak() {
    for quirk in ["leaks-sockets", "leaks-a-socket-per-lookup"] {
        let parameters = [("quirk", quirk), ("shape", "gentle,long"), ("nodes", "24"), ("churn", "0")];
        let ending = attempt(&mut runner(), run(0, &parameters));
        let Conclusion::Failed(failures) = ending.conclusion else {
            panic!("{quirk}: {:?}", ending.conclusion)
        };
        assert_eq!(failures[0].cause, "a node's open files pile up");
    }
}

#[test]
fn harmless_quirks_pass() {
    let mut runner = runner();
    for quirk in ["lists-its-ipv6", "ends-when-it-evicts", "sleeps-after-each-lookup"] {
        for seed in 0..16 {
            let ending = attempt(&mut runner, run(seed, &[("quirk", quirk), ("is_supervised", "true")]));
            assert_eq!(ending.conclusion, Conclusion::Passed, "{quirk} at seed {seed}");
            assert!(
                ending.coverage.sometimes["`live-node-found` has occasion to judge"],
                "{quirk} at seed {seed}"
            );
        }
    }
}

#[test]
fn the_mesh_passes_on_weak_machines() {
    let mut runner = runner();
    for seed in 0..16 {
        let ending = attempt(&mut runner, run(seed, &[("quirk", "none"), ("faults", WEAK)]));
        assert_eq!(ending.conclusion, Conclusion::Passed, "at seed {seed}");
    }
}

#[test]
fn a_check_is_demanded_even_if_the_parameters_leave_it_no_occasion() {
    let Ending { coverage, .. } =
        attempt(&mut runner(), run(0, &[("shape", "fixed"), ("churn", "0"), ("faults", "none")]));
    for check in ["settles", "dead-node-dropped"] {
        assert_eq!(
            coverage.sometimes.get(&format!("`{check}` has occasion to judge")),
            Some(&false),
            "{check}"
        );
    }
}

#[test]
fn a_crowd_has_long_runs_too() {
    let ending = attempt(&mut runner(), run(3, &[("quirk", "none"), ("nodes", "51"), ("faults", "none")]));
    assert_eq!(ending.coverage.sometimes.get("`settles` has occasion to judge"), Some(&true));
}

#[test]
fn a_failure_shrinks_to_a_few_nodes_and_default_settings_and_does_not_fail_the_repaired_node() {
    let (mut runner, fix) = (runner(), BTreeMap::from([("defect".to_owned(), "none".to_owned())]));
    for (defect, lists, expected, settings) in [
        ("never-evicts", "true", DEAD, 0),
        ("keeps-first-address", "false", MOVED, 0),
        ("late-with-wide-fanout", "false", LATE, 1),
    ] {
        let run = first_failure(&mut runner, &[("defect", defect), ("lists", lists)], expected);
        let trace = runner.run(&run).unwrap().trace;

        let Artifact { original, shrunk, .. } = trace.artifact().expect("the run fails");
        assert!(shrunk.participants.len() <= 3, "{defect}");
        assert!(10 * shrunk.schedule.decisions() <= original.schedule.decisions(), "{defect}");
        let schedule = shrunk.schedule.whole().expect("a shrunk schedule is stored whole");
        let choices = schedule.decisions.iter().filter(|it| matches!(it, Decision::Choice { .. }));
        assert_eq!(choices.count(), settings, "{defect}");
        let adapted = runner.adapt(&trace, Which::Shrunk, &fix).unwrap();
        assert!(matches!(adapted, Adapted::Pass(..) | Adapted::Stale(..)), "{defect}");
    }
}

#[test]
fn a_second_try_passes_a_node_that_misses_once_but_not_one_that_goes_on_missing() {
    let mut runner = runner();
    for lists in ["true", "false"] {
        let with = |defect, tries| {
            [("defect", defect), ("lists", lists), ("tries", tries), ("shape", "all_alone,gentle")]
        };
        let mut run = first_failure(&mut runner, &with("misses-first-tries", "1"), NOT_FOUND);
        run.parameters.insert("tries".into(), "2".into());
        assert_eq!(attempt(&mut runner, run).conclusion, Conclusion::Passed);
        first_failure(&mut runner, &with("finds-nobody", "3"), NOT_FOUND);
    }
}

#[test]
fn default_settings_are_never_left() {
    let mut runner = runner();
    for seed in 0..16 {
        let parameters = [("defect", "late-with-wide-fanout"), ("lists", "false"), ("settings", "default")];
        assert_eq!(attempt(&mut runner, run(seed, &parameters)).conclusion, Conclusion::Passed);
    }
}

#[test]
fn without_its_first_bootnode_a_network_may_split_and_then_meets_no_demand() {
    let (mut runner, mut unmet) = (runner(), 0);
    for seed in 0..16 {
        let ending = attempt(&mut runner, run(seed, &[("faults", "move"), ("shape", "fixed")]));
        assert_eq!(ending.conclusion, Conclusion::Passed);
        unmet += u32::from(!ending.coverage.sometimes["`live-node-found` has occasion to judge"]);
    }
    assert!(unmet > 0);
}

#[test]
fn senseless_parameters_are_refused_by_name() {
    let mut runner = runner();
    for (name, value, named) in [
        ("nodes", "1", "`nodes`"),
        ("bootnodes", "0", "`bootnodes`"),
        ("tries", "0", "`tries`"),
        ("settings", "none", "`settings`"),
        ("shape", "long,bad_peers", "`bad_peers`"),
    ] {
        let error = runner.run(&run(0, &[(name, value)])).expect_err(name).to_string();
        assert!(error.contains(named), "{error}");
    }
}
