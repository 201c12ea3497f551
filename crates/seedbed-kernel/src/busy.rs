//! Letting time pass for a node that never waits.
//!
//! Computing takes no virtual time, so a loop that watches a clock or polls a socket would never end. Once a node has
//! made many calls without going idle, further calls therefore take time. The thread that makes them is suspended now
//! and then, so inputs still arrive and other threads still run. The pauses start short, for a spin of microseconds.
//!
//! The pauses follow from the whole node's work, but each thread's loop is judged by itself. It began when the thread
//! last waited for a time or an input. A thread that another wakes has looped no longer than that one has.

use std::collections::BTreeMap;
use std::time::Duration;

use seedbed_format::VirtualTime;
use seedbed_sim::{Loop, Offer};
use syscalls::Sysno;

use crate::calls::{Call, Outcome, Refusal, Stop, refuse};
use crate::descriptors::{Object, ObjectId};
use crate::threads::Wait;
use crate::{Host, Kernel, Role, ThreadId};

/// How many calls take no time.
const FREE_CALLS: u64 = 10_000;
const CALLS_PER_PAUSE: u64 = 100;
const PAUSE_MIN: Duration = Duration::from_micros(1);
const PAUSE_MAX: Duration = Duration::from_micros(200);
/// A loop during which its node makes this many calls is *spinning*, and the run cannot end before it does.
const CALLS_MAX: u64 = 5_000_000;
const PAUSE_WHILE_SPINNING: Duration = Duration::from_millis(1);
/// A loop of any calls is [`Loop::Long`] once it has lasted as long as a runtime that only yields takes to be spinning.
const LONG_LOOP: Duration = POLL_TIME.saturating_mul(POLLS_MAX);
/// A loop that has lasted this long is taken to be endless.
const LOOP_MAX: Duration = Duration::from_secs(10);
/// How much longer it may last in a boot that has left the run, to take the [`Offer`] of input.
const OFFER_TIME: Duration = Duration::from_secs(1);
/// If this many of the calls between two pauses are polls, the node is a runtime whose tasks do little but yield.
const POLLS_OF_A_RUNTIME: u64 = 15;
/// Such a node is given time more slowly, so that even a short scenario finds it spinning: within 175 ms.
const POLL_TIME: Duration = Duration::from_nanos(175);
const POLLS_MAX: u32 = 1_000_000;
/// A thread in `spin_loop` pauses for this part of the time for which its node has been busy.
const SPIN_PAUSE_DIVISOR: u32 = 8;

/// What a node has done in some time without going idle.
#[derive(Clone, Copy, Default)]
struct Work {
    calls: u64,
    /// How many of those polled an epoll instance without waiting.
    polls: u64,
    /// For how long any thread was in a pause.
    lasted: Duration,
}

impl Work {
    fn since(self, earlier: Self) -> Self {
        Self {
            calls: self.calls.saturating_sub(earlier.calls),
            polls: self.polls.saturating_sub(earlier.polls),
            lasted: self.lasted.saturating_sub(earlier.lasted),
        }
    }

    fn max(self, other: Self) -> Self {
        Self {
            calls: self.calls.max(other.calls),
            polls: self.polls.max(other.polls),
            lasted: self.lasted.max(other.lasted),
        }
    }

    fn is_spinning(self) -> bool {
        self.calls >= CALLS_MAX || self.polls >= u64::from(POLLS_MAX)
    }

    fn as_loop(self) -> Option<Loop> {
        if self.is_spinning() {
            Some(Loop::Spinning)
        } else {
            (self.lasted >= LONG_LOOP).then_some(Loop::Long)
        }
    }
}

