//! Turning workers and clients away before they take the descriptors that the store and the peers need.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::descriptors::DescriptorBudget;
use crate::wire::{Role, Service};

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct Admission {
    callers: Arc<Semaphore>,
    sessions: Arc<Semaphore>,
    warned_at: Option<Instant>,
}

/// A connection's share of the descriptors, until it is dropped.
pub(super) type Place = [OwnedSemaphorePermit; 2];

impl Admission {
    pub(super) fn new(budget: DescriptorBudget) -> Admission {
        let [callers, sessions] = [budget.callers, budget.sessions].map(|it| Arc::new(Semaphore::new(it)));
        Admission { callers, sessions, warned_at: None }
    }

    /// A place for this connection, if there is room. A caller that gets none tries again by itself.
    pub(super) fn admit(&mut self, role: Role, service: Service) -> Option<Place> {
        let descriptors = match service {
            Service::Peer => 0,
            // These may take a second connection, to the leader.
            Service::Forward | Service::Backup => 2,
            _ => 1,
        };
        let is_session = matches!(
            (role, service),
            (Role::Worker, Service::Work | Service::Forward) | (_, Service::Forwarded)
        );
        let take = |from: &Arc<Semaphore>, count| from.clone().try_acquire_many_owned(count).ok();
        let place =
            take(&self.callers, descriptors).zip(take(&self.sessions, descriptors * u32::from(is_session)));
        if place.is_none() && self.warned_at.is_none_or(|at| at.elapsed() > WARNING_INTERVAL) {
            self.warned_at = Some(Instant::now());
            tracing::warn!(
                "turning a {role} away for want of descriptors; raise the hard limit on open files"
            );
        }
        place.map(Place::from)
    }
}

#[test]
fn workers_leave_room_for_clients_and_nobody_keeps_a_peer_out() {
    let mut admission =
        Admission::new(DescriptorBudget { cached_files: 10, handshakes: 1, callers: 10, sessions: 6 });
    let mut fill = |role, service| Vec::from_iter((0..100).map_while(|_| admission.admit(role, service)));

    let workers = fill(Role::Worker, Service::Work);
    let clients = fill(Role::Submitter, Service::Sweeps);

    assert_eq!([workers.len(), clients.len(), fill(Role::Coordinator(2), Service::Peer).len()], [6, 4, 100]);
    drop(workers);
    assert_eq!(fill(Role::Worker, Service::Forward).len(), 3);
}
