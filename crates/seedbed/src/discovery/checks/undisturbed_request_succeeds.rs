//! `undisturbed-request-succeeds`: a request succeeds if neither node nor their link was disturbed during it or
//! shortly before.
//!
//! "Shortly" is the nodes' settling time. The excuses are narrow, since under dense faults a wide one leaves nothing
//! to judge: a restart counts only if the link was busy at the time, and one lost datagram does not count between
//! nodes that promise to survive it.

use super::checker::Checker;
use super::{EndedRequest, Findings, History, Observation, Rule};
use crate::discovery::circumstances;
use crate::discovery::excuses::Excuses;
use crate::discovery::history::Question;

#[derive(Default)]
pub(super) struct UndisturbedRequestSucceeds;

impl Checker for UndisturbedRequestSucceeds {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        if let Observation::RequestOver(ended) = seen {
            must_succeed(Rule::UndisturbedRequestSucceeds, ended, history, findings);
        }
    }
}

/// Fails the rule's check if the request failed with no excuse.
pub(super) fn must_succeed(rule: Rule, ended: &EndedRequest<'_>, history: &History, findings: &mut Findings) {
    let &EndedRequest { node, request, reply, .. } = ended;
    let Some(peer) = ended.undisturbed_peer(rule, history) else { return };
    // A node may refuse to ask for nothing. If it does ask, `delivery-handled` demands the answer.
    if matches!(&request.query, Question::FindNodes(distances) if distances.is_empty()) {
        return;
    }
    findings.exercise(rule);
    let cut_short = request.over_parts_limit && reply.records().is_some();
    if !reply.is_complete() && !cut_short {
        let losses = if history.is_excused(Excuses::FAULT_ON_LINK, node, peer, request.started) {
            "only one datagram was lost"
        } else {
            "nothing disturbed them"
        };
        let message = format!(
            "{}'s request {} to {}, begun at {}, failed though {losses}; it ended {}",
            history[node].name,
            request.id.0,
            history[peer].name,
            request.started,
            history.reply_text(reply),
        );
        let circumstance = circumstances::failure(history, ended);
        findings.fail(rule.check(), ("a request to a live peer failed", circumstance), [node, peer], message);
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    const FAILED: &str = "a request to a live peer failed";

    /// Ada asks Bob in vain, between two other things.
    fn failure_between(
        before: impl Fn(&mut Fixture) -> &mut Fixture,
        during: impl Fn(&mut Fixture) -> &mut Fixture,
    ) -> Fixture {
        let mut fixture = Fixture::of(Check::UndisturbedRequestSucceeds);
        let request = before(fixture.wait(secs(60))).ask(ADA, BOB);
        during(fixture.wait(millis(10))).end(request, Reply::Missing);
        fixture
    }

    fn nothing(fixture: &mut Fixture) -> &mut Fixture {
        fixture
    }

    #[test]
    fn a_failure_with_no_excuse_fails() {
        failure_between(nothing, nothing).fails(FAILED);
        failure_between(nothing, |fixture| fixture.delay(ADA, CAL).restart(CAL)).fails(FAILED);
    }

    #[test]
    fn a_fault_on_the_link_excuses_it_until_the_nodes_have_settled() {
        failure_between(nothing, |fixture| fixture.delay(BOB, ADA)).undecided();
        failure_between(|fixture| fixture.delay(ADA, BOB).wait(SETTLING), nothing).undecided();
        failure_between(|fixture| fixture.delay(ADA, BOB).wait(SETTLING + micros(1)), nothing).fails(FAILED);
    }

    #[test]
    fn a_hold_excuses_it_only_while_it_lasts() {
        failure_between(|fixture| fixture.hold(ADA, BOB).hold(BOB, ADA), |fixture| fixture.release(ADA, BOB))
            .undecided();
        failure_between(|fixture| fixture.hold(ADA, BOB), |fixture| fixture.release(ADA, BOB)).fails(FAILED);
    }

    #[test]
    fn one_loss_is_no_excuse_but_two_are() {
        failure_between(nothing, |fixture| fixture.lose(BOB, ADA)).fails(FAILED);
        failure_between(|fixture| fixture.lose(ADA, BOB), |fixture| fixture.lose(BOB, ADA)).undecided();
    }

    #[test]
    fn an_earlier_restart_excuses_it_only_if_the_link_was_busy() {
        failure_between(|fixture| fixture.chat(ADA, BOB).restart(ADA), nothing).undecided();
        failure_between(|fixture| fixture.chat(ADA, BOB).wait(secs(9)).restart(BOB), nothing).fails(FAILED);
        failure_between(nothing, |fixture| fixture.restart(BOB)).undecided();
    }

    #[test]
    fn an_overtaken_handshake_excuses_it_only_if_the_profile_allows() {
        let failure = |survives_overtaken_handshake, overtaken| {
            let profile = Profile { survives_overtaken_handshake, ..PROFILE };
            let mut fixture = Fixture::with(Check::UndisturbedRequestSucceeds, profile);
            let request = fixture.ask(ADA, BOB);
            let mut packets = [fixture.handshake(ADA, BOB), fixture.send(ADA, BOB, kind::Ping, vec![])];
            packets.rotate_left(usize::from(overtaken));
            fixture.deliver(&packets[0]).deliver(&packets[1]).end(request, Reply::Missing);
            fixture
        };
        failure(false, true).undecided();
        failure(false, false).fails(FAILED);
        failure(true, true).fails(FAILED);
    }

    #[test]
    fn a_reply_may_be_partial_only_if_it_has_more_parts_than_the_node_reads() {
        let three_parts = |parts_limit, reply| {
            let mut fixture =
                Fixture::with(Check::UndisturbedRequestSucceeds, Profile { parts_limit, ..PROFILE });
            let request = fixture.ask(ADA, BOB);
            fixture.split_reply(BOB, ADA);
            fixture.end(request, reply);
            fixture
        };
        three_parts(Some(2), Reply::Partial(records([1]))).holds();
        three_parts(Some(2), Reply::Missing).fails(FAILED);
        three_parts(Some(3), Reply::Partial(records([1]))).fails(FAILED);
    }

    #[test]
    fn a_pause_or_a_stale_address_excuses_it() {
        failure_between(nothing, |fixture| fixture.pause(BOB, secs(1))).undecided();
        failure_between(|fixture| fixture.pause(ADA, secs(1)), nothing).undecided();
        failure_between(|fixture| fixture.relocate(BOB).wait(secs(60)), nothing).undecided();
    }
}
