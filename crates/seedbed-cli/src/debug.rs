//! `seedbed debug`: a replay under gdb.
//!
//! gdb needs the terminal, so the build reads its one attempt from a file. It offers two functions
//! as breakpoints: `seedbed_node_runs(node, nanoseconds)` and `seedbed_node_fails`.

use std::ffi::OsString;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::Context;
use seedbed_format::Trace;
use seedbed_format::log::Filter;
use seedbed_format::protocol;

use crate::args::TraceArgs;
use crate::log::{SelectionArgs, participants};

/// Step through a replay in gdb
#[derive(clap::Args)]
#[command(after_help = "\
gdb stops before each selected input to a node, or before the first of all, and wherever a node panics or escapes.

Examples:
  seedbed debug FILE --shrunk
  seedbed debug FILE --node ada --from 1.5s
  seedbed debug FILE -- --batch -ex continue -ex backtrace")]
pub struct Args {
    #[command(flatten)]
    selection: SelectionArgs,
    #[command(flatten)]
    trace: TraceArgs,
    /// More arguments for gdb
    #[arg(last = true)]
    gdb: Vec<OsString>,
}

impl Args {
    pub fn execute(self) -> anyhow::Result<ExitCode> {
        let TraceArgs { file, limits, build, .. } = &self.trace;
        let (trace, which) = (Trace::read(file)?, self.trace.which());
        let build = build.resolve_for(file, &trace)?;
        let mut runner = limits.start(&build)?;
        let filter = self.selection.filter(&participants(&mut runner, &trace, which)?)?;
        let (attempt, _) = runner.recorded(&trace, which)?;
        drop(runner);

        let mut terms = limits.options().terms;
        (terms.limits.cpu, terms.limits.stuck) = (Duration::MAX, Duration::MAX);
        terms.log_filter.get_or_insert_with(|| "off".into());
        // gdb replaces this process, so that Ctrl-C is its own. It inherits the nameless file.
        let mut request = tempfile::tempfile()?;
        protocol::send_attempt(&mut request, &terms, &attempt)?;
        rustix::io::fcntl_setfd(&request, rustix::io::FdFlags::empty())?;

        let stop = if self.selection.is_given() { "break" } else { "tbreak" };
        let commands = [
            format!("set environment {} 1", protocol::SERVE),
            "set follow-fork-mode child".into(),
            "handle SIGSYS nostop noprint pass".into(),
            "set language c".into(),
            format!("{stop} *seedbed_node_runs if {}", condition(&filter)),
            "break seedbed_node_fails".into(),
            "set language auto".into(),
            format!("run < /proc/self/fd/{} > /dev/null", request.as_raw_fd()),
        ];
        let commands = commands.iter().flat_map(|command| ["-ex", command]);
        let error =
            Command::new("gdb").arg("--quiet").args(commands).args(&self.gdb).arg(build.path()).exec();
        Err(error).context("cannot start gdb; is it installed?")
    }
}

/// A test of the registers that hold the breakpoint's arguments.
fn condition(Filter { nodes, time, .. }: &Filter) -> String {
    let nodes: Vec<_> = nodes.iter().map(|node| format!("$edi == {}", node.0)).collect();
    let nodes = if nodes.is_empty() { "1".into() } else { nodes.join(" || ") };
    format!("({nodes}) && $rsi >= {} && $rsi < {}", time.start.0, time.end.0.min(i64::MAX as u64))
}
