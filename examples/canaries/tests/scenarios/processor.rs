//! Code that asks the processor before it takes entropy from it finds none there, and cycle counts jitter repeatably.

use std::arch::x86_64::_rdtsc;
use std::collections::BTreeSet;

use seedbed::{Link, Outcome, Sim, Tokio, TokioNode, millis};

use crate::fixture::{events, run, runner};

struct Prober;

impl TokioNode for Prober {
    type Config = ();
    type Command = ();
    type Event = String;

    async fn run((): (), link: Link<Self>) {
        let has_entropy = is_x86_feature_detected!("rdrand") || is_x86_feature_detected!("rdseed");
        link.emit(&format!("{has_entropy} {}", is_x86_feature_detected!("sse3")));
        // SAFETY: every x86-64 processor has the instruction.
        let steps = BTreeSet::from_iter((0..100).map(|_| unsafe { _rdtsc().abs_diff(_rdtsc()) }));
        link.emit(&format!("{} {steps:?}", steps.len() > 20));
    }
}

#[seedbed::scenario]
fn probes_the_processor(sim: &mut Sim<Tokio<Prober>>) -> Outcome {
    sim.start("ada", ());
    sim.run_for(millis(1))
}

#[test]
fn the_processor_lists_no_entropy_and_its_jitter_repeats() {
    let seen = || events(&mut runner(), &run("probes_the_processor", &[])).1;
    let first = seen();
    assert_eq!(first[0], r#""false true""#);
    if runner().withheld().is_empty() {
        assert!(first[1].starts_with("\"true"), "{}", first[1]);
        assert_eq!(seen(), first);
    }
}

/// The first run takes long enough to end the repeats of every run, and only the second has the leak.
#[test]
fn a_pass_that_used_the_processors_entropy_is_always_repeated() {
    use seedbed_format::{Plan, RunOutcome, Seeds, Series};
    let series = |scenario, name: &str, value: &str| {
        let mut series = Series::new(scenario, Seeds::only(1));
        series.settings.insert(name.into(), value.parse().unwrap());
        series
    };
    let plan =
        Plan::new(vec![series("echo", "datagrams", "1500000"), series("canary", "case", "hardware-random")])
            .unwrap();
    let (build, mut outcomes) =
        (seedbed_runner::Build::open(&std::env::current_exe().unwrap()).unwrap(), Vec::new());
    let judge = |_, judged: seedbed_runner::JudgedRun| {
        outcomes.push(judged.verdict.outcome);
        Ok::<_, seedbed_runner::Error>(())
    };
    seedbed_runner::Jobs::new(std::num::NonZeroUsize::MIN)
        .execute(&build, &Default::default(), &plan, judge)
        .unwrap();
    assert_eq!(outcomes, [RunOutcome::Pass, RunOutcome::Diverged]);
}

#[test]
fn a_stripped_build_has_the_same_traps_and_says_what_it_lacks() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (own, stripped) = (std::env::current_exe().unwrap(), directory.path().join("stripped"));
    assert!(
        std::process::Command::new("strip").arg(own).arg("-o").arg(&stripped).status().unwrap().success()
    );
    let build = seedbed_runner::Build::open(&stripped).unwrap();
    let mut stripped = seedbed_runner::Runner::start(&build, Default::default()).unwrap();
    assert_eq!(events(&mut stripped, &run("probes_the_processor", &[])).1[0], r#""false true""#);
    let warns =
        |runner: seedbed_runner::Runner| runner.warnings().any(|warning| warning.contains("no-deadlock"));
    assert_eq!([stripped, runner()].map(warns), [true, false]);
}
