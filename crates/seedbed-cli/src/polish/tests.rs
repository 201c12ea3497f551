use anyhow::bail;
use seedbed_format::Digest;
use seedbed_report::{Output, Status, Tally};

use super::*;

fn task(number: u64) -> Task {
    Task { number, file: number.to_string().into(), is_leading: true }
}

/// One that has polished the first task in this way while the sweep ran. Whatever it does from now on fails as "late".
fn after_working_ahead(polish: fn(&Task, Cancel) -> Polished) -> Polisher {
    let mut polisher = Polisher { polish, ..Polisher::new(NonZeroUsize::MIN) };
    while polisher.done.is_empty() {
        polisher.work_ahead(&[task(0)]);
        thread::yield_now();
    }
    Polisher { polish: |_, _| bail!("late"), ..polisher }
}

async fn error_at_the_end(polisher: &mut Polisher, task: Task) -> Option<String> {
    polisher.forget_setbacks();
    polisher.take_next(&mut vec![task]).await.unwrap().2.err().map(|error| error.to_string())
}

#[tokio::test]
async fn an_early_result_is_used_for_the_same_example_and_effort_alone() {
    let folded = Task { is_leading: false, ..task(0) };
    for (last, error) in [(task(0), None), (task(1), Some("late")), (folded, Some("late"))] {
        let mut polisher = after_working_ahead(|_, _| Ok(None));
        assert_eq!(error_at_the_end(&mut polisher, last).await.as_deref(), error);
    }
}

#[tokio::test]
async fn an_early_setback_is_tried_again() {
    let mut polisher = after_working_ahead(|_, _| bail!("killed"));
    assert_eq!(error_at_the_end(&mut polisher, task(0)).await.as_deref(), Some("late"));
}

fn diverge(_: &Task, _: Cancel) -> Polished {
    bail!(Error::LogMismatch { expected: Digest::of(b"run"), found: Digest::of(b"replay") })
}

#[test]
fn an_example_that_did_not_replay_is_reported_before_the_sweep_ends() {
    let mut reporter = Reporter::start(Tally::new(2), Output::default());
    let reviewed_at = Instant::now() - REVIEW_INTERVAL;
    Polisher { reviewed_at, ..after_working_ahead(diverge) }.anticipate(&mut reporter);
    assert_eq!(reporter.tally().status(), Status::Diverged);
}

#[tokio::test]
async fn an_example_that_did_not_replay_is_remembered_when_a_smaller_one_comes() {
    let mut polisher = after_working_ahead(diverge);
    error_at_the_end(&mut polisher, task(1)).await;
    let mut reporter = Reporter::start(Tally::new(2), Output::default());
    polisher.report_divergences(&mut reporter);
    assert_eq!(reporter.tally().status(), Status::Diverged);
}

#[test]
fn half_of_the_cores_work_ahead_and_a_replaced_example_gives_its_core_up() {
    let mut polisher = Polisher::new(NonZeroUsize::new(4).unwrap());
    polisher.polish = |_, _| loop {
        thread::park()
    };
    for (wanted, running) in [([0, 1, 2], [0, 1]), ([3, 1, 2], [1, 3])] {
        polisher.work_ahead(&wanted.map(task));
        assert_eq!(Vec::from_iter(polisher.running.keys().map(|task| task.number)), running);
    }
}
