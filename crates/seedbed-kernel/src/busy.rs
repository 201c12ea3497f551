//! Letting time pass for a node that never waits.
//!
//! Computing takes no virtual time, so a loop that watches a clock or polls a socket would never end. Once a node has
//! made many calls without going idle, further calls therefore take time. The thread that makes them is suspended now
//! and then, so inputs still arrive and other threads still run. The pauses start short, for a spin of microseconds.
//!
//! The pauses follow from the whole node's work, but each thread's loop is judged by itself. It began when the thread
//! last waited for a time or an input. A thread that another wakes has looped no longer than that one has. From then on
//! its inputs and its timeouts in `epoll_wait` count no more, since a runtime's timers and sockets go on beside a task that never ends.

use std::time::Duration;

use seedbed_sim::{Loop, Offer};
use syscalls::Sysno;

use crate::calls::{Call, Outcome, Refusal, Stop, refuse};
use crate::descriptors::Object;
use crate::state::busy::{FREE_CALLS, POLL_TIME};
use crate::state::object_id::ObjectId;
use crate::threads::Wait;
use crate::{Host, Kernel, Role};

const CALLS_PER_PAUSE: u64 = 100;
const PAUSE_MIN: Duration = Duration::from_micros(1);
const PAUSE_MAX: Duration = Duration::from_micros(200);
const PAUSE_WHILE_SPINNING: Duration = Duration::from_millis(1);
/// A loop that has lasted this long is taken to be endless.
const LOOP_MAX: Duration = Duration::from_secs(10);
/// How much longer it may last in a boot that has left the run, to take the [`Offer`] of input.
const OFFER_TIME: Duration = Duration::from_secs(1);
/// If this many of the calls between two pauses are polls, the node is a runtime whose tasks do little but yield.
const POLLS_OF_A_RUNTIME: u64 = 15;
/// A thread in `spin_loop` pauses for this part of the time for which its node has been busy.
const SPIN_PAUSE_DIVISOR: u32 = 8;

impl Object {
    /// Whether the scenario or another node can make it readable.
    pub(crate) fn hears_from_others(&self) -> bool {
        matches!(self, Self::Inet(_) | Self::Link)
    }
}

impl Kernel {
    /// The monotonic clock, as the processor's cycle counter shows it. A reading counts as a call that cannot wait.
    ///
    /// # Errors
    /// A refusal, if the node is in an endless loop.
    pub fn read_cycle_counter(&mut self, host: &dyn Host) -> Result<Duration, Box<Refusal>> {
        match self.count_call(host, false) {
            Err(Stop::Refused(refusal)) => Err(refusal),
            _ => Ok(self.monotonic()),
        }
    }

    /// Has a thread wait that spins until another has done something. Each round costs a trap, so the pauses grow with the wait.
    /// Returns false, and does nothing, if the node has never had another thread.
    ///
    /// # Errors
    /// A refusal, if the node is in an endless loop.
    pub fn wait_in_spin(&mut self) -> Result<bool, Box<Refusal>> {
        if self.threads_started() <= 1 {
            return Ok(false);
        }
        if self.threads().any(|thread| thread.wait == Some(Wait::Stall)) {
            return Ok(self.give_way());
        }
        self.busy.work.calls = (self.busy.work.calls.max(FREE_CALLS) + 1).next_multiple_of(CALLS_PER_PAUSE);
        let pause = (self.busy.work.lasted / SPIN_PAUSE_DIVISOR)
            .clamp(POLL_TIME * CALLS_PER_PAUSE as u32, PAUSE_WHILE_SPINNING);
        self.busy.work.polls += (pause.as_nanos() / POLL_TIME.as_nanos()) as u64;
        match self.take_time(true, pause) {
            Err(Stop::Refused(refusal)) => Err(refusal),
            _ => Ok(true),
        }
    }

    /// How many more calls would neither take time nor be refused. A host may let that many readings of a clock bypass the kernel.
    pub fn calls_without_pause(&self) -> u32 {
        let calls = self.busy.work.calls;
        ((calls.max(FREE_CALLS) + 1).next_multiple_of(CALLS_PER_PAUSE) - 1 - calls) as u32
    }

    /// Counts such readings.
    pub fn count_clock_reads(&mut self, count: u32) {
        self.busy.work.calls += u64::from(count.min(self.calls_without_pause()));
    }

    /// Says that the boot has ended for the run, and goes on only to show whether its loop would end.
    pub fn leave_run(&mut self) {
        self.busy.has_left_run = true;
    }

    /// Whether that has been said.
    pub fn has_left_run(&self) -> bool {
        self.busy.has_left_run
    }

    /// What has become of the input that such a boot is offered before it is refused.
    pub fn offer(&self) -> Offer {
        self.busy.offer
    }

