//! Showing each entry of the log to everything that watches the run.

use super::Sim;
use super::monitors::Monitors;
use crate::entries::Entries;
use crate::message::decode;
use crate::prompter::Prompting;
use crate::record::{LogRecord, RecordKind};
use crate::survey::Surveyor;
use crate::world::World;
use crate::{Happening, Launch, Monitor, Seen, StandIn, View, Wording};
use seedbed_node::Message;

#[inline]
fn event_of<E: Message>(record: &LogRecord, world: &World) -> Option<E> {
    if let RecordKind::Event(bytes) = record.kind { Some(decode(world.log().bytes.get(bytes))) } else { None }
}

/// Everything that watches a run.
struct Observers<'a, L: Launch> {
    monitors: &'a mut Monitors<L::Event>,
    prompting: &'a mut Prompting<L>,
    wording: &'a dyn Wording<L>,
    entries: &'a mut Option<Entries>,
    surveyor: &'a mut Option<Surveyor>,
}

impl<L: Launch> Observers<'_, L> {
    #[inline]
    fn show(&mut self, record: &LogRecord, event: Option<&L::Event>, world: &World) {
        // Decoded whether or not the log is wanted, since decoding runs the user's code.
        let command = match record.kind {
            RecordKind::Command(bytes) => Some(decode::<L::Command>(world.log().bytes.get(bytes))),
            _ => None,
        };
        if let Some(entries) = self.entries {
            let text = std::fmt::from_fn(|f| match (event, &command) {
                (Some(event), _) => f.write_str(&self.wording.event_text(event)),
                (_, Some(command)) => f.write_str(&self.wording.command_text(command)),
                (None, None) => Ok(()),
            });
            world.host.run_outside(|| {
                let routine = event.is_some_and(|event| self.wording.is_routine(event));
                entries.push(record, &text, routine, world);
            });
        }
        let Some(seen) = Seen::of(record, event, world) else { return };
        let mut surveyor = self.surveyor.as_mut().filter(|surveyor| surveyor.covers(record.node));
        if let Some(surveyor) = &mut surveyor {
            surveyor.observe(record, world);
        }
        if let Some(prompter) = &mut self.prompting.prompter {
            prompter.observe(&seen, View(world));
        }
        if let Some(stand_ins) = &self.prompting.stand_ins {
            let unprompted = self.prompting.unprompted.as_mut().filter(|_| !world.turns.is_stand_in());
            if let Happening::Event(event) = seen.what
                && (surveyor.is_some() || unprompted.is_some())
                && let Some(stand_in) =
                    world.host.run_outside(|| stand_ins.stand_in(record.node, event, View(world)))
            {
                if let (Some(unprompted), StandIn::Request(prompt)) = (unprompted, &stand_in) {
                    unprompted.insert((record.id, prompt.peer));
                }
                if let Some(surveyor) = surveyor {
                    surveyor.add(stand_in, record, world.now());
                }
            }
        }
        self.monitors.show(&seen, View(world));
    }
}

impl<L: Launch> Sim<L> {
    /// Adds a monitor for the rest of the run. It first sees the events since the previous wait ended.
    pub fn monitor(&mut self, monitor: impl Monitor<L::Event>) {
        self.add_monitor(monitor, || false);
    }

    /// Adds a monitor, and shows it the events since the previous wait ended until it is `done`.
    pub(super) fn add_monitor(&mut self, monitor: impl Monitor<L::Event>, done: impl Fn() -> bool) {
        let (view, log) = (View(&self.world), self.world.log());
        let shown = log.shown.replace(self.used_up);
        self.monitors.add(Box::new(monitor), view);
        for record in log.between(self.used_up..shown).iter().take_while(|_| !done()) {
            log.shown.update(|position| position + 1);
            if let Some(seen) = Seen::of(record, event_of(record, &self.world).as_ref(), &self.world) {
                self.monitors.catch_up(&seen, view);
            }
        }
        log.shown.set(shown);
        self.apply_requests();
        self.dispatch();
    }

    /// Shows the new records to the monitors, the prompter and whoever asked for the log.
    #[inline]
    pub(super) fn dispatch(&mut self) {
        let needs_traffic = self.monitors.need_traffic()
            || self.entries.is_some()
            || self.surveyor.is_some()
            || self.prompting.prompter.is_some();
        let is_traffic =
            |record: &LogRecord| matches!(record.kind, RecordKind::Send(_) | RecordKind::Deliver(_));
        if needs_traffic || !self.world.log().unshown().iter().all(is_traffic) {
            self.show_records();
        } else {
            self.world.log().shown.set(self.world.log().end());
        }
    }

    #[inline(never)] // So that `dispatch` stays small enough to inline.
    fn show_records(&mut self) {
        while let Some(record) = self.world.log().unshown().first() {
            self.world.log().shown.update(|position| position + 1);
            let mut observers = Observers {
                monitors: &mut self.monitors,
                prompting: &mut self.prompting,
                wording: &*self.wording,
                entries: &mut self.entries,
                surveyor: &mut self.surveyor,
            };
            observers.show(record, event_of(record, &self.world).as_ref(), &self.world);
            self.apply_requests();
        }
        if let Some(entries) = &mut self.entries {
            entries.flush(&mut *self.world.host, false);
        }
    }

    /// Gives the rest of the log to the host without running any more of the user's checks.
    pub(super) fn finish_log(&mut self) {
        let Some(entries) = &mut self.entries else { return };
        for record in self.world.log().unshown() {
            entries.push(record, &format_args!("(not decoded)"), false, &self.world);
        }
        entries.flush(&mut *self.world.host, true);
    }

    pub(super) fn apply_requests(&mut self) {
        self.monitors.apply_requests(&mut self.world, &mut self.coverage);
    }
}
