//! `seedbed init`.
//!
//! A build and the command that drives it must speak one protocol, so the new dependencies point at
//! the very source that this command was installed from. Both are added here, because cargo takes two
//! spellings of one git source for different crates, and a node of one is no `Node` to the other.

mod undo;

use std::ffi::OsString;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::{env, fs};

use anyhow::Context;
use seedbed_format::{Replacement, write_whole};
use seedbed_report::say;
use seedbed_runner::{Package, Target};
use toml_edit::{ArrayOfTables, DocumentMut, InlineTable, Item, Table, Value};

use crate::exit::BadInput;
use undo::all_or_nothing;

const MAIN: &str = "tests/scenarios/main.rs";

/// The test target that stands in for the scenarios elsewhere.
const LEFT_OUT: (&str, &str) = ("scenarios_left_out", "tests/scenarios_left_out.rs");

const FILES: &[(&str, &str)] = &[
    (LEFT_OUT.1, include_str!("../templates/left_out.rs")),
    (MAIN, include_str!("../templates/main.rs")),
    ("tests/scenarios/node.rs", include_str!("../templates/node.rs")),
    ("suites/smoke.toml", include_str!("../templates/smoke.toml")),
];

const DISCV5_FILES: &[(&str, &str)] = &[
    (LEFT_OUT.1, include_str!("../templates/left_out.rs")),
    (MAIN, include_str!("../templates/discv5.rs")),
    ("suites/smoke.toml", include_str!("../templates/discv5.toml")),
];

/// The releases for which that sample is written.
const DISCV5_CRATES: [(&str, &str); 2] = [("discv5", "0.12"), ("enr", "0.14")];

const TARGET: &str = "scenarios";

/// Cargo would refuse two test targets of one name.
const RIVAL: &str = "tests/scenarios.rs";

const OWN_SCRIPT: &str = "\
note: how this package is built was left alone. For runs to repeat in a container that keeps addresses random,
have its build script print `cargo:rustc-link-arg-tests=-no-pie`.";

const NEXT: &str = "
Next:
  cargo test                       Runs the test over 200 seeds
  seedbed sweep suites/smoke.toml  Runs 1,000 on a local cluster
A comment in tests/scenarios/node.rs says how to plant a race for them to catch.";

const DISCV5_NEXT: &str = "
Next, put your settings in tests/scenarios/main.rs, and:
  seedbed run network --seeds 0..8  Runs eight networks, and shrinks what fails";

/// Add a small working node, a test and a suite to a cargo project
#[derive(clap::Args)]
#[command(after_help = "Example:\n  cargo new --lib gossip && cd gossip && seedbed init && cargo test")]
pub struct Args {
    /// The package to add them to, in a workspace with several
    #[arg(long, short, value_name = "NAME")]
    package: Option<String>,
    /// Depend on seedbed from this git repository [default: where this command came from]
    #[arg(long, value_name = "URL", conflicts_with = "path")]
    git: Option<String>,
    /// Depend on seedbed from this checkout
    #[arg(long, value_name = "DIR")]
    path: Option<PathBuf>,
    /// Test the `discv5` crate with your settings, in place of the small node
    #[arg(long)]
    discv5: bool,
}

impl Args {
    pub fn execute(self) -> anyhow::Result<ExitCode> {
        let package = Package::find(self.package.as_deref())?;
        let (files, next) = if self.discv5 { (DISCV5_FILES, DISCV5_NEXT) } else { (FILES, NEXT) };
        if let Some((obstacle, remedy)) = obstacle(&package, files) {
            return Err(BadInput(format!("{obstacle}, so nothing was changed; {remedy}")).into());
        }
        let source = match (self.git, self.path) {
            (Some(url), _) => Source::Git { url, commit: None },
            (_, Some(path)) => Source::Checkout(path),
            _ => Source::of_this_command(),
        };
        let second = if self.discv5 { "seedbed-sigp" } else { "seedbed-node" };
        let mut seedbed = source.arguments("seedbed")?;
        seedbed.extend((!self.discv5).then(|| "--no-default-features".into()));
        let ours = [("seedbed", seedbed, true), (second, source.arguments(second)?, self.discv5)];
        let manifests = [package.manifest_path.clone(), package.workspace_root.join("Cargo.toml")];
        let texts = [fs::read_to_string(&manifests[0])?, fs::read_to_string(&manifests[1])?];
        let (manifest, others) = (texts[0].parse()?, if self.discv5 { &DISCV5_CRATES[..] } else { &[] });
        let created = files.iter().map(|(name, _)| *name).chain(["build.rs"]);
        let mut touched = Vec::from_iter(created.map(|name| package.directory().join(name)));
        touched.extend(manifests.iter().cloned().chain([package.workspace_root.join("Cargo.lock")]));
        all_or_nothing(&touched, || {
            add_dependencies(&package, &manifest, ours, others)?;
            declare_target(&manifests[0])?;
            optimise_tests(&manifests[1])?;
            for (path, before) in manifests.iter().zip(texts) {
                if before.contains("\r\n") {
                    rewrite(path, &fs::read_to_string(path)?.replace("\r\n", "\n").replace('\n', "\r\n"))?;
                }
            }
            files.iter().try_for_each(|(name, template)| create(&package, name, template))?;
            link_without_pie(&package)
        })?;
        say(next);
        Ok(ExitCode::SUCCESS)
    }
}

