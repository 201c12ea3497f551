//! How nodes in this process take each message.

use seedbed_format::{NodeId, VirtualTime};

use super::{LocalNode, LocalNodes};
use crate::boot::BootHost;
use crate::disk::{DiskUpdate, Tree, is_in_memory};
use crate::effects::Effects;
use crate::messages::{Answer, CodeId, Handles, Hint, Inquiry, Order, Question, Summary};
use crate::nodes::Nodes;
use crate::prefetch::{Depth, prefetch};
use crate::process::{Code, Program};
use crate::streams::{Stack, StackCall, StackOutput};
use crate::turn::Turn;

impl LocalNodes {
    fn with_code(&self, program: Program<CodeId>) -> Program {
        program.map_code(|id| self.codes[id.0])
    }
}

impl LocalNode {
    fn update_disk(&mut self, update: DiskUpdate) {
        let is_lost: fn(&str) -> bool = match update {
            DiskUpdate::Wiped => |_| true,
            DiskUpdate::PowerLost(_) => is_in_memory,
            _ => return self.disk.update(update),
        };
        self.disk.update(update);
        self.install_files(is_lost);
    }

    /// Nothing is found in a stack that was never used.
    fn look_at_stack<R: Default>(&self, look: impl FnOnce(&Stack) -> R) -> R {
        self.stack.as_ref().map(|stack| look(&stack.borrow())).unwrap_or_default()
    }

    fn change_stack(&self, change: impl FnOnce(&mut Stack)) {
        if let Some(stack) = &self.stack {
            change(&mut stack.borrow_mut());
        }
    }
}

impl Nodes for LocalNodes {
    fn add_code(&mut self, code: Code) -> CodeId {
        // A shard knows only the numbers that were given before it was forked.
        let known = self.codes.iter().position(|&known| std::ptr::fn_addr_eq(known, code));
        CodeId(known.unwrap_or_else(|| {
            self.codes.push(code);
            self.codes.len() - 1
        }))
    }

    fn post(&mut self, turn: Turn<'_>, host: &mut dyn BootHost) {
        self.start_turn(turn, host);
    }

    fn collect(&mut self, out: &mut Effects) {
        std::mem::swap(out, &mut self.effects);
    }

    fn carry_on(&mut self, turn: Turn<'_>, effects: &mut Effects, host: &mut dyn BootHost) {
        let progress = self.nodes[turn.node.index()].halted.take().expect("it has halted");
        effects.is_halted = false;
        std::mem::swap(effects, &mut self.effects);
        self.run(Turn { id: progress.event, ..turn }, progress, host);
        self.collect(effects);
    }

    fn tell(&mut self, node: NodeId, order: Order) {
        let index = node.index();
        match order {
            Order::Add(program) => {
                assert_eq!(index, self.nodes.len(), "nodes are added in order");
                self.nodes.push(LocalNode::new(program.map(|program| self.with_code(program))));
            }
            Order::ReplaceProgram(program) => {
                let program = self.with_code(program);
                if let Some(old) = &mut self.nodes[index].program {
                    old.setup = std::mem::replace(old, program).setup;
                }
            }
            Order::SetUp(setup) => {
                if let Some(program) = &mut self.nodes[index].program {
                    program.setup = setup;
                }
            }
            Order::PlanStalls(stalls) => self.nodes[index].stalls = Some(stalls),
            Order::Crash => {
                let LocalNode { hosted, timers, has_ended, stalls, .. } = &mut self.nodes[index];
                (*hosted, *has_ended, *timers, *stalls) = (None, true, 0, None);
            }
            Order::Disk(update) => self.nodes[index].update_disk(update),
            Order::ShrinkBuffers(ends) => self.nodes[index].change_stack(|stack| stack.shrink_buffers(ends)),
            Order::ForgetConnections => self.nodes[index].change_stack(Stack::clear),
        }
    }

    fn ask(&self, node: NodeId, question: Question<'_>) -> Answer {
        let machine = &self.nodes[node.index()];
        let (boot, disk) = (machine.hosted.as_deref(), &machine.disk);
        match question {
            Question::MayBeDeadlocked => Answer::Whether(boot.is_some_and(|it| it.may_be_deadlocked())),
            Question::WouldDieOf(signal) => Answer::Whether(boot.is_none_or(|it| it.would_die_of(signal))),
            Question::CalendarLead => Answer::Time(machine.calendar_lead),
            Question::LiveBytes => Answer::Count(boot.map_or(0, |it| it.live_bytes())),
            Question::Handles => Answer::Handles(boot.map_or(Handles::NONE, |it| it.handles())),
            Question::IsDiskFull(now) => Answer::Whether(disk.is_full(now)),
            Question::UnsettledAlong(path) => Answer::Inodes(disk.unsettled_along(path)),
            Question::ReadFile { path, operations } => {
                Answer::Contents(disk.look_after(operations, |tree| tree.read_file(path)))
            }
            Question::FilePaths { operations } => {
                Answer::Lines(disk.look_after(operations, Tree::file_paths))
            }
            Question::HasStack => Answer::Whether(machine.stack.is_some()),
            Question::HasStreamNews => Answer::Whether(machine.look_at_stack(Stack::news_count) > 0),
            Question::Remotes => Answer::Addresses(machine.look_at_stack(Stack::remotes)),
            Question::IsEstablished(ends) => {
                Answer::Whether(machine.look_at_stack(|it| it.is_established(ends)))
            }
            Question::IsResetBy(reset, from) => {
                Answer::Whether(machine.look_at_stack(|it| it.is_reset_by(&reset, from)))
            }
        }
    }

    fn draws(&self, node: NodeId) -> u64 {
        self.nodes[node.index()].draws
    }

    fn summary(&self, node: NodeId) -> Summary {
        let machine = &self.nodes[node.index()];
        let Some(boot) = &machine.hosted else { return Summary::DOWN };
        let may_be_deadlocked = boot.may_be_deadlocked();
        let idles = !machine.has_ended && !may_be_deadlocked && !machine.has_been_busy();
        Summary { live_bytes: boot.live_bytes(), handles: boot.handles(), may_be_deadlocked, idles }
    }

    fn inquire(&mut self, node: NodeId, inquiry: Inquiry<'_>, host: &mut dyn BootHost) -> Answer {
        match inquiry {
            Inquiry::Fate(bound, conditions) => Answer::Fate(self.fate(node, bound, conditions, host)),
            Inquiry::LastLine { stream, line } => {
                Answer::Events(self.events_of_last_line(node, stream, line, host))
            }
            Inquiry::Threads => {
                let boot = self.nodes[node.index()].hosted.as_mut();
                Answer::Lines(boot.map_or(Vec::new(), |it| it.describe_threads()))
            }
        }
    }

    fn run_stack(&mut self, node: NodeId, now: VirtualTime, call: StackCall<'_>, out: &mut StackOutput) {
        let stack = self.nodes[node.index()].stack.get_or_insert_with(|| Stack::shared(node));
        stack.borrow_mut().at(now).run(call, out);
    }

    fn prefetch(&self, node: NodeId, hint: Hint) {
        let LocalNode { program, hosted, stack, .. } = &self.nodes[node.index()];
        match hint {
            Hint::Turn(Depth::Entry) => {
                prefetch(program);
                prefetch(hosted);
            }
            Hint::Turn(depth) => hosted.iter().for_each(|boot| boot.prefetch(depth)),
            Hint::Stack => stack.iter().for_each(|stack| prefetch(&**stack)),
            Hint::Connection(id) => stack.iter().for_each(|stack| stack.borrow().prefetch(id)),
        }
    }
}
