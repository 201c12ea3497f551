//! Finding out whether a boot that has stopped was stuck.
//!
//! One that has been busy, or may have a deadlock, is run on apart from the run, with its timers, its disk and its lasting
//! impairments, but no other input. Nothing runs after an exit.

use super::{LocalNode, LocalNodes};
use crate::boot::{BootHost, HostedBoot, LastTurn};
use crate::busy::{Activity, Allowance, BUSY_MAX, BusyTime};
use crate::dice::mix;
use crate::effects::Effect;
use crate::messages::Fate;
use crate::port::Conditions;
use crate::turn::Turn;
use seedbed_format::{EventId, Failure, NodeId, VirtualTime};
use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

/// For how much of its own time a stopped boot is given to end a wait, which may be a deadlock or a loop's.
const PATIENCE: Duration = Duration::from_secs(12);
/// For how long it runs on as it would have in the run, so that a busy wait which was under way can end.
const GRACE: Duration = Duration::from_secs(1);
/// For how long its work is not interrupted from then on. That is two million calls.
const WORK_MAX: BusyTime = BusyTime { total: Duration::from_secs(4), waiting: Duration::from_secs(1) };
/// For how long the work of a thread that is often busy must be seen to end by itself.
const WATCH_MIN: Duration = Duration::from_secs(2);
/// Whatever it does, it is watched for no longer.
const WATCH_MAX: Duration = Duration::from_secs(60);
/// How long a sync takes meanwhile, at most.
const SYNC_TIME: Duration = Duration::from_millis(5);
/// For how long an adapter's threads go on, if a last line has brought no event at once.
const RELAY_TIME: Duration = Duration::from_secs(1);
/// The cause with which the kernel refuses a loop that it cannot suspend.
const ENDLESS_TURN: &str = "a node kept its runtime busy without ever waiting";

impl LocalNode {
    /// Whether its boot is busy, or has lately been.
    pub(super) fn has_been_busy(&self) -> bool {
        self.hosted.as_ref().map(|boot| boot.activity(false)).is_some_and(|activity| {
            activity.is_under_way || activity.last_busy.iter().any(|&time| self.latest_turn < time + PATIENCE)
        })
    }
}

impl LocalNodes {
    /// See [`Inquiry::Fate`](crate::messages::Inquiry::Fate).
    pub(super) fn fate(
        &mut self,
        node: NodeId,
        allowance: Allowance,
        conditions: Conditions,
        host: &mut dyn BootHost,
    ) -> Fate {
        let machine = &self.nodes[node.index()];
        if machine.hosted.is_none() {
            return Fate::Idles;
        }
        if machine.has_ended {
            return self.fate_of_ended(node, allowance);
        }
        let allowance = if machine.has_been_busy() { allowance } else { Allowance::Unbounded };
        match self.look_for_deadlock(node) {
            Fate::Idles if allowance == Allowance::Unbounded => Fate::Idles,
            failure @ Fate::Fails(_) => failure,
            _ => self.apart_from_run(node, host, |nodes, turn, host| {
                let turn = Turn { conditions, ..turn };
                let mut apart = Apart { nodes, host, turn, next: Some(turn.now), allowance };
                apart.run().break_value().unwrap_or(Fate::Idles)
            }),
        }
    }

    /// That of one that has exited or failed.
    fn fate_of_ended(&mut self, node: NodeId, allowance: Allowance) -> Fate {
        let activity = self.boot_of(node).activity(true);
        let excess = match allowance {
            Allowance::Bounded(bound) if activity.peak.exceeds(bound) => {
                Some(Fate::EndedBusy(activity.peak.total))
            }
            Allowance::Bounded(bound) => {
                let mut suspects = activity.before_waiting.iter().filter(|(_, time)| time.exceeds(bound));
                let held_up = suspects.find(|&&(thread, _)| self.boot_of(node).is_held_up(thread));
                held_up.map(|(_, time)| Fate::EndedBusy(time.total))
            }
            Allowance::WhileListening => {
                activity.deaf.iter().any(|deaf| deaf.busy > BUSY_MAX).then_some(Fate::StaysDeaf)
            }
            Allowance::Unbounded => None,
        };
        match (self.look_for_deadlock(node), excess) {
            (Fate::Idles, Some(excess)) => excess,
            (fate, _) => fate,
        }
    }

