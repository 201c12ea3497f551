//! A worker's unconfirmed alarms on disk, one to a file, so that a failure outlives the process that saw it.
//!
//! A file's name alone says enough to keep its run from being green. So an alarm survives damage to its contents, and a
//! disk that has no room for them. One that takes no name either leaves the alarm in memory, from where it is sent.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use seedbed_format::encoding::tagged;
use seedbed_format::{Digest, write_whole};
use seedbed_runner::FailureAlarm;

use crate::durable;
use crate::protocol::work::{Alarm, Job};

/// Stands for the check of an alarm of which only the name is left.
const LOST_CHECK: &str = "(its name was lost on the worker's disk)";

#[derive(Clone)]
pub(super) struct AlarmFiles {
    directory: PathBuf,
    /// By the alarm's id.
    paths: Arc<Mutex<HashMap<u64, PathBuf>>>,
}

impl AlarmFiles {
    /// Each cluster's alarms are apart, since two clusters may give one id to different sweeps.
    pub fn new(data: &Path, cluster: &str) -> AlarmFiles {
        AlarmFiles { directory: data.join("alarms").join(cluster), paths: Arc::default() }
    }

    /// The alarms that earlier processes left. It is an error if there may be one that cannot be sent.
    pub fn recall(&self) -> anyhow::Result<Vec<Alarm>> {
        let listed = fs::read_dir(&self.directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let entries = match listed {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
                Vec::new()
            }
            listed => listed.map_err(|error| unreadable(&self.directory).context(error))?,
        };
        let paths = entries.iter().map(|entry| entry.path());
        let recall = |path: PathBuf| {
            let alarm = read(&path).ok_or_else(|| unreadable(&path))?;
            self.paths().insert(alarm.id, path);
            Ok(alarm)
        };
        paths
            .filter(|path| path.extension().is_some_and(|extension| extension == "alarm"))
            .map(recall)
            .collect()
    }

    pub fn keep(&self, alarm: &Alarm) {
        let contents = tagged::encode(alarm);
        let path = self.directory.join(name_of(alarm, &contents));
        let write = || -> io::Result<()> {
            durable::create_directory(&self.directory)?;
            if write_whole(&path, 0o600, |file| file.write_all(&contents)).is_err() {
                File::create(&path)?;
            }
            durable::sync_directory(&self.directory)
        };
        if let Err(error) = write() {
            tracing::warn!("cannot keep an alarm in {}: {error}", self.directory.display());
        }
        self.paths().insert(alarm.id, path);
    }

    /// Makes the directory while the disk has room for it. If that fails, [`keep`](Self::keep) tries again, and says why.
    pub fn prepare(&self) {
        let _ = durable::create_directory(&self.directory);
    }

    /// A file that stays is sent again by the next process, which changes nothing.
    pub fn forget(&self, id: u64) {
        let path = self.paths().remove(&id);
        let _ = path.map(fs::remove_file);
    }

    fn paths(&self) -> MutexGuard<'_, HashMap<u64, PathBuf>> {
        self.paths.lock().expect("nothing panics under this lock")
    }
}

fn unreadable(path: &Path) -> anyhow::Error {
    anyhow::anyhow!(
        "{} cannot be read, and may be the only record of a run that failed; distrust the sweeps that were open when \
         this worker last ran, and remove it",
        path.display()
    )
}

fn checksum(contents: &[u8]) -> String {
    format!("{:.16}", Digest::of(contents))
}

fn name_of(Alarm { id, job, seen, later, is_note, .. }: &Alarm, contents: &[u8]) -> String {
    let what = match seen.check {
        Some(_) => "failed",
        None if *is_note => "passed",
        None => "diverged",
    };
    // A name has no room for later failures, so no verdict may seem to agree with it.
    let log_hash = if later.is_empty() { seen.log_hash } else { Digest::default() };
    let kind = if job.is_audit() { "audit" } else { "run" };
    format!("{id:016x}-{}-{kind}-{}-{what}-{log_hash}-{}.alarm", job.sweep, job.run, checksum(contents))
}

fn read(path: &Path) -> Option<Alarm> {
    let contents = fs::read(path).unwrap_or_default();
    let parts = Vec::from_iter(path.file_stem()?.to_str()?.split('-'));
    match parts[..] {
        [id, sweep, kind, run, what, log_hash, sum] if sum != checksum(&contents) => {
            tracing::warn!("{} is damaged, so only what its name says is reported", path.display());
            let job =
                Job { sweep: sweep.parse().ok()?, run: run.parse().ok()?, kind: (kind == "audit").into() };
            let seen = FailureAlarm {
                check: (what == "failed").then(|| LOST_CHECK.into()),
                log_hash: log_hash.parse().ok()?,
            };
            Some(Alarm {
                id: u64::from_str_radix(id, 16).ok()?,
                is_note: what == "passed",
                ..Alarm::new(job, seen)
            })
        }
        // Until 0.4.0 a name had only the id.
        _ => tagged::decode(&contents).ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::SweepId;

    fn alarm() -> Alarm {
        Alarm::new(
            Job::run(SweepId(7), 3),
            FailureAlarm { check: Some("c".into()), log_hash: Digest::of(b"log") },
        )
    }

    #[test]
    fn an_alarm_still_names_its_run_and_its_log_whatever_becomes_of_its_contents() {
        let (data, alarm) = (tempfile::tempdir().unwrap(), alarm());
        let files = AlarmFiles::new(data.path(), "cluster");
        files.keep(&alarm);
        assert_eq!(files.recall().unwrap(), std::slice::from_ref(&alarm));

        let path = files.paths()[&alarm.id].clone();
        let whole = fs::read(&path).unwrap();
        for place in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[place] ^= 1;
            for damaged in [&whole[..place], &flipped] {
                fs::write(&path, damaged).unwrap();
                let seen = FailureAlarm { check: Some(LOST_CHECK.into()), ..alarm.seen };
                assert_eq!(files.recall().unwrap(), [Alarm { seen, ..alarm.clone() }]);
            }
        }
    }

    #[test]
    fn an_alarm_of_0_4_0_is_recalled_and_forgotten_and_a_damaged_one_is_an_error() {
        let (data, alarm) = (tempfile::tempdir().unwrap(), alarm());
        let files = AlarmFiles::new(data.path(), "cluster");
        files.prepare();
        let path = files.directory.join(format!("{:016x}.alarm", alarm.id));
        fs::write(&path, tagged::encode(&alarm)).unwrap();
        assert_eq!(files.recall().unwrap(), std::slice::from_ref(&alarm));
        files.forget(alarm.id);
        assert_eq!(files.recall().unwrap(), []);

        fs::write(&path, "").unwrap();
        assert!(files.recall().unwrap_err().to_string().contains(path.to_str().unwrap()));
    }
}
