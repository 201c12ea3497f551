//! `seedbed wait` and `seedbed verdicts`, and the second half of `seedbed sweep`.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use seedbed_fleet::client::{Client, Follower, ReadUntil, SweepUpdate};
use seedbed_fleet::ledger::{AuditFinding, Sweep, SweepId, SweepSpec, SweepState};
use seedbed_fleet::protocol::sweeps::TooLittleMemory;
use seedbed_fleet::wire::KeyId;
use seedbed_format::{Artifact, Plan, RunOutcome, Trace};
use seedbed_report::{Audits, Output, Reporter, Saved, say};
use tokio::sync::watch;
use tokio::time::timeout;

use super::files::{Files, keeping_reports};
use super::process::stop_signal;
use super::selection::Selection;
use super::target::SweepArgs;
use super::twins;
use crate::exit::{Interrupted, after_report};
use crate::explain::Explainer;
use crate::out::OutFolder;
use crate::polish::Polisher;
use crate::suite::{highest_limits, start_report};

/// How long a sweep may have no worker before the user is told. After a failover it has none for a moment.
const IDLE_WARNING_DELAY: Duration = Duration::from_secs(5);
/// How long an interrupted command goes on saving files. A CI service may kill it 10 s after its first signal.
const FILES_GRACE: Duration = Duration::from_secs(5);

/// Follow a sweep to its end, from its first verdict
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seedbed wait 5be0c41ad9173f62 --cluster client.toml --out night")]
pub struct WaitArgs {
    #[command(flatten)]
    target: SweepArgs,
    /// Write artifacts here, and HTML, JUnit and Markdown reports too [default: only artifacts, in target/seedbed]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    // It lets another's sweep pass although it has known failures. It is off because a submitter's key would then run code
    // on this machine. Turn it on for a build that you would replay. See `journal/counting-known-failures.md`.
    /// Execute the sweep's build to polish its examples, even if another key submitted it
    #[arg(long)]
    trust_build: bool,
}

impl WaitArgs {
    pub async fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let folder = OutFolder::prepare(self.out.as_deref())?;
        folder.check_room_for_reports()?;
        let stop = stop_signal()?;
        let mut client = self.target.cluster.connect()?;
        let id = self.target.sweep;
        let mut following = Following::new(id, Some(Files::new(&folder, None, Selection::new(false))), json);
        following.trust = if self.trust_build { Trust::Any } else { Trust::Key(self.target.cluster.key()?) };
        let ended = tokio::select! {
            biased;
            () = following.finishing_files(stop) => Err(Interrupted(format!("; sweep {id} goes on")).into()),
            ended = following.follow(&mut client, ReadUntil::Ended) => ended,
        };
        following.report(ended)
    }
}

/// Show the verdicts that a sweep has saved so far, then a summary
#[derive(clap::Args)]
#[command(after_help = "Example:\n  seedbed verdicts 5be0c41ad9173f62 --cluster client.toml --json")]
pub struct VerdictsArgs {
    #[command(flatten)]
    target: SweepArgs,
}

impl VerdictsArgs {
    pub async fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let mut following = Following::new(self.target.sweep, None, json);
        // A summary of only some of the saved verdicts would say that the others are pending.
        following.follow(&mut self.target.cluster.connect()?, ReadUntil::CaughtUp).await?;
        following.report(Ok(()))
    }
}

/// Whose build may be executed on this machine.
enum Trust {
    None,
    Key(KeyId),
    Any,
}

/// What has been read of a sweep. It outlives [`follow`](Self::follow), so that an interrupted command still reports.
pub struct Following<'a> {
    id: SweepId,
    files: Option<Files<'a>>,
    json: bool,
    trust: Trust,
    /// Absent until the number of runs is known.
    reporter: Option<Reporter>,
    last: Option<SweepUpdate>,
    /// The sweep's plan, while the verdicts of the last update wait for their files.
    uncounted: watch::Sender<Option<Arc<Plan>>>,
    /// Why a line could not be printed.
    print_error: Option<io::Error>,
}

