//! Starting nodes, and the scenario's own actions on them. Shrinking never removes these actions.

mod names;
mod places;

use super::handle::Sim;
use crate::sim::stepping::TIME_MAX;
use crate::world::Basis;
use crate::{Group, Launch, Program, Setup};
use seedbed_format::{NodeId, Signal, VirtualTime};
use seedbed_machine::effects::Reliance;
use seedbed_machine::encoding::encode_command;
use seedbed_machine::messages::Order;
use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

impl<L: Launch> Sim<L> {
    /// Boots a node now. It is part of every replay.
    pub fn start(&mut self, name: &str, config: L::Config) -> NodeId {
        self.start_as::<L>(name, config)
    }

    /// [`start`](Self::start) for another type of node that speaks the same commands and events.
    pub fn start_as<M>(&mut self, name: &str, config: M::Config) -> NodeId
    where
        M: Launch<Command = L::Command, Event = L::Event>,
    {
        self.note_type::<M>(&name);
        self.start_program(name, self.program::<M>(config))
    }

    /// [`start`](Self::start), with arguments and an environment for each of the node's boots, and with files.
    pub fn start_with(&mut self, name: &str, config: L::Config, setup: Setup) -> NodeId {
        let mut program = self.program::<L>(config);
        program.setup = setup;
        self.start_program(name, program)
    }

    /// Gives the node this setup from its next boot on. For a background node, that can be its first. The setup's
    /// files are put on the disk durably before that boot, and the node's other writes stay unsynced.
    pub fn set_up(&mut self, node: NodeId, setup: Setup) {
        if setup.files().next().is_some() {
            note!(self, "set_up({node:?})");
            self.act(|world| world.provide_files(node, setup.files()));
        }
        self.world.turns.processes.tell(node, Order::SetUp(setup));
    }

    fn start_program(&mut self, name: &str, program: Program) -> NodeId {
        note!(self, "start({name})");
        let node = self.add_node(name.into(), false, Some(program));
        self.boot_now(node)
    }

    fn boot_now(&mut self, node: NodeId) -> NodeId {
        self.action_id();
        self.act_between_turns(|world| world.boot(node, world.nodes[node.index()].boot_id));
        node
    }

    /// The id that the next node will get.
    pub fn next_node(&self) -> NodeId {
        NodeId(self.world.nodes.len() as u32)
    }

    /// The bytes that the node's present boot has allocated and not freed, or 0 if it is down.
    pub fn live_bytes(&self, node: NodeId) -> usize {
        self.world.turns.processes.live_bytes(node)
    }

    /// Declares a node that boots at `start` and that shrinking may remove.
    ///
    /// Returns `None`, without calling `config`, if the schedule leaves it out. It uses up an id
    /// either way, so the others keep theirs.
    pub fn background(
        &mut self,
        name: impl Display,
        config: impl FnOnce() -> L::Config,
        start: VirtualTime,
    ) -> Option<NodeId> {
        self.background_as::<L>(name, config, start)
    }

    /// [`background`](Self::background) for another type of node.
    pub fn background_as<M>(
        &mut self,
        name: impl Display,
        config: impl FnOnce() -> M::Config,
        start: VirtualTime,
    ) -> Option<NodeId>
    where
        M: Launch<Command = L::Command, Event = L::Event>,
    {
        note!(self, at start, "background({name})");
        let present = self.absent.binary_search(&self.next_node()).is_err();
        let node = self.add_node(name.to_string(), true, present.then(|| self.program::<M>(config())));
        present.then(|| {
            self.note_type::<M>(&name);
            let id = self.world.nodes[node.index()].boot_id;
            self.inside(|Self { world, .. }| world.nodes.boot_at(start, node, id, &mut world.timeline));
            node
        })
    }

    /// Declares `count` background nodes that boot as soon as time passes or they are needed, named `n0`, `n1` and so on.
    pub fn start_many(&mut self, count: usize, config: L::Config) -> Group
    where
        L::Config: Clone,
    {
        (0..count)
            .map(|_| self.background(format!("n{}", self.next_node().0), || config.clone(), self.now()))
            .collect()
    }

    /// Gives a node a command. A paused node gets it on resuming; one that is down never does, and the log says so.
    /// If the node has yet to boot, or the scenario itself has taken it down or leaves it paused, the run fails, since it is not
    /// what its script says.
    #[track_caller]
    pub fn command(&mut self, node: NodeId, command: L::Command) {
        note!(self, "command({node:?})");
        self.prepare_for_input(node, "a command");
        let id = self.action_id();
        let (bytes, mut logged_at) = (encode_command(&command), None);
        self.act_between_turns(|world| {
            let position = world.log().end();
            world.command(node, id, &bytes);
            logged_at = (world.log().end() > position).then_some(position);
        });
        self.latest_command = logged_at;
    }

