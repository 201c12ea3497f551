//! Changed code is compiled as the failure's build was, since a bug may need its features or its profile.

use std::fs;

use seedbed_format::{Digest, Rate, Recipe, Trace};
use seedbed_runner::Regressions;

use crate::fixture::Project;
use crate::trials::{RED, adapt, keep, set_in};

/// A project whose `./cargo` stands in for the compiler. It notes its arguments in `asked`, and gives `./build`.
fn project() -> Project {
    let project = Project::new();
    let compiled = r#"{"target":{"name":"x","kind":["test"],"test":true},"profile":{"test":true},"features":[],"executable":"build"}"#;
    let cargo = env!("CARGO");
    let script = format!(
        "#!/bin/sh\n[ $1 = test ] || exec '{cargo}' \"$@\"\necho \"$@ $SEEDBED_FEATURES\" >asked\necho '{compiled}'"
    );
    fs::write(project.path("script"), script).unwrap();
    let features = "printf '[features]\\nstrict = []' >> Cargo.toml";
    project
        .sh(&format!("install script cargo && mkdir tests && touch tests/commands.rs && {features}"))
        .exits(0);
    project
}

#[test]
fn a_failure_of_cargo_test_is_tried_again_with_its_packages_features_and_profile() {
    let project = project();
    // A shell called `cargo` is the test's parent, with the script `test` and cargo's flags as its arguments.
    fs::write(project.path("test"), "./build --include-ignored --nocapture --exact planted::red; exit")
        .unwrap();
    project.sh("mkdir bin && ln -s /bin/sh bin/cargo").exits(0);
    let said = project.sh("bin/cargo test -r --workspace -F strict").exits(101);
    assert!(
        said.offered("rerun").contains("cargo test --release --workspace '--features=strict' --"),
        "{said:?}"
    );

    project.sh(&format!("CARGO=./cargo {} --adapt", said.offered("replay"))).exits(100);
    let asked = fs::read_to_string(project.path("asked")).unwrap();
    for flag in ["--workspace", "--features=strict", "--profile=release"] {
        assert!(asked.contains(flag) && !asked.contains("--package"), "{asked}");
    }
}

#[test]
fn a_file_that_has_a_hash_for_its_profile_is_compiled_with_the_same_assertions() {
    let project = project();
    let file = project.catch("").1;
    let recipe = Some(Recipe { profile: Some("98cdba58932227ca".into()), ..Recipe::default() });
    let trace = Trace { recipe, ..Trace::read(&project.path(&file)).unwrap() };
    fs::write(project.path(&file), trace.encode()).unwrap();
    project.sh(&format!("CARGO=./cargo seedbed replay {file} --adapt")).exits(100);
    let profile = if cfg!(debug_assertions) { "--profile=test" } else { "--profile=release" };
    assert!(fs::read_to_string(project.path("asked")).unwrap().contains(profile));
}

#[test]
fn a_regression_that_means_nothing_with_these_features_is_tried_with_its_own() {
    let project = project();
    let mut trace = Trace::read(&project.path(project.catch("").1)).unwrap();
    trace.run.parameters.insert("fixed".into(), "true".into());
    trace.artifact_mut().unwrap().shrunk.rules = 0;
    let mut gone = trace.clone();
    gone.run.scenario = "gone".into();
    let strict = Recipe { features: vec!["--features=strict".into()], ..Recipe::default() };
    for (trace, complaint) in [(trace, "is stale"), (gone, "no scenario `gone`")] {
        for recipe in [Recipe::default(), strict.clone()] {
            let trace = Trace { recipe: Some(recipe.clone()), ..trace.clone() };
            Regressions::of(&project.path(""), "commands").keep(&trace).unwrap();
            project.test("CARGO=./cargo", "kept_regressions_of_duplicate").exits(101).says(complaint);
            let asked = fs::read_to_string(project.path("asked")).unwrap_or_default();
            assert_eq!(asked.contains("--features=strict"), recipe == strict, "{asked}");
            project.sh("rm -rf seedbed-regressions asked").exits(0);
        }
    }
}

#[test]
fn a_pass_confirms_nothing_while_the_features_of_the_failure_are_unknown() {
    let project = project();
    let file = project.catch("").1;
    let replay =
        |how: &str| project.sh(&format!("CARGO=./cargo seedbed replay {file} --set fixed=true {how}"));
    replay("--adapt --shrunk").exits(106).says("which features");
    replay("--adapt --shrunk --test commands").exits(106).says("which features");
    replay("--bisect").exits(125).says("which features");
    replay("--adapt --shrunk --package seedbed-cli").exits(0);

    let recipe = Some(Recipe { features: vec!["--features=strict".into()], ..Recipe::default() });
    let trace = Trace { recipe, ..Trace::read(&project.path(&file)).unwrap() };
    fs::write(project.path(&file), trace.encode()).unwrap();
    replay("--adapt --shrunk").exits(0);
    // Once for cargo, and once for the build to report.
    assert_eq!(fs::read_to_string(project.path("asked")).unwrap().matches("--features=strict").count(), 2);
}

