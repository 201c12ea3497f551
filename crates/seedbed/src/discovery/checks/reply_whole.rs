//! `reply-whole`: a reply reported complete holds every record of one answer.
//!
//! Parts have no index, so a node cannot tell apart two different answers that one boot gave to one request, and that
//! case is excused. Answers from different boots come under different keys, and must not be mixed, even in a partial reply. A
//! reply with more parts than the node's profile says that it reads need not be whole.

use super::checker::Checker;
use super::names::Check;
use super::partial_replies::FILLED_BYTES_MIN;
use super::{EndedRequest, Findings, History, Observation, Rule};
use crate::discovery::circumstances::STALLED;
use crate::discovery::excuses::Excuses;
use crate::discovery::history::{Answer, NodeMap, Request, Upcoming};
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{RecordTags, RequestId};
use std::collections::{BTreeSet, VecDeque};

const CHECK: Check = Check::ReplyWhole;

/// How many of the parts that last reached a node are remembered, to say what led to a violation.
const PARTS_KEPT: usize = 32;

/// The arrival of one part of a reply.
struct Part {
    from: NodeId,
    sent_at: VirtualTime,
    arrived_at: VirtualTime,
    /// The numbers in its label.
    part: u8,
    parts: u8,
    request: u32,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct ReplyWhole {
    latest_parts: NodeMap<VecDeque<Part>>,
}

impl Checker for ReplyWhole {
    #[inline(always)]
    fn prefetch(&self, upcoming: Upcoming) {
        if upcoming.asker() == upcoming.to {
            upcoming.list_in(&self.latest_parts, upcoming.to, |parts| {
                parts.front().map_or(&[], std::slice::from_ref)
            });
        }
    }

    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        if let Observation::Delivered { datagram, .. } = seen
            && datagram.label.parts > 1
        {
            let parts = self.latest_parts.get_mut(datagram.to);
            if parts.len() == PARTS_KEPT {
                parts.pop_front();
            }
            parts.push_back(Part {
                from: datagram.from,
                sent_at: datagram.sent_at,
                arrived_at: history.now,
                part: datagram.label.part,
                parts: datagram.label.parts,
                request: datagram.label.request,
                bytes: datagram.payload.len(),
            });
        }
        if let Observation::RequestOver(&EndedRequest { node, request, reply, inferred: false, .. }) = seen
            && let Some(records) = reply.records()
        {
            let violations = findings.violations.len();
            if reply.is_complete() && !request.over_parts_limit {
                must_be_whole(node, request, records, self.latest_parts.get_mut(node), history, findings);
            }
            if findings.violations.len() == violations {
                must_be_of_one_boot(node, request, records, history, findings);
            }
        }
    }
}

/// The answers of each boot that can have given all of a reply. Records that no boot gave are another check's concern.
fn sources<'a>(answers: &'a [Answer], records: &'a RecordTags) -> impl Iterator<Item = &'a [Answer]> {
    let gave = |answers: &[Answer], record| answers.iter().any(|answer| answer.records.contains(record));
    answers.chunk_by(|one, next| one.boot == next.boot).filter(move |of_boot| {
        of_boot.len() == answers.len()
            || records.iter().all(|record| gave(of_boot, record) || !gave(answers, record))
    })
}

fn must_be_of_one_boot(
    node: NodeId,
    request: &Request,
    records: &RecordTags,
    history: &History,
    findings: &mut Findings,
) {
    if !request.answers.is_empty() && sources(&request.answers, records).next().is_none() {
        let message = format!(
            "the reply to {}'s request {} holds {}, and no one boot of {} gave it all those",
            history[node].name,
            request.id.0,
            history.list(records),
            history.name_of(request.peer),
        );
        let nodes = [node].into_iter().chain(history.node_of(request.peer));
        findings.fail(CHECK, "a reply mixes the answers of two boots", nodes, message);
    }
}