/// What keeps the sample from working in this package, and what to do about it.
fn obstacle(package: &Package, files: &[(&str, &str)]) -> Option<(String, &'static str)> {
    let mut names = files.iter().map(|(name, _)| *name).chain([RIVAL]);
    if let Some(taken) = names.find(|name| package.directory().join(name).exists()) {
        return Some((format!("{taken} exists already"), "move it to start afresh"));
    }
    if package.has_test(TARGET) {
        return Some((format!("a test target is called `{TARGET}` already"), "rename it"));
    }
    if package.edition == "2015" {
        let obstacle = "the sample needs the edition of 2018 or a later one";
        return Some((obstacle.into(), "set `edition` in Cargo.toml"));
    }
    let renamed = ["seedbed", "seedbed-node", "serde"].into_iter().find(|name| package.renames(name))?;
    Some((
        format!("the sample needs {renamed} under its own name"),
        "undo its renaming, or use a new package",
    ))
}

/// Names the sample in a manifest that keeps cargo from looking for tests.
fn declare_target(path: &Path) -> anyhow::Result<()> {
    let mut manifest: DocumentMut = fs::read_to_string(path)?.parse()?;
    if manifest["package"].get("autotests").and_then(Item::as_bool) != Some(false) {
        return Ok(());
    }
    for (name, file) in [(TARGET, MAIN), LEFT_OUT] {
        let target = Table::from_iter([("name", name), ("path", file)]);
        match manifest["test"].or_insert(ArrayOfTables::new().into()) {
            Item::ArrayOfTables(targets) => targets.push(target),
            inline => inline.as_array_mut().context("`test` is not a list")?.push(target.into_inline_table()),
        }
    }
    rewrite(path, &manifest.to_string())?;
    say(&format!("Added the test targets `{TARGET}` and `{}`, since `autotests` is off", LEFT_OUT.0));
    Ok(())
}

fn rewrite(path: &Path, text: &str) -> anyhow::Result<()> {
    let replaced = Replacement::of(path, text.as_bytes()).and_then(Replacement::put_in_place);
    replaced.with_context(|| format!("cannot write {}", path.display()))
}

fn create(package: &Package, name: &str, template: &str) -> anyhow::Result<()> {
    let text = template.replace("PACKAGE", &package.name);
    write_whole(&package.directory().join(name), 0o666, |file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot write {name}"))?;
    say(&format!("Created {name}"));
    Ok(())
}

/// Only a build script can give a link argument to tests alone. Flags in cargo's configuration would reach
/// production binaries too, and `RUSTFLAGS` would replace them.
fn link_without_pie(package: &Package) -> anyhow::Result<()> {
    let manifest: DocumentMut = fs::read_to_string(&package.manifest_path)?.parse()?;
    let has_script =
        manifest["package"].get("build").is_some() || package.directory().join("build.rs").exists();
    if has_script {
        say(OWN_SCRIPT);
        return Ok(());
    }
    create(package, "build.rs", include_str!("../templates/build.rs"))
}

fn optimise_tests(path: &Path) -> anyhow::Result<()> {
    let edit = || {
        let mut manifest: DocumentMut = fs::read_to_string(path)?.parse()?;
        let changes = set_test_profile(&mut manifest);
        if !changes.is_empty() {
            rewrite(path, &manifest.to_string())?;
        }
        changes.into_iter().for_each(say);
        anyhow::Ok(())
    };
    edit().with_context(|| format!("cannot set a test profile in {}", path.display()))
}

/// Makes the settings that the manifest does not choose itself, and describes them.
fn set_test_profile(manifest: &mut DocumentMut) -> Vec<&'static str> {
    let mut changes = Vec::new();
    let mut settings = Target::settings_for_sharing();
    settings.retain(|(name, ..)| *name == "*" || !chooses(manifest, &["package", name]));
    // Whoever has chosen a setting for all has chosen it for the dependencies too.
    settings.retain(|(name, key, _)| {
        *name != "*" || !chooses(manifest, &[key]) && !chooses(manifest, &["package", name, key])
    });
    let chooses_level = chooses(manifest, &["opt-level"]);
    settings.retain(|(_, key, _)| !chooses_level || *key != "opt-level");
    // The cheapest level at which simulations are fast. Optimising only dependencies would miss the node, and the
    // simulator's generic code.
    if !chooses_level {
        set(manifest, &["profile", "test"], "opt-level", 1);
        changes
            .push("Set `opt-level = 1` in [profile.test], which keeps debug assertions and speeds runs up");
    }
    for of_package in settings.chunk_by(|one, next| one.0 == next.0) {
        let values =
            of_package.iter().map(|(_, key, text)| (*key, text.parse::<Value>().expect("it is TOML")));
        match of_package[0].0 {
            "*" => values.for_each(|(key, it)| set(manifest, &["profile", "test", "package", "*"], key, it)),
            name => set(manifest, &["profile", "test", "package"], name, InlineTable::from_iter(values)),
        }
    }
    if !settings.is_empty() {
        changes.push(
            "Set [profile.test.package], so that tests and seedbed's commands compile dependencies once",
        );
    }
    changes
}