#[test]
fn a_regression_that_passes_in_another_kind_of_build_is_tried_in_its_own() {
    let project = project();
    let kept = keep(&project, &project.catch("").1);
    let trace = set_in(&kept, "fixed", "true");
    fs::write(
        project.path("test"),
        "./build --nocapture planted::kept_regressions_of_duplicate --exact; exit",
    )
    .unwrap();
    project.sh("mkdir bin && ln -s /bin/sh bin/cargo").exits(0);
    let usual = Recipe { profile: Some("test".into()), ..Recipe::default() };
    for (recipe, flag) in [
        (usual.clone(), None),
        (Recipe { profile: Some("release".into()), ..usual.clone() }, Some("--profile=release")),
        (Recipe { features: vec!["--features=strict".into()], ..usual.clone() }, Some("--features=strict")),
        (Recipe { packages: Some(vec!["--workspace".into()]), ..usual }, Some("--workspace")),
    ] {
        fs::write(&kept, Trace { recipe: Some(recipe), ..trace.clone() }.encode()).unwrap();
        project.sh("rm -f asked; CARGO=./cargo bin/cargo test").exits(0);
        let asked = fs::read_to_string(project.path("asked")).unwrap_or_default();
        assert!(flag.map_or(asked.is_empty(), |flag| asked.contains(flag)), "{flag:?}: {asked}");
    }
    project.sh("CARGO=false bin/cargo test").exits(RED).says("cannot be compiled here");
}

#[test]
fn a_build_with_other_flags_confirms_no_fix_until_a_user_accepts_them() {
    let project = Project::new();
    let kept = keep(&project, &project.catch("").1);
    let trace = set_in(&kept, "fixed", "true");
    assert!(!trace.flags.is_unknown());
    fs::write(&kept, Trace { flags: trace.flags.and(&["--cfg fast_path".into()]), ..trace }.encode())
        .unwrap();
    adapt(&project, &kept, "fixed=true").exits(106).says("its build had `--cfg fast_path`");
    project.sh(&format!("seedbed replay {kept} --bisect --build ./build")).exits(125);
    let test = || project.test("", "kept_regressions_of_duplicate");
    project.sh(&format!("{} --build ./build", test().exits(RED).offered("confirm"))).exits(0);
    test().exits(0);
}

#[test]
fn a_regression_can_be_confirmed_after_a_feature_of_its_build_is_deleted() {
    let project = project();
    let kept = keep(&project, &project.catch("").1);
    let features = vec!["--features=deleted".into(), "--features=strict".into()];
    let recipe = Some(Recipe { features, ..Recipe::default() });
    fs::write(&kept, Trace { recipe, ..set_in(&kept, "fixed", "true") }.encode()).unwrap();
    project.sh(&format!("CARGO=./cargo seedbed keep --confirm {kept}")).exits(0);
    let asked = fs::read_to_string(project.path("asked")).unwrap();
    assert!(asked.contains("strict") && !asked.contains("deleted"), "{asked}");
}

#[test]
fn the_command_to_rerun_a_test_has_its_targets_and_configuration() {
    let project = project();
    fs::write(project.path("test"), "./build --include-ignored --nocapture --exact planted::red; exit")
        .unwrap();
    project.sh("mkdir bin && ln -s /bin/sh bin/cargo").exits(0);
    let said = project.sh("bin/cargo test --test slow --benches --offline").exits(RED);
    for flag in ["--test=slow", "--benches", "--offline"] {
        assert!(said.offered("rerun").contains(flag), "{said:?}");
    }
}

#[test]
fn a_regression_is_not_green_because_either_side_does_not_know_its_features() {
    let project = project();
    let kept = keep(&project, &project.catch("").1);
    let trace = set_in(&kept, "fixed", "true");
    let test = || project.test("CARGO=./cargo", "kept_regressions_of_duplicate");

    let recipe = Some(Recipe { features: vec!["--features=strict".into()], ..Recipe::default() });
    fs::write(&kept, Trace { recipe, ..trace.clone() }.encode()).unwrap();
    test().exits(0);
    assert!(fs::read_to_string(project.path("asked")).unwrap().contains("--features=strict"));

    fs::write(&kept, Trace { recipe: None, ..trace }.encode()).unwrap();
    let said = test().exits(RED).says("which features");
    project.sh(&format!("CARGO=./cargo {}", said.offered("confirm"))).exits(0);
    test().exits(0);
}

#[test]
fn a_build_without_the_packages_of_the_failures_confirms_no_fix() {
    let project = project();
    let file = project.catch("").1;
    let recipe = Some(Recipe { packages: Some(vec!["--workspace".into()]), ..Recipe::default() });
    let trace = Trace { recipe, ..Trace::read(&project.path(&file)).unwrap() };
    fs::write(project.path(&file), trace.encode()).unwrap();
    project.sh(&format!("CARGO=./cargo seedbed replay {file} --adapt --features strict")).exits(100);
    assert!(fs::read_to_string(project.path("asked")).unwrap().contains("--workspace"));
}

#[test]
fn a_failure_that_another_build_has_too_is_kept_with_that_builds_rate() {
    let project = Project::new();
    let mut trace = Trace::read(&project.path(project.catch("").1)).unwrap();
    let regressions = Regressions::of(&project.path(""), "commands");
    for (build, (failures, runs), kept) in
        [("a", (5, 27), 27), ("a", (1, 3), 27), ("b", (5, 9000), 9000), ("c", (3, 70_000), 70_000)]
    {
        trace.build = Digest::of(build.as_bytes());
        trace.artifact_mut().unwrap().rate = Some(Rate { failures, runs, ..Rate::default() });
        let stored = Trace::read(&regressions.keep(&trace).unwrap()).unwrap();
        assert_eq!(stored.artifacts()[0].rate.as_ref().unwrap().runs, kept);
    }
}
