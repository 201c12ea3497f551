//! Changed code is compiled as the failure's build was, since a bug may need its features or its profile.

use std::fs;

use seedbed_format::{CompilerFlags, Digest, Rate, Recipe, Trace};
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

/// The same, with a second member.
fn project_of_two() -> Project {
    let project = project();
    fs::create_dir(project.path("other")).unwrap();
    fs::write(project.path("other/Cargo.toml"), "package.name = 'other'\nlib.path = '../lib.rs'").unwrap();
    project.sh(r"sed -i 's/^.workspace.$/&\nmembers = [\x22other\x22]/' Cargo.toml").exits(0);
    project
}

/// The file that release 0.4.0 would have written for another build, with this recipe.
fn of_old_release(trace: &Trace, recipe: Option<Recipe>) -> Trace {
    Trace { recipe, flags: CompilerFlags::default(), build: Digest::of(b"old"), ..trace.clone() }
}

/// The file of a build in which a dependency had other features, with this recipe.
fn with_other_features(trace: &Trace, recipe: Option<Recipe>) -> Trace {
    let seen = [format!("profile {}", trace.flags.profile().unwrap()), "dependencies 0".into()];
    Trace { flags: trace.flags.without_features().and(&seen), ..of_old_release(trace, recipe) }
}

/// The recipe of a `cargo test` that names no profile, and gives the build of this trace.
fn unnamed_profile(trace: &Trace) -> Recipe {
    Recipe { profile: trace.flags.profile().map(String::from), ..Recipe::default() }
}

fn strict() -> Recipe {
    Recipe { features: vec!["--features=strict".into()], ..Recipe::default() }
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
    for (trace, complaint) in [(trace, "is stale"), (gone, "no scenario `gone`")] {
        for trace in [trace.clone(), with_other_features(&trace, Some(strict()))] {
            Regressions::of(&project.path(""), "commands").keep(&trace).unwrap();
            project.test("CARGO=./cargo", "kept_regressions_of_duplicate").exits(101).says(complaint);
            let asked = fs::read_to_string(project.path("asked")).unwrap_or_default();
            assert_eq!(asked.contains("--features=strict"), trace.recipe.is_some(), "{asked}");
            project.sh("rm -rf seedbed-regressions asked").exits(0);
        }
    }
}

#[test]
fn a_pass_confirms_nothing_while_the_features_of_the_failure_are_unknown() {
    let project = project();
    let kept = keep(&project, &project.catch("").1);
    let trace = set_in(&kept, "fixed", "true");
    let replay = |how: &str| project.sh(&format!("CARGO=./cargo seedbed replay {kept} {how}"));
    fs::write(&kept, of_old_release(&trace, None).encode()).unwrap();
    for how in ["", "--test commands", "--package seedbed-cli", "--build ./build"] {
        replay(&format!("--adapt --shrunk {how}")).exits(106).says("which features");
    }
    replay("--adapt --shrunk --without 1").exits(106).says("which features");
    replay("--bisect").exits(125).says("which features");

    fs::write(&kept, of_old_release(&trace, Some(strict())).encode()).unwrap();
    replay("--adapt --shrunk").exits(0);
    // Once for cargo, and once for the build to report.
    assert_eq!(fs::read_to_string(project.path("asked")).unwrap().matches("--features=strict").count(), 2);
}

/// Neither the workspace's features nor cargo's presence has a say.
#[test]
fn without_a_recipe_only_what_both_builds_saw_of_their_features_confirms_a_fix() {
    let project = Project::new();
    let kept = keep(&project, &project.catch("").1);
    let trace = set_in(&kept, "fixed", "true");
    let other_profile = trace.flags.and(&["profile fuzz".into()]);
    for (trace, is_alike) in [
        (Trace { flags: trace.flags.clone(), ..of_old_release(&trace, None) }, true),
        (Trace { flags: trace.flags.clone(), ..of_old_release(&trace, Some(strict())) }, true),
        (Trace { flags: other_profile, ..of_old_release(&trace, None) }, false),
        (with_other_features(&trace, None), false),
        (with_other_features(&trace, Some(Recipe::default())), false),
        (of_old_release(&trace, Some(Recipe::default())), false),
        (of_old_release(&trace, None), false),
    ] {
        fs::write(&kept, trace.encode()).unwrap();
        adapt(&project, &kept, "fixed=true").exits(if is_alike { 0 } else { 106 });
        let test = || project.test("CARGO=false", "kept_regressions_of_duplicate");
        let said = test().exits(if is_alike { 0 } else { RED });
        if !is_alike {
            project.sh(&format!("{} --build ./build", said.offered("confirm"))).exits(0);
            test().exits(0);
        }
    }
}

