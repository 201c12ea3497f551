//! `report.json`: what a later command needs to know about a finished sweep.
//!
//! Teams keep these files from night to night, so fields are only ever added. The version is raised when a reader
//! that skipped a field would draw a wrong conclusion.

use crate::by_seed::BySeed;
use crate::file_names::RECORD;
use crate::measurements::Distribution;
use crate::tally::{Objection, Tally, hash_of_run};
use seedbed_format::{
    Digest, FailureSummary, GroupId, KnownFailure, KnownFailures, Plan, Provenance, RaisedLimits, Run,
    Series, Signature,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

/// The version that is written. The files of 0.2.0 have none, and are read as version 1.
const VERSION: u32 = 2;

/// When a sweep began, and what it tested. It displays as a phrase.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subject {
    /// When it began, in RFC 3339 form.
    pub date: String,
    /// The build's digest, in hexadecimal.
    pub build: String,
    /// What the build was compiled from.
    #[serde(flatten)]
    pub provenance: Provenance,
    /// Its runs.
    pub plan: Plan,
    /// The limits that the user set for them.
    #[serde(default)]
    pub limits: RaisedLimits,
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, build {:.12}", self.date, self.build)?;
        if let Some(commit) = &self.provenance.commit {
            write!(f, ", commit {commit}")?;
        }
        match self.provenance.features.as_deref() {
            Some([]) => write!(f, ", no features"),
            Some(features) => write!(f, ", features {}", features.join(",")),
            None => Ok(()),
        }
    }
}

/// The contents of `report.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SweepRecord {
    /// The version of this record.
    #[serde(default = "first_version")]
    pub version: u32,
    /// The exit status that its verdicts gave. Version 1 does not say.
    #[serde(default)]
    pub status: Option<u8>,
    /// Every reason why it was not green. Release 0.4.0 and earlier ones give only the status, which is the worst one's.
    #[serde(default)]
    pub objections: Option<Vec<Objection>>,
    /// How many runs of each scenario failed and were not judged to their end, so that they may have had more failures.
    #[serde(default)]
    pub cut_short: BTreeMap<String, u64>,
    /// How many runs are pending, inconclusive or diverged.
    #[serde(default)]
    pub unfinished: u64,
    /// How many runs had not started when its time was up.
    #[serde(default)]
    pub not_started: u64,
    /// The suite's tables of which nothing ran in that time, counted from 1.
    #[serde(default)]
    pub tables_not_run: Vec<usize>,
    /// Each scenario, with its settings, whose end no run reached. Release 0.3.0 and earlier ones do not say.
    #[serde(default)]
    pub unreached_ends: Option<Vec<String>>,
    /// How many audits are pending or were abandoned.
    #[serde(default)]
    pub unfinished_audits: u64,
    /// How many failures that are not known found no room among the groups.
    #[serde(default)]
    pub ungrouped: u64,
    /// The scenario and name of each `sometimes` that held in no run, and is not known.
    #[serde(default)]
    pub unmet: Vec<(String, String)>,
    /// When it began, and what it tested.
    #[serde(flatten)]
    pub subject: Subject,
    /// How many runs of each scenario passed or failed.
    pub runs: BTreeMap<String, u64>,
    /// The same for each series of its plan, in order. One of a table that must fail has none. Release 0.5.0 and earlier
    /// ones do not say.
    #[serde(default)]
    pub runs_by_series: Vec<u64>,
    /// Which those are, counted from 0. Release 0.6.0 and earlier ones do not say.
    #[serde(default)]
    pub series_that_must_fail: Option<BTreeSet<usize>>,
    /// The groups of failures, the new ones first.
    pub groups: Vec<GroupRecord>,
    /// The list of known failures that it was judged with.
    pub known: KnownFailures,
    /// The percentiles of each measurement in each cell.
    #[serde(default)]
    pub measurements: Vec<Distribution>,
    /// Its tolerances, and what its lowest seeds measured. Release 0.5.0 and earlier ones have neither.
    #[serde(default)]
    pub by_seed: BySeed,
}

/// What [`GroupRecord::example_runs`] calls a run.
pub(crate) fn name_of_run(run: &Run) -> String {
    name_of_hash(&hash_of_run(run))
}

fn name_of_hash(hash: &Digest) -> String {
    format!("{hash:.16}")
}

fn first_version() -> u32 {
    1
}

/// One group of failures in a [`SweepRecord`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupRecord {
    /// Its id.
    pub id: GroupId,
    /// The id of its followers' wide group, if it has followers.
    #[serde(default)]
    pub wide_id: Option<GroupId>,
    /// Every other id that covers its smallest example in a list of known failures.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub covering_ids: Vec<GroupId>,
    /// The failure of that example, if the group is known. A wide entry covers it by ids that only this gives.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub known_failure: Option<FailureSummary>,
    /// What its failures share.
    #[serde(flatten)]
    pub signature: Signature,
    /// How many runs of each scenario had it.
    pub runs: BTreeMap<String, u64>,
    /// Which series of the plan had it, counted from 0. Release 0.5.0 and earlier ones do not say.
    #[serde(default)]
    pub series: BTreeSet<usize>,
    /// The reason that was given, if it is known.
    pub known: Option<String>,
    /// The name of its smallest example's file, which is beside the record.
    pub artifact: Option<PathBuf>,
    /// The names of the files of a sample of its runs. Those of a large group may have stayed on the cluster.
    /// Version 1 has its first runs.
    #[serde(default)]
    pub examples: Vec<PathBuf>,
    /// For each of those, a hash of its run, which another sweep with that run shares. Release 0.4.0 and earlier ones have none.
    #[serde(default)]
    pub example_runs: Vec<String>,
}

