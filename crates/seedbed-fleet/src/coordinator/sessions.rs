//! The workers that are connected to the leader, and the messages that wait to be sent to each.

use std::collections::HashMap;
use std::sync::Arc;

use tokio::sync::mpsc;

use super::submission::Submission;
use crate::dispatch::{WorkerKey, WorkerLocation, WorkerOrders};
use crate::ledger::SweepId;
use crate::protocol::work::{Job, ToWorker};

/// A worker's name, in the forms that people and the dispatcher use.
#[derive(Clone)]
pub(super) struct WorkerName {
    pub(super) name: Arc<str>,
    pub(super) location: WorkerLocation,
}

/// A message waiting to be sent. The session completes each lease later, without holding the leader's lock.
pub(super) enum Outgoing {
    Leases(Vec<(Job, u64, Arc<Submission>)>),
    Message(ToWorker),
}

/// The outbox of each connected worker.
#[derive(Default)]
pub(super) struct Sessions(pub(super) HashMap<WorkerKey, mpsc::UnboundedSender<Outgoing>>);

impl Sessions {
    pub(super) fn order(
        &self,
        worker: WorkerKey,
        order: WorkerOrders,
        sweeps: &HashMap<SweepId, Arc<Submission>>,
    ) {
        if !order.cancel.is_empty() {
            self.send(worker, ToWorker::Cancel(order.cancel));
        }
        if !order.lease.is_empty() {
            let leases =
                order.lease.into_iter().map(|(job, memory)| (job, memory, sweeps[&job.sweep].clone()));
            self.queue(worker, Outgoing::Leases(leases.collect()));
        }
    }

    pub(super) fn send(&self, worker: WorkerKey, message: ToWorker) {
        self.queue(worker, Outgoing::Message(message));
    }

    fn queue(&self, worker: WorkerKey, outgoing: Outgoing) {
        if let Some(outbox) = self.0.get(&worker) {
            let _the_session_may_be_ending = outbox.send(outgoing);
        }
    }
}
