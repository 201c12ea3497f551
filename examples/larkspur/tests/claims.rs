//! The stock scenario demands that each rule which a profile claims is exercised, and no other.

use larkspur::{Config, Larkspur};
use seedbed::backend::{Scenario, Unsealed, execute};
use seedbed::discovery::{
    Command, DiscoveryConfig, DiscoveryNode, Event, GivenUp, Identity, LookupId, Network, NodeType, Profile,
    Record, Reports,
};
use seedbed::{Context, Faults, Node, secs};
use seedbed_format::Strategy;
use seedbed_format::{Attempt, Choices, Conclusion, Run};
use std::collections::BTreeMap;
use std::net::SocketAddr;

/// What a profile says beyond the truth about a node that never pings, or short of it.
const HONEST: u8 = 0;
const REFRESHES: u8 = 1;
const NO_NONCES: u8 = 2;
const GIVES_UP_NONCES: u8 = 3;

#[derive(PartialEq, serde::Serialize, serde::Deserialize)]
struct Claiming(Config, u8);

impl DiscoveryConfig for Claiming {
    fn profile(&self) -> Profile {
        Profile {
            refreshes_records: self.1 == REFRESHES,
            reports: Reports { encryptions: ![NO_NONCES, GIVES_UP_NONCES].contains(&self.1), ..Reports::ALL },
            gives_up: GivenUp { nonces: self.1 == GIVES_UP_NONCES, ..GivenUp::NOTHING },
            ..self.0.profile()
        }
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
/// Every second node makes the claim.
fn demands<const CLAIM: u8>(seed: u64) -> BTreeMap<String, bool> {
    let scenario = Scenario {
        name: "network",
        parameters: Vec::new,
        faults: Faults::empty(),
        body: |stage| {
            stage.play::<Quiet>(|sim| {
                let quiet = |claim| {
                    NodeType::of::<Quiet>(move |identity, bootnodes| {
                        Claiming(Config::new(identity, bootnodes).quiet(), claim)
                    })
                };
                let network = Network { duration: secs(3), faults: Faults::empty(), ..Network::STOCK };
                network.run(sim, &[quiet(HONEST), quiet(CLAIM)])
            })
        },
    };
    sometimes(&scenario, seed)
}

fn sometimes(scenario: &Scenario, seed: u64) -> BTreeMap<String, bool> {
    sometimes_under(Strategy::Plain, scenario, seed)
}

fn sometimes_under(strategy: Strategy, scenario: &Scenario, seed: u64) -> BTreeMap<String, bool> {
    let run = Run { scenario: "network".into(), parameters: Default::default(), strategy, seed };
    let ending = execute(scenario, &Attempt::new(run, Choices::Strategy), Box::new(Unsealed(|_| {})));
    assert_eq!(ending.conclusion, Conclusion::Passed);
    ending.coverage.sometimes
}

#[test]
fn even_a_short_run_exercises_every_rule_that_an_honest_profile_claims() {
    let demands = demands::<HONEST>(0);
    assert_eq!(
        demands.len(),
        28 + 6 + 1,
        "the rules that need no pings, losses or long tail, six of them for each type, and that the second type runs: {demands:#?}"
    );
    assert!(demands.values().all(|&exercised| exercised), "{demands:#?}");
}

fn unmet<const CLAIM: u8>(seed: u64) -> Vec<String> {
    demands::<CLAIM>(seed).into_iter().filter(|(_, met)| !met).map(|(name, _)| name).collect()
}

#[test]
fn a_claim_that_nothing_can_test_stays_unmet() {
    assert_eq!(
        unmet::<REFRESHES>(0),
        [
            "`recovers` has occasion to judge that a ping leads to the peer's newer record, in a node of type 2"
        ]
    );
}

#[test]
fn nonces_that_some_node_does_not_report_stay_unmet_in_any_shape_unless_it_gives_them_up() {
    const BLIND: &str = "`nonce-unique` is able to judge that a nonce is not used twice \
                         (set `Reports::encryptions` or `GivenUp::nonces`)";
    // In the second seed's shape, nodes get no commands.
    for seed in [0, 13] {
        assert_eq!(unmet::<NO_NONCES>(seed), [BLIND]);
        assert!(unmet::<GIVES_UP_NONCES>(seed).is_empty());
    }
}

#[test]
fn a_type_of_node_that_is_never_judged_does_not_hide_behind_another() {
    let scenario = Scenario {
        name: "network",
        parameters: Vec::new,
        faults: Faults::empty(),
        body: |stage| {
            stage.play::<Larkspur>(|sim| {
                let idle = NodeType::of::<Idle>(Config::new);
                let (checks, shape) = ("nonce-unique".parse().unwrap(), "small_caches".parse().unwrap());
                let network = Network { nodes: 6, duration: secs(3), checks, shape, ..Network::STOCK };
                network.run(sim, &[NodeType::of::<Larkspur>(Config::new), idle])
            })
        },
    };
    assert_eq!(sometimes(&scenario, 0).into_values().collect::<Vec<_>>(), [true, false, true]);
}

/// What stays unmet in a short run of this network, which has only `nonce-unique`.
macro_rules! unmet_in {
    ($nodes:expr, $faults:expr, $types:expr) => {{
        let scenario = Scenario {
            name: "network",
            parameters: Vec::new,
            faults: Faults::empty(),
            body: |stage| {
                stage.play::<Larkspur>(|sim| {
                    let (checks, shape) = ("nonce-unique".parse().unwrap(), "fixed".parse().unwrap());
                    Network { nodes: $nodes, faults: $faults, checks, shape, ..Network::STOCK }
                        .run(sim, &$types)
                })
            },
        };
        unmet_over(0..4, &scenario)
    }};
}

fn unmet_over(seeds: std::ops::Range<u64>, scenario: &Scenario) -> Vec<String> {
    let runs = Vec::from_iter(seeds.flat_map(|seed| sometimes_under(Strategy::Guided, scenario, seed)));
    let is_met = |name: &String| runs.contains(&(name.clone(), true));
    Vec::from_iter(BTreeMap::from_iter(runs.clone()).into_keys().filter(|name| !is_met(name)))
}

#[test]
fn a_type_of_node_that_never_runs_stays_unmet() {
    fn three() -> [NodeType<Larkspur>; 3] {
        [(); 3].map(|()| NodeType::of::<Larkspur>(Config::new))
    }
    assert_eq!(
        unmet_in!(2, Faults::empty(), three()),
        ["a node of type 3 runs (give the network enough `nodes`)"]
    );
    assert!(unmet_in!(3, Faults::empty(), three()).is_empty());
}

#[test]
fn so_does_a_release_that_never_runs_or_is_never_judged() {
    fn to<New: DiscoveryNode<Config = Config>>() -> [NodeType<Larkspur>; 1] {
        [NodeType::upgrading::<Larkspur, New>(Config::new, Config::new)]
    }
    assert_eq!(
        unmet_in!(4, Network::STOCK.faults, to::<Larkspur>()),
        ["an upgraded node of type 1 runs (add `upgrade` to `faults`)"]
    );
    assert!(unmet_in!(4, Faults::UPGRADE, to::<Larkspur>()).is_empty());
    assert_eq!(
        unmet_in!(4, Faults::UPGRADE, to::<Idle>()),
        [
            "`nonce-unique` has occasion to judge that a nonce is not used twice, in an upgraded node of type 1"
        ]
    );
}

/// It has the reference node's profile, and emits nothing.
struct Idle;

impl Node for Idle {
    type Config = Config;
    type Command = Command;
    type Event = Event;

    fn boot(_: &Config, _: &mut Context<Event>) -> Self {
        Idle
    }

    fn on_datagram(&mut self, _: &mut Context<Event>, _: SocketAddr, _: &[u8]) {}
}

/// The profile's `lookup_recall`, and whether it says that the node reports its table.
#[derive(PartialEq, serde::Serialize, serde::Deserialize)]
struct Recalling(Config, u32, bool);

impl DiscoveryConfig for Recalling {
    fn profile(&self) -> Profile {
        let reports = Reports { table: self.2, ..Reports::NONE };
        Profile { lookup_recall: self.1, reports, ..Profile::DEFAULT }
    }

    fn first_record(identity: &Identity, addr: SocketAddr) -> Record {
        Config::first_record(identity, addr)
    }
}

/// Its table stays empty, and its lookups ask nobody and find nobody.
struct Useless(u32);

impl Node for Useless {
    type Config = Recalling;
    type Command = Command;
    type Event = Event;

    fn boot(config: &Recalling, cx: &mut Context<Event>) -> Self {
        cx.emit(&Event::Published(Config::first_record(&config.0.identity, cx.address())));
        Useless(0)
    }

    fn on_datagram(&mut self, _: &mut Context<Event>, _: SocketAddr, _: &[u8]) {}

    fn on_command(&mut self, cx: &mut Context<Event>, command: Command) {
        let Command::Lookup { ticket, target } = command else { return };
        self.0 += 1;
        let lookup = LookupId(self.0);
        cx.emit(&Event::LookupStarted { lookup, ticket: Some(ticket), target: target.tag() });
        cx.emit(&Event::LookupEnded { lookup, found: Default::default() });
    }
}

/// What sixteen runs of such nodes leave unmet.
fn unmet_by_useless<const RECALL: u32, const TABLE: bool>() -> Vec<String> {
    let scenario = Scenario {
        name: "network",
        parameters: Vec::new,
        faults: Faults::empty(),
        body: |stage| {
            stage.play::<Useless>(|sim| {
                let useless = NodeType::of::<Useless>(|identity, bootnodes| {
                    Recalling(Config::new(identity, bootnodes), RECALL, TABLE)
                });
                let checks = "lookup-recall".parse().unwrap();
                Network { nodes: 8, checks, ..Network::STOCK }.run(sim, &[useless])
            })
        },
    };
    unmet_over(0..16, &scenario)
}

#[test]
fn lookups_that_find_nobody_are_green_only_if_recall_is_given_up() {
    const RULE: &str = "to judge that lookups return the nodes that really are closest";
    const DEFAULT: u32 = Profile::DEFAULT.lookup_recall;
    assert_eq!(
        unmet_by_useless::<DEFAULT, false>(),
        [format!(
            "`lookup-recall` is able {RULE} (set `Reports::table`, or give it up with `lookup_recall: 0`)"
        )]
    );
    assert_eq!(unmet_by_useless::<DEFAULT, true>(), [format!("`lookup-recall` has occasion {RULE}")]);
    assert!(unmet_by_useless::<0, false>().is_empty() && unmet_by_useless::<0, true>().is_empty());
}
