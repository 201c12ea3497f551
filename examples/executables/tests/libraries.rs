//! A Rust node that is linked with shared libraries of C and C++.

use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_format::{Attempt, Choices, Run};
use seedbed_runner::{Build, Runner};

unsafe extern "C" {
    safe fn first() -> i32;
    safe fn next_number() -> i32;
    safe fn is_hooked_once() -> bool;
    safe fn ask_worker(number: i32);
    safe fn workers_answer() -> i32;
}

struct Counter;

impl Node for Counter {
    type Config = ();
    type Command = ();
    type Event = [i32; 2];

    fn boot((): &(), _: &mut Context<[i32; 2]>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<[i32; 2]>, (): ()) {
        cx.emit(&[first(), next_number()]);
    }

    fn on_datagram(&mut self, _: &mut Context<[i32; 2]>, _: SocketAddr, _: &[u8]) {}
}

fn counts(sim: &mut Sim<Counter>, node: NodeId, expected: i32) -> Outcome {
    sim.command(node, ());
    let numbers = sim.wait(event!(_).on(node)).within(secs(1))?.event;
    sim.check_eq("the count is the boot's own", numbers, [10, expected])
}

#[seedbed::test(seeds = 2)]
fn every_boot_constructs_statics_of_its_own(sim: &mut Sim<Counter>) -> Outcome {
    sim.check_eq("so has the scenario", next_number(), 11)?;
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    counts(sim, ada, 11)?;
    counts(sim, bob, 11)?;
    counts(sim, ada, 112)?;
    sim.restart(ada);
    counts(sim, ada, 11)?;
    counts(sim, bob, 112)
}

/// Uses the library's thread. As a plain node it does so only if its configuration says so, and does not wait.
struct Asker;

impl BlockingNode for Asker {
    type Config = bool;
    type Command = ();
    type Event = bool;

    fn main(_: bool, link: Link<Blocking<Self>>) {
        ask_worker(21);
        link.emit(&(is_hooked_once() && workers_answer() == 42));
        link.blocking_command();
    }
}

impl Node for Asker {
    type Config = bool;
    type Command = ();
    type Event = bool;

    fn boot(&asks: &bool, cx: &mut Context<bool>) -> Self {
        if asks {
            ask_worker(21);
        }
        cx.emit(&is_hooked_once());
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<bool>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::test(seeds = 3, params(asks = false))]
fn constructors_may_start_threads_and_hook_the_runtime(sim: &mut Sim<Asker>) -> Outcome {
    sim.check("the scenario has its own hook", is_hooked_once())?;
    let asks = sim.param("asks")?;
    for (start, name) in [Sim::start_as::<Blocking<Asker>>, Sim::start].into_iter().zip(["ada", "bob"]) {
        let node = start(sim, name, asks);
        sim.wait(event!(true).on(node)).within(secs(1))?;
        sim.restart(node);
        sim.wait(event!(true).on(node)).within(secs(1))?;
    }
    Ok(())
}

#[test]
fn a_plain_node_may_not_give_work_to_a_constructors_thread() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let run = Run {
        scenario: "constructors_may_start_threads_and_hook_the_runtime".into(),
        parameters: [("asks".into(), "true".into())].into_iter().collect(),
        strategy: Default::default(),
        seed: 1,
    };
    let mut runner = Runner::start(&build, Default::default()).unwrap();
    let ending = runner.attempt(&Attempt::new(run, Choices::Strategy), drop).unwrap();
    assert_eq!(ending.conclusion.failure().unwrap().cause, "a node woke a thread");
}
