//! `sessions-sound`: a challenge is good for one handshake and for a limited time, and a working session is kept.
//!
//! The first two rules are the converse of `valid-handshake-accepted`. Without the third, a node that forgets every
//! session would pass, at twice the traffic.

use super::checker::Checker;
use super::names::Check;
use super::{EndedRequest, Findings, History, Observation, Rule};
use crate::discovery::observation::{MemberDatagram, canonical};
use seedbed_format::NodeId;
use seedbed_node::discovery::{Digest, Event, kind};
use std::net::SocketAddr;

const CHECK: Check = Check::SessionsSound;

#[derive(Default)]
pub(super) struct SessionsSound;

impl Checker for SessionsSound {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        match seen {
            Observation::Delivered { datagram: MemberDatagram { from, to, label, payload, .. }, .. }
                if label.kind == kind::Handshake
                    && Rule::StaleHandshakeRefused.judges(&history[to].profile) =>
            {
                let unpaused = history[to].unpaused(history.now);
                let handshake = history.challenges.look_up(to, from, Digest::of(payload), unpaused);
                if handshake.is_some_and(|handshake| handshake.is_repeated || handshake.is_late) {
                    findings.exercise(Rule::StaleHandshakeRefused);
                }
            }
            // A tap sees no new keys when a handshake is accepted twice, but it sees the answer to the request inside.
            Observation::Emitted {
                node,
                event: &(Event::HandshakeAccepted { peer } | Event::Answered { peer, .. }),
            } => {
                if let Some(handshake) = history.answering(node, peer).and_then(|handling| handling.handshake)
                    && let Some((cause, flaw)) = match (handshake.is_repeated, handshake.is_late) {
                        (true, _) => Some(("a challenge was answered twice", "had been answered already")),
                        (_, true) => Some(("an expired challenge was answered", "had expired")),
                        _ => None,
                    }
                {
                    let message = format!(
                        "{} accepted {}'s handshake, though the challenge that it sent at {} {flaw}",
                        history[node].name, history[handshake.peer].name, handshake.challenged_at,
                    );
                    findings.fail(CHECK, cause, [node, handshake.peer], message);
                }
            }
            Observation::Sent(MemberDatagram { from, to, label, destination, .. })
                if label.kind == kind::Handshake =>
            {
                must_need_handshake(from, to, canonical(*destination), history, findings);
            }
            Observation::RequestOver(&EndedRequest { node, request, peer: Some(peer), .. })
                if history.session_worked_at(node, peer, request.to, request.started).is_some() =>
            {
                findings.exercise(Rule::SessionKept);
            }
            _ => {}
        }
    }
}

