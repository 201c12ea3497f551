//! The monitor that follows a run of the small kit. It judges `lookup-ends-once` and the nodes that end by themselves,
//! and hands the rest to the other checks.

use super::answers::GivenAnswer;
use super::checks::{Check, Flaw, Judgement};
use super::messages::{Answer, Lookup};
use super::promises::Promises;
use super::prompts::node_of;
use super::spell::{Load, Spell};
use super::truth::Truth;
use crate::discovery::checks::SAMPLE_INTERVAL;
use crate::discovery::lookup_times::LookupTimes;
use crate::discovery::observation::canonical;
use seedbed_format::{Failure, NodeId};
use seedbed_node::VirtualTime;
use seedbed_sim::{Coverage, Happening, MachineChange, Monitor, Review, Seen};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

/// The tokens of the alarms for a sample, and for a look at the nodes that have ended. Any other is a node and a ticket.
const SAMPLE: u64 = u64::MAX;
const ENDED: u64 = u64::MAX - 1;
/// Answering at the very instant of the deadline is in time.
const JUST_AFTER: Duration = Duration::from_nanos(1);

struct OpenLookup {
    target: NodeId,
    started: VirtualTime,
    /// The deadline, on the node's unpaused clock.
    due: VirtualTime,
    /// When its alarm sounds, or `None` if it has been reported as overdue.
    alarm: Option<VirtualTime>,
    /// The position of its command in the event log.
    position: u64,
}

/// A lookup that has missed a live node, and may be tried again.
pub(super) struct Miss {
    pub node: NodeId,
    pub target: NodeId,
    /// How many tries in a row have missed.
    pub tries: u8,
}

/// What the monitor shares with the scenario.
pub(super) struct Judge {
    promises: Promises,
    pub truth: Truth,
    /// The load under which the nodes are sampled once they have settled. When it is `None`, sampling is over.
    load: Option<Load>,
    /// Whether the scenario has reached its end. It then demands that some run of the test or sweep exercise each check.
    pub is_over: bool,
    /// The misses that the scenario has yet to repeat, and for each ticket that repeats one, the tries before it.
    pub misses: Vec<Miss>,
    pub repeats: BTreeMap<(NodeId, u32), u8>,
    open: BTreeMap<(NodeId, u32), OpenLookup>,
    spell: Option<Spell>,
    exercised: BTreeMap<Check, u64>,
    times: LookupTimes,
    /// How many live nodes were asked for, with or without faults, and how many of them were found.
    wanted: u64,
    found: u64,
    idle_traffic: Option<u64>,
}

impl Judge {
    pub fn new(promises: Promises, faults_end: VirtualTime, is_sampling: bool) -> Judge {
        let mut truth = Truth::default();
        truth.disturb(faults_end);
        Judge {
            promises,
            truth,
            load: is_sampling.then_some(Load::Idle),
            is_over: false,
            misses: Vec::new(),
            repeats: BTreeMap::new(),
            open: BTreeMap::new(),
            spell: None,
            exercised: BTreeMap::new(),
            times: LookupTimes::default(),
            wanted: 0,
            found: 0,
            idle_traffic: None,
        }
    }

    /// From when every answer must be right, unless something more disturbs the network.
    pub fn settled(&self) -> VirtualTime {
        self.truth.quiet_since.max(self.truth.steady_since) + self.promises.settling
    }

    /// Whether the network has been settled from this time until now.
    fn is_settled_since(&self, time: VirtualTime) -> bool {
        time >= self.settled() && self.truth.cuts == 0
    }

    pub fn sample_under(&mut self, load: Option<Load>) {
        (self.load, self.spell) = (load, None);
    }

    /// Whether the present load must go on, to tell whether what a node holds is bounded.
    pub fn is_in_doubt(&self) -> bool {
        self.spell.as_ref().is_some_and(Spell::is_in_doubt)
    }

