//! What sealed code prints. It goes to a pipe of its own, so it can never be taken for a result.

use std::cell::Cell;
use std::io::{self, Write};

use super::moment::{NODE, NOW};
use super::outside::outside;
use super::state::{seal_state, unsealed};

seal_state! {
    static MID_LINE: Cell<bool> = Cell::new(false);
    static PRINTED: Cell<usize> = Cell::new(0);
}

/// How many bytes have been printed so far.
pub(super) fn printed() -> usize {
    PRINTED.get()
}

/// Prints `bytes`, starting each line with the virtual time and the node. Returns their length.
pub(super) fn print(bytes: &[u8]) -> usize {
    PRINTED.set(PRINTED.get() + bytes.len());
    outside(|| {
        let speaker = NODE.get().map_or("scenario".into(), |(node, boot)| format!("node {}#{boot}", node.0));
        let mut text = Vec::new();
        for line in bytes.split_inclusive(|&byte| byte == b'\n') {
            if !MID_LINE.replace(!line.ends_with(b"\n")) {
                text.extend(format!("{:>12} {speaker:<10} ", NOW.get()).bytes());
            }
            text.extend(line);
        }
        write(&text);
    });
    bytes.len()
}

/// Prints `reason` untagged, on a line of its own.
pub(super) fn last_words(reason: &str) {
    if MID_LINE.get() {
        write(b"\n");
    }
    write(reason.as_bytes());
}

/// Bypasses `io::stderr`, whose lock the printing code may hold.
fn write(bytes: &[u8]) {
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
