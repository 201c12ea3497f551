//! Looking for a new bug inside a group that both sweeps have.
//!
//! Two bugs that look alike from outside a node share a group. But the schedules of the old bug fail on both builds,
//! while those of the new one fail only on the new build. A harmless edit also makes some schedules miss, and does so in
//! both directions. So the old sweep's examples are tried on the new build, to learn how many misses mean nothing.

use super::share::Share;
use super::{Search, SweepFolder, Trial};
use seedbed_format::GroupId;
use serde::Serialize;
use std::path::PathBuf;

/// One share is above another by this many standard errors at most once in a hundred comparisons by chance. That is
/// far rarer when few schedules miss, as after most edits, since even the smallest excess takes five misses.
const STANDARD_ERRORS: f64 = 2.33;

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
    /// The misses among the examples that were tried.
    fn misses(&self) -> Share {
        Share { count: self.missed.len() as u64, total: self.total - self.untried.len() as u64 }
    }
}

impl HiddenBug {
    /// Tries each sweep's examples of a group on the other's build.
    pub fn find(
        group: GroupId,
        [old, new]: [&SweepFolder; 2],
        try_example: &mut impl FnMut(PathBuf, &SweepFolder, Search) -> Trial,
    ) -> (Option<Self>, Option<Untried>) {
        let examples = [old, new].map(|sweep| Some(&sweep.record.group(group)?.examples));
        let [Some(old_examples), Some(new_examples)] = examples else { return (None, None) };
        if old.record.subject.build == new.record.subject.build {
            return (None, None);
        }
        let mut try_all = |examples: &[PathBuf], own: &SweepFolder, other: &SweepFolder| {
            let mut tried = Tried { total: examples.len() as u64, ..Tried::default() };
            for file in examples.iter().map(|name| own.path.join(name)) {
                match try_example(file.clone(), other, Search::Close) {
                    Trial::Untried(why) => tried.untried.push(why),
                    Trial::Passes => tried.missed.push(file),
                    Trial::Fails => {}
                }
            }
            tried
        };
        let of_new = try_all(new_examples, new, old);
        if of_new.missed.is_empty() && of_new.untried.is_empty() {
            return (None, None);
        }
        let of_old = try_all(old_examples, old, new);
        let (only_on_new, only_on_old) = (of_new.misses(), of_old.misses());
        if only_on_new.exceeds(only_on_old, STANDARD_ERRORS) {
            let found =
                of_new.missed.into_iter().next().map(|example| Self { only_on_new, only_on_old, example });
            return (found, None);
        }
        // At worst, every untried example of the new sweep would have missed, and none of the old one's.
        let worst = Share { count: only_on_new.count + of_new.untried.len() as u64, total: of_new.total };
        let may_hide_bug = worst.exceeds(Share { total: of_old.total, ..only_on_old }, STANDARD_ERRORS);
        let reasons = [of_new.untried, of_old.untried].concat();
        let examples = Share { count: reasons.len() as u64, total: of_new.total + of_old.total };
        (None, reasons.into_iter().next().map(|reason| Untried { examples, reason, may_hide_bug }))
    }
}
