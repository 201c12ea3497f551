//! What is new, gone and still there between two sweeps.
//!
//! A rare bug fails in some sweeps and not in others. So before a group that only one sweep has is called new or gone,
//! its example is tried on the other sweep's build. That is evidence rather than proof.

mod doubts;
mod growth;
mod hidden;
mod nights;
mod seeds;
mod share;
#[cfg(test)]
mod tests;

pub use nights::EarlierGroup;

use crate::measurements::ComparedMeasurement;
use crate::record::{GroupRecord, Subject, SweepRecord};
use crate::status::Status;
use crate::tally::Objection;
use crate::text::{command, counted, grouped, printable};
use crate::tolerance::JudgedTolerance;
use growth::{Growth, Tests};
use hidden::{Findings, HiddenBug, NewlyFailing, Untried};
use nights::History;
use seedbed_format::{GroupId, Signature};
use seeds::SharedRuns;
use serde::Serialize;
use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;

/// A sweep's record, and the folder that holds its files.
#[derive(Debug)]
pub struct SweepFolder {
    /// The folder.
    pub path: PathBuf,
    /// The record in it.
    pub record: SweepRecord,
}

/// How hard to look for an example's failure on the other sweep's build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Search {
    /// Whether that build fails in the same words under the run's own schedule and the shrunk one, as they are.
    Exact,
    /// Whether that build fails in this very race: under the schedule or with its timing moved, and in the same words.
    Close,
    /// Whether that build has the group at all, under any schedule that can be found.
    Wide,
}

