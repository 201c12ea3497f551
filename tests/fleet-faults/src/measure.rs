//! Figures about a history: how much evidence it holds, and how long clients went without news.
//!
//! Gaps are measured at the clients, so they include a client's own time to find the new leader. They are reported
//! and never judged, since they depend on the machine.

use std::collections::BTreeSet;

use serde::Serialize;

use crate::history::{Exchange, History, Outcome, seconds};

/// How many of the longest gaps to report.
const GAPS: usize = 5;

/// What a history holds.
#[derive(Debug, Default, Serialize)]
pub struct Figures {
    sweeps: usize,
    verdicts: usize,
    failures: usize,
    submissions_cut_short: usize,
    reads_whole: usize,
    waits_killed: usize,
    coordinators_read_through: BTreeSet<usize>,
    traces_fetched: usize,
    replays: usize,
    local_runs: usize,
    longest_gaps: Vec<Gap>,
}

/// A stretch in which no client saw a new verdict.
#[derive(Debug, Serialize)]
struct Gap {
    from_s: f64,
    length_s: f64,
}

/// Counts what a history holds.
pub fn figures(history: &History) -> Figures {
    let first = history.first_sightings();
    let mut times: Vec<_> = first.values().map(|&(time, _)| time).collect();
    times.sort_unstable();
    let mut gaps: Vec<_> = times.windows(2).map(|pair| (pair[1] - pair[0], pair[0])).collect();
    gaps.sort_unstable();
    let gap = |&(length, from)| Gap { from_s: seconds(from), length_s: seconds(length) };
    let mut figures = Figures {
        sweeps: first.keys().map(|&(sweep, _)| sweep).collect::<BTreeSet<_>>().len(),
        verdicts: first.len(),
        failures: first.values().filter(|(_, verdict)| verdict.answer.outcome == Outcome::Fail).count(),
        longest_gaps: gaps.iter().rev().take(GAPS).map(gap).collect(),
        ..Figures::default()
    };
    for operation in &history.operations {
        match &operation.exchange {
            Exchange::Submit { sweep, .. } => figures.submissions_cut_short += usize::from(sweep.is_none()),
            Exchange::List(_) => {}
            Exchange::Read(read) if read.summary.is_some() => {
                figures.reads_whole += 1;
                figures.coordinators_read_through.extend(read.through);
            }
            Exchange::Read(read) => {
                figures.waits_killed += usize::from(read.waits && operation.exit.is_none())
            }
            Exchange::Fetch { files, .. } => {
                figures.traces_fetched += files.iter().filter(|(_, checksum)| checksum.is_some()).count();
            }
            Exchange::Replay { .. } => figures.replays += 1,
            Exchange::Local { .. } => figures.local_runs += 1,
        }
    }
    figures
}
