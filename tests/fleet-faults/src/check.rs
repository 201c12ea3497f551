//! Judges a history against the fleet's promises, knowing nothing of how the fleet works or what was done to it.
//!
//! Verdicts never change and are never removed, so no search over orderings is needed: it is enough to compare each
//! answer with the first sighting of each verdict. A command that was killed, or that failed with exit status 1,
//! promises nothing, but what it printed still counts as seen. A history that lacks its evidence is rejected too.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use crate::history::{Answer, Exchange, History, Operation, Read, Summary, Time, Totals, Verdict, seconds};

/// The exit statuses with which a command says that a sweep or verdict does not exist, or not yet.
const DENIALS: [i32; 3] = [2, 4, 106];

/// The ways in which a history can break a promise.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum ViolationKind {
    #[error("a run has no verdict at the end")]
    Dropped,
    #[error("a sweep has no audit, or has some pending or abandoned, at the end")]
    Unaudited,
    #[error("one read printed a run twice")]
    Doubled,
    #[error("two reads disagree about a verdict")]
    Changed,
    #[error("a verdict is for a run that the suite does not have")]
    Invented,
    #[error("a verdict that had been seen is missing from a later read")]
    Missing,
    #[error("a total or an exit status does not match the verdicts")]
    Miscounted,
    #[error("a sweep that had been accepted is unknown")]
    SweepLost,
    #[error("submissions and sweeps are not one to one")]
    SweepDoubled,
    #[error("a fetched file does not have its verdict's checksum")]
    TraceWrong,
    #[error("a verdict's trace could not be fetched")]
    TraceLost,
    #[error("a replay does not reproduce its verdict")]
    NotReproduced,
    #[error("two attempts of one run disagree")]
    Disagrees,
    #[error("a client crashed")]
    ClientCrashed,
    #[error("the history is too thin to show anything")]
    NoEvidence,
}

/// Every instance of each kind of violation. It is empty if the history keeps all the promises.
pub type Violations = BTreeMap<ViolationKind, Vec<String>>;

/// Judges a history.
pub fn check(history: &History) -> Violations {
    let mut checker = HistoryChecker::new(history);
    for operation in &history.operations {
        checker.operation(operation);
    }
    checker.verdicts();
    checker.submissions();
    checker.endings();
    checker.evidence();
    checker.violations
}

struct HistoryChecker<'a> {
    history: &'a History,
    /// For each sweep and run, the first sighting.
    saved: BTreeMap<&'a str, BTreeMap<u64, (Time, &'a Verdict)>>,
    /// When each sweep's id came back.
    accepted: BTreeMap<&'a str, Time>,
    /// For each run of the suite, what it was first found to do, in any sweep or in none.
    answers: HashMap<u64, &'a Answer>,
    fetched: HashSet<(&'a str, u64)>,
    /// What the first read of each whole sweep had besides verdicts.
    findings: HashMap<&'a str, &'a Option<String>>,
    violations: Violations,
}

impl<'a> HistoryChecker<'a> {
    fn new(history: &'a History) -> Self {
        let (saved, accepted, answers, fetched, findings, violations) = Default::default();
        let mut checker = Self { history, saved, accepted, answers, fetched, findings, violations };
        for ((sweep, run), sighting) in history.first_sightings() {
            checker.saved.entry(sweep).or_default().insert(run, sighting);
        }
        for operation in &history.operations {
            match &operation.exchange {
                Exchange::Submit { sweep: Some(sweep), .. } => {
                    checker.accepted.entry(sweep).or_insert(operation.end);
                }
                Exchange::Local { run, answer: Some(answer) } => drop(checker.answers.insert(*run, answer)),
                _ => {}
            }
        }
        checker
    }

    fn report(&mut self, kind: ViolationKind, detail: String) {
        self.violations.entry(kind).or_default().push(detail);
    }

