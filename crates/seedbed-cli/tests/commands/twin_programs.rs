//! Twin runs of generated programs. The builds are made as in `twins.rs`.
//!
//! A node interprets a random program of draws, sends, nested events and values. The edited build changes one step of it,
//! in a way that always changes what that step gives, so no model is needed to say which runs may be green.

use std::fs;
use std::net::{Ipv6Addr, SocketAddr};

use fastrand::Rng;
use seedbed::prelude::*;
use serde::{Deserialize, Serialize};

use crate::fixture::{Project, Said};
use crate::twins::{accept, edit, has, project_with};

kinds! { Datum }

/// It makes the program's mutation.
const MUTATES: u8 = 1;
/// It draws once more at the start of each round.
const REDRAWS: u8 = 2;
/// It emits the events of each round last first.
const REORDERS: u8 = 4;
/// It ends each round with another remark.
const REMARKS: u8 = 8;

const ROUNDS: u64 = 3;

/// What a step gives, and so what a mutation of it changes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Leaf,
    Nesting,
    Peer,
    Payload,
    Value,
    Address,
    /// The last of many items, of which the scenario's wording shows few.
    Tail,
    /// A constant beside a drawn number.
    Neighbour,
    /// A function of a drawn number.
    Derived,
}

const FORMS: [Form; 9] = {
    use Form::{Address, Derived, Leaf, Neighbour, Nesting, Payload, Peer, Tail, Value};
    [Leaf, Nesting, Peer, Payload, Value, Address, Tail, Neighbour, Derived]
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Nest {
    Number { req: u64 },
    List(Vec<Nest>),
    Maybe(Option<Box<Nest>>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Event {
    Nested(Nest),
    Lists(Vec<Vec<u64>>),
    Learnt(Ipv6Addr),
    Many(Vec<u64>),
    Keyed(Vec<u64>),
    Sorted { key: u64, bucket: u64 },
    Heard(Vec<u8>),
    Remark(bool),
}

/// The steps of each round, with a constant for each. The mutation is of the step at a place in one round.
struct Program {
    steps: Vec<(Form, u64)>,
    mutation: (u64, usize),
}

impl Program {
    fn new(case: usize) -> Self {
        let mut rng = Rng::with_seed(case as u64);
        let mut steps =
            Vec::from_iter((0..rng.u8(2..12)).map(|_| (FORMS[rng.usize(..FORMS.len())], rng.u64(1..100))));
        let place = rng.usize(..steps.len());
        steps[place].0 = FORMS[case % FORMS.len()];
        Self { steps, mutation: (rng.u64(..ROUNDS), place) }
    }
}

fn nested(rng: &mut Rng, leaf: Nest) -> Nest {
    (0..rng.u8(..10)).fold(leaf, |inner, _| match rng.bool() {
        true => Nest::List(vec![Nest::Number { req: 1 }, inner]),
        false => Nest::Maybe(Some(inner.into())),
    })
}

struct Interpreter(Program);

impl Node for Interpreter {
    type Config = usize;
    /// The round, and two peers.
    type Command = (u64, [SocketAddr; 2]);
    type Event = Event;

    fn boot(&case: &usize, _: &mut Context<Event>) -> Self {
        Self(Program::new(case))
    }

    fn on_datagram(&mut self, cx: &mut Context<Event>, _: SocketAddr, payload: &[u8]) {
        cx.emit(&Event::Heard(payload[1..].into()));
    }

    fn on_command(&mut self, cx: &mut Context<Event>, (round, peers): Self::Command) {
        if has(REDRAWS) {
            cx.random::<8>();
        }
        let mut events = Vec::new();
        for (place, &(form, constant)) in self.0.steps.iter().enumerate() {
            let is_mutated = has(MUTATES) && self.0.mutation == (round, place);
            let (number, key) = (constant + u64::from(is_mutated), u64::from_le_bytes(cx.random()));
            match form {
                Form::Leaf => {
                    events.push(Event::Nested(nested(
                        &mut Rng::with_seed(constant),
                        Nest::Number { req: number },
                    )));
                }
                Form::Nesting if is_mutated => events.push(Event::Lists(vec![vec![1, constant], vec![]])),
                Form::Nesting => events.push(Event::Lists(vec![vec![1], vec![constant]])),
                Form::Peer => cx.send(peers[usize::from(is_mutated)], &key.to_le_bytes(), Datum),
                // The receiver does not report the first byte.
                Form::Payload => cx.send(peers[0], &[number as u8], Datum),
                Form::Value => cx.publish("held", &(key, number)),
                Form::Address => {
                    events.push(Event::Learnt(
                        if is_mutated { "2001:db8:1::" } else { "2001:db8::1" }.parse().unwrap(),
                    ));
                }
                Form::Tail => events.push(Event::Many((0..12).chain([number]).collect())),
                Form::Neighbour => events.push(Event::Keyed(vec![key, number])),
                Form::Derived => events.push(Event::Sorted { key, bucket: (key >> 32) + number }),
            }
        }
        if has(REORDERS) {
            events.reverse();
        }
        events.iter().for_each(|event| cx.emit(event));
        cx.emit(&Event::Remark(has(REMARKS)));
    }
}

struct Brief;

impl seedbed::Wording<Interpreter> for Brief {
    fn event_text(&self, event: &Event) -> String {
        if matches!(event, Event::Many(_)) { "Many".into() } else { format!("{event:?}") }
    }
}

/// The seed chooses the program.
#[seedbed::scenario(faults = [])]
fn programs(sim: &mut Sim<Interpreter>) -> Outcome {
    sim.wording(Brief);
    let case = sim.seed() as usize;
    let [ada, bob, cy] = ["ada", "bob", "cy"].map(|name| sim.start(name, case));
    for round in 0..ROUNDS {
        sim.command(ada, (round, [bob, cy].map(|peer| sim.view().address(peer))));
        sim.run_for(secs(1))?;
    }
    Ok(())
}

fn run(project: &Project, case: usize, more: &str) -> Said {
    let seeds = format!("{case}..{}", case + 1);
    project.sh(&format!(
        "seedbed run programs --build edited --against build --json --jobs 1 --seeds {seeds} {more}"
    ))
}

/// The forms of those of these cases that are green, or else that are not.
fn with_answer(is_green: bool, project: &Project, cases: std::ops::Range<usize>, more: &str) -> Vec<Form> {
    let has_it = |&case: &usize| {
        let status = run(project, case, more).status;
        assert!([0, 106].contains(&status), "case {case} gave {status}");
        (status == 0) == is_green
    };
    cases.filter(has_it).map(|case| FORMS[case % FORMS.len()]).collect()
}

#[test]
fn no_mutation_is_green_if_both_builds_draw_the_same() {
    assert_eq!(with_answer(true, &project_with(MUTATES), 0..18, ""), []);
}

#[test]
fn beside_a_redraw_only_a_wrong_function_of_a_draw_can_be_green() {
    let green = with_answer(true, &project_with(MUTATES | REDRAWS), 18..36, "");
    assert!(green.iter().all(|&form| form == Form::Derived), "{green:?}");
}

#[test]
fn a_redraw_and_another_order_of_events_are_green() {
    assert_eq!(with_answer(false, &project_with(REDRAWS), 36..45, ""), []);
    assert_eq!(with_answer(false, &project_with(REORDERS), 36..45, ""), []);
}

#[test]
fn the_entries_for_one_edit_accept_no_mutation() {
    let project = project_with(REMARKS);
    accept(&project, &run(&project, 0, "").exits(106), "");
    assert_eq!(fs::read_to_string(project.path("list.toml")).unwrap().matches("[[accepted]]").count(), 1);
    run(&project, 45, "--known list.toml").exits(0);
    edit(&project, REMARKS | MUTATES);
    assert_eq!(with_answer(true, &project, 45..54, "--known list.toml"), []);
}
