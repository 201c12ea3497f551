//! `seedbed sweep`.

use std::convert::Infallible;
use std::fs;
use std::num::{NonZeroU32, NonZeroU64};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::NonEmptyStringValueParser;
use seedbed_fleet::client::{Client, ClientError, ReadUntil};
use seedbed_fleet::config::ClientConfig;
use seedbed_fleet::ledger::{SweepId, SweepSpec};
use seedbed_fleet::local::{ClusterSize, LocalCluster};
use seedbed_fleet::protocol::sweeps::{Rejection, TooLittleMemory};
use seedbed_fleet::wire::Endpoint;
use seedbed_fleet::worker::Capacity;
use seedbed_format::{Digest, FaultyRegression, Suite};
use seedbed_report::{json, say, shell_word};
use seedbed_runner::{Build, Error};

use super::files::Files;
use super::follow::Following;
use super::process::stop_signal;
use super::selection::Selection;
use crate::args::{BuildArgs, LimitArgs, OffsetArgs, positive_duration};
use crate::exit::{BadInput, Interrupted};
use crate::kept::beside_runs;
use crate::out::OutFolder;
use crate::suite::{AUDIT_DEFAULT, BuiltSuite, per_thousand, spec_of};
use crate::twin::{AgainstArgs, check_apart};

/// By default a sweep may store this much, which holds some 90,000 failures, and the next for each run, which holds a pass.
const STORAGE_BYTES: u64 = 8 << 30;
const STORAGE_BYTES_PER_RUN: u64 = 2 << 10;

const EXAMPLES: &str = "\
Examples:
  seedbed sweep suites/smoke.toml
  seedbed sweep suites/nightly.toml --cluster client.toml --out night
  seedbed sweep suites/nightly.toml --cluster client.toml --for 6h --seed-offset 7_000_000_000
  seedbed sweep suites/nightly.toml --cluster client.toml --detach --audit 100";

/// Run a suite on a cluster, with one durable verdict for each run
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The file that lists the runs
    suite: PathBuf,
    /// The cluster's client.toml [default: start a cluster on this machine, and stop it afterwards]
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Wait for a leader if there is none, print the sweep's id and return. `seedbed wait` follows it later
    #[arg(long, requires = "cluster")]
    detach: bool,
    // A retried submission is then the same sweep. It is off because only the caller knows what counts as a retry, so
    // set it in CI. The gain was not measured, and no journal entry has it.
    /// Make one sweep however often this is submitted, as when a CI job is retried. Any text that is
    /// unique to the job will do
    #[arg(long, value_name = "TEXT", requires = "cluster", value_parser = NonEmptyStringValueParser::new())]
    key: Option<String>,
    /// Write artifacts here, and HTML, JUnit and Markdown reports too [default: only artifacts, in target/seedbed]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    // Auditing every run finds rarer nondeterminism, and doubles a sweep's work, so the default is 5%. Raise it for new
    // code or new machines. See `journal/figures-of-0.1.0.md` and `journal/fleet-histories.md`.
    /// The share of runs to repeat on another machine, comparing hashes
    #[arg(long, value_name = "PERCENT", default_value = AUDIT_DEFAULT, value_parser = per_thousand)]
    audit: u16,
    // This saves the fleet's time on a broken build. It is off because the remaining runs may have other bugs, so set
    // it for checks before a merge. The gain was not measured, and no journal entry has it.
    /// End the sweep once this many runs have failed or diverged. Known failures count too
    #[arg(long, value_name = "N")]
    stop_after: Option<NonZeroU64>,
    // It is off because a suite's runs are what its author asked for. Set it when a night must end by morning. See
    // `journal/a-night-as-a-length-of-time.md`.
    /// Stop starting runs after this long, such as 6h. The suite's tables advance in proportion, and runs that have
    /// started are finished
    #[arg(long = "for", value_name = "TIME", value_parser = positive_duration)]
    time_limit: Option<Duration>,
    /// End the sweep once its verdicts and their files take this much [default: 8192, and 2 KiB for each run, or what
    /// fits the cluster]
    #[arg(long, value_name = "MiB")]
    storage_limit: Option<NonZeroU32>,
    #[command(flatten)]
    offset: OffsetArgs,
    #[command(flatten)]
    against: AgainstArgs,
    /// The build that it names, once that has been read.
    #[arg(skip)]
    old_build: Option<Build>,
    #[command(flatten)]
    limits: LimitArgs,
    #[command(flatten)]
    build: BuildArgs,
}

