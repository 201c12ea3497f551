//! Shrinking keeps the bug: a shrunk schedule fails while the bug is there, and not once it is fixed.

mod node;
mod scenario;

use seedbed_format::{Attempt, Choices, Conclusion, Run, Strategy, Which};
use seedbed_runner::{Adapted, Build, Options, Runner};
use std::collections::BTreeMap;

/// What became of some generated failures.
#[derive(Debug, Default)]
struct Tally {
    failures: usize,
    stale: usize,
    nodes: [usize; 2],
    decisions: [usize; 2],
    /// The seeds whose shrunk schedule fails on the fix, and the check that fails.
    wrong: Vec<(u64, String)>,
}

/// Shrinks the failures of these seeds until there have been `wanted`.
fn shrink_failures(seeds: impl Iterator<Item = u64>, wanted: usize) -> Tally {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let mut runner = Runner::start(&build, Options::default()).unwrap();
    let fix = BTreeMap::from([("bug".to_owned(), "false".to_owned())]);
    let mut tally = Tally::default();
    for seed in seeds {
        let strategy = Strategy::ALL[seed as usize % Strategy::ALL.len()];
        let run = Run { scenario: "generated".into(), parameters: BTreeMap::new(), strategy, seed };
        let fixed = Attempt::new(Run { parameters: fix.clone(), ..run.clone() }, Choices::Strategy);
        assert_eq!(runner.attempt(&fixed, drop).unwrap().conclusion, Conclusion::Passed, "seed {seed}");

        let trace = runner.run(&run).unwrap().trace;
        let Some(artifact) = trace.artifact() else {
            assert_eq!(trace.outcome(), seedbed_format::RunOutcome::Pass, "seed {seed}");
            continue;
        };
        let unchanged = runner.adapt(&trace, Which::Shrunk, &BTreeMap::new()).unwrap();
        assert!(matches!(unchanged, Adapted::Fail(..)), "seed {seed} no longer fails with its bug");
        match runner.adapt(&trace, Which::Shrunk, &fix).unwrap() {
            Adapted::Pass(_) => {}
            Adapted::Stale(..) => tally.stale += 1,
            Adapted::Fail(ending, _) | Adapted::FailNearby(ending, _) => {
                tally.wrong.push((seed, ending.conclusion.failure().unwrap().check.clone()));
            }
        }
        for (place, reproduction) in [&artifact.original, &artifact.shrunk].into_iter().enumerate() {
            tally.nodes[place] += reproduction.participants.len();
            tally.decisions[place] += reproduction.schedule.decisions() as usize;
        }
        tally.failures += 1;
        if tally.failures == wanted {
            break;
        }
    }
    tally
}

#[test]
fn no_shrunk_schedule_fails_on_the_fix() {
    let tally = shrink_failures(0.., 60);
    assert_eq!(tally.wrong, []);
    // Keeping everything would be safe too, and useless.
    assert!(tally.nodes[1] < tally.nodes[0] && tally.decisions[1] < tally.decisions[0] / 2, "{tally:?}");
}

#[test]
#[ignore = "it takes several minutes"]
fn none_of_two_thousand_fails_on_the_fix() {
    let tallies: Vec<_> = std::thread::scope(|scope| {
        let shares = (1..=5).map(|share| scope.spawn(move || shrink_failures(share * 1_000_000.., 400)));
        shares.collect::<Vec<_>>().into_iter().map(|share| share.join().unwrap()).collect()
    });
    println!("{tallies:?}");
    assert!(tallies.iter().all(|tally| tally.wrong.is_empty()));
}
