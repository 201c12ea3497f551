//! The answers that are on their way to open requests, and which of their parts have arrived.
//!
//! A node's reports of answers are paired with the replies that it sends to that peer at the same instant, in order. From
//! then on a part is known by its bytes. If the two do not pair up, or earlier replies may still be waiting to leave,
//! those answers are not followed.

use super::History;
use crate::discovery::history::{NodeMap, Request, Upcoming};
use crate::discovery::observation::MemberDatagram;
use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
use seedbed_node::discovery::{Digest, PeerTag, RequestId, kind};
use seedbed_node::{Label, VirtualTime};

/// One datagram of an answer.
#[derive(Clone, Copy)]
pub(super) struct Part {
    to: NodeId,
    pub label: Label,
    pub bytes: usize,
    digest: Digest,
    /// The key with which its sender had last encrypted, if it says.
    key: Option<Digest>,
    /// How many records it holds, if its sender says.
    pub records: Option<u8>,
    pub arrived_at: Option<VirtualTime>,
}

/// An answer that is on its way to an open request.
pub(super) struct Coming {
    request: RequestId,
    /// Its place among the request's answers.
    pub answer: usize,
    peer: NodeId,
    sent_at: VirtualTime,
    /// In the order sent.
    pub parts: Vec<Part>,
    /// A part of an unlike answer has arrived since its own last one, so the node may have started again.
    is_interrupted: bool,
    /// That answer was a later one, which the node may prefer for good.
    is_superseded: bool,
}

impl Coming {
    fn total(&self) -> usize {
        self.parts[0].label.parts.max(1).into()
    }

    /// Whether every part was seen to leave.
    pub fn is_all_sent(&self) -> bool {
        self.parts.len() == self.total()
    }

    fn key(&self) -> Option<Digest> {
        self.parts.last()?.key
    }
}

/// What one node has reported and sent at one instant.
#[derive(Default)]
struct Outbox {
    of: Option<(NodeId, VirtualTime)>,
    /// The node's unpaused clock, and the time on it by which these answers must have left.
    unpaused: VirtualTime,
    due: VirtualTime,
    /// Who asked, and if that request is open, its id and the answer's place.
    answers: Vec<(NodeId, Option<(RequestId, usize)>)>,
    parts: Vec<Part>,
    key: Option<Digest>,
    packed: Option<u8>,
}

#[derive(Default)]
pub(super) struct ComingAnswers {
    by_asker: NodeMap<Vec<Coming>>,
    outbox: Outbox,
    /// Until when, on its unpaused clock, a node may have reported answers to an asker that it has yet to send.
    backlogs: FxHashMap<(NodeId, NodeId), VirtualTime>,
}

impl ComingAnswers {
    #[inline(always)]
    pub fn prefetch(&self, upcoming: Upcoming) {
        upcoming.list(&self.by_asker, upcoming.asker());
    }

    pub fn encrypted(&mut self, node: NodeId, key: Digest, history: &History) {
        self.outbox(node, history).key = Some(key);
    }

    pub fn packed(&mut self, node: NodeId, records: u8, history: &History) {
        self.outbox(node, history).packed = Some(records);
    }

    /// The key with which the node has last encrypted at this instant, if it says.
    pub fn key(&self, node: NodeId, history: &History) -> Option<Digest> {
        self.outbox.key.filter(|_| self.outbox.of == Some((node, history.now)))
    }

    pub fn answered(&mut self, node: NodeId, asker: PeerTag, wire_id: Digest, history: &History) {
        let Some(asker_node) = history.node_of(asker) else { return };
        let open = history.request_answered(node, asker, wire_id).and_then(|(_, request)| {
            history[asker_node].request(request.id).filter(|&open| std::ptr::eq(open, request))
        });
        self.outbox(node, history).answers.push((asker_node, open.map(|open| (open.id, open.answers.len()))));
    }

    pub fn sent(
        &mut self,
        MemberDatagram { from, to, label, payload, .. }: MemberDatagram<'_>,
        history: &History,
    ) {
        let (outbox, digest) = (self.outbox(from, history), Digest::of(payload));
        outbox.parts.push(Part {
            to,
            label: *label,
            bytes: payload.len(),
            digest,
            key: outbox.key,
            records: outbox.packed.take(),
            arrived_at: None,
        });
    }

    /// Notes that a part has arrived, and gives its request if the node now has the whole of an answer.
    pub fn arrived(&mut self, datagram: MemberDatagram<'_>, history: &History) -> Option<RequestId> {
        let MemberDatagram { from, to, label, sent_at, payload, .. } = datagram;
        let (all, digest) = (self.to(to), Digest::of(payload));
        let found = all.iter().enumerate().find_map(|(index, coming)| {
            let parts = ((coming.peer, coming.sent_at) == (from, sent_at)).then_some(&coming.parts)?;
            Some((
                index,
                parts.iter().position(|part| (part.label.part, part.digest) == (label.part, digest))?,
            ))
        });
        let Some((index, place)) = found else {
            if label.kind == kind::Nodes {
                interrupt_by_unknown(all, to, from, history);
            }
            return None;
        };
        let request = history[to].request(all[index].request)?;
        interrupt_others(all, index, request);
        let coming = &mut all[index];
        if std::mem::take(&mut coming.is_interrupted) {
            coming.parts.iter_mut().for_each(|part| part.arrived_at = None);
        }
        coming.parts[place].arrived_at.get_or_insert(history.now);
        let is_whole = coming.is_all_sent() && coming.parts.iter().all(|part| part.arrived_at.is_some());
        let is_wanted = coming.total() == 1 || !coming.is_superseded;
        (is_whole && is_wanted && request.wire_id.is_some()).then_some(request.id)
    }

