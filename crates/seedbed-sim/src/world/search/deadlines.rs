//! What each deadline counts from.
//!
//! The simulator knows that of the deadlines which it makes itself. One that the user's code gives may have been worked
//! out from any time which that code could know. A runtime also shows only its earliest timer, so one that it sets may
//! have been waiting since an earlier turn. Such an event lists every anchor that it could have, and the search finds out
//! which is right.

use super::anchors::{Anchor, Boot, Described, ROUNDING, Roots, can_move};
use super::recorder::{Recorder, Source, Tracked};
use crate::Dice;
use crate::queue::{Due, Task};
use crate::world::state::World;
use seedbed_format::search::{Choice, Hidden, Precedence};
use seedbed_format::{EventId, NodeId, VirtualTime};
use std::time::Duration;

impl Recorder {
    /// An event that is due at a time which the scenario or a monitor has given.
    pub(super) fn given(&self, anchor: &Anchor, id: EventId, time: VirtualTime) -> Described {
        let event = anchor.fixed(id, time);
        if self.is_recording() { event.or_from(&(&self.known_roots | &self.anchor.roots)) } else { event }
    }

    /// Whether it is a timer that has been set all the time since a turn of its node that moves.
    pub(super) fn could_hide_a_moving_timer(&self, tracked: &Tracked) -> bool {
        let Source::Queue(Due { task: Task::Timer(node, _), .. }) = tracked.source else { return false };
        self.boots.get(&node).is_some_and(|Boot { turn, earlier_turns, .. }| {
            let latest = turn.iter().map(|turn| &*turn.roots);
            earlier_turns.iter().map(|(_, roots)| roots).chain(latest).any(can_move)
        })
    }

    /// Says what the runtimes that have had a turn in the present transition may be hiding.
    pub(super) fn note_hidden_timers(&mut self, world: &World) {
        self.present.hidden.clear();
        for (&node, Boot { turn, earlier_turns, .. }) in
            self.boots.iter().filter(|(node, _)| self.rounding_nodes.contains(node))
        {
            let turn = turn.as_ref().filter(|turn| turn.input == self.anchor.input);
            let shown = world.nodes.timers().of(node).min_by_key(|timer| (timer.deadline, timer.id));
            let (Some(turn), Some(shown)) = (turn, shown) else { continue };
            let earlier = earlier_turns.iter().map(|(until, roots)| (shown.deadline.max(*until), roots));
            for (until, roots) in earlier.chain([(shown.deadline, &*turn.roots)]) {
                self.present.hidden.extend(roots.iter().map(|&anchor| Hidden {
                    behind: shown.id,
                    anchor,
                    until,
                }));
            }
        }
    }

    /// Notes that a node's code is about to run. `earliest_timer` is the deadline that it showed after its last turn.
    fn note_turn(&mut self, node: NodeId, earliest_timer: Option<VirtualTime>, now: VirtualTime) {
        let Boot { turn, earlier_turns, first_set, first_turn, has_moved, has_been_off_the_beat } =
            self.boots.entry(node).or_default();
        let (booted, first_turn) = first_turn.get_or_insert_with(|| (now, self.anchor.clone()));
        *has_moved |= !first_turn.moves_with(&self.anchor);
        *has_been_off_the_beat |= !(now - *booted).subsec_nanos().is_multiple_of(1_000_000);
        first_set.retain(|&deadline, _| deadline >= now);
        let (Some(previous), Some(shown)) = (turn.replace(self.anchor.clone()), earliest_timer) else {
            return earlier_turns.clear();
        };
        let mut roots = Roots::clone(&previous.roots);
        while let Some((_, older)) = earlier_turns.pop_if(|(hidden_from, _)| *hidden_from <= shown) {
            roots.extend(older);
        }
        earlier_turns.push((shown, roots));
    }

