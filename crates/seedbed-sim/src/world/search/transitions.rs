//! Recording each transition, and what else was pending at it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use seedbed_format::search::{Footprint, Path, Pending, Precedence, SearchLimits, Timing, Transition};
use seedbed_format::{EventId, NodeId, VirtualTime};

use super::anchors::{Anchor, Boot, Described, Roots};
use super::recorder::{Aftermath, Basis, Descent, PENDING_MAX, Recorder, Sends, Source, Tracked};
use super::{faults, horizon};
use crate::alarm_purpose::Alarm;
use crate::dice::mix;
use crate::queue::{Due, Task};
use crate::record::RecordKind;
use crate::world::state::World;
use crate::{Dice, Faults, Program};

/// A searched part with more transitions than this, or with more events pending at once, is too large to search.
const TRANSITIONS_MAX: usize = 5000;

/// Following more pending events than this, in any part of the run, would make the attempt very slow.
const TRACKED_MAX: usize = 2000;

impl Recorder {
    fn new() -> Self {
        Self {
            path: Path::default(),
            present: transition(Pending::START.id, VirtualTime::ZERO, Footprint::World),
            anchor: Anchor::start(),
            is_in_fault: false,
            tracked: Vec::new(),
            is_searching: true,
            has_forgotten: false,
            is_confined: false,
            ids: 0,
            position: 0,
            began_at: 0,
            expected: BTreeMap::new(),
            boots: BTreeMap::new(),
            crashes: BTreeMap::new(),
            rounding_nodes: BTreeSet::new(),
            known_roots: Roots::new(),
            latest_event: None,
            closed_instant: None,
            has_drifted: false,
            faults: 0,
            has_read_a_node: Cell::new(false),
            sends: Sends::default(),
            aftermath: Aftermath::default(),
        }
    }

    /// Whether the next event starts a transition.
    pub(super) fn is_recording(&self) -> bool {
        self.is_searching
            || !self.path.is_lost && self.tracked.iter().any(|tracked| tracked.source == Source::Horizon)
    }

    /// Notes what a node runs from its next boot on.
    pub(crate) fn note_program(&mut self, node: NodeId, program: &Program) {
        self.rounding_nodes.extend((!program.has_exact_timers).then_some(node));
    }

    pub fn set_limits(&mut self, limits: SearchLimits) {
        self.path.limits = limits;
    }

    /// Notes that the present transition touches at least this much.
    pub fn widen(&mut self, footprint: Footprint) {
        self.present.footprint = self.present.footprint.max(footprint);
    }

    /// Notes that the scenario's code has run, and now lets time pass until `time`, unless that has passed.
    pub fn set_limit(&mut self, time: VirtualTime, precedence: Precedence, basis: Basis, now: VirtualTime) {
        self.widen(Footprint::World);
        self.cancel(|tracked| tracked.source == Source::Limit);
        if time == VirtualTime::NEVER {
            return;
        }
        let id = self.new_id();
        let mut limit = match basis {
            Basis::Length if time == now => self.anchor.fixed(id, time),
            Basis::Length => self.given(&self.anchor, id, time),
            Basis::Time => self.given(&Anchor::start(), id, time),
            Basis::Crash(node) => self.crashes.get(&node).unwrap_or(&Anchor::start()).fixed(id, time),
            Basis::Hold(datagram) => self.describe_release(id, datagram, time),
        };
        limit.event.precedence = precedence;
        // It comes at once if its time has passed, and then moves with the present.
        if matches!(basis, Basis::Crash(_) | Basis::Hold(_)) && limit.roots != self.anchor.roots {
            limit = Described::root(limit.event);
        }
        self.track(limit, Source::Limit, time.max(now));
    }

    /// Whether an action that need not wait in this attempt could have had to at other times.
    pub fn could_have_to_wait(&self, basis: Basis) -> bool {
        let is_tied = match basis {
            Basis::Crash(node) => self.crashes.get(&node).is_none_or(|crash| crash.moves_with(&self.anchor)),
            Basis::Hold(datagram) => self.sends.release_moves_with(datagram, &self.anchor),
            Basis::Length | Basis::Time => false,
        };
        self.is_recording() && !is_tied
    }

    /// Follows the alarms that are set, each with its serial number.
    pub fn set_alarms(&mut self, alarms: &[(Alarm, u64)]) {
        self.cancel(
            |each| matches!(each.source, Source::Alarm(alarm, serial) if !alarms.contains(&(alarm, serial))),
        );
        for &(alarm, serial) in alarms {
            let source = Source::Alarm(alarm, serial);
            if self.tracked.iter().all(|tracked| tracked.source != source) {
                let precedence = Precedence::Alarm(alarm.monitor as u64, alarm.token, serial);
                let id = self.new_id();
                let mut described = self.given(&self.anchor, id, alarm.time);
                described.event.precedence = precedence;
                self.track(described, source, alarm.time);
            }
        }
    }

