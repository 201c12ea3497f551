//! Shows each observation to the stock checks and the race counts, then adds it to what is known.

use super::checks::{Check, CheckSet, Checks};
use super::findings::Findings;
use super::history::History;
use super::observation::{EndedRequest, Observation};
use super::races::Races;
use seedbed_format::NodeId;
use seedbed_node::discovery::Event;

/// The stock checks of one run. It knows nothing of the simulator, so tests can show it any events.
pub(super) struct Judge {
    pub history: History,
    pub findings: Findings,
    pub races: Races,
    pub enabled: CheckSet,
    checks: Checks,
}

impl Judge {
    pub fn new(enabled: CheckSet) -> Judge {
        Judge {
            history: History::new(),
            findings: Findings::default(),
            races: Races::default(),
            enabled,
            checks: Checks::default(),
        }
    }

    pub fn see(&mut self, seen: Observation<'_>) {
        self.checks.see(self.enabled, seen, &self.history, &mut self.findings);
        self.races.see(seen, &self.history);
        self.history.record(seen);
    }

    /// Shows a node's event, and then the end of a request or lookup that it announces.
    pub fn see_event(&mut self, node: NodeId, event: &Event) {
        self.see(Observation::Emitted { node, event });
        match event {
            Event::RequestEnded { request, reply } => {
                if let Some(request) = &self.history[node].close_request(*request) {
                    let peer = self.history.node_of(request.peer);
                    let undisturbed =
                        peer.is_some_and(|peer| self.history.has_no_excuse(node, request, peer));
                    self.see(Observation::RequestOver(&EndedRequest {
                        node,
                        request,
                        reply,
                        peer,
                        undisturbed,
                    }));
                }
            }
            Event::LookupEnded { lookup, found } => {
                if let Some(lookup) = &self.history[node].close_lookup(*lookup) {
                    self.see(Observation::LookupOver { node, lookup, found });
                }
            }
            _ => {}
        }
    }

    /// Whether any command has yet to take effect.
    pub fn awaits_command(&self) -> bool {
        self.checks.awaits_command()
    }

    /// Lets one check look at a node again, as it asked to.
    pub fn ring_alarm(&mut self, check: Check, node: NodeId) {
        self.checks.see(
            CheckSet::only(check),
            Observation::AlarmRang { node },
            &self.history,
            &mut self.findings,
        );
    }
}
