//! What the handler of a system call takes and gives.

use std::time::Duration;

use seedbed_machine::disk::Files;
use seedbed_machine::port::Port;
use seedbed_machine::streams::SharedStack;
use syscalls::{Errno, Sysno};

use crate::memory::Memory;

/// Whether the call can wait on the descriptor in its first argument. It then keeps that descriptor's object open.
pub(crate) fn takes_one_descriptor(number: Sysno) -> bool {
    use Sysno::*;
    matches!(
        number,
        read | readv | recvfrom | recvmsg | recvmmsg | write | writev | sendto | sendmsg | sendmmsg
    ) || matches!(
        number,
        preadv2 | pwritev2 | connect | accept | accept4 | flock | epoll_wait | epoll_pwait | epoll_pwait2
    )
}

/// What the kernel needs from whoever runs the node.
pub trait Host {
    /// The node's connection to the simulator. The scenario's own code has none.
    fn port(&mut self) -> Option<&mut dyn Port>;

    /// The node's files, whose changes are stamped with `calendar`.
    fn files(&mut self, calendar: Duration) -> Option<Files<'_>> {
        Some(self.port()?.files(calendar))
    }

    /// The TCP of the node's machine.
    fn stack(&mut self) -> Option<SharedStack> {
        Some(self.port()?.stack())
    }

    /// The next word of the entropy that the node sees.
    fn random(&mut self) -> u64;

    /// Shows what the node wrote to its standard output or error.
    fn print(&mut self, bytes: &[u8]);

    /// Notes that code with no port has read a clock.
    fn note_reading_by_scenario(&self) {}

    /// Whether every file call comes here. Otherwise files are refused, since some calls would reach real ones.
    fn guards_files(&self) -> bool {
        true
    }

    /// Whether constructors are running. No user can stop their probes, so what is not simulated is absent, and not refused.
    fn is_starting(&self) -> bool {
        false
    }

    /// Whether the call comes from code that runs in only some attempts, such as a logger. It must leave no trace.
    fn is_outside(&self) -> bool {
        false
    }
}

/// What came of a system call.
#[derive(Debug, PartialEq)]
pub enum Answer {
    /// The call returned this value. An error is its number, negated.
    Done(i64),
    /// The thread must wait. The host repeats the call when the thread next runs.
    Blocked,
    /// A signal has cut the call short. The host runs its handler, and then makes the call anew.
    Interrupted,
    /// The model cannot answer as Linux would.
    Refused(Box<Refusal>),
}

/// Why a call was refused.
#[derive(Debug, PartialEq)]
pub struct Refusal {
    /// What was tried, in words that complete "a node …".
    pub action: &'static str,
    /// What differs from case to case, such as a path. It may be empty.
    pub detail: String,
}

impl Refusal {
    /// The action of a process that sends itself `SIGABRT`.
    pub const ABORT: &str = "aborted the process";
    pub(crate) const NEW_PROCESS: &str = "started a thread or a process";

    /// Whether the call asks for something that a kernel or a sandbox may lack.
    pub(crate) fn is_for_want_of_a_feature(&self) -> bool {
        self.action.ends_with("not simulated") || self.action == Self::NEW_PROCESS
    }
}

/// A system call that is being answered.
pub(crate) struct Call<'a> {
    pub number: Sysno,
    pub arguments: [u64; 6],
    pub memory: &'a mut dyn Memory,
    pub host: &'a mut dyn Host,
}

impl Call<'_> {
    /// The arguments as C's `int`, of which only the low half counts.
    pub fn integers(&self) -> [i32; 6] {
        self.arguments.map(|argument| argument as i32)
    }
}

/// The result of a handler, or of a step in one.
pub(crate) type Outcome<T = u64> = Result<T, Stop>;

/// Why a handler has no result.
pub(crate) enum Stop {
    Failed(Errno),
    /// The handler has suspended the thread.
    Blocked,
    Refused(Box<Refusal>),
}

impl From<Errno> for Stop {
    fn from(errno: Errno) -> Self {
        Self::Failed(errno)
    }
}

/// Makes a [`Refusal`].
#[cold]
pub(crate) fn refuse(action: &'static str, detail: impl Into<String>) -> Stop {
    Stop::Refused(Box::new(Refusal { action, detail: detail.into() }))
}
