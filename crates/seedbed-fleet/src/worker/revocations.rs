//! The revoked keys of coordinators that a worker has heard of, on its disk, so that a restart with an old file trusts none again.
//!
//! Each line is signed by the cluster's authority, so one that is damaged or another cluster's is passed over.

use std::convert::Infallible;
use std::io::Write;
use std::path::{Path, PathBuf};

use seedbed_format::write_whole;

use crate::durable;
use crate::wire::{Endpoint, Revocation};

pub(super) struct RevocationFile(PathBuf);

impl RevocationFile {
    /// Tells `endpoint` of those that earlier processes have kept.
    pub fn recall(data: &Path, cluster: &str, endpoint: &Endpoint) -> RevocationFile {
        let path = data.join(format!("revoked-{cluster}"));
        let text = std::fs::read(&path).unwrap_or_default();
        let parse = |line: &str| Revocation::try_from(line.to_owned()).ok();
        endpoint.hear_revocations(String::from_utf8_lossy(&text).lines().filter_map(parse).collect());
        RevocationFile(path)
    }

    pub async fn keep(&self, endpoint: &Endpoint) -> Infallible {
        let mut kept = 0;
        loop {
            let (revocations, path) = (endpoint.revocations_beyond(kept).await, self.0.clone());
            kept = revocations.len();
            let text = String::from_iter(revocations.into_iter().map(|it| String::from(it) + "\n"));
            let write = move || {
                write_whole(&path, 0o600, |file| file.write_all(text.as_bytes()))?;
                durable::sync_directory(path.parent().expect("it is in the data directory"))
            };
            if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
                tracing::warn!("cannot keep the revoked keys in {}: {error}", self.0.display());
            }
        }
    }
}

#[tokio::test]
async fn a_worker_that_restarts_with_an_old_file_still_refuses_a_revoked_coordinator() {
    use crate::config::{self, Layout, WorkerConfig};

    let directory = tempfile::tempdir().unwrap();
    let files = config::init(directory.path(), &Layout { coordinators: vec!["127.0.0.1:0".into()] }).unwrap();
    let old_file = WorkerConfig::load(&files.worker()).unwrap().0.cluster;
    let key = config::revoke(&files, files.coordinator(1).to_str().unwrap()).unwrap();
    let start = || {
        let endpoint = Endpoint::new(&old_file).unwrap();
        (RevocationFile::recall(directory.path(), &old_file.id, &endpoint), endpoint)
    };
    let (file, first) = start();

    first.hear_revocations(WorkerConfig::load(&files.worker()).unwrap().1.revocations());
    tokio::select! {
        never = file.keep(&first) => match never {},
        () = async { while !file.0.exists() { tokio::task::yield_now().await } } => {}
    }

    assert_eq!(start().1.revoked_coordinators(), [key]);
}
