//! Warnings that name the cause of an election before it happens.
//!
//! A leader may be replaced once its followers have not heard it for 900 ms. Its own disk, its own processor, or the
//! network and the others may be to blame, and each has a warning.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

/// A third of the silence after which a leader may be replaced.
const STALL: Duration = Duration::from_millis(300);
/// A write that never returns must be reported too.
const HANG: Duration = Duration::from_secs(5);
const PULSE: Duration = Duration::from_millis(50);

/// A call may wait behind a sync at its sender, and behind two at its receiver.
const SYNCS_TO_ALLOW: u32 = 4;

/// How long the last two synced writes of the log took. Raft is silent during each, so if a majority's disks are
/// slow, fixed limits would end each call and depose each leader.
#[derive(Default)]
pub struct DiskPace(Mutex<[Duration; 2]>);

impl DiskPace {
    /// How much longer than usual to wait for a peer. One slow write alone adds nothing.
    pub fn slack(&self) -> Duration {
        let [before, last] = *self.0.lock().unwrap();
        Some(before.min(last).min(HANG)).filter(|&sync| sync >= STALL).unwrap_or_default() * SYNCS_TO_ALLOW
    }

    /// Whether the latest write was slow.
    pub fn is_slow(&self) -> bool {
        self.0.lock().unwrap()[1] >= STALL
    }

    fn note(&self, took: Duration) {
        let mut times = self.0.lock().unwrap();
        *times = [times[1], took];
    }
}

/// Does a synced write of the log, during which Raft sends and answers nothing, and warns if it is slow.
/// `hangs` is set while it seems that the write will never return.
pub async fn watch_disk<T>(
    hangs: &AtomicBool,
    pace: &DiskPace,
    what: &str,
    write: impl Future<Output = T>,
) -> T {
    let (start, mut write) = (Instant::now(), pin!(write));
    let written = match timeout(HANG, &mut write).await {
        Ok(written) => written,
        Err(_) => {
            tracing::warn!("slow disk: {what} has not finished after {} ms", HANG.as_millis());
            hangs.store(true, Ordering::Relaxed);
            let written = write.await;
            hangs.store(false, Ordering::Relaxed);
            written
        }
    };
    let took = start.elapsed();
    pace.note(took);
    if took >= STALL {
        tracing::warn!("slow disk: {what} took {} ms", took.as_millis());
    }
    written
}

/// Warns whenever the runtime that polls this could not run for a while.
pub async fn watch_processor() -> Infallible {
    loop {
        let due = Instant::now() + PULSE;
        sleep(PULSE).await;
        let late = due.elapsed();
        if late >= STALL {
            tracing::warn!("stalled process: the ledger's threads did not run for {} ms", late.as_millis());
        }
    }
}

/// Warns once for each spell in which a leader's quorum is slow to answer.
#[derive(Default)]
pub struct QuorumWatch {
    longest: Duration,
}

impl QuorumWatch {
    /// Takes the age of the latest message that a majority has answered, if this coordinator leads.
    pub fn note(&mut self, silence: Option<Duration>) {
        match silence {
            Some(silence) if silence >= STALL => self.longest = self.longest.max(silence),
            _ if self.longest.is_zero() => {}
            _ => {
                let longest = std::mem::take(&mut self.longest).as_millis();
                tracing::warn!("slow quorum: no majority answered this leader for {longest} ms");
            }
        }
    }
}

#[test]
fn only_a_disk_that_stays_slow_lengthens_the_waits_for_peers() {
    let pace = DiskPace::default();
    let slacks = [60_000, 5, 200, 200, 2000, 3000, 60_000, 60_000, 5].map(|ms| {
        pace.note(Duration::from_millis(ms));
        pace.slack().as_secs()
    });
    assert_eq!(slacks, [0, 0, 0, 0, 0, 8, 12, 20, 0]);
}
