//! `request-ends-once`: unless its node goes down, each request ends exactly once, by its deadline in unpaused time.
//!
//! A lookup is held to the same rule. Deadlines are checked as they pass, because a later restart would erase a hang.

use super::duties::Duties;
use super::{Check, Checker, Findings, Observation, Rule, World};
use crate::discovery::world::Member;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Event, LookupId, PeerTag, RequestId};

const CHECK: Check = Check::RequestEndsOnce;

/// Something that has started and must end.
enum Open {
    Request { id: RequestId, peer: PeerTag, started: VirtualTime },
    Lookup { id: LookupId, started: VirtualTime },
}

pub(super) struct RequestEndsOnce {
    open: Duties<Open>,
}

impl Default for RequestEndsOnce {
    fn default() -> Self {
        RequestEndsOnce { open: Duties::new(CHECK) }
    }
}

impl Checker for RequestEndsOnce {
    fn see(&mut self, seen: Observation<'_>, world: &World, findings: &mut Findings) {
        if let Observation::Emitted { node, event } = seen {
            self.emitted(node, event, world, findings);
        }
        if let Some((node, open)) = self.open.overdue(seen, world, findings) {
            report_overdue(node, &open, world, findings);
        }
    }
}

impl RequestEndsOnce {
    fn emitted(&mut self, node: NodeId, event: &Event, world: &World, findings: &mut Findings) {
        let (profile, started) = (&world[node].profile, world.now);
        let (rule, was_open) = match *event {
            Event::RequestStarted { request: id, peer, .. } => {
                let request = Open::Request { id, peer, started };
                return self.open.open(node, request, profile.request_deadline, world, findings);
            }
            Event::LookupStarted { lookup: id, .. } => {
                return self.open.open(
                    node,
                    Open::Lookup { id, started },
                    profile.lookup_deadline,
                    world,
                    findings,
                );
            }
            Event::RequestEnded { request, .. } => {
                let has_ended = |open: &Open| matches!(*open, Open::Request { id, .. } if id == request);
                (Rule::RequestEnds, self.open.close(node, has_ended, findings))
            }
            Event::LookupEnded { lookup, .. } => {
                let has_ended = |open: &Open| matches!(*open, Open::Lookup { id, .. } if id == lookup);
                (Rule::LookupEnds, self.open.close(node, has_ended, findings))
            }
            _ => return,
        };
        findings.exercise(rule);
        if !was_open {
            let peer = world.handled_by(node).map(|handling| handling.from);
            let message =
                format!("{} ended what was not open: {}", world[node].name, world.event_text(event));
            findings.fail(CHECK, "a request ended twice", [node].into_iter().chain(peer), message);
        }
    }
}

fn report_overdue(node: NodeId, open: &Open, world: &World, findings: &mut Findings) {
    let Member { name, profile, .. } = &world[node];
    match *open {
        Open::Request { id, peer, started } => {
            let message = format!(
                "{name}'s request {} to {}, begun at {started}, is still open; the deadline is {:?}",
                id.0,
                world.name_of(peer),
                profile.request_deadline,
            );
            let nodes = [node].into_iter().chain(world.node_of(peer));
            findings.fail(CHECK, "a request outlived its deadline", nodes, message);
        }
        Open::Lookup { id, started } => {
            let message = format!(
                "{name}'s lookup {}, begun at {started}, is still open; the deadline is {:?}",
                id.0, profile.lookup_deadline,
            );
            findings.fail(CHECK, "a lookup outlived its deadline", [node], message);
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::story::*;

    #[test]
    fn a_second_end_fails() {
        let mut story = Story::of(super::CHECK);
        let request = story.ask(ADA, BOB);
        story.end(request, Reply::Missing).holds();
        story.end(request, complete([])).fails("a request ended twice");
    }

    #[test]
    fn a_request_may_end_at_its_deadline_and_no_later() {
        let mut story = Story::of(super::CHECK);
        let punctual = story.ask(ADA, BOB);
        story.wait(millis(700)).ask(ADA, BOB);
        story.wait(REQUEST_DEADLINE - millis(700)).end(punctual, Reply::Missing).wait(millis(700)).holds();
        story.wait(micros(1)).fails("a request outlived its deadline");
    }

    #[test]
    fn a_pause_stops_the_clock() {
        let mut story = Story::of(super::CHECK);
        story.ask(ADA, BOB);
        story.wait(millis(100)).pause(ADA, secs(10)).wait(REQUEST_DEADLINE - millis(100)).undecided();
        story.wait(micros(1)).fails("a request outlived its deadline");
    }

    #[test]
    fn a_crash_closes_requests_but_the_next_boot_is_watched() {
        let mut story = Story::of(super::CHECK);
        story.ask(ADA, BOB);
        story.restart(ADA).wait(secs(60)).look_up(ADA, BOB);
        story.wait(LOOKUP_DEADLINE).undecided();
        story.wait(micros(1)).fails("a lookup outlived its deadline");
    }
}
