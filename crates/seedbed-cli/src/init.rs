//! `seedbed init`.
//!
//! A build and the command that drives it must speak one protocol, so the new dependency points at
//! the very source that this command was installed from.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::{env, fs};

use anyhow::Context;
use seedbed_format::write_whole;
use seedbed_report::say;
use seedbed_runner::Package;

use crate::exit::BadInput;

const FILES: [(&str, &str); 3] = [
    ("tests/scenarios/main.rs", include_str!("../templates/main.rs")),
    ("tests/scenarios/node.rs", include_str!("../templates/node.rs")),
    ("suites/smoke.toml", include_str!("../templates/smoke.toml")),
];

/// Cargo would refuse two test targets of one name.
const RIVAL: &str = "tests/scenarios.rs";

const NEXT: &str = "
Next:
  cargo test                       Runs the test over 200 seeds
  seedbed sweep suites/smoke.toml  Runs 1,000 on a local cluster
A comment in tests/scenarios/node.rs says how to plant a race for them to catch.";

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
}

impl Args {
    pub fn execute(self) -> anyhow::Result<ExitCode> {
        let package = Package::find(self.package.as_deref())?;
        let root = package.directory();
        if let Some(taken) =
            FILES.iter().map(|(name, _)| *name).chain([RIVAL]).find(|name| root.join(name).exists())
        {
            return Err(BadInput(format!(
                "{taken} exists already, so nothing was changed; move it to start afresh"
            ))
            .into());
        }
        let source = match (self.git, self.path) {
            (Some(url), _) => vec!["seedbed".into(), "--git".into(), url.into()],
            (_, Some(path)) => from_checkout(&[path.join("crates/seedbed"), path])?,
            _ => installed_from()?,
        };
        add_dev_dependency(&package, &source)?;
        add_dev_dependency(&package, &["serde".into(), "--features=derive".into()])?;
        for (name, template) in FILES {
            let text = template.replace("PACKAGE", &package.name);
            write_whole(&root.join(name), 0o666, |file| std::io::Write::write_all(file, text.as_bytes()))
                .with_context(|| format!("cannot write {name}"))?;
            say(&format!("Created {name}"));
        }
        say(NEXT);
        Ok(ExitCode::SUCCESS)
    }
}

fn add_dev_dependency(package: &Package, arguments: &[OsString]) -> anyhow::Result<()> {
    let mut cargo = Command::new(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    cargo.args(["add", "--quiet", "--dev", "--package", &package.name]).args(arguments);
    if cargo.status().context("cannot start cargo")?.success() {
        return Ok(());
    }
    Err(BadInput("cargo could not add the dependency; say where seedbed is with --git or --path".into())
        .into())
}

/// The arguments of `cargo add` for the source of this executable.
fn installed_from() -> Result<Vec<OsString>, BadInput> {
    let version = env!("CARGO_PKG_VERSION");
    installation_record().and_then(|record| from_record(&record)).map(Ok).unwrap_or_else(|| {
        let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap_or(Path::new(""));
        from_checkout(&[crates.join("seedbed"), crates.join(format!("seedbed-{version}"))])
    })
}

/// What `cargo install` noted about this executable, such as `seedbed-cli 0.1.0 (git+URL#COMMIT)`.
fn installation_record() -> Option<String> {
    let root = env::current_exe().ok()?.parent()?.parent()?.to_owned();
    let records: serde_json::Value =
        serde_json::from_slice(&fs::read(root.join(".crates2.json")).ok()?).ok()?;
    let ours = concat!(env!("CARGO_PKG_NAME"), " ");
    records["installs"].as_object()?.keys().find(|record| record.starts_with(ours)).cloned()
}

/// `None` for an installation from a path.
fn from_record(record: &str) -> Option<Vec<OsString>> {
    let (_, source) = record.strip_suffix(')')?.split_once(" (")?;
    let words = match source.split_once('+')? {
        ("git", location) => {
            let (url, commit) = location.rsplit_once('#')?;
            vec!["seedbed", "--git", url.split('?').next()?, "--rev", commit]
        }
        ("registry" | "sparse", _) => vec![concat!("seedbed@", env!("CARGO_PKG_VERSION"))],
        _ => return None,
    };
    Some(words.into_iter().map(Into::into).collect())
}

fn from_checkout(candidates: &[PathBuf]) -> Result<Vec<OsString>, BadInput> {
    match candidates.iter().find(|directory| directory.join("Cargo.toml").exists()) {
        Some(directory) => Ok(vec!["seedbed".into(), "--path".into(), directory.into()]),
        None => Err(BadInput(format!(
            "seedbed's source is not at {}; say where it is with --git or --path",
            candidates[0].display()
        ))),
    }
}

#[test]
fn an_installation_from_git_pins_its_commit() {
    let arguments = from_record("seedbed-cli 0.1.0 (git+file:///src/seedbed?branch=main#5be0c41a)").unwrap();
    assert_eq!(arguments, ["seedbed", "--git", "file:///src/seedbed", "--rev", "5be0c41a"]);
    assert_eq!(from_record("seedbed-cli 0.1.0 (path+file:///src/seedbed/crates/seedbed-cli)"), None);
}
