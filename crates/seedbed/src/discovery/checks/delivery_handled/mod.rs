//! `delivery-handled`: a node acts on each request and each whole reply that reaches it, and waits for the reply.
//!
//! The checks on whole requests must excuse a disturbed pair. This one judges single steps, by what is known to have
//! arrived, so it holds during any faults.

mod old_keys;

use super::checker::Checker;
use super::coming_answers::ComingAnswers;
use super::duties::Duties;
use super::names::Check;
use super::partial_replies::must_keep_parts;
use super::{EndedRequest, Findings, History, Observation, Rule};
use crate::discovery::excuses::Excuses;
use crate::discovery::history::{Carried, NodeMap, Upcoming};
use crate::discovery::observation::{MemberDatagram, canonical};
use old_keys::OldKeys;
use rustc_hash::{FxHashMap, FxHashSet};
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{
    Digest, Event, PeerTag, RecordTag, RecordTags, Reply, RequestId, WireEvent, kind,
};

const CHECK: Check = Check::DeliveryHandled;

/// What a datagram obliges its receiver to do. Challenging the sender will do instead, since the node may be unable to
/// read it.
#[derive(Clone, Copy)]
struct Owed {
    peer: NodeId,
    act: Act,
    /// The request, if it is known, and whether the node has reported an answer with its id.
    request: Option<Carried>,
    is_answered: bool,
    sent_at: VirtualTime,
    arrived_at: VirtualTime,
    /// The same on the node's unpaused clock.
    arrived_unpaused: VirtualTime,
    /// Its digest, if it is a handshake.
    handshake: Option<Digest>,
}

#[derive(Clone, Copy, PartialEq)]
enum Act {
    Answer,
    /// Answer the request that a handshake carries.
    AnswerHandshake,
    Complete(RequestId),
}

/// Whether a node is held to what a datagram asks.
#[derive(Clone, Copy, PartialEq)]
enum Binds {
    Yes,
    /// Only once the node shows that it has accepted this handshake.
    IfAccepted,
    No,
}

impl Owed {
    fn id(&self) -> Option<RequestId> {
        self.request.map(|request| request.id)
    }

    fn may_be_errand(&self) -> bool {
        self.act == Act::AnswerHandshake && self.request.is_some_and(|request| request.is_inferred)
    }

    fn rule(&self) -> Rule {
        if matches!(self.act, Act::Complete(_)) { Rule::ReplyAccepted } else { Rule::RequestAnswered }
    }
}

pub(super) struct DeliveryHandled {
    /// What the node that got the latest datagram owes. Most nodes pay at once, so it becomes a duty only later.
    latest: Option<(NodeId, Owed, Binds)>,
    duties: Duties<Owed>,
    /// The last handshake from each peer, if the node has neither answered it nor shown that it accepted it.
    unaccepted: NodeMap<Vec<Owed>>,
    /// When the last handshake arrived that a node may have accepted unseen before it challenged that peer.
    challenged_after: FxHashMap<(NodeId, NodeId), VirtualTime>,
    /// The handshakes that carry no request, or one that was answered before a tap showed them to be accepted.
    idle_handshakes: FxHashSet<Digest>,
    /// The handshake that the next acceptance is about, if a tap has said so.
    accepting: Option<Digest>,
    coming: ComingAnswers,
    old_keys: OldKeys,
    /// When each node last got what can be a part of a reply from a peer that is not ours.
    foreign_part_at: NodeMap<Option<VirtualTime>>,
    /// Whether each node paid its last debt as the datagram arrived.
    was_prompt: NodeMap<bool>,
    /// The node whose timer fired last, when, and the position of that in the event log.
    woken: Option<(NodeId, VirtualTime, u64)>,
}

impl Default for DeliveryHandled {
    fn default() -> Self {
        let (latest, unaccepted, idle_handshakes, coming, foreign_part_at, was_prompt, woken) =
            Default::default();
        DeliveryHandled {
            latest,
            duties: Duties::new(CHECK),
            unaccepted,
            challenged_after: FxHashMap::default(),
            idle_handshakes,
            accepting: None,
            coming,
            old_keys: OldKeys::default(),
            foreign_part_at,
            was_prompt,
            woken,
        }
    }
}

