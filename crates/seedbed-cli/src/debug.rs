//! `seedbed debug`: a replay under gdb.
//!
//! gdb needs the terminal, so the build reads its one attempt from a file. It offers three functions as breakpoints:
//! `seedbed_node_runs(node, nanoseconds, event)`, `seedbed_node_fails` and `seedbed_check_fails`, and `debug.py` reads
//! its `seedbed_running_node`. Its answer comes back through a pipe, which tells whether the replay still had the trace's
//! event log.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io::{self, PipeReader, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::process::{Command, ExitCode};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use seedbed_format::log::{Entry, Filter, What};
use seedbed_format::protocol::{self, Limits, Terms, Version};
use seedbed_format::schedule::{Decision, Step, Trigger};
use seedbed_format::{Conclusion, Digest, Ending, NodeId, Participant, Trace, VirtualTime, Which};
use seedbed_report::{Names, printable, say};
use seedbed_runner::Runner;
use tempfile::NamedTempFile;
use tokio::signal::unix::{SignalKind, signal};

use crate::args::TraceArgs;
use crate::exit::BadInput;
use crate::log::SelectionArgs;

/// Step through a replay in gdb
#[derive(clap::Args)]
#[command(after_help = "\
gdb stops before each selected input to a node, or before the first of all, and wherever a node panics or escapes.
With --node, your own breakpoints pass over every other node.

Examples:
  seedbed debug FILE --shrunk
  seedbed debug FILE --shrunk --at failure
  seedbed debug FILE --shrunk --at 31 --node ada
  seedbed debug FILE --node ada --from 1.5s
  seedbed debug FILE -- --batch -ex continue -ex backtrace")]
pub struct Args {
    /// Run on to the input that an event belongs to, by its number in `seedbed log`, or to the `failure`
    #[arg(long, value_name = "EVENT", value_parser = point)]
    at: Option<Point>,
    #[command(flatten)]
    selection: SelectionArgs,
    #[command(flatten)]
    trace: TraceArgs,
    /// More arguments for gdb
    #[arg(last = true)]
    gdb: Vec<OsString>,
}

/// A point of a replay.
#[derive(Clone, Copy, PartialEq)]
enum Point {
    /// Where a check fails.
    Failure,
    /// The position of an entry in the log.
    Event(u64),
}

fn point(text: &str) -> Result<Point, &'static str> {
    match text {
        "failure" => Ok(Point::Failure),
        _ => text.parse().map(Point::Event).map_err(|_| "write an event's number, or `failure`"),
    }
}

const AT_FAILURE: &str = "break seedbed_check_fails";