impl<'a> Following<'a> {
    pub fn new(id: SweepId, files: Option<Files<'a>>, json: bool) -> Self {
        let is_own = files.as_ref().is_some_and(|files| files.local_build.is_some());
        let trust = if is_own { Trust::Any } else { Trust::None };
        let uncounted = watch::Sender::default();
        Self { id, files, json, trust, reporter: None, last: None, uncounted, print_error: None }
    }

    /// Completes after `stop`, once the verdicts that have been read have their files, or have had a while to get them.
    pub fn finishing_files<S: Future<Output = ()>>(&self, stop: S) -> impl Future<Output = ()> + use<S> {
        let mut uncounted = self.uncounted.subscribe();
        async move {
            stop.await;
            let _the_report_says_so =
                timeout(FILES_GRACE, uncounted.wait_for(Option::is_none)).await.map(drop);
        }
    }

    /// Makes sure that there will be a report on `plan`, even if no verdict is ever read.
    pub fn start_report(&mut self, spec: &SweepSpec, plan: &Plan) {
        let folder = self.files.as_ref().and_then(|files| files.folder.for_reports());
        let output = Output { sweep: Some(self.id.to_string()), json: self.json, folder };
        let against = || spec.against.as_ref().map(|old| old.against.clone());
        self.reporter.get_or_insert_with(|| start_report(spec, plan, against(), output));
    }

    /// Reports each verdict of the sweep once. Dropping the future loses none that it has read.
    pub async fn follow(&mut self, client: &mut Client, until: ReadUntil) -> anyhow::Result<()> {
        let (sweep, plan) = client.open(self.id).await?;
        if until == ReadUntil::Ended {
            client.never_give_up(|delay| say(&delay));
        }
        self.start_report(&sweep.spec, &plan);
        let reporter = self.reporter.as_mut().expect("it was just started");
        if let Some(files) = &self.files {
            files.folder.remove_other_builds(sweep.spec.builds().map(|(build, _)| build))?;
        }
        let is_trusted = match self.trust {
            Trust::None => false,
            Trust::Key(own) => sweep.spec.submitter == Some(own),
            Trust::Any => true,
        };
        // An upgrade or a restore leaves no submitter. The build may well be this key's, and starts in a sandbox.
        let may_execute = is_trusted || sweep.spec.submitter.is_none();
        let trusting = self.files.as_ref().filter(|_| may_execute);
        let cores = std::thread::available_parallelism()?;
        let mut polisher = trusting.map(|files| Polisher::new(files.folder, sweep.spec.build, cores));
        let mut explainer = trusting.map(|files| Explainer::new(files.folder, cores));
        let limits = highest_limits(&sweep.spec);
        let mut changes =
            twins::examples(client, &sweep.spec, self.files.as_ref(), may_execute, is_trusted, limits).await;
        let (mut follower, plan) = (Follower::new(self.id, until), Arc::new(plan));
        let [mut had_workers_at, mut had_memory_at, mut could_save_at] = [Some(Instant::now()); 3];
        while let Some(update) = keeping_reports(reporter, follower.next(client)).await? {
            let update = &*self.last.insert(update);
            self.uncounted.send_replace(Some(plan.clone()));
            let artifacts = match &mut self.files {
                Some(files) => {
                    keeping_reports(reporter, files.save_artifacts(client, update, is_trusted)).await?
                }
                None => HashMap::new(),
            };
            self.uncounted.send_replace(None);
            match report_update(reporter, &plan, update, &artifacts, until)? {
                // Nobody reads on, as with `head`.
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Err(error.into()),
                printed => self.print_error = self.print_error.take().or(printed.err()),
            }
            for (number, check) in update.failing.iter().filter(|_| counts_failing(until, &update.sweep)) {
                let run = plan.run(*number).expect("the ledger has only planned runs");
                reporter.failing(*number, &run, check, None);
            }
            if let Some(files) = &mut self.files {
                let printed = files.report_early(update, &plan, reporter);
                self.print_error = self.print_error.take().or(printed.err());
                files.save_smallest(client, self.id, reporter).await?;
            }
            explainer.iter_mut().for_each(|explainer| explainer.advance(reporter));
            polisher.iter_mut().for_each(|polisher| polisher.work_ahead(reporter));
            changes.iter_mut().try_for_each(|changes| changes.poll(reporter))?;
            reporter.update_reports();
            if update.load.workers > update.load.workers_benched || !update.verdicts.is_empty() {
                had_workers_at = Some(Instant::now());
            } else if had_workers_at.take_if(|time| time.elapsed() > IDLE_WARNING_DELAY).is_some() {
                reporter.say(match update.load.workers {
                    0 if update.load.workers_evicted > 0 => {
                        "waiting: every worker's machine is evicted; `seedbed cluster readmit` takes one back"
                    }
                    0 => "waiting: the cluster has no workers; start one with `seedbed worker`",
                    _ => "waiting: every worker keeps failing and is benched; their logs say why",
                });
            }
            if !update.load.cannot_save {
                could_save_at = Some(Instant::now());
            } else if could_save_at.take_if(|time| time.elapsed() > IDLE_WARNING_DELAY).is_some() {
                reporter.say("waiting: the coordinators cannot save results; their disks may have no room");
            }
            match TooLittleMemory::check(&sweep.spec, update.load.memory_max) {
                Ok(()) => had_memory_at = Some(Instant::now()),
                Err(why) if had_memory_at.take_if(|time| time.elapsed() > IDLE_WARNING_DELAY).is_some() => {
                    reporter.say(&format!("warning: {why}"))
                }
                Err(_) => {}
            }
        }
        if let Some(last) = self.last.as_ref().filter(|last| !counts_failing(until, &last.sweep)) {
            for (number, _) in &last.failing {
                reporter.say(&format!("A check has failed in run {number}, whose verdict is not saved."));
            }
        }
        if let Some(files) = &mut self.files {
            files.save_examples(client, self.id, reporter).await?;
            // Polishing may take minutes.
            if reporter.tally().totals().fail > 0 && files.is_whole() {
                reporter.write_provisional_reports();
            }
        }
        drop(explainer);
        if let Some(changes) = &mut changes {
            changes.finish(reporter).await?;
        }
        if let Some(polisher) = polisher {
            return polish(client, &sweep, reporter, polisher).await;
        }
        let why_not = match &self.files {
            Some(_) => "another key submitted the build, so only `--trust-build` executes it",
            None => "`seedbed wait` does that, and `verdicts` executes no build",
        };
        leave_unpolished(client, self.id, reporter, why_not).await
    }

