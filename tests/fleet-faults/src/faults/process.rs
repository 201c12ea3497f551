//! One coordinator or worker: a real process that can be killed, paused and denied space.

use std::fs::File;
use std::io::pipe;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Result, bail};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};
use tokio::process::{Child, Command};

/// A started process. Dropping it kills it.
pub struct Process {
    child: Child,
    pid: Pid,
}

impl Process {
    /// Starts `seedbed` with its output appended to a log.
    pub fn start(seedbed: &Path, arguments: &[&std::ffi::OsStr], log: &Path) -> Result<Self> {
        // Through a pipe, so that the log goes on while the process can write no file.
        let (mut output, input) = pipe()?;
        let mut log = File::options().create(true).append(true).open(log)?;
        std::thread::spawn(move || std::io::copy(&mut output, &mut log));
        let mut command = Command::new("sh");
        // With SIGXFSZ ignored, a write beyond the size limit fails, as on a full disk, and does not kill.
        command.args(["-c", r#"trap '' XFSZ; exec "$0" "$@""#]).arg(seedbed).args(arguments);
        let child =
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(input).kill_on_drop(true).spawn()?;
        let pid = child.id().and_then(|id| Pid::from_raw(id.cast_signed())).expect("it has just started");
        Ok(Self { child, pid })
    }

    /// Fails if the process has ended by itself.
    pub fn ensure_alive(&mut self) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) => bail!("it ended by itself, with {status}"),
            None => Ok(()),
        }
    }

    /// Sends a signal, without waiting for its effect.
    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        self.ensure_alive()?;
        Ok(kill_process(self.pid, signal)?)
    }

    /// Makes every write to a file fail, or lets them succeed again.
    pub fn set_full(&mut self, full: bool) -> Result<()> {
        self.ensure_alive()?;
        let usual = getrlimit(Resource::Fsize);
        prlimit(
            Some(self.pid),
            Resource::Fsize,
            if full { Rlimit { current: Some(0), ..usual } } else { usual },
        )?;
        Ok(())
    }

    /// Waits for the process to end.
    pub async fn ended(mut self) -> Result<()> {
        self.child.wait().await?;
        Ok(())
    }
}
