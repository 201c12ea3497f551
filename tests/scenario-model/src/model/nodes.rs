//! Boots, crashes and pauses: the section "Restarts and pauses" of `docs/internals/order.md`.

use seedbed_format::log::{Loss, What};
use seedbed_format::{EventId, Exit, NodeId, Signal};

use super::conditions::Fact;
use super::disk::Disk;
use super::hazards::Machine;
use super::log::Predicted;
use super::time::{Due, Pending};
use super::turns::{Input, Memory, Turn};
use super::{Model, Outcome};
use crate::puppet::Address;
use crate::script::{MILLI, Nanos, Node, Puppet};

/// No node boots sooner than this after its crash.
pub const BOOT_GAP: Nanos = MILLI;

pub struct NodeState {
    pub puppet: Puppet,
    /// False if the schedule leaves it out.
    pub present: bool,
    pub boots: u32,
    pub address: Address,
    moves: u8,
    pub machine: Machine,
    /// Whether it is down because it exited.
    pub has_exited: bool,
    pub was_crashed_by_script: bool,
    pub was_crashed_by_strategy: bool,
    pub crashed_at: Option<Nanos>,
    pub paused: Option<Pauser>,
    /// Whether it has resumed, and may have inputs left that waited.
    pub resuming: bool,
    /// The resumption for which a tokio puppet gets a turn, unless an input gives it one.
    pub unheard_resumption: Option<EventId>,
    /// The rest of the turn that a pause interrupted.
    pub interrupted: Option<Turn>,
    /// What this boot remembers. It is `None` while the node is down.
    pub memory: Option<Memory>,
    /// Where among the facts its latest turn began, or its crash ended.
    pub latest_turn: usize,
    /// The line of the latest command or signal to it.
    pub latest_command: usize,
    pub disk: Disk,
}

impl NodeState {
    pub fn is_up(&self) -> bool {
        self.memory.is_some()
    }
}

/// What takes a node down.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    /// A loss of power, by the step with this id or else by the scenario.
    Crash(Option<EventId>),
    Kill,
    Exit,
}

/// Who paused a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pauser {
    Scenario,
    /// The step with this id.
    Fault(EventId),
}