#[derive(Default)]
pub(crate) struct Busy {
    /// Since the node was last idle.
    work: Work,
    polls_at_pause: u64,
    /// What `work` was when the running thread's loop began. Until a thread runs, when the turn began.
    start: Work,
    /// The same for every thread, once calls take time.
    starts: BTreeMap<ThreadId, Start>,
    /// The threads that are in a pause, and so are not idle.
    paused: Vec<ThreadId>,
    /// The length of all pauses since the boot, which is what the processor's clocks show.
    pub spent: Duration,
    /// When the last pause ends.
    until: VirtualTime,
    /// Whether the running thread has come out of a pause.
    is_looping: bool,
    /// The loops whose threads are stalled, or wait for a stall to end. The node's other threads may go idle meanwhile.
    stalled: Vec<StalledLoop>,
    has_left_run: bool,
    is_offer_made: bool,
    is_offer_taken: bool,
    /// How much longer than usual a loop may last.
    extra_time: Duration,
    /// The threads that have taken the offer.
    listeners: Vec<ThreadId>,
    /// The thread whose loop has been refused.
    refused: Option<ThreadId>,
}

#[derive(Default)]
struct Start {
    work: Work,
    /// If not, `work` is settled when the thread wakes.
    is_awake: bool,
}

/// A thread, and the counts with which its node and its own loop go on.
#[derive(Clone, Copy)]
struct StalledLoop {
    thread: ThreadId,
    of_node: Work,
    own: Work,
}

impl Busy {
    pub fn begin_turn(&mut self) {
        if self.paused.is_empty() {
            (self.work, self.polls_at_pause) = (Work::default(), 0);
            if !self.starts.is_empty() {
                self.starts.clear();
            }
        }
        self.start = self.work;
    }

    /// Counts a call if it takes no time, and says whether it does not.
    #[inline]
    pub fn count_free_call(&mut self) -> bool {
        let is_free = self.work.calls < FREE_CALLS;
        self.work.calls += u64::from(is_free);
        is_free
    }

    /// Notes a call that waits on an epoll instance for so long.
    #[inline]
    pub fn count_poll(&mut self, timeout: Option<Duration>) {
        self.work.polls += u64::from(timeout == Some(Duration::ZERO));
    }

    /// Whether calls have begun to take time.
    #[inline]
    pub fn takes_time(&self) -> bool {
        self.work.calls > FREE_CALLS
    }

    /// Notes, between two slices, what a thread waits for and whether it can run.
    #[cold]
    pub fn note_thread(&mut self, thread: ThreadId, wait: Option<Wait>, can_run: bool) {
        let start = self.starts.entry(thread).or_default();
        let is_held_up =
            matches!(wait, Some(Wait::Stall | Wait::EndOfAnyStall)) || self.paused.contains(&thread);
        if can_run && !start.is_awake && !is_held_up {
            let has_timed_out = wait.is_some();
            start.work = if has_timed_out { self.work } else { start.work.max(self.start) };
        }
        start.is_awake = can_run || is_held_up;
    }

    /// Forgets a thread that has ended, since another may get its number.
    pub fn forget(&mut self, thread: ThreadId) {
        self.starts.remove(&thread);
        self.listeners.retain(|&listener| listener != thread);
    }

    fn start_of(&self, thread: ThreadId) -> Work {
        self.starts.get(&thread).map(|start| start.work).unwrap_or_default()
    }

    /// Notes that a thread is given the processor.
    #[inline]
    pub fn begin_slice(&mut self, thread: ThreadId) {
        self.is_looping = !(self.paused.is_empty() && self.stalled.is_empty()) && self.resume_loop(thread);
        self.start = self.start_of(thread);
    }

    #[cold]
    fn resume_loop(&mut self, thread: ThreadId) -> bool {
        let stalled = self.stalled.extract_if(.., |it| it.thread == thread).next();
        if let Some(StalledLoop { of_node, own, .. }) = stalled {
            self.polls_at_pause += of_node.since(self.work).polls;
            self.work = self.work.max(of_node);
            self.starts.insert(thread, Start { work: self.work.since(own), is_awake: true });
        }
        self.paused.extract_if(.., |paused| *paused == thread).count() > 0 || stalled.is_some()
    }

    /// Notes that the running thread stops for a stall, which does not end any loop that it is in.
    pub fn stall(&mut self, thread: ThreadId) {
        let (of_node, own) = (self.work, self.work.since(self.start));
        self.stalled.extend(self.is_looping.then_some(StalledLoop { thread, of_node, own }));
    }

