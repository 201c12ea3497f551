//! How far away each peer is, apart from the queues that this process causes.
//!
//! A round trip that is measured while a link is full includes its queue. Allowing for that would lengthen the queue, again
//! and again. So while any socket of this process is sending all that it may, a measurement can only shorten a distance.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// A queue has drained this long after a socket was last full.
const DRAIN_TIME: Duration = Duration::from_secs(2);
/// A longer round trip is taken to be queueing, whoever causes it.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);

static DISTANCES: Mutex<Distances> = Mutex::new(Distances { full_at: None, round_trips: BTreeMap::new() });

#[derive(Default)]
struct Distances {
    full_at: Option<Instant>,
    round_trips: BTreeMap<IpAddr, Duration>,
}

impl Distances {
    fn take_in(&mut self, peer: IpAddr, measured: Duration, now: Instant) -> Duration {
        let is_quiet = self.full_at.is_none_or(|at| now - at > DRAIN_TIME);
        let known = self.round_trips.entry(peer).or_insert(ROUND_TRIP_MAX);
        *known = measured.min(if is_quiet { ROUND_TRIP_MAX } else { *known });
        *known
    }
}

/// Notes that a socket has as much in flight as it may.
pub fn note_full() {
    DISTANCES.lock().unwrap().full_at = Some(Instant::now());
}

/// Notes how long one round trip of a handshake with `peer` took.
pub fn note_round_trip(peer: IpAddr, measured: Duration) {
    DISTANCES.lock().unwrap().take_in(peer, measured, Instant::now());
}

pub fn round_trip(peer: IpAddr) -> Duration {
    DISTANCES.lock().unwrap().round_trips.get(&peer).copied().unwrap_or_default()
}

#[test]
fn a_distance_grows_only_while_this_process_fills_no_link() {
    let (mut distances, peer, start) = (Distances::default(), IpAddr::from([127, 0, 0, 1]), Instant::now());
    distances.full_at = Some(start);
    let known = [(350, 0), (900, 1), (300, 1), (700, 3)].map(|(milliseconds, second)| {
        distances
            .take_in(peer, Duration::from_millis(milliseconds), start + Duration::from_secs(second))
            .as_millis()
    });
    assert_eq!(known, [350, 350, 300, 700]);
}
