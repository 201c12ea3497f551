//! A machine's stack between its segments: its alarm, its news for the node, and the end of its process or power.

use crate::dice::{Branch, follow, mix};
use crate::queue::{StreamTask, Task};
use crate::record::RecordKind;
use crate::world::nodes::Waiting;
use crate::world::state::World;
use crate::world::turns::InputKind;
use seedbed_format::streams::StreamNews;
use seedbed_format::{EventId, NodeId, VirtualTime};
use seedbed_machine::messages::Order;
use seedbed_machine::streams::StackCall;
use std::time::Duration;

impl World {
    pub(in crate::world) fn has_power(&self, node: NodeId) -> bool {
        self.nodes[node.index()].up || self.network.closed_ports.is_powered(node)
    }

    /// Makes sure that the machine's stack is rung at this time.
    pub(super) fn set_stream_alarm(&mut self, node: NodeId, time: VirtualTime, cause: EventId) {
        if self.streams.alarms.insert(node, time) != Some(time) {
            let (id, task) = (follow(cause, Branch::Alarm, mix(node.0.into(), time.0)), StreamTask::Alarm);
            self.timeline.schedule(time.max(self.now()), id, Task::Stream(node, task));
        }
    }

    pub(in crate::world) fn do_stream_task(&mut self, node: NodeId, id: EventId, task: StreamTask) {
        let news = match task {
            StreamTask::Loss => {
                let lost = Vec::from_iter(self.network.segments.take_lost(node));
                self.run_stack(node, id, StackCall::Lost(lost)).then_some(StreamNews::Reset)
            }
            StreamTask::Alarm => {
                if self.streams.alarms.get(&node).is_none_or(|&time| time > self.now()) {
                    return;
                }
                self.streams.alarms.remove(&node);
                if self.nodes.is_asleep(node) {
                    return;
                }
                self.run_stack(node, id, StackCall::Ring).then_some(StreamNews::Timer)
            }
            StreamTask::News(news @ (StreamNews::Interface | StreamNews::Calendar)) => {
                self.nodes.has_threads(node).then_some(news)
            }
            // Another turn may have told the node already.
            StreamTask::News(news) => self.turns.processes.has_stream_news(node).then_some(news),
        };
        if let Some(news) = news {
            self.give_stream_news(node, id, news);
        }
    }

    /// Gives a node a turn in which it finds what has become of its connections, at once or when it resumes.
    pub(in crate::world) fn give_stream_news(&mut self, node: NodeId, id: EventId, news: StreamNews) {
        if !self.nodes.keep_if_held(node, self.now(), || Waiting::StreamNews(id, news)) {
            self.timeline.record(id, None, node, false, RecordKind::StreamNews(news));
            self.start_turn(node, id, InputKind::StreamNews);
        }
    }

    /// Changes the stack of a node that is not the one whose event `cause` is, and then wakes that node if need be.
    pub(super) fn change_stack_from_afar(
        &mut self,
        node: NodeId,
        cause: EventId,
        news: StreamNews,
        call: StackCall<'_>,
    ) {
        let id = follow(cause, Branch::News, u64::from(node.0) << 8 | news as u64);
        if self.run_stack_with_ids(node, cause, id, call) {
            self.timeline.schedule(self.now(), id, Task::Stream(node, StreamTask::News(news)));
        }
    }

    /// Has the timers of a machine that has just woken go on from where they stood.
    pub(in crate::world) fn wake_streams(&mut self, node: NodeId, (slept, cause): (Duration, EventId)) {
        if self.turns.processes.has_stack(node) {
            self.run_stack(node, follow(cause, Branch::End, 1), StackCall::Wake(slept));
        }
    }

    /// Closes the sockets of a process that has ended.
    pub(in crate::world) fn close_streams(&mut self, node: NodeId, cause: EventId) {
        if self.turns.processes.has_stack(node) {
            self.run_stack(node, cause, StackCall::EndProcess);
        }
    }

    /// Ends a machine's connections without a word to their peers.
    pub(in crate::world) fn forget_streams(&mut self, node: NodeId) {
        if node.index() < self.nodes.len() {
            self.turns.processes.tell(node, Order::ForgetConnections);
        }
    }

    /// The same, and even what was about to leave stays unsent.
    pub(in crate::world) fn cut_stream_power(&mut self, node: NodeId) {
        self.forget_streams(node);
        self.streams.leaving.retain(|leaving| leaving.node != node);
    }
}
