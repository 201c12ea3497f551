//! Writing to the attempt's real standard error, without allocating or taking a lock.

use std::cell::Cell;
use std::io::{self, Write};

use crate::seal::state::{seal_state, unsealed};

seal_state! {
    /// Whether the latest line is unfinished.
    pub(super) static MID_LINE: Cell<bool> = Cell::new(false);
}

/// Prints `text`, after ending any unfinished line.
pub(crate) fn write_on_new_line(text: &str) {
    if MID_LINE.get() {
        write(b"\n");
    }
    write(text.as_bytes());
}

/// Writes `bytes`. It bypasses `io::stderr`, whose lock the printing code may hold.
pub(super) fn write(bytes: &[u8]) {
    struct Pipe;
    impl Write for Pipe {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            // SAFETY: the pointer and length come from one slice.
            let written = unsafe { libc::write(libc::STDERR_FILENO, bytes.as_ptr().cast(), bytes.len()) };
            written.try_into().map_err(|_| io::Error::last_os_error())
        }
        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    // This fails only if the server has gone, and then nobody is listening.
    _ = unsealed(|| Pipe.write_all(bytes));
}
