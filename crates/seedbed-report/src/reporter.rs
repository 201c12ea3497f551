//! Everything that a command prints and writes about a sweep, from the first verdict to the last.

mod twins;

use crate::file_names::HTML;
use crate::files;
use crate::files::plots::Plots;
use crate::files::results::OpenedArtifact;
use crate::json::{self, FailureLine, GroupLine, SummaryLine, VerdictLine};
use crate::measurements::{self, Measurements};
use crate::progress::{Progress, say};
use crate::record::Subject;
use crate::status::Status;
use crate::story;
use crate::tally::{Audits, Example, FailingRun, GroupExample, Saved, Tally};
use crate::text::{command, counted, printable};
use seedbed_format::{FailureSummary, FaultyRegression, GroupId, Run, RunOutcome, Trace, VirtualTime};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Instant;

/// How many runs that did not pass get a line as they arrive. A failure gets one only if its group is new.
const ANNOUNCED_MAX: usize = 20;
/// How many groups' stories the terminal gets. The HTML report has more.
const STORIES_MAX: usize = 3;

/// Where a sweep's results go.
#[derive(Clone, Debug, Default)]
pub struct Output {
    /// The sweep's id, if it ran on a cluster.
    pub sweep: Option<String>,
    /// Whether to print JSON lines on standard output.
    pub json: bool,
    /// The folder for the HTML, JUnit and Markdown reports, if they are wanted.
    pub folder: Option<PathBuf>,
}

/// Feeds a [`Tally`], showing progress as it goes and reporting at the end.
pub struct Reporter {
    tally: Tally,
    output: Output,
    subject: Option<Subject>,
    progress: Progress,
    announced: usize,
    /// The checks whose failure has been told before its verdict.
    told_early: BTreeSet<String>,
    /// The new groups of which a failure has been told.
    caught: BTreeSet<GroupId>,
    started: Instant,
    plots: Plots,
    measurements: Measurements,
    provisional: files::Provisional,
}

impl Reporter {
    /// Removes the reports and pages that an earlier sweep wrote in `folder`.
    pub fn remove_reports(folder: &Path) -> io::Result<()> {
        files::remove_reports(folder)
    }

    /// Fails if a report would replace a file in `folder` that seedbed did not write.
    pub fn check_room_for_reports(folder: &Path) -> io::Result<()> {
        files::check_room(folder)
    }

    /// Starts showing progress.
    pub fn start(mut tally: Tally, output: Output) -> Self {
        tally.sweep.clone_from(&output.sweep);
        let progress = Progress::start(&tally);
        let (started, plots) = (Instant::now(), Plots::default());
        let measurements = Measurements::default();
        Self {
            tally,
            output,
            subject: None,
            progress,
            announced: 0,
            told_early: BTreeSet::new(),
            caught: BTreeSet::new(),
            started,
            plots,
            measurements,
            provisional: files::Provisional::new(started),
        }
    }

    /// Says what the reports are about. Without this there is no `report.json`.
    #[must_use]
    pub fn about(mut self, subject: Subject) -> Self {
        self.progress.follow(&subject.plan);
        self.tally.ends.plan = Some(subject.plan.clone());
        Self { subject: Some(subject), ..self }
    }

    /// What is known so far.
    pub fn tally(&self) -> &Tally {
        &self.tally
    }

    /// Counts a run that has failed a check and has no verdict yet, and tells the first of each check. Its unshrunk `file`
    /// is removed when its verdict's comes.
    pub fn failing(&mut self, number: u64, run: &Run, check: &str, file: Option<&Path>) {
        let Some(failing) = self.tally.add_failing(number, run, check, file) else { return };
        // A failure that looks like a known one gets no file.
        let notice = (!failing.may_be_known || file.is_some()).then(|| failing.notice());
        self.progress.update(&self.tally);
        self.provisional.is_stale = true;
        if let Some(notice) = notice
            && self.told_early.len() < ANNOUNCED_MAX
            && self.told_early.insert(check.into())
        {
            self.say(&notice);
        }
    }

