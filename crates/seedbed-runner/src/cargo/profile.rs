//! The cargo profile of an optimised build.
//!
//! It inherits from the project's `test` profile, so cargo itself gives every package the debug
//! assertions and overflow checks that it has under `cargo test`, wherever those were set. Only the
//! settings that decide speed and debug information are replaced, and the assertions of one library.

use std::collections::BTreeMap;

use toml::{Table, Value};

/// The profile's name, which is also that of its directory in `target/`.
const NAME: &str = "seedbed-run";

// Fat LTO with one codegen unit gains 0 to 7%. It is off because a build then takes 40 s, and inlined functions are not
// shared, so turn it on only for timed runs. See `journal/reference-node-speed.md`.
/// The settings that are taken from the project's `release` profile.
const SPEED: [&str; 3] = ["opt-level", "lto", "codegen-units"];

/// The library with which the simulator hashes every payload. Its assertions make that about four times slower.
const PAYLOAD_HASHER: &str = "twox-hash";

// Switching assertions off in the test profile gains a few percent of a storm. They stay on because a bug that `cargo
// test` finds would otherwise pass here, so switch off only those of a library that you trust. See
// `journal/build-profile.md` and `journal/cost-of-a-storm.md`.
/// Cargo's flags that define the profile and choose it, given the workspace's manifest and the environment. Its name
/// ends with `suffix`.
pub(super) fn flags(
    suffix: &str,
    manifest: &Table,
    variable: impl Fn(&str) -> Option<String>,
) -> Vec<String> {
    let profile = |name| manifest.get("profile")?.get(name);

    let mut base: BTreeMap<&str, Value> = BTreeMap::from([
        ("inherits", "test".into()),
        ("opt-level", 3.into()),
        ("codegen-units", 16.into()),
        ("incremental", false.into()),
        // A `no-escape` failure finds its line in the executable's own line tables.
        ("debug", "line-tables-only".into()),
        ("split-debuginfo", "off".into()),
        ("strip", false.into()),
    ]);
    base.extend(profile("release").into_iter().flat_map(speed_settings));
    for key in SPEED.into_iter().chain(["debug"]) {
        if let Some(text) =
            variable(&format!("CARGO_PROFILE_RELEASE_{}", key.to_uppercase().replace('-', "_")))
        {
            base.insert(key, text.parse().unwrap_or(Value::String(text)));
        }
    }

    // A setting for one package outranks the base, so the inherited ones must be replaced one by one.
    let mut by_package = BTreeMap::new();
    for (package, inherited) in packages(profile("dev")).chain(packages(profile("test"))) {
        let replaced = base.iter().filter(|(key, _)| inherited.get(key).is_some());
        by_package.extend(replaced.map(|(key, value)| ((package.as_str(), *key), value.clone())));
    }
    for (package, release) in packages(profile("release")) {
        by_package.extend(speed_settings(release).map(|(key, value)| ((package.as_str(), key), value)));
    }
    by_package
        .extend(["debug-assertions", "overflow-checks"].map(|key| ((PAYLOAD_HASHER, key), false.into())));

    let base = base.iter().map(|(key, value)| format!("{key}={value}"));
    let by_package =
        by_package.iter().map(|((package, key), value)| format!("package.{package:?}.{key}={value}"));
    let settings = base.chain(by_package).map(|setting| format!("--config=profile.{NAME}{suffix}.{setting}"));
    settings.chain([format!("--profile={NAME}{suffix}")]).collect()
}

fn speed_settings(table: &Value) -> impl Iterator<Item = (&'static str, Value)> {
    SPEED.into_iter().filter_map(|key| Some((key, table.get(key)?.clone())))
}

/// The packages for which a profile has settings of their own, with those settings.
fn packages(profile: Option<&Value>) -> impl Iterator<Item = (&String, &Value)> {
    profile.and_then(|profile| profile.get("package")?.as_table()).into_iter().flatten()
}

#[test]
fn speed_comes_from_the_release_profile_and_nothing_else_does() {
    let manifest = r#"
        [profile.release]
        lto = "thin"
        strip = true
        overflow-checks = false
        package.curve = { codegen-units = 1, debug-assertions = false }
        [profile.dev.package."*"]
        opt-level = 1
        overflow-checks = false
    "#;
    let variable = |name: &str| (name == "CARGO_PROFILE_RELEASE_DEBUG").then(|| "full".into());
    let flags = flags("", &manifest.parse().unwrap(), variable)
        .join(" ")
        .replace("--config=profile.seedbed-run.", "");
    assert_eq!(
        Vec::from_iter(flags.split(' ')),
        [
            "codegen-units=16",
            r#"debug="full""#,
            "incremental=false",
            r#"inherits="test""#,
            r#"lto="thin""#,
            "opt-level=3",
            r#"split-debuginfo="off""#,
            "strip=false",
            r#"package."*".opt-level=3"#,
            r#"package."curve".codegen-units=1"#,
            r#"package."twox-hash".debug-assertions=false"#,
            r#"package."twox-hash".overflow-checks=false"#,
            "--profile=seedbed-run",
        ]
    );
}
