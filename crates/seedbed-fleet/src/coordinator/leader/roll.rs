//! Listing the workers, and keeping work from the machines that an operator has evicted.
//!
//! A worker on such a machine keeps a session, so that its alarms and reports still arrive. The dispatcher never learns of
//! it, and no audit waits for it. When a machine's standing changes, its sessions are ended, and its workers join afresh.

use std::time::Instant;

use super::effects::Context;
use super::state::Leader;
use super::workers::Session;
use crate::ledger::StoreError;
use crate::protocol::work::machine_of;
use crate::protocol::workers::{Roll, WorkerState, WorkerStatus};

impl Leader {
    /// Brings the sessions in line with the ledger's list of evicted machines.
    pub(super) fn refresh_evictions(&mut self, context: Context) -> Result<(), StoreError> {
        let evicted = context.ledger.evicted()?;
        if evicted != self.evicted {
            let is_outdated = |it: &Session| it.is_evicted != evicted.contains(machine_of(&it.worker.name));
            let outdated = self.sessions.by_id.iter().filter(|(_, session)| is_outdated(session));
            for (id, was_evicted) in Vec::from_iter(outdated.map(|(&id, it)| (id, it.is_evicted))) {
                let why = if was_evicted { "its machine was readmitted" } else { "its machine was evicted" };
                self.lose(id, why, context.now);
            }
            evicted.iter().for_each(|machine| self.dispatcher.stop_expecting(machine));
            self.evicted = evicted;
        }
        Ok(())
    }

    /// The workers, with their attempts.
    pub fn roll(&self, now: Instant) -> Roll {
        let status = |session: &Session| {
            let mut status = WorkerStatus {
                name: session.worker.name.to_string(),
                state: WorkerState::Evicted,
                slots: session.slots,
                memory: session.memory,
                slowness: 1.0,
                queued: 0,
                running: Vec::new(),
            };
            self.dispatcher.describe(session.worker.location.worker, &mut status, now);
            status
        };
        let mut workers = Vec::from_iter(self.sessions.by_id.values().map(status));
        workers.sort_by(|one, other| one.name.cmp(&other.name));
        Roll { workers, evicted: self.evicted.clone() }
    }
}