impl Model<'_> {
    pub(super) fn node(&self, node: Node) -> &NodeState {
        &self.nodes[node as usize]
    }

    pub(super) fn node_mut(&mut self, node: Node) -> &mut NodeState {
        &mut self.nodes[node as usize]
    }

    pub(super) fn present_nodes(&self) -> impl Iterator<Item = Node> {
        (0..self.nodes.len() as Node).filter(|node| self.node(*node).present)
    }

    pub(super) fn leaves_nodes_out(&self) -> bool {
        !self.record.schedule.absent.is_empty()
    }

    pub(super) fn address(&self, node: Node) -> Address {
        self.node(node).address
    }

    pub(super) fn relocate(&mut self, node: Node) {
        let state = self.node_mut(node);
        state.moves += 1;
        state.address = Address { moves: state.moves, ..Address::of(node) };
        self.forget_mappings(node);
    }

    pub(super) fn add_node(&mut self, puppet: &Puppet, removable: bool) -> Outcome<Node> {
        let node = self.nodes.len() as Node;
        let present = !self.record.schedule.absent.contains(&NodeId(node));
        let may_be_absent = removable && self.record.shrunk;
        self.require(
            present || may_be_absent,
            "only shrinking leaves a node out, and only a background node",
        )?;
        self.nodes.push(NodeState {
            puppet: puppet.clone(),
            present,
            boots: 0,
            address: Address::of(node),
            moves: 0,
            machine: Machine::default(),
            has_exited: false,
            crashed_at: None,
            was_crashed_by_script: false,
            was_crashed_by_strategy: false,
            paused: None,
            resuming: false,
            unheard_resumption: None,
            interrupted: None,
            memory: None,
            latest_turn: 0,
            latest_command: 0,
            disk: Disk::default(),
        });
        Ok(node)
    }

    pub(super) fn boot(&mut self, node: Node) -> Outcome {
        self.handle(node, Input::Boot)
    }

    /// Crashes a node. `step` is the id of the schedule's step that does so, unless the scenario does.
    pub(super) fn crash(&mut self, node: Node, step: Option<EventId>) -> Outcome {
        self.stop(node, Ending::Crash(step))
    }

    pub(super) fn kill(&mut self, node: Node) -> Outcome {
        self.stop(node, Ending::Kill)
    }

    /// Ends the process of a node that has been given a signal: "Signals and exits" in `docs/internals/linux.md`.
    pub(super) fn take_signal(&mut self, node: Node) -> Outcome {
        self.log(Predicted::at(node, What::Signal(Signal::Terminate)))?;
        self.log(Predicted::at(node, What::Exit(Exit::Signal(Signal::Terminate.number()))))?;
        self.node_mut(node).has_exited = true;
        self.stop(node, Ending::Exit)
    }

    fn stop(&mut self, node: Node, ending: Ending) -> Outcome {
        let step = if let Ending::Crash(step) = ending { step } else { None };
        let fact = Fact::Crashed { is_exit: ending == Ending::Exit };
        let entry = Predicted::at(node, What::Crash).with_id(step).decided(step.is_some()).meaning(fact);
        let (loses_power, was_up) = (matches!(ending, Ending::Crash(_)), self.node(node).is_up());
        if was_up || loses_power && self.node(node).disk.unsynced() > 0 {
            self.log(entry)?;
            if loses_power { self.crash_disk(node)? } else { self.keep_disk(node)? }
        }
        if was_up {
            let is_datagram = |input: &Input| matches!(input, Input::Datagram(_));
            while let Some(Input::Datagram(flight)) = self.take_waiting(node, is_datagram)? {
                self.lose(flight, Loss::Down)?;
            }
            let is_command = |pending: &&Pending| matches!(pending.due, Due::Input(of, Input::Command { .. }) if of == node);
            for _ in 0..self.queue.pending.iter().filter(is_command).count() {
                self.log(Predicted::at(node, What::CommandLost))?;
            }
            self.node_mut(node).crashed_at = Some(self.now);
            self.node_mut(node).latest_turn = self.checks.facts.len();
        }
        self.turn.take_if(|turn| turn.node == node);
        self.stop_waiting(node);
        self.queue.cancel(|due| match due {
            Due::Input(_, Input::Datagram(_)) => false,
            Due::Input(of, _) | Due::Resume(of) => *of == node,
            _ => false,
        });
        let state = self.node_mut(node);
        state.was_crashed_by_script = step.is_none() && ending != Ending::Exit;
        state.was_crashed_by_strategy = false;
        (state.memory, state.interrupted, state.paused, state.resuming) = (None, None, None, false);
        if let (Ending::Exit, Some(downtime)) = (ending, self.downtime_after_exit) {
            self.queue.add_at(self.now + downtime.max(BOOT_GAP), Due::Input(node, Input::Boot));
        }
        self.review()
    }

    pub(super) fn wipe(&mut self, node: Node, decided: bool) -> Outcome {
        self.log(Predicted::at(node, What::Wipe).decided(decided))?;
        self.node_mut(node).disk = Disk::default();
        Ok(())
    }

    pub(super) fn pause(&mut self, node: Node, pauser: Pauser) -> Outcome {
        if self.node(node).is_up() && self.node(node).paused.is_none() {
            let step = if let Pauser::Fault(step) = pauser { Some(step) } else { None };
            self.log(Predicted::at(node, What::Pause).with_id(step).decided(step.is_some()))?;
        }
        self.queue.cancel(|due| matches!(due, Due::Resume(of) if *of == node));
        if let Some(turn) = self.turn.take_if(|turn| turn.node == node) {
            self.node_mut(node).interrupted = Some(turn);
        }
        let state = self.node_mut(node);
        (state.paused, state.resuming) = (Some(pauser), false);
        Ok(())
    }

    pub(super) fn resume(&mut self, node: Node) -> Outcome {
        self.node_mut(node).paused = None;
        if self.node(node).is_up() {
            let id = self.log(Predicted::at(node, What::Resume))?;
            self.node_mut(node).unheard_resumption = self.node(node).puppet.tokio.then_some(id);
        }
        self.queue.cancel(|due| matches!(due, Due::Resume(of) if *of == node));
        if !self.is_signal_waiting(node) {
            self.continue_interrupted_turn(node);
        }
        self.node_mut(node).resuming = true;
        self.excuse_tokio_timers_until_now(node);
        Ok(())
    }

    /// A signal ends the process before the rest of its turn, and before any other input.
    fn is_signal_waiting(&self, node: Node) -> bool {
        self.queue.pending.iter().any(|it| matches!(it.due, Due::Input(of, Input::Signal) if of == node))
    }

    /// Gives a node an input straight away, or has it wait if the node is paused.
    pub(super) fn give(&mut self, node: Node, input: Input) -> Outcome {
        if self.node(node).paused.is_some() {
            self.queue.add_waiting(node, input);
            return Ok(());
        }
        self.handle(node, input)
    }

    /// Has a node that has just resumed take the oldest input that waited, and says whether there was one.
    pub(super) fn handle_waiting_input(&mut self) -> Outcome<bool> {
        let Some(node) = self.present_nodes().find(|node| self.node(*node).resuming) else {
            return Ok(false);
        };
        let now = self.peek().filter(|real| crate::script::clock(real.time) == self.now);
        if self.is_signal_waiting(node) {
            self.handle(node, Input::Signal)?;
        } else if let Some(real) = now.filter(|real| self.tokio_node_woken_by(real) == Some(node)) {
            self.wake_tokio_node(real)?;
        } else if let Some(input) = self.take_waiting(node, |_| true)? {
            self.handle(node, input)?;
        } else if let Some(id) = self.node(node).unheard_resumption.filter(|_| self.node(node).is_up()) {
            self.begin_turn(node, id, None, Vec::new())?;
        } else {
            self.node_mut(node).resuming = false;
            self.stop_waiting(node);
        }
        Ok(true)
    }
}
