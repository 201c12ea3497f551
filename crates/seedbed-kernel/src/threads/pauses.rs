//! The calls that fail with `EINTR` once a process has been stopped and continued, or its machine has slept, although no handler runs.

use seedbed_format::VirtualTime;
use seedbed_machine::port::Resumption;
use syscalls::Errno;

use super::table::{Thread, Wait};
use super::timer::SLACK;
use crate::Kernel;
use crate::calls::{self, Call, Outcome};

impl Thread {
    /// Whether it is in one of the calls that `signal(7)` lists. Linux restarts all others, and after a sleep a wait for a signal too.
    fn is_interrupted_by_pause(&self, is_by_signal: bool) -> bool {
        let has_socket_timeout =
            self.call_deadline.is_some() && self.blocked_in.is_some_and(calls::takes_one_descriptor);
        match self.wait {
            Some(Wait::Descriptors) => self.is_in_epoll() || has_socket_timeout,
            wait => is_by_signal && wait == Some(Wait::Signal),
        }
    }
}

impl Kernel {
    /// Notes that the node has been paused until `time`. Call it before the next turn [begins](Self::begin).
    pub fn resume(&mut self, resumption: Resumption, time: VirtualTime) {
        let is_by_signal = resumption != Resumption::AfterSleep;
        let threads = self.threads.all.iter_mut().map(|(_, thread)| thread);
        for thread in threads.filter(|thread| thread.is_interrupted_by_pause(is_by_signal)) {
            thread.resumption = Some(resumption);
            thread.wakes_at = Some(time);
        }
        if is_by_signal {
            self.raise(libc::SIGCONT, None);
        }
    }

    /// The outcome of a call that is being repeated, if a pause has cut it short.
    #[inline]
    pub(crate) fn interrupt_after_pause(&mut self, call: &Call<'_>) -> Option<Outcome> {
        let thread = self.threads.running();
        let resumption = thread.resumption?;
        // A runtime rounds its timeout up, so its own timer may be due before the call's.
        let is_overdue = thread.call_deadline.is_some_and(|deadline| deadline <= self.now + SLACK);
        let (moved, is_in_epoll) = (thread.call_progress.filter(|&count| count > 0), thread.is_in_epoll());
        let has_events =
            || self.descriptors.id(call.arguments[0]).is_ok_and(|id| self.readiness(id) & libc::EPOLLIN != 0);
        let reports_events =
            resumption == Resumption::EventsFirst && is_in_epoll && is_overdue && has_events();
        (!reports_events).then(|| moved.ok_or(Errno::EINTR.into()))
    }
}
