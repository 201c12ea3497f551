//! Panics and unnamed waits that are alike in all but their places have ids of their own.

use std::collections::BTreeSet;
use std::fs;
use std::hint::black_box;
use std::net::SocketAddr;

use seedbed::prelude::*;

use crate::fixture::Project;

struct Decoder;

/// An optimiser drops the first of the three bounds checks, or does not.
fn decode(packet: &[u8]) -> u8 {
    let mut sum = 0;
    for at in (0..packet.len()).rev() {
        sum ^= packet[at];
    }
    let hops = packet[1];
    black_box(hops);
    let port = packet[2];
    sum ^ hops ^ port
}

impl Node for Decoder {
    type Config = ();
    type Command = usize;
    type Event = ();

    fn boot((): &(), _: &mut Context<()>) -> Self {
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}

    fn on_command(&mut self, _: &mut Context<()>, bug: usize) {
        black_box(decode(black_box(&vec![0; bug])));
        black_box((bug != 3).then_some(())).expect("it is there");
        black_box((bug != 4).then_some(())).expect("it is there");
    }
}

fn await_one(sim: &mut Sim<Decoder>) -> Outcome {
    sim.wait(event!(())).within(secs(1)).map(drop)
}

fn await_other(sim: &mut Sim<Decoder>) -> Outcome {
    sim.wait(event!(())).within(secs(1)).map(drop)
}

/// Each digit of `bugs` is a failure.
#[seedbed::scenario(params(bugs = "1"))]
fn alike_failures(sim: &mut Sim<Decoder>) -> Outcome {
    let ada = sim.start("ada", ());
    for bug in sim.param::<String>("bugs")?.bytes().map(|digit| usize::from(digit - b'0')) {
        match bug {
            5 => await_one(sim)?,
            6 => await_other(sim)?,
            7 => panic!("the scenario gives up"),
            8 => panic!("the scenario gives up"),
            9 => _ = black_box(black_box(secs(1)) - secs(2)),
            _ => sim.command(ada, bug),
        }
        sim.run_for(secs(2))?;
    }
    Ok(())
}

fn group_of(project: &Project, bug: u8) -> String {
    let said = project.run(&format!("alike_failures --seed 0 --set bugs={bug}")).exits(100);
    said.last("group")["id"].as_str().unwrap().into()
}

fn run_knowing(project: &Project, group: &str, bugs: &str) -> crate::fixture::Said {
    list(project, group, "");
    project.run(&format!("alike_failures --seed 0 --known known.toml --set bugs={bugs}"))
}

/// Writes `known.toml`, with one entry that has these further lines.
fn list(project: &Project, group: &str, rest: &str) {
    let entry = format!("[[known]]\ngroup = '{group}'\nreason = 'later'\n{rest}");
    fs::write(project.path("known.toml"), entry).unwrap();
}

#[test]
fn each_site_has_an_id_of_its_own_which_is_the_same_in_every_profile() {
    let project = Project::new();
    let groups = Vec::from_iter((1..=8).map(|bug| group_of(&project, bug)));
    assert_eq!(BTreeSet::from_iter(&groups).len(), groups.len(), "{groups:?}");
    assert_eq!(groups[..2], ["507adf9057", "3b984dc110"]);
}

#[test]
fn a_listed_panic_hides_no_other_in_the_same_words_even_later_in_its_run() {
    let project = Project::new();
    let listed = group_of(&project, 3);
    run_knowing(&project, &listed, "3").exits(0);
    run_knowing(&project, &listed, "4").exits(100);
    assert_eq!(run_knowing(&project, &listed, "34").exits(100).all("group").len(), 2);
}

#[test]
fn an_id_of_release_0_3_0_excuses_nothing_and_its_successor_is_named() {
    let project = Project::new();
    let (check, cause) = ("no-panic".into(), "a node panicked in sites.rs: it is there".into());
    let old = seedbed_format::Signature { check, cause, circumstances: Vec::new() }.group();
    run_knowing(&project, &old.to_string(), "3")
        .exits(100)
        .says(&format!("no run had the known failure {old}"))
        .says(&format!("may now be called {}", group_of(&project, 3)));
}

#[test]
fn an_entry_that_matches_nothing_is_not_called_fixed_while_a_new_panic_may_be_its_bug() {
    let project = Project::new();
    run_knowing(&project, "0123456789", "3")
        .exits(100)
        .says(&format!("may now be called {}", group_of(&project, 3)));
    project.run("lucky --seed 0 --known known.toml").exits(0).says("only once its bug is fixed");
}

