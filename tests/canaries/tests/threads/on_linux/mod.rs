//! Programs that must give a node the answer that they give on the real kernel. Each is run in both places.

mod descriptors;
mod library;
mod memory;
mod signals;

use std::process::Command;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_format::{Conclusion, Run};

use crate::fixture::{events, run, runner};

/// A program's name, its `main`, and its answer. No answer may depend on how fast the real machine is.
type Program = (&'static str, fn() -> String, &'static str);

fn programs() -> impl Iterator<Item = &'static Program> {
    [descriptors::PROGRAMS, library::PROGRAMS, memory::PROGRAMS, signals::PROGRAMS].into_iter().flatten()
}

fn answer_of(name: &str) -> String {
    programs().find(|(known, ..)| *known == name).expect("a program of that name").1()
}

struct Answerer;

impl BlockingNode for Answerer {
    type Config = String;
    type Command = ();
    type Event = String;
    const MAY_RETURN: bool = true;

    fn main(name: String, link: Link<Blocking<Self>>) {
        std::env::set_current_dir("/var/lib").unwrap();
        link.emit(&answer_of(&name));
    }
}

#[seedbed::scenario(params(program = ""))]
fn answers(sim: &mut Sim<Blocking<Answerer>>) -> Outcome {
    let program = sim.param("program")?;
    sim.start("ada", program);
    sim.wait(event!(_)).within(secs(60)).map(drop)
}

#[test]
fn a_node_gets_each_answer() {
    let mut runner = runner();
    let mut is_right = |&(name, _, answer): &Program, seed| {
        let (ending, said) = events(&mut runner, &Run { seed, ..run("answers", &[("program", name)]) });
        let is_right = ending.conclusion == Conclusion::Passed && said == [format!("{answer:?}")];
        is_right.then_some(()).ok_or(format!("{name}: {said:?}, {:?}", ending.conclusion))
    };
    let wrong = programs().filter_map(|program| (0..3).try_for_each(|seed| is_right(program, seed)).err());
    assert_eq!(Vec::from_iter(wrong).join("\n"), "");
}

const NAMING_VARIABLE: &str = "CANARY_PROGRAM";

/// Runs a program as the main thread of a process, which a test's thread is not.
fn write_answer_in_a_fork(name: &str) {
    // SAFETY: the only other thread waits for this test, and holds no lock.
    unsafe {
        if libc::fork() == 0 {
            _ = std::panic::catch_unwind(|| std::fs::write("answer", answer_of(name)));
            libc::_exit(0);
        }
        libc::wait(std::ptr::null_mut());
    }
}

/// Starts itself again for each program, which then has a directory of its own, and no other test beside it.
#[test]
fn linux_gives_each_answer() {
    if let Ok(name) = std::env::var(NAMING_VARIABLE) {
        return write_answer_in_a_fork(&name);
    }
    for (name, _, answer) in programs() {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let mut process = Command::new(std::env::current_exe().unwrap());
        process.args(["--test-threads=1", "--exact", "on_linux::linux_gives_each_answer"]);
        let output = process.env(NAMING_VARIABLE, name).current_dir(&directory).output().unwrap();
        let given = std::fs::read_to_string(directory.path().join("answer"));
        assert_eq!(given.ok().as_deref(), Some(*answer), "{name}: {output:?}");
    }
}
