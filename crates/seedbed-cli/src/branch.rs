//! `seedbed branch`: what if, and since when.

use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use seedbed_format::{Plan, Recurrence, Seeds, Tally, Trace};
use seedbed_report::{Names, Status, ToldOdds, json, printable, say, shell_word};
use seedbed_runner::{Branched, Build, Change, Cores, Options, Runner};
use serde_json::json;

use crate::args::{OUT_DEFAULT, TraceArgs, positive_duration};
use crate::exit::BadInput;

/// How many branches leave each event, unless the user chooses their seeds.
pub const TRIES: u64 = 50;
/// How many of the branches that did not pass get a line of text.
const TOLD_MAX: u64 = 10;

/// Replay a run up to an event, and go on from there with fresh seeds
///
/// Each branch that fails is saved, and replays like any failure. Without --at, it finds the events at which the odds
/// of the file's failure rose, and saves nothing.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  seedbed branch FILE --shrunk                     Since when was it inevitable?
  seedbed branch FILE --at 1200 --seeds 0..100     How often does it fail from here?
  seedbed branch FILE --shrunk --at 31 --drop      What if this datagram had been lost?
  seedbed branch FILE --shrunk --at 31 --delay 1s")]
pub struct Args {
    /// The last event that is kept, by its number in `seedbed log`
    #[arg(long, value_name = "EVENT")]
    at: Option<u64>,
    /// One branch for each seed from A up to, but not including, B. A count N means 0..N [default: 0..50]
    #[arg(long, value_name = "A..B")]
    seeds: Option<Seeds>,
    /// Lose that event's datagram, or leave out its fault or prompt
    #[arg(long, group = "change", requires = "at")]
    drop: bool,
    /// Make it arrive this long after it was sent
    #[arg(long, group = "change", requires = "at", value_name = "TIME", value_parser = positive_duration)]
    delay: Option<Duration>,
    /// Deliver it as usual, although the schedule drops, delays or damages it
    #[arg(long, group = "change", requires = "at")]
    deliver: bool,
    /// Where the branches that fail are saved
    #[arg(long, value_name = "DIR", default_value = OUT_DEFAULT, requires = "at")]
    out: PathBuf,
    /// How many branches execute at once [default: the number of cores]
    #[arg(long, short, value_name = "N")]
    jobs: Option<NonZeroUsize>,
    #[command(flatten)]
    stored: TraceArgs,
}

/// What the branches from one event did.
#[derive(Default)]
struct Counts {
    pass: u64,
    fail: u64,
    /// What they showed about the file's own failure.
    own: Tally,
    diverged: u64,
    inconclusive: u64,
}

