//! The `seedbed` command, one process for each call, with every call written to the history.
//!
//! Each call takes a time limit, at which the process gets SIGKILL. What it printed until then still counts as seen.

use std::ops::Range;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::Command;

use crate::history::{Exchange, Operation, Read, Recorder, Time, Verdict};
use crate::suite::Entry;

/// Runs commands for one build, and records them.
pub struct Client<'a> {
    /// The `seedbed` executable.
    pub seedbed: &'a Path,
    /// The build that is submitted and replayed.
    pub build: &'a Path,
    /// The `client.toml`.
    pub cluster: &'a Path,
    /// The only coordinator that this `client.toml` leads to, if it was confined to one.
    pub through: Option<usize>,
    /// Where commands may leave files for a while.
    pub scratch: &'a Path,
    /// Where calls are written.
    pub recorder: &'a Recorder,
}

/// An [`Operation`] that lacks only its exchange.
struct Exited {
    start: Time,
    exit: Option<i32>,
    error: Option<String>,
}

impl Client<'_> {
    /// Tries a submission once, and gives the sweep's id if one came back.
    pub async fn submit(&self, suite: &Path, key: &str, limit: Duration) -> Result<Option<String>> {
        let mut command = self.to_cluster("sweep");
        command.arg(suite).arg("--build").arg(self.build).args(["--detach", "--key", key]);
        let (ended, lines) = self.collect(command, "submitted", limit).await?;
        let sweep = lines.first().and_then(sweep_of);
        self.record(ended, Exchange::Submit { key: key.into(), sweep: sweep.clone() })?;
        Ok(sweep)
    }

    /// Lists the sweeps, and tells whether that worked.
    pub async fn list(&self, limit: Duration) -> Result<bool> {
        let (ended, lines) = self.collect(self.to_cluster("sweeps"), "sweep", limit).await?;
        let listed = ended.exit == Some(0);
        let entry = |line| Ok((sweep_of(&line).context("a sweep has no id")?, serde_json::from_value(line)?));
        self.record(ended, Exchange::List(lines.into_iter().map(entry).collect::<Result<_>>()?))?;
        Ok(listed)
    }

    /// Follows a sweep with `wait`, and tells whether it reached the end.
    pub async fn wait(&self, sweep: &str, limit: Duration) -> Result<bool> {
        let out = tempfile::tempdir_in(self.scratch)?;
        let mut command = self.to_cluster("wait");
        command.arg("--out").arg(out.path());
        Ok(self.read(command, sweep, true, limit).await?.is_some())
    }

    /// Reads a sweep with `verdicts`, and gives them if the summary followed.
    pub async fn verdicts(&self, sweep: &str, limit: Duration) -> Result<Option<Vec<Verdict>>> {
        self.read(self.to_cluster("verdicts"), sweep, false, limit).await
    }

    async fn read(
        &self,
        mut command: Command,
        sweep: &str,
        waits: bool,
        limit: Duration,
    ) -> Result<Option<Vec<Verdict>>> {
        command.arg(sweep);
        let mut read = Read {
            sweep: sweep.into(),
            waits,
            through: self.through,
            seen: vec![],
            findings: None,
            summary: None,
        };
        let (mut verdicts, mut findings) = (Vec::new(), Vec::new());
        let on_line = |mut line: Value| {
            if line["type"] == "summary" {
                read.summary = Some(serde_json::from_value(line)?);
            } else if line["type"] == "search" || line["type"] == "measurement" {
                findings.push(line.to_string());
            } else if line["type"] == "verdict" {
                remove_local_paths(&mut line);
                line["line"] = blake3::hash(format!("{sweep}{line}").as_bytes()).to_hex()[..24].into();
                let verdict: Verdict = serde_json::from_value(line)?;
                read.seen.push((self.recorder.verdict(verdict.clone())?, self.recorder.now()));
                verdicts.push(verdict);
            }
            Ok(())
        };
        let ended = self.execute(command, limit, on_line).await?;
        read.findings =
            (!findings.is_empty()).then(|| blake3::hash(findings.concat().as_bytes()).to_string());
        let whole = read.summary.is_some();
        self.record(ended, Exchange::Read(read))?;
        Ok(whole.then_some(verdicts))
    }

    /// Fetches runs into a directory, as [`trace_path`] names them, and tells whether the command succeeded.
    pub async fn fetch(&self, sweep: &str, runs: Range<u64>, into: &Path, limit: Duration) -> Result<bool> {
        let mut command = self.to_cluster("fetch");
        if runs.end == runs.start + 1 {
            command.args([sweep, &runs.start.to_string(), "--out"]).arg(trace_path(into, runs.start));
        } else {
            command.args([sweep, &format!("{runs:?}"), "--out"]).arg(into);
        }
        let ended = self.execute(command, limit, |_| Ok(())).await?;
        let fetched = ended.exit == Some(0);
        let into = into.to_owned();
        let checksum = move |run| {
            let bytes = std::fs::read(trace_path(&into, run)).ok().filter(|_| fetched);
            (run, bytes.map(|bytes| blake3::hash(&bytes).to_string()))
        };
        let files = tokio::task::spawn_blocking(|| runs.map(checksum).collect()).await?;
        self.record(ended, Exchange::Fetch { sweep: sweep.into(), files })?;
        Ok(fetched)
    }

    /// Replays the file that [`Client::fetch`] put in a directory.
    pub async fn replay(
        &self,
        sweep: &str,
        run: u64,
        from: &Path,
        shrunk: bool,
        limit: Duration,
    ) -> Result<()> {
        let mut command = self.command("replay");
        command.arg(trace_path(from, run)).arg("--build").arg(self.build).args(shrunk.then_some("--shrunk"));
        let (ended, mut lines) = self.collect(command, "replay", limit).await?;
        let answer = lines.pop().map(serde_json::from_value).transpose()?;
        self.record(ended, Exchange::Replay { sweep: sweep.into(), run, shrunk, answer })
    }

    /// Replays the files of a run's later failures, which [`Client::fetch`] put beside its own.
    pub async fn replay_later(
        &self,
        sweep: &str,
        verdict: &Verdict,
        from: &Path,
        limit: Duration,
    ) -> Result<()> {
        for (failure, shrunk) in
            (2..=verdict.failures.len()).flat_map(|failure| [(failure, false), (failure, true)])
        {
            let mut command = self.command("replay");
            command.arg(from.join(format!("{}.failure{failure}.seedbed", verdict.run)));
            command.arg("--build").arg(self.build).args(shrunk.then_some("--shrunk"));
            let (ended, mut lines) = self.collect(command, "replay", limit).await?;
            let answer = lines.pop().map(serde_json::from_value).transpose()?;
            self.record(
                ended,
                Exchange::ReplayLater { sweep: sweep.into(), run: verdict.run, failure, answer },
            )?;
        }
        Ok(())
    }

    /// Executes a run on this machine, where no fault reaches it.
    pub async fn run_here(&self, run: u64, entry: &Entry, seed: u64, limit: Duration) -> Result<()> {
        let out = tempfile::tempdir_in(self.scratch)?;
        let mut command = self.command("run");
        command.args(entry.arguments()).args([format!("--seed={seed}"), "--jobs=1".into()]);
        command.arg("--build").arg(self.build).arg("--out").arg(out.path());
        let (ended, mut lines) = self.collect(command, "verdict", limit).await?;
        let answer = lines.pop().map(serde_json::from_value).transpose()?;
        self.record(ended, Exchange::Local { run, answer })
    }

    fn command(&self, name: &str) -> Command {
        let mut command = Command::new(self.seedbed);
        command.args([name, "--json"]);
        command
    }

    fn to_cluster(&self, name: &str) -> Command {
        let mut command = self.command(name);
        command.arg("--cluster").arg(self.cluster);
        command
    }

    fn record(&self, Exited { start, exit, error }: Exited, exchange: Exchange) -> Result<()> {
        self.recorder.operation(Operation { start, end: self.recorder.now(), exit, error, exchange })
    }

    async fn collect(&self, command: Command, kind: &str, limit: Duration) -> Result<(Exited, Vec<Value>)> {
        let mut lines = Vec::new();
        let keep = |line: Value| {
            lines.extend((line["type"] == kind).then_some(line));
            Ok(())
        };
        Ok((self.execute(command, limit, keep).await?, lines))
    }

    async fn execute(
        &self,
        mut command: Command,
        limit: Duration,
        mut on_line: impl FnMut(Value) -> Result<()>,
    ) -> Result<Exited> {
        let start = self.recorder.now();
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        let mut child =
            command.spawn().with_context(|| format!("cannot start {}", self.seedbed.display()))?;
        let mut stdout = BufReader::new(child.stdout.take().expect("piped"));
        let mut stderr = child.stderr.take().expect("piped");
        let lines = async {
            let mut line = Vec::new();
            // A killed process may leave half a line, which nobody could have used.
            while stdout.read_until(b'\n', &mut line).await? > 0 && line.ends_with(b"\n") {
                on_line(serde_json::from_slice(&line).context("stdout holds a line that is not JSON")?)?;
                line.clear();
            }
            anyhow::Ok(())
        };
        let error = async {
            let mut text = Vec::new();
            stderr.read_to_end(&mut text).await?;
            let text = String::from_utf8_lossy(&text);
            Ok(text.lines().rfind(|line| line.starts_with("error: ")).map(str::to_owned))
        };
        let exit = async {
            let is_late = tokio::time::timeout(limit, child.wait()).await.is_err();
            if is_late {
                child.start_kill()?;
            }
            let status = child.wait().await?;
            let unasked = status.signal().filter(|&signal| !(is_late && signal == Signal::KILL.as_raw()));
            Ok(status.code().or(unasked.map(|signal| 128 + signal)))
        };
        let ((), error, exit) = tokio::try_join!(lines, error, exit)?;
        Ok(Exited { start, exit, error })
    }
}

/// Where a run's file goes in a directory of fetched traces.
pub fn trace_path(directory: &Path, run: u64) -> PathBuf {
    directory.join(format!("{run}.seedbed"))
}

/// Removes the paths at which a client saved a verdict's artifacts. They are all that may differ between reads.
fn remove_local_paths(verdict: &mut Value) {
    let remove_path = |owner: &mut Value| drop(owner.as_object_mut().map(|fields| fields.remove("artifact")));
    remove_path(verdict);
    verdict.get_mut("failures").and_then(Value::as_array_mut).into_iter().flatten().for_each(remove_path);
}

fn sweep_of(line: &Value) -> Option<String> {
    line["sweep"].as_str().map(str::to_owned)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    #[test]
    fn only_local_paths_are_left_out_when_verdicts_are_compared() {
        let failures = json!([{"check": "a", "artifact": "out/1"}, {"check": "b", "artifact": "out/2"}]);
        let mut verdict = json!({"cpu_s": 0.5, "artifact": "out/1", "failures": failures});
        super::remove_local_paths(&mut verdict);
        assert_eq!(verdict, json!({"cpu_s": 0.5, "failures": [{"check": "a"}, {"check": "b"}]}));
    }
}
