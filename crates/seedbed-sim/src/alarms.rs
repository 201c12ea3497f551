//! The alarms that monitors have set, and which of them keep the run going after the scenario returns.

use seedbed_format::VirtualTime;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use crate::alarm_purpose::{Alarm, Purpose};

#[derive(Default)]
pub(crate) struct Alarms {
    /// Each alarm, whether the run waits for it, and its purpose. A serial number tells equal alarms apart.
    pending: BTreeMap<(Alarm, u64), (bool, Purpose)>,
    /// The time of the first, which every step asks for.
    next_time: Option<VirtualTime>,
    serial: u64,
    /// How many of them the run waits for.
    awaited: Rc<Cell<usize>>,
    scenario_returned: bool,
    /// The deadlines that have been set since then, and that the run does not wait for yet.
    late: Vec<((Alarm, u64), Purpose)>,
}

impl Alarms {
    pub fn set(&mut self, alarm: Alarm, purpose: Purpose) {
        if alarm.time == VirtualTime::NEVER {
            return;
        }
        let is_awaited = match purpose {
            Purpose::WindowEdge => true,
            Purpose::Tick | Purpose::Response => !self.scenario_returned,
            Purpose::Wake => false,
        };
        self.serial += 1;
        if !is_awaited && !matches!(purpose, Purpose::Wake) {
            self.late.push(((alarm, self.serial), purpose));
        }
        self.awaited.update(|count| count + usize::from(is_awaited));
        self.pending.insert((alarm, self.serial), (is_awaited, purpose));
        self.next_time = Some(self.next_time().min(alarm.time));
    }

    /// Removes every pending alarm that equals this one.
    pub fn cancel(&mut self, alarm: Alarm) {
        let cancelled = self.pending.extract_if((alarm, 0)..=(alarm, u64::MAX), |_, _| true);
        let awaited = cancelled.filter(|&(_, (is_awaited, _))| is_awaited).count();
        self.awaited.update(|count| count - awaited);
        self.note_removal(alarm);
    }

    /// When the next alarm is due, or `NEVER`.
    #[inline]
    pub fn next_time(&self) -> VirtualTime {
        self.next_time.unwrap_or(VirtualTime::NEVER)
    }

    /// Each alarm and its serial number, in the order in which they will sound.
    pub fn pending(&self) -> impl Iterator<Item = (Alarm, u64)> {
        self.pending.keys().copied()
    }

    /// How many deadlines for a response are pending.
    pub fn owed(&self) -> usize {
        self.pending.values().filter(|(_, purpose)| matches!(purpose, Purpose::Response)).count()
    }

    pub fn pop(&mut self) -> Option<Alarm> {
        self.pop_first_of(VirtualTime::NEVER, |_| true)
    }

    /// Removes the first alarm that is due by `time` and passes `test`.
    pub fn pop_first_of(&mut self, time: VirtualTime, test: impl Fn(Alarm) -> bool) -> Option<Alarm> {
        let due = ..=(Alarm { time, monitor: usize::MAX, token: u64::MAX }, u64::MAX);
        let ((alarm, _), (is_awaited, purpose)) =
            self.pending.extract_if(due, |&(alarm, _), _| test(alarm)).next()?;
        self.awaited.update(|count| count - usize::from(is_awaited));
        if matches!(purpose, Purpose::WindowEdge) {
            self.await_late(|_| true);
        }
        self.note_removal(alarm);
        Some(alarm)
    }

    fn note_removal(&mut self, removed: Alarm) {
        if self.next_time == Some(removed.time) {
            self.next_time = self.pending.first_key_value().map(|((alarm, _), _)| alarm.time);
        }
    }

    /// Has the run wait for the pending deadlines of a purpose that passes `test`.
    pub fn await_late(&mut self, test: impl Fn(Purpose) -> bool) {
        for (key, _) in self.late.extract_if(.., |(_, purpose)| test(*purpose)) {
            if let Some((is_awaited, _)) = self.pending.get_mut(&key) {
                *is_awaited = true;
                self.awaited.update(|count| count + 1);
            }
        }
    }

    /// From now on, a monitor's new alarm does not by itself prolong the run. One that repeats would do so for ever.
    /// Returns the count, kept up to date, of the alarms for which the run must go on.
    pub fn note_scenario_returned(&mut self) -> Rc<Cell<usize>> {
        self.scenario_returned = true;
        Rc::clone(&self.awaited)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn alarms_agree_with_a_sorted_list(steps in prop::collection::vec((0..6, 0..5u64, 0..2usize), 0..60)) {
            let (mut alarms, mut model) = (Alarms::default(), Vec::new());
            for (step, time, monitor) in steps {
                let alarm = Alarm { time: VirtualTime(time), monitor, token: 0 };
                if step < 3 {
                    alarms.set(alarm, if step == 0 { Purpose::Wake } else { Purpose::WindowEdge });
                    model.push((alarm, alarms.serial, step != 0));
                    model.sort_unstable();
                } else if step < 5 {
                    alarms.cancel(alarm);
                    model.retain(|pending| pending.0 != alarm);
                } else {
                    let place = model.iter().position(|(pending, ..)| pending.time <= alarm.time && pending.monitor == monitor);
                    let popped = alarms.pop_first_of(alarm.time, |pending| pending.monitor == monitor);
                    prop_assert!(popped == place.map(|place| model.remove(place).0));
                }
                prop_assert!(alarms.pending().eq(model.iter().map(|&(alarm, serial, _)| (alarm, serial))));
                prop_assert_eq!(alarms.next_time(), model.first().map_or(VirtualTime::NEVER, |first| first.0.time));
                prop_assert_eq!(alarms.awaited.get(), model.iter().filter(|pending| pending.2).count());
            }
        }
    }
}