impl Checker for DeliveryHandled {
    #[inline(always)]
    fn prefetch(&self, upcoming: Upcoming) {
        self.coming.prefetch(upcoming);
    }

    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        match seen {
            Observation::Delivered { datagram, again, astray } => {
                self.defer_latest(history, findings);
                if !history.is_excused(Excuses::TIMER_MAY_OVERTAKE, datagram.to, None, history.now) {
                    self.delivered(datagram, again, astray, history, findings);
                } else if datagram.label.kind == kind::Nodes {
                    self.coming.forget_from(datagram.to, datagram.from);
                }
            }
            Observation::Woke { node } => {
                self.woken = Some((node, history.now, history.position));
                self.defer_latest(history, findings);
            }
            Observation::ForgedPart { node, peer, .. } => self.coming.forget_rivals(node, peer, history),
            Observation::Crashed { .. } => self.defer_latest(history, findings),
            Observation::ReadLate { node, since }
                if history.is_excused(Excuses::DROPPING, node, None, history.now) =>
            {
                self.defer_latest(history, findings);
                self.duties.close_all(node, |owed| owed.arrived_at >= since, findings);
                self.unaccepted.get_mut(node).retain(|owed| owed.arrived_at < since);
                self.coming.forget_all(node);
            }
            Observation::Sent(datagram) => self.sent(datagram, history, findings),
            Observation::Emitted { node, event } => match *event {
                Event::Encrypted { key, .. } => self.coming.encrypted(node, key, history),
                Event::Packed(records) => self.coming.packed(node, records, history),
                Event::Wire(WireEvent::Accepting { handshake }) => self.accepting = Some(handshake),
                Event::HandshakeAccepted { peer } => {
                    self.accepted(node, peer, history.now, history, findings)
                }
                Event::Answered { peer, wire_id, ref records } => {
                    self.coming.answered(node, peer, wire_id, history);
                    self.answered(node, peer, RequestId::of_wire_id(wire_id), records, history);
                    // To read what followed a handshake, a node must have accepted it.
                    if !history[node].profile.reports.handshakes
                        && let Some(request) = history.answering(node, peer)
                    {
                        self.accepted(node, peer, request.sent_at, history, findings);
                    }
                }
                _ => {}
            },
            Observation::RequestOver(ended) if !ended.inferred => {
                let followed = Vec::from_iter(
                    self.coming
                        .take(ended.node, ended.request.id)
                        .filter(|coming| !ended.reply.is_complete() && coming.parts[0].label.parts > 1),
                );
                // A timer may end the request at the very instant that its reply is read, or while that waits in a queue.
                let member = &history[ended.node];
                let may_queue = member.may_lag && !*self.was_prompt.get_mut(ended.node);
                must_keep_parts(ended, &followed, may_queue, history, findings);
                let is_paid = |owed: &Owed| {
                    owed.act == Act::Complete(ended.request.id)
                        && (ended.reply.is_complete()
                            || may_queue
                            || (member.may_lag && owed.arrived_unpaused == member.unpaused(history.now))
                            || member.has_just_read(owed.arrived_at, history.now))
                };
                self.pay(ended.node, is_paid, history, findings);
                // A node may refuse at once to send a request, and an earlier timer of that instant is not what ended it.
                let progress = ended.request.progress;
                let has_left = if member.profile.reports.wire {
                    progress.seen_leaving_at.is_some()
                } else {
                    progress.sent
                };
                if self.woken.is_some_and(|(node, at, position)| {
                    (node, at) == (ended.node, history.now)
                        && (has_left || ended.request.position <= position)
                }) {
                    must_have_waited(ended, *self.foreign_part_at.get_mut(ended.node), history, findings);
                }
            }
            Observation::Booted { node, .. } => {
                self.coming.forget_all(node);
                self.unaccepted.get_mut(node).clear();
            }
            _ => {}
        }
        if !seen.begins().is_empty() {
            self.release(seen, history, findings);
        }
        if let Some((node, owed)) = self.duties.overdue(seen, history, findings)
            && !history.may_have_dropped_any(node, owed.arrived_at)
        {
            // A node may send its parts one by one, for as long as the request can be open.
            let may_be_leaving = owed.rule() == Rule::RequestAnswered
                && (history.now <= owed.arrived_at + history[owed.peer].profile.request_deadline
                    || history.is_excused(Excuses::HELD_UP, node, None, owed.arrived_at));
            match history.time_for_next_part(node, owed.peer).filter(|_| may_be_leaving) {
                Some(time) => self.duties.open(node, owed, time, history, findings),
                None => report(node, owed, history, findings),
            }
        }
    }
}

impl DeliveryHandled {
    /// Drops what a node owes, if the disturbance that is beginning excuses it.
    fn release(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        let is_excused = |owed: &Owed| history.begins_excuse(owed.rule(), seen);
        let may_be_overtaken = history.begins_excuse(Excuses::TIMER_MAY_OVERTAKE, seen);
        self.latest
            .take_if(|(debtor, owed, _)| *debtor == seen.node() && (may_be_overtaken || is_excused(owed)));
        self.duties.close_all(seen.node(), is_excused, findings);
    }

