//! The tutorial's client, with a script in which one datagram is lost.

use discv5::{Config, ConfigBuilder, ListenConfig};
use seedbed::discovery::{Event, Kit};
use seedbed::prelude::*;
use seedbed_sigp::{Client, Setup, Sigp};

seedbed_sigp::release!(Current = discv5, enr);

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Ours;

impl Client for Ours {
    type Release = Current;

    fn config() -> Config {
        ConfigBuilder::new(ListenConfig::default()).request_retries(1 + client::MORE_SENDS).build()
    }
}

#[seedbed::test(seeds = 3)]
fn survives_a_loss(sim: &mut Sim<Sigp<Ours>>) -> Outcome {
    let node = Setup::for_run(sim, 2, Ours);
    let mut sim = Kit::new(sim);
    let (ada, bob) = (sim.start("ada", &node), sim.start("bob", &node));
    sim.wait(event!(Event::Bootstrapped).on(ada).and(event!(Event::Bootstrapped).on(bob))).within(secs(1))?;
    sim.drop(Packets::any().from(ada).first(1));
    let ping = sim.ping(ada, bob);
    sim.wait(ping.ok()).named("the ping is answered").within(secs(5)).map(drop)
}
