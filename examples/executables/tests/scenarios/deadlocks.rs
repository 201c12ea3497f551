//! A program's threads that wait for each other.

use seedbed::prelude::*;
use seedbed_exec::Lines;
use seedbed_format::RunOutcome;

use crate::fixture::{run, runner};
use crate::{program, tell};

/// `programs/locks.c` explains the `steps`. The main thread reads its input meanwhile, unless it `joins` the first of the others.
#[seedbed::scenario(params(steps = "", joins = false))]
fn takes_locks(sim: &mut Sim<Lines>) -> Outcome {
    let (steps, joins): (String, bool) = (sim.param("steps")?, sim.param("joins")?);
    let ada = sim.start("ada", program("c"));
    tell(sim, ada, &format!("lock_steps {steps}"))?;
    if joins {
        sim.command(ada, "join_first".into());
    }
    sim.run_for(secs(1))
}

#[test]
fn a_circle_of_waits_or_a_lock_of_an_ended_thread_is_a_deadlock() {
    let mut runner = runner();
    for steps in ["ab/ba", "aa", "a/.a", "a1/.a", "wa/ar", "wa/aw", "ab/ba/p"] {
        for joins in ["false", "true"] {
            let verdict =
                runner.run(&run("takes_locks", &[("steps", steps), ("joins", joins)])).unwrap().verdict;
            let [failure] = &verdict.failures[..] else { panic!("{steps}: {verdict:?}") };
            assert!(failure.check == "no-deadlock" && failure.message.contains("in `follow`"), "{failure:?}");
        }
    }
}

#[test]
fn waiting_for_a_thread_that_idles_or_can_wake_is_none() {
    let mut runner = runner();
    for steps in
        ["abBA/abBA", "ap/.a", "abc/.a", "bc/bc", "bbp", "ab/bt", "aap/...A", "rp/.w", "wp/.r", "p/0"]
    {
        let verdict = runner.run(&run("takes_locks", &[("steps", steps)])).unwrap().verdict;
        assert_eq!(verdict.outcome, RunOutcome::Pass, "{steps}: {verdict:?}");
    }
}
