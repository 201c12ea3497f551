//! Sharing results among nodes changes nothing but the time that a run takes.

use larkspur::{Config, Larkspur};
use seedbed::backend::{Scenario, Unsealed, execute};
use seedbed::discovery::{Network, NodeType};
use seedbed::{Faults, secs};
use seedbed_format::Strategy;
use seedbed_format::{Attempt, Choices, Conclusion, Ending, Run};

const SCENARIO: Scenario = Scenario {
    name: "network",
    parameters: || Network { nodes: 8, duration: secs(30), ..Network::STOCK }.parameters(),
    faults: Faults::empty(),
    body: |stage| {
        stage.play::<Larkspur>(|sim| Network::read(sim)?.run(sim, &[NodeType::of::<Larkspur>(Config::new)]))
    },
};

fn play(seed: u64, sharing: bool) -> Ending {
    let parameters = [("sharing".into(), sharing.to_string())].into();
    let run = Run { scenario: SCENARIO.name.into(), parameters, strategy: Strategy::Guided, seed };
    execute(&SCENARIO, &Attempt::new(run, Choices::Strategy), Box::new(Unsealed(drop)))
}

#[test]
fn the_log_is_the_same_without_sharing() {
    for seed in 0..3 {
        let (shared, unshared) = (play(seed, true), play(seed, false));
        assert_eq!(shared.conclusion, Conclusion::Passed);
        assert_eq!(shared.log_hash, unshared.log_hash);
    }
}
