//! Polishing many failures of one build, several at a time.

use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc;
use std::thread;

use seedbed_format::{Artifact, Trace};

use crate::build::Build;
use crate::error::Error;
use crate::options::Options;
use crate::runner::Runner;
use crate::server::Cancel;

/// How to polish a sweep's examples.
#[derive(Clone, Debug)]
pub struct Polishing {
    /// Their build.
    pub build: Build,
    /// How many are polished at once.
    pub jobs: NonZeroUsize,
    /// Stops it from another thread.
    pub cancel: Cancel,
}

impl Polishing {
    /// Polishes each example, and passes it to `on_result`, on this thread, with `None` if it needed no polishing. `open`
    /// gives a trace that has it as its first failure, and whether it deserves [every pass](Runner::polish).
    pub fn execute<T: Sync>(
        &self,
        examples: &[T],
        open: impl Fn(&T) -> Result<(Trace, bool), Error> + Sync,
        mut on_result: impl FnMut(&T, Result<Option<Trace>, Error>),
    ) {
        let (next, open, (sender, results)) = (&AtomicUsize::new(0), &open, mpsc::channel());
        thread::scope(|scope| {
            for sender in std::iter::repeat_n(sender, self.jobs.get().min(examples.len())) {
                scope.spawn(move || {
                    let mut runner = None;
                    while let Some(example) = examples.get(next.fetch_add(1, Ordering::Relaxed)) {
                        let polished = open(example)
                            .and_then(|(trace, is_leading)| self.polish(&mut runner, &trace, is_leading));
                        _ = sender.send((example, polished));
                    }
                });
            }
            results.into_iter().for_each(|(example, polished)| on_result(example, polished));
        });
    }

    fn polish(
        &self,
        runner: &mut Option<Runner>,
        trace: &Trace,
        is_leading: bool,
    ) -> Result<Option<Trace>, Error> {
        if !trace.artifact().is_some_and(Artifact::is_unpolished) {
            return Ok(None);
        }
        self.cancel.check()?;
        let runner = match runner {
            Some(runner) => runner,
            None => runner.insert(Runner::start(
                &self.build,
                Options { cancel: self.cancel.clone(), ..Options::default() },
            )?),
        };
        if is_leading { runner.polish(trace) } else { runner.polish_briefly(trace) }.map(Some)
    }
}
