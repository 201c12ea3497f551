//! Starting cargo, and taking what it prints.

use std::env;
use std::process::{Command, Output};

use crate::error::Error;

pub(super) fn cargo() -> Command {
    let mut cargo = Command::new(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    // Cargo gives these to a test. Some build scripts watch them, and everything above those would be compiled again.
    let is_for_test = |name: &str| {
        name == "OUT_DIR" || ["CARGO_PKG_", "CARGO_MANIFEST_"].iter().any(|prefix| name.starts_with(prefix))
    };
    for (name, _) in env::vars_os().filter(|(name, _)| name.to_str().is_some_and(is_for_test)) {
        cargo.env_remove(name);
    }
    cargo
}

pub(super) fn output(command: &mut Command) -> Result<Output, Error> {
    command.output().map_err(|error| Error::Io(command.get_program().into(), error))
}
