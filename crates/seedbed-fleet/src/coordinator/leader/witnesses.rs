//! Keeps in the ledger which machines each sweep has had, and which the next leader should wait for. Those decide whether
//! an audit counts, so a failover must not forget them.

use std::time::Instant;

use super::machines::Machines;
use super::pending::Write;
use super::state::Leader;
use crate::ledger::{Command, SweepId, Witnesses};

impl Leader {
    /// Notes the connected workers for a sweep that has been opened, besides those that are `stored`.
    pub(super) fn witness_opening(&mut self, sweep: SweepId, stored: &Witnesses) {
        let seen = &mut self.machines.entry(sweep).or_default().seen;
        stored.names().iter().for_each(|name| _ = seen.add(name));
        let mut news = Vec::new();
        for name in self.sessions.names() {
            if seen.are_enough() {
                break;
            }
            news.extend(seen.add(name).then(|| Command::Witness(sweep, name.into())));
        }
        news.into_iter().for_each(|command| self.commit(command, Write::Note));
    }

    /// Notes a worker that has joined, for every open sweep.
    pub(super) fn witness_joining(&mut self, name: &str) {
        let is_news = |(&sweep, machines): (_, &mut Machines)| machines.seen.add(name).then_some(sweep);
        for sweep in Vec::from_iter(self.machines.iter_mut().filter_map(is_news)) {
            self.commit(Command::Witness(sweep, name.into()), Write::Note);
        }
    }

    /// One write is under way at a time, since they may be committed in any order.
    pub(super) fn record_expected(&mut self, now: Instant) {
        if let Some((stored, expected)) = self.stored_expected.zip(self.dispatcher.expected(now))
            && stored != expected
        {
            self.stored_expected = None;
            self.commit(Command::Expect(expected), Write::Expected(expected));
        }
    }
}
