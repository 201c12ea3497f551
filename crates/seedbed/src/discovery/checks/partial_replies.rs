//! `delivery-handled/partial`: a node that promises it keeps the parts that arrive of a reply.
//!
//! The kit knows an answer's records in order, and the place of each part, but not where one part's records end. So it
//! demands what follows from any split: a record for each part, and the first and last records if their parts arrived.

use super::names::Check;
use super::{EndedRequest, Findings, History, Rule};
use crate::discovery::history::{Answer, Member, Request};
use crate::discovery::observation::MemberDatagram;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{RecordTag, RecordTags, Reply};
use std::time::Duration;

/// A part of at least this many bytes holds a record. An empty one has about 100, and a record's key and signature 97.
const FILLED_BYTES_MIN: usize = 190;

/// A part of a split reply that has reached the node that asked.
pub(super) struct Part {
    arrived_at: VirtualTime,
    is_filled: bool,
    is_first: bool,
    is_last: bool,
}

impl Part {
    pub fn new(MemberDatagram { label, payload, .. }: MemberDatagram<'_>, arrived_at: VirtualTime) -> Part {
        let (is_first, is_last) = (label.part == 1, label.part == label.parts);
        Part { arrived_at, is_filled: payload.len() >= FILLED_BYTES_MIN, is_first, is_last }
    }
}

/// Fails if the request, which is not complete, ended without what these parts brought in time.
pub(super) fn must_keep_parts(
    ended: &EndedRequest<'_>,
    mut parts: Vec<Part>,
    history: &History,
    findings: &mut Findings,
) {
    let &EndedRequest { node, request, reply, peer, .. } = ended;
    let member = &history[node];
    // A timer may overtake a part that is read at the same instant, or during a stall.
    parts.retain(|part| !member.has_just_read(part.arrived_at, history.now));
    let Some(arrived_at) = parts.iter().map(|part| part.arrived_at).min() else { return };
    if !Rule::PartialReplyKept.judges(&member.profile)
        || history.is_excused(Rule::PartialReplyKept, node, None, arrived_at)
    {
        return;
    }
    findings.exercise(Rule::PartialReplyKept);
    let lag = if member.may_lag { member.profile.command_deadline } else { Duration::ZERO };
    parts.retain(|part| part.is_filled && part.arrived_at + lag <= history.now);
    let (cause, ending) = match reply {
        Reply::Missing => ("a partial reply counted as none", "nothing".into()),
        Reply::Partial(kept) if lacks_records(member, request, &parts, kept) => {
            ("a partial reply lacks records that arrived", format!("only {} records", kept.len()))
        }
        _ => return,
    };
    let message = format!(
        "{}'s request {} ended with {ending}, though a part of {}'s reply had arrived at {arrived_at}",
        member.name,
        request.id.0,
        history.name_of(request.peer),
    );
    findings.fail(Check::DeliveryHandled, cause, [node].into_iter().chain(peer), message);
}

/// Whether `kept` cannot be all that these parts held, each of which held something. A node may leave out its own record.
fn lacks_records(member: &Member, request: &Request, parts: &[Part], kept: &RecordTags) -> bool {
    let is_own = |record: RecordTag| Some(record.peer()) == member.tag();
    let names_own = |answer: &Answer| answer.records.iter().any(is_own);
    match &request.answers[..] {
        [answer] if !request.over_parts_limit => {
            let is_lost = |record: Option<RecordTag>| {
                record.is_some_and(|record| !is_own(record) && !kept.contains(record))
            };
            kept.len() + usize::from(names_own(answer)) < parts.len().min(answer.records.len())
                || (parts.iter().any(|part| part.is_first) && is_lost(answer.records.iter().next()))
                || (parts.iter().any(|part| part.is_last) && is_lost(answer.records.iter().last()))
        }
        // A part of another answer may have made the node start again.
        answers => {
            kept.is_empty()
                && !parts.is_empty()
                && answers.iter().all(|answer| !answer.records.is_empty() && !names_own(answer))
        }
    }
}
