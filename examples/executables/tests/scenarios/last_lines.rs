//! What a program has printed without a line's end reaches the checks.

use std::io::Write;
use std::thread;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_exec::{Executable, Lines, printed};
use seedbed_format::RunOutcome::{Fail, Inconclusive, Pass};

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

/// Hands each line to a thread, which emits it in the way that the configuration names. It drops the line `prompt`.
struct Relay;

impl BlockingNode for Relay {
    type Config = (Executable, String);
    type Command = String;
    type Event = String;

    fn main((program, way): Self::Config, link: Link<Blocking<Self>>) {
        let (lines, inbox) = std::sync::mpsc::channel::<String>();
        let emit = move |line: String| _ = (line != "prompt").then(|| link.emit(&line));
        thread::spawn(move || match way.as_str() {
            "twice" => inbox.iter().for_each(|line| drop(thread::spawn(move || emit(line)))),
            "slowly" => inbox.iter().for_each(|line| (thread::sleep(millis(10)), emit(line)).1),
            "coded" => inbox.iter().for_each(|line| (thread::sleep(millis(10)), emit(line.to_uppercase())).1),
            "polling" => loop {
                inbox.try_iter().for_each(emit);
                thread::sleep(millis(50));
            },
            "watching" => loop {
                _ = inbox.recv_timeout(secs(5)).map(emit).map_err(|_| emit("corrupt".into()));
            },
            _ => inbox.iter().for_each(emit),
        });
        program.run(
            link.address(),
            move |input| while writeln!(input, "{}", link.blocking_command()).is_ok() {},
            move |_, line| lines.send(line.into()).unwrap(),
        )
    }
}

#[seedbed::scenario(params(way = "", words = "", kills = false))]
fn relays(sim: &mut Sim<Blocking<Relay>>) -> Outcome {
    let (way, words): (String, String) = (sim.param("way")?, sim.param("words")?);
    sim.never("a complaint", printed("corrupt")).over(..);
    let ada = sim.start("ada", (program("c"), way));
    sim.command(ada, format!("unfinished {words}"));
    sim.run_for(secs(1))?;
    if sim.param("kills")? {
        sim.kill(ada);
    }
    sim.run_for(secs(1))
}

#[test]
fn an_unfinished_line_goes_through_the_adapters_own_threads() {
    let (mut runner, mut wrong) = (runner(), Vec::new());
    let mut outcome = |way, words, kills| {
        let run = run("relays", &[("way", way), ("words", words), ("kills", kills)]);
        runner.run(&run).unwrap().verdict.outcome
    };
    for way in ["once", "twice", "slowly", "polling", "watching"] {
        for (words, expected) in [("corrupt", Fail), ("fine", Pass), ("prompt", Pass)] {
            let is_wrong = |&kills: &_| outcome(way, words, kills) != expected;
            wrong.extend(["false", "true"].into_iter().filter(is_wrong).map(|kills| (way, words, kills)));
        }
    }
    assert!(wrong.is_empty(), "{wrong:?}");
    // Nothing shows whether the line or the time has brought this event.
    assert_eq!(outcome("coded", "corrupt", "false"), Inconclusive);
}
