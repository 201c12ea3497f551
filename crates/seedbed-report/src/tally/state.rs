//! The tally itself, and how a verdict is added to it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use seedbed_format::{Against, Extent, FaultyRegression, GroupId, Plan, Run, RunOutcome, Tables};

use super::coverage::Reached;
use super::failing::FailingRun;
use super::groups::{Example, FailureGroups, MESSAGE_MAX};
use super::saved::Saved;
use super::{counted, coverage, ends, expected, known, left_out};
use crate::text::clipped;
use crate::tolerance::Tolerances;
use crate::twin::TwinTally;

/// How many runs that did not pass are listed one by one, for each scenario.
pub(super) const LISTED_MAX: usize = 1000;

/// How many distinct reasons for unfinished attempts, and how many audit mismatches, are kept.
pub(super) const KEPT_MAX: usize = 100;

/// How many runs have each verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// Runs that passed.
    pub pass: u64,
    /// Runs that failed.
    pub fail: u64,
    /// Runs that diverged.
    pub diverged: u64,
    /// Runs that closed as inconclusive.
    pub inconclusive: u64,
}

impl Totals {
    /// Runs that have a verdict.
    pub fn done(&self) -> u64 {
        self.pass + self.fail + self.diverged + self.inconclusive
    }

    /// The count of each outcome.
    pub fn by_outcome(&self) -> [(RunOutcome, u64); 4] {
        [
            (RunOutcome::Pass, self.pass),
            (RunOutcome::Fail, self.fail),
            (RunOutcome::Diverged, self.diverged),
            (RunOutcome::Inconclusive, self.inconclusive),
        ]
    }

    fn add(&mut self, outcome: RunOutcome) {
        *match outcome {
            RunOutcome::Pass => &mut self.pass,
            RunOutcome::Fail => &mut self.fail,
            RunOutcome::Diverged => &mut self.diverged,
            RunOutcome::Inconclusive => &mut self.inconclusive,
        } += 1;
    }
}

/// How far the repetition of runs on other machines has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Audits {
    /// Audits that have finished, mismatches included.
    pub done: u64,
    /// Audits that are still owed.
    pub pending: u64,
    /// Audits that hung or died on every try, although their runs had finished.
    pub abandoned: u64,
    /// The processor time of them all.
    pub cpu: Duration,
}

/// One scenario's share of the sweep.
#[derive(Debug, Default)]
pub(crate) struct ScenarioTally {
    pub totals: Totals,
    pub cpu: Duration,
    /// The share of `cpu` that went to passes.
    pub passing_cpu: Duration,
    /// The runs that had known failures only.
    pub known_runs: u64,
    /// The further runs that had known failures only, but were not judged to their end.
    pub cut_short_runs: u64,
    /// The runs that failed and were not judged to their end, whether or not their failures are known.
    pub shortfalls: u64,
    /// How many of the known runs left each window open.
    pub open_windows: BTreeMap<String, u64>,
    /// The first runs that did not pass, apart from the known ones.
    pub listed: Vec<Example>,
    pub coverage: coverage::Sum,
}

impl ScenarioTally {
    /// How many of its runs passed, failed, had known failures only, were cut short after those, diverged and were
    /// inconclusive.
    #[cfg(feature = "cli")]
    pub fn counts(&self) -> [u64; 6] {
        let Totals { pass, fail, diverged, inconclusive } = self.totals;
        let (known, cut_short) = (self.known_runs, self.cut_short_runs);
        [pass, fail - known - cut_short, known, cut_short, diverged, inconclusive]
    }
}

/// The attempts that were left unfinished for one reason.
#[derive(Debug)]
pub(crate) struct UnfinishedAttempts {
    pub attempts: u64,
    pub first_run: u64,
}