    /// The report, if it has been started.
    pub fn reporter(&mut self) -> Option<&mut Reporter> {
        self.reporter.as_mut()
    }

    /// Writes the reports however the following `ended`, and returns the exit status or the error.
    pub fn report(self, ended: anyhow::Result<()>) -> anyhow::Result<ExitCode> {
        let Some(mut reporter) = self.reporter else {
            return Err(ended.expect_err("following starts a report before it can end well"));
        };
        if let Some(last) = &self.last {
            if let Some(plan) = &*self.uncounted.borrow() {
                // The command has ended with an error already.
                drop(report_update(&mut reporter, plan, last, &HashMap::new(), ReadUntil::Ended));
                if last.verdicts.iter().any(|saved| saved.verdict.outcome != RunOutcome::Pass) {
                    reporter.say(&format!(
                        "warning: the last verdicts' files were not saved; `seedbed fetch {} RUN --with-build` gets one",
                        self.id
                    ));
                }
            }
            remark_on_end(&mut reporter, &last.sweep);
        }
        let ended = ended.and(self.print_error.map_or(Ok(()), |error| Err(error.into())));
        let saved = self.files.map_or(Ok(()), |files| files.finish(self.id));
        let ended = ended.and(saved);
        if let Err(error) = &ended {
            reporter.fail(error);
        }
        Ok(after_report(ended, reporter))
    }
}

/// Whether a run that has failed a check counts before it has a verdict. `verdicts` waits for that verdict only as long as
/// one can come.
fn counts_failing(until: ReadUntil, sweep: &Sweep) -> bool {
    until == ReadUntil::Ended || !matches!(sweep.state, SweepState::Open | SweepState::Paused)
}

