//! The hidden commands through which seedbed starts other programs. Each changes its own process and then
//! becomes the program, which needs no unsafe code between `fork` and `exec`.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;

use seedbed_fleet::{local, sandbox};

/// Run a build as a worker does: unprivileged, without files or network
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Sandbox {
    /// Refuse to go on if this file is still readable
    #[arg(long, value_name = "FILE")]
    hide: PathBuf,
    /// The pipe that takes what the build prints
    #[arg(long, value_name = "FILE")]
    log: Option<PathBuf>,
    /// The build and its arguments; without them, only try the sandbox
    #[arg(last = true)]
    command: Vec<OsString>,
}

impl Sandbox {
    pub fn execute(self) -> anyhow::Result<ExitCode> {
        sandbox::enter(&self.hide, self.log.as_deref(), &self.command).map(|()| ExitCode::SUCCESS)
    }
}

/// Run a program that is killed when its parent ends
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Tethered {
    /// The parent's process id
    launcher: i32,
    /// The program and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

impl Tethered {
    pub fn execute(self) -> anyhow::Result<ExitCode> {
        local::tether(self.launcher, self.command[0].as_ref(), &self.command[1..]).map(|never| match never {})
    }
}
