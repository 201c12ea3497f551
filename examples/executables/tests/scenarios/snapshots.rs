//! Trials boot from snapshots, and no log shows it.

use seedbed::prelude::*;
use seedbed_exec::{Lines, printed};
use seedbed_format::{Attempt, Choices, Conclusion, Ending, Run, Schedule, VirtualTime};
use seedbed_runner::Runner;

use crate::fixture::{run, runner, runner_with};
use crate::{program, tell};

/// The boot reads the `letter` after its slow part. With `peeks`, the log shows which process booted it.
/// The node is given one more line `before` its boot, and one `after`.
#[seedbed::scenario(params(letter = "a", peeks = false, before = "", after = ""))]
fn slow_boot(sim: &mut Sim<Lines>) -> Outcome {
    let (letter, peeks): (String, bool) = (sim.param("letter")?, sim.param("peeks")?);
    let ada = sim.start("ada", program("c"));
    let port = sim.view().address(ada).port();
    let (before, after): (String, String) = (sim.param("before")?, sim.param("after")?);
    tell(sim, ada, &format!("{before} -"))?;
    sim.command(ada, format!("slow_boot {port}"));
    sim.run_for(secs(1))?;
    let state = sim.watch(printed(&format!("private hidden moved [] {} 4000 ", letter.as_bytes()[0])));
    sim.command(ada, letter + "-");
    sim.wait(state).within(secs(1))?;
    sim.run_for(secs(1))?;
    ["threads", "signals", &format!("{after} 24")]
        .into_iter()
        .chain(peeks.then_some("booted_by"))
        .try_for_each(|line| tell(sim, ada, line))
}

/// Executes a run as the shrinker would, or else as a replay.
fn execute(runner: &mut Runner, run: &Run, is_trial: bool) -> Ending {
    let give_up_at = if is_trial { VirtualTime::ZERO + secs(3600) } else { VirtualTime::NEVER };
    let attempt = Attempt { give_up_at, ..Attempt::new(run.clone(), Choices::Recorded(Schedule::default())) };
    let ending = runner.attempt(&attempt, drop).unwrap();
    assert_eq!(ending.conclusion, Conclusion::Passed);
    ending
}

#[test]
fn only_a_trial_takes_over_an_earlier_boot() {
    let (mut runner, run) = (runner(), run("slow_boot", &[("peeks", "true")]));
    let [first, trial, replay] =
        [true, true, false].map(|is_trial| execute(&mut runner, &run, is_trial).log_hash);
    assert_eq!(trial, first);
    assert_ne!(replay, first);
}

#[test]
fn an_ending_is_the_same_whether_a_boot_is_kept_taken_over_or_caught_up_with() {
    let mut runner = runner();
    for (seed, letter) in [(1, "a"), (1, "b"), (2, "b")] {
        let run = Run { seed, ..run("slow_boot", &[("letter", letter)]) };
        let [replay, first, second] =
            [false, true, true].map(|is_trial| execute(&mut runner, &run, is_trial));
        assert_eq!([&first, &second], [&replay; 2]);
    }
}

#[test]
fn a_snapshot_does_not_make_untouched_memory_count() {
    let mut runner = runner_with(|options| options.memory_limit = 128 << 20);
    let run = run("slow_boot", &[("peeks", "true"), ("before", "reserve"), ("after", "fill")]);
    let [keeps, takes_over] = [(); 2].map(|()| execute(&mut runner, &run, true).log_hash);
    assert_eq!(takes_over, keeps);
}
