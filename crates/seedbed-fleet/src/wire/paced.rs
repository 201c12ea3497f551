//! A TCP socket that keeps little data in flight, so that bulk traffic does not delay heartbeats.
//!
//! TCP sends until the queue in front of the slowest link overflows. That queue can hold seconds of data, and every
//! heartbeat on that link waits in it too, although it has a connection of its own. So each socket's send buffer, which
//! bounds what it has in flight, is sized to what the socket has lately delivered in a short time. On a fast path the
//! buffer grows within milliseconds. On a full link it shrinks until the queue is short, however many sockets share it.

use std::io;
use std::net::IpAddr;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::distance;

/// How much queueing the sockets on a link may cause together. It is far below Raft's election timeout.
const QUEUE_TIME: Duration = Duration::from_millis(100);
const WINDOW_MIN: usize = 32 << 10;
const WINDOW_MAX: usize = 8 << 20;

pub(super) struct PacedSocket {
    socket: TcpStream,
    peer: IpAddr,
    window: Window,
}

impl PacedSocket {
    pub(super) fn new(socket: TcpStream) -> io::Result<PacedSocket> {
        let paced = PacedSocket {
            peer: socket.peer_addr()?.ip().to_canonical(),
            socket,
            window: Window::new(Instant::now()),
        };
        paced.apply_window().map(|()| paced)
    }

    /// Allows for the path's own round trip, so that a distant peer is not mistaken for a full link.
    pub(super) fn note_round_trip(&mut self, measured: Duration) {
        distance::note_round_trip(self.peer, measured);
        self.window.allow_for(distance::round_trip(self.peer));
    }

    fn apply_window(&self) -> io::Result<()> {
        // Linux doubles the size that it is given.
        Ok(sockopt::set_socket_send_buffer_size(&self.socket, self.window.bytes / 2)?)
    }
}

/// How many bytes a socket may have in flight.
struct Window {
    bytes: usize,
    /// The longest that a window's worth of bytes should take to be delivered.
    delay_max: Duration,
    written: usize,
    counting_since: Instant,
}

impl Window {
    fn new(now: Instant) -> Window {
        Window { bytes: WINDOW_MIN, delay_max: QUEUE_TIME, written: 0, counting_since: now }
    }

    /// A window grows by the ratio of `delay_max` to the round trip, so a long path is allowed a longer queue. Raft's
    /// timeouts grow with the round trip too.
    fn allow_for(&mut self, round_trip: Duration) {
        self.delay_max = round_trip + QUEUE_TIME.max(round_trip / 2);
    }

    /// Counts bytes that the socket has accepted, and tells whether the window was sized anew.
    fn note_written(&mut self, bytes: usize, now: Instant) -> bool {
        self.written += bytes;
        let elapsed = now - self.counting_since;
        // The buffer takes one window's worth at once, so only the second shows that any was delivered.
        if self.written < 2 * self.bytes && elapsed < 2 * self.delay_max {
            return false;
        }
        let delivered_in_time = self.written as f64 * self.delay_max.div_duration_f64(elapsed);
        self.bytes = (delivered_in_time as usize).min(2 * self.bytes).clamp(WINDOW_MIN, WINDOW_MAX);
        (self.written, self.counting_since) = (0, now);
        true
    }
}

impl AsyncWrite for PacedSocket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Poll::Ready(written) = Pin::new(&mut self.socket).poll_write(cx, bytes)? else {
            distance::note_full();
            return Poll::Pending;
        };
        if self.window.note_written(written, Instant::now()) {
            self.apply_window()?;
            let round_trip = distance::round_trip(self.peer);
            self.window.allow_for(round_trip);
        }
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

impl AsyncRead for PacedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(cx, into)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes for a second to a link that carries `bytes_per_ms`.
    fn write_at(window: &mut Window, bytes_per_ms: usize) {
        let start = window.counting_since;
        for ms in 1..=1000 {
            window.note_written(bytes_per_ms, start + Duration::from_millis(ms));
        }
    }

    #[test]
    fn a_window_grows_on_a_wide_link_however_long_that_is() {
        for round_trip in [10, 270, 700, 1500].map(Duration::from_millis) {
            let mut window = Window::new(Instant::now());
            let start = window.counting_since;
            window.allow_for(round_trip);
            for trips in 1..=100 {
                // Linux counts its own bookkeeping against the buffer.
                window.note_written(window.bytes * 9 / 10, start + round_trip * trips);
            }
            assert_eq!(window.bytes, WINDOW_MAX, "at {round_trip:?}");
        }
    }

    #[test]
    fn a_window_holds_what_its_link_carries_in_the_queue_time() {
        let mut window = Window::new(Instant::now());
        for (bytes_per_ms, expected) in
            [(125_000, WINDOW_MAX), (2500, 250_000), (10, WINDOW_MIN), (2500, 250_000)]
        {
            write_at(&mut window, bytes_per_ms);
            assert!(window.bytes.abs_diff(expected) < 100, "{} at {bytes_per_ms} bytes a ms", window.bytes);
        }
    }
}
