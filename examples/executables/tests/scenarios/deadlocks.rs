//! A program's threads that wait for each other.

use seedbed::prelude::*;
use seedbed_exec::Lines;
use seedbed_format::{Run, RunOutcome};
use seedbed_runner::Runner;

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
    sim.allow_exits(None);
    let program = match image.strip_prefix("trusted ") {
        Some(image) => program(image).may_wait_for_good(),
        None => program(&image),
    };
    let ada = sim.start("ada", program);
    tell(sim, ada, &format!("lock_steps {steps}"))?;
    sim.command(ada, format!("main_steps {own}"));
    sim.run_for(millis(100))
}

pub const DEADLOCK: &str = "no-deadlock";
pub const DOUBT: &str = "may be in a deadlock";
const UNKNOWN: &str = "waited for what may be a lock at every look";
const LOOP: &str = "in a busy loop";
pub const PASS: &str = "Passed";

#[test]
fn a_lock_is_followed_by_watching_it_and_what_cannot_be_followed_does_not_pass() {
    expect(&[
        ("c", "rw", ".", DEADLOCK),
        ("c", "rp/.rw", ".", DEADLOCK),
        ("c", "ra/.aw", ".", DEADLOCK),
        ("c", "sa/as", ".", DEADLOCK),
        ("c", "sp/.s", ".", PASS),
        ("c", "oa/ao", ".", DOUBT),
        ("c", "f", "f", DOUBT),
        ("c", "bc", "bc", PASS),
        ("c", "y/h", "..", LOOP),
        ("static-c", "ab/ba", ".", DEADLOCK),
        ("static-c", "wa/aw", ".", DEADLOCK),
        ("static-c", "wa", "aw", DEADLOCK),
        ("static-c", "rw", ".", DOUBT),
        ("static-c", "wp/.r/.w", ".", PASS),
        ("rust", "ab/ba", ".", DEADLOCK),
        ("rust", "ab", "ba", DEADLOCK),
        ("rust", "a/.a", ".", DEADLOCK),
        ("rust", "rw", ".", DEADLOCK),
        ("rust", "wa/ar", ".", DEADLOCK),
        ("rust", "ap", "..a", PASS),
        ("rust", "rp/.w/..r", ".", PASS),
        ("rust", "nnc", "p", PASS),
    ]);
}

#[test]
fn a_condition_is_not_taken_for_a_lock() {
    expect(&[
        ("rust", "c", "0p", PASS),
        ("rust", ".c/nn", ".", PASS),
        ("rust", "nnc", ".", PASS),
        ("rust", "nnnnnc", "p", PASS),
        ("rust", "B", "e", PASS),
        ("rust", "B", "B", PASS),
        ("rust", "ae/.a", "p", PASS),
        ("c", "e", "0", PASS),
        ("future", ".", ".", PASS),
        ("static-future", ".", ".", PASS),
    ]);
}

#[test]
fn a_wait_that_is_not_recognised_has_no_answer_if_it_lasts() {
    expect(&[
        ("c", "f", ".", UNKNOWN),
        ("c", "f/k", ".", UNKNOWN),
        ("c", "f", "..x", "at the exit"),
        ("c", "op", "..o", UNKNOWN),
        ("static-c", "op", "..o", UNKNOWN),
        ("static-c", "bc", "bc", UNKNOWN),
        ("stripped-rust", "c", ".", UNKNOWN),
        ("stripped-rust", "m", ".", UNKNOWN),
        ("stripped-rust", "ab/ba", "nnc", UNKNOWN),
        ("stripped-rust", "p", "aa", UNKNOWN),
        ("stripped-rust", "c/zn", ".", PASS),
        ("rust", "m", ".", DEADLOCK),
    ]);
}

#[test]
fn a_wait_is_named_only_by_the_function_that_makes_it() {
    expect(&[
        ("future", "l", ".", PASS),
        ("static-future", "l", ".", PASS),
        ("static-future", "g", ".", DEADLOCK),
        ("rust", "{/zu", ".", PASS),
        ("c", "abc/..bna", ".", DEADLOCK),
    ]);
}

