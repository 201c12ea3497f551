//! Running a boot on apart from the run, to see whether it was stuck. Only going idle acquits it.
//!
//! An idle moment is not enough while a thread that was busy waits for another, since it may be a loop that is held up. Such
//! a boot is watched for longer, and whenever it is busy its timers are held back. Work that then ends has ended by itself.

use super::LocalNodes;
use crate::dice::mix;
use crate::effects::{Effect, Offer};
use crate::host::{Hold, Host, HostedBoot, LastTurn, Leftovers, PATIENCE};
use crate::turn::{ENDLESS_LOOP, Fate, Nodes, Turn};
use seedbed_format::{EventId, Failure, NodeId, VirtualTime};
use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

/// How long a sync takes meanwhile, at most.
const SYNC_TIME: Duration = Duration::from_millis(5);
/// For how long timers are held back until work has needed one. That only makes the next holds last as long as they can.
const FIRST_HOLD: Duration = Duration::from_millis(250);
/// Work that comes often is watched only for so long, once each thread's has ended by itself so often.
const WATCH_MIN: Duration = Duration::from_secs(1);
const UNAIDED_ENDS: u32 = 50;
/// For how long an adapter's threads go on, if a last line has brought no event at once.
const RELAY_TIME: Duration = Duration::from_secs(1);

impl LocalNodes {
    /// See [`Nodes::examine`].
    pub(super) fn fate(
        &mut self,
        node: NodeId,
        is_busy: bool,
        may_stay_busy: bool,
        host: &mut dyn Host,
    ) -> Fate {
        let machine = &self.nodes[node.index()];
        let Some(boot) = &machine.hosted else { return Fate::Idles };
        if machine.has_ended {
            return self.fate_of_ended(node, may_stay_busy, host);
        }
        let has_work =
            !may_stay_busy && boot.waiting_work().is_some_and(|at| machine.latest_turn < at + PATIENCE);
        match self.look_for_deadlock(node) {
            failure @ Fate::Fails(_) => failure,
            Fate::Idles if !is_busy && !has_work => Fate::Idles,
            _ => self.run_apart(node, may_stay_busy, host, |apart| apart.run()),
        }
    }

