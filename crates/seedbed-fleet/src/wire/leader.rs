//! Following the leader through failovers.
//!
//! A [`LeaderLink`] keeps a connection to every coordinator. Each tells its [`LeaderStatus`], and the one that
//! wins an election says so on the connections that it already has. A failover therefore needs no
//! handshake and no guess at how long a busy leader may stay silent: the link moves when, and only when,
//! someone leads in a later term. A leader that steps down closes its connections.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Connection, CoordinatorId, Endpoint, Service, WireError};

/// How long a coordinator may send nothing before its connection is made afresh.
pub const SILENCE_MAX: Duration = Duration::from_secs(8);

const BEAT_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_MS_FIRST: u64 = 40;
const RETRY_MS_MAX: u64 = 1000;
/// Messages read ahead of the caller. Beyond this the leader is held back by TCP.
const READ_AHEAD: usize = 16;

/// What a coordinator says to workers and clients until it leads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaderStatus {
    /// It leads, and from here on the connection carries the service's own messages.
    Leading {
        /// The election that it won.
        term: u64,
    },
    /// It does not lead, for this reason.
    Waiting(String),
}

/// What happened on a [`LeaderLink`].
#[derive(Debug)]
pub enum LeaderEvent<In> {
    /// A session with this leader began. It knows nothing of earlier sessions, and what was sent in them
    /// may or may not have arrived.
    Connected(CoordinatorId),
    /// A message in the current session.
    Message(In),
    /// The session ended and there is no other yet.
    Lost,
}

enum Notice<In, Out> {
    Leading { term: u64, outbox: mpsc::UnboundedSender<Out> },
    Message(In),
    Waiting(String),
}

/// A session with whichever coordinator leads, receiving `In` and sending `Out`. It retries for ever.
pub struct LeaderLink<In, Out> {
    notices: mpsc::Receiver<(CoordinatorId, Notice<In, Out>)>,
    session: Option<(CoordinatorId, mpsc::UnboundedSender<Out>)>,
    term: u64,
    obstacles: BTreeMap<CoordinatorId, String>,
    endpoint: Endpoint,
    _watchers: JoinSet<()>,
}

impl<In: DeserializeOwned + Send + 'static, Out: Serialize + Send + Sync + 'static> LeaderLink<In, Out> {
    /// Starts connecting. Must be called inside a tokio runtime.
    pub fn new(endpoint: &Endpoint, service: Service) -> Self {
        let (notify, notices) = mpsc::channel(READ_AHEAD);
        let mut watchers = JoinSet::new();
        for id in endpoint.coordinators() {
            watchers.spawn(Watcher { endpoint: endpoint.clone(), service, id, notify: notify.clone() }.run());
        }
        let obstacles = endpoint.coordinators().map(|id| (id, "no answer yet".to_owned())).collect();
        LeaderLink {
            notices,
            session: None,
            term: 0,
            obstacles,
            endpoint: endpoint.clone(),
            _watchers: watchers,
        }
    }

    /// The next event. Dropping the future loses nothing.
    pub async fn next(&mut self) -> LeaderEvent<In> {
        loop {
            let (id, notice) = self.notices.recv().await.expect("the watchers live as long as the link");
            let current = self.session.as_ref().is_some_and(|(leader, _)| *leader == id);
            match notice {
                // Without a session any term is accepted, because a cluster restored from backups starts at an old
                // one.
                Notice::Leading { term, outbox } if term > self.term || self.session.is_none() => {
                    self.term = term;
                    self.session = Some((id, outbox));
                    self.obstacles.insert(id, "leads, but has not answered".to_owned());
                    return LeaderEvent::Connected(id);
                }
                Notice::Message(message) if current => return LeaderEvent::Message(message),
                Notice::Waiting(obstacle) => {
                    self.obstacles.insert(id, obstacle);
                    if current {
                        self.session = None;
                        return LeaderEvent::Lost;
                    }
                }
                // A deposed leader that has not heard yet. Dropping its outbox hangs up on it.
                Notice::Leading { .. } | Notice::Message(_) => {}
            }
        }
    }

    /// Queues a message in the current session. Without one the message is dropped.
    pub fn send(&self, message: Out) {
        if let Some((_, outbox)) = &self.session {
            // A closed outbox is reported by `next`, as `Lost`.
            let _ = outbox.send(message);
        }
    }

    /// Whether there is a session.
    pub fn is_connected(&self) -> bool {
        self.session.is_some()
    }

    /// The last thing heard of each coordinator, a line each, to explain a wait.
    pub fn obstacles(&self) -> String {
        let line = |(&id, obstacle): (&CoordinatorId, &String)| {
            format!("  coordinator {id} at {}: {obstacle}", self.endpoint.address_of(id).unwrap_or_default())
        };
        self.obstacles.iter().map(line).collect::<Vec<_>>().join("\n")
    }
}

/// Keeps the connection to one coordinator.
struct Watcher<In, Out> {
    endpoint: Endpoint,
    service: Service,
    id: CoordinatorId,
    notify: mpsc::Sender<(CoordinatorId, Notice<In, Out>)>,
}

impl<In: DeserializeOwned, Out: Serialize> Watcher<In, Out> {
    async fn run(self) {
        let mut retry_ms = RETRY_MS_FIRST;
        loop {
            let ended = match self.endpoint.connect(self.id, self.service).await {
                Ok(connection) => self.attend(connection, &mut retry_ms).await,
                Err(error) => Err(error),
            };
            let obstacle =
                ended.map_or_else(|error| error.to_string(), |()| "led an earlier term".to_owned());
            self.tell(Notice::Waiting(obstacle)).await;
            sleep(Duration::from_millis(fastrand::u64(retry_ms / 2..=retry_ms))).await;
            retry_ms = RETRY_MS_MAX.min(retry_ms * 2);
        }
    }

    async fn attend(&self, connection: Connection, retry_ms: &mut u64) -> Result<(), WireError> {
        let Connection { mut sender, mut receiver } = connection;
        receiver.limit_silence(SILENCE_MAX);
        let term = loop {
            match receiver.recv().await? {
                LeaderStatus::Leading { term } => break term,
                LeaderStatus::Waiting(reason) => self.tell(Notice::Waiting(reason)).await,
            }
            *retry_ms = RETRY_MS_FIRST;
        };
        let (outbox, mut queued) = mpsc::unbounded_channel();
        self.tell(Notice::Leading { term, outbox }).await;
        let read = async {
            loop {
                let message = receiver.recv().await?;
                self.tell(Notice::Message(message)).await;
                *retry_ms = RETRY_MS_FIRST;
            }
        };
        tokio::select! {
            ended = sender.forward(&mut queued, BEAT_INTERVAL) => ended,
            ended = read => ended,
        }
    }

    async fn tell(&self, notice: Notice<In, Out>) {
        // The link is gone only while this task is being aborted.
        let _ = self.notify.send((self.id, notice)).await;
    }
}
