//! `reply-matches-request`: a reply goes only to the request that caused it.
//!
//! The peer must have answered this very request before the datagram that ended it left, and every record in the reply
//! must come from such an answer. A stray reply that says just what the true one has already brought cannot be told from it.

use super::checker::Checker;
use super::names::Check;
use super::{EndedRequest, Findings, History, Observation, Rule};
use crate::discovery::excuses::Excuses;
use seedbed_node::discovery::{RecordTags, RequestId};

const CHECK: Check = Check::ReplyMatchesRequest;

#[derive(Default)]
pub(super) struct ReplyMatchesRequest;

impl Checker for ReplyMatchesRequest {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        if let Observation::RequestOver(ended) = seen
            && !ended.inferred
            && let Some(records) = ended.reply.records()
        {
            judge(ended, records, history, findings);
        }
    }
}

fn judge(ended: &EndedRequest<'_>, records: &RecordTags, history: &History, findings: &mut Findings) {
    let &EndedRequest { node, request, peer: Some(peer), .. } = ended else { return };
    let is_excused = || history.is_excused(Rule::ReplyMatchesRequest, node, peer, request.started);
    // A tap reports an answer at its last part, so later than a peer that paces its parts has sent the others.
    let is_reported_late = history[peer].profile.reports.wire && history[peer].paces_parts;
    let may_be_unreported = !records.is_empty()
        && (request.answers.is_empty() || request.progress.unfinished_answers != 0)
        && (is_reported_late || history.is_excused(Excuses::UNFINISHED_ANSWER, peer, None, request.started));
    if request.wire_id.is_none() || !history[peer].profile.reports.answers || may_be_unreported {
        // Whatever the nodes report, the simulator knows whether anything came.
        if !request.progress.heard && !is_excused() {
            let (name, id, peer_name) = (&history[node].name, request.id.0, &history[peer].name);
            let message =
                format!("{name}'s request {id} ended with a reply, though none has arrived from {peer_name}");
            findings.fail(CHECK, "a request ended with a reply that never came", [node, peer], message);
        }
        return;
    }
    findings.exercise(Rule::ReplyMatchesRequest);
    let (name, id, peer_name) = (&history[node].name, request.id.0, &history[peer].name);
    let circumstance = if request.shares_wire_id {
        "while two open requests had one id"
    } else {
        "with no other open request of that id"
    };
    let cause = ("a request took another's reply", circumstance);
    // A stall may come between the parts too. The tap's label then shows whose part it is.
    let is_early_part = history.is_excused(Excuses::UNFINISHED_ANSWER, peer, None, request.started)
        && history.handled_by(node).is_some_and(|part| {
            request.started <= part.sent_at
                && request.wire_id.map(RequestId::of_wire_id) == Some(RequestId(part.label.request))
        });
    let sent_at = if is_reported_late || is_early_part {
        history.now
    } else {
        history.cause_sent_at(node, request.peer)
    };
    // An answer is known by the instant at which it left, unless its parts can have left later.
    let has_none_arrived = !request.answers.iter().any(|answer| answer.has_arrived)
        && history[peer].answers_at_once == Some(true)
        && !history.is_excused(Excuses::HELD_UP, peer, None, request.started)
        && !is_excused();
    if has_none_arrived || request.answers.first().is_none_or(|first| first.at > sent_at) {
        let message =
            format!("{name}'s request {id} ended with a reply that {peer_name} gave to another request");
        findings.fail(CHECK, cause, [node, peer], message);
    } else if request.answers.iter().all(|answer| answer.records != *records) {
        let answered = |record| request.answers.iter().any(|answer| answer.records.contains(record));
        let strays: RecordTags = records.iter().filter(|&record| !answered(record)).collect();
        if !strays.is_empty() {
            let strays = history.list(&strays);
            let message =
                format!("the reply to {name}'s request {id} holds {strays}, which {peer_name} never gave it");
            findings.fail(CHECK, cause, [node, peer], message);
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    const STRAY: &str = "a request took another's reply";

    #[test]
    fn a_reply_drawn_from_the_answers_holds() {
        let mut fixture = Fixture::of(super::CHECK);
        let request = fixture.ask(ADA, BOB);
        fixture
            .answer(request, [1, 2])
            .answer(request, [3])
            .end(request, Reply::Partial(records([3, 1])))
            .holds();
    }

    #[test]
    fn a_record_that_no_answer_held_fails() {
        let mut fixture = Fixture::of(super::CHECK);
        let request = fixture.ask(ADA, BOB);
        fixture.answer(request, [1, 2]).end(request, complete([1, 2, 3])).fails(STRAY);
    }

    #[test]
    fn the_answer_to_an_earlier_boots_request_with_the_same_id_fails() {
        let mut fixture = Fixture::of(super::CHECK);
        let old = fixture.ask(ADA, BOB);
        let new = fixture.wait(millis(1)).restart(ADA).ask_again(old);
        fixture.answer(old, []).end(new, complete([])).fails(STRAY);
    }

    #[test]
    fn a_reply_that_left_before_the_true_answer_fails() {
        let mut fixture = Fixture::of(super::CHECK);
        let stray = fixture.send(BOB, ADA, kind::Pong, vec![]);
        let request = fixture.wait(millis(1)).ask(ADA, BOB);
        fixture.answer(request, []).deliver(&stray).end(request, complete([])).fails(STRAY);
    }

    #[test]
    fn after_a_stall_an_answer_need_not_be_for_the_datagram_that_arrived_last() {
        let mut fixture = Fixture::of(super::CHECK);
        let older = fixture.send(ADA, BOB, kind::Ping, vec![]);
        let request = fixture.wait(millis(1)).ask(ADA, BOB);
        let answered = Event::Answered { peer: tag(ADA), wire_id: request.wire_id(), records: records([]) };
        fixture.stall(BOB, millis(1)).deliver(&older).emit(BOB, answered).end(request, complete([])).holds();
    }

    #[test]
    fn a_reply_that_is_only_claimed_fails_even_if_no_answer_is_reported() {
        let mut fixture = Fixture::with(super::CHECK, Profile { reports: Reports::NONE, ..PROFILE });
        let request = fixture.ask(ADA, BOB);
        let pong = fixture.send(BOB, ADA, kind::Pong, vec![]);
        fixture.deliver(&pong).end(request, complete([])).undecided();
        fixture.ping(ADA, BOB).fails("a request ended with a reply that never came");
    }

    #[test]
    fn a_stray_reply_is_seen_even_if_the_true_one_is_on_its_way_and_says_the_same() {
        let ended_by = |pong: usize| {
            let mut fixture = Fixture::of(super::CHECK);
            let requests = [(); 2].map(|()| fixture.ask(ADA, BOB));
            let pongs = requests.map(|request| {
                fixture.wait(millis(1)).answer(request, []).send(BOB, ADA, kind::Pong, vec![])
            });
            fixture.deliver(&pongs[pong]).end(requests[0], complete([]));
            fixture
        };
        ended_by(0).holds();
        ended_by(1).fails("a request took another's reply");
    }

    #[test]
    fn a_peer_may_send_its_answer_later_than_it_reports_it() {
        let mut fixture = Fixture::of(super::CHECK);
        let request = fixture.ask(ADA, BOB);
        let pong = fixture.answer(request, []).wait(millis(1)).send(BOB, ADA, kind::Pong, vec![]);
        fixture.deliver(&pong).end(request, complete([])).holds();
    }

    #[test]
    fn a_part_may_arrive_before_a_stalled_peers_tap_has_seen_the_whole_answer() {
        let first_part_taken = |is_stalled| {
            let mut fixture = Fixture::with(super::CHECK, Profile { reports: Reports::TAPPED, ..PROFILE });
            let request = fixture.find_nodes(ADA, BOB, &[256]);
            let [first, ..] = fixture.split_reply(BOB, ADA);
            if is_stalled {
                fixture.stall(BOB, millis(50));
            }
            fixture.deliver(&first).end(request, Reply::Partial(records([1])));
            fixture
        };
        first_part_taken(true).undecided();
        first_part_taken(false).fails(STRAY);
    }

    #[test]
    fn a_stall_excuses_nothing_once_the_whole_answer_has_left() {
        let mut fixture = Fixture::with(super::CHECK, Profile { reports: Reports::TAPPED, ..PROFILE });
        let request = fixture.ask(ADA, BOB);
        let [first, ..] = fixture.stall(BOB, millis(50)).answer(request, [1, 2, 3]).split_reply(BOB, ADA);
        fixture.deliver(&first).end(request, Reply::Partial(records([4]))).fails(STRAY);
    }

    #[test]
    fn a_tapped_peer_may_send_its_parts_one_by_one() {
        for (arriving, reply) in [(&[1, 0][..], complete([1, 2])), (&[0], Reply::Partial(records([1])))] {
            let mut fixture = Fixture::with(super::CHECK, Profile { reports: Reports::TAPPED, ..PROFILE });
            let (request, label) = (fixture.ask(ADA, BOB), seedbed_node::Label::new(kind::Nodes));
            let first = fixture.send(BOB, ADA, label.part(1, 2), vec![]);
            let last =
                fixture.wait(millis(1)).answer(request, [1, 2]).send(BOB, ADA, label.part(2, 2), vec![]);
            arriving.iter().for_each(|&part| _ = fixture.deliver([&first, &last][part]));
            fixture.end(request, reply).holds();
        }
    }

    #[test]
    fn only_a_datagram_that_can_be_the_reply_backs_a_claim_of_one() {
        let claimed = |kind| {
            let mut fixture = Fixture::with(super::CHECK, Profile { reports: Reports::NONE, ..PROFILE });
            let request = fixture.ask(ADA, BOB);
            let datagram = fixture.send(BOB, ADA, kind, vec![]);
            fixture.deliver(&datagram).end(request, complete([]));
            fixture
        };
        [kind::Pong, kind::Message, kind::Handshake].into_iter().for_each(|kind| claimed(kind).undecided());
        for other in
            [kind::Challenge, kind::Opener, kind::Ping, kind::FindNodes, kind::Nodes, kind::TalkReply]
        {
            claimed(other).fails("a request ended with a reply that never came");
        }
    }

    #[test]
    fn a_part_that_left_before_a_stall_is_of_the_answer_that_the_tap_reports_after_it() {
        let ended_by_part_of = |index: usize| {
            let mut fixture = Fixture::with(super::CHECK, Profile { reports: Reports::TAPPED, ..PROFILE });
            let requests = [(); 2].map(|()| fixture.find_nodes(ADA, BOB, &[256]));
            let label = seedbed_node::Label::new(kind::Nodes)
                .request(RequestId::of_wire_id(requests[index].wire_id()).0);
            let first = fixture.send(BOB, ADA, label.part(1, 2), vec![]);
            fixture.stall(BOB, millis(1)).answer(requests[0], [1, 2]).send(
                BOB,
                ADA,
                label.part(2, 2),
                vec![],
            );
            fixture.deliver(&first).end(requests[0], Reply::Partial(records([1])));
            fixture
        };
        ended_by_part_of(0).holds();
        ended_by_part_of(1).fails(STRAY);
    }
}
