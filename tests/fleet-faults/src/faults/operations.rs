//! What operators do to a cluster under load, and the dull faults that they meet.
//!
//! An operator's own sweep is no part of the history. It is judged here, and deleted before the load is read back.

use std::process::Output;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use serde_json::Value;
use tokio::process::Command;

use super::cluster::Cluster;
use super::disk::Disk;
use super::network::Party;
use super::process::LogReader;

/// Below the room that a coordinator needs for files, and enough for many verdicts.
const LOW_DISK_BYTES: u64 = 64 << 20;

/// An operator's act or a dull fault, with its repair.
#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum Operation {
    /// Each worker is drained, one of them as the leader dies
    Drain,
    /// A coordinator is down until it is retired, and another restarts meanwhile
    Retire,
    /// A backup is taken and restored
    Backup,
    /// A sweep is cancelled and then deleted, and the leader dies after each
    CancelAndDelete,
    /// Nobody reads any process's log
    BlockedLog,
    /// No process can write its log
    FullLog,
    /// The leader's disk has too little room for files. It needs --power-cuts
    LowDisk,
    /// The leader's disk answers no write. It needs --power-cuts
    HungDisk,
}

impl Operation {
    /// Plays it, and waits until the cluster is whole and saving verdicts.
    pub async fn play(self, cluster: &Cluster<'_>, mut rng: Rng) -> Result<()> {
        let leader = cluster.whole().await?;
        cluster.recorder.note(format!("== {self:?}, with {leader:?} leading"))?;
        let mut followers = Vec::from_iter(cluster.coordinators.iter().copied().filter(|&it| it != leader));
        rng.shuffle(&mut followers);
        let processes = [&cluster.coordinators[..], &cluster.workers].concat();
        match self {
            Self::Drain => {
                let leader = [leader];
                tokio::try_join!(cluster.drain(cluster.workers[0]), cluster.kill(&leader))?;
                for &worker in &cluster.workers[1..] {
                    cluster.drain(worker).await?;
                }
            }
            Self::Retire => {
                cluster.kill(&followers[..1]).await?;
                cluster.retired(followers[0]).await?;
                cluster.kill(&followers[1..2]).await?;
                cluster.start(&followers[1..2])?;
                cluster.progress().await?;
            }
            Self::Backup => back_up(cluster).await?,
            Self::CancelAndDelete => cancel_and_delete(cluster).await?,
            Self::BlockedLog | Self::FullLog => {
                cluster.set_log_reader(
                    &processes,
                    if self == Self::BlockedLog { LogReader::Stalls } else { LogReader::Leaves },
                )?;
                // An election makes every process log.
                replace_leader(cluster).await?;
                cluster.progress().await?;
                cluster.kill(&processes).await?;
            }
            Self::LowDisk => {
                cluster.with_disk(leader, |disk| disk.leave_free(Some(LOW_DISK_BYTES)))?;
                let carried_on = cluster.progress().await;
                cluster.with_disk(leader, |disk| disk.leave_free(None))?;
                carried_on?;
            }
            Self::HungDisk => {
                let _hung = cluster.with_disk(leader, Disk::hang)?;
                cluster.leader_among(&followers).await?;
                cluster.progress().await?;
            }
        }
        cluster.mend(&processes)?;
        cluster.whole().await?;
        cluster.progress().await
    }
}

async fn replace_leader(cluster: &Cluster<'_>) -> Result<()> {
    let leader = [cluster.whole().await?];
    cluster.kill(&leader).await?;
    cluster.start(&leader)?;
    cluster.whole().await.map(drop)
}

async fn back_up(cluster: &Cluster<'_>) -> Result<()> {
    let directory = tempfile::tempdir_in(cluster.directory)?;
    let [file, restored] =
        ["backup", "restored"].map(|name| directory.path().join(name).display().to_string());
    ask(cluster, &["cluster", "backup", &file], 0).await?;
    let mut restore = Command::new(&cluster.workload.seedbed);
    let output =
        restore.args(["cluster", "restore", &file, &restored, "--coordinators=127.0.0.1:1"]).output().await?;
    ensure!(output.status.success(), "restore: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

async fn cancel_and_delete(cluster: &Cluster<'_>) -> Result<()> {
    let suite = cluster.directory.join("endless.toml");
    let mut tables: toml::Table = std::fs::read_to_string(&cluster.workload.suite)?.parse()?;
    let runs = tables["runs"].as_array_mut().context("the suite has no runs")?;
    runs.truncate(1);
    runs[0]["seeds"] = "0..1000000".into();
    std::fs::write(&suite, tables.to_string())?;
    let [suite, build] = [&suite, &cluster.workload.build].map(|path| path.display().to_string());
    let key = format!("{:032x}", fastrand::u128(..));
    let submit = ["sweep", &suite, "--build", &build, "--detach", "--key", &key];
    let submitted = ask(cluster, &submit, 0).await?;
    let sweep = submitted.first().and_then(|line| line["sweep"].as_str()).context("no id came back")?;
    let verdicts = async || {
        anyhow::Ok(
            ask(cluster, &["verdicts", sweep], 106)
                .await?
                .into_iter()
                .filter(|line| line["type"] == "verdict")
                .collect::<Vec<_>>(),
        )
    };
    cluster
        .patiently("the sweep's first verdict", async {
            while verdicts().await?.is_empty() {}
            Ok(())
        })
        .await?;

    ask(cluster, &["cancel", sweep], 0).await?;
    let kept = verdicts().await?;
    replace_leader(cluster).await?;
    cluster.progress().await?;
    ensure!(verdicts().await? == kept, "the verdicts of a cancelled sweep have changed");

    ask(cluster, &["delete", sweep], 0).await?;
    replace_leader(cluster).await?;
    ask(cluster, &["verdicts", sweep], 2).await?;
    ask(cluster, &submit, 2).await.map(drop)
}

/// Runs a command until it has an answer, which must be this exit status. Gives the lines that it printed.
async fn ask(cluster: &Cluster<'_>, arguments: &[&str], expected: i32) -> Result<Vec<Value>> {
    let answered = async {
        loop {
            let mut command = Command::new(&cluster.workload.seedbed);
            command.args(arguments).args(["--json", "--cluster"]).arg(cluster.config(Party::Clients));
            let output = command.kill_on_drop(true).output().await?;
            // Status 1 promises nothing, as when there is no leader.
            if output.status.code() != Some(1) {
                return Ok(output);
            }
        }
    };
    let Output { status, stdout, stderr } = cluster.patiently(arguments[0], answered).await?;
    ensure!(
        status.code() == Some(expected),
        "{arguments:?} gave {status}: {}",
        String::from_utf8_lossy(&stderr)
    );
    Ok(serde_json::Deserializer::from_slice(&stdout).into_iter().collect::<Result<_, _>>()?)
}
