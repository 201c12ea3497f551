//! Data that may be another cluster's is never deleted, however little of it there is.

use std::fs;
use std::path::{Path, PathBuf};

use super::cluster::{Cluster, files_under, identity};
use crate::ledger::store::Store;
use crate::ledger::*;

/// Leaves another cluster's data in `data`, without the part of its ledger whose name starts with `missing`.
fn copy_partly(data: &Path, missing: &str) {
    fs::remove_dir_all(data).unwrap();
    Ledger::init(data, &identity("other", 3)).unwrap();
    drop(Store::open(data, &identity("other", 3), Default::default(), Default::default()).unwrap());
    for part in fs::read_dir(data.join("ledger")).unwrap().map(Result::unwrap) {
        if part.file_name().to_str().unwrap().starts_with(missing) {
            fs::remove_dir_all(part.path()).unwrap();
        }
    }
}

async fn outcome_on(cluster: &Cluster, data: PathBuf) -> String {
    cluster.start_on(3, data);
    let phase =
        cluster.until(3, |phase| phase.has_rejoined() || matches!(phase, LedgerPhase::Stopped(_))).await;
    cluster.stop(3).await;
    phase.to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partial_copy_of_another_clusters_data_is_refused_and_left_alone() {
    let cluster = Cluster::new(3).await;
    cluster.stop(3).await;
    for missing in ["log", "state"] {
        copy_partly(&cluster.data(3), missing);
        let before = files_under(&cluster.data(3));

        let outcome = outcome_on(&cluster, cluster.data(3)).await;

        assert!(outcome.contains("belongs to cluster other"), "without its {missing}: {outcome}");
        assert_eq!(files_under(&cluster.data(3)), before);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partial_copy_from_an_earlier_release_is_refused_if_its_log_tells_and_otherwise_kept() {
    let cluster = Cluster::new(3).await;
    cluster.stop(3).await;
    for missing in ["state", "log"] {
        copy_partly(&cluster.data(3), missing);
        let files = files_under(&cluster.data(3).join("ledger"));
        files.iter().filter(|file| file.ends_with("owner")).for_each(|file| fs::remove_file(file).unwrap());
        let journal = files[0].strip_prefix(cluster.data(3).join("ledger")).unwrap();

        let outcome = outcome_on(&cluster, cluster.data(3)).await;

        assert_eq!(outcome.contains("belongs to cluster other"), missing == "state", "{outcome}");
        assert!(files_under(&cluster.data(3)).iter().any(|file| file.ends_with(journal)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_directory_above_a_data_directory_of_any_name_is_refused() {
    let cluster = Cluster::new(3).await;
    cluster.stop(3).await;

    let outcome = outcome_on(&cluster, cluster.data(3).parent().unwrap().into()).await;

    assert!(outcome.contains("is not a data directory"), "{outcome}");
}
