//! What twin runs make of the draws of nodes and of strategies. The builds are made as in `twins.rs`.

use std::collections::HashMap;
use std::net::SocketAddr;

use seedbed::prelude::*;
use serde::{Deserialize, Serialize};

use crate::fixture::{Project, Said};
use crate::twins::{edit, has, project_with};

kinds! { Ask, Vote }

/// It draws one more random number.
const DRAWS_MORE: u8 = 1;
/// In one run of twenty, it reports a copy too many or too few.
const MISCOUNTS: u8 = 2;
/// In each round it writes something that it never reads.
const TAKES_NOTES: u8 = 4;
/// It asks its peers last first.
const ASKS_BACKWARDS: u8 = 8;
/// It does not write down that it has had a round.
const FORGETS: u8 = 16;
/// From its twelfth round on, one vote wins.
const WINS_EARLY: u8 = 32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Event {
    Listed(Vec<u32>),
    Stored { value: u32 },
    Session { key: String },
    Tossed(Vec<u8>),
    Won,
    Returned,
}

struct Reporter;

impl Node for Reporter {
    type Config = ();
    /// How it reports, and the seed.
    type Command = (String, u64);
    type Event = Event;

    fn boot((): &(), _: &mut Context<Event>) -> Self {
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<Event>, _: SocketAddr, _: &[u8]) {}

    fn on_timer(&mut self, cx: &mut Context<Event>, value: u64) {
        cx.emit(&Event::Stored { value: value as u32 });
    }

    fn on_command(&mut self, cx: &mut Context<Event>, (form, seed): Self::Command) {
        if form == "jittered" {
            let [jitter] = cx.random();
            cx.set_timer(millis(100 + u64::from(jitter)), if has(MISCOUNTS) { 0 } else { 7 });
        }
        if has(DRAWS_MORE) {
            cx.random::<8>();
        }
        let key = u32::from_le_bytes(cx.random());
        let copies = match seed % 40 {
            0 if has(MISCOUNTS) => 2,
            20 if has(MISCOUNTS) => 4,
            _ => 3,
        };
        match &*form {
            "list" => cx.emit(&Event::Listed(vec![key, copies])),
            "map" => cx.publish("held", &HashMap::from([(1u32, key), (2, copies), (3, 7)])),
            "jittered" => cx.emit(&Event::Stored { value: key }),
            "later" => {
                cx.emit(&Event::Stored { value: key });
                cx.set_timer(millis(100), copies.into());
            }
            "bytes" => {
                let bytes = cx.random::<32>();
                cx.emit(&Event::Tossed(bytes.into()));
            }
            "coins" => cx.emit(&Event::Tossed(key.to_le_bytes().map(|it| it % 2).into())),
            _ => {
                let digits = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
                let key = cx.random::<8>().map(|it| char::from(digits[usize::from(it % 64)]));
                cx.emit(&Event::Session { key: key.iter().collect() });
            }
        }
    }
}

#[seedbed::scenario(faults = [], params(form = ""))]
fn reporter(sim: &mut Sim<Reporter>) -> Outcome {
    let (form, ada): (String, _) = (sim.param("form")?, sim.start("ada", ()));
    sim.command(ada, (form, sim.seed()));
    sim.run_for(secs(1))
}

struct Voter {
    peers: Vec<SocketAddr>,
    remembers: bool,
    round: u8,
    votes: u8,
}

impl Node for Voter {
    type Config = (Vec<SocketAddr>, bool);
    type Command = ();
    type Event = Event;

    fn boot((all, remembers): &Self::Config, cx: &mut Context<Event>) -> Self {
        if cx.read("began").is_some() {
            cx.emit(&Event::Returned);
        }
        cx.set_timer(millis(100), 0);
        let mut peers = Vec::from_iter(all.iter().copied().filter(|&it| it != cx.address()));
        if has(ASKS_BACKWARDS) {
            peers.reverse();
        }
        Self { peers, remembers: *remembers, round: 0, votes: 0 }
    }

