//! Election timeouts that stretch with the disk.
//!
//! An election takes several syncs in a row, on the candidate and on its voters. If they outlast the fixed
//! timeout, every election is interrupted by the next, for ever. So after storing a vote, a coordinator does
//! not campaign for several times as long as that took. On a healthy disk this ends long before the timeout.

use std::sync::Mutex;

use tokio::time::Instant;

/// Up to twice this, at random, so that slow coordinators do not keep splitting the vote.
const SYNCS_TO_WAIT: f64 = 4.0;

#[derive(Default)]
pub struct Patience(Mutex<Wait>);

#[derive(Default)]
enum Wait {
    #[default]
    Over,
    ForTheSync,
    Until(Instant),
}

impl Patience {
    /// Times the storing of a vote.
    pub async fn while_voting<T>(&self, store_vote: impl Future<Output = T>) -> T {
        let start = Instant::now();
        *self.0.lock().unwrap() = Wait::ForTheSync;
        let stored = store_vote.await;
        let wait = start.elapsed().mul_f64(SYNCS_TO_WAIT * (1.0 + fastrand::f64()));
        *self.0.lock().unwrap() = Wait::Until(Instant::now() + wait);
        stored
    }

    pub fn may_campaign(&self) -> bool {
        match *self.0.lock().unwrap() {
            Wait::Over => true,
            Wait::ForTheSync => false,
            Wait::Until(end) => Instant::now() >= end,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{advance, sleep};

    use super::Patience;

    #[tokio::test(start_paused = true)]
    async fn a_slow_vote_puts_off_the_next_campaign() {
        let (patience, sync) = (Patience::default(), Duration::from_millis(500));
        assert!(patience.may_campaign());

        patience
            .while_voting(async {
                sleep(sync).await;
                assert!(!patience.may_campaign())
            })
            .await;

        advance(3 * sync).await;
        assert!(!patience.may_campaign());
        advance(6 * sync).await;
        assert!(patience.may_campaign());
    }
}