    /// Present unless every thread waits for a time, an input or another thread.
    #[inline]
    pub fn present_loop(&self) -> Option<Loop> {
        self.busy.present_loop().or_else(|| self.threads.has_one_held_up().then_some(Loop::Busy))
    }

    /// Whether the object is to seem ready, though it is not.
    #[inline]
    pub(crate) fn is_offered(&self, id: ObjectId) -> bool {
        self.busy.offer != Offer::NotMade && self.brings_input(id)
    }

    /// An executable's commands reach it through its standard input.
    fn brings_input(&self, id: ObjectId) -> bool {
        match &self.descriptors[id].object {
            Object::Link => !self.files.runs_image,
            Object::Channel(_) => self.files.runs_image && self.descriptors.id(0) == Ok(id),
            object => object.hears_from_others(),
        }
    }

    /// Makes the [`Offer`].
    pub fn offer_input(&mut self) {
        self.busy.offer = Offer::Made;
        let offered = self.descriptors.objects().filter(|&(id, _)| self.brings_input(id));
        for id in Vec::from_iter(offered.map(|(id, _)| id)) {
            self.notify(id, libc::EPOLLIN | libc::EPOLLOUT);
        }
    }

    /// Notes whether a call takes the input that is offered, if any is.
    #[inline]
    pub(crate) fn note_answer_to_offer(&mut self, call: &Call<'_>) {
        if self.busy.offer != Offer::NotMade
            && self.descriptors.id(call.arguments[0]).is_ok_and(|id| self.depends_on_others(call.number, id))
        {
            self.busy.look_for_input();
        }
    }

    /// Whether the scenario or another node could change the answer to this call on this object.
    fn depends_on_others(&self, number: Sysno, id: ObjectId) -> bool {
        use Sysno::*;
        match number {
            read | readv | recvfrom | recvmsg | recvmmsg | accept | accept4 | ioctl => self.brings_input(id),
            write | writev | sendto | sendmsg | sendmmsg | connect | getpeername | getsockopt => {
                matches!(&self.descriptors[id].object, Object::Inet(it) if self.awaits_its_peer(it))
            }
            _ => false,
        }
    }

    /// Counts a call that is about to be handled, and may have the thread wait first.
    pub(crate) fn count_call(&mut self, host: &dyn Host, can_wait: bool) -> Outcome<()> {
        // The scenario has no turns to go idle between, and its clocks show the time of the run.
        if host.is_outside() || self.setup.role == Role::Scenario && !host.is_starting() {
            return Ok(());
        }
        self.busy.work.calls += 1;
        if self.busy.work.calls <= FREE_CALLS { Ok(()) } else { self.take_time(can_wait, Duration::ZERO) }
    }

    #[cold]
    fn take_time(&mut self, can_wait: bool, pause_min: Duration) -> Outcome<()> {
        let thread = self.running_thread();
        let own = self.busy.work.since(self.busy.start);
        if own.lasted >= LOOP_MAX
            && self.busy.has_left_run
            && self.busy.offer == Offer::NotMade
            && self.busy.extra_time.is_zero()
        {
            self.busy.extra_time = OFFER_TIME;
            self.offer_input();
        }
        let busy = &mut self.busy;
        busy.paused.retain(|&paused| paused != thread);
        if own.lasted >= LOOP_MAX + busy.extra_time {
            return Err(refuse(
                "kept its runtime busy without ever waiting",
                format!("{} system calls", own.calls),
            ));
        }
        let work = self.threads.own_work();
        work.calls = (busy.stretch, if work.calls.0 == busy.stretch { work.calls.1 + 1 } else { 1 });
        if work.calls.1 >= CALLS_PER_PAUSE || !pause_min.is_zero() {
            work.done_at = Some(self.now);
        }
        if !busy.work.calls.is_multiple_of(CALLS_PER_PAUSE) {
            return Ok(());
        }
        let pause = match busy.work.polls - std::mem::replace(&mut busy.polls_at_pause, busy.work.polls) {
            _ if busy.work.is_spinning() => PAUSE_WHILE_SPINNING,
            polls @ POLLS_OF_A_RUNTIME.. => POLL_TIME * polls.min(CALLS_PER_PAUSE) as u32,
            _ => PAUSE_MAX.min(PAUSE_MIN * ((busy.work.calls - FREE_CALLS) / CALLS_PER_PAUSE) as u32),
        };
        let pause = pause.max(pause_min);
        busy.spent += pause;
        let start = busy.until.max(self.now);
        busy.until = start.max(self.now + pause);
        busy.work.lasted += busy.until - start;
        if !can_wait {
            // It cannot be suspended, so its clocks run ahead, and then stand until the run has caught up.
            self.now = self.now + pause;
            return Ok(());
        }
        busy.paused.push(thread);
        self.threads.note_pause(self.now);
        Err(self.threads.block(Wait::Sleep, Some(self.now + pause)))
    }
}
