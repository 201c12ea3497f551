//! One node with many edits. `NEW` makes the new build, and the parameter `edits` says which of them it has.
use seedbed::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;

const NEW: bool = false;

kinds! { Ping, Pong, Hint }

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Event {
    Key { bytes: Vec<u8> },
    Array { bytes: [u8; 32] },
    Asked { id: u64 },
    Lease { seconds: u64 },
    Evicted { kept: u64 },
    Tick,
    Set(HashSet<u64>),
    Map(HashMap<u64, HashSet<u64>>),
    Pair(u64, u64),
    Text(String),
    Verdict(Verdict),
    Answer(Answer),
}

// The new build also takes out the marks around its new variants, and emits those.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Verdict { Allowed, /*new Throttled, new*/ Denied }

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Answer { Allowed, Denied, /*new Throttled new*/ }

struct Peer { form: String, edits: String, peer: SocketAddr, rounds: u64 }

impl Peer {
    fn has(&self, edit: &str) -> bool {
        NEW && self.edits.split('+').any(|it| it == edit)
    }
}

fn word(cx: &mut Context<Event>) -> u64 {
    u64::from_le_bytes(cx.random())
}

impl Node for Peer {
    type Config = (String, String, SocketAddr);
    type Command = bool;
    type Event = Event;

    fn boot((form, edits, peer): &Self::Config, cx: &mut Context<Event>) -> Self {
        let it = Self { form: form.clone(), edits: edits.clone(), peer: *peer, rounds: 0 };
        if it.has("timer") {
            cx.set_timer(secs(3600), 9);
        }
        cx.set_timer(millis(100), 0);
        it
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, token: u64) {
        if token == 9 {
            return;
        }
        if token == 1 {
            return cx.emit(&Event::Evicted { kept: if self.has("evicts") { 0 } else { 16 } });
        }
        self.rounds += 1;
        if self.has("draw") {
            word(cx);
        }
        if self.has("write") {
            cx.write("notes", &[1]);
        }
        if self.has("print") {
            println!("round {} at {:?}", self.rounds, std::time::Instant::now());
        }
        if self.has("map") {
            std::hint::black_box(HashSet::from([self.rounds]));
        }
        match &*self.form {
            "key" => { let bytes = cx.random::<32>().into(); cx.emit(&Event::Key { bytes }) }
            "array" => { let bytes = cx.random(); cx.emit(&Event::Array { bytes }) }
            "one" => { let id = word(cx); cx.emit(&Event::Asked { id }) }
            "burst" => for _ in 0..8 { let id = word(cx); cx.emit(&Event::Asked { id }) },
            "nonce" => {
                let nonce = if self.has("constant") { 0 } else { word(cx) };
                let version = if self.has("version") { 2 } else { 1 };
                cx.send(self.peer, &[&[version][..], &nonce.to_le_bytes()].concat(), Ping);
            }
            "lease" => {
                cx.emit(&Event::Lease { seconds: if self.has("own") { 60 } else { 30 } });
                cx.send(self.peer, &[1], Ping);
            }
            "names" => {
                cx.publish("ipv4_peers", &if self.has("four") { 5u32 } else { 4 });
                cx.publish("ipv6_peers", &if self.has("six") { 900u32 } else { 6 });
            }
            "sets" => {
                cx.emit(&Event::Set((0..20).collect()));
                cx.emit(&Event::Map((0..5).map(|it| (it, (0..5).collect())).collect()));
            }
            "long" => {
                let last = if self.has("tail") { 1 } else { 0 };
                cx.publish("table", &Vec::from_iter((0..30_000u64).chain([last])));
            }
            "zero" => cx.send(self.peer, if self.has("pad") { &[1, 0] } else { &[1] }, Hint),
            "verdict" => cx.emit(&Event::Verdict(Verdict::Denied)),
            "answer" => cx.emit(&Event::Answer(Answer::Denied)),
            "allowed" => cx.emit(&Event::Verdict(Verdict::Allowed)),
            "store" => {
                cx.write("count", &self.rounds.to_le_bytes());
                cx.sync(5);
                cx.send(self.peer, &[1], Ping);
            }
            _ => cx.emit(&Event::Tick),
        }
        cx.set_timer(millis(100), 0);
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        match &*self.form {
            "lease" => cx.emit(&Event::Lease { seconds: if self.has("peers") { 99_999 } else { 30 } }),
            "store" if payload == [1] => cx.send(from, &[2], Pong),
            _ => {}
        }
    }

    /// Its table is full.
    fn on_command(&mut self, cx: &mut Context<Event>, _: bool) {
        if self.has("announces") {
            cx.emit(&Event::Text("full".into()));
        }
        cx.set_timer(millis(50), 1);
    }
}

fn pair(sim: &mut Sim<Peer>) -> Outcome {
    let (form, edits, every): (String, String, u64) = (sim.param("form")?, sim.param("edits")?, sim.param("every")?);
    let [a, b] = [0, 1].map(|it| sim.view().address(NodeId(it)));
    let ada = sim.start("ada", (form.clone(), edits.clone(), b));
    sim.start("bob", (form.clone(), edits, a));
    sim.run_for(secs(1))?;
    if form == "full" && sim.seed() % every == 0 {
        sim.command(ada, true);
    }
    sim.run_for(millis(250))
}

#[seedbed::scenario(faults = [], params(form = "", edits = "", every = 1))]
fn calm(sim: &mut Sim<Peer>) -> Outcome {
    pair(sim)
}

#[seedbed::scenario(faults = [drop, duplicate, reorder, delay, restart, pause, partition], params(form = "", edits = "", every = 1))]
fn rough(sim: &mut Sim<Peer>) -> Outcome {
    pair(sim)
}
