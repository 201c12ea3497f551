//! An executable with no adapter.

use std::io::Write;

use seedbed_host::{Blocking, BlockingNode, Link};
use seedbed_sim::Events;

use crate::Executable;
use crate::process::Reader;

/// Starts an [`Executable`] as it is, as in `Sim<Lines>` or `sim.start_as::<Lines>`.
///
/// Each line of its standard output or error is an event, and each command is a line of its standard input.
pub type Lines = Blocking<LinesNode>;

/// The adapter behind [`Lines`].
pub struct LinesNode;

impl BlockingNode for LinesNode {
    type Config = Executable;
    type Command = String;
    type Event = String;

    fn main(executable: Executable, link: Link<Lines>) {
        executable.run_and_watch(
            link.address(),
            move |input| while input.write_all((link.blocking_command() + "\n").as_bytes()).is_ok() {},
            Reader { hear: Box::new(move |_, line| link.emit(&line.into())), emits_lines: true },
            || {},
        )
    }
}

/// A condition: some node prints a line that contains `text`.
pub fn printed(text: &str) -> Events<String> {
    let text = text.to_owned();
    Events::matching(format!("a line with {text:?}"), move |line: &String| line.contains(&text))
}
