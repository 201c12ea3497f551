//! `#[seedbed::test]`, as `cargo test` runs it.

use std::fs;

use seedbed_format::Trace;
use seedbed_runner::Regressions;

use crate::fixture::Project;

/// libtest's status when a test fails.
const RED: i32 = 101;

#[test]
fn a_red_test_prints_commands_that_show_its_failure_again() {
    let project = Project::new();
    let said = project.test("", "red").exits(RED).says("error[answered-once]").says("planted.rs:");
    project.sh(said.offered("replay")).exits(100).says("Reproduced");

    let again = project.sh(&format!("{} --nocapture", said.offered("rerun"))).exits(RED);
    assert_eq!(again.says("Earlier seeds that passed: 0").offered("replay"), said.offered("replay"));
}

#[test]
fn without_shrinking_a_test_has_the_same_colour() {
    let project = Project::new();
    let test = |name| project.test("SEEDBED_SHRINK=false", name);
    test("red").exits(RED).says("the check `answered-once` failed; the run was neither replayed nor shrunk");
    test("dies").exits(RED).says("did not finish");
    test("untaken").exits(RED).says("the branch is taken");
    test("never_caught").exits(RED).says("every seed passed");
    test("lucky").exits(0);
    test("the_planted_race_is_caught").exits(0);
}

#[test]
fn a_test_that_never_finishes_is_red() {
    Project::new().test("", "dies").exits(RED).says("INCONCLUSIVE");
}

#[test]
fn a_test_that_should_fail_is_red_when_it_passes() {
    Project::new().test("", "never_caught").exits(RED).says("every seed passed");
}

#[test]
fn sometimes_must_hold_for_a_seed_of_the_range_but_not_for_one_chosen_seed() {
    let project = Project::new();
    let is_unlucky = |seed: &u64| project.run(&format!("lucky --seeds {seed}..={seed}")).status == 100;
    let seed = (0..20).find(is_unlucky).unwrap();
    project.test(&format!("SEEDBED_SEEDS={seed}..={seed}"), "lucky").exits(RED).says("luck strikes");
    project.test(&format!("SEEDBED_SEED={seed}"), "lucky").exits(0);
    project.run(&format!("lucky --seed {seed}")).exits(0);
}

#[test]
fn a_sometimes_that_no_run_reaches_is_unmet() {
    let project = Project::new();
    project.test("", "untaken").exits(RED).says("the branch is taken").says("a helper is called");
    let unmet = &project.run("untaken --seeds 0..3").exits(100).last("summary")["unmet"];
    assert_eq!(
        *unmet,
        serde_json::json!([
            "a helper is called",
            "a late reply comes",
            "a retry completes",
            "the branch is taken"
        ])
    );
}

#[test]
fn a_bad_variable_is_red_and_a_misspelt_one_draws_a_warning() {
    let project = Project::new();
    project.test("SEEDBED_SEED=twelve", "lucky").exits(RED).says("SEEDBED_SEED: `twelve` is not a seed");
    project
        .test("SEEDBED_JOBS=18446744073709551615", "lucky")
        .exits(RED)
        .says("SEEDBED_JOBS: number too large");
    project.test("SEEDBED_JOB=2", "lucky").exits(0).says("did you mean `SEEDBED_JOBS`?");
}

#[test]
fn a_kept_failure_runs_before_any_seed() {
    let project = Project::new();
    let said = project.test("", "red");
    project.sh(said.offered("keep")).exits(0);
    project.test("", "red").exits(RED).says("The kept regression");
}

#[test]
fn keep_finds_the_package_from_the_root_of_a_workspace() {
    let project = Project::new();
    let said = project.test("", "red");
    let nest = "mkdir ours other && sed -i /workspace/d Cargo.toml && cp Cargo.toml lib.rs ours && \
                sed s/seedbed-cli/other/ Cargo.toml > other/Cargo.toml && cp lib.rs other";
    project.sh(nest).exits(0);
    fs::write(project.path("Cargo.toml"), "[workspace]\nmembers = ['ours', 'other']").unwrap();
    project.sh(said.offered("keep")).exits(0).says("/ours/seedbed-regressions/commands/red-");
}

#[test]
fn a_kept_failure_whose_scenario_is_gone_is_red() {
    let project = Project::new();
    let mut trace = Trace::read(&project.path(project.catch("").1)).unwrap();
    trace.run.scenario = "old_name".into();
    Regressions::of(&project.path(""), "commands").keep(&trace).unwrap();
    project.test("", "lucky").exits(RED).says("there is no scenario `old_name`");
}

