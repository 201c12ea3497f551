//! Lists of known failures: the `[[known]]` tables of a suite, or of a file that has only those.
//!
//! A list decides how failures are shown and whether they turn a result red. Its symptoms are an input of each run, and
//! decide which failures are shrunk. They never change its outcome or its log.

use std::path::Path;

use serde::{Deserialize, Serialize};
use toml::Spanned;
use toml::de::DeTable;

use super::{KEYS, Source, SuiteError, Value};
use crate::group::GroupId;
use crate::symptom::{Symptom, Symptoms};
use crate::verdict::{FailureSummary, RunOutcome, Verdict};

/// A group of failures that a team has seen, and has not fixed yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownFailure {
    /// The group.
    pub group: GroupId,
    /// Why it is tolerated.
    pub reason: String,
    /// The only scenario in which it is tolerated, if there is one.
    pub scenario: Option<String>,
    /// Whether the team accepts that it may end every run, so that what the scenario checks later is never judged.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ends_run: bool,
    /// See [`Symptom::wide`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub wide: bool,
}

impl KnownFailure {
    /// An entry that has nothing but a group and a reason.
    pub fn new(group: GroupId, reason: &str) -> Self {
        Self { group, reason: reason.into(), scenario: None, ends_run: false, wide: false }
    }

    /// What it names.
    pub fn symptom(&self) -> Symptom {
        Symptom { group: self.group, wide: self.wide }
    }

    /// Whether the entry is for this scenario.
    pub fn applies_to(&self, scenario: &str) -> bool {
        self.scenario.as_deref().is_none_or(|only| only == scenario)
    }

    /// Whether the entry is for the failures of `group` in `scenario`.
    pub fn covers(&self, scenario: &str, group: GroupId) -> bool {
        self.group == group && self.applies_to(scenario)
    }
}

// A list keeps a night green while its bugs wait. It is empty by default, since an entry also hides any bug that looks
// alike. List only a bug that you have read. See `journal/known-failures.md` and
// `journal/signatures-on-the-real-crate.md`.
/// A list of known failures, in the order in which they were written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownFailures(pub Vec<KnownFailure>);

impl KnownFailures {
    /// Reads the `[[known]]` tables of a file, which may be a suite.
    pub fn read(path: &Path) -> Result<Self, SuiteError> {
        let source = Source::read("the list of known failures", path)?;
        let root = source.root()?;
        source.only_keys(&root, KEYS)?;
        source.known_failures(&root)
    }

    /// The entries that apply to one scenario.
    #[must_use]
    pub fn of_scenario(&self, scenario: &str) -> Self {
        Self(self.0.iter().filter(|entry| entry.applies_to(scenario)).cloned().collect())
    }

    /// What is listed for one scenario.
    pub fn symptoms_for(&self, scenario: &str) -> Symptoms {
        self.0.iter().filter(|entry| entry.applies_to(scenario)).map(KnownFailure::symptom).collect()
    }

    /// The entry for the failures of `group` in `scenario`.
    pub fn find(&self, scenario: &str, group: GroupId) -> Option<&KnownFailure> {
        self.0.iter().find(|entry| entry.covers(scenario, group))
    }

    /// The entries that cover a failure in `scenario`, each with its position.
    pub fn entries_for(
        &self,
        scenario: &str,
        failure: &FailureSummary,
    ) -> impl Iterator<Item = (usize, &KnownFailure)> {
        let plain = if self.0.is_empty() { Vec::new() } else { failure.covering_groups() };
        let covers = move |it: &KnownFailure| it.applies_to(scenario) && it.symptom().covers(failure, &plain);
        self.0.iter().enumerate().filter(move |(_, entry)| covers(entry))
    }

    /// One of those, which has the failure's own group if any has.
    pub fn entry_for(&self, scenario: &str, failure: &FailureSummary) -> Option<&KnownFailure> {
        Some(self.entries_for(scenario, failure).min_by_key(|(_, entry)| entry.group != failure.group())?.1)
    }

    /// The same, unless the failure is undecided and may have an id that is not listed.
    pub fn excuse_for(&self, scenario: &str, failure: &FailureSummary) -> Option<&KnownFailure> {
        let is_sure = failure.possibilities().iter().all(|it| self.entry_for(scenario, it).is_some());
        self.entry_for(scenario, failure).filter(|_| is_sure)
    }

