//! Finds where two attempts that should have had one event log first differ.
//!
//! Attempts keep no log, only checkpoints, and one that has diverged may never happen again. So
//! the checkpoints choose a window, both attempts are executed afresh with that window logged, and
//! the fresh pair is compared. Its logs may differ elsewhere, in which case its own checkpoints choose
//! the next window. The verdict rests on the first mismatch, whether or not any pair repeats it.

use std::ops::Range;

use seedbed_format::encoding::tagged;
use seedbed_format::log::{Entry, Filter};
use seedbed_format::{Attempt, Digest, Divergence, Ending, LogSummary, Side};

use crate::error::{Error, Reason};
use crate::runner::{On, Runner};
use crate::tries::SHARING_SHOWS;

/// How many fresh pairs of attempts are logged, at most, in the hope that the difference recurs.
const PAIRS: usize = 6;
/// To show that only sharing makes two logs differ, each side is repeated for about this many events, and this often.
const STEADY_EVENTS: u64 = 200_000;
const STEADY_REPEATS: (u64, u64) = (1, 16);
/// Entries kept on either side of the first difference.
const CONTEXT: usize = 20;
/// Entries kept from the window when the difference does not recur here.
const UNLOCATED_ENTRIES_MAX: usize = 20_000;
/// The most bytes that those may take.
const UNLOCATED_BYTES_MAX: usize = 8 << 20;

/// An attempt, and the event log that it had.
#[derive(Debug)]
pub(crate) struct Execution {
    description: String,
    pub(crate) attempt: Attempt,
    pub(crate) log: LogSummary,
    /// Where it is executed again, when it is the second of two that differ.
    on: On,
}

impl Execution {
    pub(crate) fn new(description: &'static str, attempt: &Attempt, log: impl Into<LogSummary>) -> Self {
        Self { description: description.into(), attempt: attempt.clone(), log: log.into(), on: On::Second }
    }

    /// What the hashes and checkpoints say of how a later attempt's log differs, if it does.
    pub(crate) fn divergence_from(&self, second: &Execution) -> Option<Divergence> {
        (self.log.hash != second.log.hash).then(|| Divergence {
            first: self.side(),
            second: second.side(),
            window: window(&self.log, &second.log),
            at: None,
            participants: Vec::new(),
        })
    }

    fn side(&self) -> Side {
        Side { description: self.description.clone(), log: self.log.clone(), entries: Vec::new() }
    }
}

impl Runner {
    /// Does `work`, and gives the hash of any attempt of it that differed from the one that it repeated. That is known
    /// even if the work is cancelled, or does not finish, while the difference is looked into.
    pub fn noting_differences<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> (T, Option<Digest>) {
        self.other_log = None;
        (work(self), self.other_log)
    }

    /// Marks an execution as one that had sharing off. Its description says so if the build has hooks, since they may
    /// be why it differs.
    pub(crate) fn unshared(&self, execution: Execution) -> Execution {
        let clause = if self.shared_functions().is_empty() { "" } else { " without sharing" };
        Execution { description: execution.description + clause, on: On::SecondUnshared, ..execution }
    }

    /// Describes how the logs of two attempts differ, if they do.
    ///
    /// If only sharing makes them differ, the node is deterministic, but nothing shows which log it would really have.
    /// The try is then [`Error::Unfinished`].
    pub(crate) fn compare(
        &mut self,
        first: &Execution,
        second: &Execution,
    ) -> Result<Option<Box<Divergence>>, Error> {
        let Some(mut divergence) = first.divergence_from(second) else { return Ok(None) };
        let earlier = self.other_log.replace(second.log.hash);
        if matches!(second.on, On::SecondUnshared) && self.do_both_repeat(first, second)? {
            self.other_log = earlier;
            // No verdict may rest on the side that had sharing on, so this is no attempt that a run can do without.
            let text = self.blame_sharing(&divergence.window);
            return Err(Error::Unfinished(Reason { text, is_interruption: true }));
        }
        match self.locate(&mut divergence, &first.attempt, &second.attempt, second.on) {
            Ok(()) | Err(Error::Unfinished(_)) => Ok(Some(Box::new(divergence))),
            Err(error) => Err(error),
        }
    }