    /// An id for an alarm or a limit. Such events arise only in transitions that are ordered with all others, so
    /// their number does not depend on the order of independent ones.
    pub(super) fn new_id(&mut self) -> EventId {
        self.widen(Footprint::World);
        self.ids += 1;
        EventId(Dice::new(self.ids, "search").bits())
    }

    pub(super) fn track(&mut self, described: Described, source: Source, time: VirtualTime) {
        self.track_with(described, source, time, self.aftermath.child(None));
    }

    fn track_with(
        &mut self,
        Described { event, roots }: Described,
        source: Source,
        time: VirtualTime,
        descent: Descent,
    ) {
        self.tracked.push(Tracked { event, roots, source, time, is_new: true, descent });
        self.has_forgotten |= self.tracked.len() > TRACKED_MAX;
        if self.has_forgotten {
            self.tracked.clear();
        }
    }

    pub(super) fn cancel(&mut self, is_gone: impl Fn(&Tracked) -> bool) {
        let gone = self.tracked.extract_if(.., |tracked| is_gone(tracked));
        self.present.cancelled.extend(gone.filter(|gone| !gone.is_new).map(|gone| gone.event.id));
    }

    /// Notes that a pending event is happening. One that has gone stale is not tracked, and starts no transition.
    pub fn begin(&mut self, source: Source, now: VirtualTime) {
        let is_due_expiry =
            |each: &&Tracked| matches!(each.source, Source::Expiry(..) | Source::Horizon) && each.time <= now;
        while let Some(expiry) =
            self.tracked.iter().filter(is_due_expiry).min_by_key(|each| (each.time, each.event.precedence))
        {
            self.begin_one(expiry.source, expiry.time);
        }
        self.begin_one(source, now);
    }

    fn begin_one(&mut self, source: Source, now: VirtualTime) {
        let is_it = |tracked: &Tracked| match source {
            Source::Queue(due) if tracked.source == Source::Offer => tracked.event.id == due.id,
            _ => tracked.source == source,
        };

        let Some(index) = self.tracked.iter().position(is_it) else {
            self.path.is_lost |= matches!(source, Source::Queue(Due { task: Task::Step(_), .. }));
            return;
        };
        if self.is_recording()
            && (self.path.transitions.len() >= TRANSITIONS_MAX || self.tracked.len() > PENDING_MAX)
        {
            (self.path.is_lost, self.is_searching) = (true, false);
        }
        let Tracked { event: Pending { id, node, precedence, .. }, ref roots, .. } = self.tracked[index];
        let anchor = Anchor { input: id, time: now, roots: roots.clone() };
        if precedence >= Precedence::Queue {
            self.latest_event = Some(now);
        }
        if precedence == Precedence::Deadline || !self.is_recording() {
            self.closed_instant = self.latest_event;
        }
        if !self.is_recording() {
            self.has_drifted |= !anchor.moves_with(&self.anchor);
            self.path.later_order = mix(self.path.later_order, id.0);
            return self.cancel(is_it);
        }
        let footprint = if node.is_some() { Footprint::Node } else { Footprint::World };
        self.close(transition(id, now, footprint));
        self.aftermath.note_input(&self.tracked[index]);
        self.is_in_fault = self.tracked.remove(index).event.is_fault();
        self.faults += u32::from(self.is_in_fault);
        (self.anchor, self.began_at) = (anchor, self.position);
        self.path.searched_until = now;
        if source == Source::Horizon {
            self.pass_horizon();
        }
    }

    fn close(&mut self, next: Transition) {
        for tracked in self.tracked.iter_mut().filter(|tracked| tracked.is_new) {
            tracked.is_new = false;
            self.present.created.push(tracked.event.clone());
        }
        if self.present.footprint >= Footprint::Observed {
            self.known_roots.extend(self.anchor.roots.iter());
        }
        self.present.is_silent = self.aftermath.is_silent_timer();
        self.path.transitions.push(std::mem::replace(&mut self.present, next));
    }

