//! Filing each answer under the request that caused it.
//!
//! That request was last touched when it was sent, so reaching it means waiting for memory twice. Nothing reads the
//! answer until the request ends, so a few are put by and filed together, and their waits overlap.

use super::{Answer, Member, World};
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Digest, PeerTag, RecordTags};

const BATCH: usize = 8;

/// An answer, and what tells which request caused it.
///
/// The id on the wire is not enough, since a node may use one twice. The datagram being answered must also have left
/// after the request began, and in the same boot.
pub(super) struct Unfiled {
    asker: NodeId,
    responder: PeerTag,
    wire_id: Digest,
    asked_at: VirtualTime,
    answer: Answer,
}

impl World {
    pub(super) fn answered(&mut self, node: NodeId, asker: PeerTag, wire_id: Digest, records: &RecordTags) {
        let (Some(asker), Some(responder)) = (self.node_of(asker), self[node].tag()) else { return };
        let asked_at = self.handled_by(node).map_or(self.now, |handling| handling.sent_at);
        let answer = Answer { at: self.now, boot: self[node].boots, records: records.clone() };
        if self.unfiled.len() == BATCH {
            self.file_answers();
        }
        self.unfiled.push(Unfiled { asker, responder, wire_id, asked_at, answer });
    }

    /// The node, with every answer to it filed. Its requests must not be opened or closed in any other way.
    #[inline]
    pub(super) fn up_to_date(&mut self, node: NodeId) -> &mut Member {
        if self.unfiled.iter().any(|unfiled| unfiled.asker == node) {
            self.file_answers();
        }
        &mut self[node]
    }

    fn file_answers(&mut self) {
        let mut batch = std::mem::take(&mut self.unfiled);
        for Unfiled { asker, responder, wire_id, asked_at, answer } in batch.drain(..) {
            let mut asked = self[asker].requests.to(responder);
            if let Some(request) =
                asked.find(|open| open.wire_id == Some(wire_id) && open.started <= asked_at)
            {
                request.answers.push(answer);
            }
        }
        self.unfiled = batch;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::discovery::observation::Observation;
    use crate::discovery::story::*;
    use seedbed_sim::Dice;

    #[test]
    fn a_request_ends_with_the_answers_that_it_would_have_if_each_were_filed_at_once() {
        let mut filed = 0;
        for seed in 0..50 {
            let (mut dice, mut story) = (Dice::new(seed, "answers"), Story::counting());
            // Each open request's two ends, its id, which is also its id on the wire, and how many answers it has.
            let mut open: Vec<((NodeId, NodeId, RequestId), usize)> = Vec::new();
            for _ in 0..2000 {
                let [asker, peer] = [(); 2].map(|()| NodeId(dice.below(4) as u32));
                let request = RequestId(dice.below(2) as u32);
                let wire_id = Digest([request.0 as u8; 8]);
                match dice.below(8 + seed) {
                    0 | 1 => {
                        let (origin, to, query) = (Origin::Upkeep, ([127, 0, 0, 1], 1).into(), Query::Ping);
                        story.emit(
                            asker,
                            Event::RequestStarted {
                                request,
                                origin,
                                peer: tag(peer),
                                to,
                                query,
                                wire_id: Some(wire_id),
                            },
                        );
                        open.push(((asker, peer, request), 0));
                    }
                    2 | 3 => {
                        let place =
                            open.iter().position(|&((node, _, id), _)| (node, id) == (asker, request));
                        let expected = place.map(|place| open.remove(place).1);
                        assert_eq!(
                            story.world().close_request(asker, request).map(|closed| closed.answers.len()),
                            expected
                        );
                        filed += expected.unwrap_or(0);
                    }
                    4 if dice.chance(1, 4) => {
                        story.world().take_in(Observation::Crashed { node: asker });
                        open.retain(|&((node, ..), _)| node != asker);
                    }
                    _ => {
                        story.emit(peer, Event::Answered { peer: tag(asker), wire_id, records: records([]) });
                        open.iter_mut()
                            .filter(|open| open.0 == (asker, peer, request))
                            .take(1)
                            .for_each(|open| open.1 += 1);
                    }
                }
            }
        }
        assert!(filed > 1000);
    }
}
