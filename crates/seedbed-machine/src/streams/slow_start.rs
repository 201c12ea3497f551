//! How many bytes a connection may have under way, which at first is far less than its peer has room for (RFC 6928).
//!
//! The rest of a long write waits in the sender's buffer, where a reset or a loss of power destroys it.
//!
//! A segment that a full queue loses halves the window, which from then on grows by a frame in each round trip (RFC 5681).
//! Bytes that have arrived behind a hole then no longer count as under way, so the link stays busy while the hole is filled.

use super::segment::FRAME;
use seedbed_format::VirtualTime;
use std::collections::VecDeque;
use std::time::Duration;

const FIRST_WINDOW: u64 = 10 * FRAME as u64;
const WINDOW_MIN: u64 = 2 * FRAME as u64;

#[derive(Clone)]
pub(super) struct SlowStart {
    window: u64,
    /// The window doubles only up to this.
    threshold: u64,
    /// The losses of numbers before this one have been answered already.
    backed_off_at: u64,
    /// The first number whose acknowledgement has not had the time to come back.
    heard: u64,
    /// How many bytes after that are known to have arrived.
    heard_early: u32,
    /// Whether an acknowledgement has come back since a full queue last lost a segment.
    is_queue_moving: bool,
    /// When each later acknowledgement will have come back, and what it says of those two numbers.
    returning: VecDeque<(VirtualTime, u64, u32)>,
    /// The most bytes that have been under way since it last rested. A window that is not used does not grow.
    most_used: u64,
    sent_at: VirtualTime,
}

impl SlowStart {
    pub fn new(first: u64) -> Self {
        Self {
            window: FIRST_WINDOW,
            threshold: u64::MAX,
            backed_off_at: 0,
            heard: first,
            heard_early: 0,
            is_queue_moving: false,
            returning: VecDeque::new(),
            most_used: 0,
            sent_at: VirtualTime::ZERO,
        }
    }

    fn has_backed_off(&self) -> bool {
        self.threshold < u64::MAX
    }

    /// How many more bytes may leave, when all numbers before `sent` have.
    pub fn room(&self, sent: u64) -> u64 {
        if !self.has_backed_off() {
            return (self.heard + self.window).saturating_sub(sent);
        }
        // It grows by a few bytes at a time, which are not worth a frame of their own.
        (self.heard + u64::from(self.heard_early) + self.window).saturating_sub(sent) / FRAME as u64
            * FRAME as u64
    }

    /// Whether a segment that a full queue has lost may leave again. `sent` leaves out all such segments.
    pub fn may_repeat(&self, sent: u64) -> bool {
        self.is_queue_moving && self.room(sent) > 0
    }

    /// When that will next rise.
    pub fn next_rise(&self) -> Option<VirtualTime> {
        self.returning.front().map(|&(time, ..)| time)
    }

    pub fn note_acknowledgement(&mut self, acknowledged: u64, early: u32, back_at: VirtualTime) {
        if acknowledged > self.heard {
            self.returning.push_back((back_at, acknowledged, early));
        }
    }

    /// Notes a receipt that acknowledges nothing new, but tells of `early` bytes behind a hole.
    pub fn note_early_arrival(&mut self, acknowledged: u64, early: u32, back_at: VirtualTime) {
        if self.has_backed_off() {
            self.returning.push_back((back_at, acknowledged, early));
        }
    }

    /// Notes that all numbers before `sent` have left.
    pub fn note_send(&mut self, sent: u64, now: VirtualTime) {
        (self.most_used, self.sent_at) = (self.most_used.max(sent.saturating_sub(self.heard)), now);
    }

    /// Notes that a full queue has lost the segment with this number, when all before `sent` had left.
    pub fn back_off(&mut self, lost: u64, sent: u64) {
        self.is_queue_moving = false;
        if lost >= self.backed_off_at {
            self.threshold = (self.window.min(sent.saturating_sub(self.heard)) / 2).max(WINDOW_MIN);
            (self.window, self.backed_off_at) = (self.threshold, sent);
        }
    }

    /// Brings it up to date. Like Linux, it halves the window for each `timeout` for which nothing has been sent.
    pub fn advance(&mut self, now: VirtualTime, timeout: Duration) {
        while let Some((_, acknowledged, early)) = self.returning.pop_front_if(|(time, ..)| *time <= now) {
            let count = acknowledged.saturating_sub(self.heard);
            let grown = match self.window < self.threshold {
                true => (self.window + acknowledged - self.heard).min(self.threshold),
                false => self.window + count.min(self.window) * FRAME as u64 / self.window,
            };
            self.window = self.window.max(grown.min(2 * self.most_used));
            (self.heard, self.heard_early, self.is_queue_moving) = (acknowledged, early, true);
        }
        while self.window > FIRST_WINDOW && self.sent_at + timeout < now {
            (self.window, self.most_used) = (FIRST_WINDOW.max(self.window / 2), 0);
            self.sent_at = self.sent_at + timeout;
        }
    }
}
