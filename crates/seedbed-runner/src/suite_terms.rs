//! What a suite asks of one machine beyond its plan: its tables' order, limits and memory, and audits.
//!
//! These are a fleet's rules, so that a suite gets the same verdicts with no cluster.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::Duration;

use seedbed_format::{Divergence, Evidence, Plan, RunOutcome, Table, Tables, Trace};

use crate::error::Error;
use crate::judge::JudgedRun;
use crate::options::Options;
use crate::runner::Runner;
use crate::tries::Tries;

/// Whether `run` is among the `per_thousand` of a plan that are audited. Another `salt` chooses others.
pub fn is_in_audit_sample(run: u64, salt: u64, per_thousand: u16) -> bool {
    // The golden ratio spreads the chosen runs evenly over any stretch of the plan.
    let fraction = run.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(salt) >> 32;
    (fraction * 1000) >> 32 < u64::from(per_thousand)
}

/// How the runs of a suite are executed.
#[derive(Clone, Debug)]
pub struct SuiteTerms {
    /// All its tables.
    pub tables: Tables,
    /// The share of its runs that is audited. Those take the place of repeats.
    pub audits_per_thousand: u16,
    /// The runs that are audited unless that share is 0, in order.
    pub always_audited: Vec<u64>,
    /// The bytes from which the memory of a table with its own limit is set aside.
    pub memory: u64,
}

/// What came of executing a run again, on a build that was started afresh.
#[derive(Debug)]
pub struct Audit {
    /// Whether it agreed.
    pub finding: Finding,
    /// Why each try that did not finish did not.
    pub unfinished: Vec<String>,
    /// Its processor time.
    pub cpu: Duration,
}

/// See [`Audit`].
#[derive(Debug)]
pub enum Finding {
    /// All of the run was compared, and nothing differed.
    Match,
    /// Its log was another. The difference is absent if the audit never ended.
    Mismatch(Option<Box<Divergence>>),
    /// No try finished.
    Abandoned,
}

impl SuiteTerms {
    /// The runs in the order in which they start: the [rotation](Tables::turn_of), behind the tables that ask to go first
    /// unless the time is limited.
    pub(crate) fn order(&self, is_timed: bool) -> impl Iterator<Item = u64> + Send + use<> {
        let tables = self.tables.0.clone();
        let turn = move |table: &Table, index: usize, rank| {
            let run = table.run_at(rank)?;
            Some(Reverse((is_timed || !table.first, table.share_before(rank), index, rank, run)))
        };
        let mut next =
            BinaryHeap::from_iter(tables.iter().zip(0..).filter_map(|(it, index)| turn(it, index, 0)));
        std::iter::from_fn(move || {
            let Reverse((_, _, index, rank, run)) = next.pop()?;
            next.extend(turn(&tables[index], index, rank + 1));
            Some(run)
        })
    }

    pub(crate) fn table_of(&self, run: u64) -> &Table {
        self.tables.of(run).expect("every run of a suite is in a table").1
    }

    /// Gives `runner` the limits of a run's table, or else the `usual` ones.
    pub(crate) fn set_limits(&self, run: u64, usual: &Options, runner: &mut Runner) {
        let Table { wall_limit, memory_limit, .. } = *self.table_of(run);
        runner.options.wall_limit = wall_limit.or(usual.wall_limit);
        runner.options.memory_limit = memory_limit.unwrap_or(usual.memory_limit);
        if let Some(old) = &mut runner.of_old_build {
            self.set_limits(run, usual, old);
        }
    }

    /// Audits a run of `plan`, if it is one of those chosen and has a log.
    pub(crate) fn audit(
        &self,
        (plan, run): (&Plan, u64),
        judged: &JudgedRun,
        author: &Runner,
    ) -> Result<Option<Audit>, Error> {
        let is_always = self.audits_per_thousand > 0 && self.always_audited.binary_search(&run).is_ok();
        let is_chosen = is_always || is_in_audit_sample(run, 0, self.audits_per_thousand);
        if !is_chosen || !matches!(judged.verdict.outcome, RunOutcome::Pass | RunOutcome::Fail) {
            return Ok(None);
        }
        let mut auditor = Runner::start(&author.build, author.options.clone())?;
        auditor.set_known(author.known.clone());
        let proves = is_always && plan.series_of(run).is_some_and(|(first, _)| first == run);
        auditor.proving(proves, |auditor| auditor.audit_to_the_end(&judged.trace)).map(Some)
    }
}

