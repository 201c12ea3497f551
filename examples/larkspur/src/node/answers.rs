//! Answering peers' requests. Every copy of a request is answered, at the address that it came from.

use arrayvec::ArrayVec;
use seedbed_node::Label;
use seedbed_node::discovery::{Digest, Event, RecordTags, kind};

use super::{Context, Larkspur};
use crate::bucket::Bucket;
use crate::id::Id;
use crate::known::Known;
use crate::outgoing::Writer;
use crate::parts::ANSWER_RECORDS_MAX;
use crate::session::{Peer, Session};
use crate::wire::message::{Body, Distances, Message, encode_nodes};
use crate::wire::packet::Auth;
use crate::{Defect, outgoing, parts};

impl Larkspur {
    pub(super) fn answer_ping(&mut self, cx: &mut Context, peer: Peer, request_id: &[u8]) {
        let body = Body::Pong { seq: self.seq_to_state(&peer.id), observed: peer.addr };
        self.answer_whole(cx, peer, &Message { request_id, body });
    }

    /// The node runs no application protocol, so every response is empty.
    pub(super) fn answer_talk(&mut self, cx: &mut Context, peer: Peer, request_id: &[u8]) {
        self.answer_whole(cx, peer, &Message { request_id, body: Body::TalkResponse(&[]) });
    }

    pub(super) fn answer_find_node(
        &mut self,
        cx: &mut Context,
        peer: Peer,
        request_id: &[u8],
        asked: Distances,
    ) {
        let distances = asked.iter().filter(|&distance| distance <= 256);
        let bucket = |distance: u64| self.table.bucket_at(distance as u16);
        let mut records = ArrayVec::<&Known, ANSWER_RECORDS_MAX>::new();
        let mut served = [false; 257];
        for distance in distances {
            let room = ANSWER_RECORDS_MAX - records.len();
            if room == 0 || std::mem::replace(&mut served[distance as usize], true) {
                continue;
            }
            match distance {
                0 => records.push(self.record.get()),
                _ => records.extend(bucket(distance).into_iter().flat_map(Bucket::live).take(room)),
            }
        }
        let parts = parts::split(&records, self.defects);
        let total =
            if records.is_empty() && self.defects.has(Defect::ZeroTotalHang) { 0 } else { parts.len() };

        let Some(keys) = self.sessions.get(&peer, cx.now()).and_then(Session::answering_keys) else { return };
        report(
            cx,
            peer,
            request_id,
            records[..parts.iter().map(|part| part.len()).sum()].iter().map(|record| record.tag()).collect(),
        );
        let mut writer = Writer::new(&peer.id, keys);
        for (number, part) in (1..).zip(&parts) {
            let datagram = writer.seal_with(cx, Auth::Message { source: self.id }, |out| {
                encode_nodes(out, request_id, total as u64, part.iter().map(|record| &record.bytes[..]));
            });
            cx.send(peer.addr, datagram, Label::new(kind::Nodes).part(number, parts.len() as u8));
        }
    }

    /// The sequence number to put in a PING or PONG for `peer`.
    pub(super) fn seq_to_state(&self, peer: &Id) -> u64 {
        if self.defects.has(Defect::PongWrongSeq) {
            return self.table.get(peer).map_or(0, |record| record.seq);
        }
        self.record.get().seq
    }

    fn answer_whole(&mut self, cx: &mut Context, peer: Peer, message: &Message) {
        let Some(keys) = self.sessions.get(&peer, cx.now()).and_then(Session::answering_keys) else { return };
        report(cx, peer, message.request_id, RecordTags::default());
        let mut writer = Writer::new(&peer.id, keys);
        let datagram = writer.seal(cx, Auth::Message { source: self.id }, message);
        cx.send(peer.addr, datagram, outgoing::label(&message.body));
    }
}

fn report(cx: &mut Context, peer: Peer, request_id: &[u8], records: RecordTags) {
    cx.emit(&Event::Answered { peer: peer.id.tag(), wire_id: Digest::of(request_id), records });
}