    fn boot_of(&mut self, node: NodeId) -> &mut dyn HostedBoot {
        self.nodes[node.index()].hosted.as_deref_mut().expect("only a boot is run on")
    }

    fn look_for_deadlock(&mut self, node: NodeId) -> Fate {
        let boot = self.boot_of(node);
        match boot.may_be_deadlocked().then(|| boot.find_deadlock()) {
            None | Some(Ok(None)) => Fate::Idles,
            Some(Ok(Some(failure))) => Fate::Fails(failure.into()),
            Some(Err(why)) => Fate::Unknown(why),
        }
    }

    /// See [`Inquiry::LastLine`](crate::messages::Inquiry::LastLine).
    pub(super) fn events_of_last_line(
        &mut self,
        node: NodeId,
        stream: u8,
        line: &[u8],
        host: &mut dyn BootHost,
    ) -> Result<Vec<Vec<u8>>, String> {
        if self.nodes[node.index()].has_ended {
            return Ok(Vec::new());
        }
        let at_once = self.events_of(LastTurn::Hears { stream, line: line.into() }, node, host)?;
        if !at_once.is_empty() {
            return Ok(at_once);
        }
        // An event that comes later may be one of a timer, which the run would never have reached.
        let later = self.events_of(LastTurn::GoesOn(RELAY_TIME), node, host)?;
        let has_line = |event: &&Vec<u8>| event.windows(line.len().max(1)).any(|part| part == line);
        match Vec::from_iter(later.iter().filter(has_line).cloned()) {
            own if own.is_empty() && !later.is_empty() => Err(
                "has an adapter that may have been slow to report a line that lacks its end; report it without a delay".into(),
            ),
            own => Ok(own),
        }
    }

    fn events_of(
        &mut self,
        turn: LastTurn,
        node: NodeId,
        host: &mut dyn BootHost,
    ) -> Result<Vec<Vec<u8>>, String> {
        self.boot_of(node).give_last_turn(turn);
        self.apart_from_run(node, host, |nodes, turn, host| nodes.start_turn(turn, host));
        let events = self.effects.list.iter().filter_map(|effect| match *effect {
            Effect::Emit(event) => Some(self.effects.bytes.get(event).to_vec()),
            _ => None,
        });
        let events = events.collect();
        self.effects.failure.take().map_or(Ok(events), |failure| {
            Err(format!("has an adapter that failed at a line that lacks its end: {}", failure.message))
        })
    }

    /// Lets `code` give the boot turns like the one that it is given, and leaves the node's machine as it was.
    fn apart_from_run<R>(
        &mut self,
        node: NodeId,
        host: &mut dyn BootHost,
        code: impl FnOnce(&mut Self, Turn<'static>, &mut dyn BootHost) -> R,
    ) -> R {
        self.boot_of(node).leave_run();
        let machine = &self.nodes[node.index()];
        let (turn, disk) = (**machine.model_turn.as_ref().expect("it has booted"), machine.disk.clone());
        let stack = machine.stack.as_ref().map(|stack| (stack.clone(), stack.borrow().clone()));
        let turn = Turn { now: machine.latest_turn, skew: machine.latest_skew, ..turn };
        self.nodes[node.index()].stalls = None;
        let result = code(self, turn, host);
        self.nodes[node.index()].disk = disk;
        self.nodes[node.index()].stack = stack.map(|(shared, former)| {
            shared.replace(former);
            shared
        });
        drop(host.take_printed(node));
        result
    }
}

/// A boot that is being run on. Each step breaks off with its fate, once that is known.
struct Apart<'a> {
    nodes: &'a mut LocalNodes,
    host: &'a mut dyn BootHost,
    /// Its latest turn, and when the next is due.
    turn: Turn<'static>,
    next: Option<VirtualTime>,
    allowance: Allowance,
}