    /// If the node's last lookup of this target has missed, makes the one with this ticket its next try.
    pub fn count_as_next_try(&mut self, node: NodeId, target: NodeId, ticket: u32) {
        let misses = self.misses.extract_if(.., |miss| (miss.node, miss.target) == (node, target));
        self.repeats.extend(misses.map(|miss| ((node, ticket), miss.tries)));
    }

    /// Whether some lookup has neither ended nor outlived its deadline.
    pub fn is_waiting(&self) -> bool {
        self.open.values().any(|lookup| lookup.alarm.is_some())
    }

    fn start_lookup(&mut self, node: NodeId, Lookup { ticket, target }: Lookup, review: &mut Review<'_>) {
        let (Some(machine), Some(target)) = (self.truth.machines.get(&node), node_of(&target)) else {
            return;
        };
        let (started, within) = (review.view.now(), self.promises.lookup_deadline);
        let (due, alarm) = (machine.unpaused(started) + within, started + within + JUST_AFTER);
        review.set_alarm(alarm, token(node, ticket));
        let position = review.view.event_position();
        self.open.insert((node, ticket), OpenLookup { target, started, due, alarm: Some(alarm), position });
        if self.load == Some(Load::Idle) {
            self.spell = None;
        }
    }

    fn end_lookup(
        &mut self,
        node: NodeId,
        &Answer { ticket, ref addresses }: &Answer,
        review: &mut Review<'_>,
    ) {
        let mut judgement = Judgement::default();
        judgement.exercise(Check::LookupEndsOnce);
        let Some(OpenLookup { target, started, alarm, position, .. }) = self.open.remove(&(node, ticket))
        else {
            judgement.fail(Check::LookupEndsOnce, "a lookup ended that was not open", &[node], || {
                format!("{} answered lookup {ticket}, which had ended or never began", review.view.name(node))
            });
            return self.pass_on(judgement, None, review);
        };
        alarm.into_iter().for_each(|alarm| review.cancel_alarm(alarm, token(node, ticket)));
        let addresses = &Vec::from_iter(addresses.iter().copied().map(canonical));
        self.times.add(review.view.now() - started);
        let answer = GivenAnswer { node, target, addresses, truth: &self.truth, view: review.view };
        let (wanted, found) = answer.recall(self.promises.answers);
        (self.wanted, self.found) = (self.wanted + wanted, self.found + found);
        if self.is_settled_since(started) {
            answer.judge(&self.promises, &mut judgement);
        }
        let tries = 1 + self.repeats.remove(&(node, ticket)).unwrap_or(0);
        let is_miss = |flaw: &mut Flaw| [Check::LiveNodeFound, Check::NodeRejoins].contains(&flaw.check);
        if tries < self.promises.tries && judgement.flaws.extract_if(.., is_miss).count() > 0 {
            self.misses.push(Miss { node, target, tries });
        }
        self.pass_on(judgement, Some(position), review);
    }

    fn look_at_deadline(&mut self, node: NodeId, ticket: u32, review: &mut Review<'_>) {
        let (Some(lookup), now) = (self.open.get_mut(&(node, ticket)), review.view.now()) else { return };
        let machine = &self.truth.machines[&node];
        if machine.unpaused(now) <= lookup.due {
            // It has been paused. If it still is, its clock cannot be about to run out.
            let least = if machine.is_halted() { SAMPLE_INTERVAL } else { Duration::ZERO };
            let alarm = now + (lookup.due - machine.unpaused(now)).max(least) + JUST_AFTER;
            lookup.alarm = Some(alarm);
            return review.set_alarm(alarm, token(node, ticket));
        }
        lookup.alarm = None;
        let mut judgement = Judgement::default();
        judgement.exercise(Check::LookupEndsOnce);
        judgement.fail(Check::LookupEndsOnce, "a lookup outlived its deadline", &[node], || {
            let (name, within) = (&machine.name, self.promises.lookup_deadline);
            format!(
                "{name}'s lookup {ticket}, which began at {}, has not ended within {within:?}",
                lookup.started
            )
        });
        let position = lookup.position;
        self.pass_on(judgement, Some(position), review);
    }

