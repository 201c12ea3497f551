//! What a program has printed without a line's end reaches the checks.

use std::io::Write;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_exec::{Executable, Lines, printed};

use crate::fixture::{attempt, lines, run, runner};
use crate::{program, tell};

#[seedbed::scenario(params(end = "run"))]
fn complains(sim: &mut Sim<Lines>) -> Outcome {
    let end: String = sim.param("end")?;
    match sim.never("a complaint", printed("corrupt")) {
        window if end == "window" => window.over(..secs(1)),
        window => window.over(..),
    }
    let ada = sim.start("ada", program("c"));
    ["unfinished cor", "unfinished rupt"].into_iter().try_for_each(|line| tell(sim, ada, line))?;
    sim.run_for(secs(2))?;
    match end.as_str() {
        "kill" => sim.kill(ada),
        "crash" => sim.crash(ada),
        _ => {}
    }
    Ok(())
}

#[test]
fn an_unfinished_line_is_judged_whatever_ends_first() {
    let mut runner = runner();
    for end in ["run", "kill", "crash", "window"] {
        let failures = runner.run(&run("complains", &[("end", end)])).unwrap().verdict.failures;
        assert_eq!(Vec::from_iter(failures.iter().map(|it| &it.check)), ["a complaint"], "{end}");
    }
}

#[test]
fn a_line_that_is_written_in_parts_is_one_event() {
    let run = lines("c", "unfinished a,unfinished b,finish_line,unfinished c");
    let (_, mut printed) = attempt(&mut runner(), &run).unwrap();
    printed.retain(|line| line != "done");
    assert_eq!(printed, ["ready", "ab", "c"]);
}

/// Emits each line, and cannot bear one that is `torn`.
struct Adapter;

impl BlockingNode for Adapter {
    type Config = Executable;
    type Command = String;
    type Event = String;

    fn main(program: Executable, link: Link<Blocking<Self>>) {
        program.run(
            link.address(),
            move |input| while writeln!(input, "{}", link.blocking_command()).is_ok() {},
            move |_, line| {
                assert_ne!(line, "torn");
                link.emit(&line.into())
            },
        )
    }
}

/// The program writes its `words` at 1 s, and its process ends at 3 s.
#[seedbed::scenario(params(adapted = false, words = "corrupt", opens = 0, closes = 0, end = "run"))]
fn complains_at_a_time(sim: &mut Sim<Lines>) -> Outcome {
    let (words, end): (String, String) = (sim.param("words")?, sim.param("end")?);
    let (opens, closes) = (millis(sim.param("opens")?), millis(sim.param("closes")?));
    match sim.never("a complaint", printed("corrupt")) {
        window if closes.is_zero() => window.over(opens..),
        window => window.over(opens..closes),
    }
    sim.allow_exits(None);
    let ada = match sim.param("adapted")? {
        true => sim.start_as::<Blocking<Adapter>>("ada", program("c")),
        false => sim.start("ada", program("c")),
    };
    sim.run_for(secs(1))?;
    sim.command(ada, format!("unfinished {words}"));
    sim.run_for(secs(2))?;
    match end.as_str() {
        "kill" => sim.kill(ada),
        "crash" => sim.crash(ada),
        "exit" => sim.command(ada, "quit 0".into()),
        _ => {}
    }
    sim.run_for(secs(1))
}

#[test]
fn an_unfinished_line_fails_the_windows_in_which_it_was_written_and_no_others() {
    let (mut runner, mut wrong) = (runner(), Vec::new());
    let windows = [
        ("0", "0", true),
        ("500", "2000", true),
        ("0", "500", false),
        ("2000", "0", false),
        ("2000", "3500", false),
    ];
    for adapted in ["false", "true"] {
        for end in ["run", "kill", "crash", "exit"] {
            for (opens, closes, fails) in windows {
                let parameters = [("adapted", adapted), ("end", end), ("opens", opens), ("closes", closes)];
                let failures = runner.run(&run("complains_at_a_time", &parameters)).unwrap().verdict.failures;
                if !failures.iter().map(|it| &it.check).eq(fails.then_some("a complaint")) {
                    wrong.push(format!("{parameters:?}"));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn an_adapter_that_cannot_bear_a_torn_line_neither_passes_nor_fails() {
    let run = run("complains_at_a_time", &[("adapted", "true"), ("words", "torn"), ("end", "kill")]);
    let why = attempt(&mut runner(), &run).map(drop).unwrap_err().to_string();
    assert!(why.contains("a line that lacks its end"), "{why}");
}