    /// Examines a boot whose host has asked for that.
    #[cold]
    pub(super) fn make_trial(&mut self, node: NodeId, hold: Duration, host: &mut dyn Host) {
        self.boot_of(node).hold_timers(None);
        let fate = self.run_apart(node, false, host, |apart| {
            if !hold.is_zero() {
                if !apart.ends_by_itself(Hold::ForAnyThread, hold)? {
                    return Break(Fate::StaysBusy);
                }
                apart.boot().excuse_past_work();
            }
            apart.run()
        });
        self.boot_of(node).end_trial(matches!(fate, Fate::Idles));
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

    /// That of one that has exited or failed.
    fn fate_of_ended(&mut self, node: NodeId, may_stay_busy: bool, host: &mut dyn Host) -> Fate {
        match self.look_for_deadlock(node) {
            Fate::Idles if !may_stay_busy => {
                let is_over = self.is_work_over(node, host);
                if self.boot_of(node).may_have_ended_a_loop(is_over) { Fate::StaysBusy } else { Fate::Idles }
            }
            fate => fate,
        }
    }

    /// Whether the other threads' work ends without the one that has ended their process, and is not merely held up by that.
    /// They may need that thread, so nothing that they do here is held against them.
    fn is_work_over(&mut self, node: NodeId, host: &mut dyn Host) -> bool {
        let leftovers = self.boot_of(node).outlive_end();
        if leftovers != Leftovers::Runnable {
            return leftovers == Leftovers::None;
        }
        self.boot_of(node).hold_timers(None);
        let fate = self.run_apart(node, false, host, |apart| apart.run_leftovers());
        self.nodes[node.index()].has_ended = true;
        matches!(fate, Fate::Idles) && !self.boot_of(node).has_work_behind_an_ender()
    }

    /// See [`Nodes::hear_last_line`].
    pub(super) fn events_of_last_line(
        &mut self,
        node: NodeId,
        stream: u8,
        line: &[u8],
        host: &mut dyn Host,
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
        host: &mut dyn Host,
    ) -> Result<Vec<Vec<u8>>, String> {
        self.boot_of(node).give_last_turn(turn);
        self.apart_from_run(node, host, |nodes, turn, host| nodes.post(turn, host));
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
        host: &mut dyn Host,
        code: impl FnOnce(&mut Self, Turn<'static>, &mut dyn Host) -> R,
    ) -> R {
        self.boot_of(node).leave_run();
        let machine = &self.nodes[node.index()];
        let (turn, disk) = (**machine.model_turn.as_ref().expect("it has booted"), machine.disk.clone());
        let stack = machine.stack.as_ref().map(|stack| (stack.clone(), stack.borrow().clone()));
        let turn = Turn { now: machine.latest_turn, ..turn };
        self.stalls = None;
        let result = code(self, turn, host);
        self.nodes[node.index()].disk = disk;
        self.nodes[node.index()].stack = stack.map(|(shared, former)| {
            shared.replace(former);
            shared
        });
        drop(host.take_printed(node));
        result
    }

    fn run_apart(
        &mut self,
        node: NodeId,
        may_stay_busy: bool,
        host: &mut dyn Host,
        steps: impl FnOnce(&mut Apart<'_>) -> ControlFlow<Fate>,
    ) -> Fate {
        let fate = self.apart_from_run(node, host, |nodes, turn, host| {
            if may_stay_busy {
                nodes.boot_of(node).offer_input();
            }
            let mut apart = Apart {
                nodes,
                host,
                turn,
                timer: None,
                may_stay_busy,
                has_been_idle: false,
                has_outlived: false,
            };
            steps(&mut apart).break_value().unwrap_or(Fate::Idles)
        });
        match fate {
            // It may have been the offer that ended its loop.
            Fate::Idles if self.boot_of(node).offer() != Offer::NotMade => Fate::StaysBusy,
            fate => fate,
        }
    }
}

/// A boot that is being run on. Each step breaks off with its fate, once that is known.
struct Apart<'a> {
    nodes: &'a mut LocalNodes,
    host: &'a mut dyn Host,
    turn: Turn<'static>,
    /// When its next turn is due.
    timer: Option<VirtualTime>,
    may_stay_busy: bool,
    has_been_idle: bool,
    /// Whether one of its threads has ended its process already.
    has_outlived: bool,
}

impl Apart<'_> {
    fn boot(&mut self) -> &mut dyn HostedBoot {
        self.nodes.boot_of(self.turn.node)
    }

    fn run(&mut self) -> ControlFlow<Fate> {
        self.go_idle()?;
        self.rule_out_deadlock()?;
        self.has_been_idle = true;
        let idle_at = self.turn.now;
        if !self.may_stay_busy {
            self.watch_waiting_work()?;
        }
        if self.turn.now > idle_at { self.rule_out_deadlock() } else { Continue(()) }
    }

    fn run_leftovers(&mut self) -> ControlFlow<Fate> {
        self.has_outlived = true;
        if !self.goes_idle(FIRST_HOLD)? || self.boot().has_just_stopped_long_work() {
            return Break(Fate::StaysBusy);
        }
        self.watch_waiting_work()
    }

    /// Whether the boot goes idle in time, while its timers are held back.
    fn ends_by_itself(&mut self, hold: Hold, patience: Duration) -> ControlFlow<Fate, bool> {
        self.boot().hold_timers(Some(hold));
        let goes_idle = self.goes_idle(patience)?;
        self.boot().hold_timers(None);
        Continue(goes_idle)
    }

    /// Runs the boot until its waiting work has stood still for long, or has been seen for as long to end by itself.
    fn watch_waiting_work(&mut self) -> ControlFlow<Fate> {
        let (start, mut has_needed_a_timer) = (self.turn.now, false);
        let mut end = start + PATIENCE;
        while let Some(done_at) = self.boot().waiting_work()
            && (has_needed_a_timer
                || self.turn.now < start + WATCH_MIN
                || self.boot().unaided_ends() < UNAIDED_ENDS)
            && self.advance(end.min(done_at + PATIENCE))
        {
            let hold = if has_needed_a_timer { PATIENCE } else { FIRST_HOLD };
            let kind = [Hold::ForAnyThread, Hold::ForWokenThreads][(self.turn.id.0 % 2) as usize];
            if !self.ends_by_itself(kind, hold)? {
                let still_busy_at = self.turn.now;
                self.go_idle()?;
                // Once, it may have waited busily for a timer. If it goes back to that, it cannot be told from a loop.
                if self.boot().waiting_work().is_some_and(|at| still_busy_at < at + hold / 2) {
                    if std::mem::replace(&mut has_needed_a_timer, true) {
                        return Break(Fate::StaysBusy);
                    }
                    end = self.turn.now + PATIENCE;
                }
            }
        }
        Continue(())
    }

    /// If it cannot be told whether there is one, the boot's own timers may yet end the wait.
    fn rule_out_deadlock(&mut self) -> ControlFlow<Fate> {
        let (end, mut turns) = (self.turn.now + PATIENCE, 1u32);
        loop {
            match self.nodes.look_for_deadlock(self.turn.node) {
                Fate::Idles => return Continue(()),
                Fate::Unknown(_) if self.timer.is_some_and(|time| time < end) => {}
                fate => return Break(fate),
            }
            // Each look takes a backtrace of every thread.
            for _ in 0..turns {
                if self.advance(end) {
                    self.go_idle()?;
                }
            }
            turns *= 2;
        }
    }

    /// Moves on to the next turn, if that is due before `end`.
    fn advance(&mut self, end: VirtualTime) -> bool {
        self.timer.filter(|&time| time < end).inspect(|&time| self.turn.now = time).is_some()
    }

    fn go_idle(&mut self) -> ControlFlow<Fate> {
        if self.goes_idle(PATIENCE)? { Continue(()) } else { Break(Fate::StaysBusy) }
    }

    /// Gives the boot turns until it is idle, and says whether that was in time.
    fn goes_idle(&mut self, patience: Duration) -> ControlFlow<Fate, bool> {
        let mut end = None;
        while self.is_busy_after_turn()? {
            let end = *end.get_or_insert(self.timer.unwrap_or(self.turn.now) + patience);
            if !self.advance(end) {
                return Continue(false);
            }
        }
        Continue(true)
    }

    /// Gives the boot its timer, and the other inputs that its own machine owes it.
    fn is_busy_after_turn(&mut self) -> ControlFlow<Fate, bool> {
        let node = self.turn.node;
        self.timer = None;
        for input in self.boot().owed_inputs().into_iter().chain([self.turn.input]) {
            // The id decides which of several threads is woken, and each must have its chance.
            self.turn.id = EventId(mix(self.turn.id.0, 1));
            self.nodes.post(Turn { input, ..self.turn }, self.host);
            let listens = self.boot().offer() == Offer::Taken;
            match self.nodes.effects.failure.take() {
                Some(failure) if failure.check == Failure::NO_DEADLOCK => return Break(Fate::Fails(failure)),
                // Holding its timers back may be what kept it busy.
                Some(failure) if failure.cause == ENDLESS_LOOP && self.has_been_idle => {
                    return Break(Fate::StaysBusy);
                }
                Some(failure) if failure.cause == ENDLESS_LOOP && !listens => {
                    return Break(endless_loop(node));
                }
                _ if listens => return Break(self.nodes.look_for_deadlock(node)),
                _ if !self.nodes.nodes[node.index()].has_ended => {}
                _ if self.has_outlived => {
                    return Break(if self.nodes.is_work_over(node, self.host) {
                        Fate::Idles
                    } else {
                        Fate::StaysBusy
                    });
                }
                _ => return Break(self.nodes.fate_of_ended(node, self.may_stay_busy, self.host)),
            }
            for effect in &self.nodes.effects.list {
                if let Effect::SetTimer { deadline, .. } = *effect {
                    self.timer = Some(deadline.max(self.turn.now + Duration::from_nanos(1)));
                }
            }
        }
        // A sync that has begun in this turn ends in the next.
        if !self.boot().owed_inputs().is_empty() {
            self.timer = self.timer.into_iter().chain([self.turn.now + SYNC_TIME]).min();
        }
        Continue(self.nodes.effects.busy_loop.is_some())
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