fn id_for_key(key: &str) -> SweepId {
    SweepId(u64::from_be_bytes(*Digest::of(key.as_bytes()).0.first_chunk().expect("a digest has 32 bytes")))
}

impl Args {
    pub async fn execute(mut self, json: bool) -> anyhow::Result<ExitCode> {
        let folder = OutFolder::prepare(self.out.as_deref())?;
        let mut suite = Suite::read(&self.suite)?;
        suite.offset_seeds(self.offset.seed_offset)?;
        // A wrong file is reported before a long compilation rather than after it.
        let endpoint = self.cluster.as_deref().map(ClientConfig::load).transpose()?;
        self.old_build = self.against.open()?;
        let build = self.build.resolve_for_suite(&suite)?;
        check_apart(self.old_build.as_ref(), &build, &self.build)?;
        if self.old_build.iter().chain([&build]).any(|build| build.environment().is_some()) {
            let why = "the build loads a shared library that cargo compiled, which workers do not get; link it statically";
            return Err(BadInput(why.into()).into());
        }
        if !self.detach {
            folder.check_room_for_reports()?;
        }
        // A cluster has no package. So its sweep stores what came of the kept regressions, for whoever follows it later.
        let (cores, comes_first) = (std::thread::available_parallelism()?, endpoint.is_some());
        let built = BuiltSuite { file: &self.suite, suite: &suite, build: &build };
        let mut kept =
            built.begin(&self.limits, if comes_first { cores } else { beside_runs(cores) }, &folder)?;

        let (id, plan) =
            (self.key.as_deref().map_or_else(|| SweepId(fastrand::u64(..)), id_for_key), suite.plan());
        let files = Files::new(&folder, Some(&build), Selection::new(self.cluster.is_none()));
        let mut following = Following::new(id, Some(files), json);
        let stop = following.finishing_files(stop_signal()?);
        let sweep = async {
            let Some(endpoint) = endpoint else {
                let sweep = self.sweep_locally(&folder, id, &suite, &build, &mut following);
                return tokio::try_join!(sweep, kept.follow(json)).map(drop);
            };
            kept.follow(json).await?;
            self.sweep_on(&endpoint, id, (&suite, &kept.faults()), &build, &mut following).await
        };
        let ended = tokio::select! {
            biased;
            () = stop => None,
            ended = sweep => Some(ended),
        };
        if kept.has_faults() && !self.detach {
            following.start_report(&self.spec(&suite, &build), plan);
        }
        following.reporter().into_iter().for_each(|reporter| kept.add_to(reporter));
        match ended {
            Some(Ok(())) if self.detach => Ok(kept.status().into()),
            Some(ended) => following.report(ended),
            None => {
                following.start_report(&self.spec(&suite, &build), plan);
                following.report(Err(self.interruption(id).into()))
            }
        }
    }

    fn spec(&self, suite: &Suite, build: &Build) -> SweepSpec {
        let mut spec = spec_of(suite, build, &self.limits, self.time_limit);
        spec.tables.0.retain(|table| self.time_limit.is_some() || !table.is_plain());
        let usual_storage = STORAGE_BYTES + STORAGE_BYTES_PER_RUN * suite.plan().len();
        SweepSpec {
            name: self.suite.file_name().unwrap_or_default().to_string_lossy().into_owned(),
            audits_per_thousand: self.audit,
            stop_after_failures: self.stop_after.map(NonZeroU64::get),
            storage_limit: Some(self.storage_limit.map_or(usual_storage, |mib| u64::from(mib.get()) << 20)),
            ..spec
        }
    }

    fn interruption(&self, id: SweepId) -> Interrupted {
        let Some(cluster) = &self.cluster else {
            return Interrupted("; the local cluster has been stopped".into());
        };
        Interrupted(format!(
            "; if sweep {id} was submitted it goes on. `seedbed wait {id} --cluster {}` follows it, and \
             `seedbed cancel` ends it",
            shell_word(&cluster.to_string_lossy())
        ))
    }

