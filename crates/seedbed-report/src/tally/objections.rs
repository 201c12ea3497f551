//! Every reason why a sweep is not green.
//!
//! This is the one place that decides it. The exit status is the worst objection's, `junit.xml` and `cargo test` show them all,
//! and `report.json` stores them, so that a worse one hides none from `seedbed compare`.

use seedbed_format::GroupId;
use serde::{Deserialize, Serialize};

use super::ends::UnreachedEnd;
use super::failing::FailingRun;
use super::state::Tally;
use crate::status::Status;
use crate::text::counted;

/// A kind of reason why a sweep is not green.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ObjectionKind {
    /// Runs have the verdict `diverged`.
    DivergedRuns,
    /// Runs have a failure that is not known.
    FailedRuns,
    /// Runs have failed a check, and were not shrunk.
    FailingRuns,
    /// Runs have the verdict `inconclusive`.
    InconclusiveRuns,
    /// Runs had known failures only, but were not judged to their end.
    CutShortRuns,
    /// An audit, or a replay for polishing, gave another hash.
    Mismatch,
    /// A `sometimes` held in no run.
    UnmetSometimes,
    /// It held in none of the runs that had time to start.
    SometimesOutOfTime,
    /// Known failures ended every run of a scenario.
    UnreachedEnd,
    /// Runs have no verdict yet.
    PendingRuns,
    /// Audits are pending, or were abandoned.
    UnfinishedAudits,
    /// The time was up before anything ran of a table.
    TableNotRun,
    /// A limit on failures or storage stopped the sweep.
    Stopped,
    /// A known failure was not polished.
    Unpolished,
    /// A table that must fail did not.
    MissedDefect,
    /// A kept regression failed.
    FailedRegression,
    /// A kept regression could not show that its bug is gone.
    StaleRegression,
    /// The nodes act otherwise than in the last good build.
    Change,
    /// A measurement is greater than in that build, by more than its tolerance.
    BeyondTolerance,
    /// Something could not be compared with that build.
    NotCompared,
    /// The command ended with an error.
    CommandError,
    /// The report was written before the command had ended.
    Provisional,
    /// A later release wrote it.
    #[serde(other)]
    Unknown,
}

impl ObjectionKind {
    /// What it makes of the exit status.
    pub fn status(self) -> Status {
        match self {
            Self::DivergedRuns | Self::Mismatch => Status::Diverged,
            Self::FailedRuns | Self::FailingRuns | Self::UnmetSometimes => Status::Failed,
            Self::MissedDefect | Self::FailedRegression => Status::Failed,
            Self::BeyondTolerance => Status::Failed,
            Self::Change => Status::Changed,
            _ => Status::Inconclusive,
        }
    }

    /// Whether it is about the last good build, and says nothing of the sweep's failures.
    pub fn is_of_twins(self) -> bool {
        matches!(self, Self::Change | Self::BeyondTolerance | Self::NotCompared)
    }

    /// Whether it counts runs that the reports also list one by one.
    pub fn counts_verdicts(self) -> bool {
        matches!(self, Self::DivergedRuns | Self::FailedRuns | Self::InconclusiveRuns | Self::CutShortRuns)
    }
}

/// One reason why a sweep is not green.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Objection {
    /// Its kind.
    pub kind: ObjectionKind,
    /// The scenario, unless it concerns the whole sweep.
    pub scenario: Option<String>,
    /// What it is about, in words that are the same from night to night.
    pub name: String,
    /// What is wrong, as a clause.
    pub message: String,
    /// Any evidence or advice.
    #[serde(skip)]
    pub details: String,
}

impl Objection {
    fn new(kind: ObjectionKind, name: impl Into<String>, message: impl Into<String>) -> Self {
        Self { kind, scenario: None, name: name.into(), message: message.into(), details: String::new() }
    }

    /// One that says what `count` of these things did, unless there are none.
    fn counting(kind: ObjectionKind, name: &str, count: u64, noun: &str, did: &str) -> Option<Self> {
        (count > 0).then(|| Self::new(kind, name, format!("{} {did}", counted(count, noun))))
    }

    fn of(self, scenario: &str) -> Self {
        Self { scenario: Some(scenario.into()), ..self }
    }

    fn with(self, details: impl Into<String>) -> Self {
        Self { details: details.into(), ..self }
    }
}

impl Tally {
    /// How the command should exit if it stopped now.
    pub fn status(&self) -> Status {
        self.objections().iter().map(|objection| objection.kind.status()).max().unwrap_or(Status::Passed)
    }

    /// Every reason why the sweep would not be green if it stopped now.
    pub fn objections(&self) -> Vec<Objection> {
        [
            self.objections_to_scenarios(),
            self.objections_to_sweep(),
            self.missed_guards(),
            self.objections_of_twins(),
        ]
        .concat()
    }

    /// The objections of the tables that must fail, and of the kept regressions.
    pub(crate) fn missed_guards(&self) -> Vec<Objection> {
        use ObjectionKind::*;
        let (kind, advice) = match self.left_out.not_started {
            0 => (MissedDefect, "See that the defect is still on, or give its table more seeds"),
            _ => (TableNotRun, "The time was up before every run had started"),
        };
        // A pending run may yet fail.
        let tables = self.expected.missed().filter(|_| self.pending() == 0).map(|(checks, message)| {
            Objection::new(kind, format!("the table that must fail {checks}"), message).with(advice)
        });
        let regressions = self.regressions.iter().map(|it| {
            let name = format!("the kept regression {}", it.name);
            let kind = if it.has_failed { FailedRegression } else { StaleRegression };
            Objection::new(kind, &name, format!("{name}{}", it.what)).with(&it.next_step)
        });
        tables.chain(regressions).collect()
    }

