//! A server's log. It goes to stderr through a thread of its own, so that a full disk or a stalled reader costs
//! lines, and never ends or blocks the server.
//!
//! `tracing-appender` has such a writer, but prints when it cannot flush in time, which blocks or panics in just
//! these cases.

use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;

use tracing_subscriber::EnvFilter;

/// Further lines are dropped while this many wait.
const WAITING_LINES_MAX: usize = 8192;
/// How long an ending process waits for its last lines to be written.
const FLUSH_TIME_MAX: Duration = Duration::from_secs(1);

/// Keeps the log. Dropping it writes the lines that wait.
pub struct Logging(Arc<Queue>);

struct Queue {
    entries: SyncSender<Entry>,
    dropped: Arc<AtomicU64>,
}

enum Entry {
    Line(Vec<u8>),
    /// It is dropped once every earlier line has been written.
    Flush(mpsc::Sender<()>),
}

impl Logging {
    /// Starts logging, panics included. `SEEDBED_LOG` chooses what is logged. `after_panic` follows each panic's line.
    pub fn start(after_panic: fn()) -> Logging {
        let (entries, waiting) = mpsc::sync_channel(WAITING_LINES_MAX);
        let queue = Arc::new(Queue { entries, dropped: Arc::default() });
        let dropped = queue.dropped.clone();
        std::thread::spawn(move || waiting.into_iter().for_each(|entry| write(entry, &dropped)));

        let filter = EnvFilter::try_from_env("SEEDBED_LOG").unwrap_or_else(|_| "seedbed_fleet=info".into());
        let subscriber = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(queue.clone())
            .with_ansi(io::stderr().is_terminal())
            .with_target(false)
            .finish();
        tracing::subscriber::set_global_default(subscriber).expect("logging is started once");

        let for_panics = queue.clone();
        std::panic::set_hook(Box::new(move |panic| {
            let trace = std::backtrace::Backtrace::capture();
            let has_trace = trace.status() == std::backtrace::BacktraceStatus::Captured;
            let trace = if has_trace { trace.to_string() } else { String::new() };
            for_panics.push(format!("a thread {panic}\n{trace}").into_bytes());
            for_panics.wait_until_written();
            after_panic();
        }));
        Logging(queue)
    }
}

impl Drop for Logging {
    fn drop(&mut self) {
        self.0.wait_until_written();
    }
}

impl Queue {
    fn push(&self, line: Vec<u8>) {
        if self.entries.try_send(Entry::Line(line)).is_err() {
            self.dropped.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn wait_until_written(&self) {
        let (marker, passed) = mpsc::channel();
        drop(self.entries.try_send(Entry::Flush(marker)));
        let _ = passed.recv_timeout(FLUSH_TIME_MAX);
    }
}

/// The subscriber writes each line with one call.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line.into());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write(entry: Entry, dropped: &AtomicU64) {
    match entry {
        Entry::Line(mut line) => {
            let missing = dropped.swap(0, Ordering::Relaxed);
            if missing > 0 {
                line.extend(format!("{missing} lines of this log could not be written\n").bytes());
            }
            if io::stderr().write_all(&line).is_err() {
                dropped.fetch_add(missing + 1, Ordering::Relaxed);
            }
        }
        Entry::Flush(marker) => drop(marker),
    }
}
