//! What a program has printed without a line's end reaches the checks.

use seedbed::prelude::*;
use seedbed_exec::{Lines, printed};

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
