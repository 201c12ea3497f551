//! `seedbed diff`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use seedbed_format::{Divergence, Side, Trace, Which};
use seedbed_report::json::{self, EventLine};
use seedbed_report::{Names, parting, say};
use seedbed_runner::{Build, Runner, StoredLog};

use crate::args::{BuildArgs, LimitArgs};

/// Show where the event logs of two runs part
///
/// A failure has two logs. Unless a flag chooses, the one that agrees longest with the other file is taken.
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  seedbed replay FILE --shrunk --adapt --out fixed.seedbed
  seedbed diff FILE fixed.seedbed")]
pub struct Args {
    /// A trace or artifact
    first: PathBuf,
    /// Another, which may come from another build
    second: PathBuf,
    /// Use the shrunk schedule of each failure
    #[arg(long)]
    shrunk: bool,
    /// Use the original schedule of each failure
    #[arg(long, conflicts_with = "shrunk")]
    original: bool,
    #[command(flatten)]
    limits: LimitArgs,
    #[command(flatten)]
    build: BuildArgs,
}

/// One of the two files, with its build started.
struct OpenFile<'a> {
    path: &'a Path,
    trace: Trace,
    runner: Runner,
}

impl Args {
    pub fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let (mut first, mut second) = (self.open(&self.first)?, self.open(&self.second)?);
        let mut comparisons = Vec::new();
        for one in self.schedules(&first.trace) {
            for other in self.schedules(&second.trace) {
                let names = [first.describe(one), second.describe(other)];
                comparisons.push((names, first.log(one).diff(second.log(other))?));
            }
        }
        let agreement = |found: &Option<Divergence>| {
            found.as_ref().map_or(u64::MAX, |found| found.at.unwrap_or(found.window.start))
        };
        let ([one, other], mut divergence) =
            comparisons.into_iter().max_by_key(|(_, found)| agreement(found)).expect("each file has a log");
        match &mut divergence {
            Some(divergence) => {
                (divergence.first.description, divergence.second.description) = (one, other);
                say(&parting(divergence));
            }
            None => say(&format!("The event logs of {one} and {other} are the same.")),
        }
        if json {
            print_line(divergence.as_ref())?;
        }
        Ok(ExitCode::SUCCESS)
    }

    /// The build beside a file comes first, since the one that the user names can be right for only one of two builds.
    fn open<'a>(&self, path: &'a Path) -> anyhow::Result<OpenFile<'a>> {
        let mut trace = Trace::read(path)?;
        let named =
            self.build.build.as_deref().map(Build::open).transpose()?.filter(|it| it.digest() == trace.build);
        let build = named
            .or(Build::beside(path, &trace)?)
            .map_or_else(|| self.build.resolve_for(path, &trace), Ok)?;
        let mut runner = self.limits.start(&build)?;
        if !self.original {
            runner.shrink_if_counted(&mut trace)?;
        }
        Ok(OpenFile { path, runner, trace })
    }

    /// The schedules of `trace` that may be compared. Of two that agree equally long, the later is shown.
    fn schedules(&self, trace: &Trace) -> Vec<Which> {
        match trace.artifact() {
            Some(artifact) if self.shrunk || artifact.original == artifact.shrunk => vec![Which::Shrunk],
            Some(_) if !self.original => vec![Which::Original, Which::Shrunk],
            _ => vec![Which::Original],
        }
    }
}

impl OpenFile<'_> {
    fn log(&mut self, which: Which) -> StoredLog<'_> {
        StoredLog { runner: &mut self.runner, trace: &self.trace, which }
    }

    fn describe(&self, which: Which) -> String {
        let schedule = match (self.trace.artifact(), which) {
            (None, _) => "",
            (_, Which::Original) => " (original)",
            (_, Which::Shrunk) => " (shrunk)",
        };
        format!("{}{schedule}", self.path.display())
    }
}

fn print_line(divergence: Option<&Divergence>) -> std::io::Result<()> {
    let Some(Divergence { first, second, at, participants, .. }) = divergence else {
        return json::print(&serde_json::json!({"type": "diff", "same": true}));
    };
    let names = Names::new(participants);
    let event = |side: &Side| {
        let entry = side.entries.iter().find(|entry| Some(entry.index) == *at);
        entry.map(|entry| EventLine::new(&names, entry, true))
    };
    let (first, second) = (event(first), event(second));
    json::print(
        &serde_json::json!({"type": "diff", "same": false, "index": at, "first": first, "second": second}),
    )
}
