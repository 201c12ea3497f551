//! Writing to standard output and standard error, whose readers may have stalled and whose disk may be full.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};
use std::time::{Duration, Instant};

/// A pipe that has any room takes this much without blocking.
const PIECE_BYTES: usize = 4096;
/// How long after a request to stop a command still waits for its readers.
const PATIENCE: Duration = Duration::from_secs(3);
/// How much of the spare room a stream is given at a time.
const LOAN_BYTES: u64 = 16 << 10;

static STOPPED_AT: OnceLock<Instant> = OnceLock::new();
static SPARE: Mutex<Weak<File>> = Mutex::new(Weak::new());

/// For as long as `spare` lives, it is cut shorter whenever a stream finds no room on the same disk.
pub fn lend_room_to_output(spare: &Arc<File>) {
    *SPARE.lock().unwrap_or_else(PoisonError::into_inner) = Arc::downgrade(spare);
}

/// Notes that the command has been told to stop. Soon after, what its readers do not take is an error.
pub fn stop_waiting_for_readers() {
    STOPPED_AT.get_or_init(Instant::now);
}

/// Writes `text` to `stream`, past its buffer.
pub(crate) fn write(stream: impl AsFd, text: &[u8]) -> io::Result<()> {
    // Both streams may be one pipe, whose room another thread must not take.
    static WRITING: Mutex<()> = Mutex::new(());
    let _alone = WRITING.lock().unwrap_or_else(PoisonError::into_inner);
    let mut out = Borrower(stream.as_fd().try_clone_to_owned()?.into());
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

/// A stream that draws on the spare room.
struct Borrower(File);

impl Borrower {
    /// Frees some of that room, unless none is left on this stream's disk.
    fn borrow_room(&self) -> Option<()> {
        let spare = SPARE.lock().unwrap_or_else(PoisonError::into_inner).upgrade()?;
        let (held, own) = (spare.metadata().ok()?, self.0.metadata().ok()?);
        let can_help = held.dev() == own.dev() && held.len() > 0;
        can_help.then(|| spare.set_len(held.len().saturating_sub(LOAN_BYTES)).ok())?
    }
}

impl Write for Borrower {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        loop {
            match self.0.write(bytes) {
                Err(error)
                    if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
                        && self.borrow_room().is_some() => {}
                written => return written,
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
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
