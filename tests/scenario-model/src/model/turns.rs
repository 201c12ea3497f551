//! What a puppet does with an input, one effect at a time.
//!
//! A tokio node keeps its own timers, and the simulator wakes it when its runtime asks. So the model
//! accepts a `Timer` entry at a running tokio node at any time. It checks instead that each of the
//! puppet's timers fires no sooner than its deadline, and at most 2 ms later, as `docs/real-code.md` says.

use std::collections::{BTreeMap, VecDeque};

use seedbed_format::log::{Entry, Loss, What};
use seedbed_format::{EventId, NodeId};

use super::conditions::Fact;
use super::log::Predicted;
use super::time::Due;
use super::{Model, Outcome};
use crate::puppet::{Act, Event, NAMES, PORT};
use crate::script::{MILLI, Nanos, Node};

const TOKIO_LATENESS: Nanos = 2 * MILLI;

/// What starts a turn.
#[derive(Clone, Debug)]
pub enum Input {
    Boot,
    /// `prompt` is the id of the schedule's step that gives the command, unless the scenario does.
    Command {
        acts: Vec<Act>,
        prompt: Option<EventId>,
    },
    Signal,
    /// The flight with this index.
    Datagram(usize),
    Timer {
        token: u64,
        peer: Option<NodeId>,
        set_by: EventId,
    },
    /// The sync covers this many writes.
    Synced {
        token: u64,
        covers: usize,
    },
}

/// What a boot of a puppet remembers.
#[derive(Default)]
pub struct Memory {
    /// What to do when each timer or sync ends, by token.
    later: Vec<Vec<Act>>,
    latest_timer: Option<u64>,
    /// The deadlines of a tokio puppet's timers, by token.
    tokio_timers: BTreeMap<u64, Nanos>,
    resumed_at: Nanos,
    awaits_sync: bool,
}

/// A turn that is not finished.
pub struct Turn {
    pub node: Node,
    /// The id of its input.
    pub id: EventId,
    /// When it began. That is what a native puppet's clock says throughout, even across a pause.
    began: Nanos,
    /// The event by which the puppet reports the input, until that is logged.
    report: Option<Event>,
    acts: VecDeque<Act>,
}

