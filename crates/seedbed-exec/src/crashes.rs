//! Telling a crash from an exit, when the program's own handler or runtime ends the process for it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use seedbed_format::Exit;

use crate::registers::Registers;
use crate::stub::Stop;

/// A program that one of these has asked to stop may exit with 128 and its number. It may also stop itself with one.
const STOP_SIGNALS: [i32; 3] = [libc::SIGHUP, libc::SIGINT, libc::SIGTERM];

/// A fault, and the registers with which it was raised.
pub(crate) type Fault = (Stop, Registers);

pub(crate) struct Crashes {
    /// The statuses with which the program exits on purpose.
    meant: Vec<u8>,
    /// For each thread, the fault whose handler it has entered and not left.
    handled: RefCell<BTreeMap<u64, Fault>>,
    /// Whether the boot was stopped with a thread in such a handler.
    is_suspected: Cell<bool>,
}

impl Crashes {
    pub fn new(meant: Vec<u8>) -> Self {
        Self { meant, handled: RefCell::default(), is_suspected: Cell::new(false) }
    }

    pub fn enter_handler(&self, thread: u64, fault: Fault) {
        self.handled.borrow_mut().entry(thread).or_insert(fault);
    }

    pub fn leave_handler(&self, thread: u64) {
        self.handled.borrow_mut().remove(&thread);
    }

    /// The fault whose handler some thread is in.
    pub fn handled_fault(&self) -> Option<Fault> {
        self.handled.borrow().values().next().copied()
    }

    /// The same for a boot that has been stopped. If it goes on to crash, that has begun in the run.
    pub fn suspect_handled_fault(&self) -> Option<Fault> {
        self.handled_fault().inspect(|_| self.is_suspected.set(true))
    }

    pub fn is_suspected(&self) -> bool {
        self.is_suspected.get()
    }

    /// Whether a crash ends a process in this way, and the scenario has not said that this program means it.
    pub fn may_be_one(&self, exit: Exit) -> bool {
        // A shell reports a death by a signal in this way.
        let status = match exit {
            Exit::Signal(number) => 128 + number,
            Exit::Status(status) => status,
        };
        status != 0 && !self.meant.contains(&status) && !STOP_SIGNALS.contains(&(i32::from(status) - 128))
    }
}
