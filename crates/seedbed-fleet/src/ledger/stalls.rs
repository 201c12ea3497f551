//! Warnings that name the cause of an election before it happens.
//!
//! A leader may be replaced once its followers have not heard it for 900 ms. Its own disk, its own processor, or the
//! network and the others may be to blame, and each has a warning.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

/// A third of the silence after which a leader may be replaced.
const STALL: Duration = Duration::from_millis(300);
/// A write that never returns must be reported too.
const HANG: Duration = Duration::from_secs(5);
const PULSE: Duration = Duration::from_millis(50);

/// Does a synced write of the log, during which Raft sends and answers nothing, and warns if it is slow.
/// `hangs` is set while it seems that the write will never return.
pub async fn watch_disk<T>(hangs: &AtomicBool, what: &str, write: impl Future<Output = T>) -> T {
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
