//! SYN cookies. A listener with more handshakes than its backlog answers a further dial once, and keeps no connection for it.
//! Only the dialler's very next number can then end the handshake. Unlike on Linux, a cookie is good only once.

use super::listener::{Cookie, Listening};
use super::segment::{ConnectionId, Ends, Output, Segment, SegmentKind};
use super::stack::{Listener, Stack};
use seedbed_format::VirtualTime;
use seedbed_node::secs;
use std::time::Duration;

const LIFETIME: Duration = secs(120);

impl Listener {
    /// Whether the segment returns a cookie that is still good. A real probe has an earlier number.
    pub fn has_cookie_for(&self, ends: Ends, segment: &Segment, now: VirtualTime) -> bool {
        !matches!(segment.kind, SegmentKind::SynAck | SegmentKind::Rst | SegmentKind::Probe)
            && self.cookies.get(&ends).is_some_and(|cookie| {
                (segment.sequence, segment.acknowledged) == (cookie.sequence, Some(cookie.acknowledged))
                    && now < cookie.expires
            })
    }
}

impl Stack {
    /// Replaces a connection that has just answered its dial.
    pub(super) fn turn_into_cookie(&mut self, id: ConnectionId) -> Cookie {
        self.change(id, |connection, out| {
            connection.end(None, out);
            Cookie {
                sequence: connection.received,
                acknowledged: connection.sent,
                expires: out.now + LIFETIME,
            }
        })
    }

    /// Makes that connection again, for a segment that returns its cookie.
    pub(super) fn redeem_cookie(&mut self, ends: Ends, segment: &Segment, listening: Listening) {
        let Some(cookie) = self.listener(listening.owner).and_then(|it| it.cookies.remove(&ends)) else {
            return;
        };
        let dial = Segment {
            has_small_buffers: segment.has_small_buffers,
            ..Segment::new(segment.ends, SegmentKind::Syn, cookie.sequence - 1, None)
        };
        let id = self.open(ends, listening.settings, Some(cookie.acknowledged - 1));
        self.change(id, |connection, _| {
            connection.listener = Some(listening.owner);
            connection.answer_dial(&dial, &mut Output::default());
        });
    }
}