fn must_be_whole(
    node: NodeId,
    request: &Request,
    records: &RecordTags,
    parts: &VecDeque<Part>,
    history: &History,
    findings: &mut Findings,
) {
    let answers = &request.answers[..];
    let changed_its_mind =
        |of_boot: &[Answer]| of_boot.array_windows().any(|[one, next]| one.records != next.records);
    let peer = history.node_of(request.peer);
    // A tap reports an answer at its last part, and a stall may come between the parts.
    let is_tapped = peer.is_some_and(|peer| history[peer].profile.reports.wire);
    let number = request.wire_id.filter(|_| is_tapped).map(|wire_id| RequestId::of_wire_id(wire_id).0);
    let is_unreported = |part: &Part| {
        (Some(part.from), Some(part.request)) == (peer, number)
            && answers.iter().all(|answer| answer.at < part.sent_at)
    };
    if answers.iter().all(|answer| answer.records.is_empty())
        || (request.progress.unfinished_answers != 0 && parts.iter().any(is_unreported))
        || sources(answers, records).any(changed_its_mind)
    {
        return;
    }
    findings.exercise(Rule::ReplyWhole);
    if answers.iter().any(|answer| answer.records == *records) {
        return;
    }
    // A node may leave out its own record.
    let lacks = |answer: &Answer| -> RecordTags {
        answer
            .records
            .iter()
            .filter(|&tag| !records.contains(tag) && Some(tag.peer()) != history[node].tag())
            .collect()
    };
    let nearest =
        answers.iter().map(|answer| (answer, lacks(answer))).min_by_key(|(_, missing)| missing.len());
    let Some((answer, missing)) = nearest.filter(|(_, missing)| !missing.is_empty()) else { return };
    let message = format!(
        "{}'s request {} to {} is reported complete, but lacks {} of the answer's {} records: {}",
        history[node].name,
        request.id.0,
        history.name_of(request.peer),
        missing.len(),
        answer.records.len(),
        history.list(&missing),
    );
    let is_of_reply = |part: &&Part| {
        Some(part.from) == peer
            && part.sent_at >= request.started
            && (Some(part.request) == number || answers.iter().any(|answer| answer.at == part.sent_at))
    };
    let mut parts: Vec<_> = parts.iter().filter(is_of_reply).collect();
    // The peer may have answered several requests at one instant.
    let own = number.filter(|&number| parts.iter().any(|part| part.request == number));
    let labelled = own.or(parts.last().map(|last| last.request));
    parts.retain(|part| Some(part.request) == labelled);
    // Where the arrivals do not show which parts of this reply the node has read, its records do.
    let is_all_of = |part: &Part| is_just_part(records, part, answer, history);
    let is_behind = history.is_excused(Excuses::OUT_OF_ORDER, node, None, history.now);
    if labelled == Some(0) && answers.iter().any(|answer| answer.has_sibling) {
        parts = parts.iter().find(|part| is_all_of(part)).map_or(parts.clone(), |&only| vec![only]);
    } else if is_behind && parts.first().is_some_and(|first| is_all_of(first)) {
        parts.truncate(1);
    }
    let is_behind = is_behind && parts.len() > 1;
    // A restart is beside the point if the node may have stopped at the first part that it got.
    let cause = if parts.len() == 1 || is_behind || answers.iter().all(|other| other.boot == answer.boot) {
        "a complete reply lacks records"
    } else {
        "a complete reply lacks records after its sender restarted"
    };
    let circumstance = if is_behind { STALLED } else { circumstance(&parts, request) };
    findings.fail(CHECK, (cause, circumstance), [node].into_iter().chain(peer), message);
}

/// Whether these records follow each other in the answer, and fill this part of it.
fn is_just_part(records: &RecordTags, part: &Part, answer: &Answer, history: &History) -> bool {
    let is_held = Vec::from_iter(answer.records.iter().map(|record| records.contains(record)));
    let Some(first) = is_held.iter().position(|&is_held| is_held) else { return false };
    let length = is_held[first..].iter().take_while(|&&is_held| is_held).count();
    let bytes: usize = records.iter().map(|record| history.records.least_length(record)).sum();
    let most: usize = records.iter().map(|record| history.records.known_length(record)).sum();
    length == records.len()
        && (first == 0) == (part.part == 1)
        && (first + length == is_held.len()) == (part.part == part.parts)
        && (bytes..most + FILLED_BYTES_MIN).contains(&part.bytes)
}

