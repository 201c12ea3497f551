//! The handshakes that a listener has under way. Anyone can begin one, with no key, so none may keep its place for long while
//! other callers wait.
//!
//! That clears a burst, but a flood fills the system's queue faster, and nobody can see who is in that. So once callers have
//! kept losing their places for a while, the queue is emptied as it fills, and the places are shared among the addresses.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until};

/// When every place is taken, a caller that has not said hello after this long loses its own.
const HELLO_GRACE: Duration = Duration::from_millis(50);
/// And so does one that has, after this long. It is enough for a busy machine to finish all that are under way.
const HANDSHAKE_GRACE: Duration = Duration::from_secs(1);
/// It is a flood once callers have been hung up on for this long, and until none has been for as long.
const FLOOD_TIME: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct Handshakes<T> {
    tasks: JoinSet<Option<T>>,
    /// Oldest first.
    places: VecDeque<Place>,
    places_max: usize,
    warned_at: Option<Instant>,
    /// When the first and the last caller of the latest spell were hung up on.
    crowded: Option<(Instant, Instant)>,
}

struct Place {
    source: IpAddr,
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
        Self { tasks: JoinSet::new(), places: VecDeque::new(), places_max, warned_at: None, crowded: None }
    }

    /// Completes when [`has_place`](Self::has_place) is next worth asking.
    pub(super) fn wait_for_place(&self) -> impl Future<Output = ()> + use<T> {
        sleep_until(self.places.iter().map(Place::safe_until).min().unwrap_or_else(Instant::now))
    }

    pub(super) fn has_place(&self) -> bool {
        // A task that was aborted keeps its socket until it has ended.
        self.tasks.len() < self.places_max
            || (self.tasks.len() == self.places.len() && (self.is_flooded() || self.overdue().is_some()))
    }

    fn is_flooded(&self) -> bool {
        self.spell().is_some_and(|(first, last)| last - first >= FLOOD_TIME)
    }

    fn spell(&self) -> Option<(Instant, Instant)> {
        self.crowded.filter(|(_, last)| last.elapsed() < FLOOD_TIME)
    }

    /// The place that a caller from `source` may take. In a flood, an address never takes one from another that has fewer.
    fn place_for(&self, source: IpAddr) -> Option<usize> {
        if !self.is_flooded() {
            return self.overdue();
        }
        let (mut counts, now) = (BTreeMap::from([(source, 0)]), Instant::now());
        self.places.iter().for_each(|place| *counts.entry(place.source).or_insert(0usize) += 1);
        let most = *counts.values().max()?;
        let is_unfair = most > counts[&source] + 1;
        self.places
            .iter()
            .position(|place| counts[&place.source] == most && (is_unfair || place.safe_until() <= now))
    }

    fn note_crowding(&mut self) {
        let now = Instant::now();
        self.crowded = Some((self.spell().map_or(now, |(first, _)| first), now));
        if self.warned_at.is_none_or(|at| at.elapsed() > WARNING_INTERVAL) {
            self.warned_at = Some(now);
            tracing::warn!(
                "{} callers have not finished their handshakes; hanging up on the slowest",
                self.places_max
            );
        }
    }

    fn overdue(&self) -> Option<usize> {
        let now = Instant::now();
        self.places.iter().position(|place| place.safe_until() <= now)
    }

    /// Starts a handshake, which sets the flag that it is given once its caller has said hello. If it gets no place, it is dropped.
    pub(super) fn begin<F>(&mut self, address: IpAddr, handshake: impl FnOnce(Arc<AtomicBool>) -> F)
    where
        F: Future<Output = Option<T>> + Send + 'static,
    {
        let source = source_of(address);
        if self.places.len() >= self.places_max {
            let taken = self.place_for(source).and_then(|index| self.places.remove(index));
            self.note_crowding();
            let Some(place) = taken else { return };
            place.task.abort();
        }
        let has_said_hello = Arc::<AtomicBool>::default();
        let task = self.tasks.spawn(handshake(has_said_hello.clone()));
        self.places.push_back(Place { source, began: Instant::now(), has_said_hello, task });
    }

    /// Waits for one to end, unless none is under way. Dropping the future loses nothing.
    pub(super) async fn next_ended(&mut self) -> Option<Option<T>> {
        let (id, ended) = self.tasks.join_next_with_id().await?.unwrap_or_else(|error| (error.id(), None));
        self.places.retain(|place| place.task.id() != id);
        Some(ended)
    }
}

/// One machine may have a whole IPv6 network.
fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & (u128::MAX << 64)).into(),
        address => address,
    }
}