#[test]
fn a_kept_failure_gets_the_recipe_that_is_seen_to_give_its_build() {
    let project = project();
    let file = project.catch("").1;
    let trace = Trace::read(&project.path(&file)).unwrap();
    let other = Trace { flags: with_other_features(&trace, None).flags, ..trace.clone() };
    for (trace, has_recipe) in [(trace, true), (other, false)] {
        fs::write(project.path(&file), trace.encode()).unwrap();
        let kept = project.sh(&format!("CARGO=./cargo seedbed keep {file} --json")).exits(0).last("kept");
        assert_eq!(
            Trace::read(kept["path"].as_str().unwrap().as_ref()).unwrap().recipe.is_some(),
            has_recipe
        );
    }
}

#[test]
fn one_package_is_the_same_however_it_was_chosen() {
    let project = project_of_two();
    let kept = keep(&project, &project.catch("").1);
    let trace = set_in(&kept, "fixed", "true");
    fs::write(project.path("test"), "./build planted::kept_regressions_of_duplicate --exact; exit").unwrap();
    project.sh("mkdir bin && ln -s /bin/sh bin/cargo").exits(0);
    for (packages, is_same) in [
        (None, true),
        (Some(vec![]), true),
        (Some(vec!["--package=seedbed-cli".into()]), true),
        (Some(vec!["--workspace".into()]), false),
    ] {
        let recipe = Recipe { packages, ..unnamed_profile(&trace) };
        fs::write(&kept, of_old_release(&trace, Some(recipe)).encode()).unwrap();
        project.sh("rm -f asked; CARGO=./cargo bin/cargo test --package seedbed-cli").exits(0);
        assert_eq!(project.path("asked").exists(), !is_same);
    }
}

#[test]
fn a_packages_own_assertions_count_wherever_cargo_was_given_them() {
    let project = Project::new();
    let setting = "profile.test.package.store.overflow-checks=true";
    fs::write(project.path("t"), "./build --ignored --nocapture --exact planted::red; exit").unwrap();
    fs::write(project.path("checked.toml"), setting).unwrap();
    project.sh("mkdir bin .cargo && ln -s /bin/sh bin/cargo && cp t test").exits(0);
    for (alias, flags, is_set) in [
        ("test".into(), "t --config net.offline=true".into(), false),
        ("test".into(), format!("t --config {setting}"), true),
        ("test".into(), "test --config=checked.toml".into(), true),
        (format!("test --config {setting}"), "t".into(), true),
    ] {
        fs::write(project.path(".cargo/config.toml"), format!("alias.t = '{alias}'")).unwrap();
        let said = project.sh(&format!("bin/cargo {flags}")).exits(RED);
        let file = said.offered("keep").rsplit(' ').next().unwrap();
        let seen = Trace::read(&project.path(file)).unwrap().flags;
        assert_eq!(format!("{seen:?}").contains("--config"), is_set, "{alias}, {flags}");
    }
}

