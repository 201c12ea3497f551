//! Every strategy reaches every fault that it uses, on every node, whatever that node's traffic.

use crate::fixture::*;
use seedbed_format::log::{Entry, Loss, What};
use seedbed_format::{Choices, Strategy};
use seedbed_node::{millis, secs};
use seedbed_sim::{Faults, NodeId, Outcome, Prompt, Prompter, Sim, View};
use std::cell::Cell;
use std::collections::BTreeSet;

const ON_DATAGRAMS: Faults =
    Faults::DROP.union(Faults::DUPLICATE).union(Faults::DELAY).union(Faults::REORDER);

/// The faults that the manual says a strategy causes. Reordering also comes from the base latency.
fn used_by(strategy: Strategy) -> Faults {
    match strategy {
        Strategy::Guided => Faults::all(),
        Strategy::Custom(_) | Strategy::Exhaustive => unreachable!("these tests use the built-in strategies"),
        Strategy::Dense => Faults::all() - Faults::PROMPT,
        Strategy::Pct => Faults::all() - Faults::PROMPT - Faults::DELAY,
        Strategy::Plain => Faults::all() - Faults::PROMPT - Faults::DELAY - Faults::PAUSE - Faults::PARTITION,
    }
}

#[derive(Clone, Copy, Debug)]
struct Network {
    nodes: u32,
    /// How many of the first nodes talk. Node 1 asks node 0 all the time, and the others ask it now and then.
    talkers: u32,
    has_prompter: bool,
}

thread_local! {
    static SETTING: Cell<Option<(Network, Faults)>> = const { Cell::new(None) };
}

struct Quiet;

impl Prompter<Puppet> for Quiet {
    fn command(&self, _: &Prompt, _: View<'_>) -> Option<Command> {
        Some(Command::Show(Vec::new()))
    }

    fn invent(&self, _: NodeId, _: Option<NodeId>, _: u64, _: View<'_>) -> Option<Vec<u8>> {
        Some(Vec::new())
    }
}

fn star(sim: &mut Sim<Puppet>) -> Outcome {
    let (network, faults) = SETTING.get().unwrap();
    let nodes = sim.start_many(network.nodes as usize, ());
    if network.has_prompter {
        sim.prompter(Quiet);
    }
    sim.allow(faults);
    for round in 0..200 {
        for talker in (1..network.talkers as usize).filter(|&talker| talker == 1 || round % 10 == 5) {
            ask(sim, nodes[talker], nodes[0]);
        }
        sim.run_for(millis(50))?;
    }
    sim.check("the end", true)
}

/// The nodes that the log shows to have suffered this one fault.
fn victims(fault: Faults, log: &[Entry]) -> Vec<NodeId> {
    let delivered = log.iter().filter_map(|entry| match entry.what {
        What::Deliver(datagram) => Some(datagram),
        _ => None,
    });
    let delivered: Vec<_> = delivered.collect();
    if fault == Faults::REORDER {
        let swapped = delivered.windows(2).filter(|pair| {
            let [one, other] = [pair[0], pair[1]].map(|datagram| (datagram.sent, datagram.label.part));
            (pair[0].from, pair[0].to) == (pair[1].from, pair[1].to) && one > other
        });
        return swapped.flat_map(|pair| [pair[0].from, pair[0].to.unwrap()]).collect();
    }
    let of_entry = |entry: &Entry| match (&entry.what, fault) {
        (What::Drop(datagram, Loss::Dropped), Faults::DROP)
        | (What::Duplicate(datagram), Faults::DUPLICATE) => {
            vec![datagram.from, datagram.to.unwrap()]
        }
        (What::Deliver(datagram), Faults::DELAY) if entry.time - datagram.sent > millis(61) => {
            vec![datagram.from, datagram.to.unwrap()]
        }
        (What::Partition { from, to, .. }, Faults::PARTITION) => {
            [from, to].into_iter().filter(|side| side.len() == 1).flatten().copied().collect()
        }
        (What::Boot(address), Faults::MOVE) if !address.to_string().ends_with(".1:9000") => {
            vec![entry.node.unwrap()]
        }
        (What::Pause, Faults::PAUSE)
        | (What::Crash, Faults::RESTART)
        | (What::Wipe, Faults::WIPE)
        | (What::Command(_), Faults::PROMPT)
            if entry.decided =>
        {
            vec![entry.node.unwrap()]
        }
        _ => Vec::new(),
    };
    log.iter().flat_map(of_entry).collect()
}