impl Runner {
    /// Tries an audit as often as a fleet would, and takes both sides of any dispute.
    fn audit_to_the_end(&mut self, trace: &Trace) -> Result<Audit, Error> {
        let (mut tries, mut has_differed) = (Tries::default(), false);
        let finding = loop {
            let (audited, other_log) =
                self.noting_differences(|it| it.audit_with_alarm(trace, |_| has_differed = true));
            has_differed |= other_log.is_some();
            match audited {
                Ok(Some(mut dispute)) => {
                    while dispute.turn().is_some()
                        && let Ok(further) = self.continue_dispute(&trace.run, dispute.clone())
                    {
                        dispute = further;
                    }
                    break Finding::Mismatch(Some(dispute.divergence.into()));
                }
                // A match does not make up for a try that saw something else.
                Ok(None) if has_differed => break Finding::Mismatch(None),
                Ok(None) if tries.admit(trace.outcome()).is_err() => break Finding::Abandoned,
                Ok(None) => break Finding::Match,
                Err(Error::Unfinished(why)) => tries.reasons.push(why.into()),
                Err(error) => return Err(error),
            }
            if tries.exhausted() {
                break if has_differed { Finding::Mismatch(None) } else { Finding::Abandoned };
            }
        };
        Ok(Audit { finding, unfinished: tries.reasons, cpu: self.take_usage().cpu })
    }

    /// The verdict of a run whose scenario has refused its parameters, which does not end the rest of a suite.
    pub(crate) fn refused(&self, run: &seedbed_format::Run, why: String) -> JudgedRun {
        let judged = JudgedRun::from(self.trace(run, Evidence::Inconclusive(vec![why.clone()])));
        JudgedRun { unfinished: vec![why], ..judged }
    }
}

/// The memory that has been set aside for the runs under way.
#[derive(Default)]
pub(crate) struct SetAside {
    bytes: Mutex<u64>,
    returned: Condvar,
}

/// Gives its bytes back when it is dropped.
pub(crate) struct Share<'a>(&'a SetAside, u64);

impl SetAside {
    /// Waits until `bytes` more fit within `total`, or nothing else is set aside.
    pub(crate) fn take(&self, bytes: u64, total: u64) -> Share<'_> {
        let taken = self.bytes.lock().unwrap_or_else(PoisonError::into_inner);
        let taken = self.returned.wait_while(taken, |taken| *taken > 0 && *taken + bytes > total);
        *taken.unwrap_or_else(PoisonError::into_inner) += bytes;
        Share(self, bytes)
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        *self.0.bytes.lock().unwrap_or_else(PoisonError::into_inner) -= self.1;
        self.0.returned.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_advance_in_proportion_and_only_a_time_limit_overrides_first() {
        let tables = [Table::new(0..2), Table { cells: 2, ..Table::new(2..10) }, Table::new(10..12)];
        let mut tables = Tables(tables.into());
        tables.0[2].first = true;
        let terms = SuiteTerms { tables, audits_per_thousand: 0, always_audited: Vec::new(), memory: 0 };
        assert!(terms.order(true).map(|run| terms.tables.turn_of(run)).eq((0..12).map(Some)));
        assert!(terms.order(false).eq([10, 11].into_iter().chain(terms.order(true).filter(|&run| run < 10))));
    }

    #[test]
    fn what_is_set_aside_never_exceeds_the_total() {
        let aside = SetAside::default();
        let work = || {
            for _ in 0..200 {
                let _share = aside.take(4, 10);
                std::thread::yield_now();
                assert!(*aside.bytes.lock().unwrap() <= 8);
            }
        };
        std::thread::scope(|scope| (0..6).for_each(|_| _ = scope.spawn(work)));
        assert_eq!(aside.take(11, 10).1, 11);
    }
}
