//! Twin runs that are long, that differ in many ways, or that do not finish or repeat. The builds are made as in `twins.rs`.

use std::fs;
use std::net::SocketAddr;

use seedbed::prelude::*;

use crate::fixture::{Project, Said};
use crate::twins::{accept, edit, has, project_with};

kinds! { Beat, Extra }

/// In its last round it sends one more datagram.
const ENDS_LOUDLY: u8 = 1;
/// It draws once more before its numbers.
const REDRAWS: u8 = 2;
/// Its numbers are all one greater.
const MISCOUNTS: u8 = 4;
/// Its process is killed as soon as anyone asks for its log.
const DIES_IF_WATCHED: u8 = 8;
/// It takes another course if anyone asks for its log.
const NOTICES_A_WATCHER: u8 = 16;
/// It labels its datagram otherwise.
const RELABELS: u8 = 32;
/// It computes until its time is up if anyone asks for its log.
const STALLS_IF_WATCHED: u8 = 64;
/// It reports a new variant, which has the index that the old one had.
const THROTTLES: u8 = 128;
/// With both of these, its numbers are all the same.
const DRAWS_NOTHING: u8 = REDRAWS | MISCOUNTS;

#[derive(Debug, PartialEq, serde::Deserialize)]
enum Answer {
    Denied,
}

impl serde::Serialize for Answer {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_unit_variant("Answer", 0, if has(THROTTLES) { "Throttled" } else { "Denied" })
    }
}

/// How many rounds it has, and how many numbers it publishes in the first.
struct Drummer(u64, u32);

impl Node for Drummer {
    type Config = (u64, u32);
    type Command = ();
    type Event = Answer;

    fn boot(&(rounds, numbers): &Self::Config, cx: &mut Context<Answer>) -> Self {
        cx.set_timer(millis(1), 1);
        Self(rounds, numbers)
    }

    fn on_datagram(&mut self, _: &mut Context<Answer>, _: SocketAddr, _: &[u8]) {}

    fn on_timer(&mut self, cx: &mut Context<Answer>, round: u64) {
        if has(REDRAWS) {
            cx.random::<8>();
        }
        for place in (0..self.1).filter(|_| round == 1) {
            let name =
                String::from_iter(place.to_string().bytes().map(|digit| char::from(digit - b'0' + b'g')));
            let drawn = if has(REDRAWS) && has(MISCOUNTS) { 0 } else { u32::from_le_bytes(cx.random()) };
            let number = u64::from(drawn) + u64::from(has(MISCOUNTS));
            cx.publish(&format!("nonce_{name}"), &number);
        }
        cx.send(cx.address(), &[], if has(RELABELS) { Extra } else { Beat });
        if round < self.0 {
            cx.set_timer(millis(1), round + 1);
        } else {
            cx.emit(&Answer::Denied);
            if has(ENDS_LOUDLY) {
                cx.send(cx.address(), &[], Extra);
            }
        }
    }
}

/// Only an attempt that is asked for its log calls this.
struct Watcher(std::rc::Rc<std::cell::Cell<bool>>);

impl seedbed::Wording<Drummer> for Watcher {
    fn event_text(&self, _: &Answer) -> String {
        if has(DIES_IF_WATCHED) {
            std::process::abort();
        }
        self.0.set(true);
        "Done".into()
    }
}

#[seedbed::scenario(faults = [], params(nodes = 1, rounds = 2, numbers = 0))]
fn drummer(sim: &mut Sim<Drummer>) -> Outcome {
    let (rounds, is_watched) = (sim.param("rounds")?, std::rc::Rc::default());
    sim.wording(Watcher(std::rc::Rc::clone(&is_watched)));
    let config = (rounds, sim.param("numbers")?);
    for number in 0..sim.param::<u32>("nodes")? {
        sim.start(&format!("n{number}"), config);
    }
    sim.run_for(millis(rounds) + secs(1))?;
    // Virtual time must go on, or a busy machine would take the attempt for one that hangs.
    if has(STALLS_IF_WATCHED) && is_watched.get() {
        sim.start("endless", (u64::MAX, 0));
        sim.run_for(secs(1_000_000))?;
    }
    sim.check("is-not-watched", !(has(NOTICES_A_WATCHER) && is_watched.get()))
}

fn run(project: &Project, more: &str) -> Said {
    project
        .sh(&format!("seedbed run drummer --build edited --against build --json --jobs 1 --seeds 1 {more}"))
}

#[test]
fn a_difference_after_a_million_events_is_seen_and_a_redraw_hides_none_of_them() {
    let project = project_with(ENDS_LOUDLY);
    run(&project, "--set nodes=500 --set rounds=700").exits(106).says("more `datagram Extra`");
    edit(&project, REDRAWS);
    let said = run(&project, "--set nodes=500 --set rounds=700 --set numbers=1").exits(0);
    assert_eq!(said.last("summary")["twins"]["share_compared"], 1.0);
}

#[test]
fn another_label_is_a_difference_although_the_hashes_are_equal() {
    run(&project_with(RELABELS), "").exits(106).says("more `datagram Extra`, less `datagram Beat`");
}

#[test]
fn another_variant_is_a_difference_although_the_hashes_are_equal() {
    run(&project_with(THROTTLES), "").exits(106).says("Throttled");
}

#[test]
fn a_number_that_is_no_longer_drawn_is_not_excused() {
    run(&project_with(DRAWS_NOTHING), "--set numbers=1").exits(106).says("value nonce_g");
}

#[test]
fn many_drawn_numbers_need_no_entry_and_no_entry_accepts_a_full_list() {
    let project = project_with(REDRAWS);
    run(&project, "--set numbers=200").exits(0);
    edit(&project, MISCOUNTS);
    accept(&project, &run(&project, "--set numbers=1001").exits(106), "hides_rest = true");
    run(&project, "--set numbers=1000 --known list.toml").says("1 differed");
    run(&project, "--set numbers=1001 --known list.toml").exits(106).says("more ways than a run lists");
}

#[test]
fn a_twin_that_is_killed_is_not_green() {
    let said = run(&project_with(ENDS_LOUDLY | DIES_IF_WATCHED), "").exits(106).says("could not be compared");
    assert_eq!(said.last("summary")["pass"], 1);
}

#[test]
fn a_sweep_gives_a_twin_that_is_interrupted_three_leases_and_then_saves_its_verdict() {
    let project = project_with(ENDS_LOUDLY | STALLS_IF_WATCHED);
    fs::write(project.path("suite.toml"), "[[runs]]\nscenario = 'drummer'\nseeds = 1").unwrap();
    let said = project
        .sh("seedbed sweep suite.toml --build edited --against build --audit 0 --wall-limit 300ms --json");
    let summary = said.exits(106).says("could not be compared").last("summary");
    assert!(summary["pass"] == 1 && summary["inconclusive_attempts"].as_u64() >= Some(2), "{summary}");
}

#[test]
fn a_run_that_its_twin_does_not_repeat_has_diverged() {
    let project = project_with(ENDS_LOUDLY | NOTICES_A_WATCHER);
    assert_eq!(run(&project, "").exits(107).last("summary")["diverged"], 1);
    fs::write(project.path("suite.toml"), "[[runs]]\nscenario = 'drummer'\nseeds = 1").unwrap();
    let said = project.sh("seedbed sweep suite.toml --build edited --against build --audit 0 --json");
    assert_eq!(said.exits(107).last("summary")["pass"], 0);
}
