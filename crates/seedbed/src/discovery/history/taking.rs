//! When a reply that a tap has seen arrive begins to bind a lookup.
//!
//! The tap sees it before the node does, and may hold keys that the node has lost. In that same instant the node may
//! challenge the reply, or first let a timeout end the lookup. So the reply binds once the node reports having taken it,
//! or once the wire proves that it has or should have.

use super::Member;
use super::requests::{Lookup, Question, Request, Untaken};
use super::seen_requests::SeenRequest;
use crate::discovery::observation::canonical;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{PeerTag, RecordTags};
use std::net::SocketAddr;

impl Lookup {
    /// Whether its table or a reply has named this peer, even one that it has yet to take.
    pub(super) fn may_know(&self, peer: PeerTag) -> bool {
        let mut untaken = self.untaken.iter().filter_map(|it| it.reply.records()).flat_map(RecordTags::iter);
        self.named.contains(&peer) || untaken.any(|record| record.peer() == peer)
    }

    /// Binds it to these replies. Their requests have counted as unanswered since the tap saw them sent.
    fn take(&mut self, is_taken: impl Fn(&Untaken) -> bool) {
        while let Some(place) = self.untaken.iter().position(&is_taken) {
            let Untaken { request, reply, .. } = self.untaken.remove(place);
            self.note_reply(&request, &reply);
            if let Some(index) = self.unanswered.iter().position(|&asked| asked == request.peer) {
                self.unanswered.remove(index);
            }
            self.answered_on_wire.push(request.peer);
        }
    }

    /// It has taken a reply of its last instant if it returns that peer, or waited for no other whose timeout could end
    /// it. It may have waited unseen for those in `opening`.
    pub(super) fn take_last_replies(&mut self, found: &RecordTags, opening: &[PeerTag]) {
        self.take(|it| found.iter().any(|record| record.peer() == it.request.peer));
        if let [Untaken { request: Request { peer, .. }, .. }] = &self.untaken[..]
            && self.unanswered.iter().all(|asked| asked == peer)
            && opening.iter().all(|other| other == peer || self.answered_on_wire.contains(other))
        {
            self.take(|_| true);
        }
    }
}

impl Member {
    /// Binds its lookups to the replies that it has had time to take.
    #[inline]
    pub fn take_earlier_replies(&mut self, now: VirtualTime) {
        let now = self.unpaused(now);
        self.lookups.iter_mut().for_each(|lookup| lookup.take(|it| it.arrived_at < now));
    }

    /// Notes its report that it has read a reply from this address. That may be one of which only some parts have come.
    pub fn reply_read(&mut self, from: SocketAddr) {
        self.wire.reports_reading = true;
        for place in 0..self.wire.unanswered.len() {
            let (peer, wire_id) = self.wire.unanswered[place];
            if let Some(seen) = self.wire.find_mut(peer, wire_id) {
                seen.is_read |= seen.total.is_some() && canonical(seen.request.to) == canonical(from);
            }
        }
    }

    /// Notes its report that a lookup has taken a reply from this address, unless that can be another request's.
    pub fn reply_taken(&mut self, from: SocketAddr) {
        let is_it = |Untaken { request, .. }: &Untaken| {
            let is_rival = |other: &SeenRequest| {
                other.request.wire_id != request.wire_id
                    && matches!(other.request.query, Question::FindNodes(_))
                    && other.answered_at.is_none_or(|at| request.started <= at)
            };
            canonical(request.to) == canonical(from) && !self.wire.sent_to(request.peer).any(is_rival)
        };
        self.lookups.iter_mut().for_each(|lookup| lookup.take(is_it));
    }
}
