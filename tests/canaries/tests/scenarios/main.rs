//! The canaries' scenarios, and the tests of the seal that run them.

mod clocks;
mod cores;
mod cores_and_memory;
mod files;
mod isolation;
mod logging;
mod panics;
mod processor;
mod refusals;
mod seal;

use canaries::canary::{Canary, FLOOD, LIVELOCK};
use canaries::echo::{self, Done, Echo, TokioEcho};
use canaries::{cases, fixture};
use seedbed::{Events, Group, Launch, Links, Outcome, Private, Sim, Tokio, millis, secs};

/// Two canaries keep answering each other, and one restarts halfway.
#[seedbed::scenario(params(case = "map-order", hosting = "native"))]
fn canary(sim: &mut Sim<Canary>) -> Outcome {
    let case: String = sim.param("case")?;
    let known: Vec<_> = cases::names().chain([LIVELOCK, FLOOD]).collect();
    if !known.contains(&case.as_str()) {
        return Err(sim.reject(format!("there is no case `{case}`; choose from {}", known.join(", "))));
    }
    let start = match sim.param::<String>("hosting")?.as_str() {
        "native" => Sim::start,
        "private" => Sim::start_as::<Private<Canary>>,
        "tokio" => Sim::start_as::<Tokio<Canary>>,
        other => return Err(sim.reject(format!("`hosting` is native, private or tokio, not `{other}`"))),
    };
    let (ada, bob) = (start(sim, "ada", case.clone()), start(sim, "bob", case));
    sim.command(ada, sim.view().address(bob));
    sim.run_for(millis(250))?;
    sim.restart(bob);
    sim.run_for(millis(250))
}

#[seedbed::scenario(params(nodes = 500, datagrams = 5_000_000))]
fn echo(sim: &mut Sim<Echo>) -> Outcome {
    storm(sim)
}

#[seedbed::scenario(params(nodes = 500, datagrams = 5_000_000))]
fn echo_tokio(sim: &mut Sim<Tokio<TokioEcho>>) -> Outcome {
    storm(sim)
}

fn storm<L: Launch<Config = echo::Config, Event = Done>>(sim: &mut Sim<L>) -> Outcome {
    let nodes: u32 = sim.param("nodes")?;
    let total = sim.param::<u64>("datagrams")?.div_ceil(echo::DATAGRAMS_PER_REQUEST);
    if nodes < 2 || total < nodes.into() {
        return Err(sim.reject("the storm needs at least two nodes, and five datagrams for each"));
    }
    sim.set_links(Links { latency: millis(10)..millis(100), keep_order: false, ..Links::default() });
    let share = |index| (total + u64::from(index)) / u64::from(nodes);
    let config = |index| echo::Config { index, nodes, requests: share(index) };
    let swarm: Group =
        (0..nodes).map(|index| sim.background(format!("n{index}"), || config(index), sim.now())).collect();

    let all_answered = Events::matching("Done without a timeout", |done: &Done| done.timeouts == 0);
    sim.wait(swarm.each(all_answered)).within(secs(share(nodes)) + echo::TIMEOUT)?;
    Ok(())
}

#[test]
fn both_storms_send_what_they_were_asked_to_and_repeat() {
    for scenario in ["echo", "echo_tokio"] {
        let run = fixture::run(scenario, &[("nodes", "30"), ("datagrams", "20000")]);
        let ending = fixture::attempt(&mut fixture::runner(), &run);
        assert_eq!((&ending.conclusion, ending.datagrams), (&seedbed_format::Conclusion::Passed, 20_000));
        assert_eq!(fixture::attempt(&mut fixture::runner(), &run), ending);
    }
}
