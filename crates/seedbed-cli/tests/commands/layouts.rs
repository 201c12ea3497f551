//! Real cargo, with each layout of its build directory and each kind of target.
//!
//! Compiling seedbed again would take minutes. So the projects' tests are tiny, and a linker that only makes a link turns
//! each whose name ends in `scenarios` into this executable, wherever cargo puts it.

use std::fs;

use seedbed_format::Trace;
use seedbed_runner::Regressions;

use crate::fixture::Project;

const RED: i32 = 101;

/// The variables that choose the layout before cargo 1.100, the one since, and a build directory apart from `target/`.
const LAYOUTS: [&str; 3] = [
    "",
    "RUSTC_BOOTSTRAP=1 CARGO_UNSTABLE_BUILD_DIR_NEW_LAYOUT=true",
    "RUSTC_BOOTSTRAP=1 CARGO_UNSTABLE_BUILD_DIR_NEW_LAYOUT=true CARGO_BUILD_BUILD_DIR=apart",
];

const LINKER: &str = r#"#!/bin/sh
case $CARGO_CRATE_NAME in *scenarios) ;; *) exec cc "$@" ;; esac
while [ "$1" != -o ]; do shift; done
ln -f "$CARGO_MANIFEST_DIR/build" "$2"
"#;

fn project(files: &[(&str, &str)]) -> Project {
    let project = Project::new();
    let config = "target.'cfg(unix)'.linker = './linker'";
    for (name, text) in [("linker", LINKER), (".cargo/config.toml", config)].iter().chain(files) {
        fs::create_dir_all(project.path(name).parent().unwrap()).unwrap();
        fs::write(project.path(name), text).unwrap();
    }
    project.sh("chmod +x linker && rm CACHEDIR.TAG && mkdir target").exits(0);
    project
}

#[test]
fn a_kept_failure_whose_target_has_lost_its_last_scenario_is_red() {
    for layout in LAYOUTS {
        let project = project(&[("tests/scenarios.rs", ""), ("tests/other.rs", "")]);
        let mut trace = Trace::read(&project.path(project.catch("").1)).unwrap();
        trace.run.scenario = "its_own".into();
        Regressions::of(&project.path(""), "other").keep(&trace).unwrap();
        let test = |targets| {
            project.sh(&format!("{layout} cargo test {targets} -- --nocapture --exact planted::lucky"))
        };
        test("").exits(RED).says("the test target `other` has no scenario");
        test("--test scenarios").exits(0);
        project.sh("mv tests/other.rs tests/more_scenarios.rs && cd seedbed-regressions && mv other more_scenarios").exits(0);
        test("").exits(0);
    }
}

#[test]
#[ignore = "the next test runs it, as the one that `keep` writes"]
fn guard() {
    seedbed::assert_regressions_have_scenarios();
}

#[test]
fn keeping_adds_a_test_that_is_red_once_no_scenario_is_left() {
    let stub = [
        ("stub/Cargo.toml", "package.name = 'seedbed'"),
        ("stub/src/lib.rs", "pub fn assert_regressions_have_scenarios() {}"),
    ];
    let project = project(&[&stub[..], &[("tests/scenarios.rs", ""), ("tests/commands.rs", "")]].concat());
    let (keep, written) =
        (format!("seedbed keep {}", project.catch("").1), project.path("tests/kept_regressions.rs"));
    project.sh(&keep).exits(0).says("Make `seedbed` a plain dev-dependency");
    assert!(!written.exists());
    project.sh("cargo add --offline --dev --path stub").exits(0);
    project.sh(&keep).exits(0).says("tests/kept_regressions.rs too");
    assert!(written.exists());

    // Only the target `scenarios` is linked to this executable, so `commands`, which the file is kept for, has no scenario.
    let test = || project.sh("cargo test -- --nocapture --include-ignored --exact layouts::guard");
    test().exits(RED).says("the test target `commands` has no scenario");
    project.sh("rm tests/commands.rs").exits(0);
    test().exits(RED).says("there is no test target `commands`");
    project.sh("cd seedbed-regressions && mv commands scenarios").exits(0);
    test().exits(0);
}

