//! Letting time pass, and showing each fact to everything that watches the run.

use super::monitors::Monitors;
use super::{Outcome, Sim};
use crate::entries::Entries;
use crate::fact::{Deed, Fact};
use crate::process::{decode, with_decoded};
use crate::prompter::Prompting;
use crate::survey::Surveyor;
use crate::world::World;
use crate::{Happening, Launch, Monitor, Seen, StandIn, View};
use seedbed_format::{Conclusion, VirtualTime};
use seedbed_node::Message;
use std::time::Duration;

#[inline]
fn event_of<E: Message>(fact: &Fact, world: &World) -> Option<E> {
    if let Deed::Event(bytes) = fact.deed { Some(decode(world.outbox.get(bytes))) } else { None }
}

/// Everything that watches a run.
struct Audience<'a, L: Launch> {
    monitors: &'a mut Monitors<L::Event>,
    prompting: &'a mut Prompting<L>,
    entries: &'a mut Option<Entries>,
    surveyor: &'a mut Option<Surveyor>,
    position: usize,
}

impl<L: Launch> Audience<'_, L> {
    #[inline(always)] // Each of the two callers then keeps only its own kinds of fact.
    fn show(&mut self, fact: &Fact, event: Option<&L::Event>, world: &World) {
        // Decoded whether or not the log is wanted, since decoding runs the user's code.
        let command = match fact.deed {
            Deed::Command(bytes) => Some(decode::<L::Command>(world.outbox.get(bytes))),
            _ => None,
        };
        if let Some(entries) = self.entries {
            let text = std::fmt::from_fn(|f| match (&self.prompting.prompter, event, &command) {
                (Some(prompter), Some(event), _) => f.write_str(&prompter.event_text(event)),
                (Some(prompter), _, Some(command)) => f.write_str(&prompter.command_text(command)),
                (None, Some(event), _) => write!(f, "{event:?}"),
                (None, _, Some(command)) => write!(f, "{command:?}"),
                (_, None, None) => Ok(()),
            });
            entries.push(fact, &text, world);
        }
        let Some(seen) = Seen::of(fact, event, world) else { return };
        let mut surveyor = self.surveyor.as_mut().filter(|surveyor| surveyor.covers(fact.node));
        if let Some(surveyor) = &mut surveyor {
            surveyor.observe(fact, world);
        }
        if let Some(prompter) = &mut self.prompting.prompter {
            prompter.observe(&seen, View(world));
            let natural = self.prompting.natural.as_mut().filter(|_| !world.standing_in);
            if let Happening::Event(event) = seen.what
                && (surveyor.is_some() || natural.is_some())
                && let Some(stand_in) = prompter.stand_in(fact.node, event, View(world))
            {
                if let (Some(natural), StandIn::Request(prompt)) = (natural, &stand_in) {
                    natural.insert((fact.id, prompt.peer));
                }
                if let Some(surveyor) = surveyor {
                    surveyor.add(stand_in, fact, world.now);
                }
            }
        }
        self.monitors.show(&seen, View(world), self.position);
    }
}

impl<L: Launch> Sim<L> {
    /// Adds a monitor for the rest of the run. It first sees the events since time last passed.
    pub fn monitor(&mut self, monitor: impl Monitor<L::Event>) {
        let view = View(&self.world);
        self.world.unseen.set(self.dispatched - self.consumed);
        self.monitors.add(Box::new(monitor), view, self.consumed);
        for (position, fact) in (self.consumed + 1..).zip(&self.world.facts[self.consumed..self.dispatched]) {
            self.world.unseen.set(self.dispatched - position);
            if let Some(seen) = Seen::of(fact, event_of(fact, &self.world).as_ref(), &self.world) {
                self.monitors.catch_up(&seen, view, position);
            }
        }
        self.apply_effects();
        self.dispatch();
    }

    /// Lets virtual time pass. Monitors and windows keep checking.
    ///
    /// # Errors
    /// If a check fails meanwhile.
    pub fn run_for(&mut self, duration: Duration) -> Outcome {
        self.run_until(self.now() + duration)
    }

    /// Handles every event before `time`, and none at it.
    ///
    /// # Errors
    /// If a check fails meanwhile.
    pub fn run_until(&mut self, time: VirtualTime) -> Outcome {
        self.advance(time, || false)
    }

    /// Advances until `done`, or else to `end`.
    pub(super) fn advance(&mut self, end: VirtualTime, done: impl Fn() -> bool) -> Outcome {
        let stop = end.min(self.give_up_at);
        loop {
            self.proceed()?;
            if done() {
                return Ok(());
            }
            self.world.clear_facts();
            (self.dispatched, self.consumed) = (0, 0);
            let alarm = self.monitors.next_alarm();
            if !self.world.step(alarm.min(stop), &self.prompting) {
                self.world.set_time(alarm.min(stop));
                if alarm <= stop && alarm != VirtualTime::NEVER {
                    self.monitors.sound_alarm(View(&self.world));
                    self.apply_effects();
                } else if stop == end {
                    return Ok(());
                } else {
                    self.world.conclusion = Some(Conclusion::Unfinished(format!("cut off at {stop}")));
                }
            }
            self.dispatch();
        }
    }

    /// Shows the new facts to the monitors, the prompter and whoever asked for the log.
    #[inline]
    pub(super) fn dispatch(&mut self) {
        let watched = self.monitors.need_traffic()
            || self.entries.is_some()
            || self.surveyor.is_some()
            || self.prompting.prompter.is_some();
        let is_traffic = |fact: &Fact| matches!(fact.deed, Deed::Send(_) | Deed::Deliver(_));
        if watched || !self.world.facts[self.dispatched..].iter().all(is_traffic) {
            self.show_facts();
        } else {
            self.dispatched = self.world.facts.len();
        }
    }

    #[inline(never)] // So that `dispatch` stays small enough to inline.
    fn show_facts(&mut self) {
        while let Some(fact) = self.world.facts.get(self.dispatched) {
            self.dispatched += 1;
            let mut audience = Audience {
                monitors: &mut self.monitors,
                prompting: &mut self.prompting,
                entries: &mut self.entries,
                surveyor: &mut self.surveyor,
                position: self.dispatched,
            };
            let world = &self.world;
            match fact.deed {
                Deed::Event(bytes) => {
                    with_decoded(world.outbox.get(bytes), |event| audience.show(fact, Some(event), world))
                }
                _ => audience.show(fact, None, world),
            }
            self.apply_effects();
        }
        if let Some(entries) = &mut self.entries {
            entries.flush(&mut *self.world.host, false);
        }
    }

    /// Gives the rest of the log to the host without running any more of the user's checks.
    pub(super) fn finish_log(&mut self) {
        let Some(entries) = &mut self.entries else { return };
        for fact in &self.world.facts[self.dispatched..] {
            entries.push(fact, &format_args!("(not decoded)"), &self.world);
        }
        entries.flush(&mut *self.world.host, true);
    }

    fn apply_effects(&mut self) {
        self.monitors.apply_effects(&mut self.world, &mut self.coverage);
    }
}