    async fn sweep_locally(
        &self,
        folder: &OutFolder,
        id: SweepId,
        suite: &Suite,
        build: &Build,
        following: &mut Following<'_>,
    ) -> anyhow::Result<()> {
        let seedbed = std::env::current_exe()?;
        let (mut size, memory) = (ClusterSize::default(), Capacity::of_this_machine()?.memory);
        TooLittleMemory::check(&self.spec(suite, build), Some(memory))
            .map_err(|why| BadInput(why.to_string()))?;
        // The workers divide the machine's memory between them.
        if suite.tables().memory_max() > memory / u64::from(size.workers) {
            size.workers = 1;
        }
        let mut cluster = LocalCluster::start_temporary(&seedbed, folder.path(), &size).await?;
        let endpoint = cluster.endpoint().clone();
        tokio::select! {
            ended = self.sweep_on(&endpoint, id, (suite, &[]), build, following) => ended,
            error = cluster.stalled() => Err(error),
            Err(error) = watch_over(&mut cluster) => Err(error),
        }
    }

    async fn sweep_on(
        &self,
        endpoint: &Endpoint,
        id: SweepId,
        (suite, regressions): (&Suite, &[FaultyRegression]),
        build: &Build,
        following: &mut Following<'_>,
    ) -> anyhow::Result<()> {
        let (mut client, plan) = (Client::new(endpoint), suite.plan());
        let (executable, old_executable) = (read(build)?, self.old_build.as_ref().map(read).transpose()?);
        let old = old_executable.as_deref().map(|executable| (executable, &suite.accepted[..]));
        if self.detach {
            client.never_give_up(|delay| say(&delay));
        }
        let spec =
            SweepSpec { regressions: FaultyRegression::stored(regressions), ..self.spec(suite, build) };
        let mut lowered = None;
        // The build's upload takes room too, so the limit may have to be lowered again. It falls by a tenth at least.
        loop {
            let spec = SweepSpec { storage_limit: lowered.or(spec.storage_limit), ..spec.clone() };
            match client.submit_against(id, spec, plan.clone(), &executable, old).await {
                Err(ClientError::Rejected(Rejection::Room(room)))
                    if self.storage_limit.is_none() && room.lower_limit().is_some() =>
                {
                    lowered = room.lower_limit()
                }
                submitted => break submitted.with_context(|| format!("cannot submit sweep {id}"))?,
            }
        }
        if let Some(limit) = lowered {
            say(&format!(
                "warning: the coordinators have little room, so the sweep ends once it has stored {} MiB",
                limit >> 20
            ));
        }
        drop((executable, old_executable));
        say(&format!("submitted sweep {id}: {} runs of build {:.12}", plan.len(), build.digest()));
        if self.detach {
            json::print(&serde_json::json!({ "type": "submitted", "sweep": id.to_string() }))?;
            return Ok(());
        }
        client.never_give_up(|delay| say(&delay));
        following.follow(&mut client, ReadUntil::Ended).await
    }
}

fn read(build: &Build) -> anyhow::Result<Vec<u8>> {
    let executable =
        fs::read(build.path()).with_context(|| format!("cannot read {}", build.path().display()))?;
    // Another cargo command may have compiled other code since the build was checked.
    ensure!(Digest::of(&executable) == build.digest(), Error::Replaced(build.path().into()));
    Ok(executable)
}

/// Fails once the local cluster has lost too many processes to go on, since nobody will restart them.
async fn watch_over(cluster: &mut LocalCluster) -> anyhow::Result<Infallible> {
    loop {
        let (process, status) = cluster.next_exit().await?;
        let log = fs::read_to_string(&process.log).unwrap_or_default();
        say(&format!(
            "warning: a {} ended ({status}), last saying: {}",
            process.role,
            log.lines().last().unwrap_or("nothing")
        ));
        let left = |role| cluster.processes().iter().filter(|process| process.role == role).count();
        let can_go_on = left("worker") > 0 && left("coordinator") > ClusterSize::default().coordinators / 2;
        ensure!(can_go_on, "the local cluster has lost too many processes to finish the sweep");
    }
}