#[test]
fn a_waiter_stays_one_when_others_change_the_word() {
    expect(&[("rust", "wr/...w", ".", DEADLOCK), ("rust", "wa/ar/...w", ".", DEADLOCK)]);
}

#[test]
fn a_program_can_be_cleared_of_a_doubt_but_not_of_a_deadlock() {
    expect(&[
        ("c", "f", "f", ".may_wait_for_good()"),
        ("trusted c", "f", "f", PASS),
        ("stripped-rust", "..a", "ae", ".may_wait_for_good()"),
        ("trusted stripped-rust", "..a", "ae", PASS),
        ("trusted c", "ab/ba", "f", DEADLOCK),
        ("trusted c", "y/h", "..", LOOP),
    ]);
}

#[test]
fn readers_scopes_and_initialisers_are_followed() {
    expect(&[
        ("c", "Pr.r/..w", ".", DEADLOCK),
        ("c", "Pr..a/..w/a..r", ".", DEADLOCK),
        ("static-c", "Pr.r/..w", ".", DOUBT),
        ("c", "Prp/..w/...r", ".", PASS),
        ("c", "Pr.r/..W", ".", PASS),
        ("c", "r.rp/.w", ".", PASS),
        ("c", "i/a.i", ".", DEADLOCK),
        ("future", "g", ".", DEADLOCK),
        ("c", "i/ap/.i", ".", PASS),
        ("rust", "i/a.i", ".", DEADLOCK),
        ("rust", "i/ap/.i", ".", PASS),
        ("stripped-rust", "i/a.i", ".", DOUBT),
        ("stripped-rust", "rw", ".", DOUBT),
        ("stripped-rust", "wa/ar", ".", DOUBT),
        ("rust", "rp/.w/..r", "p", PASS),
        ("rust", "a(a", ".", DOUBT),
        ("rust", "a((a", ".", DOUBT),
        ("rust", "a[a", ".", DOUBT),
        ("stripped-rust", "w(r", ".", DOUBT),
        ("rust", "a(p/.a", ".", PASS),
        ("rust", "ap/.(a", "p", PASS),
        ("rust", "..a", "ae", PASS),
    ]);
}

#[test]
#[cfg_attr(not(has_musl_gcc), ignore = "musl is not installed")]
fn the_waits_of_musl_are_told_apart() {
    expect(&[
        ("musl", "rw", ".", DEADLOCK),
        ("musl", "ra/aw", ".", DEADLOCK),
        ("musl", "wa/ar", ".", DEADLOCK),
        ("musl", "sa/as", ".", DEADLOCK),
        ("musl", ".a", "a0", DEADLOCK),
        ("stripped-musl", "wa/aw", ".", DOUBT),
        ("stripped-musl", "ab/ba", ".", DEADLOCK),
        ("musl", "bc", "bc", PASS),
        ("musl", "bc", "0", PASS),
        ("musl", "e", "0", UNKNOWN),
        ("musl", "wbc/.r/.w", "0", PASS),
        ("stripped-musl", "bc/e", "0", UNKNOWN),
    ]);
}

#[test]
fn an_exit_has_no_answer_only_after_a_busy_wait_that_is_over_the_bound() {
    expect(&[
        ("c", "Z", ".....F.....x", PASS),
        ("c", "Y/Z", ".....Fx", PASS),
        ("static-c", "Y", ".....F..x", PASS),
        ("c", "Y", ".....FX", PASS),
        ("c", "y", "..............................a..x", LOOP),
    ]);
}

#[test]
fn a_wait_for_a_lock_of_parking_lot_must_end() {
    expect(&[("rust", "l", ".", DOUBT), ("rust", "l/zL", ".", PASS), ("trusted rust", "l", ".", PASS)]);
}

#[test]
#[cfg_attr(not(has_go), ignore = "Go is not installed")]
fn a_goroutines_wait_for_a_mutex_must_end() {
    for go in ["go", "stripped-go"] {
        expect(&[
            (go, "ab/ba", ".", UNKNOWN),
            (go, "aa/g", ".", UNKNOWN),
            (go, "rw", ".", UNKNOWN),
            (go, "wa/ar", ".", UNKNOWN),
            (go, "ab/ba", ".....x", "at the exit"),
            (go, "azA/.a", ".", PASS),
            (go, "c/j", ".", PASS),
            (go, "c/j", "...x", PASS),
            (go, ".", "x", PASS),
            (go, "q", ".", PASS),
            (&format!("trusted {go}"), "a/.a", ".", PASS),
        ]);
    }
}

