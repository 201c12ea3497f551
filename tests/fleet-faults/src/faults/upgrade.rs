//! An earlier release dies in the middle of a sweep, and this one goes on with its disks. It comes before the load, whose
//! clients that release would refuse.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use serde_json::Value;

use super::cluster::Cluster;
use super::operator::{ask, call, id_in, lines_of, replace_leader, submission};

const RUNS: u64 = 1500;

/// Plays it on a cluster that the earlier release has created. `build` is one of that release's.
pub async fn play(cluster: &Cluster<'_>, build: &Path) -> Result<()> {
    cluster.recorder.note("== Upgrade")?;
    let submission = submission(cluster, &format!("0..{RUNS}"), build, &[])?;
    let sweep = id_in(&ask(cluster, &submission, 0).await?)?;
    let read_some = async {
        loop {
            let printed = call(cluster, &["verdicts", &sweep]).await?.stdout;
            let lines =
                serde_json::Deserializer::from_slice(&printed).into_iter().collect::<Result<Vec<_>, _>>()?;
            if lines_of("verdict", &lines).count() as u64 >= RUNS / 20 {
                return Ok(verdicts_in(&lines));
            }
        }
    };
    let seen = cluster.patiently("the earlier release's verdicts", read_some).await?;
    let processes = [&cluster.coordinators[..], &cluster.workers].concat();
    cluster.kill(&processes).await?;
    ensure!((seen.len() as u64) < RUNS, "the sweep has ended before the upgrade");

    cluster.upgrade();
    cluster.start(&processes)?;
    replace_leader(cluster).await?;

    ensure!(id_in(&ask(cluster, &submission, 0).await?)? == sweep, "its key has made another sweep");
    let all = verdicts_in(&ask(cluster, &["wait", &sweep], 0).await?);
    let runs = BTreeSet::from_iter(all.iter().map(|(run, _)| *run));
    ensure!(
        all.len() as u64 == RUNS && runs.into_iter().eq((0..RUNS).map(Some)),
        "not every run has one verdict"
    );
    ensure!(seen.iter().all(|verdict| all.contains(verdict)), "a verdict of the earlier release has changed");
    let out = tempfile::tempdir_in(cluster.directory)?;
    ask(cluster, &["fetch", &sweep, &format!("0..{RUNS}"), "--out", &out.path().display().to_string()], 0)
        .await?;
    ask(cluster, &["delete", &sweep], 0).await.map(drop)
}

/// Each verdict's run, and what every release prints of it.
fn verdicts_in(lines: &[Value]) -> Vec<(Option<u64>, [Value; 4])> {
    let fields = ["outcome", "log_hash", "checksum", "worker"];
    lines_of("verdict", lines)
        .map(|line| (line["run"].as_u64(), fields.map(|name| line[name].clone())))
        .collect()
}
