//! What the process around the nodes provides: room for each boot, and a guard around its code.

use crate::busy::{Activity, BusyTime};
use crate::port::Port;
use crate::prefetch::Depth;
use crate::process::{Input, Program};
use seedbed_format::{EventId, Failure, NodeId, Signal, VirtualTime};
use std::time::Duration;

/// One call into a node's code.
#[derive(Clone, Copy, Debug)]
pub struct Activation {
    /// The node.
    pub node: NodeId,
    /// Which boot of it, from 1.
    pub boot: u32,
    /// The event that it handles, if it has a turn.
    pub event: Option<EventId>,
    /// What its clocks must say.
    pub now: VirtualTime,
    /// How many nanoseconds its calendar must be ahead of that.
    pub skew: i64,
    /// A key for any entropy that it takes from the system, derived from the event's cause.
    pub entropy: u64,
}

/// What the nodes need from their process.
pub trait BootHost {
    /// Makes room for a boot. `first` is the activation that will start it.
    fn new_boot(&mut self, first: Activation) -> Box<dyn HostedBoot>;

    /// Takes what a node has printed since the last call, if the attempt's filter asks for output.
    fn take_printed(&self, _node: NodeId) -> Vec<u8> {
        Vec::new()
    }
}

/// One boot of a node, with its memory. Dropping it is a crash, which runs none of the node's code.
pub trait HostedBoot {
    /// [Runs](Program::run) the node's program on one input.
    ///
    /// # Errors
    /// A failure, such as `no-panic` or `no-escape`, after which the boot is given no more input.
    fn activate(
        &mut self,
        activation: Activation,
        program: &Program,
        input: Input<'_>,
        port: &mut dyn Port,
    ) -> Result<(), Box<Failure>>;

    /// How far its latest turn has moved the state of [`Activation::entropy`], which is 0 if it drew nothing.
    fn entropy_used(&self) -> u64 {
        0
    }

    /// Says that the boot has ended for the run. What it is still given must leave no trace in the process.
    fn leave_run(&mut self) {}

    /// Has the next activation of such a boot run only an executable's adapter.
    fn give_last_turn(&mut self, _turn: LastTurn) {}

    /// Whether one of its threads waits for another, with no time limit.
    fn may_be_deadlocked(&self) -> bool {
        false
    }

    /// The failure of a boot that has ended for the run, if some of its threads can never go on.
    ///
    /// # Errors
    /// Why that cannot be told, in words that follow the node's name.
    fn find_deadlock(&mut self) -> Result<Option<Failure>, String> {
        Ok(None)
    }

    /// How busy it is and has been. If it `has_ended`, the thread that ended it is left out.
    fn activity(&self, _has_ended: bool) -> Activity {
        Activity::default()
    }

    /// Lets the work of a boot that has ended for the run go on without interruption, until it has kept the node busy for
    /// `limit`. Meanwhile its clocks run ahead, and no timed wait ends. Work that ends by itself takes no longer for that,
    /// but a loop that other threads often hold up takes it all.
    fn let_work_run(&mut self, _limit: BusyTime) {}

    /// Whether this thread waits for a lock whose holder does not idle.
    fn is_held_up(&mut self, _thread: u32) -> bool {
        false
    }

    /// Has the sockets of such a boot seem readable, or no longer. A runtime's task may ask only a socket that has been so.
    fn offer_input(&mut self, _is_offered: bool) {}

    /// The inputs that the node's own machine owes it, other than timers.
    fn owed_inputs(&self) -> Vec<Input<'static>> {
        Vec::new()
    }

    /// How far its calendar is ahead of the true time, apart from any skew.
    fn calendar_lead(&self) -> Duration {
        Duration::ZERO
    }

    /// Whether this signal would end the node at once.
    fn would_die_of(&self, _signal: Signal) -> bool {
        true
    }

    /// Asks the processor for state that the next activation will need.
    fn prefetch(&self, _depth: Depth) {}

    /// The bytes that the node has allocated and not freed, if the host counts them.
    fn live_bytes(&self) -> usize {
        0
    }

    /// What else it holds, if the host counts that.
    fn handles(&self) -> crate::messages::Handles {
        crate::messages::Handles::NONE
    }

    /// A line for each of the node's threads that says where it waits. There are none unless that could explain why
    /// the node does nothing.
    fn describe_threads(&mut self) -> Vec<String> {
        Vec::new()
    }
}

/// What an executable's adapter does in a turn that comes after its program has stopped.
pub enum LastTurn {
    /// It is given a line that lacks its end, and its threads run until all wait.
    Hears {
        /// 0 for the standard output, and 1 for the standard error.
        stream: u8,
        /// The line.
        line: Vec<u8>,
    },
    /// Its threads run for this long.
    GoesOn(std::time::Duration),
}