#[test]
#[cfg_attr(not(has_go), ignore = "Go is not installed")]
fn a_goroutines_wait_does_not_end_when_the_collector_moves_its_stack() {
    for go in ["go", "stripped-go"] {
        expect(&[
            (go, "ada/g", ".", UNKNOWN),
            (go, "adb/bda/g", ".", UNKNOWN),
            (go, "rdw/g", ".", UNKNOWN),
            (go, "azA/.da/g", ".", PASS),
            (go, "q/g", ".", PASS),
        ]);
    }
}

/// Its threads take turns at a lock or a semaphore, and the main one exits in their midst.
#[seedbed::scenario(params(image = "c", steps = "", own = ""), faults = [preempt])]
fn exits_amid_work(sim: &mut Sim<Lines>) -> Outcome {
    let (image, steps, own): (String, String, String) =
        (sim.param("image")?, sim.param("steps")?, sim.param("own")?);
    sim.allow_exits(None);
    let ada = sim.start("ada", program(&image));
    tell(sim, ada, &format!("lock_steps {steps}"))?;
    sim.command(ada, format!("main_steps {own}"));
    sim.wait(seedbed::exited(ada)).within(secs(600)).map(drop)
}

#[test]
fn an_exit_while_a_lock_changes_hands_hides_no_deadlock_and_is_none() {
    let mut runner = runner();
    let mut wrong = Vec::new();
    for (image, steps, own, expected) in [
        ("c", "E/E/E", "...U", PASS),
        ("c", "aA*/aA*/aA*", "a...V", PASS),
        ("c", "aA*/aA*/aA*", ".........x", PASS),
        ("c", "wR*/rR*/rR*", ".........x", PASS),
        ("c", "wR*/wR*/rR*/wR*", ".........x", PASS),
        ("c", "PwR*/.wR*/.rR*/.rR*", ".........x", PASS),
        ("c", "aa/zwR*/zwR*/zwR*", "z.........x", DEADLOCK),
        ("c", "f/zaA*/zaA*/zaA*", "z.........x", DOUBT),
        ("rust", "A/A/A", ".........x", PASS),
        ("rust", "W/W/R/R", ".........x", PASS),
    ] {
        let run = run("exits_amid_work", &[("image", image), ("steps", steps), ("own", own)]);
        wrong.extend((0..40).find_map(|seed| {
            let found = attempt(&mut runner, &Run { seed, ..run.clone() });
            let found = format!("{:?}", found.map(|(ending, _)| ending.conclusion));
            (!found.contains(expected)).then(|| format!("{image} {steps}, seed {seed}: {found}"))
        }));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_wait_for_a_once_is_for_its_initialiser_if_it_has_one() {
    expect(&[
        ("rust", "I", ".", PASS),
        ("rust", "I", "..x", PASS),
        ("rust", "i/ap/.I", ".", PASS),
        ("rust", "i/a.I", ".", DEADLOCK),
        ("rust", ".i/aI", ".", DEADLOCK),
    ]);
}

pub fn conclusion(runner: &mut Runner, image: &str, steps: &str, own: &str) -> String {
    let run = run("all_take_locks", &[("image", image), ("steps", steps), ("own", own)]);
    format!("{:?}", attempt(runner, &run).map(|(ending, _)| ending.conclusion))
}

/// Each case has an image, the steps of its threads and those of the main one, and words from the result.
fn expect(cases: &[(&str, &str, &str, &str)]) {
    let mut runner = runner();
    let wrong = Vec::from_iter(cases.iter().filter_map(|&case @ (image, steps, own, expected)| {
        let found = conclusion(&mut runner, image, steps, own);
        (!found.contains(expected)).then(|| format!("{case:?}: {found}"))
    }));
    assert!(wrong.is_empty(), "{wrong:#?}");
}