    /// Whether an entry that covers a failure in `scenario` says [`ends_run`](KnownFailure::ends_run).
    pub fn lets_run_end(&self, scenario: &str, failure: &FailureSummary) -> bool {
        self.entries_for(scenario, failure).any(|(_, entry)| entry.ends_run)
    }

    /// Whether a run of `scenario` failed, and every failure that its verdict lists is known.
    pub fn lists_all(&self, scenario: &str, verdict: &Verdict) -> bool {
        let is_known = |failure| self.entry_for(scenario, failure).is_some();
        !verdict.failures.is_empty() && verdict.failures.iter().all(is_known)
    }

    /// Whether a run of `scenario` passed, or had known failures only and nothing [leaves it in doubt](Self::doubt_of).
    pub fn accepts(&self, scenario: &str, verdict: &Verdict) -> bool {
        verdict.outcome == RunOutcome::Pass
            || (self.lists_all(scenario, verdict) && self.doubt_of(scenario, verdict).is_none())
    }

    /// Why a run of `scenario` may have a failure that is not known, even if all seem to be, as a clause. It was cut short,
    /// or an undecided failure may have an id that is not listed.
    pub fn doubt_of(&self, scenario: &str, verdict: &Verdict) -> Option<String> {
        let possible = verdict.failures.iter().flat_map(FailureSummary::possibilities);
        let unlisted = possible.filter(|it| self.entry_for(scenario, it).is_none());
        let unlisted = Vec::from_iter(unlisted.map(|it| format!("{} ({})", it.group(), it.signature())));
        verdict.shortfall().map(String::from).or_else(|| {
            (!unlisted.is_empty()).then(|| {
                format!(
                    "a failure is undecided, since it stayed too large to tell which fault it needs. It may be of the group \
                     {}. Give its bug a check of its own, or list that too",
                    unlisted.join(" or ")
                )
            })
        })
    }
}

impl Source {
    pub(super) fn known_failures(&self, root: &DeTable<'_>) -> Result<KnownFailures, SuiteError> {
        let Some(known) = root.get("known") else { return Ok(KnownFailures::default()) };
        let tables = known.get_ref().as_array().ok_or_else(|| {
            self.error(known.span(), "`known` must be a list of tables", "write [[known]], with two brackets")
        })?;
        tables.iter().map(|table| self.known_failure(table)).collect::<Result<_, _>>().map(KnownFailures)
    }

    /// The scenarios that the `[[known]]` tables name, which have been read without error.
    pub(super) fn known_scenarios(&self, root: &DeTable<'_>) -> Result<Vec<Spanned<String>>, SuiteError> {
        let tables = root.get("known").and_then(|known| known.get_ref().as_array());
        let names =
            tables.into_iter().flatten().filter_map(|table| table.get_ref().as_table()?.get("scenario"));
        names.map(|name| Ok(Spanned::new(name.span(), self.name_of(name)?))).collect()
    }

    fn known_failure(&self, value: &Value<'_>) -> Result<KnownFailure, SuiteError> {
        let table = self.table(value, "[[known]]")?;
        self.only_keys(table, &["group", "reason", "scenario", "ends_run", "wide"])?;
        let id = self.required(value, "group", "3fa9c1d07e")?;
        let group = self.name_of(id)?.parse::<GroupId>();
        let group = group.map_err(|error| self.error(id.span(), "bad group", &error.to_string()))?;
        let written = self.required(value, "reason", "waiting for the upstream fix")?;
        let reason = self.text_of(written)?.trim().to_owned();
        if reason.is_empty() {
            return Err(self.error(written.span(), "the reason is empty", "say why it is not fixed yet"));
        }
        let scenario = table.get("scenario").map(|name| self.name_of(name)).transpose()?;
        let ends_run = table.get("ends_run").map_or(Ok(false), |flag| self.flag(flag))?;
        let wide = table.get("wide").map_or(Ok(false), |flag| self.flag(flag))?;
        Ok(KnownFailure { group, reason, scenario, ends_run, wide })
    }
}
