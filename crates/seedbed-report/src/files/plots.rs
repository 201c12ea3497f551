//! The sweep's two plots, kept in constant space: verdicts over wall time, and processor time per run.

use crate::text::{counted, grouped, rounded};
use seedbed_format::Verdict;
use std::collections::BTreeMap;
use std::time::Duration;

/// The plotting area, in the units of the template's `viewBox`.
const WIDTH: f64 = 400.0;
const HEIGHT: f64 = 140.0;
const SAMPLES_MAX: usize = 512;

#[derive(Debug, Default)]
pub(crate) struct Plots {
    verdicts: u64,
    latest: Duration,
    /// The times of evenly spaced verdicts: one in every 2^`thinning`.
    samples: Vec<Duration>,
    thinning: u32,
    /// Runs by the base-2 logarithm of their processor time in milliseconds, rounded up.
    cpu: BTreeMap<u32, u64>,
}

/// A filled shape and the labels of its axes.
pub(super) struct Plot {
    pub title: &'static str,
    /// SVG path data, and a tooltip, for each part.
    pub shapes: Vec<(String, String)>,
    pub y_max: String,
    /// Each label's position and text.
    pub x_labels: Vec<(f64, String)>,
}

impl Plots {
    /// Notes a verdict that came `elapsed` after the start.
    pub fn add(&mut self, elapsed: Duration, verdict: &Verdict) {
        self.verdicts += 1;
        self.latest = elapsed;
        if self.verdicts.is_multiple_of(1 << self.thinning) {
            self.samples.push(elapsed);
        }
        if self.samples.len() == SAMPLES_MAX {
            self.samples = self.samples.iter().copied().skip(1).step_by(2).collect();
            self.thinning += 1;
        }
        let milliseconds = verdict.cpu.as_micros().div_ceil(1000).min(u32::MAX.into());
        *self.cpu.entry(milliseconds.next_power_of_two().ilog2()).or_default() += 1;
    }

    pub(super) fn draw(&self, planned: u64, elapsed: Duration) -> Vec<Plot> {
        self.cpu_histogram().map(|cpu| vec![self.progress(planned, elapsed), cpu]).unwrap_or_default()
    }

    fn progress(&self, planned: u64, elapsed: Duration) -> Plot {
        let samples = self.samples.iter().copied().zip((1..).map(|sample: u64| sample << self.thinning));
        let step = |(time, done): (Duration, u64)| {
            let x = WIDTH * time.div_duration_f64(elapsed.max(Duration::from_nanos(1)));
            format!("H{x:.1}V{:.1}", HEIGHT * (1.0 - done as f64 / planned as f64))
        };
        let steps: String = samples.chain([(self.latest, self.verdicts)]).map(step).collect();
        Plot {
            title: "Verdicts received, by wall time",
            shapes: vec![(
                format!("M0 {HEIGHT}{steps}H{WIDTH}V{HEIGHT}Z"),
                counted(self.verdicts, "verdict"),
            )],
            y_max: grouped(planned),
            x_labels: [0.0, 0.5, 1.0].map(|share| (WIDTH * share, rounded(elapsed.mul_f64(share)))).into(),
        }
    }

    fn cpu_histogram(&self) -> Option<Plot> {
        let (first, last) = (*self.cpu.keys().next()?, *self.cpu.keys().next_back()?);
        let (tallest, bars) = (*self.cpu.values().max()?, last - first + 1);
        let x = |bucket: u32| WIDTH * f64::from(bucket - first) / f64::from(bars);
        let floor = |bucket: u32| rounded(Duration::from_millis((1 << bucket) / 2));
        let bar = |(&bucket, &runs): (&u32, &u64)| {
            // One slow run among a million is what a reader looks for, so no bar is too low to see.
            let top = HEIGHT - (HEIGHT * runs as f64 / tallest as f64).max(1.5);
            let path =
                format!("M{:.1} {HEIGHT}V{top:.1}H{:.1}V{HEIGHT}Z", x(bucket) + 1.0, x(bucket + 1) - 1.0);
            (path, format!("{} to {}: {}", floor(bucket), floor(bucket + 1), counted(runs, "run")))
        };
        let labelled = (first..=last + 1).step_by(bars.div_ceil(6) as usize);
        Some(Plot {
            title: "Runs, by processor time",
            shapes: self.cpu.iter().map(bar).collect(),
            y_max: grouped(tallest),
            x_labels: labelled.map(|bucket| (x(bucket), floor(bucket))).collect(),
        })
    }
}
