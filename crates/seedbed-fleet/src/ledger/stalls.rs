//! Warnings that name the cause of an election before it happens.
//!
//! A leader may be replaced once its followers have not heard it for 900 ms. Its own disk, its own processor, or the
//! network and the others may be to blame, and each has a warning.

use std::convert::Infallible;
use std::io::Write;
use std::path::Path;
use std::pin::pin;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::disk_space::{DiskSpace, on_the_ledgers_disk};

/// A third of the silence after which a leader may be replaced.
pub const STALL: Duration = Duration::from_millis(300);
/// A write that never returns must be reported too.
const HANG: Duration = Duration::from_secs(5);
const PULSE: Duration = Duration::from_millis(50);

/// A call may wait behind a sync at its sender, and behind two at its receiver.
const SYNCS_TO_ALLOW: u32 = 4;

/// A disk counts as slow while two of this many writes were.
const SYNCS_REMEMBERED: usize = 16;

/// How long the last few synced writes of the log took. Raft is silent during each, so if a majority's disks are
/// slow, fixed limits would end each call and depose each leader.
#[derive(Default)]
pub struct DiskPace(Mutex<[Duration; SYNCS_REMEMBERED]>);

impl DiskPace {
    /// How much longer than usual to wait for a peer. One slow write alone adds nothing.
    pub fn slack(&self) -> Duration {
        let mut times = *self.0.lock().unwrap();
        times.sort_unstable();
        let [.., second_longest, _] = times;
        Some(second_longest.min(HANG)).filter(|&sync| sync >= STALL).unwrap_or_default() * SYNCS_TO_ALLOW
    }

    /// Whether the latest write was slow, or the next may well be.
    pub fn is_slow(&self) -> bool {
        !self.slack().is_zero() || self.0.lock().unwrap()[0] >= STALL
    }

    /// Whether at least half of those writes were slow.
    pub fn is_mostly_slow(&self) -> bool {
        self.0.lock().unwrap().iter().filter(|&&took| took >= STALL).count() >= SYNCS_REMEMBERED / 2
    }

    pub fn note(&self, took: Duration) {
        let mut times = self.0.lock().unwrap();
        times.rotate_right(1);
        times[0] = took;
    }
}

/// Counts the writes that seem never to return.
#[derive(Default)]
pub struct Hangs(AtomicUsize);

/// One of them, until this is dropped.
struct Hang<'a>(&'a Hangs);

impl Drop for Hang<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Hangs {
    pub fn any(&self) -> bool {
        self.0.load(Ordering::Relaxed) > 0
    }

    /// Does a single synced `write`, and counts it while it is overdue.
    async fn watch<T>(&self, what: &str, write: impl Future<Output = T>) -> T {
        self.watch_for(HANG, what, write).await
    }

    /// The same for work that may take up to `limit`.
    pub async fn watch_for<T>(&self, limit: Duration, what: &str, write: impl Future<Output = T>) -> T {
        let mut write = pin!(write);
        if let Ok(written) = timeout(limit, &mut write).await {
            return written;
        }
        tracing::warn!("slow disk: {what} has not finished after {} ms", limit.as_millis());
        self.0.fetch_add(1, Ordering::Relaxed);
        let _hang = Hang(self);
        write.await
    }

    /// Runs beside work in `directory` that may be long because it has many syncs, or because one of them hangs. Now
    /// and then it times one write of its own, which tells the two apart.
    pub async fn probe(&self, directory: &Path) -> Infallible {
        loop {
            sleep(HANG).await;
            if self.any() {
                continue;
            }
            let directory = directory.to_owned();
            let write = tokio::task::spawn_blocking(move || {
                DiskSpace::at(&directory);
                let mut file = tempfile::tempfile_in(on_the_ledgers_disk(&directory))?;
                file.write_all(&[0])?;
                file.sync_data()
            });
            // A disk that fails does not hang, and the work will report the error.
            let _ = self.watch("a trial write", write).await;
        }
    }
}

/// Does a synced write of the log, during which Raft sends and answers nothing, and warns if it is slow.
pub async fn watch_disk<T>(hangs: &Hangs, pace: &DiskPace, what: &str, write: impl Future<Output = T>) -> T {
    let start = Instant::now();
    let written = hangs.watch(what, write).await;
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
fn a_disk_that_is_slow_only_by_turns_lengthens_the_waits_too() {
    let pace = DiskPace::default();
    for (count, ms) in [3000, 5, 5].repeat(10).into_iter().enumerate() {
        pace.note(Duration::from_millis(ms));
        assert!(count < 3 || (pace.slack().as_secs() == 12 && pace.is_slow()));
    }
}

#[test]
fn only_a_disk_that_stays_slow_lengthens_the_waits_for_peers() {
    let pace = DiskPace::default();
    let slack_after = |ms| {
        pace.note(Duration::from_millis(ms));
        pace.slack().as_secs()
    };
    assert_eq!([60_000, 5, 200, 200, 2000, 3000, 60_000, 5].map(slack_after), [0, 0, 0, 0, 8, 12, 20, 20]);
    assert_eq!([5; SYNCS_REMEMBERED].map(slack_after).last(), Some(&0));
}