#[test]
fn a_kept_failure_is_tried_on_the_target_that_it_is_kept_for() {
    let project = project(&[
        ("tests/scenarios.rs", "compile_error!(\"another target\");"),
        ("tests/more-scenarios.rs", ""),
    ]);
    let trace = Trace::read(&project.path(project.catch("").1)).unwrap();
    let kept = Regressions::of(&project.path(""), "more_scenarios").keep(&trace).unwrap();
    project.sh(&format!("seedbed keep --confirm {}", kept.display())).exits(100);
}

#[test]
fn a_failure_knows_its_profile_and_goes_to_the_target_directory() {
    for layout in LAYOUTS {
        let project = project(&[("tests/scenarios.rs", "")]);
        project.sh(r"printf '[profile.fuzz]\ninherits = \042test\042' >> Cargo.toml").exits(0);
        let test = "cargo test --profile fuzz -- --include-ignored --nocapture --exact planted::red";
        let said = project.sh(&format!("{layout} {test}")).exits(RED);
        assert!(said.offered("rerun").contains("--profile=fuzz"), "{said:?}");
        assert!(project.path("target/seedbed/builds").exists(), "{said:?}");
        // The build says that its target is `commands`.
        project.sh(&format!("{layout} {} --adapt --test scenarios", said.offered("replay"))).exits(100);
    }
}

#[test]
fn a_build_takes_in_the_shared_library_of_a_build_script() {
    // This executable names the library only here.
    let script = r#"fn main() {
        let out = std::env::var("OUT_DIR").unwrap();
        std::fs::write(format!("{out}/libscripted.so"), "code").unwrap();
        println!("cargo:rustc-link-search=native={out}");
    }"#;
    // Cargo 1.95 does not tell a test of libraries that are apart from `target/`.
    for (command, layouts) in
        [("seedbed build", &LAYOUTS[..]), ("cargo test -- --exact planted::lucky", &LAYOUTS[..2])]
    {
        for layout in layouts {
            let project = project(&[("tests/scenarios.rs", ""), ("build.rs", script)]);
            project.sh(&format!("{layout} {command}")).exits(0);
            project.sh("find . -path '*.libraries/libscripted.so' | grep -q .").exits(0);
        }
    }
}

#[test]
fn an_example_or_a_benchmark_that_cargo_tests_can_hold_the_scenarios() {
    for (kind, file) in [("example", "examples/scenarios.rs"), ("bench", "benches/scenarios.rs")] {
        let project = project(&[(file, "fn main() {}")]);
        project
            .sh(&format!(r"printf '[[{kind}]]\nname = \042scenarios\042\ntest = true' >> Cargo.toml"))
            .exits(0);
        project.sh("seedbed list --test scenarios | grep -q duplicate").exits(0);
    }
}

#[test]
fn a_package_may_depend_on_its_own_older_release() {
    let old = "[package]\nname = 'seedbed-cli'\nversion = '0.1.0'\n[lib]\npath = 'lib.rs'";
    let project = project(&[("tests/scenarios.rs", ""), ("old/Cargo.toml", old), ("old/lib.rs", "")]);
    let manifest = fs::read_to_string(project.path("Cargo.toml")).unwrap()
        + "exclude = ['old']\n[dev-dependencies]\nold = { package = 'seedbed-cli', path = 'old' }\n";
    fs::write(project.path("Cargo.toml"), &manifest).unwrap();
    project.sh("seedbed run lucky --seed 0").exits(0);
    fs::write(project.path("Cargo.toml"), manifest + "[package.metadata.seedbed]\npreempt-in = ['absent']")
        .unwrap();
    let said = project.sh("seedbed build").says("no package `absent`");
    assert!(!said.stderr.contains("ambiguous"), "{said:?}");
}
