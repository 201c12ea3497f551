//! The small kit's scenario.
//!
//! Its faults, sizes and shapes are those of the [stock scenario](discovery::Network). As there, every node and every
//! step is declared, so the shrinker may remove any of them.

use super::messages::{Answer, Lookup, Peer, Start};
use super::monitor::{Judge, SmallMonitor};
use super::outage;
use super::probes::{idle, probe, repeat, settle};
use super::promises::{Answers, Promises};
use super::prompts::{self, LookupPrompter};
use crate::discovery::workload::{Progress, WorkloadGenerator, Zipf};
use crate::discovery::{self, Identities, Shape, Traits};
use seedbed_node::{VirtualTime, secs};
use seedbed_sim::{Action, Faults, Launch, NodeId, Outcome, Parameter, Place, Sim};
use std::cell::RefCell;
use std::fmt::Debug;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

/// The parameters that it has in common with the stock scenario.
const PARAMETERS: [&str; 10] = [
    "nodes",
    "bootnodes",
    "duration",
    "joining",
    "lookup_interval",
    "churn",
    "rolling",
    "partitions",
    "faults",
    "shape",
];

const DEFAULTS: discovery::Network = discovery::Network {
    calm: 0,
    lookup_interval: secs(10),
    request_interval: Duration::ZERO,
    update_interval: Duration::ZERO,
    // Even a few nodes must often include one that leaves or moves.
    churn: 60,
    // The churn moves nodes. A strategy would move the first bootnode too, and nobody need be found after that.
    faults: Faults::all().difference(Faults::MOVE).union(Faults::KILL).union(Faults::RESET),
    ..discovery::Network::STOCK
};

/// The traits that mean something here.
const TRAITS: Traits = Traits::SOME_FAULTS
    .union(Traits::SOME_WORK)
    .union(Traits::GENTLE)
    .union(Traits::SOME_ALONE)
    .union(Traits::ALL_ALONE)
    .union(Traits::LONG)
    .union(Traits::FULL_TABLES);

/// With more nodes than this, only one seed in sixteen draws the shape `long`: the one with these traits.
const CROWD: u32 = 50;
const LONG_IN_A_CROWD: Traits = Traits::GENTLE.union(Traits::LONG);
/// With fewer nodes, none can be spared to join late.
const NODES_FOR_A_LATECOMER: u32 = 5;

/// The small kit's scenario. Nodes join and look each other up under churn and faults. Then the faults end, the network
/// has its time to settle, and every live node is probed. A long run goes on to look for leaks, between two outages
/// that outlast that time.
///
/// ```
/// # use seedbed::discovery::small::{Answer, Lookup, Network, Promises, Start};
/// # use seedbed::prelude::*;
/// # struct Gossip;
/// # impl Node for Gossip {
/// #     type Config = (Start, u8);
/// #     type Command = Lookup;
/// #     type Event = Answer;
/// #     fn boot(_: &(Start, u8), _: &mut Context<Answer>) -> Self { Gossip }
/// #     fn on_datagram(&mut self, _: &mut Context<Answer>, _: std::net::SocketAddr, _: &[u8]) {}
/// # }
/// #[seedbed::scenario(params(..Network::parameters()))]
/// fn network(sim: &mut Sim<Gossip>) -> Outcome {
///     let network = Network::read(sim)?;
///     let fanout = network.setting(sim, "fanout", [3, 1, 8]);
///     network.run(sim, Promises { settling: secs(30), ..Promises::LISTS }, |start| (start, fanout))
/// }
/// # fn main() {}
/// ```
#[derive(Clone, Debug)]
pub struct Network {
    stock: discovery::Network,
    draws_settings: bool,
}

impl Network {
    /// The parameters that the scenario must declare.
    pub fn parameters() -> Vec<Parameter> {
        let shared = DEFAULTS.parameters().into_iter().filter(|it| PARAMETERS.contains(&it.name.as_str()));
        shared.chain([Parameter::new("settings", Parameter::ANY)]).collect()
    }