/// The running account of a sweep. Displaying it gives the closing report.
#[derive(Debug, Default)]
pub struct Tally {
    /// The id of the sweep, if a cluster has its files.
    pub(crate) sweep: Option<String>,
    /// Whether the command is still at work, so that the result may change.
    pub(crate) is_provisional: bool,
    pub(crate) planned: u64,
    pub(crate) totals: Totals,
    pub(crate) scenarios: BTreeMap<String, ScenarioTally>,
    pub(crate) groups: FailureGroups,
    pub(crate) failing: BTreeMap<u64, FailingRun>,
    /// The runs that wait in the queue of `seedbed run`.
    pub(crate) queued: BTreeSet<u64>,
    pub(crate) known: known::Known,
    pub(crate) twins: Option<TwinTally>,
    pub(crate) tolerances: Tolerances,
    pub(crate) ends: ends::Ends,
    pub(crate) expected: expected::Expected,
    /// The kept regressions that failed, or could not tell.
    pub(super) regressions: Vec<FaultyRegression>,
    /// Whether there was no package in which to look for them.
    pub(crate) lacks_package: bool,
    pub(crate) left_out: left_out::LeftOut,
    pub(crate) unfinished: BTreeMap<String, UnfinishedAttempts>,
    /// Why the latest attempt did not finish, for each run that has had such an attempt and has no verdict yet.
    pub(super) latest_reasons: BTreeMap<u64, String>,
    pub(crate) audits: Audits,
    pub(crate) mismatch_count: u64,
    /// How many of those were only counted.
    pub(crate) unlisted_mismatches: u64,
    /// The first mismatches: each run's number and the difference.
    pub(crate) mismatches: Vec<(u64, String)>,
    /// The known groups whose examples were not polished, and why.
    pub(crate) unpolished: BTreeMap<GroupId, String>,
    pub(crate) only_counted: counted::Counted,
    /// The runs with a failure that seemed to be known until it was polished.
    pub(super) unmasked: BTreeSet<u64>,
    /// Why the command ends with an error, whatever its runs did.
    pub(crate) error: Option<String>,
    pub(crate) datagrams: u64,
    /// The most bytes that counted against a run's limit.
    pub(crate) counted_memory: u64,
    pub(crate) cpu: Duration,
    pub(crate) shrink_cpu: Duration,
    /// Which runs have been counted, 64 to a word.
    pub(super) counted: BTreeMap<u64, u64>,
    /// The same for the runs that failed.
    pub(super) failed: BTreeMap<u64, u64>,
    /// The same for those that passed or failed, and so could have been in a group.
    pub(super) judged: BTreeMap<u64, u64>,
    pub(super) sometimes_excused: bool,
    pub(super) is_open_ended: bool,
    /// Why the command started no more runs, if it stopped early.
    pub(crate) stopped_early: Option<&'static str>,
}

impl Tally {
    /// A tally of `planned` runs, all pending.
    pub fn new(planned: u64) -> Self {
        Self { planned, ..Self::default() }
    }

    /// A tally of as many runs as it is given, for when time decides their number. None is pending, unless it is
    /// [stopped early](Self::stop_early).
    pub fn open_ended() -> Self {
        Self { is_open_ended: true, ..Self::default() }
    }

    /// Notes that the runs were stopped before their time was up, so that at least one more was due.
    pub fn stop_early(&mut self) {
        let unjudged =
            self.queued.len() + self.failing.keys().filter(|run| !self.queued.contains(run)).count();
        self.planned += if self.is_open_ended { unjudged.max(1) as u64 } else { 0 };
    }

    /// Stops an unmet `sometimes` from counting, for when one seed of a larger sweep is run again.
    #[must_use]
    pub fn excusing_sometimes(self) -> Self {
        Self { sometimes_excused: true, ..self }
    }

    /// Makes it expect a twin of every run, if there is a build to compare with.
    #[must_use]
    pub fn against(self, against: Option<Against>) -> Self {
        Self { twins: against.map(TwinTally::new), ..self }
    }

    /// Gives it the tolerances of the `tables` of `plan`.
    #[must_use]
    pub fn tolerating(self, plan: &Plan, tables: &Tables) -> Self {
        Self { tolerances: Tolerances::new(plan, tables), ..self }
    }

