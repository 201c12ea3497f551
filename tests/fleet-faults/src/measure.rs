//! Figures about a history: how much evidence it holds, and how long clients went without news.
//!
//! Gaps are measured at the clients, so they include a client's own time to find the new leader. They are reported
//! and never judged, since they depend on the machine.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::history::{Exchange, History, Outcome, Time, seconds};

/// Begins the note that marks the loss of a leader. The rest of the note says how it is lost.
pub const FAILOVER: &str = "failover: ";
/// A gap that a lost leader causes begins at once, or after the verdicts that were on their way.
const FAILOVER_ONSET: Time = 1_000_000;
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
    failover_gaps_s: BTreeMap<String, Vec<f64>>,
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
    for (time, note) in &history.notes {
        let caused = |&&(length, from): &&(Time, Time)| from + length > *time && from < time + FAILOVER_ONSET;
        if let Some(how) = note.strip_prefix(FAILOVER)
            && let Some(&(length, _)) = gaps.iter().rev().find(caused)
        {
            figures.failover_gaps_s.entry(how.into()).or_default().push(seconds(length));
        }
    }
    for operation in &history.operations {
        match &operation.exchange {
            Exchange::Submit { sweep, .. } => figures.submissions_cut_short += usize::from(sweep.is_none()),
            Exchange::List(_) | Exchange::ReplayLater { .. } => {}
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