/// Whether the test profile has this setting, or inherits it.
fn chooses(manifest: &DocumentMut, setting: &[&str]) -> bool {
    ["dev", "test"].into_iter().any(|profile| {
        ["profile", profile]
            .iter()
            .chain(setting)
            .try_fold(manifest.as_item(), |item, key| item.get(key))
            .is_some()
    })
}

/// Adds the tables that are missing, each in the style of its parent.
fn set(manifest: &mut DocumentMut, tables: &[&str], key: &str, value: impl Into<Value>) {
    let table = tables.iter().fold(manifest.as_item_mut(), |parent, name| {
        let mut implicit = Table::new();
        implicit.set_implicit(true);
        let empty = if parent.is_table() { implicit.into() } else { InlineTable::new().into() };
        parent[name].or_insert(empty)
    });
    table[key] = toml_edit::value(value);
}

/// Adds what the sample needs, and leaves the sources that the package has chosen.
fn add_dependencies(
    package: &Package,
    manifest: &DocumentMut,
    ours: [(&str, Vec<OsString>, bool); 2],
    others: &[(&str, &str)],
) -> anyhow::Result<()> {
    let platform = format!("cfg({})", Package::PLATFORM);
    let listed = |name| {
        let [ordinary, for_tests] =
            ["dependencies", "dev-dependencies"].map(|it| manifest.get(it)?.get(name));
        let here = || manifest.get("target")?.get(&platform)?.get("dev-dependencies")?.get(name);
        [ordinary, for_tests.or_else(here)]
    };
    for &(name, version) in others {
        if listed(name).iter().all(Option::is_none) {
            add_dependency(package, &[format!("{name}@{version}").into(), "--dev".into()])?;
            say(&format!("Added {name} for tests"));
        }
    }
    let serde = vec!["serde".into(), "--features=derive".into()];
    for (name, mut arguments, is_for_tests) in ours.into_iter().chain([("serde", serde, false)]) {
        let [ordinary, for_tests] = listed(name);
        let is_optional = ordinary.and_then(|it| it.get("optional")?.as_bool()) == Some(true);
        if name != "serde" && (for_tests.is_some() || ordinary.is_some() && !is_optional) {
            say(&format!(
                "Kept {name} unchanged, as Cargo.toml has it already; both seedbed crates need one source"
            ));
            continue;
        }
        // Cargo gives a dependency that has no source here the one that it has in the other table.
        if name != "serde" && is_optional {
            arguments = vec![name.into()];
        }
        // These compile only where they can run.
        if is_for_tests {
            arguments.extend(["--target".into(), (&platform).into()]);
        }
        // An optional dependency is there for tests only if they ask for it too.
        let is_for_tests = is_for_tests || is_optional;
        arguments.extend(is_for_tests.then(|| "--dev".into()));
        add_dependency(package, &arguments)?;
        say(&format!("Added {name} for {}", if is_for_tests { "tests" } else { "a node in src/" }));
    }
    Ok(())
}