    #[inline(always)]
    fn sent(&mut self, datagram: MemberDatagram<'_>, history: &History, findings: &mut Findings) {
        let MemberDatagram { from, to, label, payload, .. } = datagram;
        match label.kind {
            kind::Challenge => {
                self.coming.forget_from(from, to);
                self.old_keys.challenged(from, to, history, findings);
                let unseen =
                    self.debts(from).find(|owed| (owed.peer, owed.act) == (to, Act::AnswerHandshake));
                if let Some(arrived_at) = unseen.map(|owed| owed.arrived_at) {
                    self.challenged_after.insert((from, to), arrived_at);
                }
                self.pay(from, |owed| owed.peer == to, history, findings);
            }
            kind::Handshake => {
                self.old_keys.handshake_sent(from, to, self.coming.key(from, history), history);
                if history.may_be_replying(from, to) {
                    self.idle_handshakes.insert(Digest::of(payload));
                }
            }
            kind::Pong | kind::Nodes | kind::TalkReply => {
                self.coming.sent(datagram, history);
                if history.may_be_any_part(datagram) {
                    let remedy = "label each part of a reply with its place and total";
                    findings.blind_spot = Some((Rule::RequestAnswered, remedy));
                }
                if !history.completes_reply(datagram) {
                    return;
                }
                let may_be_own_ping = label.kind == kind::Pong && !history[to].reports_own_pings;
                let is_payable = |owed: &Owed| {
                    owed.peer == to
                        && owed.rule() == Rule::RequestAnswered
                        && (owed.is_answered
                            || owed.request.is_none()
                            || (may_be_own_ping && owed.may_be_errand()))
                };
                // Each answer needs a reply of its own.
                let id = self
                    .debts(from)
                    .filter(|owed| owed.is_answered && is_payable(owed))
                    .find_map(|owed| owed.id());
                let is_paid = |owed: &Owed| is_payable(owed) && (!owed.is_answered || owed.id() == id);
                if let Some((debtor, owed @ Owed { act: Act::AnswerHandshake, .. }, Binds::Yes)) = self.latest
                    && (debtor, owed.arrived_at) == (from, history.now)
                    && is_paid(&owed)
                    && let Some(key) = self.coming.key(from, history)
                {
                    self.old_keys.answered(from, to, key, owed.sent_at, history);
                }
                if history[from].profile.reports.wire {
                    let latest = self.latest.iter().filter(|it| (it.0, it.2) == (from, Binds::IfAccepted));
                    let unaccepted = latest.map(|it| &it.1).chain(&*self.unaccepted.get_mut(from));
                    self.idle_handshakes
                        .extend(unaccepted.filter(|owed| is_paid(owed)).filter_map(|owed| owed.handshake));
                }
                self.pay(from, is_paid, history, findings);
            }
            _ => {}
        }
    }

    /// What the node owes, or may owe. The latest datagram comes first.
    fn debts(&mut self, node: NodeId) -> impl Iterator<Item = &mut Owed> {
        let latest =
            self.latest.iter_mut().filter(move |(debtor, ..)| *debtor == node).map(|(_, owed, _)| owed);
        latest.chain(self.duties.of_mut(node)).chain(self.unaccepted.get_mut(node))
    }

    /// Notes that a whole reply to this peer can be the answer to the request with this id.
    fn answered(
        &mut self,
        node: NodeId,
        peer: PeerTag,
        id: RequestId,
        records: &RecordTags,
        history: &History,
    ) {
        let is_own_record = records.iter().map(RecordTag::peer).eq(history[node].tag());
        for owed in self.debts(node).filter(|owed| history[owed.peer].tag() == Some(peer)) {
            if is_own_record && owed.may_be_errand() && !owed.is_answered {
                owed.request = None;
            }
            owed.is_answered |= owed.id() == Some(id);
        }
        // The event says which request is being handled. A tap's comes only as the reply leaves.
        if let Some((debtor, owed @ Owed { request: None, act: Act::Answer | Act::AnswerHandshake, .. }, _)) =
            &mut self.latest
            && *debtor == node
            && !history[node].may_lag
            && history
                .answering(node, peer)
                .is_some_and(|it| (it.from, it.sent_at) == (owed.peer, owed.sent_at))
        {
            (owed.request, owed.is_answered) = (Some(Carried { id, is_inferred: false }), true);
        }
    }

