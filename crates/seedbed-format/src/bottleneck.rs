//! One direction of a node's link that has a rate and a bounded queue.
//!
//! The queue is first in, first out, so its whole state is the time at which it will be empty. The simulator and a
//! node's kernel both compute with that, and so agree on when a datagram leaves.

use seedbed_node::VirtualTime;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

const NANOS_PER_SECOND: u128 = 1_000_000_000;

/// The rate of one direction of a link, and the queue in front of it. Both count the headers of IP, UDP and TCP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bottleneck {
    /// Bytes a second. It must not be zero.
    pub rate: u64,
    /// A packet is lost if it finds more than this many bytes ahead of it. So is a long datagram whose last fragment does.
    pub queue: u32,
}

impl Bottleneck {
    /// The most bytes that join a queue as one: a frame of TCP, with the headers of IPv6.
    pub const PACKET_MAX: u32 = 1520;

    /// This many bytes a second, behind Linux's usual queue of 1,000 full packets.
    pub const fn new(rate: u64) -> Self {
        Self { rate, queue: 1_500_000 }
    }

    /// How many bytes pass in this time.
    pub fn bytes_in(self, time: Duration) -> u32 {
        (time.as_nanos().saturating_mul(self.rate.into()) / NANOS_PER_SECOND).try_into().unwrap_or(u32::MAX)
    }

    /// The same, with no more of a queue than lets each packet pass within this time, even the one that finds it full.
    #[must_use]
    pub fn draining_within(self, time: Duration) -> Self {
        Self { queue: self.queue.min(self.bytes_in(time).saturating_sub(Self::PACKET_MAX)), ..self }
    }

    /// What becomes of a packet of so many `bytes` that comes `now`, if the queue will be empty at `free_at`. It is `None` if
    /// there is no room.
    pub fn admit(self, bytes: u32, now: VirtualTime, free_at: VirtualTime) -> Option<Stay> {
        let backlog = free_at.max(now) - now;
        let nanos = (u128::from(bytes) * NANOS_PER_SECOND).div_ceil(self.rate.max(1).into());
        let ahead = self.bytes_in(backlog);
        let is_taken = ahead.saturating_add(bytes.saturating_sub(Self::PACKET_MAX)) <= self.queue;
        is_taken.then(|| Stay { ahead, time: backlog + Duration::from_nanos_u128(nanos) })
    }
}

/// A packet's stay in a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stay {
    /// How many bytes were ahead of it.
    pub ahead: u32,
    /// How long it is until its last byte has passed.
    pub time: Duration,
}

/// A direction of a node's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    /// From the node.
    Up,
    /// To the node.
    Down,
}

impl fmt::Display for Bottleneck {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes a second, with a queue of {} bytes", self.rate, self.queue)
    }
}

impl fmt::Display for Direction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Up => "uplink",
            Self::Down => "downlink",
        })
    }
}
