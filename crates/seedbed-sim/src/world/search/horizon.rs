//! Recording after a searched part has ended.
//!
//! The events whose times the part has varied set timers and send datagrams, which then *move* with them, and so can
//! change places with others. Recording ends only at a *horizon*, an event that is ordered with all others, because
//! which of the rest comes last depends on the order of independent ones.

use super::anchors::can_move;
use super::recorder::{Aftermath, Descent, Recorder, Setting, Source, Tracked};
use crate::faults::LONGEST_FAULT_DEFAULT;
use crate::queue::{Due, Task};
use crate::world::state::World;
use seedbed_format::VirtualTime;
use seedbed_format::search::Precedence;
use std::time::Duration;

/// How many steps from the part an event may be, and still be followed. Heartbeats would have the whole run searched.
const STEPS_MAX: u32 = 10;
/// Ticks are followed only in an attempt that has had no more varied events than this. They multiply the attempts of a
/// large search, and make each several times as long. See `journal/bugs/TG1-search-stops-at-its-horizon.md`.
const VARIED_MAX_FOR_TICKS: u32 = 4;

impl Aftermath {
    pub fn note_input(&mut self, Tracked { event, descent, .. }: &Tracked) {
        self.varied += u32::from(event.latest != Some(event.earliest));
        self.present = *descent;
    }

    /// Notes that the present transition has sent or reported something.
    pub fn note_effect(&mut self) {
        self.present.setting = None;
    }

    pub fn is_silent_timer(&self) -> bool {
        self.present.setting.is_some()
    }

    /// The descent of an event that the present transition creates.
    pub fn child(&self, setting: Option<Setting>) -> Descent {
        Descent {
            steps: self.present.steps + 1,
            setting,
            is_tick: setting.is_some() && setting == self.present.setting,
        }
    }

    fn follows(&self, Descent { steps, is_tick, .. }: Descent) -> bool {
        steps <= STEPS_MAX && (!is_tick || self.varied <= VARIED_MAX_FOR_TICKS)
    }
}

/// The setting of the timer that has just been queued, if it is one.
pub(super) fn setting(due: Due, world: &World) -> Option<Setting> {
    let Task::Timer(node, number) = due.task else { return None };
    Some((node, world.nodes.timers().due(due, node, number)?.token, due.time - world.now()))
}

impl Recorder {
    /// Ends a searched part. Its first horizon comes after every pending event that it has varied, or that moves.
    pub(super) fn end_part(&mut self, world: &World) {
        self.is_searching = false;
        self.cancel(|tracked| matches!(tracked.source, Source::Offer | Source::Horizon));
        let reach = world.scheduler.allowance.longest.max(LONGEST_FAULT_DEFAULT);
        self.aftermath = Aftermath { reach, varied: self.aftermath.varied, ..Aftermath::default() };
        self.tracked.iter_mut().for_each(|tracked| tracked.descent.steps = 0);
        let lasts = |Tracked { event, roots, source, .. }: &Tracked| match event.latest? {
            latest if latest > event.earliest || event.behind.is_some() => Some(latest),
            _ if *source == Source::Limit || !can_move(roots) => None,
            // It is rounded up, so that it is the same in attempts that disagree about the anchor.
            latest => (latest <= reach)
                .then(|| Duration::from_millis((latest.as_millis() as u64 + 1).next_power_of_two())),
        };
        // The scenario's next lines move with the present.
        let could_move = can_move(&self.anchor.roots) || self.moving_events(world.now()).next().is_some();
        if let Some(length) =
            self.tracked.iter().filter_map(lasts).max().max(could_move.then_some(Duration::ZERO))
        {
            // Datagrams that wait behind each other arrive a nanosecond apart.
            self.set_horizon(world.now() + length + Duration::from_millis(1));
        }
    }

    /// Notes that the present transition is a horizon, and sets another if something is still to be followed.
    pub(super) fn pass_horizon(&mut self) {
        self.aftermath.has_passed_a_horizon = true;
        let is_datagram =
            |tracked: &Tracked| matches!(tracked.source, Source::Queue(Due { task: Task::Arrive(_), .. }));
        // An exchange of datagrams takes many steps in a short time.
        let parts =
            self.moving_events(self.anchor.time).map(|each| if is_datagram(each) { 32 } else { 4 }).min();
        if let Some(parts) = parts {
            self.set_horizon(self.anchor.time + self.aftermath.reach / parts);
        }
    }

    /// The pending events within reach that could move, or could hide a timer that does.
    fn moving_events(&self, now: VirtualTime) -> impl Iterator<Item = &Tracked> {
        self.tracked.iter().filter(move |tracked| {
            tracked.time <= now + self.aftermath.reach
                && self.aftermath.follows(tracked.descent)
                && (can_move(&tracked.roots) || self.could_hide_a_moving_timer(tracked))
        })
    }

    fn set_horizon(&mut self, time: VirtualTime) {
        let id = self.new_id();
        let mut horizon = self.anchor.fixed(id, time);
        horizon.event.precedence = Precedence::Expiry(id.0);
        // Periodic timers tie again and again, and each tie would double the search.
        horizon.event.leaves_ties_to_seed = self.aftermath.has_passed_a_horizon;
        self.track(horizon, Source::Horizon, time);
    }
}
