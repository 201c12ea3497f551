//! What a connection does with a segment, by RFC 9293 and RFC 5961 as Linux follows them.

use super::connection::{Connection, Finish, Phase};
use super::segment::{Output, Segment, SegmentKind, Wake};

impl Connection {
    pub(super) fn receive(&mut self, segment: &Segment, out: &mut Output) {
        self.hints[1] = segment.hints[0];
        if self.phase == Phase::SynSent {
            return self.receive_while_dialling(segment, out);
        }
        let is_in_window = segment.end() >= self.received && segment.sequence <= self.offered + 1;
        let is_handshaking = self.phase == Phase::SynReceived;
        let completes_handshake = is_handshaking && self.is_handshake_ended_by(segment);
        match segment.kind {
            SegmentKind::Rst if self.believes_reset(segment.sequence) => self.take_reset(out),
            SegmentKind::Rst if !is_in_window => {}
            SegmentKind::Syn
                if is_handshaking
                    && self.listener.is_some()
                    && is_in_window
                    && segment.sequence >= self.received =>
            {
                out.reject(self.ends, segment);
                self.end(None, out);
            }
            SegmentKind::Syn
                if is_handshaking && self.listener.is_some() && segment.end() == self.received =>
            {
                self.resend(out)
            }
            SegmentKind::Rst | SegmentKind::Syn => self.signal(SegmentKind::Receipt, out),
            _ if completes_handshake => {
                self.phase = Phase::Open;
                self.wake(Wake::All, out);
                self.receive_while_open(segment, out);
            }
            // Two dials have crossed, and each has answered an earlier one.
            _ if is_handshaking && self.listener.is_none() && !is_in_window => {}
            _ if is_handshaking && segment.acknowledged != Some(self.sent) => out.reject(self.ends, segment),
            SegmentKind::SynAck => {
                if self.is_from_this_peer(segment) {
                    self.take_acknowledgement(segment, out);
                }
                self.signal(SegmentKind::Ack, out);
            }
            _ if self.phase == Phase::Open && self.is_from_this_peer(segment) => {
                self.receive_while_open(segment, out)
            }
            SegmentKind::Data | SegmentKind::Fin | SegmentKind::Probe => {
                self.signal(SegmentKind::Receipt, out)
            }
            SegmentKind::Ack | SegmentKind::Window | SegmentKind::Receipt => {}
        }
    }

    /// Whether the segment acknowledges this end's answer to a dial.
    pub(super) fn is_handshake_ended_by(&self, segment: &Segment) -> bool {
        segment.kind != SegmentKind::Rst
            && segment.acknowledged == Some(self.sent)
            && self.is_from_this_peer(segment)
    }

    /// Whether its numbers fit this connection, and not an earlier one between the same ends. Those lie far apart.
    pub(super) fn is_from_this_peer(&self, segment: &Segment) -> bool {
        const REACH: u64 = 1 << 30;
        (self.received.saturating_sub(REACH)..=self.offered + 1).contains(&segment.sequence)
            && segment.acknowledged.is_some_and(|it| it <= self.sent && it + REACH > self.acknowledged)
    }

    /// A reset counts only at the very number that is expected. Another is questioned, and its sender then repeats it.
    fn believes_reset(&self, sequence: u64) -> bool {
        sequence == self.received
            || self.has_peer_finished && self.phase == Phase::Open && sequence + 1 == self.received
            || self.phase == Phase::SynReceived
                && self.listener.is_some()
                && (self.received..self.offered).contains(&sequence)
    }

    fn receive_while_dialling(&mut self, segment: &Segment, out: &mut Output) {
        match (segment.kind, segment.acknowledged.map(|it| it == self.sent)) {
            (SegmentKind::Rst, Some(true)) => self.take_reset(out),
            (SegmentKind::Rst, _) => {}
            (_, Some(false)) => {
                // The peer still has an earlier connection between these ends, which this ends.
                out.reject(self.ends, segment);
                self.is_hurried = true;
            }
            (SegmentKind::Syn, _) => self.answer_dial(segment, out),
            (SegmentKind::SynAck, _) => {
                (self.phase, self.received) = (Phase::Open, segment.end());
                self.take_acknowledgement(segment, out);
                self.signal(SegmentKind::Ack, out);
                self.wake(Wake::All, out);
            }
            _ => {}
        }
    }