    /// Starts a part that the scenario wants searched. At the first, all that came before becomes one transition.
    fn begin_part(&mut self, now: VirtualTime) {
        if !std::mem::replace(&mut self.is_confined, true) {
            let start = Anchor::start();
            self.close(transition(start.input, start.time, Footprint::World));
            let earlier = std::mem::take(&mut self.path);
            self.path.limits = earlier.limits;
            self.sends.unowned.clear();
            let choices = earlier.transitions.into_iter().flat_map(|transition| transition.choices);
            self.present.choices =
                choices.filter(|choice| !choice.is_fault && choice.tie.is_none()).collect();
            self.tracked.retain(|tracked| tracked.source != Source::Offer);
            for Tracked { event, roots, time, is_new, .. } in &mut self.tracked {
                let Pending { node, precedence, is_rounded, .. } = *event;
                *event = Pending { node, precedence, is_rounded, ..start.fixed(event.id, *time).event };
                (*roots, *is_new) = (start.roots.clone(), true);
            }
            self.boots.values_mut().for_each(Boot::count_from_the_start);
            self.crashes.clear();
            self.sends.forget_holds();
            self.known_roots.clear();
            (self.anchor, self.closed_instant) = (start, self.latest_event);
        } else if self.has_drifted {
            let clause =
                "the order of events between two searched parts can depend on the times in the first";
            self.path.gaps.insert(clause.into());
        }
        self.cancel(|tracked| tracked.source == Source::Horizon);
        self.present.duration = now - self.anchor.time;
        self.is_searching = !self.path.is_lost;
    }

    /// Brings the present transition up to date with the world.
    fn catch_up(&mut self, world: &mut World) {
        self.read_log(world);
        self.note_given_addresses(world);
        if self.has_read_a_node.take() {
            self.widen(Footprint::World);
        }
        self.cancel(|tracked| matches!(tracked.source, Source::Queue(due) if !is_live(due, world)));
        for due in world.timeline.take_scheduled() {
            if let Some(event) = self.describe(due, world).filter(|_| is_live(due, world)) {
                let descent = self.aftermath.child(horizon::setting(due, world));
                self.track_with(event, Source::Queue(due), due.time, descent);
            }
        }
        if self.is_recording() {
            self.note_hidden_timers(world);
        }
        let choices = &mut world.scheduler.offers.choices;
        self.faults += choices.iter().filter(|choice| choice.is_fault && choice.taken > 0).count() as u32;
        self.present.choices.append(choices);
        if self.present.footprint > Footprint::Node {
            self.offer_faults(world);
        }
    }

    /// Widens the footprint by the new entries of the log.
    fn read_log(&mut self, world: &World) {
        let log = world.log();
        if self.position < log.start() {
            self.widen(Footprint::World);
        }
        for record in log.between(self.position.max(log.start())..log.end()) {
            use RecordKind::*;
            if matches!(record.kind, Send(_) | Event(_) | Publish(..)) {
                self.aftermath.note_effect();
            }
            self.widen(match record.kind {
                // Whether a gate that counts still has room depends on what the other nodes have sent.
                Send(slot) if world.network.has_gate_for(slot) => Footprint::Observed,
                Send(_) | Deliver(_) | Drop(..) | Duplicate(_) | Delay(..) => Footprint::Node,
                Timer(..) | Synced(_) | Event(_) | Choice(_) => Footprint::Node,
                Publish(..) | Boot(_) | Resume => Footprint::Readable,
                Crash | Kept(_) | Killed(_) | Wipe | Pause if self.is_in_fault => Footprint::Readable,
                Hold(_) => Footprint::Observed,
                _ => Footprint::World,
            });
        }
        self.position = log.end();
    }

    /// Describes an event that has just been queued, unless it is only the simulator's housekeeping.
    fn describe(&mut self, due: Due, world: &World) -> Option<Described> {
        let event = self.anchor.fixed(due.unique_id(), due.time);
        let event = match due.task {
            Task::Promote | Task::Wake => return None,
            Task::Arrive(slot) => self.describe_arrival(event, slot, world),
            Task::Timer(..) => self.expected.remove(&due.id).expect("the recorder is told of every timer"),
            Task::Command(node) if self.is_searching => {
                let command = world.scheduler.commands.due_at(due.time, node, due.id)?;
                Described::root(Pending {
                    node: Some(node),
                    earliest: command.earliest - self.anchor.time,
                    latest: Some(command.latest - self.anchor.time),
                    timing: Timing::Moment(node),
                    ..event.event
                })
            }
            Task::Step(_) => self.given(&self.anchor, due.id, due.time),
            Task::Boot(node) if world.nodes[node.index()].boots == 0 => {
                self.given(&self.anchor, due.id, due.time).at(Some(node))
            }
            Task::Sync(node) | Task::Boot(node) | Task::Resume(node) => event.at(Some(node)),
            Task::PortClosed(node) => {
                self.note_closed_port(node, due.id, world);
                event
            }
            Task::Stream(..) => event,
            Task::Command(_) | Task::Heal | Task::Restore(_) | Task::EndStall(_) | Task::HoldExpires => event,
        };
        let ends_fault = self.is_in_fault && matches!(due.task, Task::Boot(_) | Task::Resume(_) | Task::Heal);
        Some(if ends_fault && self.is_searching { faults::end_of_fault(event, world) } else { event })
    }
}

