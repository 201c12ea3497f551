//! A program's threads that wait for each other.

use seedbed::prelude::*;
use seedbed_exec::Lines;
use seedbed_format::RunOutcome;

use crate::fixture::{attempt, run, runner};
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

/// The main thread follows `own` steps once it has started the others.
#[seedbed::scenario(params(image = "c", steps = "", own = ""))]
fn all_take_locks(sim: &mut Sim<Lines>) -> Outcome {
    let (image, steps, own): (String, String, String) =
        (sim.param("image")?, sim.param("steps")?, sim.param("own")?);
    let ada = sim.start("ada", program(&image));
    tell(sim, ada, &format!("lock_steps {steps}"))?;
    sim.command(ada, format!("main_steps {own}"));
    sim.run_for(millis(100))
}

#[test]
fn a_lock_is_followed_by_watching_it_and_what_cannot_be_followed_does_not_pass() {
    const DEADLOCK: &str = "no-deadlock";
    const DOUBT: &str = "may be in a deadlock";
    const LOOP: &str = "was stopped in a busy loop";
    const PASS: &str = "Passed";
    let cases = [
        ("c", "rw", ".", DEADLOCK),
        ("c", "ra/.aw", ".", DEADLOCK),
        ("c", "sa/as", ".", DEADLOCK),
        ("c", "sp/.s", ".", PASS),
        ("c", "oa/ao", ".", DOUBT),
        ("c", "op", "..o", PASS),
        ("c", "f", "f", DOUBT),
        ("c", "f", ".", PASS),
        ("c", "bc", "bc", PASS),
        ("c", "y/h", "..", LOOP),
        ("static-c", "ab/ba", ".", DEADLOCK),
        ("static-c", "wa/aw", ".", DEADLOCK),
        ("static-c", "wa", "aw", DEADLOCK),
        ("static-c", "rw", ".", DOUBT),
        ("static-c", "wp/.r/.w", ".", PASS),
        ("static-c", "op", "..o", PASS),
        ("static-c", "bc", "bc", PASS),
        ("rust", "ab/ba", ".", DEADLOCK),
        ("rust", "ab", "ba", DEADLOCK),
        ("rust", "a/.a", ".", DEADLOCK),
        ("rust", "rw", ".", DEADLOCK),
        ("rust", "wa/ar", ".", DEADLOCK),
        ("rust", "ap", "..a", PASS),
        ("rust", "rp/.w/..r", ".", PASS),
        ("rust", "nnc", "p", PASS),
    ];
    let mut runner = runner();
    let wrong = Vec::from_iter(cases.into_iter().filter_map(|case @ (image, steps, own, expected)| {
        let run = run("all_take_locks", &[("image", image), ("steps", steps), ("own", own)]);
        let found = format!("{:?}", attempt(&mut runner, &run).map(|(ending, _)| ending.conclusion));
        (!found.contains(expected)).then(|| format!("{case:?}: {found}"))
    }));
    assert!(wrong.is_empty(), "{wrong:#?}");
}
