//! `valid-handshake-accepted`: a correct answer to an unexpired, unanswered challenge from the same boot is accepted.
//!
//! No fault excuses a refusal. Accepting any handshake from a peer answers every challenge sent to it until then.

use super::{Check, Checker, Findings, History, Observation, Rule};
use crate::discovery::history::Member;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Digest, Event, kind};

const CHECK: Check = Check::ValidHandshakeAccepted;

/// A valid handshake that its receiver is handling.
struct Owed {
    challenger: NodeId,
    peer: NodeId,
    issued_at: VirtualTime,
}

#[derive(Default)]
pub(super) struct ValidHandshakeAccepted {
    owed: Option<Owed>,
}

impl Checker for ValidHandshakeAccepted {
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        match seen {
            Observation::Delivered { datagram, .. } => {
                self.settle(history, findings);
                if datagram.label.kind == kind::Handshake {
                    self.arrived(datagram.to, Digest::of(datagram.payload), history, findings);
                }
            }
            Observation::Emitted { node, event: Event::HandshakeAccepted { .. } } => {
                self.owed.take_if(|owed| owed.challenger == node);
            }
            Observation::AlarmRang { .. } => self.settle(history, findings),
            _ => {}
        }
    }
}

impl ValidHandshakeAccepted {
    fn arrived(&mut self, challenger: NodeId, handshake: Digest, history: &History, findings: &mut Findings) {
        if history[challenger].profile.reports.handshakes
            && let Some(challenge) = history.challenges.answered_by(challenger, handshake, history.now)
            && !challenge.closed
        {
            findings.exercise(Rule::HandshakeAccepted);
            findings.set_alarm(CHECK, challenger, history.now);
            self.owed = Some(Owed { challenger, peer: challenge.peer, issued_at: challenge.issued_at });
        }
    }

    /// The node has finished with the last datagram, so what it still owes it has refused.
    fn settle(&mut self, history: &History, findings: &mut Findings) {
        if let Some(Owed { challenger, peer, issued_at }) = self.owed.take() {
            let Member { name, profile, .. } = &history[challenger];
            let message = format!(
                "{name} refused {}'s answer to the challenge that it sent at {issued_at}, which lasts {:?}",
                history[peer].name, profile.challenge_lifetime,
            );
            findings.fail(CHECK, "a valid handshake was refused", [challenger, peer], message);
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    const REFUSED: &str = "a valid handshake was refused";

    #[test]
    fn a_handshake_is_accepted_once_and_its_duplicate_need_not_be() {
        let mut fixture = Fixture::of(super::CHECK);
        let handshake = fixture.handshake(ADA, BOB);
        fixture.deliver(&handshake).emit(BOB, Event::HandshakeAccepted { peer: tag(ADA) });
        fixture.duplicate(&handshake).wait(secs(1)).holds();
    }

    #[test]
    fn a_newer_challenge_does_not_cancel_the_one_being_answered() {
        let mut fixture = Fixture::of(super::CHECK);
        let handshake = fixture.handshake(ADA, BOB);
        fixture.send(BOB, ADA, kind::Challenge, b"newer".to_vec());
        fixture.wait(CHALLENGE_LIFETIME - micros(1)).deliver(&handshake).wait(micros(1)).fails(REFUSED);
    }

    #[test]
    fn expiry_or_a_restart_of_the_challenger_does() {
        let mut fixture = Fixture::of(super::CHECK);
        let late = fixture.handshake(ADA, BOB);
        fixture.wait(CHALLENGE_LIFETIME).deliver(&late);
        let orphaned = fixture.handshake(ADA, BOB);
        fixture.restart(BOB).deliver(&orphaned).wait(secs(1)).undecided();
    }
}
