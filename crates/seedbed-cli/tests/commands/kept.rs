//! Kept regressions that no ordinary test would try.

use seedbed_format::Trace;
use seedbed_runner::Regressions;

use crate::fixture::{Project, Said};
use crate::trials::{failure, keep, set_in};

/// libtest's status when a test fails.
const RED: i32 = 101;

#[test]
fn a_kept_failure_whose_target_cargo_does_not_test_is_red_and_no_more_are_kept() {
    let project = Project::new();
    let file = project.catch("").1;
    let mut trace = Trace::read(&project.path(&file)).unwrap();
    trace.run.scenario = "its_own".into();
    Regressions::of(&project.path(""), "other").keep(&trace).unwrap();
    project.sh("mkdir tests && touch tests/other.rs").exits(0);
    project.test("env -u CARGO", "lucky").exits(0);
    project.sh(r#"printf '\n[[test]]\nname = "other"\ntest = false\n' >> Cargo.toml"#).exits(0);
    project.test("", "lucky").exits(RED).says("leaves out the target `other`");

    let manifest = "[package]\nname = 'seedbed-cli'\n[lib]\nname = 'commands'\npath = 'lib.rs'\ntest = false\n[workspace]";
    std::fs::write(project.path("Cargo.toml"), manifest).unwrap();
    project.sh(&format!("seedbed keep {file}")).exits(2).says("leaves out the target `commands`");
}

#[test]
fn the_kept_failures_of_an_ignored_test_are_tried() {
    let project = Project::new();
    project.sh(project.test("", "red").offered("keep")).exits(0);
    project.sh("./build --nocapture planted::kept_regressions_of_red").exits(RED).says("is back");
}

#[test]
fn an_executable_that_is_started_without_cargo_looks_in_its_own_package() {
    let project = Project::new();
    project.sh(project.test("", "red").offered("keep")).exits(0);
    // The current directory is not where it was compiled, so the file here is not its own.
    project.test("env -u CARGO_MANIFEST_DIR", "kept_regressions_of_red").exits(0);
}

#[test]
fn an_executable_that_cannot_find_its_package_is_red_unless_told_that_nothing_is_kept() {
    let project = Project::new();
    let test =
        |more: &str| project.test(&format!("CARGO_MANIFEST_DIR=gone {more}"), "kept_regressions_of_red");
    test("").exits(RED).says("SEEDBED_REGRESSIONS=none");
    test("SEEDBED_REGRESSIONS=no").exits(RED).says("its only value is `none`");
    test("SEEDBED_REGRESSIONS=none").exits(0);
    // The variable turns off nothing that can be found.
    project.sh(project.test("", "red").offered("keep")).exits(0);
    test("SEEDBED_REGRESSIONS=none").exits(RED).says("is back");
}

#[test]
fn a_kept_failure_of_another_target_is_red_unless_cargo_shows_that_it_is_tried() {
    let project = Project::new();
    let trace = Trace::read(&project.path(project.catch("").1)).unwrap();
    Regressions::of(&project.path(""), "other").keep(&trace).unwrap();
    project.test("CARGO=./missing", "lucky").exits(RED).says("only cargo can tell");

    let needy = r#"\n[features]\nsim = []\n[[test]]\nname = "other"\nrequired-features = ["sim"]\n"#;
    project.sh(&format!("mkdir tests && touch tests/other.rs && printf '{needy}' >> Cargo.toml")).exits(0);
    project
        .test(&format!("CARGO='{}'", env!("CARGO")), "lucky")
        .exits(RED)
        .says("leave out the target `other`");
}

#[test]
fn nothing_is_kept_for_a_target_whose_name_is_a_path() {
    let project = Project::new();
    let file = project.catch("").1;
    // The name has the length of the true one.
    project.sh("LC_ALL=C sed s/commands/..\\\\/stray/g build > liar && chmod +x liar").exits(0);
    project.sh(&format!("seedbed keep {file} --build ./liar")).exits(2).says("../stray");
    assert!(!project.path("stray").exists());
}

#[test]
fn the_file_of_attributes_that_macos_puts_beside_a_regression_is_none() {
    let project = Project::new();
    for folder in ["commands", "other", "."] {
        let folder = project.path("seedbed-regressions").join(folder);
        std::fs::create_dir_all(&folder).unwrap();
        std::fs::write(folder.join("._x.seedbed"), b"\0\x05\x16\x07\0\x02\0\0Mac OS X").unwrap();
    }
    let test = || project.test("", "kept_regressions_of_red");
    test().exits(0);
    // A failure counts under any name, and so does a damaged one under its own.
    project.sh(project.test("", "red").offered("keep")).exits(0);
    project.sh("cd seedbed-regressions/commands && mv red* ._red.seedbed").exits(0);
    test().exits(RED).says("is back");
    project.sh("cd seedbed-regressions/commands && mv ._x.seedbed x.seedbed && rm ._red*").exits(0);
    test().exits(RED).says("x.seedbed");
}

/// `run --suite` on a suite that passes.
fn suite(project: &Project) -> Said {
    std::fs::write(project.path("suite.toml"), "[[runs]]\nscenario = 'latecomers'\nseeds = 1").unwrap();
    project.run("--suite suite.toml")
}

#[test]
fn a_suite_is_not_green_with_a_regression_that_no_target_tries() {
    let project = Project::new();
    let mut trace = Trace::read(&project.path(project.catch("").1)).unwrap();
    let file = Regressions::of(&project.path(""), "former").keep(&trace).unwrap();
    suite(&project).exits(106).says("there is no test target `former`");

    // The target is there, but the scenario has moved out of it.
    project.sh("mkdir tests && touch tests/former.rs").exits(0);
    suite(&project).exits(106).says("the test target `former` has no scenario `duplicate`");

    std::fs::rename(&file, project.path("seedbed-regressions/loose.seedbed")).unwrap();
    suite(&project).exits(106).says("in no test target's directory");

    project.sh("rm -r seedbed-regressions").exits(0);
    trace.run.scenario = "its_own".into();
    Regressions::of(&project.path(""), "former").keep(&trace).unwrap();
    suite(&project).exits(0);
}

#[test]
fn a_suite_is_not_green_with_a_regression_whose_own_kind_of_build_it_cannot_try() {
    let project = Project::new();
    let kept = keep(&project, &failure(&project, "counts --set bugs=copy"));
    let mut trace = set_in(&kept, "bugs", "");
    suite(&project).exits(0).says("PASS the kept regression");

    trace.flags = ["cfg unusual".to_owned()].into_iter().collect();
    trace.recipe.get_or_insert_default().profile = Some("test".into());
    std::fs::write(&kept, trace.encode()).unwrap();
    assert_eq!(
        suite(&project).exits(106).says("cannot be compiled here").last("regression")["outcome"],
        "stale"
    );
}
