//! An optimised build checks what `cargo test` checks.

use std::fs;

use crate::fixture::Project;

/// Prints what its crate was compiled with, as `NAME: assertions overflow`.
const PROBE: &str = r#"
pub fn probe() {
    let overflow = std::panic::catch_unwind(|| std::hint::black_box(0u8) - 1).is_err();
    println!("{}: {} {overflow}", env!("CARGO_PKG_NAME"), cfg!(debug_assertions));
}
"#;

/// What `cargo test` and `seedbed build` each compile a project and its dependency with.
fn compiled_with(profiles: &str, config: &str, variables: &str) -> [String; 2] {
    let project = Project::new();
    let manifest = |name| format!("[package]\nname = '{name}'\nedition = '2024'\n[lib]\npath = 'lib.rs'\n");
    for (name, text) in [
        ("Cargo.toml", manifest("node") + "[workspace]\n[dependencies]\ncodec.path = 'codec'\n" + profiles),
        ("lib.rs", format!("{PROBE}#[test] fn both() {{ probe(); codec::probe() }}")),
        ("codec/Cargo.toml", manifest("codec")),
        ("codec/lib.rs", PROBE.into()),
        (".cargo/config.toml", config.into()),
    ] {
        fs::create_dir_all(project.path(name).parent().unwrap()).unwrap();
        fs::write(project.path(name), text).unwrap();
    }
    project.sh(&format!("{variables} seedbed build")).says("[optimized + debuginfo]").says("found no");
    let optimised = "$(find target/seedbed-run -name 'node-*' -type f -executable) --nocapture";
    [&format!("{variables} cargo test --lib -- --nocapture"), optimised].map(|line| {
        let said = project.sh(&format!("{line} --quiet")).exits(0);
        Vec::from_iter(said.stdout.lines().filter(|line| line.ends_with("true") || line.ends_with("false")))
            .join(", ")
    })
}

#[test]
fn assertions_and_overflow_checks_are_on_whatever_the_release_profile_says() {
    let release = "[profile.release]\noverflow-checks = false\npanic = 'abort'\nstrip = true";
    assert_eq!(compiled_with(release, "", ""), ["node: true true, codec: true true"; 2]);
}

#[test]
fn they_follow_the_test_profile_for_each_package_wherever_it_is_set() {
    let one_package = "[profile.dev.package.codec]\noverflow-checks = false\nopt-level = 0";
    let expected = ["node: true true, codec: true false"; 2];
    assert_eq!(compiled_with(one_package, "", ""), expected);
    assert_eq!(compiled_with("", one_package, ""), expected);

    let only_codec = "[profile.test.package.codec]\ndebug-assertions = true";
    let variable = "CARGO_PROFILE_TEST_DEBUG_ASSERTIONS=false";
    assert_eq!(compiled_with(only_codec, "", variable), ["node: false true, codec: true true"; 2]);
}