    fn on_command(&mut self, _: &mut Context<Event>, (): ()) {}

    fn on_timer(&mut self, cx: &mut Context<Event>, _: u64) {
        (self.round, self.votes) = (self.round + 1, 0);
        if self.remembers && !has(FORGETS) {
            cx.write("began", &[1]);
        }
        if has(TAKES_NOTES) {
            cx.write("notes", &[1]);
        }
        self.peers.iter().for_each(|&peer| cx.send(peer, &[0, self.round], Ask));
        let [jitter] = cx.random();
        cx.set_timer(millis(300 + u64::from(jitter)), 0);
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, from: SocketAddr, payload: &[u8]) {
        match *payload {
            [0, round] => cx.send(from, &[1, round], Vote),
            [1, round] if round == self.round => {
                self.votes += 1;
                if self.votes == if has(WINS_EARLY) && round >= 12 { 1 } else { 2 } {
                    cx.emit(&Event::Won);
                }
            }
            _ => {}
        }
    }
}

#[seedbed::scenario(faults = [drop, duplicate, reorder, delay, restart, pause, partition], params(remembers = false))]
fn voters(sim: &mut Sim<Voter>) -> Outcome {
    let remembers: bool = sim.param("remembers")?;
    let all = Vec::from_iter((0..5).map(|number| sim.view().address(NodeId(number))));
    for number in 0..5 {
        sim.start(&format!("n{number}"), (all.clone(), remembers));
    }
    sim.run_for(secs(8))
}

fn run(project: &Project, more: &str) -> Said {
    project.sh(&format!("seedbed run {more} --build edited --against build --json --jobs 2 --seeds 0..60"))
}

#[test]
fn a_drawn_value_excuses_no_other_of_its_list_its_map_or_its_field() {
    let project = Project::new();
    for (edits, status) in [(DRAWS_MORE, 0), (DRAWS_MORE | MISCOUNTS, 106)] {
        edit(&project, edits);
        for form in ["list", "map", "later"] {
            run(&project, &format!("reporter --set form={form}")).exits(status);
        }
    }
}

#[test]
fn a_drawn_value_excuses_none_that_no_salt_reaches() {
    let project = project_with(DRAWS_MORE);
    run(&project, "reporter --set form=jittered").exits(0);
    edit(&project, DRAWS_MORE | MISCOUNTS);
    run(&project, "reporter --set form=jittered").exits(106).says("`event Stored: the number after value`");
}

#[test]
fn coins_and_short_keys_may_be_drawn_anew() {
    let project = project_with(DRAWS_MORE);
    // A coin that a salt only seems to move within its list is not seen to be drawn, so some of 240 have no answer.
    let coins = run(&project, "reporter --set form=coins").exits(106).says("draws `event Tossed: its order`");
    assert_eq!(coins.last("summary")["twins"]["undecided"][0]["subject"], "event Tossed: the number");
    run(&project, "reporter --set form=bytes").exits(0).says("`event Tossed: the number`");
    run(&project, "reporter --set form=base64").exits(0).says("draws `event Session");
}

#[test]
fn both_builds_get_the_same_faults_whatever_the_strategy_aims_at() {
    let project = Project::new();
    for harmless in [TAKES_NOTES, ASKS_BACKWARDS] {
        edit(&project, harmless);
        assert_eq!(run(&project, "voters").exits(0).last("summary")["twins"]["share_compared"], 1.0);
    }
    edit(&project, TAKES_NOTES | WINS_EARLY);
    run(&project, "voters").exits(105).says("event Won");
}

#[test]
fn faults_are_aimed_at_a_write_that_only_one_build_has() {
    let project = project_with(FORGETS);
    for builds in ["--build edited --against build", "--build build --against edited"] {
        let command = format!("seedbed run voters --set remembers=true {builds} --jobs 2 --seeds 0..60");
        project.sh(&command).exits(105).says("event Returned");
    }
}