    fn report_in(&mut self, operation: &Operation, kind: ViolationKind, detail: String) {
        let (start, end) = (seconds(operation.start), seconds(operation.end));
        let error = operation.error.as_ref().map(|error| format!(": {error}")).unwrap_or_default();
        self.report(kind, format!("{detail} (command from {start:.3} s to {end:.3} s{error})"));
    }

    fn sighting(&self, sweep: &str, run: u64) -> Option<(Time, &'a Verdict)> {
        self.saved.get(sweep)?.get(&run).copied()
    }

    fn operation(&mut self, operation: &'a Operation) {
        // The build is ready-made, so 101 can only be a panic.
        if let Some(exit @ (101 | 128..)) = operation.exit {
            self.report_in(operation, ViolationKind::ClientCrashed, format!("exit status {exit}"));
        }
        match &operation.exchange {
            Exchange::Read(read) => self.read(operation, read),
            Exchange::List(listed) if operation.exit == Some(0) => self.list(operation, listed),
            Exchange::Fetch { sweep, files } => self.fetch(operation, sweep, files),
            Exchange::Replay { sweep, run, shrunk, answer } => {
                let saved = self.sighting(sweep, *run).map(|(_, verdict)| &verdict.answer);
                // A shrunk schedule fails the same check, by a shorter event log.
                let agree = |(a, b): (&Answer, &Answer)| {
                    a.outcome == b.outcome && a.check == b.check && (*shrunk || a.log_hash == b.log_hash)
                };
                if !answer.as_ref().zip(saved).is_some_and(agree) {
                    let detail = format!("{sweep} run {run}, shrunk: {shrunk}: {answer:?}, not {saved:?}");
                    self.report_in(operation, ViolationKind::NotReproduced, detail);
                }
            }
            Exchange::ReplayLater { sweep, run, failure, answer } => {
                let saved =
                    self.sighting(sweep, *run).and_then(|(_, verdict)| verdict.failures.get(failure - 1));
                let check = answer.as_ref().and_then(|answer| answer.check.as_ref());
                if check.is_none() || check != saved.map(|saved| &saved.check) {
                    let detail = format!("{sweep} run {run}, failure {failure}: {answer:?}, not {saved:?}");
                    self.report_in(operation, ViolationKind::NotReproduced, detail);
                }
            }
            Exchange::Local { run, answer: None } => {
                self.report_in(
                    operation,
                    ViolationKind::NoEvidence,
                    format!("run {run} gave no verdict here"),
                );
            }
            Exchange::Submit { .. } | Exchange::List(_) | Exchange::Local { .. } => {}
        }
    }

    fn read(&mut self, operation: &Operation, read: &'a Read) {
        let sweep = read.sweep.as_str();
        let mut runs = HashSet::new();
        for &(index, _) in &read.seen {
            let verdict = &self.history.verdicts[index];
            let run = verdict.run;
            if !runs.insert(run) {
                self.report_in(operation, ViolationKind::Doubled, format!("{sweep} run {run}"));
            }
            let (_, first) = self.saved[sweep][&run];
            if first != verdict {
                self.report_in(
                    operation,
                    ViolationKind::Changed,
                    format!("{sweep}: {first:?}, then {verdict:?}"),
                );
            }
        }
        let Some(summary) = &read.summary else {
            if operation.exit == Some(2) {
                self.report_in(operation, ViolationKind::SweepLost, sweep.into());
            } else if operation.exit == Some(0) {
                self.report_in(
                    operation,
                    ViolationKind::Miscounted,
                    format!("{sweep}: success without a summary"),
                );
            }
            return;
        };
        let saved = self.saved.get(sweep).into_iter().flatten();
        let missing = saved.filter(|(run, (time, _))| *time < operation.start && !runs.contains(run));
        for (run, time) in missing.map(|(&run, &(time, _))| (run, time)).collect::<Vec<_>>() {
            let detail = format!("{sweep} run {run}, seen at {:.3} s", seconds(time));
            self.report_in(operation, ViolationKind::Missing, detail);
        }
        if summary.pending == 0 && **self.findings.entry(sweep).or_insert(&read.findings) != read.findings {
            self.report_in(
                operation,
                ViolationKind::Changed,
                format!("{sweep}: its searches or measurements"),
            );
        }
        self.summary(operation, read, summary);
    }

