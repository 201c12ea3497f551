//! Ended sweeps expire while coordinators die. It would take the load's sweeps too, so it comes after their read-back.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

use super::cluster::Cluster;
use super::operator::{ENDLESS, ask, id_in, lines_of, replace_leader, submission, submit};

const KEPT: usize = 2;

/// Lowers the retention, and checks that exactly the open sweep and the latest that ended are left, whole.
pub async fn play(cluster: &Cluster<'_>) -> Result<()> {
    cluster.recorder.note("== Expiry")?;
    let (build, out) = (&cluster.workload.build, tempfile::tempdir_in(cluster.directory)?);
    let out = out.path().display().to_string();
    let open = submit(cluster, ENDLESS, build, &[]).await?;
    cluster.set_in_every_ledger("max_ended_sweeps", KEPT as i64)?;
    cluster.kill(&cluster.coordinators).await?;
    cluster.start(&cluster.coordinators)?;

    let mut ended = Vec::new();
    for _ in 0..=KEPT {
        let submission = submission(cluster, "0..20", build, &[])?;
        let sweep = id_in(&ask(cluster, &submission, 0).await?)?;
        let verdicts =
            Vec::from_iter(lines_of("verdict", &ask(cluster, &["wait", &sweep], 0).await?).cloned());
        ended.push((sweep, submission, verdicts));
        // Each new leader collects garbage.
        replace_leader(cluster).await?;
    }
    let (expired, kept) = (&ended[0], &ended[1..]);
    let expected = BTreeSet::from_iter(kept.iter().map(|(sweep, ..)| &**sweep).chain([&*open]));
    let is_as_expected = async || {
        let listed = ask(cluster, &["sweeps"], 0).await?;
        let listed =
            BTreeSet::from_iter(lines_of("sweep", &listed).filter_map(|line| line["sweep"].as_str()));
        ensure!(listed.is_superset(&expected), "of {expected:?}, only {listed:?} are kept");
        Ok(listed == expected)
    };
    let expiry = async {
        while !is_as_expected().await? {}
        Ok(())
    };
    cluster.patiently("the other sweeps to expire", expiry).await?;

    replace_leader(cluster).await?;
    ensure!(is_as_expected().await?, "a sweep that had expired is back");
    ask(cluster, &["verdicts", &expired.0], 2).await?;
    ask(cluster, &expired.1, 2).await?;
    for (sweep, _, verdicts) in kept {
        let now = ask(cluster, &["verdicts", sweep], 0).await?;
        ensure!(lines_of("verdict", &now).eq(verdicts), "the verdicts of {sweep} have changed");
        ask(cluster, &["fetch", sweep, "0..20", "--with-build", "--out", &out], 0).await?;
    }
    Ok(())
}
