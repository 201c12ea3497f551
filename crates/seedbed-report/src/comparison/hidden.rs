//! Looking for a new bug inside a group that the old build has too.
//!
//! Two bugs that look alike from outside a node share a group. But the schedules of the old bug fail on both builds,
//! while those of the new one fail only on the new build. A harmless edit also makes some schedules miss, and does so in
//! both directions. So the old sweep's examples are tried on the new build, to learn how many misses mean nothing.
//!
//! No such allowance is made for a seed that the old sweep ran without the failure. Each is tried as it is, since other timing
//! could reach the old bug, and one miss is a doubt.

use super::seeds::SharedRuns;
use super::share::Share;
use super::{Search, SweepFolder, Trial};
use crate::record::GroupRecord;
use seedbed_format::GroupId;
use serde::Serialize;
use std::collections::BTreeSet;
use std::path::PathBuf;

/// One share is above another by this many standard errors at most once in a hundred comparisons by chance. That is
/// far rarer when few schedules miss, as after most edits, since even the smallest excess takes five misses.
const STANDARD_ERRORS: f64 = 2.33;

/// How many of a group's examples are tried, whatever their runs.
const SAMPLED_MAX: usize = 20;
/// How many more are tried, of runs that lack the group in the other sweep. With the same seeds, a new bug's runs are those.
const UNSHARED_MAX: usize = 40;

/// The examples of a group that are tried on the build of the sweep that has it as `other`, if at all.
fn chosen<'a>(own: &'a GroupRecord, other: Option<&GroupRecord>) -> Vec<&'a PathBuf> {
    let shared = BTreeSet::from_iter(other.iter().flat_map(|other| &other.example_runs));
    let rest = own.examples.iter().zip(&own.example_runs).skip(SAMPLED_MAX);
    let unshared = rest.filter(|(_, run)| !shared.contains(run)).map(|(file, _)| file);
    own.examples.iter().take(SAMPLED_MAX).chain(unshared.take(UNSHARED_MAX)).collect()
}

/// The evidence that a group has a bug which the old build lacks.
#[derive(Debug, Serialize)]
pub(super) struct HiddenBug {
    /// How many of the new sweep's examples do not fail on the old build.
    pub only_on_new: Share,
    /// How many of the old sweep's examples do not fail on the new build.
    pub only_on_old: Share,
    /// An example that fails only on the new build.
    #[serde(skip)]
    pub example: PathBuf,
}

/// What the examples of a group show on the other sweep's build.
#[derive(Debug, Default, Serialize)]
pub(super) struct Findings {
    pub hidden_bug: Option<HiddenBug>,
    /// A few misses and none the other way, or many in both. An edit that moves races does that, but so does a rare new
    /// bug, or one that came as an old one was fixed.
    pub possible_bug: Option<HiddenBug>,
    pub untried: Option<Untried>,
    /// Present if a seed has begun to fail, and is not seen to have the old build's bug.
    pub newly_failing: Option<NewlyFailing>,
    /// The share of the group's runs that a new bug could have although its examples show none, if it has fresh seeds.
    pub hiding_share: Option<f64>,
}

/// The runs that both sweeps had, and that have the group only in the new one.
#[derive(Debug, Serialize)]
pub(super) struct NewlyFailing {
    pub runs: u64,
    /// How many of their examples do not fail on the old build.
    pub missed: u64,
    /// How many were not tried there.
    pub untried: u64,
    /// One of the former.
    #[serde(skip)]
    pub example: Option<PathBuf>,
}

/// The examples that could not be tried on the other build.
#[derive(Debug, Serialize)]
pub(super) struct Untried {
    /// How many of both sweeps' examples.
    pub examples: Share,
    /// The reason for the first.
    pub reason: String,
    /// Whether they might have shown a new bug.
    pub may_hide_bug: bool,
}

/// What became of one sweep's examples on the other's build.
#[derive(Default)]
struct Tried {
    missed: Vec<PathBuf>,
    /// Why each that could not be tried was not.
    untried: Vec<String>,
    total: u64,
}