/// What happened when an example was tried on the other sweep's build.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Trial {
    /// That build fails in the same way.
    Fails,
    /// Neither the schedule nor any near it makes that build fail in the same way.
    Passes,
    /// It does not fail that build, which lacks its scenario or cannot rule it out, as the text explains.
    Untried(String),
    /// It could not be tried as it is, for this reason, which says nothing about that build's code.
    #[serde(rename = "untried")]
    Prevented(String),
    /// A build or one of its attempts died or hung, as the text explains.
    Unfinished(String),
    /// That build has this failure of another group, which may or may not be the same bug.
    Alike(String),
    /// The time was up before it had been tried to the end.
    OutOfTime,
    /// Enough fresh runs lack the failure too, as this clause says. Its JSON is that of [`Passes`](Self::Passes).
    #[serde(untagged)]
    RuledOut(#[serde(serialize_with = "as_passes")] String),
    /// That build fails in the same way with its own sweep's settings, which these clauses name. Its JSON is that of
    /// [`Fails`](Self::Fails).
    #[serde(untagged)]
    FailsWith(#[serde(serialize_with = "as_fails")] String),
}

fn as_fails<S: serde::Serializer>(_: &str, to: S) -> Result<S::Ok, S::Error> {
    Trial::Fails.serialize(to)
}

fn as_passes<S: serde::Serializer>(_: &str, to: S) -> Result<S::Ok, S::Error> {
    Trial::Passes.serialize(to)
}

/// What became of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
enum Change {
    New,
    /// Only one sweep has it, and its trial on the other did not finish, or found only a like failure.
    Undecided,
    Gone,
    Still,
}

/// One group in both sweeps. It is serialised as its `--json` line.
#[derive(Debug, Serialize)]
#[serde(tag = "type", rename = "group")]
pub struct ComparedGroup {
    id: GroupId,
    status: Change,
    #[serde(flatten)]
    signature: Signature,
    /// How many runs of the new sweep had it, out of how many of the scenarios concerned.
    runs: u64,
    total: u64,
    old_runs: u64,
    old_total: u64,
    size_changed: bool,
    /// Whether it changed by growing, as it would if a new bug shared it.
    has_grown: bool,
    /// The least share of the runs by which it would have been seen to grow, if any is enough.
    noticeable_share: Option<f64>,
    known: bool,
    reason: Option<String>,
    trial: Option<Trial>,
    #[serde(flatten)]
    findings: Findings,
    artifact: Option<String>,
    /// Present if there are more than two nights.
    #[serde(flatten)]
    history: Option<History>,
}

/// Two sweeps, group by group. Displaying it gives the text for people.
#[derive(Debug)]
pub struct Comparison {
    subjects: [Subject; 2],
    /// Why the sweeps cannot show that nothing is new, in sentences.
    doubts: Vec<String>,
    /// How many runs of the new sweep passed or failed.
    runs: u64,
    /// The new groups first, then those that are gone, then those whose size changed, then the rest.
    pub groups: Vec<ComparedGroup>,
    /// Those of the nights before the old sweep that neither has.
    pub earlier: Vec<EarlierGroup>,
    /// The percentiles of each cell. They never affect the status.
    pub measurements: Vec<ComparedMeasurement>,
    /// The new sweep's tolerances, held against the old sweep.
    pub tolerances: Vec<JudgedTolerance>,
    /// What the new sweep's twin runs found, or could not tell.
    of_twins: Vec<Objection>,
}

impl Comparison {
    /// Compares two sweeps. `try_example` gets the file of an example from one of them, and the other sweep.
    pub fn new<'a>(
        old: &'a SweepFolder,
        new: &'a SweepFolder,
        mut try_example: impl FnMut(PathBuf, &'a SweepFolder, Search) -> Trial,
    ) -> Self {
        let mut late = 0;
        let mut try_example = |file, other, search| {
            let trial = try_example(file, other, search);
            late += u64::from(trial == Trial::OutOfTime);
            trial
        };
        let in_new = new.record.groups.iter().map(|group| (group, new));
        let only_in_old = old.record.groups.iter().filter(|group| new.record.group(group.id).is_none());
        let records = [&old.record, &new.record];
        let all = in_new.chain(only_in_old.map(|group| (group, old)));
        let all = Vec::from_iter(all.map(|(group, sweep)| (group, sweep, Tests::of(group.id, records))));
        let test_count = all.iter().map(|(.., tests)| tests.count()).sum();
        let shared = SharedRuns::of(&old.record, &new.record);
        let compare = |(group, sweep, tests): (&GroupRecord, &SweepFolder, Tests)| {
            let file = group.artifact.as_ref().map(|name| sweep.path.join(name));
            let lacking = [old, new].into_iter().find(|other| other.record.group(group.id).is_none());
            // What the old sweep listed is not new, whatever a trial might show.
            let lacking =
                lacking.filter(|_| old.record.group(group.id).is_some() || !old.record.lists(group));
            let trial = lacking.map(|other| match &file {
                Some(file) => try_example(file.clone(), other, Search::Wide),
                None => Trial::Untried("the group has no artifact".into()),
            });
            let findings = match trial {
                None | Some(Trial::Fails | Trial::FailsWith(_)) => {
                    Findings::of(group.id, [old, new], &shared, &mut try_example)
                }
                Some(_) => Findings::default(),
            };
            let file = findings.example().cloned().or(file);
            ComparedGroup::new(group, records, tests.growth(test_count), trial, findings, file)
        };
        let mut groups: Vec<_> = all.into_iter().map(compare).collect();
        groups.sort_by_key(|group| (group.status, !group.size_changed));
        let measurements = ComparedMeasurement::all(&old.record.measurements, &new.record.measurements);
        let subjects = [old, new].map(|sweep| sweep.record.subject.clone());
        let (mut doubts, runs) = (doubts::of(&old.record, &new.record), new.record.runs.values().sum());
        doubts.extend((late > 0).then(|| {
            let late = counted(late, "example");
            format!("The time was up with {late} left to try, so seedbed cannot tell all that is new. Allow more with --for.")
        }));
        let tolerances = new.record.by_seed.judge(&old.record.by_seed);
        let of_twins =
            new.record.objections.iter().flatten().filter(|it| it.kind.is_of_twins()).cloned().collect();
        Self { subjects, doubts, runs, groups, earlier: Vec::new(), measurements, tolerances, of_twins }
    }

    /// Gives each group its history, if there are more `nights` than the last two, which are the ones compared.
    #[must_use]
    pub fn among(mut self, nights: &[SweepFolder]) -> Self {
        for group in self.groups.iter_mut().filter(|_| nights.len() > 2) {
            let is_new = matches!(group.trial, Some(Trial::Passes | Trial::RuledOut(_))) && group.runs > 0;
            group.history = Some(History::of(group.id, nights, is_new));
        }
        Self { earlier: EarlierGroup::all(nights), ..self }
    }

    /// How the command should exit.
    pub fn status(&self) -> Status {
        let of_twins = self.of_twins.iter().map(|objection| objection.kind.status());
        self.tolerances
            .iter()
            .map(JudgedTolerance::status)
            .chain(of_twins)
            .fold(self.status_of_groups(), Status::max)
    }

    fn status_of_groups(&self) -> Status {
        if self.count(Change::New) > 0 {
            Status::Failed
        } else if !self.doubts.is_empty() || self.groups.iter().any(ComparedGroup::is_in_doubt) {
            Status::Inconclusive
        } else {
            Status::Passed
        }
    }

    /// Says in how few of the runs a new bug would still have shown.
    fn write_sensitivity(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.runs == 0 {
            return Ok(());
        }
        let alone = percent(1.0 / self.runs as f64);
        write!(f, "The smallest new bug that could have shown: {alone} of the runs in a group of its own")?;
        let old_groups = self.groups.iter().filter(|group| group.status == Change::Still && group.runs > 0);
        let needed = |group: &&ComparedGroup| group.noticeable_share.unwrap_or(f64::INFINITY);
        if let Some(worst) = old_groups.max_by(|one, other| needed(one).total_cmp(&needed(other))) {
            let share = worst.noticeable_share.map_or("no share".into(), percent);
            write!(f, ", and {share} inside {}, by its size", worst.id)?;
        }
        writeln!(f, ".")
    }

    fn count(&self, change: Change) -> usize {
        self.groups.iter().filter(|group| group.status == change).count()
    }
}

impl ComparedGroup {
    fn new(
        group: &GroupRecord,
        [old, new]: [&SweepRecord; 2],
        growth: Growth,
        trial: Option<Trial>,
        findings: Findings,
        file: Option<PathBuf>,
    ) -> Self {
        let (before, after) = (old.group(group.id), new.group(group.id));
        let status = match (before, after) {
            _ if findings.hidden_bug.is_some() => Change::New,
            _ if matches!(trial, Some(Trial::Fails | Trial::FailsWith(_))) => Change::Still,
            _ if matches!(
                trial,
                Some(Trial::OutOfTime | Trial::Prevented(_) | Trial::Unfinished(_) | Trial::Alike(_))
            ) =>
            {
                Change::Undecided
            }
            (None, _) if !old.lists(group) => Change::New,
            (_, None) if matches!(trial, Some(Trial::RuledOut(_))) => Change::Gone,
            _ => Change::Still,
        };
        // Runs of a scenario that never has the group would only dilute its share.
        let scenarios: BTreeSet<_> =
            before.into_iter().chain(after).flat_map(|group| group.runs.keys()).collect();
        let [(old_runs, old_total), (runs, total)] = [(before, old), (after, new)].map(|(group, sweep)| {
            let runs = group.map_or(0, |group| group.runs.values().sum());
            (runs, scenarios.iter().filter_map(|&scenario| sweep.runs.get(scenario)).sum())
        });
        Self {
            id: group.id,
            status,
            signature: group.signature.clone(),
            runs,
            total,
            old_runs,
            old_total,
            size_changed: growth.has_grown || growth.has_shrunk,
            has_grown: growth.has_grown,
            noticeable_share: growth.noticeable,
            known: group.known.is_some(),
            reason: group.known.clone(),
            trial,
            findings,
            artifact: file.map(|file| file.to_string_lossy().into_owned()),
            history: None,
        }
    }

    /// Whether it has grown, or its status rests on examples that could not be tried, or that showed nothing.
    fn is_in_doubt(&self) -> bool {
        let may_be_gone = self.runs == 0 && matches!(self.trial, Some(Trial::Untried(_)));
        may_be_gone || self.status == Change::Undecided || self.has_grown || self.findings.are_doubtful()
    }
}

/// A share of runs, rounded up to two figures.
fn percent(share: f64) -> String {
    let decimals = (1.0 - (share * 100.0).log10().floor()).max(0.0);
    let scale = 10f64.powf(decimals);
    format!("{:.*}%", decimals as usize, (share * 100.0 * scale - 1e-6).ceil() / scale)
}

impl fmt::Display for ComparedGroup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let word = match self.status {
            Change::New => "NEW",
            Change::Undecided => "UNDECIDED",
            Change::Gone => "GONE",
            Change::Still if !self.size_changed => "STILL",
            Change::Still if self.has_grown => "MORE",
            Change::Still => "FEWER",
        };
        writeln!(f, "{word} {} {}", self.id, printable(&self.signature.to_string()))?;
        let [old_runs, old_total, runs] = [self.old_runs, self.old_total, self.runs].map(grouped);
        let chance = if self.size_changed { ", which chance does not explain" } else { "" };
        writeln!(f, "  from {old_runs} of {old_total} to {runs} of {}{chance}", counted(self.total, "run"))?;
        self.history.iter().try_for_each(|history| write!(f, "{history}"))?;
        match self.noticeable_share {
            _ if self.status != Change::Still || self.runs == 0 => {}
            _ if self.has_grown => {
                writeln!(f, "  a new bug may share this group, or an edit made the old one likelier")?
            }
            Some(share) => writeln!(f, "  growth by {} of these runs would have shown", percent(share))?,
            None => writeln!(f, "  no growth could have shown in so few runs that lack it")?,
        }
        if let Some(reason) = &self.reason {
            writeln!(f, "  known: {}", printable(reason))?;
        }
        let other = if self.runs == 0 { "new" } else { "old" };
        match &self.trial {
            Some(Trial::Fails) => {
                writeln!(f, "  a failure of this group was found on the {other} build too")?
            }
            Some(Trial::FailsWith(settings)) => writeln!(
                f,
                "  a failure of this group was found on the {other} build too{}",
                printable(settings)
            )?,
            Some(Trial::Passes) => {
                writeln!(f, "  its example does not fail in this way on the {other} build")?
            }
            Some(Trial::RuledOut(clause)) => {
                writeln!(f, "  its example does not fail in this way on the {other} build: {clause}")?;
            }
            Some(Trial::Untried(why) | Trial::Prevented(why)) => {
                writeln!(f, "  its example was not tried on the {other} build: {}", printable(why))?;
            }
            Some(Trial::Unfinished(why)) => {
                writeln!(f, "  its example's trial on the {other} build was cut short: {}", printable(why))?;
            }
            Some(Trial::Alike(alike)) => {
                writeln!(
                    f,
                    "  seedbed cannot tell whether it is this failure of the {other} build: {}",
                    printable(alike)
                )?;
            }
            Some(Trial::OutOfTime) => {
                writeln!(f, "  the time was up before its example had been tried on the {other} build")?
            }
            None => {}
        }
        if let Some(HiddenBug { only_on_new: new, only_on_old: old, .. }) = self.findings.bug() {
            let what = match self.findings.hidden_bug {
                Some(_) => "shares this group",
                None if old.count == 0 => "may share this group, or an edit has moved its races",
                None => "may have taken an old one's place in this group, or an edit has moved its races",
            };
            writeln!(
                f,
                "  a new bug {what}: {} of {} do not fail on the old build, against {} of {} the other way",
                new.count,
                counted(new.total, "example"),
                old.count,
                old.total,
            )?;
        }
        if let Some(Untried { examples, reason, may_hide_bug }) = &self.findings.untried {
            let (count, total) = (examples.count, counted(examples.total, "example"));
            let so = if *may_hide_bug { ", so a new bug may share this group" } else { "" };
            writeln!(f, "  {count} of {total} were not tried on the other build{so}: {}", printable(reason))?;
        }
        if let Some(NewlyFailing { runs, missed, untried, .. }) = self.findings.newly_failing {
            writeln!(
                f,
                "  a new bug may share this group: of {} that may have begun to fail, {missed} do not fail on the old \
                 build and {untried} were not tried there",
                counted(runs, "seed"),
            )?;
        }
        match self.findings.hiding_share.filter(|_| self.status == Change::Still) {
            Some(0.0) => writeln!(f, "  each of its examples fails on the old build too")?,
            Some(share) => writeln!(
                f,
                "  its seeds are fresh, so a new bug could hide in {} of this group",
                percent(share)
            )?,
            None => {}
        }
        match &self.artifact {
            Some(file)
                if self.status <= Change::Undecided
                    || self.size_changed
                    || self.findings.example().is_some() =>
            {
                writeln!(f, "  {} --shrunk", printable(&command("replay", file.as_ref())))
            }
            _ => Ok(()),
        }
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [old, new] = self.subjects.each_ref().map(|subject| printable(&subject.to_string()));
        writeln!(f, "Old: {old}\nNew: {new}\n")?;
        self.measurements.iter().try_for_each(|measurement| writeln!(f, "{measurement}"))?;
        self.groups.iter().try_for_each(|group| writeln!(f, "{group}"))?;
        self.earlier.iter().try_for_each(|group| writeln!(f, "{group}"))?;
        let [new, gone, still] = [Change::New, Change::Gone, Change::Still].map(|change| self.count(change));
        let resized = self.groups.iter().filter(|group| group.status == Change::Still && group.size_changed);
        self.write_sensitivity(f)?;
        self.doubts.iter().try_for_each(|doubt| writeln!(f, "{}", printable(doubt)))?;
        let tolerances = self.tolerances.iter().map(|judged| (judged.status(), judged.to_string()));
        let of_twins = self
            .of_twins
            .iter()
            .map(|it| (it.kind.status(), format!("against its last good build: {}", it.message)));
        tolerances
            .chain(of_twins)
            .try_for_each(|(status, line)| writeln!(f, "{} {}", status.word(), printable(&line)))?;
        let word = self.status().word();
        write!(
            f,
            "{word} {new} new, {gone} gone, {still} still there ({} changed in size)",
            resized.count()
        )?;
        match self.count(Change::Undecided) {
            0 => Ok(()),
            count => write!(f, ", {count} undecided"),
        }
    }
}
