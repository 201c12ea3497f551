//! What one boot of a tokio node has in place of an operating system.
//!
//! The node's runtime runs on a stack apart from the turn's. When it has nothing to do it calls
//! `epoll_wait`, which switches back to the turn's stack, and the next input switches in again.
//!
//! Invariants: a machine is in its node's private memory and is reached only through that node's
//! thread-locals. No `RefCell` is borrowed across a switch.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::ptr;
use std::time::Duration;

use seedbed_format::VirtualTime;
use seedbed_node::TimerId;
use seedbed_sim::{Input, Port, Process};
use tokio::sync::Notify;

use super::classifier::Classifier;
use super::descriptors::Descriptors;
use super::frames::Frames;
use crate::seal::fault::refuse;
use crate::seal::private::runtime_stack_top;
use crate::seal::stack::Continuation;

/// A runtime that polls this often at one instant is taken to be in a loop.
const POLLS_MAX: u32 = 1_000_000;
/// tokio counts in whole milliseconds, so it names one deadline a little differently each time.
const TIMER_SLACK: Duration = Duration::from_millis(1);

thread_local! {
    static MACHINE: Cell<Option<&'static Machine>> = const { Cell::new(None) };
}

#[derive(Default)]
pub(super) struct Machine {
    /// Points to a `&mut dyn Port`, while an input is being handled.
    port: Cell<*mut ()>,
    runtime: Continuation,
    simulator: Continuation,
    timer: Cell<Option<(TimerId, VirtualTime)>>,
    polls: Cell<u32>,
    pub(super) descriptors: RefCell<Descriptors>,
    pub(super) classifier: RefCell<Option<Box<dyn Classifier>>>,
    pub(super) commands: RefCell<VecDeque<Vec<u8>>>,
    pub(super) syncs_started: Cell<u64>,
    pub(super) syncs_finished: Cell<u64>,
    /// Tells waiting tasks of a command or a finished sync.
    pub(super) notify: Notify,
}

impl Machine {
    /// The running node's machine.
    #[inline]
    pub(super) fn current() -> &'static Self {
        MACHINE.get().expect("only a tokio node has a machine")
    }

    /// Makes the node's machine, and runs `main` until it first waits.
    pub(super) fn boot(port: &mut dyn Port, main: impl FnOnce() -> Infallible + 'static) -> Box<dyn Process> {
        let machine: &Self = Box::leak(Box::default());
        MACHINE.set(Some(machine));
        let mut main = Some(main);
        let mut start = || match main.take().expect("a runtime starts once")() {};
        let top = runtime_stack_top();
        let mut frames = Frames::below(top);
        // SAFETY: the stack is unused between turns. `main` never returns, and is moved there before the first switch.
        unsafe {
            machine.with_input(port, || machine.simulator.call_on(top, &mut start));
            frames.save(machine.runtime.stack_pointer());
        }
        Box::new(Booted { machine, frames })
    }

    /// Passes `input` to whatever waits for it. Returns false for a datagram that no socket takes.
    ///
    /// # Safety
    /// [`Descriptors::keep_unread`] must be called before a datagram's payload goes away.
    unsafe fn receive(&self, input: &Input<'_>) -> bool {
        match input {
            Input::Boot => unreachable!("the simulator boots only a node that is down"),
            Input::Datagram { from, to, payload } => {
                // SAFETY: the caller's promise.
                if !unsafe { self.descriptors.borrow_mut().deliver(from.into(), to.into(), payload) } {
                    return false;
                }
                if let Some(classifier) = &mut *self.classifier.borrow_mut() {
                    classifier.received(*from, payload);
                }
            }
            Input::Timer(_) => self.timer.set(None),
            Input::Synced(token) => {
                self.syncs_finished.set(self.syncs_finished.get().max(*token));
                self.notify.notify_waiters();
            }
            Input::Command(bytes) => {
                self.commands.borrow_mut().push_back(bytes.to_vec());
                self.notify.notify_waiters();
            }
        }
        true
    }

    #[inline]
    fn with_input(&self, mut port: &mut dyn Port, code: impl FnOnce()) {
        self.port.set(ptr::from_mut(&mut port).cast());
        self.polls.set(0);
        code();
    }

    /// Lends out the port of the input being handled. `code` must run none of the node's code.
    #[inline]
    pub(super) fn with_port<R>(&self, code: impl FnOnce(&mut dyn Port) -> R) -> R {
        // SAFETY: node code runs only within `with_input`, which does not use the port meanwhile.
        code(unsafe { &mut **self.port.get().cast::<&mut dyn Port>() })
    }

    /// Notes a poll of the runtime's.
    #[inline]
    pub(super) fn count_poll(&self) {
        if self.polls.replace(self.polls.get() + 1) == POLLS_MAX {
            refuse("kept its runtime busy without ever waiting", String::new);
        }
    }

    /// Suspends the runtime until the next input, which comes by about `timeout` if there is one.
    ///
    /// It may come sooner. Most timeouts are cut short by a datagram and then asked for again, so an
    /// earlier timer is left in place, and the runtime sets a new one if it wakes too soon.
    pub(super) fn wait(&self, timeout: Option<Duration>) {
        self.with_port(|port| {
            let Some(deadline) = timeout.map(|timeout| port.now() + timeout) else { return };
            match self.timer.get() {
                Some((_, due)) if due < deadline + TIMER_SLACK => return,
                Some((timer, _)) => port.cancel_timer(timer),
                None => {}
            }
            self.timer.set(Some((port.set_timer(deadline, 0, None), deadline)));
        });
        // SAFETY: `boot` or `handle` is waiting in `simulator`.
        unsafe { self.runtime.switch_to(&self.simulator) };
    }
}

/// A machine whose runtime is waiting for an input.
struct Booted {
    machine: &'static Machine,
    frames: Frames,
}

impl Process for Booted {
    /// Gives the node an input, and runs it until it waits again.
    fn handle(&mut self, input: Input<'_>, port: &mut dyn Port) {
        let Self { machine, frames } = self;
        // SAFETY: between turns the stack is unused, and the runtime is suspended in `wait`. Its frames are back
        // before any of the node's code runs, and `keep_unread` is called while the payload is still there.
        machine.with_input(port, || unsafe {
            frames.restore();
            if machine.receive(&input) {
                machine.simulator.switch_to(&machine.runtime);
                machine.descriptors.borrow_mut().keep_unread();
                frames.save(machine.runtime.stack_pointer());
            } else {
                machine.with_port(|port| port.refuse_datagram());
            }
        });
    }
}
