//! One direction of the connection to a build, which gives up if the build is silent for too long.

use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::Duration;

/// Silence is counted in waits of this length, so that a machine that was frozen is charged for only one.
const TICK: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(super) struct Channel {
    stream: UnixStream,
    /// How long one read or write may get nowhere.
    pub patience: Duration,
}

impl Channel {
    /// A channel, and its other end for the build.
    pub fn new(patience: Duration) -> io::Result<(Self, Stdio)> {
        let (stream, other) = UnixStream::pair()?;
        stream.set_read_timeout(Some(TICK))?;
        stream.set_write_timeout(Some(TICK))?;
        Ok((Self { stream, patience }, OwnedFd::from(other).into()))
    }

    fn patiently(
        &mut self,
        mut transfer: impl FnMut(&mut UnixStream) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let mut waited = Duration::ZERO;
        while waited < self.patience {
            match transfer(&mut self.stream) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => waited += TICK,
                Err(error) if error.kind() == ErrorKind::ConnectionReset => {
                    return Err(ErrorKind::BrokenPipe.into());
                }
                other => return other,
            }
        }
        Err(io::Error::new(ErrorKind::TimedOut, format!("it was silent for {:?}", self.patience)))
    }
}

impl Read for Channel {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.patiently(|stream| stream.read(buffer))
    }
}

impl Write for Channel {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.patiently(|stream| stream.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
