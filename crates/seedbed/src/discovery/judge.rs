//! Shows each observation to the stock checks and the race counts, then adds it to what is known.

use super::checks::duties::Duties;
use super::checks::{Check, CheckSet, Checks};
use super::findings::Findings;
use super::history::{History, Request};
use super::observation::{EndedRequest, Observation};
use super::races::Races;
use seedbed_format::NodeId;
use seedbed_node::discovery::{Digest, Event, PeerTag, Reply, WireEvent};

/// The stock checks of one run. It knows nothing of the simulator, so tests can show it any events.
pub(super) struct Judge {
    pub history: History,
    pub findings: Findings,
    pub races: Races,
    pub enabled: CheckSet,
    checks: Checks,
    /// The peers and ids of the requests that a tap has seen sent, and whose replies have not arrived.
    unanswered_on_wire: Duties<(PeerTag, Digest)>,
}

impl Judge {
    pub fn new(enabled: CheckSet) -> Judge {
        Judge {
            history: History::new(),
            findings: Findings::default(),
            races: Races::default(),
            enabled,
            checks: Checks::default(),
            unanswered_on_wire: Duties::new(Check::UndisturbedRequestSucceeds),
        }
    }

    pub fn see(&mut self, seen: Observation<'_>) {
        self.findings.node_type = self.history.member(seen.node()).map_or(0, |member| member.node_type);
        self.checks.see(self.enabled, seen, &self.history, &mut self.findings);
        self.races.see(seen, &self.history);
        self.end_overdue_request(seen);
        self.history.record(seen);
    }

    /// Shows a node's event, and then the end of a request or lookup that it announces.
    pub fn see_event(&mut self, node: NodeId, event: &Event) {
        let now = self.history.now;
        self.see(Observation::Emitted { node, event });
        match event {
            Event::RequestEnded { request, reply } => {
                if let Some(request) = &self.history[node].close_request(*request) {
                    self.see_end(node, request, reply, false);
                }
            }
            Event::LookupEnded { lookup, found } => {
                if let Some(lookup) = &self.history[node].close_lookup(*lookup, now) {
                    self.see(Observation::LookupOver { node, lookup, found });
                }
            }
            Event::Wire(event) => self.see_wire(node, event),
            _ => {}
        }
    }

    /// Infers the starts and ends of the requests that a node makes by itself.
    fn see_wire(&mut self, node: NodeId, event: &WireEvent) {
        let (now, position, member) = (self.history.now, self.history.position, &mut self.history[node]);
        match *event {
            WireEvent::OpenerSent { peer } => member.opener_sent(peer, now),
            WireEvent::ChallengeSent { peer } => self.history.challenge_sent(node, peer),
            WireEvent::RequestSent { peer, to, ref query, wire_id } => {
                let deadline = member.profile.request_deadline;
                if member.request_sent(peer, to, query, wire_id, now, position)
                    && let Some(request) = &member.seen_request(peer, wire_id).cloned()
                {
                    self.see(Observation::SeenAsking { node, request });
                    self.unanswered_on_wire.open(
                        node,
                        (peer, wire_id),
                        deadline,
                        &self.history,
                        &mut self.findings,
                    );
                }
            }
            WireEvent::ReplyArrived { peer, wire_id, ref records } => {
                if let Some(request) = self.history.reply_arrived(node, peer, wire_id)
                    && self.unanswered_on_wire.close(
                        node,
                        |&open| open == (peer, wire_id),
                        &mut self.findings,
                    )
                {
                    self.see_end(node, &request, &Reply::Complete(records.clone()), true);
                }
            }
        }
    }

    /// Ends a request as failed, if its deadline has just passed with no reply on the wire.
    fn end_overdue_request(&mut self, seen: Observation<'_>) {
        let overdue = self.unanswered_on_wire.overdue(seen, &self.history, &mut self.findings);
        if let Some((node, (peer, wire_id))) = overdue
            && let Some(request) = self.history[node].seen_request(peer, wire_id).cloned()
        {
            self.see_end(node, &request, &Reply::Missing, true);
        }
    }

    fn see_end(&mut self, node: NodeId, request: &Request, reply: &Reply, inferred: bool) {
        let peer = self.history.node_of(request.peer);
        self.see(Observation::RequestOver(&EndedRequest { node, request, reply, peer, inferred }));
    }

    /// Whether any command has yet to take effect.
    pub fn awaits_command(&self) -> bool {
        self.checks.awaits_command()
    }

    /// Lets one check look at a node again, as it asked to.
    pub fn ring_alarm(&mut self, check: Check, node: NodeId) {
        self.findings.node_type = self.history[node].node_type;
        self.checks.see(
            CheckSet::only(check),
            Observation::AlarmRang { node },
            &self.history,
            &mut self.findings,
        );
        self.end_overdue_request(Observation::AlarmRang { node });
    }
}