    /// Their values in this run.
    ///
    /// # Errors
    /// Rejects the run if one makes no sense.
    pub fn read<L: Launch>(sim: &mut Sim<L>) -> Outcome<Network> {
        let stock = DEFAULTS.read_shared(sim)?;
        let draws_settings = match sim.param::<String>("settings")?.trim() {
            Parameter::ANY => true,
            "default" => false,
            other => return Err(sim.reject(format!("`settings` is `any` or `default`, not `{other}`"))),
        };
        let problem = match stock.shape {
            _ if stock.bootnodes == 0 => Some("`bootnodes` must be at least 1".into()),
            Shape::With(traits) if !TRAITS.contains(traits) => {
                Some(format!("the small kit has no shape `{}`", Shape::With(traits - TRAITS)))
            }
            _ => stock.problem(),
        };
        problem.map_or(Ok(Network { stock, draws_settings }), |problem| Err(sim.reject(problem)))
    }

    /// How many nodes this run has, for promises that depend on that.
    pub fn nodes(&self) -> u32 {
        self.stock.nodes
    }

    /// This run's value of a setting, among those that production allows. The first is the default.
    ///
    /// The draw is a decision of the schedule. So a failure's story has it, and shrinks to the default unless it needs
    /// another value. With `--set settings=default`, nothing is drawn.
    ///
    /// # Panics
    /// If there are no values.
    #[track_caller]
    pub fn setting<L: Launch, T: Debug>(
        &self,
        sim: &mut Sim<L>,
        name: &str,
        values: impl IntoIterator<Item = T, IntoIter: Clone>,
    ) -> T {
        sim.choose(name, values.into_iter().take(if self.draws_settings { usize::MAX } else { 1 }))
    }

    /// Runs the scenario. `configure` makes a node's configuration of its [`Start`].
    ///
    /// # Errors
    /// If a check fails, or a promise makes no sense.
    pub fn run<L: Launch<Command = Lookup, Event = Answer>>(
        &self,
        sim: &mut Sim<L>,
        promises: Promises,
        configure: impl Fn(Start) -> L::Config,
    ) -> Outcome {
        if let Some(problem) = promises.problem() {
            return Err(sim.reject(problem));
        }
        let traits = self.traits(sim.seed());
        traits.names().iter().for_each(|name| sim.reached(&format!("runs of shape {name}")));
        let network = self.stock.shaped(traits, sim.dice("shape"));
        let (begin, answers) = (sim.now(), promises.answers);
        let faults_end = begin + network.duration + sim.longest_fault();
        let is_long = traits.contains(Traits::LONG);
        let judge = Rc::new(RefCell::new(Judge::new(promises, faults_end, is_long)));
        sim.set_default_place(Place::Internet);
        // Its own shapes decide how rough a run is.
        sim.set_dial(seedbed_sim::Dial::FULL);
        sim.monitor(SmallMonitor(Rc::clone(&judge)));
        let prompter = LookupPrompter { answers, identities: Identities::of(sim), tickets: Rc::default() };
        sim.prompter(prompter.clone());
        sim.wording(answers);
        sim.allow(if answers == Answers::Target { network.faults } else { network.faults - Faults::PROMPT });
        sim.allow_any_workload();

        let mut joiner =
            Joiner { identities: prompter.identities, bootnodes: Vec::new(), configure, judge: &judge };
        let has_latecomer =
            is_long && network.churn > 0 && network.nodes >= NODES_FOR_A_LATECOMER.max(network.bootnodes + 1);
        let dice = sim.dice("joins");
        let nodes = Vec::from_iter((0..network.nodes - u32::from(has_latecomer)).map(|index| {
            let (is_bootnode, wait) =
                (index < network.bootnodes, network.wait_to_join(dice.fork(index.into()), network.duration));
            let start = begin + wait * u32::from(!is_bootnode);
            (joiner.declare(sim, start, is_bootnode), start)
        }));
        judge.borrow_mut().truth.first_bootnode = nodes
            .iter()
            .take(network.bootnodes as usize)
            .map(|it| it.0)
            .find(|&it| sim.view().is_present(it));
        declare_life(sim, &network, traits, answers, &nodes);
        sim.run_for(network.duration / if traits.contains(Traits::GENTLE) { 4 } else { 1 })?;
        sim.calm();

        settle(sim, &judge)?;
        probe(sim, &judge, &prompter)?;
        if is_long {
            let ids = Vec::from_iter(nodes.iter().map(|it| it.0));
            let mut go_through_outage = |sim: &mut Sim<L>, number: u64, has_latecomer: bool| {
                let end = outage::declare(sim, &network, &ids, promises.settling, number);
                judge.borrow_mut().truth.disturb(end);
                if has_latecomer {
                    joiner.declare(sim, end, false);
                }
                // These are not judged. Some protocols give up on a node only when they need it.
                probe(sim, &judge, &prompter)?;
                settle(sim, &judge)?;
                probe(sim, &judge, &prompter)
            };
            // A bug that needs no old network is met here, where it is cheap to shrink.
            go_through_outage(sim, 0, false)?;
            idle(sim, &judge)?;
            repeat(sim, &judge, &prompter)?;
            judge.borrow_mut().sample_under(None);
            probe(sim, &judge, &prompter)?;
            go_through_outage(sim, 1, has_latecomer)?;
        }
        judge.borrow_mut().is_over = true;
        Ok(())
    }