    /// Gives a node a command exactly once, at some moment of `span`, which counts from now. The scenario carries on.
    ///
    /// The moment is a decision of the schedule, and needs no fault to be allowed. `guided` aims it at the node's other
    /// inputs, `exhaustive` tries every place among them, and it shrinks to the start of the span. A node that is down or
    /// paused at that moment gets the command as soon as it runs again. The run lasts until the span has ended and that has happened, and
    /// then for whatever checks the command has set going.
    ///
    /// # Panics
    /// If the node has not been declared.
    #[track_caller]
    pub fn command_within(&mut self, node: NodeId, command: L::Command, span: Range<Duration>) {
        note!(self, "command_within({node:?}, {span:?})");
        assert!(node.index() < self.world.nodes.len(), "a command needs a node that has been declared");
        let (id, span) = (self.action_id(), self.now() + span.start..self.now() + span.end);
        if span.end > TIME_MAX {
            self.reject("the span of a `command_within` needs an end, since the run lasts until then");
        }
        if self.view().is_present(node) {
            let bytes = encode_command(&command);
            self.act(|world| world.scheduler.add_command(node, id, bytes, span, &mut world.timeline));
        }
    }

    /// Sends a node a signal, after which this boot may exit. A paused node gets it on resuming; one that is down never
    /// does. Without a handler for it, the node's process ends.
    #[track_caller]
    pub fn signal(&mut self, node: NodeId, signal: Signal) {
        note!(self, "signal({node:?}, {signal:?})");
        self.prepare_for_input(node, "a signal");
        let id = self.action_id();
        self.finish_pending_work();
        if self.proceed().is_ok() {
            self.view().refuse_if_returned(node, std::panic::Location::caller());
        }
        self.act_between_turns(|world| world.signal(node, id, signal));
    }

    // This lets a scenario test a node that is meant to exit. It is off because an exit is usually a bug, so call it
    // only for such a node. The gain was not measured, and no journal entry has it.
    /// Lets any node exit from now on, which otherwise fails `no-escape`. With a `downtime`, it boots again after that
    /// long, as under a service manager. An exit ends only the process, as a [`kill`](Self::kill) does.
    pub fn allow_exits(&mut self, downtime: Option<Duration>) {
        note!(self, "allow_exits({downtime:?})");
        (self.world.exits.are_allowed, self.world.exits.downtime) = (true, downtime);
    }

    /// Takes a node's memory and timers, and the rest of its turn if a wait has stopped in one. The schedule decides
    /// which of its unsynced writes survive.
    /// The datagrams that it has sent stay in flight. This is a loss of power, so it also takes the unsynced writes of
    /// a node that is down after a [`kill`](Self::kill), and the machine's monotonic clock starts again.
    pub fn crash(&mut self, node: NodeId) {
        note!(self, "crash({node:?})");
        let id = self.action_id();
        self.world.nodes.note_down_by_script(node);
        self.act(|world| world.crash(node, id, false));
    }

    /// As [`crash`](Self::crash), but only the node's process ends. Its writes stay visible and unsynced, and its clocks run on.
    pub fn kill(&mut self, node: NodeId) {
        note!(self, "kill({node:?})");
        let id = self.action_id();
        self.world.nodes.note_down_by_script(node);
        self.act(|world| world.kill(node, id, false));
    }

    /// Boots a node again, crashing it first if it is up. Time passes until 1 ms after the crash.
    pub fn restart(&mut self, node: NodeId) {
        note!(self, "restart({node:?})");
        if self.view().should_be_up(node) && !self.view().has_returned(node) {
            self.crash(node)
        } else {
            self.kill(node)
        }
        let id = self.action_id();
        if self.view().is_present(node) {
            self.finish_pending_work();
            self.pass_time_for_action(self.world.nodes[node.index()].earliest_boot, Basis::Crash(node));
            self.act_between_turns(|world| world.boot(node, id));
        }
    }

    /// Crashes a node and empties its disk.
    pub fn wipe(&mut self, node: NodeId) {
        note!(self, "wipe({node:?})");
        self.crash(node);
        let id = self.action_id();
        self.act(|world| world.wipe(node, id, false));
    }

    /// Crashes a node and gives its next boot another address. A node has 250, and a move beyond those rejects the run.
    pub fn relocate(&mut self, node: NodeId) {
        note!(self, "relocate({node:?})");
        self.crash(node);
        self.world.relocate(node, false, true);
    }

