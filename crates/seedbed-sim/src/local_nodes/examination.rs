//! Running a boot on apart from the run, to see whether it was stuck. Only going idle acquits it.

use super::LocalNodes;
use crate::dice::mix;
use crate::effects::{Effect, Offer};
use crate::host::{Host, HostedBoot, Leftovers};
use crate::turn::{ENDLESS_LOOP, Fate, Nodes, Turn};
use seedbed_format::{EventId, Failure, NodeId};
use std::time::Duration;

/// For how much of its own time a boot is run on. Its kernel refuses an endless loop after 11 s.
const PATIENCE: Duration = Duration::from_secs(12);
/// How long a sync takes meanwhile, at most.
const SYNC_TIME: Duration = Duration::from_millis(5);

impl LocalNodes {
    /// See [`Nodes::examine`].
    pub(super) fn fate(
        &mut self,
        node: NodeId,
        is_busy: bool,
        may_stay_busy: bool,
        host: &mut dyn Host,
    ) -> Fate {
        let has_ended = self.nodes[node.index()].has_ended;
        match self.look_for_deadlock(node) {
            failure @ Fate::Fails(_) => failure,
            fate if self.nodes[node.index()].hosted.is_none() => fate,
            Fate::Idles if has_ended && !may_stay_busy => match self.boot_of(node).outlive_end() {
                Leftovers::None => Fate::Idles,
                Leftovers::Runnable => self.run_apart(node, false, host),
                Leftovers::Unknown => Fate::StaysBusy,
            },
            fate if has_ended => fate,
            Fate::Idles if !is_busy && (may_stay_busy || self.boot_of(node).held_up_work() == Ok(None)) => {
                Fate::Idles
            }
            _ => self.run_apart(node, may_stay_busy, host),
        }
    }

    fn boot_of(&mut self, node: NodeId) -> &mut dyn HostedBoot {
        self.nodes[node.index()].hosted.as_deref_mut().expect("only a boot is run on")
    }

    /// The fate of a boot that is idle.
    fn look_for_deadlock(&mut self, node: NodeId) -> Fate {
        match self.may_be_deadlocked(node).then(|| self.boot_of(node).find_deadlock()) {
            None | Some(Ok(None)) => Fate::Idles,
            Some(Ok(Some(failure))) => Fate::Fails(failure.into()),
            Some(Err(why)) => Fate::Unknown(why),
        }
    }

    /// Runs the boot on, and leaves its machine as it was.
    fn run_apart(&mut self, node: NodeId, may_stay_busy: bool, host: &mut dyn Host) -> Fate {
        self.boot_of(node).leave_run();
        if may_stay_busy {
            self.boot_of(node).offer_input();
        }
        let machine = &self.nodes[node.index()];
        let (turn, disk) = (**machine.model_turn.as_ref().expect("it has booted"), machine.disk.clone());
        let stack = machine.stack.as_ref().map(|stack| (stack.clone(), stack.borrow().clone()));
        let turn = Turn { now: machine.latest_turn, ..turn };
        self.stalls = None;
        let fate = self.run_until_idle(turn, may_stay_busy, host);
        self.nodes[node.index()].disk = disk;
        self.nodes[node.index()].stack = stack.map(|(shared, former)| {
            shared.replace(former);
            shared
        });
        drop(host.take_printed(node));
        match fate {
            // It may have been the offer that ended its loop.
            Fate::Idles if self.boot_of(node).offer() != Offer::NotMade => Fate::StaysBusy,
            fate => fate,
        }
    }

    /// Gives the boot its timers, and the other inputs that its own machine owes it.
    fn run_until_idle(&mut self, mut turn: Turn<'static>, may_stay_busy: bool, host: &mut dyn Host) -> Fate {
        let (node, mut give_up_at, mut idle_turns) = (turn.node, None, 0u32);
        // Threads that have outlived their process may be waiting for the one that ended it, so they are convicted of nothing.
        let mut is_outlived = self.nodes[node.index()].has_ended;
        'turns: loop {
            let mut timer = None;
            for input in self.boot_of(node).owed_inputs().into_iter().chain([turn.input]) {
                // The id decides which of several threads is woken, and each must have its chance.
                turn.id = EventId(mix(turn.id.0, 1));
                self.post(Turn { input, ..turn }, host);
                let listens = self.boot_of(node).offer() == Offer::Taken;
                match self.effects.failure.take() {
                    Some(failure) if failure.check == Failure::NO_DEADLOCK && !is_outlived => {
                        return Fate::Fails(failure);
                    }
                    Some(failure) if failure.cause == ENDLESS_LOOP && is_outlived => return Fate::StaysBusy,
                    Some(failure) if failure.cause == ENDLESS_LOOP && !listens => return endless_loop(node),
                    _ if listens || self.nodes[node.index()].has_ended => {
                        let fate = if is_outlived { Fate::Idles } else { self.look_for_deadlock(node) };
                        if listens || may_stay_busy || !matches!(fate, Fate::Idles) {
                            return fate;
                        }
                        is_outlived = true;
                        match self.boot_of(node).outlive_end() {
                            Leftovers::None => return Fate::Idles,
                            Leftovers::Runnable => continue 'turns,
                            Leftovers::Unknown => return Fate::StaysBusy,
                        }
                    }
                    _ => {}
                }
                for effect in &self.effects.list {
                    if let Effect::SetTimer { deadline, .. } = *effect {
                        timer = Some(deadline.max(turn.now + Duration::from_nanos(1)));
                    }
                }
            }
            // A sync that has begun in this turn ends in the next.
            if !self.boot_of(node).owed_inputs().is_empty() {
                timer = timer.into_iter().chain([turn.now + SYNC_TIME]).min();
            }
            let give_up_at = *give_up_at.get_or_insert(timer.unwrap_or(turn.now) + PATIENCE);
            let timer_before = |end| timer.filter(|&time| time < end);
            if self.effects.busy_loop.is_some() {
                // Work that a lock held up just before the end has yet to show that it stays so.
                let end = if idle_turns == 0 { give_up_at } else { give_up_at + PATIENCE * 2 };
                let Some(time) = timer_before(end) else { return Fate::StaysBusy };
                turn.now = time;
                continue;
            }
            idle_turns += 1;
            let next = match if may_stay_busy { Ok(None) } else { self.boot_of(node).held_up_work() } {
                Err(why) => return Fate::Unknown(why),
                Ok(Some(done_at)) if done_at >= give_up_at => return Fate::StaysBusy,
                Ok(done_at) => done_at.and_then(|time| timer_before(time + PATIENCE)),
            };
            // Each look takes a backtrace of every thread.
            let looks = !is_outlived && (next.is_none() || idle_turns.is_power_of_two());
            let fate = if looks { self.look_for_deadlock(node) } else { Fate::Idles };
            turn.now = match (fate, next, timer_before(give_up_at)) {
                (Fate::Idles, Some(time), _) | (Fate::Unknown(_), _, Some(time)) => time,
                (fate, ..) => return fate,
            };
        }
    }
}

fn endless_loop(node: NodeId) -> Fate {
    Fate::Fails(Box::new(Failure {
        check: Failure::NO_ESCAPE.into(),
        cause: ENDLESS_LOOP.into(),
        circumstances: Vec::new(),
        subject: None,
        message: "kept its runtime busy until it was stopped, and would have gone on\nMake the loop sleep, or wait for an input."
            .into(),
        nodes: vec![node],
        location: None,
    }))
}
