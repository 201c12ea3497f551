//! The files that a followed sweep leaves on this machine.
//!
//! The cluster holds them all, so one that cannot be written costs no verdict. Room is held back meanwhile for an
//! example of each group and for the reports. Printed lines come before those, and take from that room if they must.

use std::collections::hash_map::{Entry, HashMap};
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::anyhow;
use seedbed_fleet::client::{Client, ClientError, SweepUpdate};
use seedbed_fleet::ledger::{SavedVerdict, Sweep, SweepId};
use seedbed_format::{Digest, RunOutcome, Trace};
use seedbed_report::{Reporter, lend_room_to_output};
use seedbed_runner::Build;

use super::fetch::{keep_build, save_traces, write_run};
use crate::out::OutFolder;

/// The room that is held back is half of what is free, within these bounds. The reports need about the lower one.
const SPARE_BYTES_MIN: u64 = 1 << 20;
const SPARE_BYTES_MAX: u64 = 16 << 20;
/// The examples may take one such part of the room that was held back.
const EXAMPLES_DIVISOR: u64 = 4;

/// Where a followed sweep's artifacts and reports go.
pub struct Files<'a> {
    pub folder: &'a OutFolder,
    /// The submitted build, which saves downloading it again.
    pub local_build: Option<&'a Build>,
    /// Whether the build has been saved beside them, or that was tried.
    has_tried_build: bool,
    build_error: Option<anyhow::Error>,
    /// A file without a name, which holds the room.
    spare: Option<Arc<File>>,
    /// Why a run's file was not written. No more are downloaded after that, apart from examples.
    run_error: Option<anyhow::Error>,
    /// How many runs lack their files.
    missing: usize,
}

impl<'a> Files<'a> {
    pub fn new(folder: &'a OutFolder, local_build: Option<&'a Build>) -> Self {
        let (has_tried_build, build_error, spare, run_error, missing) = Default::default();
        Self { folder, local_build, has_tried_build, build_error, spare, run_error, missing }
    }

    /// Saves the file of each run that did not pass, and the build beside them. Returns the paths of those that could be
    /// written, by run.
    pub async fn save_artifacts(
        &mut self,
        client: &mut Client,
        update: &SweepUpdate,
        is_trusted: bool,
    ) -> Result<HashMap<u64, PathBuf>, ClientError> {
        let wanted: Vec<_> =
            update.verdicts.iter().filter(|saved| saved.verdict.outcome != RunOutcome::Pass).collect();
        // `seedbed compare` tries other sweeps' failures on the build, so reports need it even if every run passes.
        let needs_build =
            !wanted.is_empty() || !update.failing.is_empty() || self.folder.for_reports().is_some();
        if needs_build && !self.has_tried_build {
            self.build_error = local_error(self.keep_build(client, &update.sweep, is_trusted).await)?;
            self.has_tried_build = true;
            self.spare = hold_room(self.folder);
        }
        let mut paths = HashMap::new();
        if !wanted.is_empty() && self.run_error.is_none() {
            let name = |saved: &SavedVerdict, trace: &Trace| {
                self.folder.will_write_run(trace, saved.verdict.checksum)
            };
            self.run_error =
                local_error(save_traces(client, update.sweep.id, &wanted, name, &mut paths).await)?;
        }
        self.missing += wanted.len() - paths.len();
        Ok(paths)
    }

    async fn keep_build(&self, client: &mut Client, sweep: &Sweep, is_trusted: bool) -> anyhow::Result<()> {
        let directory = self.folder.path();
        self.folder.will_keep(sweep.spec.build)?;
        // The local file may have been rebuilt since it was submitted, and then the cluster's copy is needed.
        let submitted = self.local_build.filter(|build| build.digest() == sweep.spec.build);
        if submitted.is_some_and(|build| build.keep_in(directory).is_ok()) {
            return Ok(());
        }
        keep_build(client, &sweep.spec, directory, is_trusted).await
    }

    /// Gives up the room that was held back, and saves in part of it the examples that lack their files.
    pub async fn save_examples(
        &mut self,
        client: &mut Client,
        sweep: SweepId,
        reporter: &mut Reporter,
    ) -> anyhow::Result<()> {
        let held = self.spare.take().and_then(|spare| spare.metadata().ok());
        let mut room = held.map_or(0, |held| held.len() / EXAMPLES_DIVISOR);
        let mut saved = HashMap::new();
        for example in reporter.tally().examples().iter().filter(|it| it.is_smallest && it.file.is_none()) {
            if let Entry::Vacant(unsaved) = saved.entry(example.number) {
                let file = client.traces(sweep, vec![example.number]).await?.swap_remove(0);
                let Some(left) = room.checked_sub(file.len() as u64) else { continue };
                let Ok(path) = self.write(&file) else { continue };
                (room, self.missing) = (left, self.missing - 1);
                unsaved.insert(path);
            }
            let path = Trace::failure_path(&saved[&example.number], example.index);
            reporter.polished(example, &Trace::read(&path)?, &path);
        }
        Ok(())
    }

    fn write(&self, file: &[u8]) -> anyhow::Result<PathBuf> {
        let trace = Trace::decode(file)?;
        let path = self.folder.will_write_run(&trace, Digest::of(file))?;
        write_run(&path, file, &trace).map(|()| path)
    }

    /// Gives up the room that was held back, and says what was not written.
    pub fn finish(self, sweep: SweepId) -> anyhow::Result<()> {
        let runs = self.run_error.filter(|_| self.missing > 0);
        let (what, error) = match (runs, self.build_error) {
            (None, None) => return Ok(()),
            (None, Some(error)) => ("the build".into(), error),
            (Some(error), None) => (format!("the files of {} runs", self.missing), error),
            (Some(error), Some(_)) => (format!("the build and the files of {} runs", self.missing), error),
        };
        Err(anyhow!(
            "{what} could not be saved here ({error:#}); while the cluster keeps the sweep, `seedbed fetch {sweep} RUN \
             --with-build` gets a run's file"
        ))
    }
}

/// The bytes are random, since a file system may compress them.
fn hold_room(folder: &OutFolder) -> Option<Arc<File>> {
    let mut spare = Arc::new(tempfile::tempfile_in(folder.path()).ok()?);
    let disk = rustix::fs::fstatvfs(&spare).ok()?;
    let half = disk.f_bavail.saturating_mul(disk.f_frsize) / 2;
    let mut noise = vec![0; half.clamp(SPARE_BYTES_MIN, SPARE_BYTES_MAX) as usize];
    fastrand::fill(&mut noise);
    let _the_disk_may_be_full = spare.write_all(&noise);
    lend_room_to_output(&spare);
    Some(spare)
}

/// Sets this machine's errors apart from the cluster's, which end the command.
fn local_error(saved: anyhow::Result<()>) -> Result<Option<anyhow::Error>, ClientError> {
    match saved.map_err(anyhow::Error::downcast) {
        Ok(()) => Ok(None),
        Err(Ok(of_the_cluster)) => Err(of_the_cluster),
        Err(Err(error)) => Ok(Some(error)),
    }
}