impl Args {
    pub fn execute(self) -> anyhow::Result<ExitCode> {
        let TraceArgs { file, limits, build, .. } = &self.trace;
        let (mut trace, which) = (Trace::read(file)?, self.trace.which());
        if self.at == Some(Point::Failure) && trace.artifact().is_none() {
            return Err(BadInput(format!("there is no failure to stop at, since {}", trace.nature())).into());
        }
        let build = build.resolve_for(file, &trace)?;
        if !build.is_trusted() {
            return Err(BadInput(seedbed_runner::UNTRUSTED.into()).into());
        }
        let mut runner = limits.start(&build)?;
        runner.restore(&mut trace, which)?;
        let filter = self.selection.filter(&mut runner, &trace, which)?;
        let breakpoints = self.breakpoints(&mut runner, &trace, &filter)?;
        let (attempt, log) = runner.recorded(&trace, which)?;
        let version = runner.version();
        // An older build does not show which node runs.
        let script = match version {
            Version::Fourth | Version::Current => {
                Some(script(&runner.participants(&trace, which, VirtualTime::NEVER)?, &filter.nodes)?)
            }
            _ => None,
        };
        drop(runner);

        let options = limits.options();
        let terms = Terms {
            sharding: Default::default(),
            limits: Limits { cpu: Duration::MAX, stuck: Duration::MAX, memory: options.memory_limit },
            log_filter: options.log_filter.or(Some("off".into())),
            // Every call then reaches its breakpoints, and gdb meets none of the single steps that a rehearsal takes.
            unshared: true,
            ..Terms::default()
        };
        // gdb inherits the nameless file and one end of the pipe.
        let (mut request, (replies, reply_end)) = (tempfile::tempfile()?, io::pipe()?);
        protocol::send_attempt(&mut request, version, &terms, &attempt)?;
        for inherited in [request.as_fd(), reply_end.as_fd()] {
            rustix::io::fcntl_setfd(inherited, rustix::io::FdFlags::empty())?;
        }

        let setup = [
            format!("set environment {} 1", protocol::SERVE),
            "set follow-fork-mode child".into(),
            // The seal answers trapped instructions, such as `cpuid`, on SIGSEGV. A real crash still reaches a breakpoint.
            "handle SIGSYS SIGSEGV SIGILL nostop noprint pass".into(),
            "set language c".into(),
        ];
        let run = [
            "set language auto".into(),
            format!("run < /proc/self/fd/{} > /proc/self/fd/{}", request.as_raw_fd(), reply_end.as_raw_fd()),
        ];
        let source = script.as_ref().map(|script| format!("source {}", script.path().display()));
        let commands =
            setup.iter().chain(&breakpoints).chain(&source).chain(&run).flat_map(|command| ["-ex", command]);
        // Ctrl-C is for gdb. With a handler installed, it no longer ends this process.
        tokio::runtime::Runtime::new()?.block_on(async { signal(SignalKind::interrupt()).map(drop) })?;
        let mut gdb = Command::new("gdb");
        gdb.arg("--quiet").args(commands).args(&self.gdb).arg(build.path()).envs(build.environment());
        let mut gdb = gdb.spawn().context("cannot start gdb; is it installed?")?;
        drop(reply_end);
        let status = thread::scope(|scope| {
            scope.spawn(|| tell_endings(replies, log.hash));
            gdb.wait()
        })?;
        Ok(status.code().map_or(ExitCode::FAILURE, |code| ExitCode::from(code as u8)))
    }

    fn breakpoints(
        &self,
        runner: &mut Runner,
        trace: &Trace,
        filter: &Filter,
    ) -> anyhow::Result<Vec<String>> {
        let inputs = match (self.selection.is_given(), self.at) {
            (_, Some(Point::Event(index))) => Some(at_event(runner, trace, self.trace.which(), index)?),
            (true, _) => Some(format!("break *seedbed_node_runs if {}", condition(filter))),
            (false, None) => Some(format!("tbreak *seedbed_node_runs if {}", condition(filter))),
            (false, Some(Point::Failure)) => None,
        };
        let checks = (self.at == Some(Point::Failure)).then(|| AT_FAILURE.into());
        Ok(inputs.into_iter().chain(["break seedbed_node_fails".into()]).chain(checks).collect())
    }
}