    /// Stops a node until [`resume`](Self::resume) or [`crash`](Self::crash); no fault ends this pause. The rest of
    /// its turn, and its datagrams, timers and commands, wait. If it is down, its boot waits.
    pub fn pause(&mut self, node: NodeId) {
        note!(self, "pause({node:?})");
        self.boot_if_due(node);
        let id = self.action_id();
        self.act(|world| world.pause_by_script(node, id));
    }

    /// Puts the node's machine to sleep until [`resume`](Self::resume), once any turn that is under way has ended.
    ///
    /// It is a [`pause`](Self::pause) in which whatever arrives is lost, and the monotonic clock and its timers stand still. The
    /// boot clock and the calendar go on. A node that is paused or asleep carries on first. The boot of one that is down waits,
    /// and its machine sleeps if it has power.
    #[track_caller]
    pub fn suspend(&mut self, node: NodeId) {
        note!(self, "suspend({node:?})");
        self.boot_if_due(node);
        let id = self.action_id();
        self.act_between_turns(|world| world.resume_by_script(node));
        self.act(|world| match world.nodes.is_running(node) {
            true => world.nodes.suspend(node, id, None, &mut world.timeline),
            false => world.suspend_while_down(node, id),
        });
    }

    // A check can then tell which datagram caused what after a pause. It is off because it hides bugs of a batch, so
    // turn it on only for checks that need this, as the discovery kit's do. The gain was not measured. See
    // `journal/modelling-linux.md`.
    /// Lets a resumed node's threads run after each datagram that waited for it. Otherwise, as on Linux, all are in its
    /// sockets first. Call this if your checks take what a node does to be its answer to the latest delivery.
    pub fn split_backlogs(&mut self) {
        note!(self, "split_backlogs()");
        self.world.nodes.splits_backlogs = true;
    }

    /// Lets a paused or suspended node carry on. It has handled everything that waited by the time that this returns.
    ///
    /// It fails `checks-complete` if a node without threads was paused in the middle of a turn that goes on to read a clock of
    /// the system, unless no time has passed.
    #[track_caller]
    pub fn resume(&mut self, node: NodeId) {
        note!(self, "resume({node:?})");
        if self.world.nodes.rest_of_turn(node).is_some_and(|rest| rest.stopped_at < self.now()) {
            self.refuse_if_too_late(node, Reliance::Clock);
        }
        self.action_id();
        self.act_between_turns(|world| world.resume_by_script(node));
    }

    /// Loses every datagram that arrives across the cut, in either direction, until [`heal`](Self::heal).
    pub fn partition(&mut self, one: &[NodeId], other: &[NodeId]) {
        note!(self, "partition({one:?}, {other:?})");
        let id = self.action_id();
        self.act(|world| {
            world.network.partition(id, [one, other], false, VirtualTime::NEVER, false, &mut world.timeline)
        });
    }

    /// Like [`partition`](Self::partition), but datagrams from `to` still reach `from`.
    pub fn partition_one_way(&mut self, from: &[NodeId], to: &[NodeId]) {
        note!(self, "partition_one_way({from:?}, {to:?})");
        let id = self.action_id();
        self.act(|world| {
            world.network.partition(id, [from, to], true, VirtualTime::NEVER, false, &mut world.timeline)
        });
    }

    /// Ends every partition.
    pub fn heal(&mut self) {
        note!(self, "heal()");
        self.action_id();
        self.act(|world| {
            while let Some(id) = world.network.cuts().oldest_open() {
                world.network.heal(id, &mut world.timeline);
            }
        });
    }

    /// Boots the node if that is due, and fails if it is then down by the scenario's own doing.
    #[track_caller]
    fn prepare_for_input(&mut self, node: NodeId, input: &str) {
        if !self.world.nodes[node.index()].is_taken_down() {
            self.boot_if_due(node);
        }
        let state = &self.world.nodes[node.index()];
        let (cause, status, advice) = if state.is_taken_down() {
            ("the scenario had taken down", "is down", "restart it first")
        } else if state.has_yet_to_boot() {
            ("had yet to boot", "has yet to boot", "let it boot first, use `command_within`")
        } else {
            return;
        };
        let message =
            format!("{} {status}, so it would never get it; {advice}, or test `view().is_up`", state.name);
        let cause = format!("{input} went to a node that {cause}");
        self.fail("checks-complete", &cause, message, std::panic::Location::caller().into());
    }

    /// Boots the node if it would boot at this instant anyway, so that the scenario can act on it.
    pub(super) fn boot_if_due(&mut self, node: NodeId) {
        self.inside(|sim| sim.world.record_look_at_boot(node));
        if self.world.nodes.due_boot(node, self.now()).is_some() {
            self.act_between_turns(|world| world.boot_if_due(node));
        }
    }
}