    fn summary(&mut self, operation: &Operation, read: &Read, summary: &Summary) {
        let printed: Totals = read.seen.iter().map(|&(index, _)| &self.history.verdicts[index]).collect();
        let planned = self.history.suite.planned();
        let adds_up = printed == summary.totals
            && summary.planned == planned
            && summary.pending + read.seen.len() as u64 == planned;
        let left_early = read.waits && summary.pending + summary.audits_pending > 0;
        let wrong_exit = operation.exit.is_some_and(|exit| exit != 1 && exit != exit_status(summary));
        if !adds_up || left_early || wrong_exit {
            let detail = format!("{}: {summary:?} after {printed:?}, exit {:?}", read.sweep, operation.exit);
            self.report_in(operation, ViolationKind::Miscounted, detail);
        }
        if summary.audit_mismatches > 0 {
            self.report_in(
                operation,
                ViolationKind::Disagrees,
                format!("{}: an audit mismatched", read.sweep),
            );
        }
    }

    fn fetch(&mut self, operation: &Operation, sweep: &'a str, files: &[(u64, Option<String>)]) {
        let seen_before = |run| self.sighting(sweep, run).is_some_and(|(time, _)| time < operation.start);
        let denied = operation.exit.is_some_and(|exit| DENIALS.contains(&exit));
        if denied && files.iter().all(|&(run, _)| seen_before(run)) {
            let runs = files.first().zip(files.last()).map(|(first, last)| first.0..=last.0);
            self.report_in(operation, ViolationKind::TraceLost, format!("{sweep} runs {runs:?} were denied"));
        }
        for (run, checksum) in files {
            let Some(checksum) = checksum else { continue };
            self.fetched.insert((sweep, *run));
            if self.sighting(sweep, *run).is_none_or(|(_, verdict)| verdict.checksum != *checksum) {
                self.report_in(
                    operation,
                    ViolationKind::TraceWrong,
                    format!("{sweep} run {run} has {checksum}"),
                );
            }
        }
    }

    /// Each verdict is for a planned run, agrees with every other attempt of that run, and had its trace fetched.
    fn verdicts(&mut self) {
        for (sweep, runs) in std::mem::take(&mut self.saved) {
            for (run, (_, verdict)) in runs {
                let planned = self.history.suite.run(run).is_some_and(|(entry, seed)| {
                    entry.scenario == verdict.scenario && seed.to_string() == verdict.seed
                });
                if !planned || !self.accepted.contains_key(sweep) {
                    self.report(ViolationKind::Invented, format!("{sweep}: {verdict:?}"));
                }
                let other = *self.answers.entry(run).or_insert(&verdict.answer);
                if *other != verdict.answer {
                    self.report(
                        ViolationKind::Disagrees,
                        format!("{sweep} run {run}: {:?} and {other:?}", verdict.answer),
                    );
                }
                if !self.fetched.contains(&(sweep, run)) {
                    self.report(ViolationKind::TraceLost, format!("{sweep} run {run}"));
                }
            }
        }
    }

    /// A list has every sweep accepted before it, and counts no less than had been seen and no more than ever was.
    fn list(&mut self, operation: &Operation, listed: &BTreeMap<String, Totals>) {
        for (sweep, _) in self.accepted.clone().into_iter().filter(|&(_, time)| time < operation.start) {
            let Some(&totals) = listed.get(sweep) else {
                self.report_in(operation, ViolationKind::SweepLost, format!("{sweep} is not listed"));
                continue;
            };
            let seen_before = |limit| -> Totals {
                let sightings = self.saved.get(sweep).into_iter().flat_map(BTreeMap::values);
                sightings.filter(|(time, _)| *time < limit).map(|&(_, verdict)| verdict).collect()
            };
            let least = seen_before(operation.start);
            let most = seen_before(Time::MAX);
            if !least.within(totals) || !totals.within(most) {
                let detail = format!("{sweep} is listed with {totals:?}, and its verdicts make {most:?}");
                self.report_in(operation, ViolationKind::Miscounted, detail);
            }
        }
    }

