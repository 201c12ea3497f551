//! The features of every crate that goes into a test executable, and its profile, unless a command of seedbed's compiles it.
//!
//! The compiler is told only the features of its own crate. Cargo has just written those of the others into their
//! fingerprints, each of which names those of its dependencies. Those files are cargo's own affair, so whatever is not as
//! expected gives no answer at all, and a build without one confirms no fix by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::hash::Hasher;
use std::path::{Path, PathBuf};

use fnv::FnvHasher;
use serde_json::Value;

/// One thing that cargo has compiled or run.
struct Unit {
    /// What cargo appends to the names of its files.
    suffix: String,
    /// The file that holds its fingerprint's hash. The fingerprint is beside it.
    file: PathBuf,
}

/// The profile and a digest of the features, as `seedbed_format::CompilerFlags` spells them.
pub(crate) fn observe(arguments: &[String]) -> Option<[String; 2]> {
    // A library is compiled while its dependencies still are.
    if !arguments.iter().any(|it| it == "--test") {
        return None;
    }
    let values = |flag| arguments.windows(2).filter(move |pair| pair[0] == flag).map(|pair| pair[1].as_str());
    // With `--target`, macros and build scripts have a directory of their own.
    let searched = values("-L").filter_map(|it| it.strip_prefix("dependency="));
    let roots = BTreeSet::from_iter(searched.filter_map(|it| profile_directory(it.as_ref())));
    let units = BTreeMap::from_iter(roots.iter().flat_map(|root| units_in(root)));

    let libraries = values("--extern").filter_map(|it| it.split_once('='));
    let used = libraries.map(|(name, file)| Some((name, hash_of_library(file.as_ref(), &units)?)));
    let features = features_below(used.collect::<Option<_>>()?, &units, &mut BTreeMap::new())?;
    let profile = Some(name(roots.first()?)?).filter(|it| *it != "debug");
    Some([
        format!("profile {}", profile.unwrap_or("test")),
        format!("dependencies {:016x}", digest_of(&features)),
    ])
}

/// A line for each of these dependencies that has features, or uses a crate that has. It says which copy of a crate has them,
/// since a build script or a macro may use another. `digests` has those of the units that were seen before.
fn features_below(
    used: Vec<(&str, u64)>,
    units: &BTreeMap<u64, Unit>,
    digests: &mut BTreeMap<u64, Option<u64>>,
) -> Option<String> {
    let mut lines = BTreeSet::new();
    for (name, hash) in used {
        if !digests.contains_key(&hash) {
            let file = units.get(&hash)?.file.with_extension("json");
            let fingerprint: Value = serde_json::from_slice(&fs::read(file).ok()?).ok()?;
            let used = fingerprint["deps"].as_array()?.iter().map(|it| it[1].as_str().zip(it[3].as_u64()));
            let below = features_below(used.collect::<Option<_>>()?, units, digests)?;
            let all = fingerprint["features"].as_str()?.replace("[]", "") + &below;
            digests.insert(hash, (!all.is_empty()).then(|| digest_of(&all)));
        }
        lines.extend(digests[&hash].map(|digest| format!("{name} {digest}\n")));
    }
    Some(String::from_iter(lines))
}

fn digest_of(text: &str) -> u64 {
    let mut digest = FnvHasher::default();
    digest.write(text.as_bytes());
    digest.finish()
}

/// Libraries are in its `deps`, or from cargo 1.100 in `build/PACKAGE/SUFFIX/out`.
fn profile_directory(libraries: &Path) -> Option<&Path> {
    libraries.ancestors().nth(if libraries.ends_with("out") { 4 } else { 1 })
}

/// The finished units of a profile, by their fingerprints' hashes.
fn units_in(root: &Path) -> Vec<(u64, Unit)> {
    let mut units = Vec::new();
    let mut add = |suffix: &str, directory: &Path| {
        let fingerprints = entries(directory).filter(|it| it.extension().is_some_and(|it| it == "json"));
        units.extend(fingerprints.map(|it| it.with_extension("")).filter_map(|file| {
            let hash = u64::from_str_radix(&fs::read_to_string(&file).ok()?, 16).ok()?.swap_bytes();
            Some((hash, Unit { suffix: suffix.into(), file }))
        }));
    };
    for directory in entries(&root.join(".fingerprint")) {
        if let Some((_, suffix)) = name(&directory).and_then(|it| it.rsplit_once('-')) {
            add(suffix, &directory);
        }
    }
    for package in entries(&root.join("build")) {
        for directory in entries(&package) {
            if let Some(suffix) = name(&directory) {
                add(suffix, &directory.join("fingerprint"));
            }
        }
    }
    units
}

