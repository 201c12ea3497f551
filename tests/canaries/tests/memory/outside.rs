//! Code that runs in only some attempts changes no hash.

use std::cell::RefCell;
use std::fmt;
use std::net::SocketAddr;
use std::rc::Rc;

use seedbed::prelude::*;
use seedbed::{Action, Prompt, Prompter, StandIn, StandIns, View};
use seedbed_format::RunOutcome::Fail;
use seedbed_format::{Run, Strategy};
use serde::{Deserialize, Serialize};

use crate::fixture::{attempt, events, run, runner};
use crate::memory::seeds;

/// An event whose `Debug` makes maps.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Wordy;

impl fmt::Debug for Wordy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", seeds().len())
    }
}

/// Reports each command.
struct Listener;

impl Node for Listener {
    type Config = ();
    type Command = Vec<String>;
    type Event = Wordy;

    fn boot((): &(), cx: &mut Context<Wordy>) -> Self {
        cx.emit(&Wordy);
        Self
    }

    fn on_command(&mut self, cx: &mut Context<Wordy>, _: Vec<String>) {
        cx.emit(&Wordy);
    }

    fn on_datagram(&mut self, _: &mut Context<Wordy>, _: SocketAddr, _: &[u8]) {}
}

/// Makes maps in each method.
struct Mapper;

impl Prompter<Listener> for Mapper {
    fn command(&self, _: &Prompt, _: View<'_>) -> Option<Vec<String>> {
        Some(map_orders())
    }

    fn invent(&self, _: NodeId, _: Option<NodeId>, _: u64, _: View<'_>) -> Option<Vec<u8>> {
        Some(vec![seeds().len() as u8])
    }
}

impl StandIns<Listener> for Mapper {
    fn stand_in(&self, _: NodeId, _: &Wordy, _: View<'_>) -> Option<StandIn> {
        seeds();
        None
    }
}

/// The addresses of what a prompter allocates do differ between attempts, so it may not use those.
fn map_orders() -> Vec<String> {
    seeds().into_iter().filter(|seed| !seed.starts_with("0x")).collect()
}

#[seedbed::scenario(faults = [prompt])]
fn maps_in_some_attempts(sim: &mut Sim<Listener>) -> Outcome {
    sim.prompter(Mapper);
    sim.stand_ins(Mapper);
    let (ada, _) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.declare(sim.now() + secs(1), Action::Pause { node: ada, duration: millis(1) });
    sim.command(ada, map_orders());
    sim.run_for(secs(30))?;
    sim.command(ada, map_orders());
    sim.run_for(secs(1))?;
    sim.check("it fails on purpose", false)
}

#[test]
fn a_log_and_a_prompter_do_not_move_the_scenarios_map_orders() {
    let (mut runner, mut prompts) = (runner(), 0);
    for seed in 0..5 {
        let run = Run { seed, ..run("maps_in_some_attempts", &[]) };
        let (logged, events) = events(&mut runner, &run);
        assert_eq!(logged.log_hash, attempt(&mut runner, &run).log_hash, "seed {seed}");
        assert_eq!(runner.run(&run).unwrap().verdict.outcome, Fail, "seed {seed}");
        // Two boots and two commands make the other events.
        prompts += events.len() - 4;
    }
    assert!(prompts > 0);
}

/// The address of a new block of each size.
fn addresses() -> Vec<String> {
    let blocks = Vec::from_iter((1..40).map(|size| vec![0u8; size * size]));
    blocks.iter().map(|block| format!("{:p}", block.as_ptr())).collect()
}

/// Notes the addresses that it finds at each event.
struct Locator(Rc<RefCell<Vec<String>>>);

impl seedbed::Monitor<Wordy> for Locator {
    fn observe(&mut self, _: &seedbed::Seen<'_, Wordy>, _: &mut seedbed::Review<'_>) {
        self.0.replace(addresses());
    }
}

#[seedbed::scenario(faults = [restart, pause, prompt])]
fn addresses_after_each_action(sim: &mut Sim<Listener>) -> Outcome {
    sim.limit_search(seedbed::SearchLimits { faults: 0, ..Default::default() });
    sim.prompter(Mapper);
    let ada = sim.start("ada", ());
    let crowd = sim.start_many(2, ());
    let located = Rc::new(RefCell::default());
    sim.monitor(Locator(Rc::clone(&located)));
    type Act<'a> = &'a dyn Fn(&mut Sim<Listener>);
    let actions: [Act<'_>; 9] = [
        &|sim| _ = sim.run_for(secs(5)),
        &|sim| sim.keep_restarting(&crowd, secs(1)..secs(2), secs(2)),
        &|sim| _ = sim.choose("a number", 0..2),
        &|sim| _ = sim.search_within(|sim| sim.run_for(millis(1))),
        &|sim| sim.command_within(ada, Vec::new(), millis(1)..millis(5)),
        &|sim| sim.calm(),
        &|sim| sim.restart(ada),
        &|sim| _ = sim.wait(event!(_).on(ada)).within(secs(1)),
        &|sim| _ = sim.run_for(secs(5)),
    ];
    for action in actions {
        action(sim);
        let (of_condition, noted) = (Rc::new(RefCell::new(Vec::new())), located.take());
        let note = Rc::clone(&of_condition);
        let _watch = sim.watch(event!(_ if { note.replace(addresses()); true }));
        sim.command(ada, [addresses(), noted].concat());
        sim.run_for(millis(1))?;
        sim.command(ada, of_condition.take());
    }
    sim.check("it fails on purpose", false)
}

#[test]
fn the_addresses_of_the_scenario_and_its_checks_are_the_same_in_a_run_its_log_and_its_replay() {
    let mut runner = runner();
    let strategies = [Strategy::Guided, Strategy::Dense, Strategy::Pct].repeat(3);
    for (seed, strategy) in (0..).zip(strategies.into_iter().chain([Strategy::Exhaustive])) {
        let run = Run { seed, strategy, ..run("addresses_after_each_action", &[]) };
        assert_eq!(events(&mut runner, &run).0.log_hash, attempt(&mut runner, &run).log_hash, "seed {seed}");
        let verdict = runner.run(&run).unwrap().verdict;
        assert!(verdict.outcome == Fail && verdict.failures[0].check == "it fails on purpose", "{verdict:?}");
    }
}
