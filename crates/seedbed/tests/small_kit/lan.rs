//! Members that find each other by multicast, beside a server that is none of them.

use seedbed::Place;
use seedbed::discovery::small::{Answer, Lookup, Network, Promises};
use seedbed::prelude::*;
use std::collections::BTreeMap;
use std::net::SocketAddr;

/// With its headers, it takes 128 bytes.
const BEACON: [u8; 100] = [0; 100];

/// It sends so many beacons each second, and lists those that it has lately heard.
struct Member {
    beacons: u32,
    heard: BTreeMap<SocketAddr, VirtualTime>,
}

impl Node for Member {
    type Config = u32;
    type Command = Lookup;
    type Event = Answer;

    fn boot(&beacons: &u32, cx: &mut Context<Answer>) -> Self {
        cx.set_timer(millis(1), 0);
        Member { beacons, heard: BTreeMap::new() }
    }

    fn on_timer(&mut self, cx: &mut Context<Answer>, _: u64) {
        for _ in 0..self.beacons {
            cx.send(SocketAddr::from(([224, 0, 0, 1], cx.address().port())), &BEACON, Label::NONE);
        }
        cx.set_timer(secs(1), 0);
    }

    fn on_datagram(&mut self, cx: &mut Context<Answer>, from: SocketAddr, _: &[u8]) {
        self.heard.insert(from, cx.now());
    }

    fn on_command(&mut self, cx: &mut Context<Answer>, lookup: Lookup) {
        let now = cx.now();
        self.heard.retain(|_, at| now < *at + secs(5));
        cx.emit(&Answer::new(lookup.ticket, self.heard.keys().copied()));
    }
}

fn lan(sim: &mut Sim<Member>, beacons: u32, server_beacons: Option<u32>) -> Outcome {
    let network = Network::read(sim)?;
    sim.set_place(Place::Lan);
    if let Some(beacons) = server_beacons {
        sim.start("server", beacons);
    }
    network.run(sim, Promises { settling: secs(10), idle_traffic: 200, ..Promises::LISTS }, |_| beacons)
}

#[seedbed::test(seeds = 2, params(nodes = 6, shape = "long", ..Network::parameters()))]
fn a_multicast_counts_once(sim: &mut Sim<Member>) -> Outcome {
    lan(sim, 1, None)
}

#[seedbed::test(seeds = 2, fails = "settles", params(nodes = 6, shape = "long", ..Network::parameters()))]
fn two_equal_multicasts_count_twice(sim: &mut Sim<Member>) -> Outcome {
    lan(sim, 2, None)
}

#[seedbed::test(seeds = 16, params(nodes = 6, ..Network::parameters()))]
fn a_node_that_the_kit_did_not_declare_need_not_be_listed(sim: &mut Sim<Member>) -> Outcome {
    lan(sim, 1, Some(0))
}

#[seedbed::test(seeds = 16, params(nodes = 6, ..Network::parameters()))]
fn it_may_be_listed_and_its_traffic_is_not_counted(sim: &mut Sim<Member>) -> Outcome {
    lan(sim, 1, Some(10))
}