fn add_dependency(package: &Package, arguments: &[OsString]) -> anyhow::Result<()> {
    let mut cargo = Command::new(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    cargo.args(["add", "--quiet", "--package", &package.name]).args(arguments);
    if cargo.status().context("cannot start cargo")?.success() {
        return Ok(());
    }
    let advice = "cargo could not add a dependency, for the reason above, so Cargo.toml was put back; \
                  if it did not find seedbed, say where that is with --git or --path";
    Err(BadInput(advice.into()).into())
}

/// Where seedbed's crates come from.
enum Source {
    Git {
        url: String,
        commit: Option<String>,
    },
    Registry,
    /// A checkout, or a directory of unpacked packages.
    Checkout(PathBuf),
}

impl Source {
    fn of_this_command() -> Self {
        installation_record().and_then(|record| Self::from_record(&record)).unwrap_or_else(|| {
            Self::Checkout(Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap_or(Path::new("")).into())
        })
    }

    /// `None` for an installation from a path.
    fn from_record(record: &str) -> Option<Self> {
        let (_, source) = record.strip_suffix(')')?.split_once(" (")?;
        match source.split_once('+')? {
            ("git", location) => {
                let (url, commit) = location.rsplit_once('#')?;
                Some(Self::Git { url: url.split('?').next()?.into(), commit: Some(commit.into()) })
            }
            ("registry" | "sparse", _) => Some(Self::Registry),
            _ => None,
        }
    }

    /// The arguments of `cargo add` for the crate called `name`.
    fn arguments(&self, name: &str) -> Result<Vec<OsString>, BadInput> {
        let version = env!("CARGO_PKG_VERSION");
        match self {
            Self::Git { url, commit } => {
                let pin = commit.iter().flat_map(|commit| ["--rev", commit]);
                Ok([name, "--git", url].into_iter().chain(pin).map(Into::into).collect())
            }
            Self::Registry => Ok(vec![format!("{name}@{version}").into()]),
            Self::Checkout(root) => [format!("crates/{name}"), name.into(), format!("{name}-{version}")]
                .map(|place| root.join(place))
                .into_iter()
                .find(|directory| directory.join("Cargo.toml").exists())
                .map(|directory| vec![name.into(), "--path".into(), directory.into()])
                .ok_or_else(|| {
                    let root = root.display();
                    BadInput(format!(
                        "seedbed's source is not at {root}; say where it is with --git or --path"
                    ))
                }),
        }
    }
}

/// What `cargo install` noted about this executable, such as `seedbed-cli 0.1.0 (git+URL#COMMIT)`.
fn installation_record() -> Option<String> {
    let root = env::current_exe().ok()?.parent()?.parent()?.to_owned();
    let records: serde_json::Value =
        serde_json::from_slice(&fs::read(root.join(".crates2.json")).ok()?).ok()?;
    let ours = concat!(env!("CARGO_PKG_NAME"), " ");
    records["installs"].as_object()?.keys().find(|record| record.starts_with(ours)).cloned()
}

#[test]
fn the_test_profile_gets_what_the_manifest_does_not_choose() {
    let after = |before: &str| {
        let mut manifest = before.parse().unwrap();
        set_test_profile(&mut manifest);
        let text = manifest.to_string();
        assert!(text.starts_with(before.lines().next().unwrap().trim_end_matches('}')), "{text}");
        assert!(set_test_profile(&mut text.parse().unwrap()).is_empty());
        let own = &mut manifest["profile"]["test"]["package"];
        assert_eq!(own["seedbed-sim"]["debug"].as_bool(), Some(false));
        own.as_table_like_mut().unwrap().get("*").map(Item::to_string).unwrap_or_default()
    };
    let all = "opt-level = 3\ncodegen-units = 16\nincremental = false\ndebug = \"line-tables-only\"\n";
    assert_eq!(after("[package] # mine\n"), all);
    assert_eq!(after("[profile.test]\ndebug = 0\n"), all.replace("debug = \"line-tables-only\"\n", ""));
    assert!(after("profile = {}").contains("{ opt-level = 3, codegen-units = 16,"));
    let chosen = "[profile.dev]\nopt-level = 0\npackage.\"*\".debug = true\n";
    assert_eq!(after(chosen), "codegen-units = 16\nincremental = false\n");
}

#[test]
fn tests_are_optimised_a_little_unless_the_manifest_chooses_a_level() {
    let level_after = |before: &str| {
        let mut manifest = before.parse().unwrap();
        set_test_profile(&mut manifest);
        manifest["profile"]["test"].get("opt-level").and_then(Item::as_integer)
    };
    assert_eq!(level_after("[package]\n"), Some(1));
    assert_eq!(level_after("[profile.test]\nopt-level = 2\n"), Some(2));
    assert_eq!(level_after("[profile.dev]\nopt-level = 0\n"), None);
}

#[test]
fn an_installation_from_git_pins_its_commit() {
    let source =
        Source::from_record("seedbed-cli 0.1.0 (git+file:///src/seedbed?branch=main#5be0c41a)").unwrap();
    let arguments = source.arguments("seedbed-node").unwrap();
    assert_eq!(arguments, ["seedbed-node", "--git", "file:///src/seedbed", "--rev", "5be0c41a"]);
    assert!(Source::from_record("seedbed-cli 0.1.0 (path+file:///src/seedbed/crates/seedbed-cli)").is_none());
}