    fn delivered(
        &mut self,
        datagram: MemberDatagram<'_>,
        again: bool,
        astray: bool,
        history: &History,
        findings: &mut Findings,
    ) {
        let MemberDatagram { from: peer, to: node, label, sent_at, source, payload, .. } = datagram;
        // A node may say nothing of a packet that it cannot read while its last challenge is unanswered.
        // That may be one which it failed to send. Nor does a challenge show, if it goes to an address's new owner.
        let (member, now) = (&history[node], history.now);
        let may_be_unreadable = || label.kind == kind::Opener || !history.has_keys_for(datagram);
        let may_ignore = |rule: Rule| {
            astray
                || (history.challenges.may_be_open(node, peer, member.unpaused(now)) && may_be_unreadable())
                || history.is_excused(rule, node, None, now)
        };
        if !history[peer].is_ours && [kind::Nodes, kind::Message].contains(&label.kind) {
            *self.foreign_part_at.get_mut(node) = Some(now);
        }
        let can_answer = member.is_ready() && Rule::RequestAnswered.judges(&member.profile);
        let mut may_be_mistaken = false;
        let (act, binds) = match label.kind {
            kind::Opener | kind::Ping | kind::FindNodes | kind::TalkRequest => {
                // A node may limit its challenges to one address, whose last owner may have used them up.
                let may_lack_room =
                    history.challenges.may_be_open_at(node, canonical(*source), member.unpaused(now))
                        && may_be_unreadable();
                let is_owed = can_answer && !again && !may_lack_room && !may_ignore(Rule::RequestAnswered);
                (Act::Answer, if is_owed { Binds::Yes } else { Binds::No })
            }
            kind::Handshake => {
                // The next handshake that a slow node accepts may be the one before this.
                let earlier = self.unaccepted.get_mut(node).extract_if(.., |earlier| earlier.peer == peer);
                let earlier_at = earlier
                    .map(|earlier| earlier.arrived_at)
                    .max()
                    .max(self.challenged_after.remove(&(node, peer)));
                may_be_mistaken = member.may_lag
                    && earlier_at.is_some_and(|at| now <= at + member.profile.command_deadline);
                let is_owed = can_answer
                    && !astray
                    && !self.idle_handshakes.contains(&Digest::of(payload))
                    && (member.profile.reports.handshakes
                        || history
                            .challenges
                            .answered_by(node, Digest::of(payload), now)
                            .is_some_and(|it| it.is_surely_open(peer, canonical(*source))));
                (Act::AnswerHandshake, if is_owed { Binds::IfAccepted } else { Binds::No })
            }
            kind::Pong | kind::Nodes | kind::TalkReply if may_ignore(Rule::ReplyAccepted) => {
                return self.coming.forget_from(node, peer);
            }
            kind::Pong | kind::Nodes | kind::TalkReply => {
                let Some(request) = self.coming.arrived(datagram, history) else { return };
                (Act::Complete(request), Binds::Yes)
            }
            _ => return,
        };
        let is_asked = !matches!(act, Act::Complete(_)) && label.kind != kind::Opener && !may_be_mistaken;
        let request = is_asked.then(|| history.request_in(datagram)).flatten();
        let (arrived_unpaused, handshake) =
            (member.unpaused(now), (act == Act::AnswerHandshake).then(|| Digest::of(payload)));
        let owed = Owed {
            peer,
            act,
            request,
            is_answered: false,
            sent_at,
            arrived_at: now,
            arrived_unpaused,
            handshake,
        };
        if binds == Binds::Yes {
            findings.exercise(owed.rule());
        }
        self.latest = Some((node, owed, binds));
    }

    /// Holds a node to the request in the peer's last handshake, if that had been sent by this time. A tap shows
    /// that a handshake was accepted only when its keys are first used, which may be for a retry, or after another has come.
    fn accepted(
        &mut self,
        node: NodeId,
        peer: PeerTag,
        sent_by: VirtualTime,
        history: &History,
        findings: &mut Findings,
    ) {
        let named = self.accepting.take();
        let binds = |owed: &Owed| {
            history[owed.peer].tag() == Some(peer)
                && (named.is_none() || named == owed.handshake)
                && owed.sent_at <= sent_by
                && !history.is_excused(Rule::RequestAnswered, node, None, owed.arrived_at)
        };
        if let Some((debtor, owed, state @ Binds::IfAccepted)) = &mut self.latest
            && *debtor == node
            && binds(owed)
            && history.handled_by(node).is_some()
        {
            *state = Binds::Yes;
            return findings.exercise(Rule::RequestAnswered);
        }
        for owed in self.unaccepted.get_mut(node).extract_if(.., |owed| binds(owed)) {
            if !history.is_excused(Excuses::OTHER_HANDSHAKE, node, owed.peer, owed.arrived_at) {
                findings.exercise(Rule::RequestAnswered);
                self.duties.open(node, owed, history[node].profile.command_deadline, history, findings);
            }
        }
    }