impl Tried {
    fn of<'a>(
        examples: Vec<&PathBuf>,
        [own, other]: [&'a SweepFolder; 2],
        search: Search,
        try_example: &mut impl FnMut(PathBuf, &'a SweepFolder, Search) -> Trial,
    ) -> Self {
        let mut tried = Self { total: examples.len() as u64, ..Self::default() };
        for file in examples.iter().map(|name| own.path.join(name)) {
            match try_example(file.clone(), other, search) {
                Trial::Untried(why) | Trial::Prevented(why) | Trial::Unfinished(why) => {
                    tried.untried.push(why)
                }
                Trial::Alike(other) => tried.untried.push(format!("it may be the same bug as {other}")),
                Trial::OutOfTime => tried.untried.push("the time was up".into()),
                Trial::Passes | Trial::RuledOut(_) => tried.missed.push(file),
                Trial::Fails | Trial::FailsWith(_) => {}
            }
        }
        tried
    }

    /// The share of a group's `runs` that may lack the other build's bug, if these are its examples.
    fn hiding_share(&self, runs: u64) -> f64 {
        let unexplained = Share { count: (self.missed.len() + self.untried.len()) as u64, total: self.total };
        match self.total {
            0 => 1.0,
            tried if tried >= runs => unexplained.fraction(),
            _ => unexplained.upper_bound(),
        }
    }

    /// The misses among the examples that were tried.
    fn misses(&self) -> Share {
        Share { count: self.missed.len() as u64, total: self.total - self.untried.len() as u64 }
    }
}

impl Findings {
    /// The new bug that the group has, or may have.
    pub fn bug(&self) -> Option<&HiddenBug> {
        self.hidden_bug.as_ref().or(self.possible_bug.as_ref())
    }

    /// The example that a user should read, if any is in doubt.
    pub fn example(&self) -> Option<&PathBuf> {
        self.bug().map(|bug| &bug.example).or(self.newly_failing.as_ref().and_then(|it| it.example.as_ref()))
    }

    /// Whether the group may have a new bug.
    pub fn are_doubtful(&self) -> bool {
        self.bug().is_some()
            || self.newly_failing.is_some()
            || self.untried.as_ref().is_some_and(|untried| untried.may_hide_bug)
    }

    /// Tries each sweep's examples of a group on the other's build.
    pub fn of<'a>(
        group: GroupId,
        [old, new]: [&'a SweepFolder; 2],
        shared: &SharedRuns,
        try_example: &mut impl FnMut(PathBuf, &'a SweepFolder, Search) -> Trial,
    ) -> Self {
        let [before, after] = [old, new].map(|sweep| sweep.record.group(group));
        let Some(after) = after.filter(|_| old.record.subject.build != new.record.subject.build) else {
            return Self::default();
        };
        let of_new = Tried::of(chosen(after, before), [new, old], Search::Close, try_example);
        let hiding_share = shared.has_fresh(after).then(|| of_new.hiding_share(after.runs.values().sum()));
        let mut findings = Self { hiding_share, ..Self::default() };
        if !(of_new.missed.is_empty() && of_new.untried.is_empty()) {
            let of_old = before.map(|before| chosen(before, Some(after))).unwrap_or_default();
            findings = Self {
                hiding_share,
                ..Self::of_samples(of_new, Tried::of(of_old, [old, new], Search::Close, try_example))
            };
        }
        if !findings.are_doubtful() {
            let (tried, unnamed) = (
                Tried::of(shared.newly_failing(after, before), [new, old], Search::Exact, try_example),
                shared.unnamed(after),
            );
            let (missed, untried) = (tried.missed.len() as u64, tried.untried.len() as u64 + unnamed);
            let example = tried.missed.into_iter().next();
            findings.newly_failing = (missed + untried > 0).then_some(NewlyFailing {
                runs: tried.total + unnamed,
                missed,
                untried,
                example,
            });
        }
        findings
    }

    /// Weighs the misses of the new sweep's sample against those of the old one's.
    fn of_samples(of_new: Tried, of_old: Tried) -> Self {
        let (only_on_new, only_on_old) = (of_new.misses(), of_old.misses());
        let bug =
            of_new.missed.first().cloned().map(|example| HiddenBug { only_on_new, only_on_old, example });
        if only_on_new.exceeds(only_on_old, STANDARD_ERRORS) {
            return Self { hidden_bug: bug, ..Self::default() };
        }
        let could_be_a_bug = |misses: Share| {
            misses.count * 3 >= misses.total
                && misses.exceeds(Share { count: 0, total: of_old.total }, STANDARD_ERRORS)
        };
        let possible_bug = bug.filter(|_| only_on_old.count == 0 || could_be_a_bug(only_on_new));
        // At worst, every untried example of the new sweep would have missed, and none of the old one's.
        let worst = Share { count: only_on_new.count + of_new.untried.len() as u64, total: of_new.total };
        // Without examples of the old sweep, nothing excuses a miss.
        let may_hide_bug = of_old.total == 0
            || could_be_a_bug(worst)
            || worst.exceeds(Share { total: of_old.total, ..only_on_old }, STANDARD_ERRORS);
        let reasons = [of_new.untried, of_old.untried].concat();
        let examples = Share { count: reasons.len() as u64, total: of_new.total + of_old.total };
        let untried = reasons.into_iter().next().map(|reason| Untried { examples, reason, may_hide_bug });
        Self { possible_bug, untried, ..Self::default() }
    }
}
