//! The runs that a sweep's limits on time, storage or failures left out.

use super::Tally;
use crate::text::grouped;
use seedbed_format::Tables;
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub(crate) struct LeftOut {
    pub not_started: u64,
    /// The limit that ended the sweep while something was pending.
    pub stopped_by: Option<&'static str>,
    tables: Tables,
    /// The indices of the tables that have a verdict.
    judged: BTreeSet<usize>,
}

impl LeftOut {
    pub fn add(&mut self, run: u64) {
        self.judged.extend(self.tables.of(run).map(|(index, _)| index));
    }
}

impl Tally {
    /// Gives it all the tables of a sweep that has a time limit. Each needs a verdict for the sweep to pass.
    #[must_use]
    pub fn with_tables(mut self, tables: Tables) -> Self {
        self.left_out.tables = tables;
        self
    }

    /// Notes that the time was up before this many runs had started. They are not pending.
    pub fn not_started(&mut self, runs: u64) {
        self.left_out.not_started = runs;
    }

    /// Notes that the sweep was ended by its limit on this thing.
    pub fn stopped_by(&mut self, limit: &'static str) {
        self.left_out.stopped_by = Some(limit);
    }

    /// The tables of which nothing ran, counted from 1. It is empty while a run is pending.
    pub fn tables_not_run(&self) -> Vec<usize> {
        let LeftOut { tables, judged, .. } = &self.left_out;
        (1..=tables.0.len()).filter(|number| self.pending() == 0 && !judged.contains(&(number - 1))).collect()
    }

    /// The end of the headline.
    pub(crate) fn left_out_clause(&self) -> String {
        let LeftOut { not_started, stopped_by, .. } = self.left_out;
        let tables = self.tables_not_run();
        let clauses = [
            (not_started > 0).then(|| format!(", {} not started", grouped(not_started))),
            tables.first().map(|first| format!("; nothing ran of [[runs]] table {first}")),
            (tables.len() > 1).then(|| format!(" and of {} more", tables.len() - 1)),
            stopped_by.map(|limit| format!("; stopped at its limit on {limit}")),
        ];
        clauses.into_iter().flatten().collect()
    }
}