    /// Whether an attempt with sharing and one without each have their own log again and again, on one server.
    fn do_both_repeat(&mut self, shared: &Execution, unshared: &Execution) -> Result<bool, Error> {
        let repeats = (STEADY_EVENTS / shared.log.events.max(1)).clamp(STEADY_REPEATS.0, STEADY_REPEATS.1);
        for (on, side) in (0..repeats).flat_map(|_| [(On::Second, shared), (On::SecondUnshared, unshared)]) {
            match self.execute(on, &side.attempt, &mut drop) {
                Ok(again) if again.log_hash == side.log.hash => {}
                Ok(_) | Err(Error::Unfinished(_)) => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    fn blame_sharing(&self, window: &Range<u64>) -> String {
        let hooked = self.shared_functions().iter().filter(|function| function.problem.is_none());
        let hooked = Vec::from_iter(hooked.map(|function| format!("`{}`", function.name)));
        // A build of an earlier release may share without hooks.
        let names = if hooked.is_empty() { String::new() } else { format!(": one of {}", hooked.join(", ")) };
        format!(
            "{SHARING_SHOWS} between events {} and {}. A shared function is not pure, or leaves something behind{names}. \
             Stop sharing it, or set `sharing=false`",
            window.start, window.end
        )
    }

    /// Looks for the first difference in fresh pairs of attempts on this machine.
    pub(crate) fn locate(
        &mut self,
        divergence: &mut Divergence,
        first: &Attempt,
        second: &Attempt,
        second_on: On,
    ) -> Result<(), Error> {
        let mut logged = divergence.window.clone();
        for _ in 0..PAIRS {
            let (one, ones) = self.log_window(On::First, first, &logged)?;
            let (other, others) = self.log_window(second_on, second, &logged)?;
            divergence.participants.clone_from(&one.participants);
            if one.log_hash == other.log_hash {
                if logged == divergence.window {
                    let sides = [&mut divergence.first, &mut divergence.second];
                    if let Some(side) = sides.into_iter().find(|side| side.log.hash == one.log_hash) {
                        let mut bytes = 0;
                        let fits = |entry: &Entry| {
                            bytes += tagged::encode(entry).len();
                            bytes <= UNLOCATED_BYTES_MAX
                        };
                        side.entries =
                            ones.into_iter().take(UNLOCATED_ENTRIES_MAX).take_while(fits).collect();
                    }
                }
                continue;
            }
            let differing = window(&(&one).into(), &(&other).into());
            // A difference seen among the logged entries is the first only if all before them agree.
            if logged.start <= differing.start && keep_first_difference(divergence, &ones, &others) {
                divergence.window = differing;
                return Ok(());
            }
            logged = differing;
        }
        Ok(())
    }

    /// Executes `attempt`, and returns the entries in and around `window`.
    pub(crate) fn log_window(
        &mut self,
        on: On,
        attempt: &Attempt,
        window: &Range<u64>,
    ) -> Result<(Ending, Vec<Entry>), Error> {
        let indices = window.start.saturating_sub(CONTEXT as u64)..window.end.saturating_add(CONTEXT as u64);
        let log = Some(Filter { indices, payloads: true, ..Filter::default() });
        let mut entries = Vec::new();
        let ending = self.attempt_on(on, &Attempt { log, ..attempt.clone() }, &mut |entry| {
            entries.push(entry.abridged())
        })?;
        Ok((ending, entries))
    }
}

/// Compares two stretches of log that start at the same position, and stores the entries around their first
/// difference in `divergence`. Returns whether there is a difference.
pub(crate) fn keep_first_difference(divergence: &mut Divergence, first: &[Entry], second: &[Entry]) -> bool {
    // Whether an entry came from the schedule is a note for readers, and is not hashed.
    let same = |(one, other): &(&Entry, &Entry)| **one == Entry { decided: one.decided, ..(*other).clone() };
    let agreed = first.iter().zip(second).take_while(same).count();
    let Some(differing) = first.get(agreed).or(second.get(agreed)) else {
        return false;
    };
    let around = |entries: &[Entry]| {
        entries[agreed.saturating_sub(CONTEXT)..entries.len().min(agreed + CONTEXT + 1)].to_vec()
    };
    divergence.at = Some(differing.index);
    divergence.first.entries = around(first);
    divergence.second.entries = around(second);
    true
}

/// The positions among which two different logs first differ.
///
/// Logs of different lengths space their checkpoints differently, so only those that both took count.
fn window(one: &LogSummary, other: &LogSummary) -> Range<u64> {
    let mut window = 0..one.events.min(other.events) + 1;
    for ours in &one.checkpoints {
        match other.checkpoints.iter().find(|theirs| theirs.events == ours.events) {
            Some(theirs) if theirs == ours => window.start = ours.events,
            Some(_) => return window.start..ours.events,
            None => {}
        }
    }
    window
}

#[cfg(test)]
mod tests {
    use seedbed_format::{Checkpoint, Digest, VirtualTime};

    use super::*;

    fn log(events: u64, checkpoints: &[(u64, u8)]) -> LogSummary {
        let checkpoints = checkpoints.iter().map(|&(events, hash)| Checkpoint { events, hash: [hash; 8] });
        let (hash, time) = (Digest::default(), VirtualTime::ZERO);
        LogSummary { hash, checkpoints: checkpoints.collect(), events, datagrams: 0, nodes: 0, time }
    }

    #[test]
    fn the_window_lies_between_the_last_agreement_and_the_first_difference() {
        let short = log(45, &[(10, 1), (20, 2), (30, 3), (40, 4)]);
        let long = log(90, &[(20, 2), (40, 9), (60, 9), (80, 9)]);
        assert_eq!(window(&short, &long), 20..40);
    }

    #[test]
    fn when_every_checkpoint_agrees_the_window_reaches_past_the_shorter_log() {
        assert_eq!(window(&log(25, &[(10, 1), (20, 2)]), &log(28, &[(10, 1), (20, 2)])), 20..26);
    }
}
