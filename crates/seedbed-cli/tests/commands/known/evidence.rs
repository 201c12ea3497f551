//! An entry excuses a failure, and never missing evidence.

use std::fs;

use seedbed::prelude::*;

use super::listing;
use crate::fixture::Project;
use crate::planted::{Asker, Flaw};

/// It misses a wait in each seed that is no multiple of `every`, and checks something after that.
#[seedbed::test(seeds = 1..4, params(every = 100u64, is_sound = true))]
#[ignore = "it is meant to fail"]
fn after_a_wait(sim: &mut Sim<Asker>) -> Outcome {
    let (ada, bob) = (sim.start("ada", Flaw::None), sim.start("bob", Flaw::None));
    if sim.seed().is_multiple_of(sim.param("every")?) {
        sim.command(ada, sim.view().address(bob));
    }
    sim.wait(event!(1)).named("it is answered").within(secs(1))?;
    let is_sound = sim.param("is_sound")?;
    sim.check("it is sound", is_sound)
}

/// A project, and an entry for the missed wait.
fn with_entry() -> (Project, String) {
    let project = Project::new();
    let red = project.run("after_a_wait --seeds 1..4 --out old").exits(100);
    let entry = listing(&red, "scenario = 'after_a_wait'");
    (project, entry)
}

#[test]
fn a_known_wait_that_ends_every_run_is_no_pass_unless_its_entry_says_so() {
    let (project, entry) = with_entry();
    let run = |list: &str, more: &str| {
        fs::write(project.path("known.toml"), list).unwrap();
        project.run(&format!("after_a_wait --seeds 1..4 --known known.toml --out new {more}"))
    };
    let said = run(&entry, "").exits(106).says("no run of after_a_wait reached its end").says("ends_run");
    assert_eq!(said.last("summary")["unreached_ends"][0], "after_a_wait");
    let read = |name: &str| fs::read_to_string(project.path("new").join(name)).unwrap();
    assert!(read("junit.xml").contains("<error") && read("report.html").contains("reached its end"));
    run(&entry, "--strategy exhaustive").exits(106).says("reached its end");

    run(&entry, "--set every=3").exits(0).says("known failures ended 2 of 3 runs");
    assert!(["report.html", "summary.md"].iter().all(|name| read(name).contains("ended 2 of 3 runs")));
    run(&entry, "--set every=3 --strategy exhaustive").exits(0);
    run(&entry, "--set every=3 --set is_sound=false").exits(100);
    run(&format!("{entry}ends_run = true"), "").exits(0);
    project.sh("seedbed compare new new").exits(0);
    run(&format!("{entry}[[known]]\ngroup = '0123456789'\nreason = 'x'\nends_run = true"), "").exits(106);
}

/// It fails a check that it can go on from, and then misses a wait.
#[seedbed::scenario]
fn two_failures(sim: &mut Sim<Asker>) -> Outcome {
    let (ada, bob) = (sim.start("ada", Flaw::None), sim.start("bob", Flaw::None));
    sim.command(ada, sim.view().address(bob));
    sim.never("it is answered", event!(1)).during(secs(1))?;
    sim.wait(event!(1)).named("it is answered again").within(secs(1))?;
    sim.check("it is sound", false)
}

#[test]
fn only_the_entry_of_the_failure_that_ended_a_run_can_accept_that() {
    let project = Project::new();
    let red = project.run("two_failures --seeds 1..3").exits(100);
    let groups = red.all("group");
    for strategy in ["guided", "exhaustive"] {
        for (accepted, status) in [("it is answered", 106), ("it is answered again", 0)] {
            let entries = groups.iter().map(|group| {
                let (id, ends_run) = (&group["id"], group["check"] == accepted);
                format!("[[known]]\ngroup = {id}\nreason = 'x'\nends_run = {ends_run}\n")
            });
            fs::write(project.path("known.toml"), String::from_iter(entries)).unwrap();
            project
                .run(&format!("two_failures --seed 1 --known known.toml --strategy {strategy}"))
                .exits(status);
        }
    }
}

#[test]
fn a_table_that_reaches_the_end_does_not_vouch_for_other_settings() {
    let (project, entry) = with_entry();
    let table =
        |every| format!("[[runs]]\nscenario = 'after_a_wait'\nseeds = '1..4'\nset = {{ every = {every} }}\n");
    fs::write(project.path("suite.toml"), table(1) + &table(100) + &entry).unwrap();
    let said = project.sh("seedbed sweep suite.toml --build ./build --json --out out").exits(106);
    assert_eq!(said.last("summary")["unreached_ends"], serde_json::json!(["after_a_wait with every=100"]));
}

#[test]
fn cargo_test_is_red_if_a_known_wait_ends_every_run() {
    let (project, entry) = with_entry();
    fs::create_dir_all(project.path("seedbed-regressions/commands")).unwrap();
    let test = |list: &str| {
        fs::write(project.path("seedbed-regressions/commands/known.toml"), list).unwrap();
        project.test_at("", "known::evidence::after_a_wait")
    };
    test(&entry).exits(101).says("reached its end");
    test(&format!("{entry}ends_run = true")).exits(0);
}

#[test]
fn compare_is_in_doubt_if_no_run_reached_the_end_although_nothing_is_new() {
    let (project, _) = with_entry();
    project.sh("seedbed compare old old").exits(106).says("reached the end of after_a_wait");
}

#[test]
fn compare_is_in_doubt_if_a_known_group_grows() {
    let (project, entry) = with_entry();
    fs::write(project.path("known.toml"), entry).unwrap();
    for (night, every) in [("monday", 2), ("tuesday", 20)] {
        project
            .run(&format!("after_a_wait --seeds 60 --set every={every} --known known.toml --out {night}"))
            .exits(0);
    }
    let said = project.sh("seedbed compare monday tuesday --json").exits(106).says("MORE");
    assert_eq!(said.last("group")["has_grown"], true);
    project.sh("seedbed compare monday monday").exits(0).says("of these runs would have shown");
}
