//! The compiler's flags that decide what the code means, wherever cargo got them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::{env, fs};

use toml::de::{DeTable, DeValue};

/// The compiler's arguments, since this process is the compiler's. Cargo puts a long list in a file.
pub(crate) fn arguments() -> Vec<String> {
    let expanded = |argument: String| match argument.strip_prefix('@') {
        Some(file) => fs::read_to_string(file).unwrap_or_default().lines().map(String::from).collect(),
        None => vec![argument],
    };
    env::args_os().map(|it| it.to_string_lossy().into_owned()).flat_map(expanded).collect()
}

/// Each `--cfg`, the processor's features, and whether assertions and overflows are checked, in one spelling.
pub(crate) fn meaningful(arguments: &[String]) -> BTreeSet<String> {
    let (mut flags, mut options, mut arguments) = (BTreeSet::new(), BTreeMap::new(), arguments.iter());
    while let Some(argument) = arguments.next() {
        let mut value = |flag| match argument.strip_prefix(flag)? {
            "" => arguments.next().map(String::as_str),
            rest => Some(rest.trim_start_matches('=')),
        };
        if let Some(condition) = value("--cfg") {
            flags.insert(format!("--cfg {condition}"));
        } else if let Some(option) = value("-C").or_else(|| value("--codegen")) {
            let (name, value) = option.split_once('=').unwrap_or((option, "on"));
            let name = name.replace('_', "-");
            flags.extend(name.starts_with("target-").then(|| format!("-C {name}={value}")));
            options.insert(name, value);
        } else if argument == "-O" {
            options.insert("opt-level".into(), "3");
        }
    }
    // Each follows the one before it, unless it is given.
    let mut is_on = options.get("opt-level").is_none_or(|&level| level == "0");
    for name in ["debug-assertions", "overflow-checks"] {
        is_on = options.get(name).map_or(is_on, |value| ["y", "yes", "on", "true"].contains(value));
        flags.insert(format!("-C {name}={}", if is_on { "on" } else { "off" }));
    }
    flags
}

/// If one of seedbed's commands is compiling with its own profile: that, and the packages in which it lets threads be
/// preempted anywhere.
pub(crate) fn of_command() -> Option<Vec<String>> {
    env::var_os("SEEDBED_OPTIMISED")?;
    let packages = env::var("SEEDBED_PREEMPT_IN").unwrap_or_default();
    let packages = packages.split_whitespace().map(|name| format!("preempt-in {name}"));
    Some(packages.chain(["--profile=seedbed-run".into()]).collect())
}

/// The assertions that the workspace or cargo's configuration sets for single packages. Only their own compilers are told.
pub(crate) fn of_packages(package: &Path) -> BTreeSet<String> {
    let (mut flags, mut is_past_workspace) = (BTreeSet::new(), false);
    for folder in package.ancestors() {
        for name in &["Cargo.toml", ".cargo/config.toml", ".cargo/config"][usize::from(is_past_workspace)..] {
            let text = fs::read_to_string(folder.join(name)).unwrap_or_default();
            let Ok(file) = DeTable::parse(&text).map(|it| it.into_inner()) else { continue };
            is_past_workspace |= file.contains_key("workspace");
            add_settings(&[], &file, &mut flags);
        }
    }
    flags
}

fn add_settings(outer: &[&str], table: &DeTable<'_>, flags: &mut BTreeSet<String>) {
    for (key, value) in table {
        let keys = [outer, &[key.get_ref().as_ref()]].concat();
        match (&keys[..], value.get_ref()) {
            (
                ["profile", _, "package", _, "debug-assertions" | "overflow-checks"],
                DeValue::Boolean(is_on),
            ) => {
                flags.insert(format!("{} = {is_on}", keys.join(".")));
            }
            (_, DeValue::Table(inner)) => add_settings(&keys, inner, flags),
            _ => {}
        }
    }
}

#[test]
fn a_packages_own_assertions_count_and_its_speed_does_not() {
    let root = tempfile::tempdir().unwrap();
    let manifest = "[workspace]\n[profile.dev.package.node]\noverflow-checks = false\nopt-level = 2";
    fs::write(root.path().join("Cargo.toml"), manifest).unwrap();
    assert_eq!(
        Vec::from_iter(of_packages(&root.path().join("tests"))),
        ["profile.dev.package.node.overflow-checks = false"]
    );
}

#[test]
fn flags_differ_only_if_the_code_may_mean_something_else() {
    let kinds: [&[&str]; _] = [
        &["", "-C opt-level=3 -C debug-assertions=on --check-cfg cfg(a) -Clto -C metadata=12"],
        &["-O", "-Copt-level=s", "-C debug_assertions=no"],
        &["-O -C overflow-checks", "--codegen=debug-assertions=off -Coverflow-checks=n -Coverflow-checks=y"],
        &["-C overflow-checks=off"],
        &["--cfg a --cfg b", "--cfg=b --cfg a"],
        &["-C target-feature=+avx2"],
    ];
    let flags = |line: &&str| meaningful(&Vec::from_iter(line.split(' ').map(String::from)));
    let kinds = kinds.map(|lines| BTreeSet::from_iter(lines.iter().map(flags)));
    assert!(
        kinds.iter().all(|it| it.len() == 1) && BTreeSet::from_iter(&kinds).len() == kinds.len(),
        "{kinds:?}"
    );
}