#[test]
fn the_command_to_rerun_a_test_has_the_alias_that_started_it() {
    let project = project();
    fs::write(project.path("t"), r#"while [ "$1" != -- ]; do shift; done; shift; ./build "$@"; exit"#)
        .unwrap();
    project.sh("mkdir bin && ln -s /bin/sh bin/cargo").exits(0);
    let said =
        project.sh("bin/cargo t -F store/fast -- --ignored --nocapture --exact planted::red").exits(RED);
    assert!(said.offered("rerun").contains(" cargo t -F store/fast -- "), "{said:?}");
    project.sh(&format!("PATH=bin {}", said.offered("rerun"))).exits(RED);
}

#[test]
fn a_regression_that_passes_in_another_kind_of_build_is_tried_in_its_own() {
    let project = project_of_two();
    let kept = keep(&project, &project.catch("").1);
    let trace = set_in(&kept, "fixed", "true");
    fs::write(
        project.path("test"),
        "./build --nocapture planted::kept_regressions_of_duplicate --exact; exit",
    )
    .unwrap();
    project.sh("mkdir bin && ln -s /bin/sh bin/cargo").exits(0);
    let usual = unnamed_profile(&trace);
    for (recipe, flag) in [
        (usual.clone(), None),
        (Recipe { profile: Some("fuzz".into()), ..usual.clone() }, Some("--profile=fuzz")),
        (Recipe::default(), Some("--profile=seedbed-run")),
        (Recipe { features: vec!["--features=strict".into()], ..usual.clone() }, Some("--features=strict")),
        (Recipe { packages: Some(vec!["--workspace".into()]), ..usual }, Some("--workspace")),
    ] {
        fs::write(&kept, with_other_features(&trace, Some(recipe)).encode()).unwrap();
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

    fs::write(&kept, of_old_release(&trace, Some(strict())).encode()).unwrap();
    test().exits(0);
    assert!(fs::read_to_string(project.path("asked")).unwrap().contains("--features=strict"));

    fs::write(&kept, of_old_release(&trace, None).encode()).unwrap();
    let said = test().exits(RED).says("which features");
    project.sh(&format!("CARGO=./cargo {}", said.offered("confirm"))).exits(0);
    test().exits(0);

    // What a user confirmed under 0.4.0 stays confirmed.
    let (kept, confirmed) = Regressions::of(&project.path(""), "commands").load().unwrap().remove(0);
    let mut confirmed = of_old_release(&confirmed, None);
    confirmed.artifact_mut().unwrap().acceptance.as_mut().unwrap().flags.clear();
    fs::write(kept, confirmed.encode()).unwrap();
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

/// A workspace whose root is no package. The build's is in `sim`, where `test` stands in for cargo as `../bin/cargo`.
fn workspace(test: &str) -> Project {
    let project = project();
    let moves =
        "mkdir sim other bin && mv Cargo.toml lib.rs tests sim && ln build sim && ln -s /bin/sh bin/cargo";
    project.sh(&format!("{moves} && sed -i '/^.workspace.$/d' sim/Cargo.toml")).exits(0);
    for (name, text) in [
        ("Cargo.toml", "workspace = { members = ['sim', 'other'], resolver = '3' }"),
        ("other/Cargo.toml", "package.name = 'other'\nlib.path = '../sim/lib.rs'"),
        ("sim/test", &format!("./build --include-ignored --nocapture --exact planted::{test}; exit")),
    ] {
        fs::write(project.path(name), text).unwrap();
    }
    project
}

const IN_MEMBER: &str = "cd sim && CARGO_MANIFEST_DIR=$PWD CARGO=$PWD/../cargo ../bin/cargo test";

#[test]
fn a_member_does_not_stand_for_the_root_of_its_workspace() {
    let project = workspace("kept_regressions_of_duplicate");
    let kept = project.sh(&format!("cd sim && seedbed keep ../{} --json", project.catch("").1)).exits(0);
    let kept = kept.last("kept")["path"].as_str().unwrap().to_owned();
    let trace = set_in(&kept, "fixed", "true");
    for (packages, is_same) in [(None, true), (Some(vec![]), false)] {
        let recipe = Recipe { packages, ..unnamed_profile(&trace) };
        fs::write(&kept, of_old_release(&trace, Some(recipe)).encode()).unwrap();
        project.sh(IN_MEMBER).exits(0);
        assert_eq!(project.sh("find . -name asked").stdout.is_empty(), is_same);
    }
}

#[test]
fn the_manifest_that_cargo_was_given_decides_which_packages_it_chose() {
    let project = workspace("red");
    // One that is left from before the package joined the workspace.
    fs::write(project.path("sim/Cargo.lock"), "").unwrap();
    for (flags, packages) in [
        ("", None),
        ("--manifest-path ../sim/Cargo.toml", None),
        ("--manifest-path ../Cargo.toml", Some(Vec::new())),
    ] {
        let said = project.sh(&format!("{IN_MEMBER} {flags}")).exits(RED);
        let file = project.path("sim").join(said.offered("keep").rsplit(' ').next().unwrap());
        assert_eq!(Trace::read(&file).unwrap().recipe.unwrap().packages, packages, "{flags}");
    }
}

#[test]
fn a_file_without_a_recipe_is_tried_as_the_root_compiles_it_if_its_package_alone_differs() {
    let project = project_of_two();
    let kept = keep(&project, &project.catch("").1);
    let trace = set_in(&kept, "fixed", "true");
    fs::write(&kept, Trace { flags: trace.flags.clone(), ..of_old_release(&trace, None) }.encode()).unwrap();
    let script = "#!/bin/sh\ncase \"$*\" in test*--package*) ./cargo \"$@\" | sed s/build/other-build/;; *) ./cargo \"$@\";; esac";
    fs::write(project.path("script"), script).unwrap();
    let other = "LC_ALL=C sed -E 's/(dependencies )[0-9a-f]{16}/\\10000000000000000/' build >script";
    project.sh(&format!("install script choosy && {other} && install script other-build")).exits(0);
    project.sh(&format!("CARGO=./choosy seedbed replay {kept} --adapt --shrunk")).exits(0);
    assert!(!fs::read_to_string(project.path("asked")).unwrap().contains("--package"));
}

#[test]
fn a_package_that_is_named_in_its_own_directory_is_compiled_there() {
    let project = workspace("red");
    for (flags, packages) in [("-p seedbed-cli", None), ("-p seedbed-cli -p other", Some(2))] {
        let said = project.sh(&format!("{IN_MEMBER} {flags} --no-default-features")).exits(RED);
        let file = project.path("sim").join(said.offered("keep").rsplit(' ').next().unwrap());
        assert_eq!(Trace::read(&file).unwrap().recipe.unwrap().packages.map(|it| it.len()), packages);
    }
}

/// Cargo's first resolver gives flags of features to the package in whose directory it was started, which no recipe has.
#[test]
fn equal_requests_outweigh_what_the_builds_saw_only_if_they_mean_the_same_in_any_directory() {
    let project = project_of_two();
    let kept = keep(&project, &project.catch("").1);
    let trace = set_in(&kept, "fixed", "true");
    let manifest = fs::read_to_string(project.path("Cargo.toml")).unwrap();
    let everywhere = Recipe { packages: Some(vec!["--workspace".into()]), ..strict() };
    let without_features = Recipe { features: Vec::new(), ..everywhere.clone() };
    for (edition, recipe, status) in [
        ("edition = '2018'", everywhere.clone(), 106),
        ("", everywhere.clone(), 106),
        ("edition = '2024'\nresolver = '1'", everywhere.clone(), 106),
        ("edition = '2018'\nresolver = '2'", everywhere.clone(), 0),
        ("edition = '2021'", everywhere, 0),
        ("edition = '2018'", without_features, 0),
        ("edition = '2018'", strict(), 0),
    ] {
        fs::write(project.path("Cargo.toml"), manifest.replace("edition = \"2024\"", edition)).unwrap();
        fs::write(&kept, with_other_features(&trace, Some(recipe.clone())).encode()).unwrap();
        let said = project.sh(&format!("CARGO=./cargo seedbed replay {kept} --adapt --shrunk"));
        assert_eq!(said.status, status, "{edition}, {recipe:?}: {said:?}");
    }
}

#[test]
fn a_scenario_is_found_in_the_program_beside_a_library_of_the_same_name() {
    let project = project();
    let file = project.catch("").1;
    let cargo = fs::read_to_string(project.path("cargo")).unwrap();
    let only_in_the_program = cargo.replace("\necho '", "\ncase $* in *--bin*) ;; *) exit ;; esac\necho '");
    fs::write(project.path("script"), only_in_the_program).unwrap();
    let program = r#"printf '\n[[bin]]\nname = "seedbed-cli"\npath = "main.rs"' >> Cargo.toml"#;
    project.sh(&format!("install script cargo && touch main.rs && {program}")).exits(0);
    project.sh(&format!("CARGO=./cargo seedbed replay {file} --adapt --test seedbed_cli")).exits(100);
}
