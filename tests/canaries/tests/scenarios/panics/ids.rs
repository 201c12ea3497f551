//! Plainly different panics and waits have different ids, and each has one.

use std::collections::BTreeSet;
use std::hint::black_box;
use std::net::SocketAddr;
use std::pin::pin;
use std::task::{self, Waker};
use std::time::Duration;

use seedbed::prelude::*;
use seedbed_format::Run;

use crate::fixture::{attempt, run, runner};

const BUGS: u8 = 22;

#[derive(Default)]
struct Buggy {
    table: Option<u8>,
    store: Option<u8>,
}

struct Table(Option<u8>);
struct Session(Option<u8>);

impl Table {
    fn get(&self) -> u8 {
        self.0.unwrap()
    }
}

impl Session {
    fn get(&self) -> u8 {
        self.0.unwrap()
    }
}

async fn refresh(entry: Option<u8>) {
    entry.unwrap();
}

async fn expire(entry: Option<u8>) {
    entry.unwrap();
}

impl Buggy {
    // Once these two are inlined, they share a call of the panic function.
    fn evict(&self) {
        assert_eq!(self.table, Some(1));
    }

    fn compact(&self) {
        assert_eq!(self.store, Some(2));
    }

    fn check(&self, bug: u8) {
        assert_ne!(bug, 6);
        assert_ne!(bug, 7);
    }

    // These two panic inside the standard library.
    #[inline(never)]
    fn age(then: Duration) -> Duration {
        Duration::ZERO - then
    }

    #[inline(never)]
    fn time_left(now: Duration) -> Duration {
        millis(1) - now
    }
}

impl Node for Buggy {
    type Config = ();
    type Command = (u8, String);
    type Event = u8;

    fn boot((): &(), _: &mut Context<u8>) -> Self {
        Self::default()
    }

    fn on_datagram(&mut self, _: &mut Context<u8>, _: SocketAddr, payload: &[u8]) {
        (self.table, self.store) = (payload.first().copied(), payload.last().copied());
    }

    fn on_command(&mut self, cx: &mut Context<u8>, (bug, value): (u8, String)) {
        let (none, mut task) = (black_box(None), task::Context::from_waker(Waker::noop()));
        match bug {
            0 => self.evict(),
            1 => self.compact(),
            2 => _ = black_box(Table(none).get()),
            3 => _ = black_box(Session(none).get()),
            4 => _ = pin!(refresh(none)).poll(&mut task),
            5 => _ = pin!(expire(none)).poll(&mut task),
            6 | 7 => self.check(bug),
            8 => _ = black_box(Self::age(black_box(secs(1)))),
            9 => _ = black_box(Self::time_left(black_box(secs(1)))),
            10 => panic!("peer {bug} lost the key of {value}"),
            11 => panic!("peer {bug} answered {value} twice"),
            12 => _ = none.expect("invariant 1"),
            13 => _ = none.expect("invariant 2"),
            14 => panic!("broken: Table"),
            15 => panic!("broken: Leaders"),
            16 => panic!("peer {value:?} sent PING twice"),
            17 => panic!("peer {value:?} sent NODES twice"),
            18 => panic!("node {bug} committed < applied"),
            19 => panic!("node {bug} committed > applied"),
            20 => panic!("entry {bug} dead"),
            21 => panic!("entry {bug} added"),
            50 => panic!("no challenge for {}, so it is over", value.replace('.', "")),
            _ => cx.emit(&bug),
        }
    }
}

#[seedbed::scenario(params(bug = 0, value = "ada"))]
fn buggy(sim: &mut Sim<Buggy>) -> Outcome {
    let (ada, command) = (sim.start("ada", ()), (sim.param("bug")?, sim.param("value")?));
    sim.command(ada, command);
    sim.run_for(secs(1))
}

#[test]
fn each_panic_of_a_node_has_an_id_of_its_own_whatever_its_values() {
    let mut runner = runner();
    let signatures = Vec::from_iter((0..BUGS).map(|bug| {
        let all = ["ada", "bob", "1", "Timeout"].map(|value| {
            let ending = attempt(&mut runner, &run("buggy", &[("bug", &bug.to_string()), ("value", value)]));
            ending.conclusion.failure().unwrap().signature()
        });
        assert!(all.iter().all(|it| *it == all[0]), "{all:#?}");
        all[0].clone()
    }));
    assert_eq!(
        BTreeSet::from_iter(signatures.iter().map(|it| it.group())).len(),
        signatures.len(),
        "{signatures:#?}"
    );
    for (signature, detail) in signatures.iter().zip(["[in `evict`]", "[in `compact`]"]) {
        assert!(signature.cause.ends_with(detail), "{signature}");
    }
}

