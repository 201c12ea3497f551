//! The alarms that monitors have set, and which of them keep the run going after the scenario returns.

use crate::monitor::{Alarm, Purpose};
use seedbed_format::VirtualTime;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

#[derive(Default)]
pub(crate) struct Alarms {
    /// Each alarm, and whether the run waits for it. A serial number tells equal alarms apart.
    pending: BTreeMap<(Alarm, u64), bool>,
    serial: u64,
    /// How many of them the run waits for.
    awaited: Rc<Cell<usize>>,
    scenario_returned: bool,
}

impl Alarms {
    pub fn set(&mut self, alarm: Alarm, purpose: Purpose) {
        if alarm.time == VirtualTime::NEVER {
            return;
        }
        let is_awaited = match purpose {
            Purpose::WindowEdge => true,
            Purpose::MonitorDeadline => !self.scenario_returned,
            Purpose::Wake => false,
        };
        self.serial += 1;
        self.awaited.update(|count| count + usize::from(is_awaited));
        self.pending.insert((alarm, self.serial), is_awaited);
    }

    /// Removes every pending alarm that equals this one.
    pub fn cancel(&mut self, alarm: Alarm) {
        let cancelled = self.pending.extract_if((alarm, 0)..=(alarm, u64::MAX), |_, _| true);
        let awaited = cancelled.filter(|&(_, is_awaited)| is_awaited).count();
        self.awaited.update(|count| count - awaited);
    }

    /// When the next alarm is due, or `NEVER`.
    pub fn next_time(&self) -> VirtualTime {
        self.pending.first_key_value().map_or(VirtualTime::NEVER, |((alarm, _), _)| alarm.time)
    }

    /// Each alarm and its serial number, in the order in which they will sound.
    pub fn pending(&self) -> impl Iterator<Item = (Alarm, u64)> {
        self.pending.keys().copied()
    }

    pub fn pop(&mut self) -> Option<Alarm> {
        self.pop_first_of(VirtualTime::NEVER, |_| true)
    }

    /// Removes the first alarm that is due by `time` and passes `test`.
    pub fn pop_first_of(&mut self, time: VirtualTime, test: impl Fn(Alarm) -> bool) -> Option<Alarm> {
        let due = ..=(Alarm { time, monitor: usize::MAX, token: u64::MAX }, u64::MAX);
        let ((alarm, _), is_awaited) = self.pending.extract_if(due, |&(alarm, _), _| test(alarm)).next()?;
        self.awaited.update(|count| count - usize::from(is_awaited));
        Some(alarm)
    }

    /// From now on, a monitor's new alarm does not prolong the run. One that repeats would do so for ever.
    /// Returns the count, kept up to date, of the alarms for which the run must go on.
    pub fn note_scenario_returned(&mut self) -> Rc<Cell<usize>> {
        self.scenario_returned = true;
        Rc::clone(&self.awaited)
    }
}
