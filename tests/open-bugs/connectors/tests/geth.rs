//! go-ethereum with no driver, beside the reference node.
use larkspur::Larkspur;
use seedbed::Forgery;
use seedbed::discovery::kind::Challenge;
use seedbed::discovery::{Kit, Network, NodeType, Profile};
use seedbed::prelude::*;
use seedbed_exec::Executable;
use seedbed_exec::discv5::{Config, Tapped};

fn geth(database: &str, defect: &str) -> Executable {
    Executable::new("geth", "/bin/boot").args(["{address}", "{secret}", "{bootnodes}", database, defect])
}

fn profile() -> Profile {
    Profile { parts_limit: Some(5), ..Profile::TAP_ALONE }
}

#[seedbed::scenario(params(kinds = "geth,larkspur", database = "", defect = "none", ours = true, nodes = 4, duration = "10s", ..Network::STOCK.parameters()))]
fn network(sim: &mut Sim<Larkspur>) -> Outcome {
    let (network, names, database): (_, String, String) = (Network::read(sim)?, sim.param("kinds")?, sim.param("database")?);
    let (is_ours, defect): (bool, String) = (sim.param("ours")?, sim.param("defect")?);
    let kinds = Vec::from_iter(names.split(',').map(|name| match name {
        "geth" => {
            let it = NodeType::of::<Tapped>(Config::for_run(sim, network.nodes, geth(&database, &defect), profile()));
            if is_ours { it } else { it.not_ours() }
        }
        _ => NodeType::of::<Larkspur>(larkspur::Config::new),
    }));
    network.run(sim, &kinds)
}

/// Gus joins through Ada. Her challenge first reaches him from the address of Eve, to whom he has sent if `knows_eve`.
#[seedbed::scenario(params(knows_eve = true))]
fn challenge_from_elsewhere(sim: &mut Sim<Larkspur>) -> Outcome {
    let knows_eve: bool = sim.param("knows_eve")?;
    let node = Config::for_run(sim, 3, geth("", "none"), profile());
    let mut sim = Kit::new(sim);
    let quiet = larkspur::Config::new;
    let (ada, eve) = (sim.start("ada", quiet), sim.start("eve", quiet));
    sim.run_for(secs(1))?;
    let mut bootnodes = vec![sim.record(ada)];
    bootnodes.extend(knows_eve.then(|| sim.record(eve)));
    sim.forge(packet!(Challenge).from(ada).first(1), Forgery::From(eve));
    sim.delay(packet!(Challenge).from(ada).first(1), millis(300));
    let gus = sim.start_as::<Tapped>("gus", move |identity, _| node(identity, bootnodes.clone()));
    sim.run_for(secs(10))?;
    let ping = sim.ping(ada, gus);
    sim.wait(ping.ok()).within(secs(3))?;
    sim.run_for(secs(5))
}