fn name(fault: Faults) -> String {
    fault.iter_names().next().unwrap().0.to_lowercase()
}

#[test]
fn coverage_names_the_allowed_faults_that_did_not_occur() {
    let silent = Network { nodes: 30, talkers: 0, has_prompter: false };
    let busy = Network { nodes: 30, talkers: 30, has_prompter: false };
    let cases = [
        (Strategy::Dense, silent, ON_DATAGRAMS | Faults::PAUSE, ON_DATAGRAMS),
        (Strategy::Dense, busy, Faults::all(), Faults::PROMPT),
        (Strategy::Plain, busy, ON_DATAGRAMS | Faults::PAUSE, Faults::DELAY | Faults::PAUSE),
    ];
    for (strategy, network, allowed, unused) in cases {
        SETTING.set(Some((network, allowed)));
        let (ending, _) = play_attempt(&attempt(1, strategy, Choices::Strategy), star);
        let expected = (allowed - Faults::SPLIT).iter().map(|fault| (name(fault), !unused.contains(fault)));
        assert_eq!(ending.coverage.faults, expected.collect(), "{strategy} {network:?}");
    }
}

#[test]
fn a_choice_among_the_base_latencies_is_not_counted_as_a_delay() {
    let busy = Network { nodes: 30, talkers: 30, has_prompter: false };
    for (allowed, is_delayed) in [(Faults::REORDER, false), (Faults::DELAY, true)] {
        SETTING.set(Some((busy, allowed)));
        let (ending, log) = play_attempt(&attempt(1, Strategy::Guided, Choices::Strategy), star);
        assert!(log.iter().any(|entry| matches!(entry.what, What::Delay(..))));
        assert_eq!(ending.coverage.reached.contains_key("datagrams delayed"), is_delayed);
    }
}

#[test]
fn each_fault_alone_reaches_every_node() {
    for (nodes, talkers) in [(1, 0), (3, 0), (5, 4)] {
        for (strategy, has_prompter) in
            Strategy::ALL.into_iter().flat_map(|each| [(each, false), (each, true)])
        {
            let network = Network { nodes, talkers, has_prompter };
            // These nodes have no TCP.
            for fault in (used_by(strategy) - Faults::SPLIT)
                .iter()
                .filter(|&fault| has_prompter || fault != Faults::PROMPT)
            {
                let reachable = if ON_DATAGRAMS.contains(fault) { talkers } else { nodes };
                let mut spared: BTreeSet<_> = (0..reachable).map(NodeId).collect();
                // Prompts change how `guided` works, so they are allowed wherever there is a prompter.
                SETTING.set(Some((network, if has_prompter { fault | Faults::PROMPT } else { fault })));
                let reached_all = (0..200).any(|seed| {
                    let (ending, log) = play_attempt(&attempt(seed, strategy, Choices::Strategy), star);
                    let victims = victims(fault, &log);
                    assert!(
                        victims.is_empty() || ending.coverage.faults[&name(fault)],
                        "{strategy} {fault:?}"
                    );
                    victims.iter().for_each(|node| _ = spared.remove(node));
                    spared.is_empty()
                });
                assert!(reached_all, "{strategy} never caused {fault:?} on {spared:?} of {network:?}");
            }
        }
    }
}

#[test]
fn faults_that_are_allowed_only_between_two_ticks_still_occur() {
    let brief = |sim: &mut Sim<Puppet>| {
        sim.start_many(100, ());
        sim.run_for(millis(1005))?;
        sim.allow(Faults::RESTART);
        sim.run_for(millis(40))?;
        sim.calm();
        sim.run_for(secs(1))
    };
    for strategy in Strategy::ALL {
        let mut logs =
            (0..100).map(|seed| play_attempt(&attempt(seed, strategy, Choices::Strategy), brief).1);
        assert!(logs.any(|log| !victims(Faults::RESTART, &log).is_empty()), "{strategy}");
    }
}
