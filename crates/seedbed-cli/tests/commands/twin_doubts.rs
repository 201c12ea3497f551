//! Differences of twin runs that lean no way. The builds are made as in `twins.rs`.

use std::fs;
use std::net::SocketAddr;

use seedbed::prelude::*;
use serde::{Deserialize, Serialize};

use crate::fixture::{Project, Said};
use crate::twins::{accept, edit, has, project_with};

kinds! { Note, Rumour }

const ROUNDS: u8 = 4;

/// It draws other random numbers, and reports and sends in another order.
const REFACTORED: u8 = 1;
/// It sends its third note to the second peer, and not the first.
const MISADDRESSES: u8 = 2;
/// The time that it reports is one too great or one too small.
const MISCOUNTS: u8 = 4;
/// After its first round, it reports each side when the other is due.
const TAKES_THE_OTHER_SIDE: u8 = 8;
/// It lists its sides the other way round.
const LISTS_BACKWARDS: u8 = 16;
/// It does not report a note that comes a second time.
const IGNORES_COPIES: u8 = 32;
/// Its tickets have half the range.
const DRAWS_LOW: u8 = 64;
/// It signs off with its rumour, and then its note.
const SIGNS_OFF_BACKWARDS: u8 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Side {
    Left,
    Right,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Event {
    Drew { ticket: u16 },
    Took(Side),
    Has(Side, Side),
    Read { micros: u64 },
    Overheard,
    Sealed(String, u8),
}

struct Teller {
    habit: String,
    round: u8,
    last_read: Option<u8>,
}

impl Node for Teller {
    type Config = String;
    type Command = [SocketAddr; 2];
    type Event = Event;

    fn boot(habit: &String, _: &mut Context<Event>) -> Self {
        Self { habit: habit.clone(), round: 0, last_read: None }
    }

    fn on_command(&mut self, cx: &mut Context<Event>, peers: [SocketAddr; 2]) {
        self.round += 1;
        let peer = peers[usize::from(has(MISADDRESSES) && self.round == 3)];
        if has(REFACTORED) {
            cx.send(peer, &[self.round], Note);
            cx.random::<1>();
        }
        let ticket = u16::from_le_bytes(cx.random()) >> u8::from(has(DRAWS_LOW));
        cx.emit(&Event::Drew { ticket });
        if !has(REFACTORED) {
            cx.send(peer, &[self.round], Note);
        }
        if self.habit == "gossips" && ticket.is_multiple_of(32) {
            cx.send(peers[1], &[], Rumour);
        }
        if self.habit == "seals" {
            let key = u64::from_le_bytes(cx.random());
            cx.emit(&Event::Sealed(format!("{key:016x}"), 3 - u8::from(has(MISCOUNTS))));
        }
        let sides = [Side::Left, Side::Right];
        cx.emit(&Event::Took(
            sides[usize::from(self.round + u8::from(has(TAKES_THE_OTHER_SIDE) && self.round > 1)) % 2],
        ));
        let first = usize::from(has(LISTS_BACKWARDS));
        cx.emit(&Event::Has(sides[first], sides[1 - first]));
        if self.round == ROUNDS {
            let mut last = [(Note, ROUNDS + 1), (Rumour, ROUNDS + 2)];
            if has(SIGNS_OFF_BACKWARDS) || self.habit == "shuffles" && ticket.is_multiple_of(2) {
                last.reverse();
            }
            last.into_iter().for_each(|(kind, round)| cx.send(peers[0], &[round], kind));
        }
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, _: SocketAddr, payload: &[u8]) {
        let &[round] = payload else { return cx.emit(&Event::Overheard) };
        if self.last_read.replace(round) != Some(round) || !has(IGNORES_COPIES) {
            let micros = cx.now().elapsed().as_micros() as u64;
            cx.emit(&Event::Read { micros: micros ^ u64::from(has(MISCOUNTS)) });
        }
    }
}

#[seedbed::scenario(faults = [duplicate], params(habit = ""))]
fn tellers(sim: &mut Sim<Teller>) -> Outcome {
    let habit: String = sim.param("habit")?;
    let [ada, bob, cy] = ["ada", "bob", "cy"].map(|name| sim.start(name, habit.clone()));
    for _ in 0..ROUNDS {
        sim.command(ada, [bob, cy].map(|peer| sim.view().address(peer)));
        sim.run_for(secs(1))?;
    }
    Ok(())
}

fn run(project: &Project, more: &str) -> Said {
    project.sh(&format!("seedbed run tellers --build edited --against build --json --jobs 2 {more}"))
}

/// The edit gives this status, beside a refactoring or not, and the report names `kind`.
fn gives(status: i32, edits: u8, kind: &str) {
    let project = Project::new();
    for beside in [REFACTORED, 0] {
        edit(&project, edits | beside);
        run(&project, "--seeds 0..60").exits(status).says(kind);
    }
}

#[test]
fn another_peer_is_not_green() {
    gives(106, MISADDRESSES, "`datagram Note`");
}

#[test]
fn a_number_that_moves_both_ways_is_not_green() {
    gives(106, MISCOUNTS, "`event Read: the number after micros`");
}

#[test]
fn one_variant_in_place_of_another_is_a_change_although_both_recur() {
    gives(105, TAKES_THE_OTHER_SIDE, "`event Took: the variant = Right`");
}

#[test]
fn a_tuple_in_another_order_is_a_change() {
    gives(105, LISTS_BACKWARDS, "`event Has: the variant in place 2");
}

#[test]
fn a_difference_that_few_runs_have_is_not_green() {
    let said = run(&project_with(IGNORES_COPIES | REFACTORED), "--seeds 0..20").exits(106);
    said.says("`event Read`");
}

#[test]
fn a_number_that_the_old_build_draws_may_differ_but_not_lean() {
    let project = project_with(REFACTORED);
    run(&project, "--seeds 0..60").exits(0).says("draws `event Drew: the number after ticket` at random");
    edit(&project, DRAWS_LOW);
    run(&project, "--seeds 0..60").exits(105);
}

#[test]
fn a_key_that_the_old_build_draws_may_differ_and_a_number_beside_it_may_not() {
    let project = project_with(REFACTORED);
    run(&project, "--seeds 0..60 --set habit=seals").exits(0).says("`event Sealed: the text`");
    edit(&project, REFACTORED | MISCOUNTS);
    run(&project, "--seeds 0..60 --set habit=seals").exits(105).says("`event Sealed: the number in place 2`");
}

#[test]
fn datagrams_to_one_address_that_change_places_are_not_green_even_if_their_order_is_drawn() {
    gives(106, SIGNS_OFF_BACKWARDS, "their order to one address");
    run(&project_with(REFACTORED), "--seeds 0..60 --set habit=shuffles")
        .exits(106)
        .says("their order to one address");
}

#[test]
fn a_rare_choice_that_is_drawn_anew_is_accepted_once_for_all_seeds_and_hides_no_other_kind() {
    let project = project_with(REFACTORED);
    let said = run(&project, "--seeds 0..200 --set habit=gossips").exits(106).says("hides_rest");
    accept(&project, &said, "hides_rest = true");
    let fresh = "--seeds 1000..1200 --set habit=gossips --known list.toml";
    run(&project, fresh).exits(0);
    edit(&project, REFACTORED | MISADDRESSES);
    run(&project, fresh).exits(106).says("`datagram Note`");
}

#[test]
fn a_tolerance_counts_a_seed_once_however_many_tables_run_it() {
    let project = project_with(REFACTORED);
    let table = "[[runs]]\nscenario = 'tellers'\nseeds = 3\ntolerance = { packets = '0%' }\n";
    fs::write(project.path("suite.toml"), table.repeat(2)).unwrap();
    let said = project.sh("seedbed sweep suite.toml --build edited --against build --json");
    assert_eq!(said.last("tolerance")["seeds"], 3);
}
