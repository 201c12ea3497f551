//! When a connection sends something again, probes its peer or gives up. The times are Linux's defaults.

use super::connection::{Connection, Failure, Keepalive, Phase, Retries};
use super::segment::{FRAME, Output, Segment, SegmentKind};
use seedbed_format::VirtualTime;
use seedbed_node::{millis, secs};
use std::time::Duration;

/// What a connection waits beyond a round trip before it takes a segment for lost.
const FIRST_INTERVAL: Duration = millis(200);
const INTERVAL_MAX: Duration = secs(120);
const HANDSHAKE_INTERVAL: Duration = secs(1);
/// `tcp_syn_linear_timeouts`: how often a dial's interval stays the same before it doubles.
const LINEAR_RETRIES: u32 = 4;
const HURRIED_INTERVAL: Duration = millis(2);

/// What `tcp_syn_retries`, `tcp_synack_retries`, `tcp_retries2` and `tcp_orphan_retries` come to.
const DIAL_PATIENCE: Duration = secs(131);
const ANSWER_PATIENCE: Duration = secs(63);
const PATIENCE: Duration = millis(924_600);
const ORPHAN_PATIENCE: Duration = millis(102_200);
/// For how long a closed socket waits for a peer that has no room.
const BLOCKED_ORPHAN_PATIENCE: Duration = millis(324_600);
/// How many of a blocked writer's probes may go unanswered.
const PROBES_MAX: u32 = 15;
/// The length of TIME_WAIT, and `tcp_fin_timeout`.
const REMNANT_LIFETIME: Duration = secs(60);

/// What a connection does when its time has come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Duty {
    GiveUp,
    Resend,
    Probe,
    Vanish,
}

impl Connection {
    /// Takes back a segment that left at `sent`, and whose flight has ended. One that was delivered has timed a round trip.
    pub(super) fn take_back(
        &mut self,
        mut segment: Segment,
        sent: VirtualTime,
        round_trip: Option<Duration>,
        now: VirtualTime,
    ) {
        if let Some(sample) = round_trip {
            self.round_trip = Some(self.round_trip.map_or(sample, |smoothed| (smoothed * 7 + sample) / 8));
        }
        let is_needed = match (segment.kind, self.phase) {
            (SegmentKind::Syn, Phase::SynSent)
            | (SegmentKind::SynAck, Phase::SynReceived | Phase::Open)
            | (SegmentKind::Data | SegmentKind::Fin, Phase::Open) => {
                (self.acknowledged + 1..=self.sent).contains(&segment.end())
            }
            _ => false,
        };
        if is_needed {
            segment.has_met_full_queue &= segment.kind == SegmentKind::Data;
            if segment.has_met_full_queue {
                self.slow_start.back_off(segment.sequence, self.sent);
            }
            let retries = self.retries.get_or_insert(Retries { since: sent, count: 0, latest: now });
            if self.lost.is_empty() {
                retries.latest = sent;
            }
            self.lost.push(segment);
        }
    }

    /// Starts afresh with whatever is still lost, since the peer has acknowledged more.
    pub(super) fn note_progress(&mut self, now: VirtualTime) {
        self.lost.retain(|segment| segment.end() > self.acknowledged);
        self.retries = (!self.lost.is_empty()).then_some(Retries { since: now, count: 0, latest: now });
    }

    pub(super) fn resend(&mut self, out: &mut Output) {
        self.lost.sort_by_key(|segment| segment.sequence);
        // A queue that has overflowed gets only one, whose acknowledgement will bring the rest.
        let mut is_tried = false;
        for segment in std::mem::take(&mut self.lost) {
            match segment.has_met_full_queue && std::mem::replace(&mut is_tried, true) {
                true => self.lost.push(segment),
                false => self.emit(segment, out),
            }
        }
    }

    /// Takes its socket's new options.
    pub(super) fn set_timers(
        &mut self,
        keepalive: Option<Keepalive>,
        patience: Option<Duration>,
        now: VirtualTime,
    ) {
        match (self.settings.keepalive, keepalive) {
            (None, Some(_)) => self.keepalive_since = now,
            (Some(old), Some(new)) if old.idle != new.idle => self.keepalive_since = VirtualTime::ZERO,
            _ => {}
        }
        (self.settings.keepalive, self.settings.patience) = (keepalive, patience);
    }

    /// Has each wait begin so much later, though not after `now`.
    pub(super) fn put_off_timers(&mut self, by: Duration, now: VirtualTime) {
        let retries = self.retries.iter_mut().flat_map(|it| [&mut it.since, &mut it.latest]);
        for time in retries.chain([&mut self.quiet_since, &mut self.latest_probe, &mut self.keepalive_since])
        {
            *time = now.min(*time + by);
        }
    }

    /// Whether it has had to repeat a segment twice. Linux then sends nothing new until it has an acknowledgement.
    pub(super) fn is_backing_off(&self) -> bool {
        self.retries.is_some_and(|retries| retries.count > 1) && self.acknowledged < self.sent
    }

    /// How long it waits before it takes a segment for lost.
    pub(super) fn timeout(&self) -> Duration {
        FIRST_INTERVAL + self.round_trip.unwrap_or_default()
    }

