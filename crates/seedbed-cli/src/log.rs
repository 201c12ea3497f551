//! `seedbed log`: regenerates a run's event log, as text, JSON lines or a packet capture.

use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use seedbed_format::log::{Entry, Filter};
use seedbed_format::{Ending, NodeId, Participant, Trace, VirtualTime, Which, suggest, write_whole};
use seedbed_report::json::{self, EventLine};
use seedbed_report::{Capture, Names, say, without_ci_commands};
use seedbed_runner::{Build, Options, Runner};

use crate::args::TraceArgs;
use crate::exit::BadInput;
use crate::out::spare_input;

/// Print a run's event log, regenerated and checked against its hash
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  seedbed log FILE --shrunk
  seedbed log FILE --node ada --from 1.5s --to 2s
  RUST_LOG=debug seedbed log FILE --with-output --node ada
  seedbed log FILE --pcapng run.pcapng && tshark -r run.pcapng")]
pub struct Args {
    #[command(flatten)]
    selection: SelectionArgs,
    /// Only this many events, from the end of those selected
    #[arg(long, value_name = "N")]
    last: Option<u32>,
    /// Also print the bytes of each datagram and published value
    #[arg(long)]
    payloads: bool,
    /// Also print each node's own output after the event that it was handling. RUST_LOG adds its `tracing` events
    #[arg(long, conflicts_with = "pcapng")]
    with_output: bool,
    /// Write the datagrams to this file, for Wireshark or tshark, instead of printing
    #[arg(long, value_name = "FILE")]
    pcapng: Option<PathBuf>,
    #[command(flatten)]
    trace: TraceArgs,
}

/// Which part of an event log is wanted.
#[derive(clap::Args)]
pub struct SelectionArgs {
    /// Only this node's events, and datagrams from or to it. Repeat it for several nodes
    #[arg(long = "node", value_name = "NAME")]
    nodes: Vec<String>,
    /// Only events at or after this virtual time, such as 1.5s
    #[arg(long, value_name = "TIME", value_parser = seedbed_format::parse_duration)]
    from: Option<Duration>,
    /// Only events before this virtual time
    #[arg(long, value_name = "TIME", value_parser = seedbed_format::parse_duration)]
    to: Option<Duration>,
}

impl SelectionArgs {
    /// Whether the user narrowed the log in any way.
    pub fn is_given(&self) -> bool {
        !self.nodes.is_empty() || self.from.is_some() || self.to.is_some()
    }

    /// The filter for one of a trace's logs. A pass is executed only as far as it takes to learn the names.
    pub fn filter(&self, runner: &mut Runner, trace: &Trace, which: Which) -> anyhow::Result<Filter> {
        let mut known: Vec<Participant> = Vec::new();
        for until in [VirtualTime::ZERO, VirtualTime::NEVER] {
            if !self.nodes.iter().all(|name| known.iter().any(|node| node.name == *name)) {
                known = runner.participants(trace, which, until)?;
            }
        }
        Ok(self.filter_among(&known)?)
    }

    fn filter_among(&self, participants: &[Participant]) -> Result<Filter, BadInput> {
        let find = |name: &String| -> Result<NodeId, BadInput> {
            participants.iter().find(|node| node.name == *name).map(|node| node.id).ok_or_else(|| {
                let hint = suggest(name, participants.iter().map(|node| node.name.as_str()));
                BadInput(format!("no node `{name}` takes part in this schedule; {hint}"))
            })
        };
        let start = VirtualTime::ZERO + self.from.unwrap_or_default();
        let end = self.to.map_or(VirtualTime::NEVER, |to| VirtualTime::ZERO + to);
        if start >= end {
            return Err(BadInput(format!("--from ({start}) must come before --to ({end})")));
        }
        Ok(Filter {
            nodes: self.nodes.iter().map(find).collect::<Result<_, _>>()?,
            time: start..end,
            ..Filter::default()
        })
    }
}

