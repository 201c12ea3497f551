//! Telling a crash from an exit, when the program's own handler or runtime ends the process for it.

use std::cell::RefCell;
use std::collections::BTreeMap;

use seedbed_format::Exit;

use crate::registers::Registers;
use crate::stub::Stop;

const CRASH_SIGNALS: [i32; 7] =
    [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, libc::SIGABRT, libc::SIGSYS];

/// A program that one of these has asked to stop may exit with 128 and its number.
const STOP_SIGNALS: [i32; 3] = [libc::SIGHUP, libc::SIGINT, libc::SIGTERM];

/// A fault, and the registers with which it was raised.
pub(crate) type Fault = (Stop, Registers);

pub(crate) struct Crashes {
    /// The statuses with which the program exits on purpose.
    meant: Vec<u8>,
    /// For each thread, the fault whose handler it has entered and not left.
    handled: RefCell<BTreeMap<u64, Fault>>,
}

impl Crashes {
    pub fn new(meant: Vec<u8>) -> Self {
        Self { meant, handled: RefCell::default() }
    }

    pub fn enter_handler(&self, thread: u64, fault: Fault) {
        self.handled.borrow_mut().entry(thread).or_insert(fault);
    }

    pub fn leave_handler(&self, thread: u64) {
        self.handled.borrow_mut().remove(&thread);
    }

    /// The fault that this end is the handling of.
    pub fn fault_behind(&self, exit: Exit) -> Option<Fault> {
        let is_from_outside = matches!(exit, Exit::Signal(number) if !CRASH_SIGNALS.contains(&number.into()));
        self.handled.borrow().values().next().copied().filter(|_| !is_from_outside)
    }

    /// Whether a crash ends a process in this way, and the scenario has not said that this program means it.
    pub fn may_be_one(&self, exit: Exit) -> bool {
        match exit {
            Exit::Signal(number) => CRASH_SIGNALS.contains(&number.into()),
            Exit::Status(status) if self.meant.contains(&status) => false,
            Exit::Status(status) => status != 0 && !STOP_SIGNALS.contains(&(i32::from(status) - 128)),
        }
    }
}
