//! Known failures, in suites, in `seedbed run` and in `cargo test`.

mod alarms;
pub mod budget;
mod called;
mod counted;
mod evidence;
mod needs;
mod sites;
mod sometimes;

use std::fs;

use crate::fixture::{Project, Said};

const RUNS: &str = "[[runs]]\nscenario = 'polls'\nseeds = 12\nstrategy = 'dense'\n";
const UNSEEN: &str = "0123456789";

/// The `[[known]]` tables for the groups that a command printed.
fn listing(said: &Said, more: &str) -> String {
    let table = |group: serde_json::Value| {
        format!("[[known]]\ngroup = {}\nreason = 'next <week>'\n{more}\n", group["id"])
    };
    said.all("group").into_iter().map(table).collect()
}

/// One field of each verdict, in the order of the runs.
fn each(said: &Said, field: &str) -> Vec<serde_json::Value> {
    let mut verdicts = said.all("verdict");
    verdicts.sort_by_key(|verdict| verdict["run"].as_u64());
    verdicts.into_iter().map(|mut verdict| verdict[field].take()).collect()
}

#[test]
fn a_suite_is_green_with_its_known_failures_and_its_verdicts_are_unchanged() {
    let project = Project::new();
    let sweep = |suite: &str| {
        fs::write(project.path("suite.toml"), suite).unwrap();
        project.sh("seedbed sweep suite.toml --build ./build --json --out out")
    };
    let red = sweep(RUNS).exits(100);
    let unseen = format!("[[known]]\ngroup = '{UNSEEN}'\nreason = 'long gone'");
    let green = sweep(&format!("{RUNS}{}{unseen}", listing(&red, ""))).exits(0);
    let green = green.says("KNOWN").says(&format!("no run had the known failure {UNSEEN} (long gone)"));
    for field in ["outcome", "log_hash", "check", "group", "datagrams"] {
        assert_eq!(each(&red, field), each(&green, field));
    }
    let local = project.run("polls --strategy dense --seeds 12 --known suite.toml");
    assert_eq!(each(&local, "checksum"), each(&green, "checksum"));
    let summary = green.last("summary");
    assert_eq!([&summary["fail"], &summary["known"]], [&red.last("summary")["fail"]; 2]);
    assert_eq!(summary["unmatched_known"][0], UNSEEN);
    assert_eq!(green.last("group")["known"], true);

    let read = |name: &str| fs::read_to_string(project.path("out").join(name)).unwrap();
    assert!(read("junit.xml").contains("<skipped") && !read("junit.xml").contains("<failure"));
    assert!(read("summary.md").contains("next <week>") && read("summary.md").contains(UNSEEN));
    assert!(read("report.html").contains("KNOWN") && !read("report.html").contains("<week>"));

    // No count for people calls a known failure failed.
    let (pass, known) = (&summary["pass"], &summary["known"]);
    assert!(read("summary.md").contains(&format!("{pass} passed, 0 failed, {known} known")));
    let cells =
        format!(r#"<td class="number">0</td><td class="number">{known}</td><td class="number">0</td>"#);
    assert!(read("report.html").contains(&cells));
    assert!(read(&format!("run-{}.html", green.last("group")["run"])).contains(">KNOWN<"));
}

#[test]
fn a_known_failure_neither_stops_a_run_early_nor_hides_another() {
    let project = Project::new();
    let run = "polls --strategy dense --seeds 0..30";
    fs::write(project.path("known.toml"), listing(&project.run(run), "")).unwrap();
    let said = project.run(&format!("{run} --known known.toml --fail-fast")).exits(0);
    assert_eq!(said.all("verdict").len(), 30);

    let said = project.run(&format!("{run} --known known.toml --set takes_twice=true")).exits(100);
    let groups = said.all("group");
    assert_eq!((&groups[0]["check"], &groups[0]["known"]), (&"taken-once".into(), &false.into()));
    assert_eq!(said.last("group")["known"], true);
}

#[test]
fn a_sometimes_that_never_held_is_excused_only_by_its_own_id() {
    let project = Project::new();
    let red = project.run("cut_short --seeds 0..3").exits(100);
    assert_eq!(red.last("summary")["unmet"][0], "the end is reached");
    fs::write(project.path("known.toml"), listing(&red, "")).unwrap();
    let still_red = project.run("cut_short --seeds 0..3 --known known.toml").exits(100);
    let id = &still_red.last("summary")["unmet_ids"][0];
    still_red.says(id.as_str().unwrap());
    fs::write(
        project.path("known.toml"),
        listing(&red, "ends_run = true") + &format!("[[known]]\ngroup = {id}\nreason = 'x'"),
    )
    .unwrap();
    let green = project.run("cut_short --seeds 0..3 --known known.toml").exits(0).says("KNOWN");
    assert_eq!(green.last("summary")["unmatched_known"], serde_json::json!([]));
    assert_eq!(green.last("summary")["unjudged"][0], "the end is reached");
}

#[test]
fn cargo_test_goes_on_past_known_failures_and_reports_idle_entries() {
    let project = Project::new();
    let seen = project.run("polls --strategy dense --seeds 0..30");
    let list = project.path("seedbed-regressions/commands/known.toml");
    project.sh(&format!("seedbed keep {}", seen.last("group")["artifact"])).exits(0);
    let test = |text: &str| {
        fs::write(&list, text).unwrap();
        project.test_at("", "pollers::polls")
    };
    let (known, runs) = (listing(&seen, "scenario = 'polls'"), seen.all("group")[0]["runs"].clone());
    test(&known).exits(0).says("in the kept regression").says(&format!("({runs} runs): next <week>"));
    let idle = format!("{known}[[known]]\ngroup = '{UNSEEN}'\nreason = 'gone'\nscenario = ");
    test(&format!("{idle}'polls'")).exits(0).says(&format!("no run had the known failure {UNSEEN}"));
    test(&format!("{idle}'pols'")).exits(0).says("matches nothing");
    test(&listing(&seen, "scenario = 'polls_on_tokio'")).exits(101).says("taken-in-time");
    test(&listing(&seen, "")).exits(101).says("names no test");
}

#[test]
fn a_bad_entry_is_shown_on_its_line() {
    let project = Project::new();
    for (entry, complaint) in [
        ("group = 'reply-whole'\nreason = 'x'", "ten hexadecimal digits"),
        ("group = '0123456789'", "`reason` is missing"),
        ("group = '0123456789'\nreason = ' '", "the reason is empty"),
        ("group = '0123456789'\nreason = 'x'\nscenario = 'pols'", "did you mean `polls`"),
        ("group = '0123456789'\nreasons = 'x'", "did you mean `reason`"),
    ] {
        fs::write(project.path("suite.toml"), format!("{RUNS}[[known]]\n{entry}")).unwrap();
        project.sh("seedbed sweep suite.toml --build ./build").exits(2).says(complaint).says("suite.toml:");
    }
}

#[seedbed::scenario]
fn cut_short(sim: &mut seedbed::Sim<crate::pollers::Poller>) -> seedbed::Outcome {
    sim.check("starts", false)?;
    sim.sometimes("the end is reached", true);
    Ok(())
}

#[test]
fn a_list_is_found_under_the_name_of_a_target_that_has_a_hyphen() {
    let project = Project::new();
    fs::create_dir_all(project.path("seedbed-regressions/my-nights")).unwrap();
    let list = format!("[[known]]\ngroup = '{UNSEEN}'\nreason = 'later'");
    fs::write(project.path("seedbed-regressions/my-nights/known.toml"), list).unwrap();
    assert_eq!(seedbed_runner::Regressions::of(&project.path(""), "my_nights").known().unwrap().0.len(), 1);
}

#[test]
fn a_group_that_is_known_in_another_scenario_is_shown_by_a_run_that_is_not_excused() {
    let project = Project::new();
    let table = |scenario, seeds| format!("[[runs]]\nscenario = '{scenario}'\nseeds = {seeds}\n");
    let known = listing(&project.run("cut_short --seed 0"), "scenario = 'cut_short'");
    let suite = table("cut_short", 30) + &table("cut_short_too", 1) + &known;
    fs::write(project.path("suite.toml"), suite).unwrap();
    let said = project.sh("seedbed sweep suite.toml --build ./build --json --out out").exits(100);
    assert_eq!(said.says("31 runs, 30 of them known").last("group")["run"], 30);
}

#[seedbed::scenario]
fn cut_short_too(sim: &mut seedbed::Sim<crate::pollers::Poller>) -> seedbed::Outcome {
    cut_short(sim)
}

#[test]
fn an_entry_for_a_scenario_that_the_build_lacks_is_named() {
    let project = Project::new();
    for (scenario, is_named) in [("lukcy", true), ("lucky", false), ("polls", false)] {
        let entry = format!("[[known]]\ngroup = '{UNSEEN}'\nreason = 'later'\nscenario = '{scenario}'");
        fs::write(project.path("known.toml"), entry).unwrap();
        let said = project.run("lucky --seed 0 --known known.toml").exits(0);
        assert_eq!(said.stderr.contains(&format!("no scenario `{scenario}`")), is_named, "{said:?}");
    }
}
