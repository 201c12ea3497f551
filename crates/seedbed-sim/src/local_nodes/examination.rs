//! Running a boot on apart from the run, to see whether it was stuck. Only going idle, or ending, acquits it.

use super::LocalNodes;
use crate::effects::{Effect, Offer};
use crate::host::{Host, HostedBoot};
use crate::turn::{ENDLESS_LOOP, Fate, Nodes, Turn};
use seedbed_format::{Failure, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

/// For how much of its own time a boot is run on. Its kernel refuses an endless loop after 11 s.
const PATIENCE: Duration = Duration::from_secs(12);

/// The threads that have been busy, and have wanted a lock whenever their node was idle. A wait for a lock ends no loop.
#[derive(Default)]
struct Restless(Option<BTreeMap<u32, [u32; 2]>>);

impl Restless {
    /// Takes the [workers at locks](HostedBoot::workers_at_locks) of an idle node, and says whether any thread is left.
    fn narrow(&mut self, workers: &BTreeMap<u32, u32>) -> bool {
        let all = self
            .0
            .get_or_insert_with(|| workers.iter().map(|(&thread, &count)| (thread, [count; 2])).collect());
        all.retain(|thread, [_, latest]| workers.get(thread).inspect(|&&count| *latest = count).is_some());
        !all.is_empty()
    }

    /// Whether one of them goes back to work again and again, unlike a pool's worker that is done.
    fn keeps_working(&self) -> bool {
        self.0.iter().flatten().any(|(_, [first, latest])| *latest > first + 1)
    }
}

impl LocalNodes {
    pub(super) fn boot_of(&mut self, node: NodeId) -> &mut dyn HostedBoot {
        self.nodes[node.index()].hosted.as_deref_mut().expect("only a boot is run on")
    }

    /// The fate of a boot that is idle.
    pub(super) fn look_for_deadlock(&mut self, node: NodeId) -> Fate {
        match self.may_be_deadlocked(node).then(|| self.boot_of(node).find_deadlock()) {
            None | Some(Ok(None)) => Fate::Idles,
            Some(Ok(Some(failure))) => Fate::Fails(failure.into()),
            Some(Err(why)) => Fate::Unknown(why),
        }
    }

    /// Runs the boot on, and leaves its machine as it was.
    pub(super) fn run_apart(&mut self, node: NodeId, may_stay_busy: bool, host: &mut dyn Host) -> Fate {
        self.boot_of(node).leave_run();
        if may_stay_busy {
            self.boot_of(node).offer_input();
        }
        let machine = &self.nodes[node.index()];
        let (turn, disk) = (**machine.model_turn.as_ref().expect("it has booted"), machine.disk.clone());
        let stack = machine.stack.as_ref().map(|stack| (stack.clone(), stack.borrow().clone()));
        self.stalls = None;
        let fate = self.run_until_idle(turn, host);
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
    fn run_until_idle(&mut self, mut turn: Turn<'static>, host: &mut dyn Host) -> Fate {
        let (node, mut give_up_at, mut restless) = (turn.node, None, Restless::default());
        // What it came to when it was last looked at, for how many turns it has been idle, and when it last was.
        let (mut fate, mut idle_turns, mut idle_at) = (Fate::StaysBusy, 0u32, turn.now);
        loop {
            let mut timer = None;
            for input in self.boot_of(node).owed_inputs().into_iter().chain([turn.input]) {
                self.post(Turn { input, ..turn }, host);
                let listens = self.boot_of(node).offer() == Offer::Taken;
                match self.effects.failure.take() {
                    Some(failure) if failure.check == Failure::NO_DEADLOCK => return Fate::Fails(failure),
                    Some(failure) if failure.cause == ENDLESS_LOOP && !listens => return endless_loop(node),
                    _ if listens || self.nodes[node.index()].has_ended => {
                        return self.look_for_deadlock(node);
                    }
                    _ => {}
                }
                for effect in &self.effects.list {
                    if let Effect::SetTimer { deadline, .. } = *effect {
                        timer = Some(deadline);
                    }
                }
            }
            let was_idle = idle_turns > 0;
            idle_turns = if self.effects.busy_loop.is_some() { 0 } else { idle_turns + 1 };
            idle_at = if idle_turns > 0 || was_idle { turn.now } else { idle_at };
            let mut is_open = true;
            if idle_turns.is_power_of_two() {
                // Each look takes a backtrace of every thread.
                fate = self.look_for_deadlock(node);
                is_open = match fate {
                    Fate::Idles => restless.narrow(&self.boot_of(node).workers_at_locks()),
                    _ => matches!(fate, Fate::Unknown(_)),
                };
            }
            match timer.filter(|&time| is_open && time < *give_up_at.get_or_insert(time + PATIENCE)) {
                Some(time) => turn.now = time.max(turn.now + Duration::from_nanos(1)),
                None if matches!(fate, Fate::Idles)
                    && (restless.keeps_working() || turn.now - idle_at > PATIENCE / 2) =>
                {
                    return Fate::StaysBusy;
                }
                None => return fate,
            }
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