fn hash_of_library(library: &Path, units: &BTreeMap<u64, Unit>) -> Option<u64> {
    let stem = library.file_stem()?.to_str()?.strip_prefix("lib")?;
    // One that is also a shared library has no suffix, and so one place for all its builds.
    let (name, suffix) = stem.split_once('-').map_or((stem, None), |(name, suffix)| (name, Some(suffix)));
    let (file, root) = (format!("lib-{name}"), profile_directory(library.parent()?)?);
    // What `cargo check` made of it does have one.
    let is_checked = |unit: &Unit| root.join(format!("deps/lib{name}-{}.rmeta", unit.suffix)).exists();
    let mut found = units.iter().filter(|(_, unit)| {
        unit.file.starts_with(root)
            && unit.file.ends_with(&file)
            && suffix.map_or_else(|| !is_checked(unit), |it| it == unit.suffix)
    });
    found.next().filter(|_| found.next().is_none()).map(|(&hash, _)| hash)
}

fn entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn name(path: &Path) -> Option<&str> {
    path.file_name()?.to_str()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// A member `app`, whose test uses `node`, which uses `store` from outside the workspace. All are empty.
    fn project() -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        for (name, rest) in [
            ("app", "[dependencies]\nnode.path = '../node'\n[workspace]\n[profile.fuzz]\ninherits = 'test'"),
            (
                "node",
                "[lib]\ncrate-type = ['cdylib', 'rlib']\n[features]\nquiet = []\n\
                 [dependencies]\nrenamed = { package = 'my-store', path = '../my-store' }\n\
                 [build-dependencies]\ntables.path = '../tables'",
            ),
            ("my-store", "[features]\nfast = []"),
            ("tables", "[features]\nsmall = []"),
        ] {
            let package = root.path().join(name);
            fs::create_dir_all(package.join("src")).unwrap();
            fs::write(package.join("src/lib.rs"), "").unwrap();
            let manifest = format!("[package]\nname = '{name}'\nedition = '2024'\n{rest}");
            fs::write(package.join("Cargo.toml"), manifest).unwrap();
        }
        fs::write(root.path().join("node/build.rs"), "fn main() {}").unwrap();
        root
    }

    /// The compiler's arguments for the test.
    fn compile(root: &Path, flags: &str) -> Vec<String> {
        fs::write(root.join("app/src/lib.rs"), "").unwrap();
        let mut cargo = Command::new(env!("CARGO"));
        cargo.args(["test", "--offline", "--no-run", "--color=never", "-v"]).args(flags.split_whitespace());
        cargo.env("CARGO_TARGET_DIR", root.join("target")).current_dir(root.join("app"));
        let said = String::from_utf8(cargo.output().unwrap().stderr).unwrap();
        let line = said.lines().find(|it| it.contains(" --test ")).unwrap_or_else(|| panic!("{said}"));
        line.trim_end_matches('`').split(' ').map(String::from).collect()
    }

    #[test]
    fn builds_look_alike_only_if_every_crate_has_the_same_features() {
        let project = project();
        let root = project.path();
        let observed = |flags| observe(&compile(root, flags)).unwrap();
        let plain = observed("");
        assert_eq!(plain[0], "profile test");
        assert_eq!(observed("--workspace --no-default-features"), plain);
        assert_eq!(observed("--profile fuzz"), ["profile fuzz", &plain[1]]);

        let mut digests = BTreeSet::from([plain[1].clone()]);
        assert!(digests.insert(observed("--features node/quiet")[1].clone()));
        let manifest = fs::read_to_string(root.join("node/Cargo.toml")).unwrap();
        for (from, to) in [
            ("'../my-store'", "'../my-store', features = ['fast']"),
            ("'../tables'", "'../tables'\ntables.features = ['small']"),
            // Which copy of a crate has a feature counts too.
            (
                "'../tables'",
                "'../tables'\nrenamed = { package = 'my-store', path = '../my-store', features = ['fast'] }",
            ),
        ] {
            fs::write(root.join("node/Cargo.toml"), manifest.replace(from, to)).unwrap();
            assert!(digests.insert(observed("")[1].clone()), "{to}");
        }
        // What earlier builds have left behind does not count.
        fs::write(root.join("node/Cargo.toml"), manifest).unwrap();
        let mut check = Command::new(env!("CARGO"));
        check.args(["check", "--offline"]).env("CARGO_TARGET_DIR", root.join("target"));
        assert!(check.current_dir(root.join("app")).output().unwrap().status.success());
        let arguments = compile(root, "");
        assert_eq!(observe(&arguments), Some(plain));

        for (_, unit) in
            units_in(&root.join("target/debug")).iter().filter(|it| it.1.file.ends_with("lib-my_store"))
        {
            fs::remove_file(&unit.file).unwrap();
        }
        assert_eq!(observe(&arguments), None);
    }
}
