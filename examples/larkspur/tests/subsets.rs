//! Shrinking must never create a failure: the correct node passes whatever is left of a stock run.

use larkspur::{Config, Larkspur};
use seedbed::backend::{Scenario, Unsealed, execute};
use seedbed::discovery::{Network, NodeType};
use seedbed::{Dice, Faults, NodeId, millis, secs};
use seedbed_format::Strategy;
use seedbed_format::schedule::Decision;
use seedbed_format::{Attempt, Choices, Ending, Run, Schedule};

const NODES: u32 = 8;

/// Only a failed run hands back its schedule, so the scenario ends by failing this.
const FINISHED: &str = "the run reached its end";

const SCENARIO: Scenario = Scenario {
    name: "network",
    parameters: Vec::new,
    faults: Faults::empty(),
    body: |stage| {
        stage.play::<Larkspur>(|sim| {
            let network = Network { nodes: NODES, duration: secs(20), calm: 60, churn: 60, ..Network::STOCK };
            network.run(sim, &[NodeType::of::<Larkspur>(Config::new)])?;
            sim.check(FINISHED, false)
        })
    },
};

/// Plays an attempt, in which every stock check must hold.
fn play(attempt: &Attempt) -> Ending {
    let ending = execute(&SCENARIO, attempt, Box::new(Unsealed(|_| {})));
    let finished = ending.conclusion.failure().is_some_and(|failure| failure.check == FINISHED);
    assert!(finished, "{:?} ended as {:?}", attempt.run, ending.conclusion);
    ending
}

#[test]
fn any_subset_of_nodes_decisions_and_stand_ins_passes_the_stock_checks() {
    for (seed, strategy) in (0..24).zip(Strategy::ALL.into_iter().cycle()) {
        let run = Run { scenario: SCENARIO.name.into(), parameters: Default::default(), strategy, seed };
        let mut dice = Dice::new(seed, "subsets");
        let (kept, absent): (Vec<_>, _) = (0..NODES).map(NodeId).partition(|_| dice.chance(1, 2));
        let whole = play(&Attempt { survey: Some(kept), ..Attempt::new(run.clone(), Choices::Strategy) });
        let (schedule, survey) = (whole.schedule.unwrap(), whole.survey.unwrap());
        let stand_ins = survey.stand_ins.into_iter().map(Decision::Step);
        let all: Vec<_> = schedule.decisions.stream().chain(stand_ins).chain(survey.latencies).collect();

        for share in [1, 4, 16] {
            let decisions = all.iter().filter(|_| dice.chance(1, share)).cloned().collect();
            let latency = dice.chance(1, 2).then_some(millis(10));
            play(&Attempt::new(
                run.clone(),
                Choices::Recorded(Schedule { latency, absent: Vec::clone(&absent), decisions }),
            ));
        }
    }
}
