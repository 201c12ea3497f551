//! `reply-whole`: a reply reported complete holds every record of one answer.
//!
//! Parts have no index, so a node cannot tell apart two different answers that one boot gave to one request, and that
//! case is excused. Answers from different boots come under different keys, and must not be mixed. A reply with
//! more parts than the node's profile says that it reads is excused too.

use super::{Check, Checker, EndedRequest, Findings, History, Observation, Rule};
use crate::discovery::history::{Answer, Request};
use seedbed_format::NodeId;
use seedbed_node::discovery::{RecordTags, Reply};

const CHECK: Check = Check::ReplyWhole;

#[derive(Default)]
pub(super) struct ReplyWhole;

impl Checker for ReplyWhole {
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        if let Observation::RequestOver(&EndedRequest {
            node, request, reply: Reply::Complete(records), ..
        }) = seen
            && !request.over_parts_limit
        {
            judge(node, request, records, history, findings);
        }
    }
}

fn judge(node: NodeId, request: &Request, records: &RecordTags, history: &History, findings: &mut Findings) {
    let answers = &request.answers[..];
    let changed_its_mind = |[one, next]: &[Answer; 2]| one.boot == next.boot && one.records != next.records;
    if answers.iter().all(|answer| answer.records.is_empty()) || answers.array_windows().any(changed_its_mind)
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
    let cause = if answers.iter().all(|other| other.boot == answer.boot) {
        "a complete reply lacks records"
    } else {
        "a complete reply lacks records after its sender restarted"
    };
    let message = format!(
        "{}'s request {} to {} is reported complete, but lacks {} of the answer's {} records: {}",
        history[node].name,
        request.id.0,
        history.name_of(request.peer),
        missing.len(),
        answer.records.len(),
        history.list(&missing),
    );
    findings.fail(CHECK, cause, [node].into_iter().chain(history.node_of(request.peer)), message);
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
}
