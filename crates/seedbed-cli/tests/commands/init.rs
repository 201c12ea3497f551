//! What `seedbed init` does to a project's build. `.ci/install-test` compiles and uses the result.

use std::fs;

use crate::fixture::Project;

/// The project's `build.rs` after `setup` and then `seedbed init`.
fn build_script_after(setup: &str) -> Option<String> {
    let project = Project::new();
    project.sh(&format!("{setup} && CARGO_NET_OFFLINE=true seedbed init")).exits(0).says("build");
    fs::read_to_string(project.path("build.rs")).ok()
}

/// A container's image is often built from the sources first, and given the tests afterwards.
#[test]
fn tests_that_arrive_after_a_first_compilation_are_linked_without_pie() {
    let project = Project::new();
    fs::write(project.path("build.rs"), include_str!("../../templates/build.rs")).unwrap();
    project.sh("cargo build").exits(0);
    project.sh("mkdir -p tests/scenarios && touch tests/scenarios/main.rs").exits(0);
    project.sh("cargo test --no-run --verbose").exits(0).says("link-arg=-no-pie");
}

#[test]
fn a_build_script_is_added_only_where_it_can_do_no_harm() {
    assert!(build_script_after("true").unwrap().contains("-no-pie"));
    assert_eq!(build_script_after("echo 'fn main() {}' > build.rs").unwrap(), "fn main() {}\n");
    for setting in ["build = false", "build = \"lib.rs\"", "autotests = false"] {
        assert_eq!(build_script_after(&format!("sed -i '1a {setting}' Cargo.toml")), None);
    }
}
