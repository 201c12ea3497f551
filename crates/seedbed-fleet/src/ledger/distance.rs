//! When Raft's timeouts no longer suit the round trip.
//!
//! Changing them costs an election, and ends the install of a snapshot. Timeouts that are too long cost only a slower
//! failover, so a delay that keeps coming back leaves them long.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::peers::{Peers, RoundTrips};
use super::raft::timing::{ELECTION_MS_MAX, stretched};

const INTERVAL: Duration = Duration::from_secs(2);
/// This many in a row are more than passing congestion.
const FINDINGS: u32 = 3;
/// A delay that stayed away for this long is a new one.
const LULL_MAX: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct DistanceWatch {
    /// How many findings in a row have said that the timeouts are too short, or too long.
    too_short: u32,
    too_long: u32,
    /// When the lull began for which they were last shortened.
    lull_began: Option<Instant>,
    /// How long a lull must last. It is twice the last one that was too short.
    patience: Duration,
}

impl DistanceWatch {
    /// Returns the round trip to the furthest peer that answers, once the timeouts are to change.
    pub async fn until_unsuited(&mut self, peers: &Peers) -> Duration {
        loop {
            sleep(INTERVAL).await;
            let trips = peers.time_the_peers().await;
            if let Some(round_trip) = self.note(peers.round_trip(), trips, Instant::now()) {
                return round_trip;
            }
        }
    }

    /// They are too short if a majority has become distant, and too long if every peer is much nearer.
    fn note(&mut self, set_for: Duration, trips: Option<RoundTrips>, now: Instant) -> Option<Duration> {
        let lease = stretched(ELECTION_MS_MAX, set_for);
        let is_far = trips.is_some_and(|trips| trips.majority >= lease * 5 / 6);
        let is_near = trips.is_some_and(|trips| stretched(ELECTION_MS_MAX, trips.furthest) <= lease * 2 / 3);
        self.too_short = if is_far { self.too_short + 1 } else { 0 };
        self.too_long = if is_near { self.too_long + 1 } else { 0 };
        let lull = INTERVAL * self.too_long;
        if self.too_short >= FINDINGS {
            let wasted = self.lull_began.take().map(|began| now - began).filter(|&lull| lull < LULL_MAX);
            self.patience = 2 * wasted.unwrap_or_default();
        } else if self.too_long >= FINDINGS && lull >= self.patience {
            self.lull_began = now.checked_sub(lull);
        } else {
            return None;
        }
        (self.too_short, self.too_long) = (0, 0);
        trips.map(|trips| trips.furthest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which the timeouts change, while the round trip is 700 ms and 0 by turns, for these spells.
    fn changes(spells: &[u64]) -> Vec<u64> {
        let (mut watch, mut set_for, began) = (DistanceWatch::default(), Duration::ZERO, Instant::now());
        let trips = spells.iter().zip([700, 0].into_iter().cycle());
        let trips = trips.flat_map(|(spell, trip)| vec![Duration::from_millis(trip); *spell as usize / 2]);
        let found = (2..).step_by(2).zip(trips).filter_map(|(second, trip)| {
            let trips = Some(RoundTrips { majority: trip, furthest: trip });
            set_for = watch.note(set_for, trips, began + Duration::from_secs(second))?;
            Some(second)
        });
        found.collect()
    }

    #[test]
    fn a_delay_that_keeps_coming_back_leaves_the_timeouts_long() {
        for spell in [8, 14, 60, 500] {
            assert_eq!(changes(&[spell; 40]), [6, spell + 6, 2 * spell + 6]);
        }
    }

    #[test]
    fn the_timeouts_shrink_once_a_delay_has_gone() {
        assert_eq!(changes(&[4, 100]), [0; 0]);
        assert_eq!(changes(&[14, 14, 14, 100]), [6, 20, 34, 82]);
        assert_eq!(changes(&[10, 1000, 10, 100]), [6, 16, 1016, 1026]);
    }
}