impl Args {
    pub fn execute(self, json: bool) -> anyhow::Result<ExitCode> {
        let TraceArgs { file, limits, build, .. } = &self.trace;
        let (mut trace, which, options) = (Trace::read(file)?, self.trace.which(), limits.options());
        spare_input(file, self.pcapng.as_deref(), "--pcapng")?;
        let build = build.resolve_for(file, &trace)?;
        let mut runner = Runner::start(&build, options.clone())?;
        if which == Which::Shrunk {
            runner.shrink_if_counted(&mut trace)?;
        }
        let payloads = self.payloads || self.pcapng.is_some();
        let filter = Filter {
            last: self.last,
            payloads,
            output: self.with_output,
            ..self.selection.filter(&mut runner, &trace, which)?
        };
        let mut log = Log { runner, build: &build, options: &options, trace: &trace, which, filter };

        let Ending { log_hash, events, .. } = match &self.pcapng {
            Some(path) => log.capture(path)?,
            None => log.print(json)?,
        };
        say(&format!("The log has {events} events, and its hash {log_hash:.12} is the trace's."));
        if json {
            json::print(
                &serde_json::json!({"type": "log", "log_hash": log_hash.to_string(), "events": events}),
            )?;
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// A log that is ready to be regenerated.
struct Log<'a> {
    runner: Runner,
    build: &'a Build,
    options: &'a Options,
    trace: &'a Trace,
    which: Which,
    filter: Filter,
}

impl Log<'_> {
    fn print(&mut self, json: bool) -> anyhow::Result<Ending> {
        let Self { build, options, trace, which, .. } = *self;
        let (mut out, payloads) =
            (BufWriter::with_capacity(1 << 16, io::stdout().lock()), self.filter.payloads);
        // Most scenarios declare their nodes at once. Only a latecomer costs a second execution of a pass.
        let mut names = Names::new(&self.runner.participants(trace, which, VirtualTime::ZERO)?);
        let (mut has_all, mut line) = (trace.artifact().is_some(), String::new());
        let ending = self.write(|entry| {
            if !has_all && !names.knows_those_in(entry) {
                let mut runner = Runner::start(build, options.clone())?;
                (names, has_all) =
                    (Names::new(&runner.participants(trace, which, VirtualTime::NEVER)?), true);
            }
            if json {
                return Ok(json::write(&mut out, &EventLine::new(&names, entry, payloads))?);
            }
            line.clear();
            names.write_line(&mut line, entry, payloads)?;
            line.push('\n');
            Ok(out.write_all(without_ci_commands(&line).as_bytes())?)
        })?;
        out.flush()?;
        Ok(ending)
    }

    /// The file appears only once the hash has been checked.
    fn capture(&mut self, path: &Path) -> anyhow::Result<Ending> {
        let names = Names::new(&self.runner.participants(self.trace, self.which, VirtualTime::NEVER)?);
        let mut regenerated = None;
        let written = write_whole(path, 0o666, |file| {
            let mut capture = Capture::new(BufWriter::new(file), names)?;
            let ending = regenerated.insert(self.write(|entry| Ok(capture.push(entry)?)));
            if ending.is_ok() { capture.finish() } else { Err(io::ErrorKind::Other.into()) }
        });
        // The runner's error comes first, since it says why and sets the exit status.
        let ending = regenerated.transpose()?;
        written.with_context(|| format!("cannot write {}", path.display()))?;
        say(&format!("Wrote {}", path.display()));
        Ok(ending.expect("the file was written, so the log was regenerated"))
    }

    /// Passes each entry to `write`. Its first error, such as a closed pipe, ends the attempt early.
    fn write(&mut self, mut write: impl FnMut(&Entry) -> anyhow::Result<()>) -> anyhow::Result<Ending> {
        let mut written = Ok(());
        let ending = self.runner.log(self.trace, self.which, self.filter.clone(), |entry| {
            if written.is_ok() {
                written = write(&entry).inspect_err(|_| self.options.cancel.cancel());
            }
        });
        written?;
        Ok(ending?)
    }
}
