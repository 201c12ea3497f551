//! What operators do to a cluster under load, and the dull faults that they meet.
//!
//! An operator's own sweep is no part of the history. It is judged here, and deleted before the load is read back.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tokio::process::Command;

use super::bad_days;
use super::cluster::Cluster;
use super::disk::Disk;
use super::operator::{
    ENDLESS, ask, call, id_in, lines_of, replace_leader, submission, submission_of, submit,
};
use super::process::LogReader;

/// Below the room that a coordinator needs for files, and enough for many verdicts.
const LOW_DISK_BYTES: u64 = 64 << 20;

/// Below the room for sweeps, and enough for the load's files.
const NO_ROOM_FOR_SWEEPS_BYTES: u64 = 300 << 20;

/// An operator's act or a dull fault, with its repair.
#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum Operation {
    /// Each worker is drained, one of them as the leader dies
    Drain,
    /// One coordinator's machine is taken out of service and replaced, and another restarts meanwhile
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
    /// A sweep has a limit on its time, and the leader dies meanwhile
    TimeLimit,
    /// One of two builds that share chunks is deleted, and the leader dies
    SharedChunks,
    /// Every follower's disk has too little room for sweeps, and one is deleted. It needs --power-cuts
    LowFollowers,
    /// Sweeps have lists of known failures, and the leader dies meanwhile. The suite's first seeds must have a failure
    KnownFailures,
    /// Every run of a sweep fails, the leader dies, and its client has a small disk. It needs the canaries
    RedNight,
    /// All workers but one execute hardly anything. It needs the canaries, and --workers 3
    SlowWorkers,
    /// The workers' machine is evicted, and the leader dies
    Evict,
    /// The majority is lost while an autoscaler reads the leader's metrics
    LostMajority,
    /// A long run's shard is killed, another's is paused, and so is the worker of each of two more. It needs --slots 4
    Shards,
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
                cluster.pause(&followers[..1])?;
                cluster.kill(&followers[1..2]).await?;
                cluster.start(&followers[1..2])?;
                cluster.waits_for_peers(followers[1]).await?;
                let mut old = cluster.replace(followers[0])?;
                cluster.progress().await?;
                old.signal(rustix::process::Signal::CONT)?;
                cluster.patiently("the replaced process to exit", old.ended()).await?;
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
            Self::TimeLimit => limit_time(cluster).await?,
            Self::KnownFailures => list_known_failures(cluster).await?,
            Self::RedNight => bad_days::red_night(cluster).await?,
            Self::SlowWorkers => bad_days::slow_workers(cluster).await?,
            Self::Evict => bad_days::evict(cluster).await?,
            Self::LostMajority => bad_days::lose_majority(cluster).await?,
            Self::Shards => super::shards::play(cluster).await?,
            Self::SharedChunks => share_chunks(cluster, &mut rng).await?,
            Self::LowFollowers => {
                let sweep = submit(cluster, "0..1", &cluster.workload.build, &[]).await?;
                let leave_free = |bytes| {
                    followers.iter().try_for_each(|&it| cluster.with_disk(it, |disk| disk.leave_free(bytes)))
                };
                leave_free(Some(NO_ROOM_FOR_SWEEPS_BYTES))?;
                let refused = refuse_and_delete(cluster, &sweep).await;
                leave_free(None).and(refused)?;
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

async fn limit_time(cluster: &Cluster<'_>) -> Result<()> {
    let sweep = submit(cluster, ENDLESS, &cluster.workload.build, &["--for=10s"]).await?;
    replace_leader(cluster).await?;
    let lines = ask(cluster, &["wait", &sweep], 0).await?;
    let summary = lines.last().context("no summary came back")?;
    let runs = Vec::from_iter(
        lines.iter().filter(|line| line["type"] == "verdict").map(|line| line["run"].as_u64()),
    );
    let started =
        summary["planned"].as_u64().zip(summary["not_started"].as_u64()).map(|(all, rest)| all - rest);
    ensure!(
        BTreeSet::from_iter(&runs).len() == runs.len() && started == Some(runs.len() as u64),
        "{} verdicts are not one for each run that started: {summary}",
        runs.len()
    );
    ask(cluster, &["delete", &sweep], 0).await.map(drop)
}

async fn share_chunks(cluster: &Cluster<'_>, rng: &mut Rng) -> Result<()> {
    let directory = tempfile::tempdir_in(cluster.directory)?;
    let mut noise = || Vec::from_iter(std::iter::repeat_with(|| rng.u8(..)).take(2 << 20));
    let shared = [std::fs::read(&cluster.workload.build)?, noise()].concat();
    let (file, mut sweeps) = (directory.path().join("build"), Vec::new());
    std::fs::copy(&cluster.workload.build, &file)?;
    for _ in 0..2 {
        std::fs::write(&file, [&shared[..], &noise()].concat())?;
        sweeps.push(submit(cluster, "0..1", &file, &[]).await?);
    }
    ask(cluster, &["delete", &sweeps[0]], 0).await?;
    replace_leader(cluster).await?;
    ask(cluster, &["wait", &sweeps[1]], 0).await?;
    let trace = directory.path().join("0.seedbed").display().to_string();
    ask(cluster, &["fetch", &sweeps[1], "0", "--with-build", "--out", &trace], 0).await?;
    let fetched = (std::fs::read_dir(directory.path().join("builds"))?.flatten())
        .find(|it| it.path().extension().is_none())
        .context("no build came back")?;
    ensure!(std::fs::read(fetched.path())? == std::fs::read(&file)?, "a build has changed");
    ask(cluster, &["delete", &sweeps[1]], 0).await.map(drop)
}

async fn list_known_failures(cluster: &Cluster<'_>) -> Result<()> {
    let out = tempfile::tempdir_in(cluster.directory)?;
    let out = out.path().display().to_string();
    let submit = async |groups: &[&str]| {
        let listed = |&group: &&str| toml::toml! { group = group reason = "planted" ends_run = true };
        let edit = |suite: &mut toml::Table| {
            suite["runs"]
                .as_array_mut()
                .into_iter()
                .flatten()
                .for_each(|table| table["seeds"] = "0..2".into());
            suite.insert("known".into(), Vec::from_iter(groups.iter().map(listed)).into());
        };
        id_in(&ask(cluster, &submission_of(cluster, edit, &cluster.workload.build, &[])?, 0).await?)
    };
    let wait = async |sweep: &str, status| ask(cluster, &["wait", sweep, "--out", &out], status).await;
    let unlisted = submit(&[]).await?;
    let found = wait(&unlisted, 100).await?;
    let groups = Vec::from_iter(lines_of("group", &found).filter_map(|group| group["id"].as_str()));
    let (listed, mislisted) = (submit(&groups).await?, submit(&["0123456789"]).await?);

    let failures = &found.last().context("no summary came back")?["fail"];
    for _ in 0..2 {
        replace_leader(cluster).await?;
        // No list reaches a sweep that it was not submitted with.
        for (sweep, status, known) in
            [(&listed, 0, failures), (&mislisted, 100, &0.into()), (&unlisted, 100, &0.into())]
        {
            let summary = wait(sweep, status).await?.pop().context("no summary came back")?;
            ensure!(
                (&summary["fail"], &summary["known"]) == (failures, known),
                "not {known} of {failures} are known: {summary}"
            );
        }
    }
    for sweep in [unlisted, listed, mislisted] {
        ask(cluster, &["delete", &sweep], 0).await?;
    }
    Ok(())
}

async fn refuse_and_delete(cluster: &Cluster<'_>, sweep: &str) -> Result<()> {
    // The deletion's answers also tell the leader what room there is.
    ask(cluster, &["delete", sweep], 0).await?;
    let refused = async {
        loop {
            let output = call(cluster, &submission(cluster, "0..1", &cluster.workload.build, &[])?).await?;
            ensure!(!output.status.success(), "a sweep was accepted that no majority has room for");
            if String::from_utf8_lossy(&output.stderr).contains("MiB free") {
                return Ok(());
            }
        }
    };
    cluster.patiently("a refusal", refused).await
}

async fn cancel_and_delete(cluster: &Cluster<'_>) -> Result<()> {
    let submit = submission(cluster, ENDLESS, &cluster.workload.build, &[])?;
    let sweep = &*id_in(&ask(cluster, &submit, 0).await?)?;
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
