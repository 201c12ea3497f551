//! The handshakes that a listener has under way. Anyone can begin one, with no key, so none may keep its place for long while
//! other callers wait.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until};

/// When every place is taken, a caller that has not said hello after this long loses its own.
const HELLO_GRACE: Duration = Duration::from_millis(50);
/// And so does one that has, after this long. It is enough for a busy machine to finish all that are under way.
const HANDSHAKE_GRACE: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct Handshakes<T> {
    tasks: JoinSet<Option<T>>,
    /// Oldest first.
    places: VecDeque<Place>,
    places_max: usize,
    warned_at: Option<Instant>,
}

struct Place {
    began: Instant,
    has_said_hello: Arc<AtomicBool>,
    task: AbortHandle,
}

impl Place {
    fn safe_until(&self) -> Instant {
        self.began + if self.has_said_hello.load(Ordering::Relaxed) { HANDSHAKE_GRACE } else { HELLO_GRACE }
    }
}

impl<T: Send + 'static> Handshakes<T> {
    pub(super) fn new(places_max: usize) -> Self {
        Self { tasks: JoinSet::new(), places: VecDeque::new(), places_max, warned_at: None }
    }

    /// Completes when [`has_place`](Self::has_place) is next worth asking.
    pub(super) fn wait_for_place(&self) -> impl Future<Output = ()> + use<T> {
        sleep_until(self.places.iter().map(Place::safe_until).min().unwrap_or_else(Instant::now))
    }

    pub(super) fn has_place(&self) -> bool {
        // A task that was aborted keeps its socket until it has ended.
        self.tasks.len() < self.places_max
            || (self.tasks.len() == self.places.len() && self.overdue().is_some())
    }

    fn overdue(&self) -> Option<usize> {
        let now = Instant::now();
        self.places.iter().position(|place| place.safe_until() <= now)
    }

    /// Starts a handshake, which sets the flag that it is given once its caller has said hello.
    pub(super) fn begin<F>(&mut self, handshake: impl FnOnce(Arc<AtomicBool>) -> F)
    where
        F: Future<Output = Option<T>> + Send + 'static,
    {
        while self.places.len() >= self.places_max
            && let Some(place) = self.overdue().and_then(|index| self.places.remove(index))
        {
            place.task.abort();
            if self.warned_at.is_none_or(|at| at.elapsed() > WARNING_INTERVAL) {
                self.warned_at = Some(Instant::now());
                tracing::warn!(
                    "{} callers have not finished their handshakes; hanging up on the slowest",
                    self.places_max
                );
            }
        }
        let has_said_hello = Arc::<AtomicBool>::default();
        let task = self.tasks.spawn(handshake(has_said_hello.clone()));
        self.places.push_back(Place { began: Instant::now(), has_said_hello, task });
    }

    /// Waits for one to end, unless none is under way. Dropping the future loses nothing.
    pub(super) async fn next_ended(&mut self) -> Option<Option<T>> {
        let (id, ended) = self.tasks.join_next_with_id().await?.unwrap_or_else(|error| (error.id(), None));
        self.places.retain(|place| place.task.id() != id);
        Some(ended)
    }
}
