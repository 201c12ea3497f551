//! `request-ends-once`: unless its node goes down, each request ends exactly once, by its deadline in unpaused time.
//!
//! A lookup is held to the same rule. Deadlines are checked as they pass, because a later restart would erase a hang.
//! Each node has one alarm, for whatever falls due first.

use super::{Check, Findings, Observation, Rule, World};
use crate::discovery::world::{Member, PerNode};
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::Event;
use std::time::Duration;

const CHECK: Check = Check::RequestEndsOnce;

/// Ending at the very instant of the deadline is in time.
const JUST_AFTER: Duration = Duration::from_nanos(1);

#[derive(Default)]
pub(super) struct RequestEndsOnce {
    alarms: PerNode<Option<VirtualTime>>,
}

impl Rule for RequestEndsOnce {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, world: &World, findings: &mut Findings) {
        match seen {
            Observation::Emitted { node, event } => self.emitted(node, event, world, findings),
            Observation::Resumed { node } => self.wake_after(node, Duration::ZERO, world, findings),
            Observation::Woken { node }
                if self.alarms.get_mut(node).take_if(|at| *at <= world.now).is_some() =>
            {
                self.look_for_overdue(node, world, findings);
            }
            _ => {}
        }
    }
}

impl RequestEndsOnce {
    #[inline]
    fn emitted(&mut self, node: NodeId, event: &Event, world: &World, findings: &mut Findings) {
        let was_open = match *event {
            Event::RequestStarted { .. } => {
                return self.wake_after(node, world[node].profile.request_deadline, world, findings);
            }
            Event::LookupStarted { .. } => {
                return self.wake_after(node, world[node].profile.lookup_deadline, world, findings);
            }
            Event::RequestEnded { request, .. } => world[node].requests.contains(request),
            Event::LookupEnded { lookup, .. } => world[node].lookups.iter().any(|open| open.id == lookup),
            _ => return,
        };
        findings.exercise(CHECK);
        if !was_open {
            let peer = world.handled_by(node).map(|handling| handling.from);
            let message =
                format!("{} ended what was not open: {}", world[node].name, world.event_text(event));
            findings.fail(CHECK, "a request ended twice", [node].into_iter().chain(peer), message);
        }
    }

    #[inline]
    fn wake_after(&mut self, node: NodeId, wait: Duration, world: &World, findings: &mut Findings) {
        let (alarm, at) = (self.alarms.get_mut(node), world.now + wait + JUST_AFTER);
        if alarm.is_none_or(|set| at < set) {
            *alarm = Some(at);
            findings.wake(CHECK, node, at);
        }
    }

    fn look_for_overdue(&mut self, node: NodeId, world: &World, findings: &mut Findings) {
        let member @ Member { name, profile, .. } = &world[node];
        let now = member.unpaused(world.now);
        let (request, lookup) = (member.requests.oldest(), member.lookups.first());
        if let Some(request) = request.filter(|request| request.due < now) {
            let message = format!(
                "{name}'s request {} to {}, begun at {}, is still open; the deadline is {:?}",
                request.id.0,
                world.name_of(request.peer),
                request.started,
                profile.request_deadline,
            );
            let nodes = [node].into_iter().chain(world.node_of(request.peer));
            findings.fail(CHECK, "a request outlived its deadline", nodes, message);
        } else if let Some(lookup) = lookup.filter(|lookup| lookup.due < now) {
            let message = format!(
                "{name}'s lookup {}, begun at {}, is still open; the deadline is {:?}",
                lookup.id.0, lookup.started, profile.lookup_deadline,
            );
            findings.fail(CHECK, "a lookup outlived its deadline", [node], message);
        } else if !member.is_paused()
            && let Some(due) =
                request.map(|open| open.due).into_iter().chain(lookup.map(|open| open.due)).min()
        {
            self.wake_after(node, due - now, world, findings);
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
