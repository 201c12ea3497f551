//! One connection of a [`LeaderLink`](super::LeaderLink): to a coordinator, or through one to the leader.

use std::fmt;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::endpoint::Endpoint;
use super::frame::{Connection, Silence, WireError};
use super::revocation::Revocation;
use super::role::{CoordinatorId, Service};

/// How long a coordinator may send nothing before its connection is made afresh.
pub const SILENCE_MAX: Duration = Duration::from_secs(8);

const RETRY_MS_FIRST: u64 = 40;
const RETRY_MS_MAX: u64 = 1000;

/// What a coordinator says to workers and clients until it leads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaderStatus {
    /// It leads, and from here on the connection carries the service's own messages.
    Leading {
        /// The election that it won.
        term: u64,
    },
    /// It neither leads nor follows, for this reason.
    Waiting(String),
    /// It follows a leader, and will forward a session to it.
    Following {
        /// The leader.
        leader: CoordinatorId,
        /// The addresses by which it reaches each coordinator, from which a caller learns that one has moved.
        addresses: Vec<String>,
        /// Whether slow disks would make it late in noticing that the leader has gone.
        #[serde(default)]
        has_slow_disks: bool,
    },
    /// It is about to say that it leads, and reaches each coordinator by these addresses.
    Addresses(Vec<String>),
    /// It waits for an election, which slow disks may draw out.
    ElectingSlowly,
    /// These keys of coordinators are revoked.
    Revoked(Vec<Revocation>),
}

/// A way to the leader. A link has at most one connection on each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Route {
    /// To this coordinator, in case it leads.
    Direct(CoordinatorId),
    /// Through this follower.
    Forwarded(CoordinatorId),
}

impl Route {
    pub(super) fn coordinator(self) -> CoordinatorId {
        let (Route::Direct(id) | Route::Forwarded(id)) = self;
        id
    }
}

/// A connection on which a leader has answered. Dropping it hangs up.
pub(super) struct Session<Out> {
    pub(super) term: u64,
    pub(super) outbox: mpsc::UnboundedSender<Out>,
    pub(super) silence: Silence,
}

/// Why a coordinator is not serving a link.
pub(super) enum Obstacle {
    Follows { leader: CoordinatorId, has_slow_disks: bool },
    ElectingSlowly,
    Failed(WireError),
    Other(String),
}

impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Obstacle::Follows { leader, .. } => write!(f, "following coordinator {leader}"),
            Obstacle::ElectingSlowly => f.write_str("waiting for an election, with slow disks"),
            Obstacle::Failed(error) => error.fmt(f),
            Obstacle::Other(reason) => f.write_str(reason),
        }
    }
}

/// What happened on a route.
pub(super) enum Notice<In, Out> {
    Waiting(Obstacle),
    Leading(Session<Out>),
    Message(In),
    Ended(Obstacle),
}

/// Makes the connection on one route, and tells the link what happens on it.
pub(super) struct RouteWatcher<In, Out> {
    endpoint: Endpoint,
    service: Service,
    route: Route,
    notify: mpsc::Sender<(Route, Notice<In, Out>)>,
    retry_ms: u64,
}

impl<In: DeserializeOwned, Out: Serialize> RouteWatcher<In, Out> {
    pub(super) fn new(
        endpoint: Endpoint,
        service: Service,
        route: Route,
        notify: mpsc::Sender<(Route, Notice<In, Out>)>,
    ) -> Self {
        RouteWatcher { endpoint, service, route, notify, retry_ms: RETRY_MS_FIRST }
    }

    pub(super) async fn connect_for_ever(mut self) {
        loop {
            self.connect_once().await;
            sleep(Duration::from_millis(fastrand::u64(self.retry_ms / 2..=self.retry_ms))).await;
            self.retry_ms = RETRY_MS_MAX.min(self.retry_ms * 2);
        }
    }

    pub(super) async fn connect_once(&mut self) {
        let obstacle = match self.attend().await {
            Ok(()) => Obstacle::Other("led an earlier term".to_owned()),
            Err(error) => Obstacle::Failed(error),
        };
        self.tell(Notice::Ended(obstacle)).await;
    }

    /// Returns `Ok` if the link has dropped the session.
    async fn attend(&mut self) -> Result<(), WireError> {
        let connection = match self.route {
            Route::Direct(id) => self.endpoint.connect(id, self.service).await?,
            Route::Forwarded(id) => self.endpoint.connect(id, Service::Forward).await?,
        };
        let (endpoint, key) = (self.endpoint.clone(), connection.receiver.peer_key);
        tokio::select! {
            biased;
            revoked = endpoint.while_valid(key) => revoked,
            ended = self.converse(connection) => ended,
        }
    }

    async fn converse(
        &mut self,
        Connection { mut sender, mut receiver }: Connection,
    ) -> Result<(), WireError> {
        receiver.limit_silence(SILENCE_MAX);
        let term = loop {
            let obstacle = match receiver.recv().await? {
                LeaderStatus::Leading { term } => break term,
                LeaderStatus::Waiting(reason) => Obstacle::Other(reason),
                LeaderStatus::ElectingSlowly => Obstacle::ElectingSlowly,
                LeaderStatus::Following { leader, addresses, has_slow_disks } => {
                    self.hear_addresses(addresses);
                    Obstacle::Follows { leader, has_slow_disks }
                }
                LeaderStatus::Revoked(revocations) => {
                    self.endpoint.hear_revocations(revocations);
                    continue;
                }
                LeaderStatus::Addresses(addresses) => {
                    self.hear_addresses(addresses);
                    continue;
                }
            };
            self.tell(Notice::Waiting(obstacle)).await;
            self.retry_ms = RETRY_MS_FIRST;
        };
        let (outbox, mut queued) = mpsc::unbounded_channel();
        self.tell(Notice::Leading(Session { term, outbox, silence: receiver.silence() })).await;
        let read = async {
            loop {
                let message = receiver.recv().await?;
                self.tell(Notice::Message(message)).await;
                self.retry_ms = RETRY_MS_FIRST;
            }
        };
        tokio::select! {
            ended = sender.forward(&mut queued) => ended,
            ended = read => ended,
        }
    }

    fn hear_addresses(&self, addresses: Vec<String>) {
        if let Route::Direct(id) = self.route {
            self.endpoint.hear_addresses(id, addresses);
        }
    }

    async fn tell(&self, notice: Notice<In, Out>) {
        // The link is gone only while this task is being aborted.
        let _ = self.notify.send((self.route, notice)).await;
    }
}