    /// Counts a verdict. Returns false, and changes nothing, if its run has been counted already.
    ///
    /// # Panics
    /// If the run's number is not below the number planned.
    pub fn record(&mut self, saved: Saved<'_>) -> bool {
        let Saved { number, run, verdict, .. } = saved;
        assert!(
            self.is_open_ended || number < self.planned,
            "run {number} is not one of the {} planned",
            self.planned
        );
        let (word, bit) = (self.counted.entry(number / 64).or_default(), 1 << (number % 64));
        if *word & bit != 0 {
            return false;
        }
        *word |= bit;
        self.failing.remove(&number);
        self.queued.remove(&number);
        if verdict.outcome == RunOutcome::Fail {
            *self.failed.entry(number / 64).or_default() |= bit;
        }

        // A run that was not tried again has its reason here, and no unfinished attempt is listed for it.
        if let (RunOutcome::Inconclusive, Extent::CutShort(why)) = (verdict.outcome, &verdict.extent) {
            self.unfinished(number, why);
        }
        let reason =
            self.latest_reasons.remove(&number).filter(|_| verdict.outcome == RunOutcome::Inconclusive);
        self.totals.add(verdict.outcome);
        self.planned += u64::from(self.is_open_ended);
        self.datagrams += verdict.datagrams;
        self.counted_memory = self.counted_memory.max(verdict.counted_memory);
        self.cpu += verdict.cpu;
        self.shrink_cpu += verdict.shrink_cpu;
        self.left_out.add(number);
        if self.expected.add(saved) {
            return true;
        }
        if matches!(verdict.outcome, RunOutcome::Pass | RunOutcome::Fail) {
            *self.judged.entry(number / 64).or_default() |= bit;
        }
        self.known.add(saved);
        self.groups.add(saved, &self.known.list);
        self.only_counted.add(saved, &self.known.list);
        self.ends.add(saved, &self.known.list);
        let scenario = self.scenarios.entry(run.scenario.clone()).or_default();
        scenario.totals.add(verdict.outcome);
        scenario.cpu += verdict.cpu;
        if verdict.outcome == RunOutcome::Pass {
            scenario.passing_cpu += verdict.cpu;
        }
        scenario.shortfalls += u64::from(verdict.shortfall().is_some());
        scenario.coverage.add(&verdict.coverage);
        if self.known.list.accepts(&run.scenario, verdict) {
            scenario.known_runs += u64::from(verdict.outcome == RunOutcome::Fail);
            for name in &verdict.coverage.open_windows {
                *scenario.open_windows.entry(name.clone()).or_default() += 1;
            }
            return true;
        }
        scenario.cut_short_runs += u64::from(self.known.list.lists_all(&run.scenario, verdict));
        if scenario.listed.len() < LISTED_MAX {
            scenario.listed.push(Example { reason, ..Example::of_first_new(saved, &self.known.list) });
        }
        true
    }

    /// Notes that a run has failed a check, and perhaps its unshrunk `file`. The run stays pending until its verdict is
    /// recorded, and nothing is noted after that.
    pub fn add_failing(
        &mut self,
        number: u64,
        run: &Run,
        check: &str,
        file: Option<&Path>,
    ) -> Option<&FailingRun> {
        if self.has_verdict(number) || self.expects_failure(number) {
            return None;
        }
        let may_be_known = self.known.list.0.iter().any(|entry| entry.applies_to(&run.scenario));
        let failing =
            self.failing.entry(number).or_insert_with(|| FailingRun::new(number, run, may_be_known));
        failing.add(check, file);
        Some(failing)
    }

    /// The runs that have failed a check and have no verdict, by number. Those that may be known come last.
    pub fn failing(&self) -> Vec<&FailingRun> {
        let mut all = Vec::from_iter(self.failing.values());
        all.sort_by_key(|failing| failing.may_be_known);
        all
    }

    /// How many of them cannot be known failures, and how many may be.
    pub(crate) fn count_failing(&self) -> [u64; 2] {
        [false, true].map(|doubt| self.failing.values().filter(|it| it.may_be_known == doubt).count() as u64)
    }

    /// Whether the run with this number has been counted.
    pub fn has_verdict(&self, number: u64) -> bool {
        self.counted.get(&(number / 64)).is_some_and(|word| word >> (number % 64) & 1 == 1)
    }

    /// How many of these runs passed or failed, outside the tables that must fail.
    #[cfg(feature = "cli")]
    pub(crate) fn judged_among(&self, runs: std::ops::Range<u64>) -> u64 {
        let below = |first: u64, end: u64| ((1u128 << end.saturating_sub(first).min(64)) - 1) as u64;
        let words = self.judged.range(runs.start / 64..=runs.end / 64);
        let own = words.map(|(at, word)| word & below(at * 64, runs.end) & !below(at * 64, runs.start));
        own.map(|word| u64::from(word.count_ones())).sum()
    }