    /// Each key made one sweep, and nothing else made any.
    fn submissions(&mut self) {
        let mut sweeps_of = BTreeMap::<&str, BTreeSet<&str>>::new();
        let mut lists = Vec::new();
        for operation in &self.history.operations {
            match &operation.exchange {
                Exchange::Submit { key, sweep } => sweeps_of.entry(key).or_default().extend(sweep.as_deref()),
                Exchange::List(sweeps) if operation.exit == Some(0) => lists.push((operation, sweeps)),
                _ => {}
            }
        }
        let answered = sweeps_of.values().filter(|sweeps| !sweeps.is_empty()).count();
        if answered != self.accepted.len() || sweeps_of.values().any(|sweeps| sweeps.len() > 1) {
            self.report(ViolationKind::SweepDoubled, format!("{sweeps_of:?}"));
        }
        let [(_, before), .., (operation, after)] = lists[..] else {
            return self.report(
                ViolationKind::NoEvidence,
                "it has no list of sweeps from both before and after".into(),
            );
        };
        let unheard_of = |id: &&String| !before.contains_key(*id) && !self.accepted.contains_key(id.as_str());
        let unheard_of: Vec<_> = after.keys().filter(unheard_of).collect();
        if unheard_of.len() > sweeps_of.len() - answered {
            self.report_in(
                operation,
                ViolationKind::SweepDoubled,
                format!("nobody was told of {unheard_of:?}"),
            );
        }
    }

    /// Each sweep was last read with all its verdicts and audits.
    fn endings(&mut self) {
        let history = self.history;
        let whole = history.reads().filter(|(_, read)| read.summary.is_some());
        let last: HashMap<_, _> = whole.map(|(_, read)| (read.sweep.as_str(), read)).collect();
        for sweep in self.accepted.clone().into_keys() {
            let seen = last.get(sweep).into_iter().flat_map(|read| &read.seen);
            let runs: HashSet<_> = seen.map(|&(index, _)| history.verdicts[index].run).collect();
            for run in (0..history.suite.planned()).filter(|run| !runs.contains(run)) {
                self.report(ViolationKind::Dropped, format!("{sweep} run {run}"));
            }
            let summary = last.get(sweep).and_then(|read| read.summary.as_ref());
            if summary.is_some_and(|summary| {
                summary.audits_pending + summary.audits_abandoned > 0 || summary.audits == Some(0)
            }) {
                self.report(ViolationKind::Unaudited, sweep.into());
            }
        }
    }

    fn evidence(&mut self) {
        let operations = &self.history.operations;
        let has = |wanted: fn(&Exchange) -> bool| operations.iter().any(|each| wanted(&each.exchange));
        for (present, what) in [
            (!self.accepted.is_empty(), "accepted sweep"),
            (has(|exchange| matches!(exchange, Exchange::Replay { .. })), "replay"),
            (has(|exchange| matches!(exchange, Exchange::Local { .. })), "run without the cluster"),
        ] {
            if !present {
                self.report(ViolationKind::NoEvidence, format!("it has no {what}"));
            }
        }
    }
}

fn exit_status(summary: &Summary) -> i32 {
    if summary.totals.diverged + summary.audit_mismatches > 0 {
        107
    } else if summary.totals.fail > 0 || (summary.pending == 0 && !summary.unmet.is_empty()) {
        100
    } else if summary.totals.inconclusive
        + summary.pending
        + summary.audits_pending
        + summary.audits_abandoned
        > 0
    {
        106
    } else {
        0
    }
}