    /// A fault may make a node end, so the network gets its time to settle again. But once the faults have been over for
    /// that long, none may end, or a crash loop would put off every judgement.
    fn end_by_itself(&mut self, node: NodeId, review: &mut Review<'_>) {
        let now = review.view.now();
        self.crash(node, true, review);
        self.truth.steady_since = now;
        review.set_tick(self.settled(), ENDED);
        if now >= self.truth.quiet_since + self.promises.settling && self.truth.cuts == 0 {
            let cause = "a node ended by itself long after the last fault";
            let what =
                format!("ended by itself, although no fault had occurred for {:?}", self.promises.settling);
            self.fail_to_rejoin(node, cause, &what, review);
        }
    }

    fn look_at_ended(&mut self, review: &mut Review<'_>) {
        let Some((&node, _)) = self.truth.machines.iter().find(|(_, it)| it.has_ended) else { return };
        let now = review.view.now();
        if !self.is_settled_since(now) {
            return review.set_tick(self.settled().max(now + SAMPLE_INTERVAL), ENDED);
        }
        let what = "ended by itself, and is still down. If a service manager would start it again, give `sim.allow_exits` a downtime that is shorter than `settling`";
        self.fail_to_rejoin(node, "a node that had ended by itself did not come back", what, review);
    }

    fn fail_to_rejoin(&mut self, node: NodeId, cause: &'static str, what: &str, review: &mut Review<'_>) {
        let mut judgement = Judgement::default();
        judgement.exercise(Check::NodeRejoins);
        judgement.fail(Check::NodeRejoins, cause, &[node], || format!("{} {what}", review.view.name(node)));
        self.pass_on(judgement, None, review);
    }

    fn crash(&mut self, node: NodeId, has_ended: bool, review: &mut Review<'_>) {
        self.truth.crash(node, has_ended);
        for ((_, ticket), lookup) in self.open.extract_if((node, 0)..=(node, u32::MAX), |_, _| true) {
            lookup.alarm.into_iter().for_each(|alarm| review.cancel_alarm(alarm, token(node, ticket)));
        }
    }

    fn sample(&mut self, review: &mut Review<'_>) {
        let now = review.view.now();
        let Some(load) = self.load else { return };
        review.set_tick(now + SAMPLE_INTERVAL, SAMPLE);
        if !self.is_settled_since(now) {
            self.spell = None;
            return;
        }
        // Lookups may leave few moments between them, at which any node may happen to be busy. So samples go on meanwhile.
        if self.is_waiting() {
            return self.spell.iter_mut().for_each(|spell| spell.sample(&self.truth, review.view));
        }
        let (spell, mut judgement) =
            (self.spell.get_or_insert(Spell::begin(now, load)), Judgement::default());
        spell.sample(&self.truth, review.view);
        let traffic = spell.judge(review.view, &self.promises, &mut judgement);
        self.idle_traffic = traffic.or(self.idle_traffic);
        self.pass_on(judgement, None, review);
    }

    fn pass_on(&mut self, judgement: Judgement, subject: Option<u64>, review: &mut Review<'_>) {
        judgement.exercised.into_iter().for_each(|check| *self.exercised.entry(check).or_default() += 1);
        for Flaw { check, cause, message, nodes } in judgement.flaws {
            let (check, cause) = (check.name().into(), cause.into());
            let (circumstances, location) = (Vec::new(), None);
            review.fail_with(Failure { check, cause, circumstances, subject, message, nodes, location });
        }
    }
}

fn token(node: NodeId, ticket: u32) -> u64 {
    u64::from(node.0) << 32 | u64::from(ticket)
}

pub(super) struct SmallMonitor(pub Rc<RefCell<Judge>>);