impl Model<'_> {
    /// Logs an input and begins its turn.
    pub(super) fn handle(&mut self, node: Node, input: Input) -> Outcome {
        let entry = |what| Predicted::at(node, what);
        let (id, report, acts) = match input {
            Input::Boot => {
                let state = self.node_mut(node);
                state.boots += 1;
                state.has_exited = false;
                state.memory = Some(Memory::default());
                let acts = state.puppet.on_boot.clone();
                let id =
                    self.log(entry(What::Boot(self.address(node).socket_address())).meaning(Fact::Booted))?;
                let (real, clock) = (self.peek(), self.now);
                let was_reported =
                    |disk| real.is_some_and(|real| real.what == emitted(&Event::Booted { disk, clock }));
                (id, Some(Event::Booted { disk: self.node_mut(node).disk.settle(was_reported), clock }), acts)
            }
            Input::Command { acts, prompt } => {
                let command = entry(What::Command(format!("{acts:?}")));
                (self.log(command.with_id(prompt).decided(prompt.is_some()))?, None, acts)
            }
            Input::Signal => return self.take_signal(node),
            Input::Datagram(index) => {
                let flight = &self.network.flights[index];
                if flight.destination.port != PORT {
                    return self.lose(index, Loss::Unreachable);
                }
                let (id, datagram, acts) = (flight.id, self.as_arrived(index), flight.message.then.clone());
                self.log(
                    entry(What::Deliver(datagram)).with_id(id).meaning(Fact::Delivered(datagram, node)),
                )?;
                (id, Some(Event::Received { from: datagram.source, clock: self.now }), acts)
            }
            Input::Timer { token, peer, set_by } => {
                let id = self.log(entry(What::Timer(token, peer)).caused_by(set_by))?;
                (id, Some(Event::Fired(token)), self.memory(node).later[token as usize].clone())
            }
            Input::Synced { token, covers } => {
                self.node_mut(node).disk.finish_sync(covers);
                self.memory(node).awaits_sync = false;
                let id = self.log(entry(What::Synced))?;
                (id, Some(Event::Synced(token)), self.memory(node).later[token as usize].clone())
            }
        };
        self.begin_turn(node, id, report, acts)
    }

    pub(super) fn begin_turn(
        &mut self,
        node: Node,
        id: EventId,
        report: Option<Event>,
        acts: Vec<Act>,
    ) -> Outcome {
        self.turn = Some(Turn { node, id, began: self.now, report, acts: acts.into() });
        self.node_mut(node).latest_turn = self.checks.facts.len();
        self.node_mut(node).unheard_resumption = None;

        self.review()
    }

    /// Goes on with the turn that a pause has split, if there is one. A tokio puppet has halted in it, so it reads the present time.
    pub(super) fn continue_interrupted_turn(&mut self, node: Node) {
        let (now, state) = (self.now, self.node_mut(node));
        let mut interrupted = state.interrupted.take();
        if let Some(turn) = interrupted.as_mut().filter(|_| state.puppet.tokio) {
            (turn.began, state.unheard_resumption) = (now, None);
            if let Some(Event::Booted { clock, .. } | Event::Received { clock, .. }) = &mut turn.report {
                *clock = now;
            }
        }
        self.turn = interrupted;
    }

    /// Does what an input does on reaching a paused node, before the node handles it.
    pub(super) fn arrive_unseen(&mut self, node: Node, input: &Input) {
        match *input {
            Input::Datagram(flight) => self.network.note_arrival_by(flight, self.now),
            Input::Synced { covers, .. } => self.node_mut(node).disk.finish_sync(covers),
            _ => {}
        }
    }

    /// Whether a real entry is the one that this input would log.
    pub(super) fn is_about_input(&self, real: &Entry, node: Node, input: &Input) -> bool {
        let at_node = real.node == Some(NodeId(node));
        match (input, &real.what) {
            (Input::Datagram(flight), What::Deliver(_) | What::Drop(..)) => {
                real.id == self.network.flights[*flight].id
            }
            (Input::Boot, What::Boot(_)) | (Input::Command { .. }, What::Command(_)) => at_node,
            (Input::Signal, What::Signal(_)) => at_node,
            (Input::Timer { token, .. }, What::Timer(real, _)) => at_node && token == real,
            // The entry of a sync has no token, but the event that follows it has.
            (Input::Synced { token, .. }, What::Synced) => {
                at_node
                    && self.upcoming().get(1).is_some_and(|next| next.what == emitted(&Event::Synced(*token)))
            }
            _ => false,
        }
    }

    pub(super) fn finish_turn(&mut self) -> Outcome {
        while self.apply_next_effect()? {}
        Ok(())
    }

    /// Applies the next effect of the unfinished turn, and says whether there was one.
    pub(super) fn apply_next_effect(&mut self) -> Outcome<bool> {
        let Some(mut turn) = self.turn.take() else { return Ok(false) };
        if let Some(report) = turn.report.take() {
            self.emit(&turn, report)?;
        } else if let Some(act) = turn.acts.pop_front() {
            self.perform(&turn, act)?;
        } else if !self.fire_tokio_timer(&mut turn) {
            self.follow_turn(turn.id);
            return Ok(false);
        }
        self.turn = Some(turn);
        self.review()?;
        Ok(true)
    }

    fn perform(&mut self, turn: &Turn, act: Act) -> Outcome {
        let node = turn.node;
        match act {
            Act::Emit(value) => self.emit(turn, Event::Value(value))?,
            Act::Publish { name, value } => {
                let entry =
                    Predicted::at(node, What::Publish(NAMES[name].into(), vec![value], value.to_string()));
                self.log(entry.caused_by(turn.id).meaning(Fact::Published { name, value }))?;
            }
            Act::Send(to, _)
                if self.node(node).puppet.tokio
                    && to.socket_address().ip() == self.address(node).socket_address().ip() => {}
            Act::Send(to, message) => self.send(node, turn.id, to, message)?,
            Act::SetTimer { after, peer, then } => {
                let (token, deadline) = (self.token_for(node, then), turn.began + after);
                self.memory(node).latest_timer = Some(token);
                if self.node(node).puppet.tokio {
                    self.memory(node).tokio_timers.insert(token, deadline);
                } else {
                    let peer = peer.and_then(|peer| self.node_at(peer));
                    let timer = Input::Timer { token, peer, set_by: turn.id };
                    match deadline < self.now {
                        true => self.queue.add_waiting_since(deadline, node, timer),
                        false => self.queue.add_at(deadline, Due::Input(node, timer)),
                    }
                }
            }
            Act::CancelTimer => {
                let latest = self.memory(node).latest_timer;
                self.memory(node).tokio_timers.retain(|token, _| Some(*token) != latest);
                self.queue.cancel(|due| {
                    matches!(due, Due::Input(of, Input::Timer { token, .. }) if (*of, Some(*token)) == (node, latest))
                });
            }
            Act::Write { key, value } => self.node_mut(node).disk.write(key, value),
            Act::Sync(_) if self.node(node).puppet.tokio && self.memory(node).awaits_sync => {}
            Act::Sync(then) => {
                self.memory(node).awaits_sync = true;
                let sync = Input::Synced {
                    token: self.token_for(node, then),
                    covers: self.node(node).disk.written(),
                };
                self.queue.add_at(self.now + self.links.sync, Due::Input(node, sync));
            }
        }
        Ok(())
    }

    fn emit(&mut self, turn: &Turn, event: Event) -> Outcome {
        let entry = Predicted::at(turn.node, emitted(&event)).with_id(turn.id).caused_by(turn.id);
        self.log(entry.meaning(Fact::Emitted(event))).map(drop)
    }

    fn memory(&mut self, node: Node) -> &mut Memory {
        self.node_mut(node).memory.as_mut().expect("a node that has a turn is up")
    }

    fn token_for(&mut self, node: Node, acts: Vec<Act>) -> u64 {
        let later = &mut self.memory(node).later;
        later.push(acts);
        later.len() as u64 - 1
    }

    /// The running tokio node that a real entry wakes, if it wakes one.
    pub(super) fn tokio_node_woken_by(&self, real: &Entry) -> Option<Node> {
        let node = real.node.filter(|_| matches!(real.what, What::Timer(_, None)))?.0;
        let state = self.nodes.get(node as usize)?;
        (state.puppet.tokio && state.is_up() && state.paused.is_none()).then_some(node)
    }

    pub(super) fn wake_tokio_node(&mut self, real: &Entry) -> Outcome {
        let node = self.tokio_node_woken_by(real).expect("the caller has checked the entry");
        let id = self.log(Predicted::at(node, real.what.clone()))?;
        self.begin_turn(node, id, None, Vec::new())
    }

    /// Adds a tokio puppet's first timer to a turn, if it is due and the real log says that it fired.
    fn fire_tokio_timer(&mut self, turn: &mut Turn) -> bool {
        let real = self.peek();
        let memory = self.memory(turn.node);
        let first = memory.tokio_timers.iter().map(|(token, deadline)| (*deadline, *token)).min();
        let Some((_, token)) = first.filter(|(deadline, _)| *deadline <= turn.began) else { return false };
        if real.is_none_or(|real| real.what != emitted(&Event::Fired(token))) {
            return false;
        }
        memory.tokio_timers.remove(&token);
        (turn.report, turn.acts) = (Some(Event::Fired(token)), memory.later[token as usize].clone().into());
        true
    }

    /// A timer that fell due during a pause is late only from the resumption on.
    pub(super) fn excuse_tokio_timers_until_now(&mut self, node: Node) {
        if self.node(node).is_up() {
            self.memory(node).resumed_at = self.now;
        }
    }

    pub(super) fn require_punctual_tokio_timers(&self) -> Outcome {
        let running = self.nodes.iter().filter(|node| node.paused.is_none());
        let is_punctual = |memory: &Memory| {
            memory
                .tokio_timers
                .values()
                .all(|deadline| self.now <= (deadline + TOKIO_LATENESS).max(memory.resumed_at))
        };
        let punctual = running.filter_map(|node| node.memory.as_ref()).all(is_punctual);
        self.require(punctual, "a tokio node's timer should have fired by now")
    }
}

fn emitted(event: &Event) -> What {
    What::Event(format!("{event:?}"))
}