/// An optimised build of this package has no line tables.
#[cfg(not(debug_assertions))]
#[test]
fn an_id_that_cannot_tell_calls_apart_excuses_only_if_it_is_wide() {
    let project = Project::new();
    let group = group_of(&project, 9);
    run_knowing(&project, &group, "9").exits(100).says("add `wide = true`");
    list(&project, &group, "wide = true\nends_run = true");
    project.run("alike_failures --seed 0 --known known.toml --set bugs=9").exits(0);
}

/// A function that is indented with tabs.
#[rustfmt::skip]
fn add_firsts(a: &[u8], b: &[u8]) -> u8 {
				a[0] + b[0]
}

#[seedbed::scenario]
fn panics_behind_tabs(sim: &mut Sim<Decoder>) -> Outcome {
    black_box(add_firsts(black_box(&vec![0; sim.seed() as usize]), black_box(&[])));
    Ok(())
}

#[test]
fn tabs_do_not_move_a_panic_to_another_token() {
    for (seed, token) in [(0, ":0#"), (1, ":4#")] {
        let group = Project::new().run(&format!("panics_behind_tabs --seed {seed}")).exits(100).last("group");
        assert!(group["circumstances"].to_string().contains(token), "{group}");
    }
}

struct Talker;

/// Reaches one message by two different calls.
macro_rules! look_up {
    ($words:expr) => {
        black_box($words != "one").then_some(()).unwrap();
        Option::expect(
            black_box($words != "two").then_some(()),
            "called `Option::unwrap()` on a `None` value",
        );
    };
}

impl Node for Talker {
    type Config = ();
    type Command = String;
    type Event = ();

    fn boot((): &(), _: &mut Context<()>) -> Self {
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {
        say("lost");
    }

    fn on_command(&mut self, cx: &mut Context<()>, words: String) {
        look_up!(words);
        if words == "send" { cx.send(cx.address(), &[0], Label::default()) } else { say(&words) }
    }
}

fn say(words: &str) {
    panic!("{words}");
}

/// Its node panics with each of the messages.
#[seedbed::scenario(params(says = "lost_carol"))]
fn panics_in_words(sim: &mut Sim<Talker>) -> Outcome {
    let ada = sim.start("ada", ());
    for words in sim.param::<String>("says")?.split('+') {
        sim.command(ada, words.replace('_', " "));
        sim.run_for(secs(2))?;
    }
    Ok(())
}

fn says(project: &Project, words: &str) -> crate::fixture::Said {
    project.run(&format!("panics_in_words --seed 0 --known known.toml --set says={words}"))
}

#[test]
fn a_sites_id_covers_every_panic_of_its_place_and_a_groups_id_only_its_words() {
    let project = Project::new();
    list(&project, "0123456789", "");
    let carol = says(&project, "lost_carol").exits(100).last("group");

    list(&project, carol["site_id"].as_str().unwrap(), "");
    says(&project, "lost_carol+lost_mallory+lost_17+table_corrupt").exits(0);
    says(&project, "lost_carol+one").exits(100);

    list(&project, carol["id"].as_str().unwrap(), "");
    says(&project, "lost_carol").exits(0);
    says(&project, "lost_carol+lost_mallory").exits(100);
}

#[test]
fn a_sites_id_does_not_depend_on_what_the_node_was_handling() {
    let project = Project::new();
    list(&project, "0123456789", "");
    let [commanded, received] = ["lost", "send"].map(|it| says(&project, it).exits(100).last("group"));

    assert!(received["circumstances"].to_string().contains("datagram"), "{received}");
    assert_eq!(commanded["site_id"], received["site_id"]);
}

/// A run reports one failure for both of these messages, so an entry for the first alone would excuse the second.
#[test]
fn an_entry_cannot_tell_apart_the_messages_of_one_group() {
    let project = Project::new();
    list(&project, "0123456789", "");
    let group = says(&project, "lost_17").exits(100).last("group");

    list(&project, group["id"].as_str().unwrap(), "message = 'lost*7'");

    says(&project, "lost_17+lost_18").exits(2).says("message");
}

#[test]
fn a_panic_in_a_macro_hides_another_only_if_its_entry_is_wide() {
    let project = Project::new();
    list(&project, "0123456789", "");
    let group = says(&project, "one").exits(100).says("needs `wide = true`").last("group");
    let id = group["id"].as_str().unwrap();
    list(&project, id, "");
    says(&project, "two").exits(100).says("add `wide = true`");
    assert_eq!(group["needs_wide"], true);
    list(&project, id, "wide = true");
    says(&project, "one+two").exits(0);
    says(&project, "one+three").exits(100);
}