    /// Notes that a thread looks for a command or a datagram.
    #[inline]
    pub fn look_for_input(&mut self, thread: ThreadId) {
        if self.is_offer_made && !self.listeners.contains(&thread) {
            self.is_offer_taken = true;
            self.listeners.push(thread);
        }
    }

    /// The threads that end the turn in a loop that may be endless.
    fn loops(&self) -> impl Iterator<Item = (ThreadId, Loop)> {
        let paused = self.paused.iter().map(|&thread| (thread, self.work.since(self.start_of(thread))));
        let stalled = self.stalled.iter().map(|it| (it.thread, it.own));
        paused.chain(stalled).filter_map(|(thread, work)| Some((thread, work.as_loop()?)))
    }

    /// The one of those loops that has got furthest.
    #[inline]
    pub fn present_loop(&self) -> Option<Loop> {
        self.loops().map(|(_, busy_loop)| busy_loop).max()
    }
}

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
        // If it listens, nothing more needs to be known.
        if self.busy.present_loop() == Some(Loop::Long) {
            self.offer_input();
        }
    }

    /// What has become of the input that such a boot is offered before it is refused.
    pub fn offer(&self) -> Offer {
        let Busy { is_offer_made, is_offer_taken, listeners, refused, .. } = &self.busy;
        if !is_offer_made {
            Offer::NotMade
        } else if !is_offer_taken {
            Offer::Made
        } else if self.busy.loops().map(|it| it.0).chain(*refused).all(|thread| listeners.contains(&thread)) {
            Offer::Taken
        } else {
            Offer::TakenByAnother
        }
    }

    /// Whether the object is to seem ready, though it is not.
    #[inline]
    pub(crate) fn is_offered(&self, id: ObjectId) -> bool {
        self.busy.is_offer_made && self.brings_input(id)
    }

    /// An executable's commands reach it through its standard input.
    fn brings_input(&self, id: ObjectId) -> bool {
        match &self.descriptors[id].object {
            Object::Link => !self.files.runs_image,
            Object::Channel(_) => self.files.runs_image && self.descriptors.id(0) == Ok(id),
            object => object.hears_from_others(),
        }
    }

    fn offer_input(&mut self) {
        self.busy.is_offer_made = true;
        let offered = self.descriptors.objects().filter(|&(id, _)| self.brings_input(id));
        for id in Vec::from_iter(offered.map(|(id, _)| id)) {
            self.notify(id, libc::EPOLLIN | libc::EPOLLOUT);
        }
    }

    /// Notes whether a call takes the input that is offered, if any is.
    #[inline]
    pub(crate) fn note_answer_to_offer(&mut self, call: &Call<'_>) {
        if self.busy.is_offer_made
            && self.descriptors.id(call.arguments[0]).is_ok_and(|id| self.depends_on_others(call.number, id))
        {
            self.busy.look_for_input(self.running_thread());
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
        if host.is_outside() {
            return Ok(());
        }
        self.busy.work.calls += 1;
        if self.busy.work.calls <= FREE_CALLS { Ok(()) } else { self.take_time(can_wait, Duration::ZERO) }
    }

    #[cold]
    fn take_time(&mut self, can_wait: bool, pause_min: Duration) -> Outcome<()> {
        let (thread, role) = (self.running_thread(), self.setup.role);
        let own = self.busy.work.since(self.busy.start);
        if own.lasted >= LOOP_MAX && self.busy.has_left_run && !self.busy.is_offer_made {
            self.busy.extra_time = OFFER_TIME;
            self.offer_input();
        }
        let busy = &mut self.busy;
        busy.paused.retain(|&paused| paused != thread);
        // The scenario has no turns to go idle between, and its clocks show the time of the run.
        if role == Role::Scenario {
            busy.work.calls = 0;
            return Ok(());
        }
        if own.lasted >= LOOP_MAX + busy.extra_time {
            busy.refused = Some(thread);
            return Err(refuse(
                "kept its runtime busy without ever waiting",
                format!("{} system calls", own.calls),
            ));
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
        Err(self.threads.block(Wait::Sleep, Some(self.now + pause)))
    }
}
