//! The stock scenario against nodes that do too little.

use larkspur::{Config, Defect, Larkspur};
use seedbed::discovery::{
    Command, DiscoveryConfig, Event, Identity, LookupId, Network, NodeType, Profile, Record,
};
use seedbed::prelude::*;
use std::net::SocketAddr;

const SMALL: Network = Network { nodes: 12, duration: secs(10), ..Network::STOCK };

#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
enum Flaw {
    NeverStarts,
    NeverComesBack,
    IgnoresRequests,
    IgnoresLookups,
    IgnoresUpdates,
    IgnoresLearning,
    NeverEndsLookups,
    /// Not a flaw: the node reads three parts of a reply, and its profile says so.
    ReadsThreeParts,
}

#[derive(PartialEq, serde::Serialize, serde::Deserialize)]
struct FlawedConfig(Config, Flaw);

impl DiscoveryConfig for FlawedConfig {
    fn profile(&self) -> Profile {
        Profile { parts_limit: (self.1 == Flaw::ReadsThreeParts).then_some(3), ..self.0.profile() }
    }

    fn first_record(identity: &Identity, addr: SocketAddr) -> Record {
        Config::first_record(identity, addr)
    }
}

/// The reference node with one flaw. `node` is `None` in a boot that never finishes starting.
struct Flawed {
    node: Option<Larkspur>,
    flaw: Flaw,
    lookups: u32,
}

impl Node for Flawed {
    type Config = FlawedConfig;
    type Command = Command;
    type Event = Event;

    fn boot(&FlawedConfig(ref config, flaw): &FlawedConfig, cx: &mut Context<Event>) -> Self {
        let stuck = flaw == Flaw::NeverStarts || flaw == Flaw::NeverComesBack && cx.read("booted").is_some();
        cx.write("booted", b"yes");
        Flawed { node: (!stuck).then(|| Larkspur::boot(config, cx)), flaw, lookups: 0 }
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        self.node.iter_mut().for_each(|node| node.on_datagram(cx, from, payload));
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, token: u64) {
        self.node.iter_mut().for_each(|node| node.on_timer(cx, token));
    }

    fn on_synced(&mut self, cx: &mut Context<Event>, token: u64) {
        self.node.iter_mut().for_each(|node| node.on_synced(cx, token));
    }

    fn on_command(&mut self, cx: &mut Context<Event>, command: Command) {
        let Some(node) = &mut self.node else { return };
        match (self.flaw, command) {
            (Flaw::IgnoresRequests, Command::Request { .. })
            | (Flaw::IgnoresLookups, Command::Lookup { .. })
            | (Flaw::IgnoresUpdates, Command::UpdateRecord(_))
            | (Flaw::IgnoresLearning, Command::Learn(_)) => {}
            (Flaw::NeverEndsLookups, Command::Lookup { ticket, target }) => {
                self.lookups += 1;
                let lookup = LookupId(u32::MAX - self.lookups);
                cx.emit(&Event::LookupStarted { lookup, ticket: Some(ticket), target: target.tag() });
            }
            (_, command) => node.on_command(cx, command),
        }
    }
}

fn run(sim: &mut Sim<Flawed>, network: Network, flaw: Flaw) -> Outcome {
    let configure = move |identity, bootnodes| {
        let config = Config::new(identity, bootnodes);
        let capped = flaw == Flaw::ReadsThreeParts;
        FlawedConfig(if capped { config.with_defects(Defect::PartCapTooLow) } else { config }, flaw)
    };
    network.run(sim, &[NodeType::of::<Flawed>(configure)])
}

macro_rules! caught {
    ($($name:ident: $flaw:ident => $check:literal,)*) => {$(
        #[seedbed::test(seeds = 5, fails = $check)]
        fn $name(sim: &mut Sim<Flawed>) -> Outcome {
            run(sim, SMALL, Flaw::$flaw)
        }
    )*};
}

caught! {
    a_node_that_never_starts_fails: NeverStarts => "boot-publishes",
    a_node_that_never_comes_back_fails: NeverComesBack => "boot-publishes",
    a_node_that_ignores_requests_fails: IgnoresRequests => "command-takes-effect",
    a_node_that_ignores_lookups_fails: IgnoresLookups => "command-takes-effect",
    a_node_that_ignores_updates_fails: IgnoresUpdates => "command-takes-effect",
    a_node_that_ignores_what_it_is_told_to_learn_fails: IgnoresLearning => "command-takes-effect",
    // The deadline is twice the run's duration.
    a_lookup_that_never_ends_fails_even_in_a_short_run: NeverEndsLookups => "request-ends-once",
}

#[seedbed::test(seeds = 4)]
fn a_declared_limit_on_parts_passes(sim: &mut Sim<Flawed>) -> Outcome {
    run(sim, Network { nodes: 40, duration: secs(30), ..Network::STOCK }, Flaw::ReadsThreeParts)
}
