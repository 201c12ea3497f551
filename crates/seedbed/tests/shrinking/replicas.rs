//! Generated scenarios whose checks rely on a declared step, or on the replicas that a node needs only after something
//! has happened to it. Some have a second failure, and some a schedule that is too long to store.

use crate::keeper::{Bug, Command, Config, Event, Keeper};
use seedbed::prelude::*;
use seedbed::{Action, Dice, Prompt, PromptContext};
use std::time::Duration;

const BUGS: [Bug; 10] = [
    Bug::ForgetsNobody,
    Bug::SkipsFetch,
    Bug::InventsKey,
    Bug::SkipsFetch,
    Bug::DropsValue,
    Bug::LosesQuorum,
    Bug::SkipsFetch,
    Bug::StaysLax,
    Bug::Complains,
    Bug::Crashes,
];

fn declare_restart(sim: &mut Sim<Keeper>, node: NodeId, downtime: Option<Duration>, wiped: bool) {
    sim.declare(sim.now() + millis(500), Action::Restart { node, downtime, wiped, moved: false });
}

fn declare_strictness(sim: &mut Sim<Keeper>, node: NodeId) {
    sim.prompt_with(|_: PromptContext<'_>| Command::BeStrict);
    sim.calm();
    sim.declare(
        sim.now() + millis(10),
        Action::Prompt(Prompt { node, peer: Some(node), request: Vec::new() }),
    );
}

fn is_so(sim: &Sim<Keeper>, node: NodeId, name: &str) -> bool {
    sim.view().published(node, name) == Some(true)
}

/// Makes the node lose its value within a second, or lets that happen, in one of the ways that a scenario has.
fn lose_value(sim: &mut Sim<Keeper>, node: NodeId, dice: &mut Dice) {
    match dice.below(7) {
        0 => declare_restart(sim, node, Some(millis(10)), false),
        1 => sim.keep_restarting(&[node], millis(200)..millis(400), millis(500)),
        2 if sim.choose("restarts", [false, true]) => sim.restart(node),
        2 => {}
        // The value is lost only if the race puts the eviction last.
        3 => {
            sim.command_within(node, Command::Evict, Duration::ZERO..secs(1));
            sim.command_within(node, Command::Put, millis(100)..millis(200));
        }
        _ => sim.allow(Faults::RESTART),
    }
}

#[seedbed::scenario(params(bug = true))]
fn replicas(sim: &mut Sim<Keeper>) -> Outcome {
    let (mut dice, has_bug) = (sim.dice("shape"), sim.param::<bool>("bug")?);
    let bug = *dice.pick(&BUGS).unwrap();
    let anchor = sim.start("anchor", Config::default());
    let replicas = Vec::from_iter((1..4 + dice.below(4) as u32).map(NodeId));
    sim.start_many(replicas.len(), Config::default());
    let config = Config {
        replicas: replicas.iter().map(|&replica| sim.view().address(replica)).collect(),
        anchor: Some(sim.view().address(anchor)),
        bug: has_bug.then_some(bug),
        needs_duplicate: dice.chance(1, 3) && bug != Bug::SkipsFetch,
        grumbles: dice.chance(1, 2) && has_bug,
        needs_quorum: bug == Bug::LosesQuorum,
    };
    let ada = sim.start("ada", config);
    sim.never("grumbles", event!(Event::Grumble)).over(..);
    sim.never("complains", event!(Event::Complaint)).over(..);
    if bug == Bug::StaysLax {
        declare_strictness(sim, ada);
        sim.never("counts twice", event!(Event::CountedTwice)).over(..);
    }
    if dice.chance(1, 2) {
        sim.command(ada, Command::Put);
    }
    if dice.chance(1, 4) {
        // These make the schedule too long to store, and the strategy may move a command that comes after the failure.
        let idle = sim.start("idle", Config::default());
        for number in 1..1000 {
            sim.declare(sim.now() + millis(number), Action::Pause { node: idle, duration: millis(1) / 2 });
        }
        (0..4).for_each(|_| sim.command_within(ada, Command::Idle, secs(8)..secs(10)));
    }
    sim.set_longest_fault(millis(100));
    sim.allow(Faults::DUPLICATE | Faults::DELAY);
    sim.run_for(secs(2))?;

    let is_excused = dice.chance(1, 2) && !is_so(sim, ada, "has the value");
    match bug {
        Bug::ForgetsNobody => declare_restart(sim, replicas[0], None, false),
        Bug::SkipsFetch => lose_value(sim, ada, &mut dice),
        Bug::InventsKey => {
            declare_restart(sim, ada, Some(millis(10)), true);
            sim.never("restores from an empty disk", event!(Event::Restored)).over(..);
        }
        Bug::Complains => declare_restart(sim, anchor, Some(millis(10)), false),
        Bug::Crashes => declare_strictness(sim, ada),
        Bug::DropsValue | Bug::LosesQuorum | Bug::StaysLax => {}
    }
    sim.run_for(secs(1))?;
    sim.calm();
    sim.run_for(secs(1))?;
    if dice.chance(1, 2) && bug != Bug::Crashes {
        sim.wait(event!(Event::AnchorAnswered)).within(secs(1))?;
    }
    sim.run_for(secs(2))?;
    match bug {
        Bug::ForgetsNobody => sim.check("forgets the dead", !is_so(sim, ada, "lists the first")),
        Bug::Complains => sim.check_eq("came back", sim.view().boots(anchor), 2),
        Bug::LosesQuorum => Ok(()),
        Bug::Crashes => sim.check("is strict", is_so(sim, ada, "is strict")),
        _ if dice.chance(1, 3) => {
            sim.wait(published("has the value", |has: &bool| *has).on(ada)).within(secs(1)).map(drop)
        }
        _ => sim.check("has the value", is_excused || is_so(sim, ada, "has the value")),
    }
}

/// Waits without a deadline, for what a control may never bring: an answer, or a fault.
#[seedbed::scenario(params(awaits = "an answer"))]
fn patient(sim: &mut Sim<Keeper>) -> Outcome {
    let replica = sim.start("replica", Config::default());
    let ada = sim.start("ada", Config { replicas: vec![sim.view().address(replica)], ..Config::default() });
    let awaits_fault = sim.param::<String>("awaits")? == "a fault";
    sim.allow(Faults::RESTART);
    while !is_so(sim, ada, "has the value") || (awaits_fault && sim.view().boots(ada) == 1) {
        sim.run_for(millis(100))?;
    }
    sim.run_for(secs(20))?;
    sim.check_eq("never restarts", sim.view().boots(ada), 1)
}
