//! Making again the examples whose files a client left on its cluster.
//!
//! A run fails in the same way wherever it is executed, so the build and the plan in a sweep's folder are enough.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use anyhow::Context;
use seedbed_format::{GroupId, Run, Series, Trace};
use seedbed_report::SweepFolder;
use seedbed_runner::{Build, Options, Runner};

use crate::out::{list_as_written, save_as};

/// The run and the group of each example, by its path.
type Origins = BTreeMap<PathBuf, (Run, GroupId)>;

/// The origins in each folder that has lacked a file.
#[derive(Default)]
pub(super) struct AbsentExamples(Mutex<BTreeMap<PathBuf, Origins>>);

impl AbsentExamples {
    /// Reads an example of `sweep`. If its `file` is absent, it is first written, by executing its run with the sweep's `build`.
    pub fn read(
        &self,
        file: &Path,
        sweep: &SweepFolder,
        build: impl FnOnce() -> anyhow::Result<Option<Build>>,
        options: &Options,
    ) -> anyhow::Result<Trace> {
        let origin = (!file.exists()).then(|| self.origin(file, sweep)).flatten();
        let Some((run, group)) = origin else { return Ok(Trace::read(file)?) };
        let lacks = |what| format!("its file was left on the cluster, and {what}");
        let build = build()?.with_context(|| lacks("its build is not here"))?;
        let limits = sweep.record.subject.limits;
        let options = Options {
            wall_limit: options.wall_limit.max(limits.time),
            memory_limit: options.memory_limit.max(limits.memory.unwrap_or_default()),
            ..options.clone()
        };
        let mut runner = Runner::start(&build, options)?;
        runner.set_known(sweep.record.known.symptoms_for(&run.scenario));
        let series = sweep.record.ordinary_series().find(|it| it.run(run.seed) == run);
        runner.set_ranges(series.map(Series::ranges).unwrap_or_default());
        let judged = runner.try_run(&run)?;
        let index = judged.verdict.failures.iter().position(|failure| failure.group() == group);
        let trace = index.and_then(|index| judged.trace.of_failure(index));
        let trace = trace.with_context(|| lacks("its run does not fail in that way here"))?;
        list_as_written(&sweep.path, file)?;
        save_as(file, &trace, &build)?;
        Ok(trace)
    }

    fn origin(&self, file: &Path, sweep: &SweepFolder) -> Option<(Run, GroupId)> {
        let mut folders = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let origins = folders.entry(sweep.path.clone()).or_insert_with(|| {
            // A record may come from anywhere, so its names must not lead out of its folder.
            let named = sweep.record.origins_of_examples().into_iter();
            let inside = named.filter(|(name, _)| name.file_name() == Some(name.as_os_str()));
            inside.map(|(name, origin)| (sweep.path.join(name), origin)).collect()
        });
        origins.get(file).cloned()
    }
}
