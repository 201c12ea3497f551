//! Starting nodes, and the scenario's own actions on them. Shrinking never removes these actions.

use super::Sim;
use crate::process::encode;
use crate::{Group, Launch};
use seedbed_format::{NodeId, VirtualTime};
use std::fmt::Display;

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
        let node = self.world.add_node(name.into(), false, Some(M::process(config)));
        self.act(|world, _| world.boot(node, world.nodes[node.index()].boot_id));
        node
    }

    /// The id that the next node will get.
    pub fn next_node(&self) -> NodeId {
        NodeId(self.world.nodes.len() as u32)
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
        let present = self.absent.binary_search(&self.next_node()).is_err();
        let node = self.world.add_node(name.to_string(), true, present.then(|| M::process(config())));
        present.then(|| {
            self.world.boot_at(start, node, self.world.nodes[node.index()].boot_id);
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

    /// Gives a node a command. A paused node gets it on resuming; one that is down never does.
    pub fn command(&mut self, node: NodeId, command: L::Command) {
        self.boot_if_due(node);
        self.act(|world, id| world.command(node, id, &encode(&command)));
    }

    /// Takes a node's memory, timers and unsynced writes. Its datagrams stay in flight.
    pub fn crash(&mut self, node: NodeId) {
        self.act(|world, id| {
            world.take_back_inputs(node);
            world.crash(node, id, false);
        });
    }

    /// Boots a node again, crashing it first if it is up.
    pub fn restart(&mut self, node: NodeId) {
        self.crash(node);
        self.act(|world, id| world.boot(node, id));
    }

    /// Crashes a node and empties its disk.
    pub fn wipe(&mut self, node: NodeId) {
        self.crash(node);
        self.act(|world, id| world.wipe(node, id, false));
    }

    /// Crashes a node and gives its next boot another address.
    pub fn relocate(&mut self, node: NodeId) {
        self.crash(node);
        self.world.relocate(node);
    }

    /// Stops a node until [`resume`](Self::resume). Its datagrams, timers and commands wait.
    pub fn pause(&mut self, node: NodeId) {
        self.boot_if_due(node);
        self.act(|world, id| world.pause_for_good(node, id));
    }

    /// Lets a paused node carry on.
    pub fn resume(&mut self, node: NodeId) {
        self.act(|world, _| {
            if let Some(resumption) = world.nodes[node.index()].pause {
                world.resume_if_awaited(node, resumption);
            }
        });
    }

    /// Loses every datagram that arrives across the cut, in either direction, until [`heal`](Self::heal).
    pub fn partition(&mut self, one: &[NodeId], other: &[NodeId]) {
        self.act(|world, id| world.partition(id, [one, other], false, VirtualTime::NEVER, false));
    }

    /// Like [`partition`](Self::partition), but datagrams from `to` still reach `from`.
    pub fn partition_one_way(&mut self, from: &[NodeId], to: &[NodeId]) {
        self.act(|world, id| world.partition(id, [from, to], true, VirtualTime::NEVER, false));
    }

    /// Ends every partition.
    pub fn heal(&mut self) {
        self.act(|world, _| {
            while let Some(id) = world.cuts.oldest_open() {
                world.heal(id);
            }
        });
    }

    /// Not an action, since the boot has its id already.
    fn boot_if_due(&mut self, node: NodeId) {
        if self.proceed().is_ok() {
            self.world.boot_if_due(node);
            self.dispatch();
        }
    }
}