    /// Notes that a run waits in the queue. It is pending until its verdict comes.
    pub fn queued(&mut self, number: u64) {
        self.tally.queued.insert(number);
        self.progress.update(&self.tally);
    }

    /// Whether a shrunk failure is worth a file of its own ahead of its verdict, as the first of a new group is.
    pub fn awaits_catch(&self, number: u64, run: &Run, failure: &FailureSummary) -> bool {
        self.is_new(number, run, failure) && !self.caught.contains(&failure.group())
    }

    /// Tells of such a failure, which is in `file`. The result can no longer be better than red.
    pub fn caught(
        &mut self,
        number: u64,
        run: &Run,
        failure: &FailureSummary,
        file: &Path,
    ) -> io::Result<()> {
        self.tally.add_failing(number, run, &failure.check, None);
        self.tally.failing.entry(number).and_modify(|failing| failing.catch(failure.group(), file));
        self.provisional.is_stale = true;
        if self.caught.len() < ANNOUNCED_MAX {
            let (check, replay) = (&failure.check, command("replay", file));
            self.say(&printable(&format!(
                "A new failure has been shrunk: {check} in run {number}; {replay} --shrunk"
            )));
        }
        self.caught.insert(failure.group());
        self.print(&FailureLine::new(number, run, failure, Some(file)))
    }

    /// Prints the new failures of a verdict that is about to be reported, apart from those that were [caught](Self::caught).
    pub fn new_failures(&mut self, Saved { number, run, verdict, artifact }: Saved<'_>) -> io::Result<()> {
        for (index, failure) in verdict.failures.iter().enumerate() {
            let is_told =
                self.tally.failing.get(&number).is_some_and(|it| it.caught.contains(&failure.group()));
            if !is_told && self.is_new(number, run, failure) {
                self.caught.insert(failure.group());
                let file = artifact.map(|path| Trace::failure_path(path, index));
                self.print(&FailureLine::new(number, run, failure, file.as_deref()))?;
            }
        }
        Ok(())
    }

    fn is_new(&self, number: u64, run: &Run, failure: &FailureSummary) -> bool {
        let is_known = self.tally.known.list.entry_for(&run.scenario, failure).is_some();
        !(is_known || self.tally.has_verdict(number) || self.tally.expects_failure(number))
    }

    /// Forgets the failing runs, for when the result is complete without them.
    pub fn forget_failing(&mut self) {
        std::mem::take(&mut self.tally.failing).values().for_each(remove_unshrunk);
    }

    /// Counts and prints a verdict, unless its run has been reported already.
    pub fn verdict(&mut self, saved: Saved<'_>) -> io::Result<()> {
        self.tally
            .failing
            .get(&saved.number)
            .filter(|_| saved.artifact.is_some())
            .into_iter()
            .for_each(remove_unshrunk);
        let groups = self.tally.groups.count_new();
        if !self.tally.record(saved) {
            return Ok(());
        }
        self.progress.update(&self.tally);
        self.provisional.is_stale = true;
        self.plots.add(self.started.elapsed(), saved.verdict);
        self.measurements.add(saved, self.subject.as_ref().map(|subject| &subject.plan));
        let is_notable = match saved.verdict.outcome {
            RunOutcome::Pass => false,
            RunOutcome::Fail => self.tally.groups.count_new() > groups,
            RunOutcome::Diverged | RunOutcome::Inconclusive => true,
        };
        if is_notable && self.announced < ANNOUNCED_MAX {
            self.announced += 1;
            let word = Status::from(saved.verdict.outcome).word();
            let example = Example::of_first_new(saved, &self.tally.known.list);
            let check = example.failure.as_ref().map(|failure| format!("{} in ", failure.check));
            let title = example.title();
            self.say(&printable(&format!("{word} {}{title}", check.unwrap_or_default())));
        }
        if let Some(search) = &saved.verdict.coverage.search {
            self.say(&printable(&format!("{} seed {}: {search}", saved.run.scenario, saved.run.seed)));
            self.print(&json::SearchLine::new(saved.number, search))?;
        }
        self.print(&VerdictLine::from(saved))
    }

