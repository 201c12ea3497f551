//! Compares the simulator with the model on generated scripts.
//!
//! `SEEDBED_SEEDS` chooses the seeds, and `SEEDBED_JOBS` how many are played at once.

use std::thread;

use scenario_model::script::Script;
use scenario_model::{compare, generate, generate_basic};
use seedbed_format::{Seeds, Strategy};

use crate::explain::explain;
use crate::simulator::{Case, Simulator};

const SEEDS_DEFAULT: &str = "1000";
const JOBS_DEFAULT: &str = "2";

/// How often a script that fails is played again without the line that failed, so that later lines are reached.
const RETRIES: usize = 4;

#[test]
fn they_agree_on_the_rare_seeds_that_once_showed_a_bug_in_the_simulator() {
    let mut simulator = Simulator::start();
    for seed in [1465, 6441, 24107, 40920, 82040, 92350, 93666] {
        if let Err(case) = compare_seed(&mut simulator, seed, generate_basic(seed)) {
            panic!("{}", explain(&mut simulator, case));
        }
    }
}

#[test]
fn they_agree_on_rare_seeds_of_the_whole_generator() {
    // In two, a window fails again at an alarm. In two, a declared restart of no length replaces a strategy's outage.
    // In one, a tokio timer is due a millisecond before another. In one, two overdue commands have the same moment.
    let mut simulator = Simulator::start();
    for seed in [2023, 2270, 66499, 80683, 48151, 91459] {
        if let Err(case) = compare_seed(&mut simulator, seed, generate(seed)) {
            panic!("{}", explain(&mut simulator, case));
        }
    }
}

#[test]
fn the_simulator_agrees_with_the_model() {
    // More scripts reach rarer rules. The default keeps CI short, so raise it after a change to the simulator. See
    // `journal/scenario-model.md`.
    let seeds: Seeds = variable("SEEDBED_SEEDS", SEEDS_DEFAULT).parse().expect("SEEDBED_SEEDS names seeds");
    let jobs: usize = variable("SEEDBED_JOBS", JOBS_DEFAULT).parse().expect("SEEDBED_JOBS is a number");
    let count = seeds.count().expect("there are fewer than 2^64 seeds");
    let share = |job: usize| {
        let mut simulator = Simulator::start();
        let seeds = (job as u64..count).step_by(jobs).map(|offset| seeds.first() + offset);
        seeds.map(|seed| compare_seed(&mut simulator, seed, generate(seed))).collect::<Vec<_>>()
    };
    let results: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = (0..jobs).map(|job| scope.spawn(move || share(job))).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("the model does not panic")).collect()
    });

    let runs: Vec<_> = results.iter().flatten().flatten().collect();
    let total = |of: fn(&Agreed) -> usize| runs.iter().copied().map(of).sum::<usize>();
    let mut disagreements: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    println!(
        "{} of {count} seeds agree. They had {} runs: {} passed and {} were shrunk. Those had {} entries and {} decisions.",
        results.len() - disagreements.len(),
        runs.len(),
        total(|run| run.failed_line.is_none().into()),
        total(|run| run.shrunk.into()),
        total(|run| run.entries),
        total(|run| run.decisions),
    );
    disagreements.sort_by_key(|case| case.seed);
    if let Some(&first) = disagreements.first() {
        let seeds: Vec<_> = disagreements.iter().map(|case| case.seed).take(10).collect();
        panic!("they disagree on seeds {seeds:?}.\n\n{}", explain(&mut Simulator::start(), first.clone()));
    }
}

/// A run on which the two agree.
#[derive(Clone, Copy)]
struct Agreed {
    failed_line: Option<usize>,
    shrunk: bool,
    entries: usize,
    decisions: usize,
}

/// Compares the seed's script, its retries, and the shrunk schedule of the last failure that had decisions. Each that
/// fails is also played on past its failures.
fn compare_seed(simulator: &mut Simulator, seed: u64, script: Script) -> Result<Vec<Agreed>, Case> {
    let strategy = Strategy::ALL[seed as usize % Strategy::ALL.len()];
    let mut case = Case { script, strategy, seed, shrunk: false, goes_on: false };
    let (mut runs, mut to_shrink) = (Vec::new(), None);
    for _ in 0..=RETRIES {
        let run = compare_case(simulator, &case)?;
        runs.push(run);
        let Some(line) = run.failed_line else { break };
        runs.push(compare_case(simulator, &Case { goes_on: true, ..case.clone() })?);
        if run.decisions > 0 {
            to_shrink = Some(Case { shrunk: true, ..case.clone() });
        }
        case.script = case.script.without(line);
    }
    if let Some(case) = to_shrink {
        runs.push(compare_case(simulator, &case)?);
    }
    Ok(runs)
}

/// Gives the case back if the two disagree on it, or the simulator has no log for it.
fn compare_case(simulator: &mut Simulator, case: &Case) -> Result<Agreed, Case> {
    let record = simulator.play(case).ok().flatten().ok_or_else(|| case.clone())?;
    let agreement = compare(&case.script, &record).map_err(|_| case.clone())?;
    Ok(Agreed {
        failed_line: agreement.failed_line,
        shrunk: case.shrunk,
        entries: record.log.len(),
        decisions: record.schedule.decisions.len(),
    })
}

fn variable(name: &str, default: &str) -> String {
    std::env::var(name).ok().filter(|text| !text.is_empty()).unwrap_or_else(|| default.into())
}
