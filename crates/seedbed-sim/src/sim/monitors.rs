//! The monitors of a run and their alarms.
//!
//! A monitor cannot change the world while it looks at it, so what it asks for is collected as
//! effects. Call [`Monitors::apply_effects`] after showing an event or sounding an alarm.

use crate::monitor::Effect;
use crate::world::World;
use crate::{Monitor, Review, Seen, View};
use seedbed_format::{Coverage, VirtualTime};
use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub(super) struct Monitors<E> {
    /// In the order of their numbers.
    active: Vec<(u32, Box<dyn Monitor<E>>)>,
    added: u32,
    /// Whether any of them needs sends and deliveries.
    need_traffic: bool,
    alarms: BinaryHeap<Reverse<(VirtualTime, u32, u64)>>,
    effects: Vec<Effect>,
}

impl<E> Default for Monitors<E> {
    fn default() -> Self {
        let (active, alarms, effects) = Default::default();
        Self { active, added: 0, need_traffic: false, alarms, effects }
    }
}

impl<E: 'static> Monitors<E> {
    /// Adds a monitor and starts it.
    pub fn add(&mut self, mut monitor: Box<dyn Monitor<E>>, view: View<'_>, position: usize) {
        self.added += 1;
        monitor.start(&mut Review { view, effects: &mut self.effects, monitor: self.added, position });
        self.need_traffic |= monitor.needs_traffic();
        self.active.push((self.added, monitor));
    }

    /// Shows the monitor that was added last an event from before it was added.
    pub fn catch_up(&mut self, seen: &Seen<'_, E>, view: View<'_>, position: usize) {
        if let Some((number, monitor)) = self.active.last_mut() {
            monitor
                .observe(seen, &mut Review { view, effects: &mut self.effects, monitor: *number, position });
        }
    }

    /// Shows the monitors an event that has just happened.
    pub fn show(&mut self, seen: &Seen<'_, E>, view: View<'_>, position: usize) {
        for (number, monitor) in &mut self.active {
            monitor
                .observe(seen, &mut Review { view, effects: &mut self.effects, monitor: *number, position });
        }
    }

    /// Whether any monitor needs to be shown sends and deliveries.
    pub fn need_traffic(&self) -> bool {
        self.need_traffic
    }

    /// When the next alarm is due, or `NEVER`.
    pub fn next_alarm(&self) -> VirtualTime {
        self.alarms.peek().map_or(VirtualTime::NEVER, |alarm| alarm.0.0)
    }

    /// Sounds the next alarm. The clock must have reached its time.
    pub fn sound_alarm(&mut self, view: View<'_>) {
        let Reverse((_, monitor, token)) = self.alarms.pop().expect("an alarm is due");
        if let Ok(index) = self.active.binary_search_by_key(&monitor, |(number, _)| *number) {
            let mut review = Review { view, effects: &mut self.effects, monitor, position: 0 };
            self.active[index].1.on_alarm(token, &mut review);
        }
    }

    /// Does what the monitors have asked for. This may add entries to the log, or fail the run.
    pub fn apply_effects(&mut self, world: &mut World, coverage: &mut Coverage) {
        for effect in self.effects.drain(..) {
            match effect {
                Effect::Alarm { monitor, time, token } => self.alarms.push(Reverse((time, monitor, token))),
                Effect::Fail(failure) => world.fail(failure),
                Effect::Log(name, deed) if world.conclusion.is_none() => world.record_check(&name, deed),
                Effect::Log(..) => {}
                Effect::Retire(monitor) => {
                    if let Ok(index) = self.active.binary_search_by_key(&monitor, |(number, _)| *number) {
                        self.active.remove(index).1.report(coverage);
                        self.need_traffic = self.active.iter().any(|(_, monitor)| monitor.needs_traffic());
                    }
                }
            }
        }
    }

    /// Adds what the remaining monitors reached and exercised.
    pub fn report(&self, coverage: &mut Coverage) {
        self.active.iter().for_each(|(_, monitor)| monitor.report(coverage));
    }
}