    /// No line follows one that was lost, so output that has a summary is whole.
    fn print(&mut self, line: &impl serde::Serialize) -> io::Result<()> {
        if self.output.json { json::print(line).inspect_err(|_| self.output.json = false) } else { Ok(()) }
    }

    /// Shows that examples are being polished.
    pub fn polishing(&self) {
        self.progress.show_polishing();
    }

    /// See [`Tally::add_file`].
    pub fn add_file(&mut self, number: u64, path: &Path) {
        self.tally.add_file(number, path);
    }

    /// See [`Tally::polished`].
    pub fn polished(&mut self, example: &GroupExample, trace: &Trace, file: &Path) {
        self.tally.polished(example, trace, Some(file));
        // Others may take much longer.
        if let Some(artifact) = trace.artifact().filter(|_| example.is_large && !example.is_known) {
            let (nodes, replay) = (counted(artifact.shrunk.log.nodes, "node"), command("replay", file));
            self.say(&printable(&format!("The example of {} has {nodes}: {replay} --shrunk", example.group)));
        }
    }

    /// See [`Tally::example_diverged`].
    pub fn example_diverged(&mut self, example: &GroupExample, difference: &dyn std::fmt::Display) {
        self.tally.example_diverged(example, difference);
    }

    /// Notes why an example stays as it is. If it is a known one, the sweep cannot pass.
    pub fn left_unpolished(&mut self, example: &GroupExample, why: &str) {
        match example.is_known {
            true => self.tally.left_unpolished(example.group, why),
            false => self.say(&format!("warning: the example of {} was not polished: {why}", example.group)),
        }
    }

    /// See [`Tally::add_regression`].
    pub fn add_regression(&mut self, regression: FaultyRegression) {
        self.tally.add_regression(regression);
    }

    /// Notes that no kept regression could be tried, since the build's package is not on this machine.
    pub fn lacks_package(&mut self) {
        self.tally.lacks_package = true;
    }

    /// See [`Tally::unfinished`].
    pub fn unfinished(&mut self, number: u64, reason: &str) {
        self.tally.unfinished(number, reason);
        self.progress.update(&self.tally);
    }

    /// See [`Tally::stop_early`]. The reports say `why`.
    pub fn stop_early(&mut self, why: &'static str) {
        self.tally.stopped_early = Some(why);
        self.tally.stop_early();
    }

    /// See [`Tally::not_started`].
    pub fn not_started(&mut self, runs: u64) {
        self.tally.not_started(runs);
    }

    /// See [`Tally::stopped_by`].
    pub fn stopped_by(&mut self, limit: &'static str) {
        self.tally.stopped_by(limit);
    }

    /// See [`Tally::audits`].
    pub fn audits(&mut self, audits: Audits) {
        self.provisional.is_stale |= audits != self.tally.audits;
        self.tally.audits(audits);
        self.progress.update(&self.tally);
    }

    /// See [`Tally::mismatch`].
    pub fn mismatch(&mut self, number: u64, difference: &str) {
        self.tally.mismatch(number, difference);
    }

    /// See [`Tally::unlisted_mismatches`].
    pub fn unlisted_mismatches(&mut self, count: u64) {
        self.tally.unlisted_mismatches(count);
    }

    /// Shows how far the runs with these seeds have got.
    pub fn long_runs(&self, times: &BTreeMap<u64, VirtualTime>) {
        self.progress.show_long_runs(times);
    }

    /// Prints a remark without disturbing the progress bar.
    pub fn say(&self, text: &str) {
        self.progress.say(text);
    }

    /// Notes that the command ends with this error, so that its reports are not green even if every run has passed.
    /// Polishing comes last, so it has not finished.
    pub fn fail(&mut self, error: &dyn std::fmt::Display) {
        for example in self.tally.examples().iter().filter(|example| example.is_known) {
            self.tally.left_unpolished(example.group, "the command ended first");
        }
        self.tally.error = Some(format!("{error:#}"));
    }

