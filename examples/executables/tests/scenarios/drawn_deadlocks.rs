//! Drawn programs that take locks in a known order, judged against a model of who waits for whom.

use proptest::prelude::*;
use proptest::test_runner::{Config, RngAlgorithm, TestRng, TestRunner};

use crate::deadlocks::{DEADLOCK, DOUBT, PASS, conclusion};
use crate::fixture::runner;

const THREADS: usize = 3;

/// Threads that act one at a time, and free nothing.
#[derive(Default)]
struct Model {
    steps: [String; THREADS],
    /// Each lock that has been taken, and by whom.
    taken: Vec<(char, usize)>,
    wanted: [Option<char>; THREADS],
}

impl Model {
    /// The threads that keep this step from going on.
    fn in_the_way(&self, step: char) -> impl Iterator<Item = usize> {
        let clashes =
            move |held| matches!((step, held), ('a', 'a') | ('b', 'b') | ('r' | 'w', 'w') | ('w', 'r'));
        self.taken.iter().filter(move |&&(held, _)| clashes(held)).map(|&(_, thread)| thread)
    }

    fn add(&mut self, thread: usize, step: char) {
        let has = |held| self.taken.contains(&(held, thread));
        let depends_on_the_library = match step {
            'b' => has('b'),
            'r' => has('w') || self.wanted.contains(&Some('w')),
            'w' => has('w'),
            _ => false,
        };
        if self.wanted[thread].is_some() || depends_on_the_library {
            return;
        }
        for (other, steps) in self.steps.iter_mut().enumerate() {
            steps.extend(['.', if other == thread { step } else { '.' }, '.']);
        }
        if self.in_the_way(step).next().is_some() {
            self.wanted[thread] = Some(step);
        } else {
            self.taken.push((step, thread));
        }
    }

    fn is_stuck(&self, thread: usize, depth: usize) -> bool {
        let others = self.wanted[thread].into_iter().flat_map(|step| self.in_the_way(step));
        depth > THREADS || Vec::from_iter(others).into_iter().any(|other| self.is_stuck(other, depth + 1))
    }
}

/// An image that `is_followed` must get the exact answer. Any other may get none.
fn judge(image: &str, is_followed: bool) {
    let runner = std::cell::RefCell::new(runner());
    let step = (0..THREADS, prop::sample::select(&['a', 'b', 'r', 'w'][..]));
    let config = Config { cases: 24, failure_persistence: None, ..Config::default() };
    let mut cases = TestRunner::new_with_rng(config, TestRng::deterministic_rng(RngAlgorithm::ChaCha));
    let result = cases.run(&prop::collection::vec(step, 2..9), |steps| {
        let mut model = Model::default();
        steps.into_iter().for_each(|(thread, step)| model.add(thread, step));
        let steps = model.steps.join("p/") + "p";
        let found = conclusion(&mut runner.borrow_mut(), image, &steps, ".");
        let right = if (0..THREADS).any(|thread| model.is_stuck(thread, 0)) { DEADLOCK } else { PASS };
        // A thread of Rust's idles on a futex too.
        let has_a_waiter = model.wanted.iter().any(Option::is_some) || image.ends_with("rust");
        let may_be_doubted = !is_followed && has_a_waiter;
        prop_assert!(found.contains(right) || may_be_doubted && found.contains(DOUBT), "{steps}: {found}");
        Ok(())
    });
    result.unwrap();
}

#[test]
fn c_gets_no_wrong_answer() {
    judge("c", true);
    judge("static-c", false);
}

#[test]
fn rust_gets_no_wrong_answer() {
    judge("rust", true);
    judge("stripped-rust", false);
}

#[test]
#[cfg_attr(not(has_musl_gcc), ignore = "musl is not installed")]
fn musl_gets_no_wrong_answer() {
    judge("musl", true);
    judge("stripped-musl", false);
}

#[test]
#[cfg_attr(not(has_go), ignore = "Go is not installed")]
fn go_gets_no_wrong_answer() {
    judge("go", false);
    judge("stripped-go", false);
}
