//! Things that nodes must do by a deadline.
//!
//! A deadline is measured on its node's unpaused clock, and a crash releases the node from all its duties. Each open
//! duty has an alarm, so it is judged as its deadline passes, and a run goes on until every duty is done or overdue.

use super::{Check, Findings, History, Observation};
use crate::discovery::findings::CheckAlarm;
use crate::discovery::history::NodeMap;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use std::time::Duration;

/// Acting at the very instant of the deadline is in time.
const JUST_AFTER: Duration = Duration::from_nanos(1);

struct Duty<T> {
    what: T,
    /// The deadline, on the node's unpaused clock.
    due: VirtualTime,
    alarm: CheckAlarm,
    /// The position in the event log of the event that opened it.
    position: u64,
}

/// One check's open duties. `T` says what must be done.
pub(crate) struct Duties<T> {
    check: Check,
    open: NodeMap<Vec<Duty<T>>>,
}

impl<T> Duties<T> {
    pub fn new(check: Check) -> Self {
        Duties { check, open: NodeMap::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.open.values().all(Vec::is_empty)
    }

    pub fn open(
        &mut self,
        node: NodeId,
        what: T,
        within: Duration,
        history: &History,
        findings: &mut Findings,
    ) {
        let due = history[node].unpaused(history.now) + within;
        let alarm = findings.set_alarm(self.check, node, history.now + within + JUST_AFTER);
        self.open.get_mut(node).push(Duty { what, due, alarm, position: history.position });
    }

    /// Closes the node's oldest duty that is done, and says whether there was one.
    pub fn close(&mut self, node: NodeId, is_done: impl Fn(&T) -> bool, findings: &mut Findings) -> bool {
        let open = self.open.get_mut(node);
        let place = open.iter().position(|duty| is_done(&duty.what));
        place.map(|place| findings.cancel_alarm(open.remove(place).alarm)).is_some()
    }

    /// Closes all the node's duties that are done, and says whether there were any.
    pub fn close_all(&mut self, node: NodeId, is_done: impl Fn(&T) -> bool, findings: &mut Findings) -> bool {
        !self.take_all(node, is_done, findings).is_empty()
    }

    /// Closes all the node's duties that are done, and returns them.
    pub fn take_all(
        &mut self,
        node: NodeId,
        is_done: impl Fn(&T) -> bool,
        findings: &mut Findings,
    ) -> Vec<T> {
        let done = self.open.get_mut(node).extract_if(.., |duty| is_done(&duty.what));
        done.inspect(|duty| findings.cancel_alarm(duty.alarm)).map(|duty| duty.what).collect()
    }

    /// Follows crashes, pauses and alarms, and gives a duty that has just become overdue. It must see every observation.
    ///
    /// The event that opened that duty becomes the subject of any violation that the check then reports.
    pub fn overdue(
        &mut self,
        seen: Observation<'_>,
        history: &History,
        findings: &mut Findings,
    ) -> Option<(NodeId, T)> {
        match seen {
            Observation::Crashed { node } => _ = self.close_all(node, |_| true, findings),
            Observation::Resumed { node } => {
                let now = history[node].unpaused(history.now);
                for duty in self.open.get_mut(node) {
                    findings.cancel_alarm(duty.alarm);
                    duty.alarm =
                        findings.set_alarm(self.check, node, history.now + (duty.due - now) + JUST_AFTER);
                }
            }
            Observation::AlarmRang { node } => {
                let (open, now) = (self.open.get_mut(node), history[node].unpaused(history.now));
                let place = open.iter().position(|duty| duty.due < now)?;
                let Duty { what, position, .. } = open.remove(place);
                findings.subject = Some(position);
                return Some((node, what));
            }
            _ => {}
        }
        None
    }
}