    fn note_timer(&mut self, node: NodeId, id: EventId, deadline: VirtualTime) {
        let (is_rounded, is_recording) = (self.rounding_nodes.contains(&node), self.is_recording());
        let boot = self.boots.entry(node).or_default();
        let turn = boot.turn.clone().unwrap_or_else(Anchor::start);
        // Many nodes cancel their timer in every turn, and set it again for the same deadline. That is the likeliest anchor.
        let anchor = boot.first_set.entry(deadline).or_insert_with(|| turn.clone());
        let latest = if is_rounded { deadline + ROUNDING } else { deadline };
        let hiding = boot.earlier_turns.iter().filter(|(hidden_from, _)| *hidden_from <= latest);
        let mut others: Roots = hiding.flat_map(|(_, roots)| roots).copied().collect();
        if anchor.input != turn.input {
            others.extend(turn.roots.iter());
        }
        let mut timer = anchor.fixed(id, deadline).at(Some(node));
        timer.event.is_rounded = is_rounded;
        if is_rounded && boot.has_moved {
            // A runtime rounds up, so a timer is earliest if every turn is on a whole millisecond.
            timer.event.leeway =
                [if boot.has_been_off_the_beat { ROUNDING } else { Duration::ZERO }, ROUNDING];
        }
        self.expected.insert(id, if is_recording { timer.or_from(&others) } else { timer });
    }
}

impl World {
    /// Tells the recorder that a node's code is about to run, perhaps for a timer that has just been removed.
    pub(in crate::world) fn record_turn(&mut self, node: NodeId, is_timer: bool) {
        self.with_recorder(|recorder, world| {
            let deadlines = world.nodes.timers().of(node).map(|timer| timer.deadline);
            let fired = is_timer.then_some(VirtualTime::ZERO); // It was due before any that can be set now.
            recorder.note_turn(node, deadlines.chain(fired).min(), world.now());
        });
    }

    /// Tells the recorder of a timer as its node gave it, even if its deadline has passed since.
    pub(in crate::world) fn record_timer(&mut self, node: NodeId, id: EventId, deadline: VirtualTime) {
        self.with_recorder(|recorder, _| recorder.note_timer(node, id, deadline));
    }

    /// Tells the recorder that the rest of a paused turn has set a timer whose deadline has passed.
    pub(in crate::world) fn record_overdue_timer(&mut self, node: NodeId) {
        self.with_recorder(|recorder, _| {
            let turn = recorder.boots.get(&node).and_then(|boot| boot.turn.as_ref());
            if recorder.is_recording() && turn.is_some_and(|turn| !turn.moves_with(&recorder.anchor)) {
                let clause = "it cannot vary when a timer falls due during a pause that has split its turn";
                recorder.path.gaps.insert(clause.into());
            }
        });
    }

    /// Tells the recorder that the scenario will boot this node if its boot is due at this very instant.
    pub fn record_look_at_boot(&mut self, node: NodeId) {
        self.with_recorder(|recorder, world| {
            let is_its_boot =
                |each: &&Tracked| matches!(each.source, Source::Queue(due) if due.task == Task::Boot(node));
            let mut boots = recorder.tracked.iter().filter(is_its_boot).filter(|boot| !boot.is_new);
            let Some(boot) = boots.find(|boot| world.nodes.due_boot(node, boot.time) == Some(boot.event.id))
            else {
                return;
            };
            if recorder.is_recording() && recorder.anchor.time == world.now() {
                let (taken, tie) = ((boot.time == world.now()).into(), Some(boot.event.id));
                world.scheduler.offers.choices.push(Choice {
                    options: vec![None; 2],
                    taken,
                    is_fault: false,
                    tie,
                });
            }
        });
    }

    /// Tells the recorder that a node has crashed.
    pub(in crate::world) fn record_crash(&mut self, node: NodeId) {
        self.with_recorder(|recorder, _| {
            recorder.boots.remove(&node);
            recorder.crashes.insert(node, recorder.anchor.clone());
        });
    }

    /// Tells the recorder that `what` ends at a node at this time, and no longer when it was last said to. Nothing is
    /// queued for that, but it matters which of the node's inputs come before it.
    pub(in crate::world) fn record_expiry(
        &mut self,
        node: NodeId,
        what: &str,
        cause: EventId,
        time: VirtualTime,
    ) {
        self.record_expiry_at(node, Some(node), what, cause, time);
    }

    /// The same, for an end that matters only to the node `at`, or else to all.
    pub(super) fn record_expiry_at(
        &mut self,
        node: NodeId,
        at: Option<NodeId>,
        what: &str,
        cause: EventId,
        time: VirtualTime,
    ) {
        self.with_recorder(|recorder, _| {
            let source = Source::Expiry(node, Dice::new(0, what).bits());
            recorder.cancel(|tracked| tracked.source == source);
            let id = EventId(Dice::new(cause.0, what).bits());
            let mut expiry = recorder.anchor.fixed(id, time).at(at);
            expiry.event.precedence = Precedence::Expiry(id.0);
            if time != VirtualTime::NEVER {
                recorder.track(expiry, source, time);
            }
        });
    }
}
