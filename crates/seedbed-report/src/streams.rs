//! Writing to standard output and standard error, whose readers may have stalled.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};

/// A pipe that has any room takes this much without blocking.
const PIECE_BYTES: usize = 4096;
/// How long after a request to stop a command still waits for its readers.
const PATIENCE: Duration = Duration::from_secs(3);

static STOPPED_AT: OnceLock<Instant> = OnceLock::new();

/// Notes that the command has been told to stop. Soon after, what its readers do not take is an error.
pub fn stop_waiting_for_readers() {
    STOPPED_AT.get_or_init(Instant::now);
}

/// Writes `text` to `stream`, past its buffer.
pub(crate) fn write(stream: impl AsFd, text: &[u8]) -> io::Result<()> {
    // Both streams may be one pipe, whose room another thread must not take.
    static WRITING: Mutex<()> = Mutex::new(());
    let _alone = WRITING.lock().unwrap_or_else(PoisonError::into_inner);
    let mut out = File::from(stream.as_fd().try_clone_to_owned()?);
    for piece in text.chunks(PIECE_BYTES) {
        while !has_room(stream.as_fd())? {
            if STOPPED_AT.get().is_some_and(|time| time.elapsed() > PATIENCE) {
                return Err(io::Error::new(
                    io::ErrorKind::TimedOut,
                    "interrupted, and nothing reads the output",
                ));
            }
        }
        out.write_all(piece)?;
    }
    Ok(())
}

fn has_room(stream: BorrowedFd) -> io::Result<bool> {
    match poll(
        &mut [PollFd::new(&stream, PollFlags::OUT)],
        Some(&Timespec { tv_sec: 0, tv_nsec: 100_000_000 }),
    ) {
        Err(Errno::INTR) => Ok(false),
        ready => Ok(ready? > 0),
    }
}