    /// Answers a dial that a listener has taken, or that has crossed its own.
    pub(super) fn answer_dial(&mut self, dial: &Segment, out: &mut Output) {
        (self.phase, self.received) = (Phase::SynReceived, dial.end());
        self.has_small_buffers |= dial.has_small_buffers;
        self.lost.clear();
        self.signal(SegmentKind::SynAck, out);
        if self.settings.is_writing_shut {
            self.finish(out);
        }
    }

    fn receive_while_open(&mut self, segment: &Segment, out: &mut Output) {
        self.take_acknowledgement(segment, out);
        let is_new = segment.end() > self.received && !self.has_peer_finished;
        match segment.kind {
            SegmentKind::Data if is_new && self.is_reading_shut && self.finish != Finish::NotAsked => {
                out.reject(self.ends, segment);
                return self.take_reset(out);
            }
            SegmentKind::Data | SegmentKind::Fin if is_new => {
                self.take_in(segment, out);
                let receipt = Segment::new(self.ends, SegmentKind::Receipt, self.sent, None);
                self.emit(Segment { is_selective: segment.end() > self.received, ..receipt }, out);
            }
            SegmentKind::Data | SegmentKind::Fin | SegmentKind::Probe | SegmentKind::SynAck => {
                self.signal(SegmentKind::Receipt, out)
            }
            _ => {}
        }
        self.transmit(out);
        if self.has_finished() && self.has_peer_finished {
            self.end(None, out);
            if self.has_finished_first {
                self.phase = Phase::TimeWait;
            }
        }
    }

    fn take_acknowledgement(&mut self, segment: &Segment, out: &mut Output) {
        let Some(acknowledged) = segment.acknowledged else { return };
        if !self.is_remnant() || segment.kind == SegmentKind::Fin {
            (self.quiet_since, self.unanswered_probes) = (out.now, 0);
        }
        let limit = acknowledged + segment.window as u64;
        if limit > self.send_limit {
            self.retries = self.retries.filter(|_| !self.is_blocked());
            self.send_limit = limit;
        }
        if acknowledged <= self.acknowledged {
            if segment.is_selective {
                self.slow_start.note_early_arrival(acknowledged, segment.early_bytes, out.now + out.way_back);
            }
            return;
        }
        let was_writable = self.status().is_writable;
        self.acknowledged = acknowledged;
        self.note_progress(out.now);
        if !self.ends.is_internal {
            self.slow_start.note_acknowledgement(acknowledged, segment.early_bytes, out.now + out.way_back);
        }
        if self.has_finished() {
            self.wake(Wake::All, out);
        } else if !was_writable && self.status().is_writable {
            self.wake(Wake::Writers, out);
        }
    }

    /// Takes bytes or the stream's end, and then whatever had arrived ahead of them.
    fn take_in(&mut self, segment: &Segment, out: &mut Output) {
        if segment.sequence > self.received {
            let kept = self.early.entry(segment.sequence).or_default();
            if kept.len() < segment.payload.len() {
                kept.clone_from(&segment.payload);
            }
            return;
        }
        self.append(segment.sequence, &segment.payload);
        while let Some(next) = self.early.first_entry().filter(|next| *next.key() <= self.received) {
            let (sequence, bytes) = next.remove_entry();
            self.append(sequence, &bytes);
        }
        self.wake(if self.has_peer_finished { Wake::All } else { Wake::Readers }, out);
    }

    /// Adds those of the bytes that are new. No bytes stand for the stream's end.
    fn append(&mut self, sequence: u64, bytes: &[u8]) {
        let new = bytes.get((self.received - sequence) as usize..).unwrap_or_default();
        self.unread.extend(new);
        self.has_peer_finished |= bytes.is_empty();
        self.received += new.len() as u64 + u64::from(bytes.is_empty());
    }
}
