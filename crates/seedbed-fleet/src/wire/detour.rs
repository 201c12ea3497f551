//! How long a caller stays with a follower that forwards its session.
//!
//! A direct link that loses every large packet makes new connections as well as any. Each move back to it would cut off
//! the reports that are on their way through the follower, and stall at the next large one.

use std::time::Duration;

use tokio::time::Instant;

/// A direct session that stalls sooner than this after a move back has shown that the move was too early.
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);
const STAY_MIN: Duration = Duration::from_secs(10);
const STAY_MAX: Duration = Duration::from_secs(600);

/// The first detour may end at once, and each after a relapse lasts twice as long as the last.
#[derive(Default)]
pub(super) struct Detour {
    stay: Duration,
    began_at: Option<Instant>,
    ended_at: Option<Instant>,
}

impl Detour {
    pub(super) fn begin(&mut self) {
        let is_relapse = self.ended_at.is_some_and(|time| time.elapsed() < RELAPSE_WITHIN);
        self.stay = if is_relapse { (self.stay * 2).clamp(STAY_MIN, STAY_MAX) } else { Duration::ZERO };
        self.began_at = Some(Instant::now());
    }

    pub(super) fn may_end(&self) -> bool {
        self.began_at.is_none_or(|time| time.elapsed() >= self.stay)
    }

    pub(super) fn end(&mut self) {
        self.ended_at = Some(Instant::now());
    }
}

#[tokio::test(start_paused = true)]
async fn a_detour_lasts_longer_each_time_that_the_direct_link_stalls_again() {
    let (mut detour, mut stays) = (Detour::default(), Vec::new());
    for direct_seconds in [2, 2, 2, 2, 2, 2, 2, RELAPSE_WITHIN.as_secs(), 2] {
        let began = Instant::now();
        detour.begin();
        while !detour.may_end() {
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        detour.end();
        stays.push(began.elapsed().as_secs());
        tokio::time::advance(Duration::from_secs(direct_seconds)).await;
    }
    assert_eq!(stays, [0, 10, 20, 40, 80, 160, 320, 600, 0]);
}