    fn interval(&self, count: u32) -> Duration {
        let round_trip = self.round_trip.unwrap_or_default();
        let timeout = self.timeout();
        let (first, doublings) = match self.phase {
            Phase::SynSent if self.is_hurried && count == 0 => (HURRIED_INTERVAL, 0),
            Phase::SynSent => (HANDSHAKE_INTERVAL, count.saturating_sub(LINEAR_RETRIES)),
            Phase::SynReceived => (HANDSHAKE_INTERVAL, count),
            _ if self.lost.is_empty() => (timeout, count),
            // The first repetition is a tail loss probe (RFC 8985), which does not count as a timeout. It comes sooner after
            // several frames, since the peer would not have put off its acknowledgement of those.
            _ if count == 0 && self.lost[0].payload.len() > FRAME => {
                (timeout.min(round_trip * 2 + HURRIED_INTERVAL), 0)
            }
            _ => (timeout, count.saturating_sub(1)),
        };
        INTERVAL_MAX.min(first * (1 << doublings.min(16)))
    }

    /// For how long it sends a segment again.
    fn patience(&self) -> Duration {
        match (self.phase, self.settings.patience) {
            (Phase::SynReceived, _) if self.listener.is_some() => ANSWER_PATIENCE,
            (_, Some(chosen)) => chosen,
            (Phase::SynSent | Phase::SynReceived, _) => DIAL_PATIENCE,
            _ if self.is_orphan() => ORPHAN_PATIENCE,
            _ => PATIENCE,
        }
    }

    fn next_duty(&self) -> Option<(VirtualTime, Duty)> {
        if self.phase == Phase::Closed {
            return None;
        }
        if self.is_stranded {
            return Some((self.quiet_since + HANDSHAKE_INTERVAL, Duty::Vanish));
        }
        if self.is_remnant() {
            return Some((self.quiet_since + REMNANT_LIFETIME, Duty::Vanish));
        }
        let Some(Retries { since, count, latest }) = self.retries else { return self.next_keepalive() };
        let (duty, patience) = if !self.lost.is_empty() {
            (Duty::Resend, Some(self.patience()))
        } else if self.is_blocked() {
            let duty = if self.unanswered_probes < PROBES_MAX { Duty::Probe } else { Duty::GiveUp };
            (duty, self.settings.patience.or(self.is_orphan().then_some(BLOCKED_ORPHAN_PATIENCE)))
        } else {
            return None;
        };
        let next = (latest + self.interval(count), duty);
        Some(patience.map_or(next, |patience| next.min((since + patience, Duty::GiveUp))))
    }

    fn next_keepalive(&self) -> Option<(VirtualTime, Duty)> {
        let is_idle = self.phase == Phase::Open && self.acknowledged + self.staged_bytes == self.sent;
        let keepalive = self.settings.keepalive.filter(|_| is_idle)?;
        if self.unanswered_probes == 0 {
            return Some((self.quiet_since.max(self.keepalive_since) + keepalive.idle, Duty::Probe));
        }
        let time = self.latest_probe + keepalive.interval;
        let is_over = match self.settings.patience {
            Some(patience) => time >= self.quiet_since + patience,
            None => self.unanswered_probes >= keepalive.count,
        };
        Some((time, if is_over { Duty::GiveUp } else { Duty::Probe }))
    }

    /// When its slow start lets it go on, if bytes are waiting for that.
    fn next_sending(&self) -> Option<VirtualTime> {
        let is_waiting = self.phase == Phase::Open
            && (!self.unsent.is_empty() && self.slow_start.room(self.sent) == 0 || self.has_overflow());
        self.slow_start.next_rise().filter(|_| is_waiting)
    }

    pub(super) fn deadline(&self) -> Option<VirtualTime> {
        self.next_duty().map(|(time, _)| time).into_iter().chain(self.next_sending()).min()
    }

    /// Does what is due, if anything is.
    pub(super) fn ring(&mut self, out: &mut Output) {
        if self.next_sending().is_some_and(|time| time <= out.now) {
            self.transmit(out);
        }
        let Some((_, duty)) = self.next_duty().filter(|&(time, _)| time <= out.now) else { return };
        if let Some(retries) = &mut self.retries {
            (retries.count, retries.latest) = (retries.count + 1, out.now);
        }
        match duty {
            Duty::GiveUp => {
                // Linux tells the peer only when keepalives have gone unanswered.
                if self.retries.is_none() {
                    self.signal(SegmentKind::Rst, out);
                }
                self.end(
                    Some(if self.is_unroutable { Failure::Unreachable } else { Failure::TimedOut }),
                    out,
                );
            }
            Duty::Resend => {
                // What was written later has never left, and Linux does not count that as sending it again.
                self.is_unroutable |= self.ends.local.ip().to_canonical().is_ipv4()
                    && self.sent_at_roam.is_some_and(|sent| self.acknowledged < sent);
                self.resend(out)
            }
            Duty::Probe => {
                (self.unanswered_probes, self.latest_probe) = (self.unanswered_probes + 1, out.now);
                self.signal(SegmentKind::Probe, out);
            }
            Duty::Vanish => self.phase = Phase::Closed,
        }
    }
}