impl Monitor<Answer> for SmallMonitor {
    fn start(&mut self, review: &mut Review<'_>) {
        let judge = self.0.borrow();
        if judge.load.is_some() {
            review.set_tick(judge.settled(), SAMPLE);
        }
    }

    fn needs_traffic(&self) -> bool {
        self.0.borrow().load.is_some()
    }

    fn observe(&mut self, seen: &Seen<'_, Answer>, review: &mut Review<'_>) {
        let (judge, node, now) = (&mut *self.0.borrow_mut(), seen.node, seen.time);
        match seen.what {
            // Members may depend on another node, such as a server. Its faults disturb them, but what it does is not judged.
            Happening::Sent(..) | Happening::Commanded | Happening::Event(_)
                if !judge.truth.is_member(node) =>
            {
                return;
            }
            Happening::Sent(datagram, payload) => {
                return judge
                    .spell
                    .iter_mut()
                    .for_each(|spell| spell.note_sent(datagram, payload.len(), review.view));
            }
            Happening::Commanded => {
                return judge.start_lookup(node, seen.command().expect("it is a command"), review);
            }
            Happening::Event(answer) => return judge.end_lookup(node, answer, review),
            Happening::Booted(address) if judge.truth.has_ended(node) => {
                judge.truth.steady_since = now;
                return judge.truth.boot(node, address, review.view);
            }
            Happening::Booted(address) if review.view.name_server() != Some(node) => {
                judge.truth.boot(node, address, review.view);
            }
            Happening::Machine(MachineChange::Roamed(address)) => {
                judge.truth.place(node, address, review.view)
            }
            Happening::Crashed if review.view.exit(node).is_some() => {
                return judge.end_by_itself(node, review);
            }
            Happening::Crashed => judge.crash(node, false, review),
            Happening::Paused | Happening::Stalled => judge.truth.halt(node, now),
            Happening::Resumed | Happening::StallEnded => judge.truth.carry_on(node, now),
            Happening::Partition { healed: false, .. } => judge.truth.cuts += 1,
            Happening::Partition { healed: true, .. } => judge.truth.cuts -= 1,
            _ => return,
        }
        judge.truth.disturb(now);
    }

    fn on_alarm(&mut self, token: u64, review: &mut Review<'_>) {
        match token {
            SAMPLE => self.0.borrow_mut().sample(review),
            ENDED => self.0.borrow_mut().look_at_ended(review),
            _ => self.0.borrow_mut().look_at_deadline(NodeId((token >> 32) as u32), token as u32, review),
        }
    }

    fn report(&self, coverage: &mut Coverage) {
        let judge = self.0.borrow();
        judge.times.report(coverage);
        let share = (judge.wanted > 0).then(|| judge.found as f64 / judge.wanted as f64);
        let missed = share.map(|share| ("share of live nodes missed".into(), (1.0 - share).into()));
        let traffic = judge.idle_traffic.map(|bytes| ("idle bytes a second".into(), bytes.into()));
        coverage.measurements.extend(missed.into_iter().chain(traffic));

        let times = |check| judge.exercised.get(&check).copied().unwrap_or(0);
        let dropped = judge.promises.drops_dead.then_some(Check::DeadNodeDropped);
        let checks = [
            Check::LookupEndsOnce,
            Check::LiveNodeFound,
            Check::NodeRejoins,
            Check::AnswerTrue,
            Check::Settles,
        ];
        for check in checks.into_iter().chain(dropped) {
            *coverage.exercised.entry(check.name().into()).or_default() += times(check);
            if !judge.is_over {
                continue;
            }
            let name = format!("`{}` has occasion to judge", check.name());
            // To rejoin is to be found, and in a rough run every node has restarted.
            let besides = if check == Check::LiveNodeFound { times(Check::NodeRejoins) } else { 0 };
            coverage.waivable.insert(name.clone(), None);
            coverage.sometimes.insert(name, times(check) + besides > 0);
        }
    }
}