/// The breakpoint before the node's code that handles the entry at `index`, or that brings it about.
fn at_event(runner: &mut Runner, trace: &Trace, which: Which, index: u64) -> anyhow::Result<String> {
    if runner.version() < Version::Fourth {
        return Err(
            BadInput("a build of seedbed 0.5.0 or earlier stops only by --node and --from".into()).into()
        );
    }
    let (mut inputs, mut event) = (BTreeMap::new(), None);
    let filter = Filter { indices: 0..index.saturating_add(1), ..Filter::default() };
    let ending = runner.log(trace, which, filter, |entry| {
        if is_input(&entry) {
            inputs.insert(entry.node, (entry.id, entry.time));
        }
        event = Some(entry).filter(|entry| entry.index == index);
    })?;
    let event = event.ok_or_else(|| {
        BadInput(format!("there is no event {index}: the log has {}, which count from 0", ending.events))
    })?;
    let line = Names::new(&ending.participants).line(&event);
    let node = match &event.what {
        What::CheckFailed(_) => return Ok(AT_FAILURE.into()),
        What::Event(_) | What::Publish(..) | What::Stall { .. } => event.node,
        _ if is_input(&event) => event.node,
        // A datagram's fate is settled while its sender runs.
        what => what.datagram().filter(|datagram| datagram.sent == event.time).map(|datagram| datagram.from),
    };
    let (node, &(input, time)) = (node.zip(inputs.get(&node)))
        .ok_or_else(|| BadInput(format!("no node's code runs for this event:\n{line}")))?;
    say(&format!("Stopping before the node's code runs for:\n{line}"));
    // A prompt that stands in for another event is logged with that one's id.
    let decisions = ending.schedule.iter().flat_map(|schedule| schedule.decisions.stream());
    let stand_ins = decisions.filter_map(|decision| match decision {
        Decision::Step(Step { id, when: Trigger::InPlaceOf { event, .. }, .. }) if event == input => Some(id),
        _ => None,
    });
    let ids = Vec::from_iter(stand_ins.chain([input]).map(|id| format!("$rdx == {:#x}", id.0)));
    Ok(format!(
        "tbreak *seedbed_node_runs if $edi == {} && $rsi == {} && ({})",
        node.0,
        time.0,
        ids.join(" || ")
    ))
}

/// Whether an entry starts a turn of its node.
fn is_input(entry: &Entry) -> bool {
    use What::*;
    matches!(
        entry.what,
        Boot(_)
            | Deliver(_)
            | Timer(..)
            | Command(_)
            | Synced
            | SyncFailed
            | Signal(_)
            | PortClosed(_)
            | EndOfStall(_)
            | StreamNews(_)
    )
}

/// A file for gdb, which makes it name the node at each stop, and keep the user's breakpoints to the `chosen` ones.
fn script(nodes: &[Participant], chosen: &[NodeId]) -> io::Result<NamedTempFile> {
    let names = Vec::from_iter(nodes.iter().map(|node| (node.id.0, printable(&node.name))));
    let chosen = Vec::from_iter(chosen.iter().map(|node| node.0));
    let mut file = NamedTempFile::with_suffix(".py")?;
    // JSON of numbers, strings and lists is Python too.
    writeln!(file, "{}follow({}, {chosen:?})", include_str!("debug.py"), serde_json::json!(names))?;
    Ok(file)
}

/// Says how each replay that reaches its end compares with the trace. gdb's `run` starts another.
fn tell_endings(mut replies: PipeReader, expected: Digest) {
    while protocol::receive_hello(&mut replies).is_ok()
        && let Ok(result) = protocol::receive_result(&mut replies, drop, drop)
    {
        let Ok(Ending { conclusion, log_hash, .. }) = result.ending else { continue };
        let what = match conclusion {
            Conclusion::Failed(failures) => format!("fails {:?}", failures.first().check),
            Conclusion::Passed => "passes".into(),
            Conclusion::Unfinished(_) | Conclusion::Rejected(_) => "stops early".into(),
        };
        say(&if log_hash == expected {
            format!("Reproduced: the replay {what}, with the same event log ({log_hash:.8}).")
        } else {
            format!("DIVERGED the replay {what}, with another event log than the file.")
        });
    }
    // A build that is stopped halfway leaves the pipe out of step. A later one must still be able to write.
    let _ = io::copy(&mut replies, &mut io::sink());
}

/// A test of the registers that hold the breakpoint's arguments.
fn condition(Filter { nodes, time, .. }: &Filter) -> String {
    let nodes: Vec<_> = nodes.iter().map(|node| format!("$edi == {}", node.0)).collect();
    let nodes = if nodes.is_empty() { "1".into() } else { nodes.join(" || ") };
    format!("({nodes}) && $rsi >= {} && $rsi < {}", time.start.0, time.end.0.min(i64::MAX as u64))
}