    /// Notes that an attempt of run `number` did not finish, and why.
    pub fn unfinished(&mut self, number: u64, reason: &str) {
        let mut reason = clipped(reason, MESSAGE_MAX);
        // The news may come after the run's verdict.
        let mut listed = self.scenarios.values_mut().flat_map(|scenario| &mut scenario.listed);
        if let Some(example) = listed.find(|it| it.number == number && it.outcome == RunOutcome::Inconclusive)
        {
            example.reason = Some(reason.clone());
        } else {
            self.latest_reasons.insert(number, reason.clone());
        }
        if self.unfinished.len() >= KEPT_MAX && !self.unfinished.contains_key(&reason) {
            reason = "other reasons".into();
        }
        self.unfinished
            .entry(reason)
            .or_insert(UnfinishedAttempts { attempts: 0, first_run: number })
            .attempts += 1;
    }

    /// Gives it all the tables of a sweep that has a time limit. Each needs a verdict for the sweep to pass.
    #[must_use]
    pub fn with_tables(mut self, tables: Tables) -> Self {
        self.left_out.tables = tables;
        self
    }

    /// Gives it a sweep's tables, of which it keeps those that must fail.
    #[must_use]
    pub fn expecting(mut self, mut tables: Tables) -> Self {
        tables.0.retain(|table| !table.fails.is_empty());
        self.expected.tables = tables;
        self
    }

    /// Whether the run with this number is in a table that must fail.
    pub fn expects_failure(&self, number: u64) -> bool {
        self.expected.tables.of(number).is_some()
    }

    /// Notes a kept regression that did not pass, unless it has been noted so already.
    pub fn add_regression(&mut self, regression: FaultyRegression) {
        if !self
            .regressions
            .iter()
            .any(|it| (&it.name, it.has_failed) == (&regression.name, regression.has_failed))
        {
            self.regressions.push(regression);
        }
    }

    /// Notes that the time was up before this many runs had started. They are not pending.
    pub fn not_started(&mut self, runs: u64) {
        self.left_out.not_started = runs;
    }

    /// Notes that the sweep was ended by its limit on this thing.
    pub fn stopped_by(&mut self, limit: &'static str) {
        self.left_out.stopped_by = Some(limit);
    }

    /// The tables of which nothing ran, counted from 1. It is empty while a run is pending.
    pub fn tables_not_run(&self) -> Vec<usize> {
        self.left_out.tables(self.pending())
    }

    pub(crate) fn left_out_clause(&self) -> String {
        let unmet = self.unmet_in_time().into_iter().map(|(scenario, name)| {
            format!("; sometimes {name:?} held in no run of {scenario} that had time")
        });
        self.left_out.clause(self.pending()) + &clipped(&String::from_iter(unmet), MESSAGE_MAX)
    }

    /// Replaces the counts of audits.
    pub fn audits(&mut self, audits: Audits) {
        self.audits = audits;
    }

    /// Notes that the audit of run `number` gave another hash. It replaces an earlier note of that run.
    /// `difference` may have several lines.
    pub fn mismatch(&mut self, number: u64, difference: &str) {
        match self.mismatches.iter().position(|(run, _)| *run == number) {
            Some(earlier) => _ = self.mismatches.remove(earlier),
            None => self.mismatch_count += 1,
        }
        if self.mismatches.len() < KEPT_MAX {
            self.mismatches.push((number, clipped(difference, MESSAGE_MAX)));
        }
    }

    /// Says how many further mismatches there are by now, whose differences are not at hand.
    pub fn unlisted_mismatches(&mut self, count: u64) {
        self.mismatch_count -= std::mem::replace(&mut self.unlisted_mismatches, count);
        self.mismatch_count += count;
    }

    /// The verdicts so far.
    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// Runs whose verdict is `diverged`, or whose audit gave another hash.
    pub(crate) fn diverged(&self) -> u64 {
        self.totals.diverged + self.mismatch_count
    }

    /// The totals, with each run whose audit gave another hash under `diverged` and not under its verdict. Of many
    /// mismatches only the first are at hand, and the others are taken for passes while there are any.
    #[cfg(feature = "cli")]
    pub(crate) fn totals_after_audits(&self) -> Totals {
        let has_failed =
            |number: u64| self.failed.get(&(number / 64)).is_some_and(|word| word >> (number % 64) & 1 == 1);
        let seen_to_fail = self.mismatches.iter().filter(|(number, _)| has_failed(*number)).count() as u64;
        let Totals { pass, fail, diverged, inconclusive } = self.totals;
        let passes = (self.mismatch_count - seen_to_fail).min(pass);
        let failures = (self.mismatch_count - passes).min(fail);
        Totals {
            pass: pass - passes,
            fail: fail - failures,
            diverged: diverged + passes + failures,
            inconclusive,
        }
    }