    /// Writes provisional reports if there is news, and the last were written a few seconds ago.
    pub fn update_reports(&mut self) {
        if self.provisional.is_due() {
            self.write_provisional_reports();
        }
    }

    /// Writes reports of what is known so far, if reports are wanted. They are never green.
    pub fn write_provisional_reports(&mut self) {
        let (Some(folder), began) = (&self.output.folder, Instant::now()) else { return };
        self.tally.is_provisional = true;
        let results = files::SweepResults {
            id: self.output.sweep.as_deref(),
            subject: self.subject.as_ref(),
            tally: &self.tally,
            folder,
            elapsed: self.started.elapsed(),
            plots: &self.plots,
            smallest: &OpenedArtifact::read(&self.tally),
            measurements: &self.measurements.finish(),
        };
        self.provisional.write(&results, began);
        self.tally.is_provisional = false;
    }

    /// Prints the closing report and the summary line, and writes the reports.
    pub fn finish(mut self) -> io::Result<Status> {
        let changes_printed = self.close_changes();
        let Self { mut tally, output, subject, progress, started, plots, measurements, provisional, .. } =
            self;
        drop(progress);
        let (elapsed, smallest) = (started.elapsed(), OpenedArtifact::read(&tally));
        // A folded group's story is told only if there is no other.
        let told = smallest
            .iter()
            .enumerate()
            .filter(|(place, one)| !one.is_known && (!one.is_folded || *place == 0));
        for (_, OpenedArtifact { trace, file, .. }) in told.take(STORIES_MAX) {
            say(&format!("\n{}", story(trace, Some(file))));
        }
        let changes = tally.twins.iter().flat_map(|twins| twins.unaccepted());
        changes
            .filter_map(|it| it.story(None))
            .take(STORIES_MAX)
            .for_each(|story| say(&format!("\n{story}")));
        if measurements.left_out > 0 {
            let count = measurements.left_out;
            say(&format!(
                "warning: measurements have too many names, so {count} values are in no percentile"
            ));
        }
        let measurements = measurements.finish();
        say(&format!("\n{}{tally}", measurements::table(&measurements)));
        let sweep = output.sweep.as_deref();
        let write_reports = |folder: &Path, tally: &Tally, smallest: &[OpenedArtifact<'_>]| {
            let results = files::SweepResults {
                id: sweep,
                subject: subject.as_ref(),
                tally,
                folder,
                elapsed,
                plots: &plots,
                smallest,
                measurements: &measurements,
            };
            provisional.remove_other_pages(&results);
            files::write_reports(&results)
        };
        // The reports come first, so that a script that has read the summary line finds them.
        let written = output.folder.as_ref().map_or(Ok(()), |folder| {
            write_reports(folder, &tally, &smallest)?;
            say(&printable(&format!("Report: {}", folder.join(HTML).display())));
            Ok(())
        });
        let print = || {
            measurements.iter().try_for_each(json::print)?;
            tally.judged_tolerances().iter().try_for_each(json::print)?;
            GroupLine::all(&tally).try_for_each(|line| json::print(&line))?;
            json::print(&SummaryLine::new(sweep, &tally))
        };
        let printed = if output.json { print() } else { Ok(()) };
        let Err(failed) = changes_printed.and(printed).and(written) else { return Ok(tally.status()) };
        // The command exits with this error, so no green report may stay.
        if let Some(folder) = output.folder.as_ref().filter(|_| tally.status() == Status::Passed) {
            tally.error = Some(failed.to_string());
            write_reports(folder, &tally, &OpenedArtifact::read(&tally))
                .or_else(|_| files::remove_reports(folder))?;
        }
        Err(failed)
    }
}

fn remove_unshrunk(failing: &FailingRun) {
    // A file that stays is still a true record of its run.
    _ = failing.file.as_ref().map(std::fs::remove_file);
}