    /// Stops following the answers to a request, and gives them.
    pub fn take(&mut self, node: NodeId, request: RequestId) -> impl Iterator<Item = Coming> {
        self.to(node).extract_if(.., move |coming| coming.request == request)
    }

    /// Stops following what a peer has answered so far.
    pub fn forget_from(&mut self, node: NodeId, peer: NodeId) {
        self.to(node).retain(|coming| coming.peer != peer);
    }

    /// Stops following a peer's answers to each request that has several, since a part of any may have arrived unseen.
    pub fn forget_rivals(&mut self, node: NodeId, peer: NodeId, history: &History) {
        let has_several = |request| history[node].request(request).is_some_and(|it| it.answers.len() > 1);
        self.to(node).retain(|coming| coming.peer != peer || !has_several(coming.request));
    }

    pub fn forget_all(&mut self, node: NodeId) {
        self.to(node).clear();
    }

    fn to(&mut self, asker: NodeId) -> &mut Vec<Coming> {
        if self.outbox.of.is_some_and(|(sender, _)| sender != asker) {
            self.empty_outbox();
        }
        self.by_asker.get_mut(asker)
    }

    fn outbox(&mut self, node: NodeId, history: &History) -> &mut Outbox {
        if self.outbox.of != Some((node, history.now)) {
            self.empty_outbox();
            self.outbox.of = Some((node, history.now));
            self.outbox.unpaused = history[node].unpaused(history.now);
            self.outbox.due = self.outbox.unpaused + history[node].profile.command_deadline;
        }
        &mut self.outbox
    }

    fn empty_outbox(&mut self) {
        let Outbox { of, unpaused, due, answers, parts, key, packed } = &mut self.outbox;
        let Some((peer, sent_at)) = of.take() else { return };
        answers.sort_by_key(|&(asker, _)| asker);
        for answers in answers.chunk_by(|one, next| one.0 == next.0) {
            let asker = answers[0].0;
            let replies = replies(parts.iter().filter(|part| part.to == asker));
            let had_backlog = self.backlogs.remove(&(peer, asker)).is_some_and(|until| *unpaused <= until);
            if replies.len() < answers.len() + usize::from(had_backlog) {
                self.backlogs.insert((peer, asker), *due);
            } else if replies.len() == answers.len() {
                let followed = answers.iter().zip(replies).filter_map(|(&(_, open), parts)| {
                    let (request, answer) = open?;
                    Some(Coming {
                        request,
                        answer,
                        peer,
                        sent_at,
                        parts,
                        is_interrupted: false,
                        is_superseded: false,
                    })
                });
                self.by_asker.get_mut(asker).extend(followed);
            }
        }
        answers.clear();
        parts.clear();
        (*key, *packed) = (None, None);
    }
}

/// Divides what was sent to one peer into replies.
fn replies<'a>(sent: impl Iterator<Item = &'a Part>) -> Vec<Vec<Part>> {
    let mut replies: Vec<Vec<Part>> = Vec::new();
    for &part in sent {
        let is_sibling = |other: &Part| {
            (other.label.part != part.label.part || part.label.part == 0)
                && Label { part: part.label.part, ..other.label } == part.label
        };
        // Parts that state no place are taken in the order sent.
        let has_room = |reply: &[Part]| part.label.part != 0 || reply.len() < part.label.parts.into();
        match replies.last_mut().filter(|reply| has_room(reply) && reply.iter().all(is_sibling)) {
            Some(reply) => reply.push(part),
            None => replies.push(vec![part]),
        }
    }
    replies
}

/// A part of one answer has arrived. It interrupts each other answer to its request that has other records or keys.
fn interrupt_others(all: &mut [Coming], index: usize, request: &Request) {
    let looks =
        |coming: &Coming| Some((coming.key()?, coming.total(), &request.answers.get(coming.answer)?.records));
    let (answer, own) = (all[index].answer, looks(&all[index]));
    for other in all.iter_mut().filter(|other| other.request == request.id && other.answer != answer) {
        if own.is_none() || looks(other) != own {
            other.is_interrupted = true;
            other.is_superseded |= other.answer < answer;
        }
    }
}

/// A part has arrived that can be of any answer of the peer's that is not followed in full.
fn interrupt_by_unknown(all: &mut [Coming], node: NodeId, peer: NodeId, history: &History) {
    for index in 0..all.len() {
        let Some(request) = history[node].request(all[index].request).filter(|_| all[index].peer == peer)
        else {
            continue;
        };
        let is_followed =
            |answer| all.iter().any(|it| (it.request, it.answer) == (request.id, answer) && it.is_all_sent());
        if let Some(latest) = (0..request.answers.len()).rfind(|&answer| !is_followed(answer)) {
            all[index].is_interrupted = true;
            all[index].is_superseded |= all[index].answer < latest;
        }
    }
}