/// Fails if the two had a working session, and neither has had a reason to lose it.
fn must_need_handshake(
    node: NodeId,
    peer: NodeId,
    at: SocketAddr,
    history: &History,
    findings: &mut Findings,
) {
    if let Some(worked_at) = history.session_worked_at(node, peer, at, history.now) {
        let message = format!(
            "{} needs a new handshake with {}, though their session worked at {worked_at} and nothing has \
             disturbed them since",
            history[node].name, history[peer].name,
        );
        findings.fail(CHECK, "a working session was lost", [node, peer], message);
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    fn accept(fixture: &mut Fixture) -> &mut Fixture {
        fixture.emit(BOB, Event::HandshakeAccepted { peer: tag(ADA) })
    }

    #[test]
    fn a_copy_of_an_accepted_handshake_must_be_refused() {
        let mut fixture = Fixture::of(super::CHECK);
        let handshake = fixture.handshake(ADA, BOB);
        accept(fixture.deliver(&handshake)).duplicate(&handshake).holds();
        accept(&mut fixture).fails("a challenge was answered twice");
    }

    #[test]
    fn a_late_handshake_must_be_refused() {
        let mut fixture = Fixture::of(super::CHECK);
        let [timely, late] = [ADA, CAL].map(|peer| fixture.handshake(peer, BOB));
        accept(fixture.wait(PROFILE.challenge_expires_within).deliver(&timely)).undecided();
        fixture.wait(micros(1)).deliver(&late).emit(BOB, Event::HandshakeAccepted { peer: tag(CAL) });
        fixture.fails("an expired challenge was answered");
    }

    #[test]
    fn a_session_lasts_until_a_restart_or_the_end_of_its_lifetime() {
        let renewed = |meanwhile: fn(&mut Fixture) -> &mut Fixture| {
            let mut fixture = Fixture::of(super::CHECK);
            meanwhile(fixture.ping(ADA, BOB).wait(2 * SETTLING).ping(ADA, BOB).wait(SETTLING))
                .handshake(ADA, BOB);
            fixture
        };
        renewed(|fixture| fixture).fails("a working session was lost");
        renewed(|fixture| fixture.restart(BOB)).holds();
        renewed(|fixture| fixture.lose(ADA, BOB)).fails("a working session was lost");
        renewed(|fixture| fixture.forge(ADA, BOB)).holds();
        renewed(|fixture| fixture.wait(PROFILE.session_lifetime)).holds();
    }

    #[test]
    fn an_address_takes_a_place_in_a_small_cache_for_each_node_that_has_had_it() {
        let renewed = |before: fn(&mut Fixture) -> &mut Fixture| {
            let mut fixture = Fixture::with(super::CHECK, Profile { session_limit: Some(2), ..PROFILE });
            before(&mut fixture).ping(ADA, BOB).wait(2 * SETTLING).ping(ADA, BOB).chat(ADA, BOB);
            fixture.chat(ADA, CAL).wait(SETTLING).handshake(ADA, BOB);
            fixture
        };
        renewed(|fixture| fixture).fails("a working session was lost");
        renewed(|fixture| fixture.crash(CAL, false).take_address(DEE, CAL)).holds();
    }

    #[test]
    fn a_rule_is_not_exercised_where_it_cannot_fail() {
        let mut fixture = Fixture::with(super::CHECK, Profile { reports: Reports::NONE, ..PROFILE });
        let handshake = fixture.handshake(ADA, BOB);
        fixture.deliver(&handshake).ping(ADA, BOB).undecided();
    }

    /// Much later, Bob challenges somebody else.
    fn move_on(fixture: &mut Fixture) -> &mut Fixture {
        fixture.wait(10 * PROFILE.challenge_expires_within).handshake(CAL, BOB);
        fixture
    }

    #[test]
    fn no_challenge_is_too_old_to_be_judged() {
        let ways: [fn(&mut Fixture) -> &mut Fixture; 2] = [move_on, |fixture| move_on(fixture.restart(BOB))];
        for later in ways {
            let mut fixture = Fixture::of(super::CHECK);
            let [spent, late] = [(); 2].map(|()| fixture.handshake(ADA, BOB));
            let held = fixture.send(BOB, ADA, kind::Challenge, b"held".to_vec());
            later(accept(fixture.deliver(&spent)));
            accept(fixture.duplicate(&spent)).fails("a challenge was answered twice");
            accept(fixture.deliver(&late)).fails("an expired challenge was answered");
            let answer = fixture.deliver(&held).send(ADA, BOB, kind::Handshake, b"answer".to_vec());
            accept(fixture.deliver(&answer)).fails("an expired challenge was answered");
        }
    }

    #[test]
    fn sending_an_old_challenge_again_does_not_renew_it() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture.send(BOB, ADA, kind::Challenge, b"old".to_vec());
        let again = move_on(&mut fixture).send(BOB, ADA, kind::Challenge, b"old".to_vec());
        let answer = fixture.deliver(&again).send(ADA, BOB, kind::Handshake, b"answer".to_vec());
        accept(fixture.deliver(&answer)).fails("an expired challenge was answered");
    }

    #[test]
    fn only_a_stale_handshake_exercises_the_rule_against_them() {
        let mut fixture = Fixture::of(super::CHECK);
        let handshake = fixture.handshake(ADA, BOB);
        accept(fixture.deliver(&handshake)).undecided();
    }
}
