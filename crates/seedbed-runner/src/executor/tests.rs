use std::sync::Barrier;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use super::*;

fn options(cores: usize) -> Options {
    Options { cores: Cores::new(cores.try_into().unwrap()), ..Options::default() }
}

fn all<R: Send>(
    options: &Options,
    priority: Priority,
    jobs: usize,
    work: impl Fn(&mut Worker, usize) -> R + Sync,
) -> Vec<R> {
    let mut results = Vec::new();
    let take = |result| {
        results.push(result);
        ControlFlow::<()>::Continue(())
    };
    Executor::new(options.clone(), priority).each(0..jobs, Order::Jobs, work, take).unwrap();
    results
}

fn spin_until(condition: impl Fn() -> bool) {
    while !condition() {
        thread::yield_now();
    }
}

#[test]
fn results_are_those_of_one_core_however_the_jobs_interleave() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..300 {
        let counts = Vec::from_iter((0..rng.usize(..40)).map(|_| rng.usize(..4)));
        let expected =
            counts.iter().enumerate().flat_map(|(job, &count)| (0..count).map(move |part| (job, part)));
        let (limit, cores) = (rng.usize(1..80), rng.usize(1..9));
        let order = [Order::Jobs, Order::Speculative(rng.usize(..20))][rng.usize(..2)];
        let work = |_: &mut Worker, job: usize, tell: &dyn Fn(_)| {
            for part in 0..counts[job] {
                (0..job * 7 % 5).for_each(|_| thread::yield_now());
                tell((job, part));
            }
        };
        let mut executor = Executor::new(options(cores), Priority::Tasks);
        // It can be used again, whether or not it was stopped.
        for _ in 0..2 {
            let mut taken = Vec::new();
            let ended = executor.each_telling(0..counts.len(), order, work, |result| {
                taken.push(result);
                if taken.len() == limit { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
            assert_eq!(taken, Vec::from_iter(expected.clone().take(limit)), "{cores} cores, {order:?}");
            assert_eq!(ended.unwrap().is_some(), taken.len() == limit);
        }
    }
}

#[test]
fn nested_work_never_has_more_cores_than_the_budget() {
    for cores in 1..6 {
        let (working, most) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let leaf = |_: &mut Worker, job| {
            most.fetch_max(working.fetch_add(1, SeqCst) + 1, SeqCst);
            (0..20).for_each(|_| thread::yield_now());
            working.fetch_sub(1, SeqCst);
            job
        };
        let sums = all(&options(cores), Priority::Tasks, 7, |worker, job| {
            all(worker.options(), Priority::Helping, 10 * job, leaf).into_iter().sum::<usize>()
        });
        assert_eq!(sums, [0, 45, 190, 435, 780, 1225, 1770]);
        assert!(most.into_inner() <= cores);
    }
}

#[test]
fn the_last_task_gets_the_cores_of_those_that_have_ended() {
    let (started, helped) = (Barrier::new(4), Barrier::new(4));
    let met = all(&options(4), Priority::Tasks, 4, |worker, job| {
        started.wait();
        all(worker.options(), Priority::Helping, if job == 3 { 4 } else { 0 }, |_, _| helped.wait()).len()
    });
    assert_eq!(met, [0, 0, 0, 4]);
}

#[test]
fn cores_go_to_a_higher_priority_as_they_fall_free_and_equals_share_them() {
    let cores = options(7).cores;
    let [mut low, mut high, mut equal] =
        [Priority::Speculative, Priority::Tasks, Priority::Tasks].map(|it| cores.loan(it));
    assert_eq!(low.settle(9, 0), 6);
    assert_eq!([high.settle(4, 0), low.settle(9, 6), high.settle(4, 0)], [0, 2, 0]);
    assert_eq!([low.settle(9, 3), high.settle(4, 0), low.settle(9, 2), high.settle(4, 3)], [2, 3, 2, 4]);
    assert_eq!([equal.settle(9, 0), low.settle(9, 0), high.settle(4, 3), equal.settle(9, 0)], [0, 0, 3, 3]);
    drop((high, equal));
    assert_eq!(low.settle(9, 0), 6);
}

#[test]
fn an_executor_gives_way_between_its_jobs() {
    let (options, working) = (options(3), AtomicUsize::new(0));
    let (mut urgent, mut has_been_full) = (options.cores.loan(Priority::Tasks), false);
    let work = |_: &mut Worker, job| {
        working.fetch_add(1, SeqCst);
        spin_until(|| job >= 3 || working.load(SeqCst) >= 3);
    };
    let ended = Executor::new(options, Priority::Helping).each(0usize.., Order::Arrival, work, |()| {
        has_been_full |= working.load(SeqCst) >= 3;
        if urgent.settle(2, 0) == 2 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    assert!(ended.unwrap().is_some() && has_been_full);
}

#[test]
fn stopping_or_cancelling_ends_the_jobs_under_way() {
    for is_cancelled in [false, true] {
        let options = options(3);
        let work =
            |worker: &mut Worker, job| spin_until(|| job == 0 || worker.options().cancel.check().is_err());
        let ended = Executor::new(options.clone(), Priority::Tasks).each(0.., Order::Jobs, work, |()| {
            if !is_cancelled {
                return ControlFlow::Break(());
            }
            options.cancel.cancel();
            ControlFlow::Continue(())
        });
        assert_eq!(
            (matches!(ended, Err(Error::Cancelled)), matches!(ended, Ok(Some(())))),
            (is_cancelled, !is_cancelled)
        );
    }
}

#[test]
#[should_panic = "job 5"]
fn a_jobs_panic_is_its_callers() {
    all(&options(3), Priority::Tasks, usize::MAX, |_, job| assert!(job != 5, "job {job}"));
}
