//! Traffic that goes nowhere, and the addresses of failures that were stored before there were places.

use std::fs;
use std::net::{ToSocketAddrs, UdpSocket};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_format::{Parameter, Trace};
use serde_json::json;

use crate::fixture::Project;

/// Looks up a name, and sends to a group of IPv6, for which it may listen. It may then panic, if it is on loopback.
struct Dialler;

impl BlockingNode for Dialler {
    type Config = (bool, bool);
    type Command = ();
    type Event = ();

    fn main((listens, is_fragile): Self::Config, link: Link<Blocking<Self>>) {
        let _listener = listens.then(|| UdpSocket::bind("[::]:9000").unwrap());
        _ = "seed.example:1".to_socket_addrs();
        _ = UdpSocket::bind("[::]:0").unwrap().send_to(b"", "[ff02::1]:9000");
        assert!(!(is_fragile && link.address().ip().is_loopback()));
        link.blocking_command();
    }
}

#[seedbed::scenario(params(listens = false, fragile = false))]
fn dialling(sim: &mut Sim<Blocking<Dialler>>) -> Outcome {
    let config = (sim.param("listens")?, sim.param("fragile")?);
    // As the stock scenario does.
    sim.set_default_place(Place::Internet);
    sim.start("ada", config);
    sim.run_for(secs(1))
}

#[test]
fn runs_and_sweeps_count_what_went_nowhere() {
    let project = Project::new();
    let suite = "[[runs]]\nscenario = 'dialling'\nseeds = '0..2'\n\
                 [[runs]]\nscenario = 'dialling'\nseeds = 1\nset = { listens = true }";
    fs::write(project.path("suite.toml"), suite).unwrap();

    let ran = project.run("dialling --seeds 0..3 --set listens=true");
    let swept = project.sh("seedbed sweep suite.toml --build ./build --json");

    for said in [ran, swept] {
        let summary = said.exits(0).says("Went nowhere").last("summary");
        assert_eq!(summary["unheard"], json!({"multicast sends": 3, "unknown names": 3}));
    }
}

#[test]
fn a_story_mentions_what_went_nowhere() {
    Project::new()
        .run("dialling --seed 0 --set listens=true --set fragile=true --set default_place=loopback")
        .exits(100)
        .says("Went nowhere: ipv6 sends (1), such as ada's for [ff02::1]:9000.")
        .says("Went nowhere: unknown names (1), such as ada's for seed.example.");
}

#[test]
fn a_failure_that_was_stored_before_places_keeps_its_addresses() {
    let project = Project::new();
    let said = project.run("dialling --seed 0 --set fragile=true --set default_place=loopback").exits(100);
    let mut trace =
        Trace::decode(&fs::read(project.path(said.last("verdict")["artifact"].as_str().unwrap())).unwrap())
            .unwrap();
    assert!(trace.has_places);
    trace.run.parameters.remove(Parameter::DEFAULT_PLACE);

    for has_places in [false, true] {
        fs::write(project.path("stored.seedbed"), Trace { has_places, ..trace.clone() }.encode()).unwrap();
        let adapted = project.sh("seedbed replay stored.seedbed --adapt --shrunk --build ./build --json");
        assert_eq!(adapted.status == 100, !has_places, "{adapted:?}");
    }
}