#[test]
fn an_id_without_a_digit_is_a_value_and_a_word_is_not() {
    let mut runner = runner();
    let mut group = |value| {
        let ending = attempt(&mut runner, &run("buggy", &[("bug", "50"), ("value", value)]));
        ending.conclusion.failure().unwrap().signature().group()
    };
    // The dots keep these out of the executable.
    assert_eq!(
        BTreeSet::from(["7f", "b.e", "d.a", "e.f.c.b.f.a", "q.j.J.f.O.V.M.u"].map(&mut group)).len(),
        1
    );
    assert_eq!(BTreeSet::from(["7f", "dead", "added", "peers"].map(&mut group)).len(), 4);
}

#[test]
fn the_id_that_release_0_3_0_printed_covers_nothing() {
    let verdict = runner().run(&run("buggy", &[("bug", "10")])).unwrap().verdict;
    assert!(!verdict.failures[0].covering_groups().contains(&"57bdb8da71".parse().unwrap()));
}

/// Each wait but the one that is `missed` is skipped in odd seeds.
#[seedbed::scenario(params(missed = 0))]
fn like_waits(sim: &mut Sim<Buggy>) -> Outcome {
    let (ada, bob, missed) = (sim.start("ada", ()), sim.start("bob", ()), sim.param::<u8>("missed")?);
    let (acknowledged, committed) = (100, 101);
    let reaches = |sim: &mut Sim<Buggy>, wait, node, events: &[u8]| {
        let is_met = wait != missed && sim.seed().is_multiple_of(2);
        events.iter().filter(|_| is_met).for_each(|&event| sim.command(node, (event, String::new())));
        is_met || wait == missed
    };
    if reaches(sim, 0, ada, &[acknowledged]) {
        sim.wait(event!(n if *n == acknowledged).on(ada)).within(secs(1))?;
    }
    if reaches(sim, 1, ada, &[committed]) {
        sim.wait(event!(n if *n == committed).on(ada)).within(secs(1))?;
    }
    if reaches(sim, 2, bob, &[committed]) {
        sim.wait(event!(n if *n == committed).on(bob)).within(secs(1))?;
    }
    if reaches(sim, 3, bob, &[committed]) {
        sim.wait(event!(got if *got == committed)).within(secs(1))?;
    }
    if reaches(sim, 4, ada, &[102; 2]) {
        sim.wait(event!(102).times(2)).within(secs(1))?;
    }
    if reaches(sim, 5, ada, &[102; 3]) {
        sim.wait(event!(102).times(3)).within(secs(1))?;
    }
    let (leader, follower) = (event!(103).on(ada), event!(103).on(bob));
    if reaches(sim, 6, ada, &[103]) {
        sim.wait(leader).within(secs(1))?;
    }
    if reaches(sim, 7, bob, &[103]) {
        sim.wait(follower).within(secs(1))?;
    }
    assert_ne!(missed, 8);
    assert_ne!(missed, 9);
    Ok(())
}

#[test]
fn each_wait_of_a_scenario_has_one_name_whichever_others_a_run_reaches() {
    let mut runner = runner();
    let mut miss = |wait: u8, seed| {
        let ending =
            attempt(&mut runner, &Run { seed, ..run("like_waits", &[("missed", &wait.to_string())]) });
        let failure = ending.conclusion.failure().unwrap();
        format!("{}: {}", failure.check, failure.signature().group())
    };
    let names = Vec::from_iter((0..10).map(|wait| miss(wait, 0)));
    assert_eq!(BTreeSet::from_iter(&names).len(), names.len(), "{names:#?}");
    assert_eq!(Vec::from_iter((0..8).map(|wait| miss(wait, 1))), names[..8]);
}

#[seedbed::scenario]
fn panics_behind_tabs(sim: &mut Sim<Buggy>) -> Outcome {
    use canaries::tabs::{four, one, three, two};
    [one::<u8>, two, three, four][sim.seed() as usize](black_box(None), 0);
    Ok(())
}

#[test]
fn tabs_do_not_move_a_panic_in_another_crates_generic_code() {
    let mut runner = runner();
    let token = |seed| {
        let ending = attempt(&mut runner, &Run { seed, ..run("panics_behind_tabs", &[]) });
        let site = ending.conclusion.failure().unwrap().circumstances[0].clone();
        site.split('#').next().unwrap().rsplit(':').next().unwrap().to_owned()
    };
    let tokens = [0, 1, 2, 3].map(token);
    assert_eq!(BTreeSet::from_iter(&tokens).len(), 1, "{tokens:?}");
}