impl Args {
    pub fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let seeds = self.seeds()?;
        let TraceArgs { file, shrunk, limits, build } = &self.stored;
        let mut trace = Trace::read(file)?;
        let build = build.resolve_for(file, &trace)?;
        let cores = self.jobs.map_or_else(Cores::of_this_machine, Cores::new);
        let mut runner = Runner::start(&build, Options { cores, ..limits.options() })?;
        runner.warnings().for_each(|warning| say(&warning));
        if *shrunk {
            runner.shrink_if_counted(&mut trace)?;
        }
        match self.at {
            Some(at) => self.branch(&mut runner, &build, &trace, at, &seeds, json),
            None => self.odds(&mut runner, &trace, &seeds, json),
        }
    }

    fn seeds(&self) -> Result<Vec<u64>, BadInput> {
        let Some(seeds) = self.seeds else { return Ok((0..TRIES).collect()) };
        let count = seeds.count().filter(|&count| count <= Plan::RUNS_MAX);
        let count = count.ok_or_else(|| BadInput(format!("--seeds may have {} at most", Plan::RUNS_MAX)))?;
        Ok((0..count).map(|place| seeds.first() + place).collect())
    }

    fn change(&self) -> Option<(Change, String)> {
        let delay = self.delay.map(|time| (Change::Delay(time), format!("takes {time:?}")));
        (self.drop.then(|| (Change::Drop, "is dropped".into())))
            .or(self.deliver.then(|| (Change::Deliver, "arrives as usual".into())))
            .or(delay)
    }

    fn odds(
        &self,
        runner: &mut Runner,
        trace: &Trace,
        seeds: &[u64],
        json: bool,
    ) -> anyhow::Result<ExitCode> {
        let which = self.stored.which();
        let Some(artifact) = trace.artifact() else {
            return Err(BadInput("the run did not fail, so choose an event with --at".into()).into());
        };
        let odds = runner.odds(trace, which, seeds)?;
        say(&ToldOdds::new(&odds, &artifact.get(which).participants).text());
        if json {
            let points = odds.points.iter().map(|point| json!({"at": point.index, "same": point.tally.seen, "unanswered": point.tally.unknown}));
            json::print(&json!({
                "type": "odds", "runs": odds.tries, "points": Vec::from_iter(points),
                "rises": Vec::from_iter(odds.rises().map(|(_, rise)| rise.index)),
                "certain_after": odds.certain_after().map(|point| point.index),
            }))?;
        }
        Ok(ExitCode::SUCCESS)
    }

    fn branch(
        &self,
        runner: &mut Runner,
        build: &Build,
        trace: &Trace,
        at: u64,
        seeds: &[u64],
        json: bool,
    ) -> anyhow::Result<ExitCode> {
        let (change, fate) = self.change().unzip();
        let trunk = runner.trunk(trace, self.stored.which(), at, change)?;
        let heading = fate.map_or("after".into(), |fate| format!("as if this {fate}"));
        say(&format!("Branching {heading}:\n{}\n", Names::new(&trunk.participants).line(&trunk.event)));

        if let Some((alone, by)) = trunk.alone.as_ref().zip(trunk.same_by()) {
            let what = match alone {
                Recurrence::Seen => "the file's failure still happens".into(),
                Recurrence::Avoided => format!("the file's failure is avoided, or put off past {by}"),
                Recurrence::Unknown(why) => {
                    format!("whether the file's failure is avoided is not known: {}", printable(why))
                }
            };
            say(&format!("With the rest of the schedule and no fresh fault, {what}.\n"));
        }
        let mut counts = Counts::default();
        let take = |seed, branched, own| match self.record(seed, branched, own, build, &mut counts, json) {
            Ok(()) => ControlFlow::Continue(()),
            Err(error) => ControlFlow::Break(error),
        };
        runner.branch(trace, &trunk, seeds.iter().copied(), take)?.map_or(Ok(()), Err)?;

        let (Counts { pass, fail, own, diverged, inconclusive }, runs) = (counts, seeds.len());
        let statuses =
            [(diverged, Status::Diverged), (fail, Status::Failed), (inconclusive, Status::Inconclusive)];
        let status = statuses.into_iter().find(|&(count, _)| count > 0).map_or(Status::Passed, |it| it.1);
        if fail + diverged + inconclusive > TOLD_MAX {
            say(&format!("  The other failures are saved in {} too.", self.out.display()));
        }
        let of = trace.artifact().map(|it| (&it.original, it.get(self.stored.which())));
        if fail > own.seen.into()
            && of.is_some_and(|(all, of)| of.log.nodes < all.log.nodes && of.horizon.is_some())
        {
            say(
                "note: the shrunk schedule lacks nodes that a check may rely on, so a branch can fail for want of them.",
            );
        }
        say(&format!(
            "{} {runs} branches: {pass} passed, {fail} failed, {diverged} diverged, {inconclusive} inconclusive",
            status.word()
        ));
        if let Some(by) = trunk.same_by() {
            let Tally { seen, unknown, .. } = own;
            say(&format!(
                "{seen} of {} had the file's own failure, at the same nodes and by {by}.",
                own.answered()
            ));
            if unknown > 0 {
                say(&format!("{unknown} more had no answer, since something else ended them first."));
            }
        }
        if json {
            let own = trunk.same_by().map(|_| own);
            json::print(&json!({
                "type": "branch", "at": at, "runs": runs, "fail": fail, "same": own.map(|it| it.seen),
                "unanswered": own.map(|it| it.unknown), "avoided": trunk.alone.as_ref().and_then(is_seen).map(|it| !it),
                "pass": pass, "diverged": diverged, "inconclusive": inconclusive,
            }))?;
        }
        Ok(status.into())
    }

    /// Counts a branch. Unless it passed, it is saved and told.
    fn record(
        &self,
        seed: u64,
        branched: Branched,
        own: Option<Recurrence>,
        build: &Build,
        counts: &mut Counts,
        json: bool,
    ) -> anyhow::Result<()> {
        own.iter().for_each(|own| counts.own.add(own));
        let (trace, what) = match branched {
            Branched::Passed => {
                counts.pass += 1;
                return Ok(());
            }
            Branched::Unfinished(why) => {
                counts.inconclusive += 1;
                (None, format!("did not finish: {why}"))
            }
            Branched::Diverged(trace) => {
                counts.diverged += 1;
                (Some(trace), "diverged".into())
            }
            Branched::Failed(trace) => {
                counts.fail += 1;
                let of = &trace.artifact().expect("it has failed").original;
                let what = format!("failed {} at {}", of.failure.check, of.log.time);
                (Some(trace), what)
            }
        };
        let file = trace.as_ref().map(|trace| build.save_with(trace, &self.out)).transpose()?;
        let file = file.as_ref().map(|file| file.to_string_lossy());
        if counts.fail + counts.diverged + counts.inconclusive <= TOLD_MAX {
            let replay = file.as_ref().map(|file| format!(": seedbed replay {}", shell_word(file)));
            say(&printable(&format!("  seed {seed} {what}{}", replay.unwrap_or_default())));
        }
        if json {
            let trace = trace.as_deref();
            json::print(&json!({
                "type": "branched", "seed": seed.to_string(), "same": own.as_ref().and_then(is_seen), "artifact": file,
                "outcome": trace.map_or("inconclusive".into(), |it| it.outcome().to_string()),
                "check": trace.and_then(Trace::artifact).map(|it| &it.original.failure.check),
                "log_hash": trace.and_then(Trace::log).map(|log| log.hash.to_string()),
            }))?;
        }
        Ok(())
    }
}

/// Whether the failure happened, if that is known.
fn is_seen(recurrence: &Recurrence) -> Option<bool> {
    match recurrence {
        Recurrence::Seen => Some(true),
        Recurrence::Avoided => Some(false),
        Recurrence::Unknown(_) => None,
    }
}
