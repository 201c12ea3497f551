//! Shows each observation to the stock checks and the race counts, then adds it to what is known.

use super::checks::{Check, CheckSet, Checks};
use super::findings::Findings;
use super::observation::{Ending, Observation};
use super::races::Races;
use super::world::World;
use seedbed_format::NodeId;
use seedbed_node::discovery::Event;

/// The stock checks of one run. It knows nothing of the simulator, so tests can tell it any story.
pub(super) struct Judge {
    pub world: World,
    pub findings: Findings,
    pub races: Races,
    pub enabled: CheckSet,
    checks: Checks,
}

impl Judge {
    pub fn new(enabled: CheckSet) -> Judge {
        let (findings, races, checks) = Default::default();
        Judge { world: World::new(), findings, races, enabled, checks }
    }

    /// Inlined so that each caller, which knows the variant, keeps only the code that cares about it.
    #[inline(always)]
    pub fn see(&mut self, seen: Observation<'_>) {
        self.checks.see(self.enabled, seen, &self.world, &mut self.findings);
        self.races.see(seen, &self.world);
        self.world.take_in(seen);
    }

    /// Shows a node's event, and then the end of a request or lookup that it announces.
    #[inline(always)]
    pub fn hear(&mut self, node: NodeId, event: &Event) {
        // Most events are of this kind, which only one check cares about.
        if let Event::Encrypted { .. } = event {
            self.see(Observation::Emitted { node, event });
        } else {
            self.hear_any(node, event);
        }
    }

    fn hear_any(&mut self, node: NodeId, event: &Event) {
        self.see(Observation::Emitted { node, event });
        match event {
            Event::RequestEnded { request, reply } => {
                if let Some(request) = &self.world.close_request(node, *request) {
                    let peer = self.world.node_of(request.peer);
                    let undisturbed = peer.is_some_and(|peer| self.world.has_no_excuse(node, request, peer));
                    self.see(Observation::RequestOver(&Ending { node, request, reply, peer, undisturbed }));
                }
            }
            Event::LookupEnded { lookup, found } => {
                if let Some(lookup) = &self.world[node].close_lookup(*lookup) {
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
    pub fn wake(&mut self, check: Check, node: NodeId) {
        self.checks.see(CheckSet::only(check), Observation::Woken { node }, &self.world, &mut self.findings);
    }
}
