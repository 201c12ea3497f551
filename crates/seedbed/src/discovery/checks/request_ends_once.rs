//! `request-ends-once`: unless its node goes down, each request ends exactly once, by its deadline in unpaused time.
//!
//! A lookup is held to the same rule. Deadlines are checked as they pass, because a later restart would erase a hang.
//! A node may also promise to send each request without delay.

use super::checker::Checker;
use super::duties::Duties;
use super::names::Check;
use super::{Findings, History, Observation, Rule};
use crate::discovery::circumstances;
use crate::discovery::history::{Member, NodeMap, Role, Upcoming};
use crate::discovery::observation::canonical;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Event, LookupId, PeerTag, RequestId};
use std::net::SocketAddr;

const CHECK: Check = Check::RequestEndsOnce;

/// Something that has started and must end.
enum Open {
    Request { id: RequestId, peer: PeerTag, started: VirtualTime },
    Lookup { id: LookupId, started: VirtualTime },
}

pub(super) struct RequestEndsOnce {
    open: Duties<Open>,
    /// What has been reported as overdue. If the run goes on, each of these may still end once.
    overdue: NodeMap<Vec<Open>>,
    /// The requests for which nothing has been sent yet, and where each must go.
    unsent: Duties<(RequestId, SocketAddr)>,
}

impl Default for RequestEndsOnce {
    fn default() -> Self {
        RequestEndsOnce { open: Duties::new(CHECK), overdue: NodeMap::default(), unsent: Duties::new(CHECK) }
    }
}

impl Checker for RequestEndsOnce {
    #[inline(always)]
    fn prefetch(&self, upcoming: Upcoming) {
        if upcoming.role == Role::Reply {
            self.open.prefetch(upcoming);
            self.unsent.prefetch(upcoming);
        }
    }

    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        match seen {
            Observation::Emitted { node, event } => self.emitted(node, event, history, findings),
            Observation::Crashed { node } => self.overdue.get_mut(node).clear(),
            Observation::Transmitted { node, to, .. } => {
                self.unsent.close_all(node, |&(_, addr)| addr == canonical(*to), findings);
            }
            _ => {}
        }
        if let Some((node, (id, _))) = self.unsent.overdue(seen, history, findings) {
            report_unsent(node, id, history, findings);
        }
        if let Some((node, open)) = self.open.overdue(seen, history, findings) {
            report_overdue(node, &open, history, findings);
            self.overdue.get_mut(node).push(open);
        }
    }
}

impl RequestEndsOnce {
    /// Closes what has ended, in time or not, and says whether it was open.
    fn close(&mut self, node: NodeId, has_ended: impl Fn(&Open) -> bool, findings: &mut Findings) -> bool {
        self.open.close(node, &has_ended, findings)
            || self.overdue.get_mut(node).extract_if(.., |open| has_ended(open)).next().is_some()
    }

    #[inline(always)]
    fn emitted(&mut self, node: NodeId, event: &Event, history: &History, findings: &mut Findings) {
        let (profile, started) = (&history[node].profile, history.now);
        let (rule, was_open) = match *event {
            Event::RequestStarted { request: id, peer, to, .. } => {
                if let Some(within) = profile
                    .sends_within
                    .filter(|_| history[node].can_reach(canonical(to)) && is_free_to_ask(node, peer, history))
                {
                    findings.exercise(Rule::RequestIsSent);
                    self.unsent.open(node, (id, canonical(to)), within, history, findings);
                }
                let request = Open::Request { id, peer, started };
                return self.open.open(node, request, profile.request_deadline, history, findings);
            }
            Event::LookupStarted { lookup: id, .. } => {
                return self.open.open(
                    node,
                    Open::Lookup { id, started },
                    profile.lookup_deadline,
                    history,
                    findings,
                );
            }
            Event::RequestEnded { request, .. } => {
                let has_ended = |open: &Open| matches!(*open, Open::Request { id, .. } if id == request);
                (Rule::RequestEnds, self.close(node, has_ended, findings))
            }
            Event::LookupEnded { lookup, .. } => {
                let has_ended = |open: &Open| matches!(*open, Open::Lookup { id, .. } if id == lookup);
                (Rule::LookupEnds, self.close(node, has_ended, findings))
            }
            _ => return,
        };
        findings.exercise(rule);
        if !was_open {
            let peer = history.handled_by(node).map(|handling| handling.from);
            let message =
                format!("{} ended what was not open: {}", history[node].name, history.event_text(event));
            let cause = ("a request ended twice", circumstances::input(history, node));
            findings.fail(CHECK, cause, [node].into_iter().chain(peer), message);
        }
    }
}