    fn traits(&self, seed: u64) -> Traits {
        let discovery::Network { shape, nodes, .. } = self.stock;
        let traits = shape.traits(seed, nodes) & TRAITS;
        let is_too_dear = shape == Shape::Any && nodes > CROWD && traits != LONG_IN_A_CROWD;
        if is_too_dear { traits - Traits::LONG } else { traits }
    }
}

/// Declares the nodes, and tells each of the bootnodes before it.
struct Joiner<'a, F> {
    judge: &'a RefCell<Judge>,
    identities: Identities,
    bootnodes: Vec<(Peer, SocketAddr)>,
    configure: F,
}

impl<F> Joiner<'_, F> {
    /// Gives the node, whether or not the schedule leaves it out.
    fn declare<L: Launch>(&mut self, sim: &mut Sim<L>, start: VirtualTime, is_bootnode: bool) -> NodeId
    where
        F: Fn(Start) -> L::Config,
    {
        let node = sim.next_node();
        self.judge.borrow_mut().truth.members.insert(node);
        let own = prompts::peer(self.identities, node);
        let config = || (self.configure)(Start { own: own.clone(), bootnodes: self.bootnodes.clone() });
        if sim.background(&own.name, config, start).is_some() && is_bootnode {
            self.bootnodes.push((own, sim.view().address(node)));
        }
        node
    }
}

/// Declares the churn, the restarts, the partitions and the lookups that go on meanwhile.
fn declare_life<L: Launch>(
    sim: &mut Sim<L>,
    network: &discovery::Network,
    traits: Traits,
    answers: Answers,
    nodes: &[(NodeId, VirtualTime)],
) {
    let alone = &traits.alone(nodes.iter().map(|it| it.0), &sim.dice("alone"));
    let (begin, last_fault) = (sim.now(), sim.now() + network.duration);
    let generator = |dice| {
        let progress = Progress::default();
        WorkloadGenerator { network, traits, alone, nodes, begin, last_fault, calm: None, dice, progress }
    };
    generator(sim.dice("outages")).declare_faults(&mut |at, action| match action {
        // The first bootnode restarts like any other, but stays where all were told to look.
        Action::Restart { node, downtime, wiped, .. } if node == nodes[0].0 => {
            let downtime = downtime.or(Some(secs(1).min(last_fault - at)));
            sim.declare(at, Action::Restart { node, downtime, wiped, moved: false });
        }
        action => sim.declare(at, action),
    });

    let (mut workload, ranks) = (generator(sim.dice("workload")), Zipf::new(nodes.len()));
    let by_popularity = workload.shuffled();
    for &(node, start) in nodes.iter().filter(|(node, _)| !alone.contains(node)) {
        for at in workload.moments((node, 0), &(start..last_fault), network.lookup_interval) {
            sim.declare(at, prompts::lookup(answers, node, by_popularity[ranks.draw(&mut workload.dice)]));
        }
    }
}
