//! Who may ask for what. A role is the one DNS name in a certificate; a service is a TLS application
//! protocol, so both are settled by the handshake and cost no extra round trip.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A coordinator's position in the cluster's list, counted from 1.
pub type CoordinatorId = u64;

/// What a certificate's holder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Votes, stores the ledger and hands out work.
    Coordinator(CoordinatorId),
    /// Executes runs and reports their verdicts.
    Worker,
    /// Submits and reads sweeps.
    Submitter,
}

impl Role {
    /// The name in this role's certificate. `.invalid` is reserved, so it is never a real host's.
    pub(crate) fn certificate_name(self) -> String {
        format!("{self}.seedbed.invalid")
    }

    pub(crate) fn from_certificate_name(name: &str) -> Option<Role> {
        match name.strip_suffix(".seedbed.invalid")? {
            "worker" => Some(Role::Worker),
            "submitter" => Some(Role::Submitter),
            other => other.strip_prefix("coordinator-")?.parse().ok().map(Role::Coordinator),
        }
    }

    /// Whether a caller in this role may use `service`.
    pub fn may_use(self, service: Service) -> bool {
        matches!(
            (self, service),
            (Role::Coordinator(_), Service::Peer | Service::Status | Service::Forwarded | Service::Backup)
                | (Role::Worker, Service::Work | Service::Builds | Service::Forward)
                | (Role::Submitter, Service::Sweeps | Service::Status | Service::Backup | Service::Forward)
        )
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Role::Coordinator(id) => write!(f, "coordinator-{id}"),
            Role::Worker => f.write_str("worker"),
            Role::Submitter => f.write_str("submitter"),
        }
    }
}

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// Replication between coordinators.
    Peer,
    /// Leases and reports, between a worker and the leader.
    Work,
    /// A worker downloading a build, from any coordinator or from another worker.
    Builds,
    /// Submitting and reading sweeps, at the leader.
    Sweeps,
    /// One coordinator's view of the cluster, leader or not.
    Status,
    /// A worker or client asking a follower to carry its session to the leader.
    Forward,
    /// A follower carrying such a session. Its first message is the [`Caller`](super::Caller).
    Forwarded,
    /// Copying the whole ledger, from the leader. A follower carries this there too.
    Backup,
}

impl Service {
    /// Every service.
    pub const ALL: [Service; 8] = [
        Service::Peer,
        Service::Work,
        Service::Builds,
        Service::Sweeps,
        Service::Status,
        Service::Forward,
        Service::Forwarded,
        Service::Backup,
    ];

    /// The application protocol's name. Its number changes when an older process could not follow the messages.
    pub(crate) fn protocol(self) -> &'static [u8] {
        match self {
            Service::Peer => b"seedbed-peer/8",
            Service::Work => b"seedbed-work/8",
            Service::Builds => b"seedbed-builds/2",
            Service::Sweeps => b"seedbed-sweeps/8",
            // The client labels a backup with its own data format, so this is that format's number.
            Service::Backup => b"seedbed-backup/7",
            Service::Status => b"seedbed-status/2",
            // These carry `Work` and `Sweeps`, so their numbers change with either.
            Service::Forward => b"seedbed-forward/8",
            Service::Forwarded => b"seedbed-forwarded/8",
        }
    }
}