/// Whether nothing that the node has open with the peer could make a request wait.
fn is_free_to_ask(node: NodeId, peer: PeerTag, history: &History) -> bool {
    let (member, now) = (&history[node], history.now);
    let is_challenged = |peer| history.challenges.may_be_open(node, peer, member.unpaused(now));
    Rule::RequestIsSent.judges(&member.profile)
        && !member.may_be_waiting_for(peer, now)
        && !history.node_of(peer).is_some_and(is_challenged)
}

fn report_unsent(node: NodeId, id: RequestId, history: &History, findings: &mut Findings) {
    let member = &history[node];
    let Some(request) = member.request(id) else { return };
    if !history.is_excused(Rule::RequestIsSent, node, None, request.started) {
        let peer = history.name_of(request.peer);
        let message = format!(
            "{} has sent nothing for its request {} to {peer}, begun at {}",
            member.name, id.0, request.started
        );
        findings.fail(
            CHECK,
            "a request was not sent",
            [node].into_iter().chain(history.node_of(request.peer)),
            message,
        );
    }
}

fn report_overdue(node: NodeId, open: &Open, history: &History, findings: &mut Findings) {
    let Member { name, profile, .. } = &history[node];
    match *open {
        Open::Request { id, peer, started } => {
            let message = format!(
                "{name}'s request {} to {}, begun at {started}, is still open; the deadline is {:?}",
                id.0,
                history.name_of(peer),
                profile.request_deadline,
            );
            let nodes = [node].into_iter().chain(history.node_of(peer));
            let request = history[node].request(id).expect("a request that is overdue is open");
            let cause = ("a request outlived its deadline", circumstances::stage(history, node, request));
            findings.fail(CHECK, cause, nodes, message);
        }
        Open::Lookup { id, started } => {
            let message = format!(
                "{name}'s lookup {}, begun at {started}, is still open; the deadline is {:?}",
                id.0, profile.lookup_deadline,
            );
            const CAUSE: &str = "a lookup outlived its deadline";
            let lookup = history[node].lookup(id).expect("a lookup that is overdue is open");
            match circumstances::stranded_request(history, node, lookup) {
                Some((peer, phrase)) => findings.fail(CHECK, (CAUSE, phrase), [node, peer], message),
                None => findings.fail(CHECK, CAUSE, [node], message),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    #[test]
    fn a_second_end_fails() {
        let mut fixture = Fixture::of(super::CHECK);
        let request = fixture.ask(ADA, BOB);
        fixture.end(request, Reply::Missing).holds();
        fixture.end(request, complete([])).fails("a request ended twice");
    }

    #[test]
    fn a_request_may_end_at_its_deadline_and_no_later() {
        let mut fixture = Fixture::of(super::CHECK);
        let punctual = fixture.ask(ADA, BOB);
        fixture.wait(millis(700)).ask(ADA, BOB);
        fixture.wait(REQUEST_DEADLINE - millis(700)).end(punctual, Reply::Missing).wait(millis(700)).holds();
        fixture.wait(micros(1)).fails("a request outlived its deadline");
    }

    #[test]
    fn a_request_that_ends_late_has_not_ended_twice() {
        let mut fixture = Fixture::of(super::CHECK);
        let request = fixture.ask(ADA, BOB);
        fixture.wait(2 * REQUEST_DEADLINE).fails("a request outlived its deadline");
        fixture.end(request, Reply::Missing).holds();
        fixture.end(request, Reply::Missing).fails("a request ended twice");
    }

    #[test]
    fn a_pause_stops_the_clock() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture.ask(ADA, BOB);
        fixture.wait(millis(100)).pause(ADA, secs(10)).wait(REQUEST_DEADLINE - millis(100)).undecided();
        fixture.wait(micros(1)).fails("a request outlived its deadline");
    }

    #[test]
    fn a_crash_closes_requests_but_the_next_boot_is_watched() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture.ask(ADA, BOB);
        fixture.restart(ADA).wait(secs(60)).look_up(ADA, BOB);
        fixture.wait(LOOKUP_DEADLINE).undecided();
        fixture.wait(micros(1)).fails("a lookup outlived its deadline");
    }

    #[test]
    fn a_node_may_promise_to_send_a_request_unless_another_to_that_peer_is_open() {
        let mut fixture = Fixture::with(super::CHECK, Profile { sends_within: Some(millis(1)), ..PROFILE });
        let unsent = |id, peer| Event::RequestStarted {
            request: RequestId(id),
            origin: Origin::Upkeep,
            peer: tag(peer),
            to: addr(peer),
            query: Query::Ping,
            wire_id: None,
        };
        fixture.ask(ADA, BOB);
        fixture.emit(ADA, unsent(98, BOB)).emit(ADA, unsent(99, CAL)).wait(millis(1)).holds();
        fixture.wait(micros(1)).fails("a request was not sent");
    }
}