    /// A slow node may pay several debts with one act. But an act on a datagram as it arrives pays for that one alone, or
    /// a retry would hide that the first was ignored.
    fn pay(
        &mut self,
        node: NodeId,
        is_paid: impl Fn(&Owed) -> bool,
        history: &History,
        findings: &mut Findings,
    ) {
        let latest = self.latest.take_if(|(debtor, owed, _)| *debtor == node && is_paid(owed));
        let is_prompt = latest.is_some_and(|(_, owed, _)| owed.arrived_at == history.now);
        let member = &history[node];
        let was_held_up = |owed: &Owed| {
            member.has_just_read(owed.arrived_at, history.now)
                || history.is_excused(Excuses::INTERRUPTED, node, None, owed.arrived_at)
        };
        let is_settled = |owed: &Owed| is_paid(owed) && (!is_prompt || was_held_up(owed));
        if self.duties.close_all(node, is_settled, findings) || latest.is_some() {
            *self.was_prompt.get_mut(node) = is_prompt;
        }
        self.unaccepted.get_mut(node).retain(|owed| !is_settled(owed));
    }

    fn defer_latest(&mut self, history: &History, findings: &mut Findings) {
        match self.latest.take() {
            Some((node, owed, Binds::Yes)) => {
                self.duties.open(node, owed, history[node].profile.command_deadline, history, findings);
            }
            Some((node, owed, Binds::IfAccepted)) => self.unaccepted.get_mut(node).push(owed),
            Some((.., Binds::No)) | None => {}
        }
    }
}

fn report(
    node: NodeId,
    Owed { peer, act, arrived_at, .. }: Owed,
    history: &History,
    findings: &mut Findings,
) {
    let (name, peer_name) = (&history[node].name, &history[peer].name);
    let (cause, message) = match act {
        Act::AnswerHandshake => (
            "the request in a handshake was ignored",
            format!(
                "{name} accepted the handshake that arrived from {peer_name} at {arrived_at}, and sent no whole answer with the id of the request in it"
            ),
        ),
        Act::Answer => (
            "a request arrived and was ignored",
            format!(
                "{name} sent neither a challenge nor a whole answer with its id for a request or opener that arrived from {peer_name} at {arrived_at}"
            ),
        ),
        Act::Complete(RequestId(id)) => (
            "a whole reply arrived and was ignored",
            format!(
                "{name}'s request {id} was not completed, though all of {peer_name}'s reply had arrived at {arrived_at}"
            ),
        ),
    };
    findings.fail(CHECK, cause, [node, peer], message);
}

/// Fails if a timer ended the request sooner than the profile says that the node waits.
fn must_have_waited(
    ended: &EndedRequest<'_>,
    foreign_part_at: Option<VirtualTime>,
    history: &History,
    findings: &mut Findings,
) {
    let &EndedRequest { node, request, reply: Reply::Missing, peer, .. } = ended else { return };
    let member = &history[node];
    // When one request times out, a node may give up on all its requests to that peer. One that is not ours can keep an
    // old request alive for any length of time, by sending more parts.
    let has_lately_sent_part =
        foreign_part_at.is_some_and(|at| history.now <= at + member.profile.request_deadline);
    if (history.is_foreign(request.peer) && has_lately_sent_part)
        || history.prompted_by(node).is_some()
        || !Rule::WaitsForReply.judges(&member.profile)
        || member.may_have_waited_before(request)
        || history.is_excused(Rule::WaitsForReply, node, None, request.started)
        || history.is_excused(Excuses::OUT_OF_ORDER, node, None, history.now)
    {
        return;
    }
    findings.exercise(Rule::WaitsForReply);
    let (waited, timeout) = (history.now - request.started, member.profile.reply_timeout);
    if waited < timeout {
        let message = format!(
            "{} gave up its request {} to {} after {waited:?}; its timeout is {timeout:?}",
            member.name,
            request.id.0,
            history.name_of(request.peer),
        );
        findings.fail(CHECK, "a request timed out too soon", [node].into_iter().chain(peer), message);
    }
}

#[cfg(test)]
mod tests;