fn transition(input: EventId, time: VirtualTime, footprint: Footprint) -> Transition {
    let (duration, choices, created, cancelled, hidden, is_silent) = Default::default();
    Transition {
        input,
        time,
        duration,
        footprint,
        choices,
        created,
        cancelled,
        hidden,
        is_silent,
        is_last: false,
    }
}

/// Whether a queued event may still do something.
fn is_live(due: Due, world: &World) -> bool {
    match due.task {
        Task::Boot(node) => !world.nodes[node.index()].up,
        Task::Arrive(slot) => !world.network.flight(slot).is_recalled,
        _ => !world.nodes.is_cancelled_timer(due),
    }
}

impl World {
    /// Describes the attempt from now on.
    pub fn record_path(&mut self) {
        self.recorder = Some(Box::new(Recorder::new()));
        self.timeline.note_scheduled();
        self.scheduler.offers.are_wanted = true;
    }

    pub(super) fn with_recorder(&mut self, action: impl FnOnce(&mut Recorder, &mut Self)) {
        if let Some(mut recorder) = self.recorder.take() {
            action(&mut recorder, self);
            self.recorder = Some(recorder);
        }
    }

    /// Adds what has happened to the present transition. Call this before the next event is taken.
    pub fn update_path(&mut self) {
        self.with_recorder(Recorder::catch_up);
    }

    /// Notes that an event has been taken from the queue.
    pub(crate) fn begin_transition(&mut self, due: Due) {
        self.with_recorder(|recorder, world| {
            recorder.begin(Source::Queue(due), world.now());
            let Task::Arrive(slot) = due.task else { return };
            let (flight, routes) = (world.network.flight(slot), &world.routes);
            let destination = flight.datagram.destination;
            // An address can pass to another node while a datagram is on its way there. At a shared NAT, whom it reaches
            // depends on the sends of every member.
            if routes.owner(destination) != flight.receiver
                && !routes.is_group(destination, flight.datagram.from)
                || routes.is_of_a_nat(destination)
                    && flight.receiver.is_some_and(|to| routes.shares_a_nat(to))
            {
                recorder.widen(Footprint::World);
            }
        });
    }

    /// Notes that a datagram has made or renewed a mapping of the node's NAT, which lasts until `end`.
    pub(crate) fn record_mapping(&mut self, node: NodeId, what: &str, cause: EventId, end: VirtualTime) {
        // The members of a home compete for its ports.
        let is_shared = self.routes.shares_a_nat(node);
        self.with_recorder(|recorder, _| {
            recorder.widen(if is_shared { Footprint::World } else { Footprint::Node })
        });
        self.record_expiry_at(node, Some(node).filter(|_| !is_shared), what, cause, end);
    }

    /// Starts a part of the run that is to be searched, and says whether one had been started already.
    pub fn begin_searched_part(&mut self) -> bool {
        let mut is_nested = false;
        self.with_recorder(|recorder, world| {
            is_nested = recorder.is_confined && recorder.is_searching;
            if !is_nested {
                recorder.catch_up(world);
                recorder.begin_part(world.now());
            }
        });
        is_nested
    }

    pub fn end_searched_part(&mut self) {
        self.with_recorder(|recorder, world| {
            recorder.widen(Footprint::World);
            recorder.catch_up(world);
            recorder.end_part(world);
        });
    }

    /// The description of the attempt, which has ended.
    pub fn take_path(&mut self) -> Option<Path> {
        let mut recorder = self.recorder.take()?;
        recorder.widen(Footprint::World);
        recorder.catch_up(self);
        let Recorder { mut path, present, has_forgotten, .. } = *recorder;
        path.is_lost |= has_forgotten;
        path.gaps.append(&mut self.scheduler.offers.gaps);
        path.transitions.push(Transition { is_last: true, ..present });
        if path.is_lost {
            path.transitions.clear();
        }
        Some(path)
    }

    pub(super) fn allows(&self, faults: Faults) -> bool {
        self.scheduler.allowance.faults.contains(faults)
    }
}