    /// Runs that have no verdict yet.
    pub fn pending(&self) -> u64 {
        self.planned - self.totals.done() - self.left_out.not_started
    }

    /// The scenario and name of each `sometimes` that held in none of that scenario's runs.
    /// It is empty while a run is pending, since that run may yet meet them, and leaves out those that are known.
    pub fn unmet(&self) -> Vec<(&str, &str)> {
        if self.is_out_of_time() { Vec::new() } else { self.unmet_so_far() }
    }

    /// Those that would be [`unmet`](Self::unmet), but that the time was up before every run had started.
    pub(super) fn unmet_in_time(&self) -> Vec<(&str, &str)> {
        if self.is_out_of_time() { self.unmet_so_far() } else { Vec::new() }
    }

    /// Whether a faster machine would have made more runs.
    fn is_out_of_time(&self) -> bool {
        self.left_out.not_started > 0 || self.is_open_ended
    }

    fn unmet_so_far(&self) -> Vec<(&str, &str)> {
        // A run that did not reach its end might have met them. It keeps the status from being green by itself.
        let is_unmet = |&(scenario, name): &(&str, &str)| {
            let of = &self.scenarios[scenario];
            self.known_sometimes(scenario, name).is_none() && of.cut_short_runs + of.totals.inconclusive == 0
        };
        self.never_held().into_iter().filter(is_unmet).collect()
    }

    /// Like [`unmet`](Self::unmet), for those that the list of known failures has.
    pub fn unjudged(&self) -> Vec<(&str, &str)> {
        let is_known = |&(scenario, name): &(&str, &str)| self.known_sometimes(scenario, name).is_some();
        self.never_held().into_iter().filter(is_known).collect()
    }

    fn never_held(&self) -> Vec<(&str, &str)> {
        if self.sometimes_excused || self.pending() > 0 {
            return Vec::new();
        }
        self.for_each_scenario(coverage::Sum::unmet)
    }

    /// The scenario and name of each check that never had anything to judge.
    pub fn unexercised(&self) -> Vec<(&str, &str)> {
        self.for_each_scenario(coverage::Sum::unexercised)
    }

    /// The scenario and name of each fault that the scenario allowed, and that occurred in none of its runs.
    pub fn unused_faults(&self) -> Vec<(&str, &str)> {
        self.for_each_scenario(coverage::Sum::unused_faults)
    }

    /// How often each named situation occurred, over all scenarios.
    pub(crate) fn reached(&self) -> BTreeMap<&str, Reached> {
        self.over_scenarios(|coverage| &coverage.reached)
    }

    /// How much traffic of each kind went nowhere, over all scenarios.
    pub(crate) fn unheard(&self) -> BTreeMap<&str, Reached> {
        self.over_scenarios(|coverage| &coverage.unheard)
    }

    /// How often each check, and each rule of a check, had something to judge, over all scenarios.
    #[cfg(feature = "cli")]
    pub(crate) fn exercised(&self) -> BTreeMap<&str, Reached> {
        self.over_scenarios(|coverage| &coverage.exercised)
    }

    fn over_scenarios(
        &self,
        counts: fn(&coverage::Sum) -> &BTreeMap<String, Reached>,
    ) -> BTreeMap<&str, Reached> {
        let mut all = BTreeMap::<&str, Reached>::new();
        for (name, reached) in self.scenarios.values().flat_map(|scenario| counts(&scenario.coverage)) {
            all.entry(name).or_default().add(*reached);
        }
        all
    }

    /// How many attempts did not finish.
    pub fn unfinished_attempts(&self) -> u64 {
        self.unfinished.values().map(|unfinished| unfinished.attempts).sum()
    }

    fn for_each_scenario(&self, names: fn(&coverage::Sum) -> Vec<&str>) -> Vec<(&str, &str)> {
        self.scenarios
            .iter()
            .flat_map(|(scenario, of)| names(&of.coverage).into_iter().map(|name| (scenario.as_str(), name)))
            .collect()
    }
}
