//! `undisturbed-request-succeeds`: a request succeeds if neither node nor their link was disturbed during it or
//! shortly before.
//!
//! "Shortly" is the nodes' settling time. The excuses are narrow, since under dense faults a wide one leaves nothing
//! to judge: a restart counts only if the link was busy at the time, and one lost datagram does not count between
//! nodes that promise to survive it.

use super::{Check, Ending, Findings, Observation, Rule, World};

const CHECK: Check = Check::UndisturbedRequestSucceeds;

#[derive(Default)]
pub(super) struct UndisturbedRequestSucceeds;

impl Rule for UndisturbedRequestSucceeds {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, world: &World, findings: &mut Findings) {
        if let Observation::RequestOver(ending) = seen {
            must_succeed(CHECK, ending, world, findings);
        }
    }
}

/// Fails `check` if the request failed with no excuse.
#[inline]
pub(super) fn must_succeed(check: Check, ending: &Ending<'_>, world: &World, findings: &mut Findings) {
    let (&Ending { node, request, reply, .. }, Some(peer)) = (ending, ending.undisturbed_peer()) else {
        return;
    };
    findings.exercise(check);
    if !reply.is_complete() {
        let losses = if world.lost_since(node, peer, request.started) {
            "only one datagram was lost"
        } else {
            "nothing disturbed them"
        };
        let message = format!(
            "{}'s request {} to {}, begun at {}, failed though {losses}; it ended {}",
            world[node].name,
            request.id.0,
            world[peer].name,
            request.started,
            world.reply_text(reply),
        );
        findings.fail(check, "a request to a live peer failed", [node, peer], message);
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::story::*;

    const FAILED: &str = "a request to a live peer failed";

    /// Ada asks Bob in vain, between two other things.
    fn failure_between(
        before: impl Fn(&mut Story) -> &mut Story,
        during: impl Fn(&mut Story) -> &mut Story,
    ) -> Story {
        let mut story = Story::of(super::CHECK);
        let request = before(story.wait(secs(60))).ask(ADA, BOB);
        during(story.wait(millis(10))).end(request, Reply::Missing);
        story
    }

    fn nothing(story: &mut Story) -> &mut Story {
        story
    }

    #[test]
    fn a_failure_with_no_excuse_fails() {
        failure_between(nothing, nothing).fails(FAILED);
        failure_between(nothing, |story| story.delay(ADA, CAL).restart(CAL)).fails(FAILED);
    }

    #[test]
    fn a_fault_on_the_link_excuses_it_until_the_nodes_have_settled() {
        failure_between(nothing, |story| story.delay(BOB, ADA)).undecided();
        failure_between(|story| story.delay(ADA, BOB).wait(SETTLING), nothing).undecided();
        failure_between(|story| story.delay(ADA, BOB).wait(SETTLING + micros(1)), nothing).fails(FAILED);
    }

    #[test]
    fn a_hold_excuses_it_only_while_it_lasts() {
        failure_between(|story| story.hold(ADA, BOB).hold(BOB, ADA), |story| story.release(ADA, BOB))
            .undecided();
        failure_between(|story| story.hold(ADA, BOB), |story| story.release(ADA, BOB)).fails(FAILED);
    }

    #[test]
    fn one_loss_is_no_excuse_but_two_are() {
        failure_between(nothing, |story| story.lose(BOB, ADA)).fails(FAILED);
        failure_between(|story| story.lose(ADA, BOB), |story| story.lose(BOB, ADA)).undecided();
    }

    #[test]
    fn an_earlier_restart_excuses_it_only_if_the_link_was_busy() {
        failure_between(|story| story.chat(ADA, BOB).restart(ADA), nothing).undecided();
        failure_between(|story| story.chat(ADA, BOB).wait(secs(9)).restart(BOB), nothing).fails(FAILED);
        failure_between(nothing, |story| story.restart(BOB)).undecided();
    }

    #[test]
    fn a_pause_or_a_stale_address_excuses_it() {
        failure_between(nothing, |story| story.pause(BOB, secs(1))).undecided();
        failure_between(|story| story.pause(ADA, secs(1)), nothing).undecided();
        failure_between(|story| story.relocate(BOB).wait(secs(60)), nothing).undecided();
    }
}