/// Polishes the examples. The cluster stores each divergence, since a later client may not meet it.
async fn polish(
    client: &mut Client,
    sweep: &Sweep,
    reporter: &mut Reporter,
    mut polisher: Polisher<'_>,
) -> anyhow::Result<()> {
    polisher.start(reporter, sweep.spec.time_limit);
    while let Some((run, log_hash)) = polisher.next_divergence(reporter).await {
        client.report_mismatch(sweep.id, run, log_hash).await?;
    }
    Ok(())
}

/// Tells the report which known groups needed the polishing that they do not get.
async fn leave_unpolished(
    client: &mut Client,
    id: SweepId,
    reporter: &mut Reporter,
    why: &str,
) -> anyhow::Result<()> {
    let mut told = BTreeSet::new();
    for example in reporter.tally().examples() {
        if !example.is_known || told.contains(&example.group) {
            continue;
        }
        let trace = Trace::decode(&client.traces(id, vec![example.number]).await?.swap_remove(0))?;
        if trace.artifacts().get(example.index).is_some_and(Artifact::is_unpolished) {
            reporter.left_unpolished(&example, why);
            told.insert(example.group);
        }
    }
    Ok(())
}

/// Counts all of `update`, and returns whether its lines could be printed.
fn report_update(
    reporter: &mut Reporter,
    plan: &Plan,
    update: &SweepUpdate,
    artifacts: &HashMap<u64, PathBuf>,
    until: ReadUntil,
) -> anyhow::Result<io::Result<()>> {
    let totals = update.sweep.totals;
    reporter.not_started(totals.not_started);
    reporter.audits(Audits {
        done: totals.audit_matches + totals.audit_mismatches,
        pending: totals.audits_pending,
        abandoned: totals.audits_abandoned,
        cpu: totals.audit_cpu,
    });
    for audit in &update.mismatches {
        if let AuditFinding::Mismatch { difference, .. } = &audit.finding {
            reporter.mismatch(audit.run, &format!("repeated on {}\n{difference}", audit.worker));
        }
    }
    reporter.unlisted_mismatches(totals.audit_mismatches.saturating_sub(update.mismatches.len() as u64));
    for attempt in &update.unfinished {
        let whose = if attempt.by_audit { "its audit: " } else { "" };
        reporter.unfinished(attempt.run, &format!("{whose}{}", attempt.reason));
    }
    let mut printed = Ok(());
    for saved in &update.verdicts {
        let mut verdict = saved.verdict.unpack()?;
        verdict.cpu += saved.unfinished_cpu;
        // An inconclusive verdict counts its attempts itself.
        if verdict.outcome != RunOutcome::Inconclusive {
            verdict.attempts += saved.unfinished_attempts;
        }
        let run = plan.run(saved.run).expect("the ledger saves only planned runs");
        verdict.twin.iter().for_each(|twin| reporter.twin(saved.run, &run, twin));
        let artifact = artifacts.get(&saved.run).map(PathBuf::as_path);
        let saved = Saved { number: saved.run, run: &run, verdict: &verdict, artifact };
        if until == ReadUntil::Ended {
            printed = printed.and(reporter.new_failures(saved));
        }
        printed = printed.and(reporter.verdict(saved));
    }
    Ok(printed)
}

fn remark_on_end(reporter: &mut Reporter, sweep: &Sweep) {
    match sweep.state {
        SweepState::Cancelled => reporter.say("The sweep was cancelled."),
        SweepState::Stopped => reporter.stopped_by("failures"),
        SweepState::Full => {
            reporter.stopped_by("storage");
            reporter.say(&format!(
                "The sweep's verdicts and their files have reached its limit of {} MiB. Fix the failures, or raise --storage-limit.",
                sweep.spec.storage_limit.unwrap_or_default() >> 20
            ))
        }
        SweepState::Paused => {
            reporter.say("The sweep has been paused since it was restored. `seedbed resume` goes on with it.")
        }
        SweepState::Open | SweepState::Finished => {}
    }
}
