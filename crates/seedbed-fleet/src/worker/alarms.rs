//! A worker's unconfirmed alarms on disk, one to a file, so that a failure outlives the process that saw it.
//!
//! A disk that fails here costs only that: the alarm is in memory too, and has been sent.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use seedbed_format::encoding::tagged;
use seedbed_format::write_whole;

use crate::durable;
use crate::protocol::work::Alarm;

#[derive(Clone)]
pub(super) struct AlarmFiles {
    directory: PathBuf,
}

impl AlarmFiles {
    /// Each cluster's alarms are apart, since two clusters may give one id to different sweeps.
    pub fn new(data: &Path, cluster: &str) -> AlarmFiles {
        AlarmFiles { directory: data.join("alarms").join(cluster) }
    }

    /// The alarms that earlier processes left.
    pub fn recall(&self) -> Vec<Alarm> {
        let paths = fs::read_dir(&self.directory).into_iter().flatten().flatten().map(|entry| entry.path());
        let read = |path: &Path| anyhow::Ok(tagged::decode(&fs::read(path)?)?);
        paths
            .filter(|path| path.extension().is_some_and(|extension| extension == "alarm"))
            .filter_map(|path| {
                read(&path)
                    .inspect_err(|error| tracing::warn!("cannot read {}: {error}", path.display()))
                    .ok()
            })
            .collect()
    }

    pub fn keep(&self, alarm: &Alarm) {
        let write = || -> io::Result<()> {
            durable::create_directory(&self.directory)?;
            write_whole(&self.path_of(alarm.id), 0o600, |file| file.write_all(&tagged::encode(alarm)))?;
            durable::sync_directory(&self.directory)
        };
        if let Err(error) = write() {
            tracing::warn!("cannot keep an alarm in {}: {error}", self.directory.display());
        }
    }

    /// A file that stays is sent again by the next process, which changes nothing.
    pub fn forget(&self, id: u64) {
        let _ = fs::remove_file(self.path_of(id));
    }

    fn path_of(&self, id: u64) -> PathBuf {
        self.directory.join(format!("{id:016x}.alarm"))
    }
}
