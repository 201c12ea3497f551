//! A client and a server with twelve defects, of which a run has one, and with edits that fix none. `../run` drives it.

use std::net::SocketAddr;
use std::time::Duration;

use seedbed::prelude::*;
use serde::{Deserialize, Serialize};

use self::kinds::{Ack, Ask, Beat, Hello, Part, Put};

mod kinds {
    seedbed::prelude::kinds! { Beat, Ask, Part, Put, Ack, Hello }
}

/// The timers. A sync's token is that of the timer which began it, or [`STORED`].
const START: u64 = 0;
const BEAT: u64 = 1;
const AUDIT: u64 = 2;
const SAVE: u64 = 3;
const COMMIT: u64 = 4;
const ASK: u64 = 5;
const PUT: u64 = 6;
const RETRY: u64 = 7;
const LEASE: u64 = 8;
const STORED: u64 = 9;

/// What stands in for the source code.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Code {
    defect: String,
    /// Scales the timers that begin a race, in per cent.
    timers: u64,
    /// A wait before the first timers are set, in milliseconds.
    boot_wait: u64,
    /// How many more datagrams go before each one, and how many more values are drawn and written at each timer.
    chatter: u8,
    server: SocketAddr,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Event {
    Stored,
    Wrong(String),
}

#[derive(Default)]
struct Memory {
    beats: u8,
    /// The latest heartbeat, how often it was counted, and when it came.
    heard: (u8, u8, VirtualTime),
    question: u8,
    parts: Vec<[u8; 2]>,
    puts: u8,
    is_acked: bool,
    client: Option<SocketAddr>,
    lease_due: VirtualTime,
}

struct Station {
    code: Code,
    memory: Memory,
}

impl Station {
    fn has(&self, defect: &str) -> bool {
        self.code.defect == defect
    }

    fn go_wrong_if(&self, cx: &mut Context<Event>, defect: &str, condition: bool) {
        if condition && self.has(defect) {
            cx.emit(&Event::Wrong(defect.into()));
        }
    }

    fn scaled(&self, milliseconds: u64) -> Duration {
        millis(milliseconds) * self.code.timers as u32 / 100
    }

    fn send(&self, cx: &mut Context<Event>, to: SocketAddr, payload: &[u8], label: impl Into<Label>) {
        (0..self.code.chatter).for_each(|_| cx.send(to, b"h", Hello));
        cx.send(to, payload, label.into());
    }

    fn start(&mut self, cx: &mut Context<Event>) {
        let timers: &[_] = match cx.address() == self.code.server {
            true => &[(AUDIT, 2050), (SAVE, 1300), (LEASE, 1700)],
            false => &[(BEAT, 100), (ASK, 700), (PUT, 1000)],
        };
        self.memory.lease_due = cx.now() + self.scaled(1700);
        timers.iter().for_each(|&(token, wait)| _ = cx.set_timer(self.scaled(wait), token));
    }

    fn audit(&self, cx: &mut Context<Event>) {
        let (beat, copies, heard_at) = self.memory.heard;
        self.go_wrong_if(cx, "copy-before-audit", copies > 1);
        let is_one_missing = (millis(110)..millis(200)).contains(&(cx.now() - heard_at));
        self.go_wrong_if(cx, "loss-before-audit", beat > 0 && is_one_missing);
        let id = cx.random::<1>()[0];
        self.go_wrong_if(cx, "small-id", id < 4);
    }

    fn save(&self, cx: &mut Context<Event>) {
        cx.write("record", b"1");
        if self.has("torn-save") {
            cx.write("index", b"1");
        }
        cx.sync(SAVE);
        cx.set_timer(millis(30), COMMIT);
    }

    fn take_part(&mut self, cx: &mut Context<Event>, part @ [question, number]: [u8; 2]) {
        let is_late = question != self.memory.question;
        self.go_wrong_if(cx, "late-answer", is_late && self.memory.parts.is_empty());
        let is_copy = self.memory.parts.contains(&part);
        assert!(!(is_copy && self.has("panic-at-copy")), "a part came twice");
        if !is_late && !is_copy {
            self.go_wrong_if(
                cx,
                "parts-out-of-order",
                question == 2 && number == 1 && !self.memory.parts.is_empty(),
            );
            self.memory.parts.push(part);
        }
    }

    fn store(&mut self, cx: &mut Context<Event>, from: SocketAddr, attempt: u8) {
        self.memory.puts += 1;
        self.go_wrong_if(cx, "retry-applied-twice", attempt > 0 && self.memory.puts > 1);
        self.memory.client = Some(from);
        cx.write("value", b"1");
        cx.sync(STORED);
        if self.has("ack-before-sync") {
            self.send(cx, from, b"k", Ack);
        }
    }
}

impl Node for Station {
    type Config = Code;
    type Command = ();
    type Event = Event;

