//! `delivery-handled/partial`: a node that promises it keeps the parts that arrive of a reply.
//!
//! The kit knows an answer's records in order, their lengths, and the length of each part. It demands each record for which
//! no other part has room. That is every record of a part, if a part adds fewer bytes than a record has, as in discv5.
//! Otherwise the sender must say how many records each part holds.

use super::coming_answers::{Coming, Part};
use super::names::Check;
use super::{EndedRequest, Findings, History, Rule};
use crate::discovery::history::Answer;
use seedbed_node::discovery::{RecordTag, RecordTags, Reply};
use std::ops::Range;
use std::time::Duration;

/// A part of at least this many bytes holds a record. An empty one has about 100, and a record's key and signature 97.
pub(super) const FILLED_BYTES_MIN: usize = 190;

/// Fails if the request, which is not complete, ended without what the parts of these answers brought in time.
pub(super) fn must_keep_parts(
    ended: &EndedRequest<'_>,
    followed: &[Coming],
    may_queue: bool,
    history: &History,
    findings: &mut Findings,
) {
    let &EndedRequest { node, request, reply, peer, .. } = ended;
    let member = &history[node];
    let arrivals = followed.iter().flat_map(|coming| &coming.parts).filter_map(|part| part.arrived_at);
    // A timer may overtake a part that is read at the same instant, that waits in a queue, or during a stall.
    let is_unread = |at| {
        member.has_just_read(at, history.now)
            || (may_queue && history.now <= at + member.profile.command_deadline)
    };
    let Some(arrived_at) = arrivals.filter(|&at| !is_unread(at)).min() else {
        return;
    };
    if !Rule::PartialReplyKept.judges(&member.profile)
        || history.is_excused(Rule::PartialReplyKept, node, None, arrived_at)
    {
        return;
    }
    findings.exercise(Rule::PartialReplyKept);
    let (cause, ending) = match reply {
        Reply::Missing => ("a partial reply counted as none", "nothing".into()),
        Reply::Partial(kept) if lacks_records(ended, followed, kept, history) => {
            ("a partial reply lacks records that arrived", format!("only {} records", kept.len()))
        }
        _ => {
            if followed
                .iter()
                .any(|coming| is_padded(coming, &request.answers[coming.answer].records, history))
            {
                let remedy = "emit `Event::Packed` for padded parts, or withdraw `keeps_partial_replies`";
                findings.blind_spot = Some((Rule::PartialReplyKept, remedy));
            }
            return;
        }
    };
    let message = format!(
        "{}'s request {} ended with {ending}, though a part of {}'s reply had arrived at {arrived_at}",
        member.name,
        request.id.0,
        history.name_of(request.peer),
    );
    findings.fail(Check::DeliveryHandled, cause, [node].into_iter().chain(peer), message);
}

/// Whether `kept` is less than has come of each answer. A node may leave out its own record.
fn lacks_records(
    ended: &EndedRequest<'_>,
    followed: &[Coming],
    kept: &RecordTags,
    history: &History,
) -> bool {
    let (member, answers) = (&history[ended.node], &ended.request.answers);
    let lag = if member.may_lag { member.profile.command_deadline } else { Duration::ZERO };
    let is_due = |part: &Part| {
        part.arrived_at.is_some_and(|at| !member.has_just_read(at, history.now) && at + lag <= history.now)
    };
    let has_brought = |part: &&Part| is_due(part) && part.bytes >= FILLED_BYTES_MIN;
    let is_own = |record: RecordTag| Some(record.peer()) == member.tag();
    let is_lost = |record: RecordTag| !is_own(record) && !kept.contains(record);
    let names_own = |answer: &Answer| answer.records.iter().any(is_own);
    let lacks_some_of = |coming: &Coming| {
        let answer @ Answer { records, .. } = &answers[coming.answer];
        let filled = coming.parts.iter().filter(has_brought);
        let mut due =
            coming.parts.iter().zip(sure_places(coming, records, history)).filter(|(part, _)| is_due(part));
        kept.len() + usize::from(names_own(answer)) < filled.count().min(records.len())
            || coming.parts.first().filter(has_brought).and(records.iter().next()).is_some_and(is_lost)
            || coming.parts.last().filter(has_brought).and(records.iter().last()).is_some_and(is_lost)
            || due.any(|(_, places)| records.iter().take(places.end).skip(places.start).any(is_lost))
    };
    let is_emptied = kept.is_empty()
        && followed.iter().flat_map(|coming| &coming.parts).any(|part| has_brought(&part))
        && answers.iter().all(|answer| !answer.records.is_empty() && !names_own(answer));
    // The node may have kept any one answer, and nothing is known of one that was not followed in full.
    let are_all_known = followed.len() == answers.len() && followed.iter().all(Coming::is_all_sent);
    let mut begun =
        followed.iter().filter(|coming| coming.parts.iter().any(|part| part.arrived_at.is_some()));
    is_emptied || (are_all_known && !ended.request.over_parts_limit && begun.all(lacks_some_of))
}

/// Whether the parts have so much room to spare that some record could be in either of two.
fn is_padded(coming: &Coming, records: &RecordTags, history: &History) -> bool {
    let places = sure_places(coming, records, history);
    coming.is_all_sent()
        && records.iter().all(|record| history.records.is_length_exact(record))
        && !places.is_empty()
        && places.iter().map(Range::len).sum::<usize>() < records.len()
}

/// For each part, the places in the answer of the records that it must hold.
fn sure_places(coming: &Coming, records: &RecordTags, history: &History) -> Vec<Range<usize>> {
    let mut end = 0;
    let told = coming.parts.iter().map(|part| {
        let start = end;
        end += usize::from(part.records?);
        Some(start..end)
    });
    if let Some(places) = told.collect::<Option<_>>().filter(|_| end == records.len()) {
        return places;
    }
    let lengths = Vec::from_iter(records.iter().map(|record| history.records.least_length(record)));
    let ahead = most_held(coming.parts.iter(), lengths.iter());
    if ahead.last() != Some(&records.len()) {
        return Vec::new();
    }
    let behind = most_held(coming.parts.iter().rev(), lengths.iter().rev());
    ahead
        .iter()
        .zip(behind.iter().rev().skip(1))
        .map(|(&ahead, behind)| ahead..records.len() - behind)
        .collect()
}

/// How many of the records have room in none of the parts, in the first, in the first two, and so on.
fn most_held<'a>(
    parts: impl Iterator<Item = &'a Part>,
    lengths: impl Iterator<Item = &'a usize>,
) -> Vec<usize> {
    let (mut lengths, mut held, mut counts) = (lengths.peekable(), 0, vec![0]);
    for part in parts {
        let mut room = part.bytes;
        while let Some(length) = lengths.next_if(|&&length| length <= room) {
            (room, held) = (room - length, held + 1);
        }
        counts.push(held);
    }
    counts
}
