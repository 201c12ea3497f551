//! The stock scenario under load: the correct node recovers, and the defects that need load are found and shrunk.

use crate::stock;
use larkspur::Larkspur;
use seedbed::discovery::{Kit, Network, Query};
use seedbed::prelude::*;
use seedbed::{Impairment, Slowness};

#[seedbed::test(seeds = 8, params(nodes = 20, defect = "none", faults = "stock,narrow_link,slow_processor", ..Network::STOCK.parameters()))]
fn the_node_recovers_from_narrow_links_and_slow_processors(sim: &mut Sim<Larkspur>) -> Outcome {
    stock(sim)
}

/// A microsecond of work for each datagram neither frees a node from a debt nor disturbs its peers.
fn slightly_slow(sim: &mut Sim<Larkspur>, check: &str) -> Outcome {
    let node = crate::quiet(sim)?;
    let mut sim = Kit::with_checks(sim, check.parse().unwrap());
    let [ada, bob] = ["ada", "bob"].map(|name| sim.start(name, node));
    for node in [ada, bob] {
        sim.impair(node, Impairment::SlowProcessor(Slowness::per_input(micros(1))));
    }
    for _ in 0..3 {
        sim.run_for(secs(1))?;
        sim.request(ada, bob, Query::FindNodes(vec![1]));
    }
    sim.run_for(secs(10))
}

#[seedbed::test(seeds = 3, params(defect = "zero-total-hang"), fails = "undisturbed-request-succeeds")]
fn a_slightly_slow_node_is_still_judged(sim: &mut Sim<Larkspur>) -> Outcome {
    slightly_slow(sim, "undisturbed-request-succeeds")
}

#[seedbed::test(seeds = 20, params(defect = "none"))]
fn and_the_correct_one_passes(sim: &mut Sim<Larkspur>) -> Outcome {
    slightly_slow(sim, "all")
}

macro_rules! caught {
    ($($test:ident: $defect:literal => $check:literal,)*) => {$(
        #[seedbed::test(
            seeds = 500,
            params(nodes = 20, defect = $defect, faults = "narrow_link", checks = $check, ..Network::STOCK.parameters()),
            fails = $check
        )]
        fn $test(sim: &mut Sim<Larkspur>) -> Outcome {
            stock(sim)
        }
    )*};
}

caught! {
    load_stretches_attempts: "load-stretches-attempts" => "request-ends-once",
    load_stops_pings: "load-stops-pings" => "upkeep-runs",
}
