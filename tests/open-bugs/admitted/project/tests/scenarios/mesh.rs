//! A full mesh of heartbeats under the small kit.

use seedbed::discovery::small::{Answer, Lookup, Network, Promises, Start};
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, UdpSocket};
use std::sync::Mutex;
use std::time::Instant;
use std::{mem, process, thread};

/// When each peer was last heard.
static PEERS: Mutex<BTreeMap<SocketAddr, Instant>> = Mutex::new(BTreeMap::new());

struct Mesh;

impl BlockingNode for Mesh {
    type Config = (Start, String);
    type Command = Lookup;
    type Event = Answer;

    fn main((start, quirk): Self::Config, link: Link<Blocking<Self>>) {
        let its_quirk = quirk.clone();
        thread::spawn(move || beat(&start, &its_quirk, link.address()));
        for count in 0.. {
            let Lookup { ticket, .. } = link.blocking_command();
            if quirk.starts_with("slow") {
                thread::sleep(secs(2));
            }
            if quirk.ends_with("lookups-leak") {
                mem::forget(UdpSocket::bind("0.0.0.0:0"));
            }
            let mut peers = Vec::from_iter(PEERS.lock().unwrap().keys().copied());
            if quirk == "misses-half" && count % 2 == 0 {
                peers.clear();
            }
            link.emit(&Answer::new(ticket, peers));
        }
    }
}

fn beat(start: &Start, quirk: &str, own: SocketAddr) {
    let socket = UdpSocket::bind(own).unwrap();
    socket.set_nonblocking(true).unwrap();
    let (mut buffer, mut hints) = ([0; 1400], BTreeSet::new());
    for round in 0.. {
        let mut peers = PEERS.lock().unwrap();
        while let Ok((length, from)) = socket.recv_from(&mut buffer) {
            peers.insert(from, Instant::now());
            let heard = String::from_utf8_lossy(&buffer[..length]);
            hints.extend(heard.lines().filter_map(|line| line.parse::<SocketAddr>().ok()));
        }
        peers.retain(|_, heard| heard.elapsed() < secs(8));
        let heartbeat = String::from_iter(peers.keys().map(|peer| format!("{peer}\n")));
        hints.extend(peers.keys().copied().chain(start.bootnodes.iter().map(|bootnode| bootnode.1)));
        drop(peers);
        for to in mem::take(&mut hints).into_iter().filter(|&to| to != own) {
            _ = socket.send_to(heartbeat.as_bytes(), to);
        }
        match quirk {
            "leaks-sockets" => mem::forget(UdpSocket::bind("0.0.0.0:0")),
            "leaks-duplicates" => mem::forget(socket.try_clone()),
            "leaks-threads" => drop(thread::spawn(|| {
                loop {
                    thread::park();
                }
            })),
            "exits-once" if round == 3 && start.own.name == "n3" && is_first_time() => process::exit(0),
            _ => {}
        }
        thread::sleep(secs(1));
    }
}

fn is_first_time() -> bool {
    let Ok(file) = std::fs::File::create_new("/home/node/exited") else { return false };
    file.sync_all().unwrap();
    std::fs::File::open("/home/node").unwrap().sync_all().unwrap();
    true
}

#[seedbed::scenario(params(quirk = "none", tries = 1, downtime = "1s", ..Network::parameters()))]
fn mesh(sim: &mut Sim<Blocking<Mesh>>) -> Outcome {
    let (quirk, downtime) = (sim.param::<String>("quirk")?, sim.duration_param("downtime")?);
    sim.allow_exits(Some(downtime));
    let promises = Promises {
        settling: secs(20),
        lookup_deadline: secs(60),
        tries: sim.param("tries")?,
        ..Promises::LISTS
    };
    Network::read(sim)?.run(sim, promises, |start| (start, quirk.clone()))
}