    fn objections_of_twins(&self) -> Vec<Objection> {
        let Some(twins) = &self.twins else { return Vec::new() };
        let changes = twins.unaccepted().map(|change| {
            let name = format!("change {}", twins.id(change));
            Objection::new(ObjectionKind::Change, name, twins.title(change))
                .with(change.story(None).unwrap_or_default())
        });
        let measured = self.tolerances.all.iter().filter_map(|judged| {
            let kind = match judged.status() {
                Status::Passed => return None,
                Status::Failed => ObjectionKind::BeyondTolerance,
                _ => ObjectionKind::NotCompared,
            };
            Some(Objection::new(kind, format!("tolerance of {}", judged.name()), judged.to_string()))
        });
        let gaps = twins.gaps(self.totals.done()).into_iter();
        changes
            .chain(measured)
            .chain(gaps.map(|(name, gap)| Objection::new(ObjectionKind::NotCompared, name, gap)))
            .collect()
    }

    fn objections_to_scenarios(&self) -> Vec<Objection> {
        use ObjectionKind::*;
        let mut all = Vec::new();
        for (scenario, of) in &self.scenarios {
            for (kind, count, did) in [
                (DivergedRuns, of.totals.diverged, "diverged"),
                (FailedRuns, of.totals.fail - of.known_runs - of.cut_short_runs, "failed"),
                (InconclusiveRuns, of.totals.inconclusive, "never finished"),
                (CutShortRuns, of.cut_short_runs, "stopped short after known failures"),
            ] {
                all.extend(Objection::counting(kind, "runs", count, "run", did).map(|it| it.of(scenario)));
            }
        }
        for (scenario, name) in self.unmet() {
            let message = format!("sometimes {name:?} held in no run (id {})", GroupId::of_sometimes(name));
            all.push(
                Objection::new(UnmetSometimes, format!("sometimes: {name}"), message)
                    .of(scenario)
                    .with(self.advice_on_unmet(scenario, name)),
            );
        }
        for (scenario, name) in self.unmet_in_time() {
            let message = format!(
                "the time was up before sometimes {name:?} had held (id {})",
                GroupId::of_sometimes(name)
            );
            all.push(Objection::new(SometimesOutOfTime, format!("sometimes: {name}"), message).of(scenario));
        }
        for end in self.ends_hidden_by_known() {
            let objection =
                Objection::new(UnreachedEnd, format!("the end of {}", end.title()), end.to_string());
            all.push(objection.of(end.scenario).with(self::UnreachedEnd::ADVICE));
        }
        all
    }

    fn objections_to_sweep(&self) -> Vec<Objection> {
        use ObjectionKind::*;
        let mut all = Vec::from_iter(self.mismatches.iter().map(|(number, difference)| {
            let name = format!("audit of run {number}");
            Objection::new(Mismatch, &name, format!("the {name} gave another hash")).with(difference)
        }));
        let (unlisted, audits) =
            (self.mismatch_count - self.mismatches.len() as u64, self.audits.pending + self.audits.abandoned);
        all.extend(Objection::counting(
            Mismatch,
            "audits not listed",
            unlisted,
            "audit",
            "more gave another hash",
        ));
        let failing = Vec::from_iter(self.failing().into_iter().map(FailingRun::lines)).join("\n");
        all.extend(
            Objection::counting(
                FailingRuns,
                "unshrunk failures",
                self.count_failing()[0],
                "run",
                "failed a check, with no time to shrink it",
            )
            .map(|it| it.with(failing)),
        );
        all.extend(Objection::counting(PendingRuns, "pending runs", self.pending(), "run", "did not finish"));
        all.extend(Objection::counting(
            UnfinishedAudits,
            "pending audits",
            audits,
            "audit",
            "did not finish",
        ));
        for number in self.tables_not_run() {
            let message = format!("the time was up, and {}", self.left_out.gap_in(number));
            all.push(Objection::new(TableNotRun, format!("table {number}"), message));
        }
        if let Some(limit) = self.left_out.stopped_by {
            all.push(Objection::new(
                Stopped,
                format!("limit on {limit}"),
                format!("its limit on {limit} stopped the sweep"),
            ));
        }
        all.extend(self.unpolished_line().map(|line| Objection::new(Unpolished, "known groups", line)));
        all.extend(
            self.is_provisional
                .then(|| Objection::new(Provisional, "the report", "its report is provisional")),
        );
        if let Some(error) = &self.error {
            all.push(
                Objection::new(CommandError, "the command", "the command ended with an error").with(error),
            );
        }
        all
    }

    /// What to do about an unmet `sometimes`.
    pub(crate) fn advice_on_unmet(&self, scenario: &str, name: &str) -> String {
        let Some(place) = self.scenarios[scenario].coverage.waivable.get(name) else {
            return "Run more seeds, or make the scenario bring it about. To accept it, list its id as a known failure".into();
        };
        let place = place.as_ref().map(|at| format!("It is at {at}. ")).unwrap_or_default();
        format!(
            "{place}No run had occasion to meet it. Run more seeds, or if none needs to, add `sometimes_if_reached = [{name:?}]` to \
             the scenario's attribute"
        )
    }
}
