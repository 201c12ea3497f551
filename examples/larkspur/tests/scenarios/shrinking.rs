//! A failure among fifty nodes shrinks to a few lines that still blame the defect.

use seedbed_format::{Artifact, Attempt, Choices, Conclusion, Evidence, Run, StoredSchedule, Strategy};
use seedbed_runner::{Build, Options, Runner};

/// Drives this executable's `network` scenario.
struct Bench(Runner);

impl Bench {
    fn new(options: Options) -> Self {
        let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
        Self(Runner::start(&build, options).unwrap())
    }

    /// The first run that catches the defect, and its artifact.
    fn catch(&mut self, defect: &str, strategy: Strategy) -> (Run, Artifact) {
        let parameters = [("nodes".into(), "50".into()), ("defect".into(), defect.into())].into();
        let run = Run { scenario: "network".into(), parameters, strategy, seed: 0 };
        let mut runs = (0..50).map(|seed| Run { seed, ..run.clone() });
        let caught = runs.find_map(|run| match self.0.try_run(&run).unwrap().trace.evidence {
            Evidence::Failed(artifacts) => Some((run, artifacts.first().clone())),
            _ => None,
        });
        caught.expect("no seed caught the defect")
    }

    fn replay(&mut self, run: &Run, schedule: &StoredSchedule) -> Conclusion {
        let attempt = Attempt::new(run.clone(), Choices::Recorded(schedule.whole().unwrap().clone()));
        self.0.attempt(&attempt, drop).unwrap().conclusion
    }
}

#[track_caller]
fn shrinks_to_a_few_lines(defect: &str, strategy: Strategy) {
    let mut bench = Bench::new(Options::default());
    let (mut run, artifact) = bench.catch(defect, strategy);
    let Artifact { original, shrunk, .. } = artifact;
    assert!(original.participants.len() == 50 && original.schedule.decisions() > 100);

    assert!(shrunk.participants.len() <= 5 && shrunk.schedule.decisions() <= 12, "{:?}", shrunk.schedule);
    assert_eq!(
        (&shrunk.failure.check, &shrunk.failure.cause),
        (&original.failure.check, &original.failure.cause)
    );
    assert_eq!(bench.replay(&run, &shrunk.schedule), Conclusion::failed(shrunk.failure));

    run.parameters.insert("defect".into(), "none".into());
    assert_eq!(bench.replay(&run, &shrunk.schedule), Conclusion::Passed);
}

#[test]
fn a_crossed_handshake_shrinks() {
    shrinks_to_a_few_lines("crossed-handshake-keys", Strategy::Guided);
}

#[test]
fn a_restart_inside_a_split_reply_shrinks() {
    shrinks_to_a_few_lines("parts-mixed-across-restart", Strategy::Guided);
}

#[test]
fn a_race_with_a_timer_shrinks() {
    shrinks_to_a_few_lines("reply-at-deadline", Strategy::Guided);
}

#[test]
fn a_failure_that_needs_a_third_node_shrinks() {
    shrinks_to_a_few_lines("hearsay-overwrites-record", Strategy::Guided);
}

#[test]
fn a_failure_under_blind_faults_shrinks() {
    shrinks_to_a_few_lines("duplicate-part-counted", Strategy::Dense);
}

#[test]
fn two_runners_arrive_at_the_same_artifact() {
    let catch = || Bench::new(Options::default()).catch("reply-at-deadline", Strategy::Guided);
    assert!(catch() == catch());
}

#[test]
fn a_smaller_budget_leaves_a_longer_schedule() {
    // Several defects, since the few replays that any failure gets are sometimes enough for one.
    let decisions = |options| -> usize {
        let mut bench = Bench::new(options);
        let defects = ["parts-mixed-across-restart", "reply-at-deadline", "duplicate-part-counted"];
        defects
            .iter()
            .map(|defect| bench.catch(defect, Strategy::Guided).1.shrunk.schedule.decisions() as usize)
            .sum()
    };
    assert!(decisions(Options { shrink_budget: 0, ..Options::default() }) > decisions(Options::default()));
}
