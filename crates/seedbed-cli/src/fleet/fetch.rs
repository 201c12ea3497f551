//! `seedbed fetch`.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use seedbed_fleet::client::{Client, ClientError};
use seedbed_fleet::ledger::{Refusal, SweepSpec};
use seedbed_fleet::protocol::sweeps::Rejection;
use seedbed_format::{Trace, write_whole};
use seedbed_report::{Status, say, shell_word};
use seedbed_runner::Build;

use super::SweepArgs;

/// Download a run's trace or artifact
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  seedbed fetch 5be0c41ad9173f62 17 --cluster client.toml --out 17.seedbed --with-build"
)]
pub struct Args {
    #[command(flatten)]
    target: SweepArgs,
    /// The run's number, counted from 0 in suite order
    run: u64,
    /// Where to write it
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Also save the build, in `builds/` beside the file, where `seedbed replay` finds it
    #[arg(long)]
    with_build: bool,
}

impl Args {
    pub async fn execute(self) -> anyhow::Result<ExitCode> {
        let (mut client, id) = (self.target.cluster.connect()?, self.target.sweep);
        let file = match client.traces(id, vec![self.run]).await {
            Err(ClientError::Rejected(Rejection::Refused(pending @ Refusal::NoVerdict(_)))) => {
                say(&pending.to_string());
                return Ok(Status::Inconclusive.into());
            }
            files => files?.swap_remove(0),
        };
        let trace = Trace::decode(&file)?;
        write_file(&self.out, 0o666, &file)?;
        if self.with_build {
            let (sweep, _) = client.open(id).await?;
            keep_build(&mut client, &sweep.spec, self.out.parent().unwrap_or(Path::new(""))).await?;
        }
        say(&format!(
            "run {} ({}) is in {}",
            self.run,
            trace.outcome(),
            shell_word(&self.out.to_string_lossy())
        ));
        Ok(ExitCode::SUCCESS)
    }
}

/// Downloads a sweep's build for the files in `directory`, unless it is there.
pub async fn keep_build(client: &mut Client, spec: &SweepSpec, directory: &Path) -> anyhow::Result<()> {
    let path = Build::kept_path(directory, spec.build);
    if path.exists() { Ok(()) } else { write_file(&path, 0o777, &client.build(spec).await?) }
}

pub fn write_file(path: &Path, mode: u32, contents: &[u8]) -> anyhow::Result<()> {
    write_whole(path, mode, |file| file.write_all(contents))
        .with_context(|| format!("cannot write {}", path.display()))
}
