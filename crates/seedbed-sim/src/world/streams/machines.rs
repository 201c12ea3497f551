//! A machine's stack between its segments: its alarm, its news for the node, and the end of its process or power.

use crate::dice::{Branch, follow, mix};
use crate::queue::{StreamTask, Task};
use crate::record::RecordKind;
use crate::streams::Stack;
use crate::world::nodes::Waiting;
use crate::world::state::World;
use crate::world::turns::InputKind;
use seedbed_format::streams::StreamNews;
use seedbed_format::{EventId, NodeId, VirtualTime};

impl World {
    /// Lends out the stack of a node's machine.
    pub(super) fn with_stack<R>(&mut self, node: NodeId, code: impl FnOnce(&mut Stack) -> R) -> R {
        let stack = self.turns.processes.stack(node);
        let stack = stack.get_or_insert_with(|| Stack::shared(node));
        code(stack.borrow_mut().at(self.timeline.now()))
    }

    pub(super) fn has_power(&self, node: NodeId) -> bool {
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
                let hand_back = |stack: &mut Stack| {
                    for (segment, sent) in lost {
                        match segment.is_forced {
                            true => _ = stack.take_forced_reset(&segment),
                            false => stack.landed(segment, sent, None),
                        }
                    }
                };
                self.run_stack(node, id, hand_back).then_some(StreamNews::Reset)
            }
            StreamTask::Alarm => {
                if self.streams.alarms.get(&node).is_none_or(|&time| time > self.now()) {
                    return;
                }
                self.streams.alarms.remove(&node);
                self.run_stack(node, id, Stack::ring).then_some(StreamNews::Timer)
            }
            // Another turn may have told the node already.
            StreamTask::News(news) => self.with_stack(node, |stack| stack.news_count() > 0).then_some(news),
        };
        if let Some(news) = news {
            self.give_stream_news(node, id, news);
        }
    }

    /// Gives a node a turn in which it finds what has become of its connections, at once or when it resumes.
    pub(in crate::world) fn give_stream_news(&mut self, node: NodeId, id: EventId, news: StreamNews) {
        if !self.nodes.keep_if_paused(node, self.now(), || Waiting::StreamNews(id, news)) {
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
        change: impl FnOnce(&mut Stack),
    ) {
        let id = follow(cause, Branch::News, u64::from(node.0) << 8 | news as u64);
        if self.run_stack_with_ids(node, cause, id, change) {
            self.timeline.schedule(self.now(), id, Task::Stream(node, StreamTask::News(news)));
        }
    }

    /// Closes the sockets of a process that has ended.
    pub(in crate::world) fn close_streams(&mut self, node: NodeId, cause: EventId) {
        if self.turns.processes.stack(node).is_some() {
            self.run_stack(node, cause, Stack::end_process);
        }
    }

    /// Ends a machine's connections without a word to their peers.
    pub(in crate::world) fn forget_streams(&mut self, node: NodeId) {
        if node.index() < self.nodes.len()
            && let Some(stack) = self.turns.processes.stack(node)
        {
            stack.borrow_mut().clear();
        }
    }

    /// The same, and even what was about to leave stays unsent.
    pub(in crate::world) fn cut_stream_power(&mut self, node: NodeId) {
        self.forget_streams(node);
        self.streams.leaving.retain(|leaving| leaving.node != node);
    }
}
