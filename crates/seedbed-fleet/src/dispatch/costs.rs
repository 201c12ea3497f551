//! What a run is likely to cost, learnt from runs like it.
//!
//! Runs fall into classes. A *family* shares a scenario, a strategy and every parameter that is not a
//! number; a class is the part of a family whose numbers (`nodes`, `duration`) multiply to about the same
//! size. A class that has been seen costs its recent mean. One that has not borrows from the nearest class
//! in its family, in proportion to size, and a family never seen has no estimate.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use seedbed_format::{Run, Verdict};

/// Neighbouring classes differ in size by a factor of 2^(1/4), or 19%.
const CLASSES_PER_DOUBLING: f64 = 4.0;
/// The mean follows about this many of the latest runs, so that it tracks a changed build.
const RUNS_REMEMBERED: u32 = 32;
/// What forking and reporting add to an attempt's processor time.
const OVERHEAD: Duration = Duration::from_millis(1);
/// Keeps absurd parameters from overflowing sums of estimates.
const TIME_MAX: Duration = Duration::from_secs(24 * 3600);

/// Runs that are expected to cost about the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Class {
    pub(super) family: u64,
    pub(super) size: i16,
}

impl Class {
    pub(super) fn of(run: &Run) -> Class {
        let mut family = DefaultHasher::new();
        (&run.scenario, run.strategy).hash(&mut family);
        let mut size = 1.0;
        for (name, value) in &run.parameters {
            name.hash(&mut family);
            match magnitude(value) {
                Some(magnitude) => size *= magnitude,
                None => value.hash(&mut family),
            }
        }
        Class { family: family.finish(), size: (size.log2() * CLASSES_PER_DOUBLING) as i16 }
    }
}

fn magnitude(value: &str) -> Option<f64> {
    let number = value.parse::<u64>().ok().map(|number| number as f64);
    number
        .or_else(|| Some(seedbed_format::parse_duration(value).ok()?.as_secs_f64()))
        .filter(|&number| number > 0.0)
}

/// What a run takes from a worker.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Cost {
    /// How long it occupies a slot, if there is any evidence.
    pub(super) time: Option<Duration>,
    /// Bytes.
    pub(super) memory: u64,
}

impl Cost {
    pub(super) const UNKNOWN: Cost = Cost { time: None, memory: 256 << 20 };
}

#[derive(Default)]
struct ClassHistory {
    runs: u32,
    mean_seconds: f64,
    memory: u64,
}

/// Everything learnt so far, from all sweeps.
#[derive(Default)]
pub(super) struct Costs(BTreeMap<Class, ClassHistory>);

impl Costs {
    pub(super) fn learn(&mut self, class: Class, verdict: &Verdict) {
        let history = self.0.entry(class).or_default();
        let seconds = verdict.cpu.as_secs_f64() + verdict.shrink_cpu.as_secs_f64() + OVERHEAD.as_secs_f64();
        history.runs = RUNS_REMEMBERED.min(history.runs + 1);
        history.mean_seconds += (seconds - history.mean_seconds) / f64::from(history.runs);
        // Memory must cover the worst case, so it is a peak that slowly fades.
        history.memory = verdict.memory.max(history.memory - history.memory / u64::from(RUNS_REMEMBERED));
    }

    pub(super) fn estimate(&self, class: Class) -> Cost {
        let neighbours = [self.0.range(..=class).next_back(), self.0.range(class..).next()];
        let relatives = neighbours.into_iter().flatten().filter(|(other, _)| other.family == class.family);
        let Some((nearest, history)) = relatives.min_by_key(|(other, _)| other.size.abs_diff(class.size))
        else {
            return Cost::UNKNOWN;
        };
        let scale = ((f64::from(class.size) - f64::from(nearest.size)) / CLASSES_PER_DOUBLING).exp2();
        let seconds = (history.mean_seconds * scale).clamp(OVERHEAD.as_secs_f64(), TIME_MAX.as_secs_f64());
        // A guess at memory errs on the high side, but not so far as to leave slots idle for a guess.
        let memory = (history.memory as f64 * scale.clamp(1.0, 4.0)) as u64;
        Cost { time: Some(Duration::from_secs_f64(seconds)), memory }
    }
}