    fn boot(code: &Code, cx: &mut Context<Event>) -> Self {
        let mut station = Self { code: code.clone(), memory: Memory::default() };
        let [record, index, value] = ["record", "index", "value"].map(|name| cx.read(name).is_some());
        station.go_wrong_if(cx, "half-saved", record && !index);
        station.go_wrong_if(cx, "torn-save", index && !record);
        cx.publish("has the value", &value);
        match code.boot_wait {
            0 => station.start(cx),
            wait => _ = cx.set_timer(millis(wait), START),
        }
        station
    }

    fn on_timer(&mut self, cx: &mut Context<Event>, token: u64) {
        for _ in 0..self.code.chatter {
            let statistics = cx.random::<8>();
            cx.write("statistics", &statistics);
        }
        let server = self.code.server;
        match token {
            START => self.start(cx),
            BEAT => {
                self.memory.beats += 1;
                self.send(cx, server, &[b'b', self.memory.beats], Beat);
                cx.set_timer(millis(100), BEAT);
            }
            AUDIT => self.audit(cx),
            SAVE => self.save(cx),
            COMMIT => {
                cx.write("index", b"1");
                cx.sync(COMMIT);
            }
            ASK if self.memory.question < 3 => {
                self.memory.question += 1;
                self.memory.parts.clear();
                self.send(cx, server, &[b'q', self.memory.question], Ask);
                cx.set_timer(self.scaled(300), ASK);
            }
            PUT | RETRY if !self.memory.is_acked => {
                self.send(cx, server, &[b'p', u8::from(token == RETRY)], Put);
                if !self.has("no-retry") {
                    cx.set_timer(millis(400), RETRY);
                }
            }
            LEASE => {
                self.go_wrong_if(cx, "pause-outlives-lease", cx.now() - self.memory.lease_due > millis(200))
            }
            _ => {}
        }
    }

    fn on_synced(&mut self, cx: &mut Context<Event>, token: u64) {
        if let (STORED, Some(client)) = (token, self.memory.client) {
            cx.publish("has the value", &true);
            if !self.has("ack-before-sync") {
                self.send(cx, client, b"k", Ack);
            }
        }
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        match *payload {
            [b'b', beat] if beat > self.memory.heard.0 => self.memory.heard = (beat, 1, cx.now()),
            [b'b', beat] if beat == self.memory.heard.0 => self.memory.heard.1 += 1,
            [b'q', question] => {
                (1..=2).for_each(|part| {
                    self.send(cx, from, &[b'a', question, part], Label::new(Part).part(part, 2))
                });
            }
            [b'a', question, number] => self.take_part(cx, [question, number]),
            [b'p', attempt] => self.store(cx, from, attempt),
            [b'k'] if !std::mem::replace(&mut self.memory.is_acked, true) => cx.emit(&Event::Stored),
            _ => {}
        }
    }
}

/// `observers` are idle nodes that start first, and so give the others other numbers and addresses. `starve` names an
/// edit of the scenario that may keep a defect out of reach.
#[seedbed::scenario(params(
    defect = "none",
    faults = "drop",
    timers = 100,
    boot_wait = 0,
    chatter = 0,
    observers = 0,
    starve = "none"
))]
fn stations(sim: &mut Sim<Station>) -> Outcome {
    let observers: u32 = sim.param("observers")?;
    let code = Code {
        defect: sim.param("defect")?,
        timers: sim.param("timers")?,
        boot_wait: sim.param("boot_wait")?,
        chatter: sim.param("chatter")?,
        server: sim.view().address(NodeId(observers)),
    };
    for number in 0..observers {
        sim.start(&format!("observer{number}"), Code { boot_wait: 1_000_000, ..code.clone() });
    }
    let faults = Faults::from_name(&sim.param::<String>("faults")?.to_uppercase());
    sim.allow(faults.expect("`faults` names one kind of fault"));
    let server = sim.start("server", code.clone());
    let client = sim.start("client", code);
    sim.never("nothing is wrong", event!(Event::Wrong(_))).over(..);
    let stored = sim.watch(event!(Event::Stored));
    let starve: String = sim.param("starve")?;
    match starve.as_str() {
        "crash" => sim.crash(client),
        "pause" => sim.pause(client),
        "partition" => sim.partition(&[client], &[server]),
        "gate" => _ = (sim.drop(packet!(Ask)), sim.drop(packet!(Beat))),
        _ => {}
    }
    sim.run_for(secs(4))?;
    sim.calm();
    match starve.as_str() {
        "crash" => sim.restart(client),
        "pause" => sim.resume(client),
        "partition" => sim.heal(),
        _ => {}
    }
    sim.wait(stored).named("the value is stored").within(secs(60))?;
    sim.wait(published("has the value", |has: &bool| *has).on(server))
        .named("the value is kept")
        .within(secs(60))?;
    Ok(())
}
