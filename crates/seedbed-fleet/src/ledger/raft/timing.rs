//! Raft's heartbeat and election timeouts, and a backoff that lengthens elections on a slow disk.
//!
//! An election takes several syncs in a row, on the candidate and on its voters. If they outlast the fixed
//! timeout, every election is interrupted by the next, for ever. So after storing a vote, a coordinator does
//! not campaign for several times as long as that took. On a healthy disk this ends long before the timeout.
//! Between elections, `stalls::DiskPace` does the same.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// Followers wait out a lease of the longer election timeout and then a random one, so a failover takes
/// 0.9 to 1.2 s. Shorter ones would depose leaders that are merely busy.
pub const HEARTBEAT_MS: u64 = 100;
pub const ELECTION_MS_MIN: u64 = 300;
pub const ELECTION_MS_MAX: u64 = 600;

/// Those suit round trips of up to this long.
const ROUND_TRIP_USUAL: Duration = Duration::from_millis(200);

/// An election timeout, stretched for coordinators that are this far apart. A leader takes a write only while a majority has
/// answered a message that is younger than the longer timeout, so that must outlast two round trips.
pub fn stretched(milliseconds: u64, round_trip: Duration) -> Duration {
    Duration::from_millis(milliseconds).mul_f64(round_trip.div_duration_f64(ROUND_TRIP_USUAL).max(1.0))
}

/// After a vote, a coordinator waits for between this many syncs and twice as many. The wait is random so that slow
/// coordinators do not keep splitting the vote.
const SYNCS_TO_WAIT: f64 = 4.0;

#[derive(Default)]
pub struct ElectionBackoff {
    state: Mutex<BackoffState>,
    not_before: Option<Instant>,
}

#[derive(Default)]
enum BackoffState {
    #[default]
    Over,
    ForTheSync,
    Until(Instant),
}

impl ElectionBackoff {
    /// One that leaves the next few elections to the others.
    pub fn making_way(round_trip: Duration) -> ElectionBackoff {
        ElectionBackoff {
            not_before: Some(Instant::now() + stretched(8 * ELECTION_MS_MAX, round_trip)),
            ..Self::default()
        }
    }

    /// Times the storing of a vote.
    pub async fn while_voting<T>(&self, store_vote: impl Future<Output = T>) -> T {
        let start = Instant::now();
        *self.state.lock().unwrap() = BackoffState::ForTheSync;
        let stored = store_vote.await;
        let wait = start.elapsed().mul_f64(SYNCS_TO_WAIT * (1.0 + fastrand::f64()));
        *self.state.lock().unwrap() = BackoffState::Until(Instant::now() + wait);
        stored
    }

    /// The other voters may need `slack` longer to store theirs.
    pub fn may_campaign(&self, slack: Duration) -> bool {
        match *self.state.lock().unwrap() {
            _ if self.not_before.is_some_and(|time| Instant::now() < time + slack) => false,
            BackoffState::Over => true,
            BackoffState::ForTheSync => false,
            BackoffState::Until(end) => Instant::now() >= end + slack,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{advance, sleep};

    use super::ElectionBackoff;

    #[tokio::test(start_paused = true)]
    async fn a_slow_vote_puts_off_the_next_campaign() {
        let backoff = ElectionBackoff::default();
        let sync = Duration::from_millis(500);
        assert!(backoff.may_campaign(Duration::ZERO));

        backoff
            .while_voting(async {
                sleep(sync).await;
                assert!(!backoff.may_campaign(Duration::ZERO))
            })
            .await;

        advance(3 * sync).await;
        assert!(!backoff.may_campaign(Duration::ZERO));
        advance(6 * sync).await;
        assert!(backoff.may_campaign(Duration::ZERO) && !backoff.may_campaign(6 * sync));
    }
}