#[test]
fn a_kept_failure_whose_target_is_gone_is_red() {
    let project = Project::new();
    let mut trace = Trace::read(&project.path(project.catch("").1)).unwrap();
    let kept = Regressions::of(&project.path(""), "old_target").keep(&trace).unwrap();
    project.test("", "lucky").exits(RED).says("there is no test target `old_target`");

    // While that target exists, the file is its business, unless the scenario may have moved here.
    project.sh("mkdir tests && touch tests/old-target.rs").exits(0);
    project.test("env -u CARGO", "lucky").exits(0).says("If `duplicate` has moved here");
    fs::remove_file(kept).unwrap();
    trace.run.scenario = "its_own".into();
    Regressions::of(&project.path(""), "old_target").keep(&trace).unwrap();
    assert!(!project.test("env -u CARGO", "lucky").exits(0).stderr.contains("old_target"));

    project.sh("mv seedbed-regressions/old_target/* seedbed-regressions").exits(0);
    project.test("", "lucky").exits(RED).says("it is in no test target's directory");
}

#[test]
fn a_test_that_should_fail_tries_its_kept_failures_too() {
    let project = Project::new();
    let mut trace = Trace::read(&project.path(project.catch("").1)).unwrap();
    trace.run.scenario = "the_planted_race_is_caught".into();
    Regressions::of(&project.path(""), "commands").keep(&trace).unwrap();
    project.test("", "the_planted_race_is_caught").exits(0);

    trace.run.parameters.insert("retired".into(), "1".into());
    Regressions::of(&project.path(""), "commands").keep(&trace).unwrap();
    project.test("", "the_planted_race_is_caught").exits(RED).says("has no parameter `retired`");
}

#[test]
fn artifacts_go_to_a_target_directory_that_cargo_did_not_make() {
    let project = Project::new();
    let script = "rm CACHEDIR.TAG && mkdir -p member volume/any/shape && ln build volume/any/shape && cd member && \
                  CARGO_TARGET_DIR=../volume ../volume/any/shape/build --include-ignored --nocapture --exact planted::red";
    let said = project.sh(script).exits(RED);
    assert!(project.path("volume/seedbed/builds").exists());
    project.sh(said.offered("replay")).exits(100);
}

#[test]
fn old_builds_are_pruned_unless_the_user_chose_the_directory() {
    let project = Project::new();
    let litter = "mkdir -p $d/builds && for n in $(seq 30); do touch -d @$n $d/builds/$n; done";
    project.sh(&format!("for d in seedbed target/seedbed chosen; do {litter}; done")).exits(0);
    let said = project.test("", "red");
    project.catch("");
    project.catch("--out chosen");

    let count = |directory: &str| fs::read_dir(project.path(directory).join("builds")).unwrap().count();
    // Each has the mark of one build too.
    assert_eq!(["seedbed", "target/seedbed", "chosen"].map(count), [20 + 1, 20 + 1, 31 + 1]);
    assert!(project.path("seedbed/builds/12").exists() && !project.path("seedbed/builds/11").exists());
    project.sh(said.offered("replay")).exits(100);
}

#[test]
fn no_build_is_pruned_while_an_artifact_needs_it_or_while_it_is_being_copied() {
    let project = Project::new();
    let (said, _) = project.catch("");
    let litter = "touch -d @1 * && for n in $(seq 30); do touch -d @9$n $n .partial-$n; done";
    project.sh(&format!("cp build next && echo >>next && cd target/seedbed/builds && {litter}")).exits(0);
    project.sh("seedbed run duplicate --build ./next --strategy dense --seeds 0..300 --fail-fast").exits(100);
    // Two of the builds have marks.
    assert_eq!(fs::read_dir(project.path("target/seedbed/builds")).unwrap().count(), 20 + 1 + 30 + 2);
    project.sh(said.offered("replay")).exits(100);
}

#[test]
fn a_test_has_one_strategy() {
    Project::new().test("", "undecided").exits(RED).says("give only one");
}

#[test]
fn fails_is_not_met_by_a_check_that_judged_nothing_and_another_failure_is_saved() {
    let project = Project::new();
    let said = project.test("", "misspelt").exits(RED).says("does not show that it can catch");
    project.sh(said.offered("replay")).exits(100);
}

#[test]
fn a_kept_failure_is_quiet_once_fixed_and_is_red_when_stale_or_damaged() {
    let project = Project::new();
    let measured = crate::trials::keep(&project, &project.catch("").1);
    let caught = Trace::read(measured.as_ref()).unwrap();
    fs::remove_file(measured).unwrap();
    // Changing a parameter of the kept run stands in for changing the code.
    let after_setting = |name: &str, value: &str| {
        let mut trace = caught.clone();
        trace.run.parameters.insert(name.into(), value.into());
        let kept = Regressions::of(&project.path(""), "commands").keep(&trace).unwrap();
        let said = project.test("", "kept_regressions_of_duplicate");
        fs::remove_file(kept).unwrap();
        said
    };
    after_setting("fixed", "false").exits(RED).says("is back");
    assert!(!after_setting("fixed", "true").exits(0).stderr.contains("stale"));
    after_setting("asks", "false").exits(RED).says("is stale: its scenario now does");
    after_setting("retired", "1").exits(RED).says("`duplicate` has no parameter `retired`");

    fs::write(project.path("seedbed-regressions/commands/cut.seedbed"), "seed").unwrap();
    project.test("", "kept_regressions_of_duplicate").exits(RED).says("truncated");
}