impl Apart<'_> {
    fn boot(&mut self) -> &mut dyn HostedBoot {
        self.nodes.boot_of(self.turn.node)
    }

    fn run(&mut self) -> ControlFlow<Fate> {
        match self.allowance {
            Allowance::Bounded(_) => self.calm_down()?,
            Allowance::WhileListening => self.hear_each_thread()?,
            Allowance::Unbounded => {}
        }
        self.rule_out_deadlock()
    }

    /// Runs it until each thread that was busy when it stopped has waited, or has looked for input.
    fn hear_each_thread(&mut self) -> ControlFlow<Fate> {
        let stopped_at = self.turn.now;
        let longest = |activity: Activity| {
            activity.deaf.iter().filter(|deaf| deaf.since <= stopped_at).map(|deaf| deaf.busy).max()
        };
        let mut has_offered = false;
        while let Some(busy) = longest(self.boot().activity(false)) {
            if busy > GRACE && !std::mem::replace(&mut has_offered, true) {
                self.boot().offer_input(true);
            }
            if busy > BUSY_MAX || !self.take_turn()? {
                return Break(Fate::StaysDeaf);
            }
        }
        if has_offered {
            self.boot().offer_input(false);
        }
        Continue(())
    }

    /// Runs it until each thread that has been busy has rested, has long been still, or has been seen to finish its work.
    fn calm_down(&mut self) -> ControlFlow<Fate> {
        let stopped_at = self.turn.now;
        let (mut calm_since, mut overruns) = (stopped_at, 0);
        while self.take_turn()? {
            let (activity, Some(next)) = (self.boot().activity(false), self.next) else { break };
            let now = activity.last_busy.iter().copied().fold(next, Ord::max);
            let (since, busy) = activity.lately;
            let is_mostly_busy = busy * 10 > (now.max(since) - since) * 9;
            if is_mostly_busy && now > since + BUSY_MAX {
                return Break(Fate::StaysBusy);
            }
            // A thread that is busy now may yet sleep, so the node is judged only when it is idle.
            if !activity.is_under_way {
                // Once, a thread may have waited busily for a timer.
                if activity.overruns > 1 {
                    return Break(Fate::StaysBusy);
                }
                if std::mem::replace(&mut overruns, activity.overruns) < activity.overruns {
                    calm_since = activity.last_busy.iter().copied().fold(calm_since, Ord::max);
                }
                let is_cleared =
                    |&busy: &VirtualTime| next > busy + PATIENCE || busy > calm_since + WATCH_MIN;
                if !is_mostly_busy && activity.last_busy.iter().all(is_cleared) {
                    break;
                }
            }
            if next > stopped_at + WATCH_MAX {
                return Break(Fate::StaysBusy);
            }
            if next >= stopped_at + GRACE {
                self.boot().let_work_run(WORK_MAX);
            }
        }
        Continue(())
    }

    /// If it cannot be told whether there is one, the boot's own timers and disk may yet end the wait.
    fn rule_out_deadlock(&mut self) -> ControlFlow<Fate> {
        let (end, mut turns) = (self.turn.now + PATIENCE, 1u32);
        let has_time = |next: Option<VirtualTime>| next.is_some_and(|time| time < end);
        self.boot().let_work_run(BusyTime::default());
        loop {
            match self.nodes.look_for_deadlock(self.turn.node) {
                Fate::Unknown(_) if has_time(self.next) => {}
                fate => return Break(fate),
            }
            // Each look takes a backtrace of every thread.
            for _ in 0..turns {
                if has_time(self.next) {
                    self.take_turn()?;
                }
            }
            turns *= 2;
        }
    }

    /// Gives the boot its timer, and the other inputs that its own machine owes it. Says whether any was due.
    fn take_turn(&mut self) -> ControlFlow<Fate, bool> {
        let Some(now) = self.next.take() else { return Continue(false) };
        let node = self.turn.node;
        self.turn.now = now;
        for input in self.boot().owed_inputs().into_iter().chain([self.turn.input]) {
            // The id decides which of several threads is woken, and each must have its chance.
            self.turn.id = EventId(mix(self.turn.id.0, 1));
            self.nodes.start_turn(Turn { input, ..self.turn }, self.host);
            match self.nodes.effects.failure.take() {
                Some(failure) if failure.check == Failure::NO_DEADLOCK => return Break(Fate::Fails(failure)),
                Some(failure) if failure.cause == ENDLESS_TURN => return Break(Fate::StaysBusy),
                _ if self.nodes.nodes[node.index()].has_ended => {
                    return Break(self.nodes.fate_of_ended(node, self.allowance));
                }
                _ => {}
            }
            for effect in &self.nodes.effects.list {
                if let Effect::SetTimer { deadline, .. } = *effect {
                    self.next = Some(deadline.max(now + Duration::from_nanos(1)));
                }
            }
        }
        // A sync that has begun in this turn ends in the next.
        if !self.boot().owed_inputs().is_empty() {
            self.next = self.next.into_iter().chain([now + SYNC_TIME]).min();
        }
        Continue(true)
    }
}
