//! The runs that a sweep's limits on time, storage or failures left out.

use crate::text::grouped;
use seedbed_format::Tables;
use std::collections::BTreeSet;

#[derive(Debug, Default)]
pub(crate) struct LeftOut {
    pub not_started: u64,
    /// The limit that ended the sweep while something was pending.
    pub stopped_by: Option<&'static str>,
    pub tables: Tables,
    /// The indices of the tables that have a verdict.
    judged: BTreeSet<usize>,
}

impl LeftOut {
    pub fn add(&mut self, run: u64) {
        self.judged.extend(self.tables.of(run).map(|(index, _)| index));
    }

    /// The tables that have no verdict, counted from 1. It is empty while runs are `pending`.
    pub fn tables(&self, pending: u64) -> Vec<usize> {
        (1..=self.tables.0.len())
            .filter(|number| pending == 0 && !self.judged.contains(&(number - 1)))
            .collect()
    }

    /// The end of the headline.
    pub fn clause(&self, pending: u64) -> String {
        let LeftOut { not_started, stopped_by, .. } = *self;
        let tables = self.tables(pending);
        let clauses = [
            (not_started > 0).then(|| format!(", {} not started", grouped(not_started))),
            tables.first().map(|first| format!("; nothing ran of [[runs]] table {first}")),
            (tables.len() > 1).then(|| format!(" and of {} more", tables.len() - 1)),
            stopped_by.map(|limit| format!("; stopped at its limit on {limit}")),
        ];
        clauses.into_iter().flatten().collect()
    }
}
