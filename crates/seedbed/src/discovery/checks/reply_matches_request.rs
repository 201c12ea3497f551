//! `reply-matches-request`: a reply goes only to the request that caused it.
//!
//! The peer must have answered this very request before the datagram that ended it left, and every record in the reply
//! must come from such an answer. A stray reply that says just what the true one has already brought cannot be told from it.

use super::checker::Checker;
use super::names::Check;
use super::{EndedRequest, Findings, History, Observation, Rule};
use crate::discovery::excuses::Excuses;
use crate::discovery::history::Progress;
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
    let (Progress { heard, has_own_part, unfinished_answers, .. }, replies) =
        (request.progress, &history[peer].replies);
    let is_tapped = history[peer].profile.reports.wire;
    // A tap reports an answer at its last part, so later than a peer that paces its parts has sent the others.
    let is_reported_late = is_tapped && replies.are_paced;
    let may_be_cut =
        is_reported_late || history.is_excused(Excuses::UNFINISHED_ANSWER, peer, None, request.started);
    let may_be_unreported = !records.is_empty()
        && match has_own_part || replies.are_numbered {
            true => has_own_part && (unfinished_answers != 0 || (may_be_cut && request.answers.is_empty())),
            false => may_be_cut && (unfinished_answers != 0 || request.answers.is_empty()),
        };
    if request.wire_id.is_none() || !history[peer].profile.reports.answers || may_be_unreported {
        // Whatever the nodes report, the simulator knows whether anything came.
        if !heard && !is_excused() {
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
    // A stall or a pause may come between the parts too. The tap's label then shows whose part it is.
    let is_early_part = has_own_part
        && history.handled_by(node).is_some_and(|part| {
            request.started <= part.sent_at
                && request.wire_id.map(RequestId::of_wire_id) == Some(RequestId(part.label.request))
        });
    let sent_at = if is_reported_late || is_early_part {
        history.now
    } else {
        history.cause_sent_at(node, request.peer)
    };
    let may_have_left_sooner = is_tapped
        && !replies.are_numbered
        && (is_reported_late || history.is_excused(Excuses::HELD_UP, peer, None, request.started));
    let has_none_arrived = !has_own_part
        && !request.answers.iter().any(|answer| answer.has_arrived)
        && (heard || request.answers.iter().any(|answer| answer.left_by.is_some()))
        && !may_have_left_sooner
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

    #[test]
    fn the_stray_of_a_peer_that_sends_late_is_seen() {
        for (lag, is_paused) in [(millis(1), false), (millis(50), false), (millis(1), true)] {
            let ended_by = |pong: usize| {
                let mut fixture = Fixture::of(super::CHECK);
                let requests = [(); 2].map(|()| fixture.ask(ADA, BOB));
                let pongs = requests.map(|request| {
                    fixture.wait(millis(1)).answer(request, []);
                    if is_paused {
                        fixture.pause(BOB, lag)
                    } else {
                        fixture.wait(lag)
                    };
                    fixture.send(BOB, ADA, kind::Pong, vec![])
                });
                fixture.deliver(&pongs[pong]).end(requests[0], complete([]));
                fixture
            };
            ended_by(0).holds();
            ended_by(1).fails(STRAY);
        }
    }

    #[test]
    fn answers_that_wait_together_may_leave_in_any_order_and_be_sent_again() {
        for pong in 0..3 {
            let mut fixture = Fixture::of(super::CHECK);
            let requests = [(); 2].map(|()| fixture.ask(ADA, BOB));
            requests.iter().for_each(|&request| _ = fixture.wait(millis(1)).answer(request, []));
            let pongs = [(); 3].map(|()| fixture.wait(millis(1)).send(BOB, ADA, kind::Pong, vec![]));
            fixture.deliver(&pongs[pong]).end(requests[0], complete([])).holds();
        }
    }

    #[test]
    fn any_part_of_an_answer_shows_that_it_has_arrived_and_no_part_of_a_later_one_does() {
        for (order, gap) in [([1, 2], 1), ([2, 1], 1), ([2, 1], 0)] {
            for arriving in 0..4 {
                let mut fixture = Fixture::of(super::CHECK);
                let requests = [(); 2].map(|()| fixture.find_nodes(ADA, BOB, &[256]));
                let parts = requests.map(|request| {
                    fixture.wait(millis(1)).answer(request, [1, 2]);
                    let label = seedbed_node::Label::new(kind::Nodes);
                    order.map(|part| fixture.wait(millis(gap)).send(BOB, ADA, label.part(part, 2), vec![]))
                });
                fixture
                    .deliver(&parts.as_flattened()[arriving])
                    .end(requests[0], Reply::Partial(records([1])));
                if arriving < 2 { fixture.holds() } else { fixture.fails(STRAY) }
            }
        }
    }

    /// A tap sees Bob send a part of two for this request. It reports the answer at the last.
    fn tapped_part(fixture: &mut Fixture, request: Asked, part: u8) -> Packet {
        if part == 2 {
            let (peer, wire_id) = (tag(ADA), request.wire_id());
            fixture.emit(BOB, Event::Answered { peer, wire_id, records: records([1, 2]) });
        }
        let label = seedbed_node::Label::new(kind::Nodes).request(RequestId::of_wire_id(request.wire_id()).0);
        fixture.send(BOB, ADA, label.part(part, 2), vec![])
    }

    #[test]
    fn a_tapped_peers_stall_or_pace_excuses_only_the_requests_own_parts() {
        let gaps: [fn(&mut Fixture) -> &mut Fixture; 4] =
            [|it| it.stall(BOB, millis(1)), |it| it.pause(BOB, millis(1)), |it| it.wait(millis(1)), |it| it];
        for (gap, is_finished) in gaps.into_iter().flat_map(|gap| [(gap, true), (gap, false)]).take(7) {
            for (arriving, record) in [(0, 1), (1, 1), (2, 1), (2, 3)] {
                let mut fixture =
                    Fixture::with(super::CHECK, Profile { reports: Reports::TAPPED, ..PROFILE });
                let [other, request] = [(); 2].map(|()| fixture.find_nodes(ADA, BOB, &[256]));
                let parts = [
                    tapped_part(&mut fixture, other, 1),
                    tapped_part(gap(&mut fixture), other, 2),
                    tapped_part(&mut fixture, request, 1),
                ];
                gap(&mut fixture);
                if is_finished {
                    tapped_part(&mut fixture, request, 2);
                }
                fixture.deliver(&parts[arriving]).end(request, Reply::Partial(records([record])));
                match arriving < 2 || (is_finished && record == 3) {
                    true => fixture.fails(STRAY),
                    false => assert_eq!(fixture.failed_checks(), []),
                }
            }
        }
    }

    #[test]
    fn nor_does_it_excuse_a_part_for_an_earlier_request_with_the_same_id() {
        let mut fixture = Fixture::with(super::CHECK, Profile { reports: Reports::TAPPED, ..PROFILE });
        let old = fixture.find_nodes(ADA, BOB, &[256]);
        let [stray, _] = [1, 2].map(|part| tapped_part(&mut fixture, old, part));
        let new = fixture.wait(millis(1)).restart(ADA).ask_again(old);
        tapped_part(&mut fixture, new, 1);
        tapped_part(fixture.stall(BOB, millis(1)), new, 2);
        fixture.deliver(&stray).end(new, Reply::Partial(records([1]))).fails(STRAY);
    }
}
