//! Restarts after which a node has another's address, a mapped address or another version, and new addresses with no restart.

use super::state::World;
use crate::Faults;
use crate::dice::{Branch, follow};
use crate::queue::{StreamTask, Task};
use crate::record::RecordKind;
use seedbed_format::schedule::{MachineChange, Redeployment};
use seedbed_format::streams::StreamNews;
use seedbed_format::{Conclusion, EventId, NodeId};
use seedbed_machine::messages::Order;
use std::time::Duration;

impl World {
    /// Whether a step can redeploy the node now, and would change something by doing so.
    pub(super) fn can_redeploy(&self, node: NodeId, how: Redeployment, is_relied_on: bool) -> bool {
        let can_restart = |node| self.can_restart(node, is_relied_on);
        can_restart(node)
            && match how {
                Redeployment::SwapAddresses(other) => {
                    other != node && can_restart(other) && self.routes.can_swap(node, other)
                }
                Redeployment::MapAddress => self.routes.address(node).is_ipv4(),
                Redeployment::Upgrade => self.upgrades.get(&node).is_some_and(|offered| !offered.is_empty()),
            }
    }

    /// Crashes the node and makes the change. A step gives a `downtime`, after which it boots again; the scenario does not.
    pub fn redeploy(&mut self, node: NodeId, id: EventId, how: Redeployment, downtime: Option<Duration>) {
        let status = self.nodes[node.index()].status();
        if how == Redeployment::Upgrade && downtime.is_none() && (!status.is_up || status.has_returned()) {
            // As with a restart, a machine whose process has ended keeps its power.
            self.kill(node, id, false);
        } else {
            self.take_down(node, id, downtime);
        }
        match how {
            Redeployment::SwapAddresses(other) => {
                self.take_down(other, follow(id, Branch::Copy, 0), downtime);
                self.routes.swap(node, other);
                [node, other].into_iter().for_each(|node| self.leave_address(node));
            }
            Redeployment::MapAddress => self.routes.map_address(node),
            Redeployment::Upgrade => {
                if let Some(program) = self.upgrades.get_mut(&node).and_then(|offered| offered.pop_front()) {
                    if let Some(recorder) = &mut self.recorder {
                        recorder.note_program(node, &program);
                    }
                    let program = self.turns.processes.load(program);
                    self.turns.processes.tell(node, Order::ReplaceProgram(program));
                    self.timeline.record(
                        id,
                        None,
                        node,
                        downtime.is_some(),
                        RecordKind::Machine(MachineChange::Upgraded),
                    );
                }
            }
        }
        // An upgrade is counted by its entry.
        if how != Redeployment::Upgrade {
            self.timeline.log.occurrences.note(Faults::of_redeployment(how), downtime.is_some());
        }
    }

    /// Gives the node's next boot an address that it has never had, and says whether one was left. If the scenario
    /// relies on the move, that rejects the run.
    pub fn relocate(&mut self, node: NodeId, decided: bool, is_relied_on: bool) -> bool {
        let has_moved = self.take_new_address(node, is_relied_on);
        if has_moved {
            self.timeline.log.occurrences.note(Faults::MOVE, decided);
            self.leave_address(node);
        }
        has_moved
    }

    /// The same at once, for a process that runs on. Its connections stay, and find that nothing gets through.
    pub fn roam(&mut self, node: NodeId, id: EventId, decided: bool, is_relied_on: bool) -> bool {
        let former = self.routes.address(node).ip();
        if !self.nodes[node.index()].present || !self.take_new_address(node, is_relied_on) {
            return false;
        }
        self.impairments.abandon_mappings(node);
        let waiting = self.nodes.waiting_datagrams(node).map(|slot| self.network.flight(slot).id).collect();
        self.nodes.note_roam(node, former, waiting);
        let change = MachineChange::Roamed(self.routes.address(node));
        self.timeline.record(id, None, node, decided, RecordKind::Machine(change));
        let news = Task::Stream(node, StreamTask::News(StreamNews::Interface));
        self.timeline.schedule(self.now(), follow(id, Branch::News, 0), news);
        true
    }

    fn take_new_address(&mut self, node: NodeId, is_relied_on: bool) -> bool {
        let has_moved = self.routes.relocate(node);
        if !has_moved && is_relied_on {
            let name = &self.nodes[node.index()].name;
            let why = format!(
                "{name} cannot move again: a node has 250 addresses, and it has had them all. Move it less often, or \
                 start a new node in its place"
            );
            self.conclusion.get_or_insert(Conclusion::Rejected(why));
        }
        has_moved
    }

    /// A NAT maps private addresses, so its mappings do not follow a node to another.
    /// Nor do the connections that a killed process has left behind.
    pub fn leave_address(&mut self, node: NodeId) {
        self.forget_streams(node);
        self.impairments.forget_mappings(node);
    }

    fn take_down(&mut self, node: NodeId, id: EventId, downtime: Option<Duration>) {
        self.crash(node, id, downtime.is_some());
        if let Some(downtime) = downtime {
            self.nodes.boot_at(self.now() + downtime, node, follow(id, Branch::End, 0), &mut self.timeline);
        } else {
            self.nodes.note_down_by_script(node);
        }
    }
}