/// Which parts had arrived when the node took a reply to be complete.
fn circumstance(parts: &[&Part], request: &Request) -> &'static str {
    let answers = &request.answers;
    let Some(last) = parts.last() else { return "with no part of a split reply at hand" };
    let boot_of =
        |part: &Part| answers.iter().find(|answer| answer.at == part.sent_at).map(|answer| answer.boot);
    let latest_boot = parts.iter().filter_map(|part| boot_of(part)).max();
    let of_earlier_boots = || parts.iter().filter(|part| boot_of(part) < latest_boot);
    let numbers: BTreeSet<_> = parts.iter().map(|part| part.part).collect();
    if parts.len() == 1 {
        "when the first part arrived"
    } else if of_earlier_boots().any(|part| Some(part.arrived_at) >= request.progress.handshake_sent_at) {
        "when a part from an earlier boot had arrived after the last handshake"
    } else if of_earlier_boots().next().is_some() {
        "when parts from two boots had arrived"
    } else if parts.len() < usize::from(last.parts) {
        "when only some parts had arrived"
    } else if numbers.len() < parts.len() {
        "when a part had arrived twice"
    } else {
        "when every part had arrived"
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    #[test]
    fn order_does_not_matter_but_a_missing_record_fails() {
        let mut fixture = Fixture::of(super::CHECK);
        let [whole, partial, short] = [(); 3].map(|()| fixture.ask(ADA, BOB));
        fixture.answer(whole, [1, 2, 3]).end(whole, complete([3, 1, 2])).holds();
        fixture.answer(partial, [1, 2, 3]).end(partial, Reply::Partial(records([1]))).holds();
        fixture
            .answer(short, [1, 2, 3])
            .end(short, complete([1, 1, 2]))
            .fails("a complete reply lacks records");
    }

    #[test]
    fn a_declared_limit_excuses_only_replies_that_exceed_it() {
        let three_parts = |parts_limit| {
            let mut fixture = Fixture::with(super::CHECK, Profile { parts_limit, ..PROFILE });
            let request = fixture.ask(ADA, BOB);
            fixture.answer(request, [1, 2, 3]).split_reply(BOB, ADA);
            fixture.end(request, complete([1, 2]));
            fixture
        };
        three_parts(Some(2)).undecided();
        three_parts(Some(3)).fails("a complete reply lacks records");
        three_parts(None).fails("a complete reply lacks records");
    }

    #[test]
    fn two_answers_from_one_boot_may_be_mixed() {
        let mut fixture = Fixture::of(super::CHECK);
        let request = fixture.ask(ADA, BOB);
        fixture.answer(request, [1, 2]).answer(request, [2, 1]).end(request, complete([1, 1])).undecided();
    }

    #[test]
    fn answers_from_two_boots_may_not() {
        let mut fixture = Fixture::of(super::CHECK);
        let request = fixture.ask(ADA, BOB);
        fixture.answer(request, [1, 2]).restart(BOB).answer(request, [3, 4]).end(request, complete([1, 4]));
        fixture.fails("a complete reply lacks records after its sender restarted");
    }

    #[test]
    fn a_reply_that_holds_one_answer_may_not_add_an_earlier_boots_records() {
        const MIXED: &str = "a reply mixes the answers of two boots";
        let ended = |reply| {
            let mut fixture = Fixture::of(super::CHECK);
            let request = fixture.ask(ADA, BOB);
            fixture.answer(request, [1, 2, 3]).restart(BOB).answer(request, [3, 4]).end(request, reply);
            fixture
        };
        ended(complete([4, 3])).holds();
        ended(complete([1, 2, 3])).holds();
        ended(complete([1, 3, 4])).fails(MIXED);
        ended(complete([1, 2, 3, 4])).fails(MIXED);
        ended(Reply::Partial(records([1, 4]))).fails(MIXED);
        assert!(ended(Reply::Partial(records([1, 3]))).failed_checks().is_empty());
    }

    #[test]
    fn a_boot_that_gave_two_answers_excuses_only_mixing_those() {
        let ended = |reply| {
            let mut fixture = Fixture::of(super::CHECK);
            let request = fixture.ask(ADA, BOB);
            fixture.answer(request, [1, 2]).answer(request, [2, 3]).restart(BOB).answer(request, [4, 5]);
            fixture.end(request, reply);
            fixture
        };
        ended(complete([1, 3])).undecided();
        ended(complete([4])).fails("a complete reply lacks records after its sender restarted");
        ended(complete([1, 4, 5])).fails("a reply mixes the answers of two boots");
    }

    #[test]
    fn a_part_of_an_answer_that_a_tap_has_yet_to_report_may_be_mixed_in() {
        let ended = |has_arrived, reply| {
            let mut fixture = Fixture::with(super::CHECK, Profile { reports: Reports::TAPPED, ..PROFILE });
            let request = fixture.find_nodes(ADA, BOB, &[256]);
            let number = RequestId::of_wire_id(request.wire_id()).0;
            let part = |part| seedbed_node::Label::new(kind::Nodes).request(number).part(part, 2);
            fixture.send(BOB, ADA, part(1), vec![]);
            let last = fixture.answer(request, [1, 2]).send(BOB, ADA, part(2), vec![]);
            let first = fixture.wait(millis(1)).send(BOB, ADA, part(1), vec![]);
            if has_arrived {
                fixture.deliver(&first);
            }
            fixture.deliver(&last).end(request, reply);
            fixture
        };
        ended(true, complete([3, 2])).undecided();
        ended(false, complete([3, 2])).fails("a complete reply lacks records");
    }
}
