//! The stock scenario demands that each rule which a profile claims is exercised, and no other.

use larkspur::{Config, Larkspur};
use seedbed::backend::{Scenario, Unsealed, execute};
use seedbed::discovery::{Command, DiscoveryConfig, Event, Identity, Network, NodeType, Profile, Record};
use seedbed::{Context, Faults, Node, secs};
use seedbed_format::Strategy;
use seedbed_format::{Attempt, Choices, Conclusion, Run};
use std::collections::BTreeMap;
use std::net::SocketAddr;

/// The configuration of a node that never pings, with a profile that says whether its pings refresh records.
#[derive(serde::Serialize, serde::Deserialize)]
struct Claiming(Config, bool);

impl DiscoveryConfig for Claiming {
    fn profile(&self) -> Profile {
        Profile { refreshes_records: self.1, ..self.0.profile() }
    }

    fn first_record(identity: &Identity, addr: SocketAddr) -> Record {
        Config::first_record(identity, addr)
    }
}

struct Quiet(Larkspur);

impl Node for Quiet {
    type Config = Claiming;
    type Command = Command;
    type Event = Event;

    fn boot(config: &Claiming, cx: &mut Context<Event>) -> Self {
        Quiet(Larkspur::boot(&config.0, cx))
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        self.0.on_datagram(cx, from, payload);
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, token: u64) {
        self.0.on_timer(cx, token);
    }

    fn on_synced(&mut self, cx: &mut Context<Event>, token: u64) {
        self.0.on_synced(cx, token);
    }

    fn on_command(&mut self, cx: &mut Context<Event>, command: Command) {
        self.0.on_command(cx, command);
    }
}

/// Whether each demanded rule was exercised in a run of three seconds, which is over before its calm tail begins.
fn demands<const CLAIMS_TO_REFRESH: bool>() -> BTreeMap<String, bool> {
    let scenario = Scenario {
        name: "network",
        parameters: Vec::new,
        faults: Faults::empty(),
        body: |stage| {
            stage.play::<Quiet>(|sim| {
                let quiet = |identity, bootnodes| {
                    Claiming(Config::new(identity, bootnodes).quiet(), CLAIMS_TO_REFRESH)
                };
                let network = Network { duration: secs(3), faults: Faults::empty(), ..Network::STOCK };
                network.run(sim, &[NodeType::of::<Quiet>(quiet)])
            })
        },
    };
    let run = Run {
        scenario: "network".into(),
        parameters: Default::default(),
        strategy: Strategy::Plain,
        seed: 0,
    };
    let ending = execute(&scenario, &Attempt::new(run, Choices::Strategy), Box::new(Unsealed(|_| {})));
    assert_eq!(ending.conclusion, Conclusion::Passed);
    ending.coverage.sometimes
}

#[test]
fn even_a_short_run_exercises_every_rule_that_an_honest_profile_claims() {
    let demands = demands::<false>();
    assert_eq!(demands.len(), 18, "all but the two rules that need pings: {demands:#?}");
    assert!(demands.values().all(|&exercised| exercised), "{demands:#?}");
}

#[test]
fn a_claim_that_nothing_can_test_stays_unmet() {
    let unmet: Vec<_> = demands::<true>().into_iter().filter(|(_, met)| !met).map(|(name, _)| name).collect();
    assert_eq!(unmet, ["`recovers` has occasion to judge that a ping leads to the peer's newer record"]);
}
