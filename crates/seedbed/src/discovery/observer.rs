//! The monitor that turns the simulator's events into observations for the stock checks, and reports what they find.
//!
//! This is where "disturbed" is defined for a datagram: lost, duplicated, held, or slower than the base latency can
//! be. A latency within that range is no excuse, even when a schedule dictates it.

use super::checks::Check;
use super::findings::Violation;
use super::judge::Judge;
use super::kit::Shared;
use super::observation::{Datagram, Observation};
use rustc_hash::FxHashMap;
use seedbed_format::Failure;
use seedbed_node::discovery::Event;
use seedbed_node::{VirtualTime, micros};
use seedbed_sim::{Coverage, EventId, Happening, Loss, Monitor, NodeId, Review, Seen};
use std::time::Duration;

/// A link that keeps order may add a few nanoseconds to a base latency.
const QUEUEING: Duration = micros(1);

struct Flight {
    sent_at: VirtualTime,
    is_copy: bool,
}

pub(super) struct Observer {
    shared: Shared,
    flights: FxHashMap<EventId, Flight>,
}

impl Observer {
    pub fn new(shared: Shared) -> Observer {
        Observer { shared, flights: FxHashMap::default() }
    }
}

impl Monitor<Event> for Observer {
    fn observe(&mut self, seen: &Seen<'_, Event>, review: &mut Review<'_>) {
        let judge = &mut self.shared.borrow_mut().judge;
        let (node, now) = (seen.node, seen.time);
        let is_slow = |latency| latency > seedbed_sim::Links::default().latency.end + QUEUEING;
        let ends = |judge: &Judge, datagram: &seedbed_sim::Datagram| {
            let to = datagram.to.filter(|&to| judge.world.member(to).is_some())?;
            judge.world.member(datagram.from).map(|_| (datagram.from, to))
        };
        let disturb = |judge: &mut Judge, datagram, lost| {
            if let Some((from, to)) = ends(judge, datagram) {
                judge.see(Observation::Disturbed { from, to, lost });
            }
        };
        judge.world.now = now;
        match seen.what {
            Happening::Lost(datagram, loss) => {
                self.flights.remove(&seen.id);
                // A datagram for an address that its node has left never was on the link.
                if loss != Loss::Unreachable {
                    disturb(judge, datagram, true);
                }
            }
            _ if judge.world.member(node).is_none() => {}
            Happening::Event(event) => judge.hear(node, event),
            Happening::Sent(datagram, payload) => {
                judge.see(Observation::Transmitted { node, bytes: payload.len() });
                if let Some((from, to)) = ends(judge, datagram) {
                    self.flights.insert(seen.id, Flight { sent_at: now, is_copy: false });
                    judge.see(Observation::Sent(Datagram {
                        from,
                        to,
                        label: &datagram.label,
                        payload,
                        sent_at: now,
                    }));
                }
            }
            Happening::Delivered(sent, payload) => {
                judge.world.handling = None;
                let Some(Flight { sent_at, is_copy }) = self.flights.remove(&seen.id) else { return };
                if is_copy || is_slow(now - sent_at) {
                    disturb(judge, sent, false);
                }
                let datagram = Datagram { from: sent.from, to: node, label: &sent.label, payload, sent_at };
                judge.see(Observation::Delivered { datagram, again: is_copy });
            }
            Happening::Duplicated(datagram) if ends(judge, datagram).is_some() => {
                self.flights.insert(seen.id, Flight { sent_at: now, is_copy: true });
            }
            Happening::Held(datagram) => disturb(judge, datagram, false),
            Happening::Delayed(datagram, latency) if is_slow(latency) => disturb(judge, datagram, false),
            Happening::Timer(_) | Happening::Synced | Happening::Commanded => judge.world.handling = None,
            Happening::Booted(addr) => {
                judge.world.handling = None;
                judge.see(Observation::Booted { node, addr });
            }
            Happening::Crashed => judge.see(Observation::Crashed { node }),
            Happening::Wiped => judge.see(Observation::Wiped { node }),
            Happening::Paused => judge.see(Observation::Paused { node }),
            Happening::Resumed => judge.see(Observation::Resumed { node }),
            Happening::Duplicated(_)
            | Happening::Delayed(..)
            | Happening::Published(..)
            | Happening::Partition { .. } => {}
        }
        pass_on(judge, review);
    }

    fn on_alarm(&mut self, token: u64, review: &mut Review<'_>) {
        let judge = &mut self.shared.borrow_mut().judge;
        judge.world.now = review.view.now();
        judge.wake(Check::ALL[(token >> 32) as usize], NodeId(token as u32));
        pass_on(judge, review);
    }

    fn report(&self, coverage: &mut Coverage) {
        let judge = &self.shared.borrow().judge;
        for check in judge.enabled.iter() {
            coverage.exercised.insert(check.name().into(), judge.findings.exercised[check as usize]);
        }
        coverage.reached.extend(judge.races.counts().map(|(race, count)| (race.into(), count)));
    }
}

#[inline]
fn pass_on(judge: &mut Judge, review: &mut Review<'_>) {
    while let Some(wake) = judge.findings.wakes.pop() {
        review.set_alarm(wake.at, (wake.check as u64) << 32 | u64::from(wake.node.0));
    }
    if judge.findings.violation.is_some()
        && let Some(Violation { check, cause, message, nodes, location }) = judge.findings.violation.take()
    {
        let (check, cause, location) = (check.name().into(), cause.into(), Some(location.into()));
        let failure = Failure { check, cause, message, nodes, location };
        review.fail(&failure.check, &failure.cause, failure.message, &failure.nodes);
    }
}
