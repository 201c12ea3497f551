//! An operator's own commands, which are no part of the history.

use std::path::Path;
use std::process::Output;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tokio::process::Command;

use super::cluster::Cluster;
use super::network::Party;

/// More seeds than any schedule has time for.
pub const ENDLESS: &str = "0..1000000";

/// Kills the leader and starts it again, and waits until the cluster is whole.
pub async fn replace_leader(cluster: &Cluster<'_>) -> Result<()> {
    let leader = [cluster.whole().await?];
    cluster.kill(&leader).await?;
    cluster.start(&leader)?;
    cluster.whole().await.map(drop)
}

/// The arguments that submit these `seeds` of the suite's first table, as one sweep however often they are given.
pub fn submission(cluster: &Cluster<'_>, seeds: &str, build: &Path, options: &[&str]) -> Result<Vec<String>> {
    let edit = |suite: &mut toml::Table| {
        suite["runs"].as_array_mut().into_iter().for_each(|runs| runs.truncate(1));
        suite["runs"][0]["seeds"] = seeds.into();
    };
    submission_of(cluster, edit, build, options)
}

/// The same for any `edit` of the suite.
pub fn submission_of(
    cluster: &Cluster<'_>,
    edit: impl FnOnce(&mut toml::Table),
    build: &Path,
    options: &[&str],
) -> Result<Vec<String>> {
    let key = format!("{:032x}", fastrand::u128(..));
    let suite = cluster.directory.join(format!("suite-{key}.toml"));
    let mut tables: toml::Table = std::fs::read_to_string(&cluster.workload.suite)?.parse()?;
    edit(&mut tables);
    std::fs::write(&suite, tables.to_string())?;
    let [suite, build] = [&suite, build].map(|path| path.display().to_string());
    Ok(["sweep", &suite, "--build", &build, "--detach", "--key", &key]
        .iter()
        .chain(options)
        .map(|it| it.to_string())
        .collect())
}

/// Makes a [`submission`], and gives the id of its sweep.
pub async fn submit(cluster: &Cluster<'_>, seeds: &str, build: &Path, options: &[&str]) -> Result<String> {
    id_in(&ask(cluster, &submission(cluster, seeds, build, options)?, 0).await?)
}

/// The lines of one type.
pub fn lines_of<'a>(kind: &str, lines: &'a [Value]) -> impl Iterator<Item = &'a Value> {
    lines.iter().filter(move |line| line["type"] == kind)
}

/// The id in what a submission has printed.
pub fn id_in(submitted: &[Value]) -> Result<String> {
    Ok(submitted.first().and_then(|line| line["sweep"].as_str()).context("no id came back")?.into())
}

/// Runs a command until it has an answer, which must be this exit status. Gives the lines that it printed.
pub async fn ask(cluster: &Cluster<'_>, arguments: &[impl AsRef<str>], expected: i32) -> Result<Vec<Value>> {
    let arguments = &Vec::from_iter(arguments.iter().map(AsRef::as_ref));
    let answered = async {
        loop {
            let output = call(cluster, arguments).await?;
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

/// Runs a command once.
pub async fn call(cluster: &Cluster<'_>, arguments: &[impl AsRef<str>]) -> Result<Output> {
    let mut command = Command::new(cluster.seedbed());
    command
        .args(arguments.iter().map(AsRef::as_ref))
        .args(["--json", "--cluster"])
        .arg(cluster.config(Party::Clients));
    Ok(command.kill_on_drop(true).output().await?)
}