impl SweepRecord {
    pub(crate) fn new(subject: Subject, tally: &Tally, measurements: &[Distribution]) -> Self {
        let name = |file: &Option<PathBuf>| file.as_deref().and_then(Path::file_name).map(PathBuf::from);
        let series = Vec::from_iter(subject.plan.series().map(|(runs, _)| runs));
        let groups = tally.groups.sorted().into_iter().map(|group| GroupRecord {
            id: group.id,
            wide_id: group.wide_id,
            covering_ids: group
                .own_example()
                .failure
                .iter()
                .flat_map(|it| it.covering_groups())
                .skip(1)
                .collect(),
            known_failure: group.own_example().failure.clone().filter(|_| group.known.is_some()),
            signature: group.signature.clone(),
            runs: group.runs_by_scenario.clone(),
            series: group
                .sample
                .values()
                .map(|it| series.partition_point(|runs| runs.end <= it.number))
                .collect(),
            known: group.known.clone(),
            artifact: name(&group.own_example().artifact),
            examples: group
                .sample
                .values()
                .map(|it| it.file.file_name().unwrap_or_default().into())
                .collect(),
            example_runs: group.sample.keys().map(name_of_hash).collect(),
        });
        let runs = tally.scenarios.iter().map(|(name, of)| (name.clone(), of.totals.pass + of.totals.fail));
        let must_fail = |&at: &usize| tally.expected.tables.of(series[at].start).is_some();
        let cut_short = tally.scenarios.iter().map(|(name, of)| (name.clone(), of.shortfalls));
        Self {
            version: VERSION,
            status: Some(tally.status().code()),
            objections: Some(tally.objections()),
            cut_short: cut_short.filter(|&(_, runs)| runs > 0).collect(),
            unfinished: tally.pending() + tally.totals.inconclusive + tally.totals.diverged,
            not_started: tally.left_out.not_started + subject.plan.len().saturating_sub(tally.planned),
            tables_not_run: tally.tables_not_run(),
            unreached_ends: Some(tally.unreached_ends().map(|end| end.title()).collect()),
            unfinished_audits: tally.audits.pending + tally.audits.abandoned,
            ungrouped: tally.groups.ungrouped,
            unmet: tally.unmet().into_iter().map(|(scenario, name)| (scenario.into(), name.into())).collect(),
            subject,
            runs: runs.collect(),
            runs_by_series: series.iter().map(|runs| tally.judged_among(runs.clone())).collect(),
            series_that_must_fail: Some((0..series.len()).filter(must_fail).collect()),
            groups: groups.collect(),
            known: tally.known.list.clone(),
            measurements: measurements.into(),
            by_seed: BySeed::new(tally, measurements),
        }
    }

    /// Reads the record in a folder of reports.
    pub fn read(folder: &Path) -> io::Result<Self> {
        let path = folder.join(RECORD);
        let record = fs::read(&path).and_then(|bytes| match serde_json::from_slice::<Self>(&bytes)? {
            Self { version, .. } if version > VERSION => {
                Err(io::Error::other(format!("it has version {version}; use the seedbed that wrote it")))
            }
            record => Ok(record),
        });
        record
            .map_err(|error| io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display())))
    }

    /// Whether its list of known failures covers a group of another sweep, in every scenario that has the group.
    pub(crate) fn lists(&self, group: &GroupRecord) -> bool {
        let ids = || [&group.id].into_iter().chain(&group.covering_ids);
        let lists = |scenario: &str, entry: &KnownFailure| {
            (entry.wide || !group.signature.is_vague()) && ids().any(|&id| entry.covers(scenario, id))
        };
        group.runs.keys().all(|scenario| {
            self.known.0.iter().any(|entry| lists(scenario, entry))
                || group.known_failure.as_ref().is_some_and(|it| self.known.entry_for(scenario, it).is_some())
        })
    }

    /// The series of its plan, apart from those of the tables that must fail, whose nodes are broken on purpose.
    pub fn ordinary_series(&self) -> impl Iterator<Item = &Series> {
        let must_fail = |at: usize| match &self.series_that_must_fail {
            Some(all) => all.contains(&at),
            None => self.runs_by_series.get(at) == Some(&0),
        };
        self.subject
            .plan
            .series()
            .enumerate()
            .filter(move |it| !must_fail(it.0))
            .map(|(_, (_, series))| series)
    }

    /// The run and the group of each example, by the name of its file.
    pub fn origins_of_examples(&self) -> BTreeMap<&Path, (Run, GroupId)> {
        let plan = &self.subject.plan;
        let mut named = HashMap::<&str, Vec<_>>::new();
        for group in &self.groups {
            for (file, run) in group.examples.iter().zip(&group.example_runs) {
                named.entry(run).or_default().push((file.as_path(), group.id));
            }
        }
        let examples = (0..plan.len()).filter_map(|number| plan.run(number)).flat_map(|run| {
            let of_run = named.remove(name_of_run(&run).as_str()).unwrap_or_default();
            of_run.into_iter().map(move |(file, group)| (file, (run.clone(), group)))
        });
        examples.collect()
    }

    pub(crate) fn group(&self, id: GroupId) -> Option<&GroupRecord> {
        self.groups.iter().find(|group| group.id == id)
    }
}
