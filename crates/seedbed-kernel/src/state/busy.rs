//! How long a node has run without waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use seedbed_format::VirtualTime;
use seedbed_sim::{Loop, Offer};

use crate::threads::table::{ThreadId, Wait};

/// How many calls take no time.
pub(crate) const FREE_CALLS: u64 = 10_000;

/// A loop during which its node makes this many calls is *spinning*, and the run cannot end before it does.
const CALLS_MAX: u64 = 5_000_000;

/// A runtime whose tasks only yield is given time more slowly, so that even a short scenario finds it spinning: within 175 ms.
pub(crate) const POLL_TIME: Duration = Duration::from_nanos(175);

const POLLS_MAX: u32 = 1_000_000;

/// What a node has done in some time without going idle.
#[derive(Clone, Copy, Default)]
pub(crate) struct Work {
    pub(crate) calls: u64,
    /// How many of those polled an epoll instance without waiting.
    pub(crate) polls: u64,
    /// For how long any thread was in a pause.
    pub(crate) lasted: Duration,
}

impl Work {
    pub(crate) fn since(self, earlier: Self) -> Self {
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

    pub(crate) fn is_spinning(self) -> bool {
        self.calls >= CALLS_MAX || self.polls >= u64::from(POLLS_MAX)
    }
}

#[derive(Default)]
pub(crate) struct Busy {
    /// Since the node was last idle.
    pub(crate) work: Work,
    pub(crate) polls_at_pause: u64,
    /// What `work` was when the running thread's loop began. Until a thread runs, when the turn began.
    pub(crate) start: Work,
    /// The same for every thread, once calls take time.
    starts: BTreeMap<ThreadId, Start>,
    /// How often the node has been idle.
    pub(crate) stretch: u64,
    /// Whether any thread has run in this turn.
    pub(crate) has_run: bool,
    /// The threads that are in a pause, and so are not idle.
    pub(crate) paused: Vec<ThreadId>,
    /// The length of all pauses since the boot, which is what the processor's clocks show.
    pub spent: Duration,
    /// When the last pause ends.
    pub(crate) until: VirtualTime,
    /// Whether the running thread has come out of a pause.
    is_looping: bool,
    /// The loops whose threads are stalled, or wait for a stall to end. The node's other threads may go idle meanwhile.
    stalled: Vec<StalledLoop>,
    pub(crate) has_left_run: bool,
    pub(crate) offer: Offer,
    /// How much longer than usual a loop may last.
    pub(crate) extra_time: Duration,
}

#[derive(Default)]
struct Start {
    work: Work,
    /// If not, `work` is settled when the thread wakes.
    is_awake: bool,
    /// Whether its latest wait was one that no other thread can end.
    has_slept: bool,
    /// Whether another thread has ever ended a wait of its. That is not known until it has waited.
    serves_others: Option<bool>,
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
            self.stretch += 1;
            if !self.starts.is_empty() {
                self.starts.clear();
            }
        }
        (self.start, self.has_run) = (self.work, false);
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

    /// Notes, between two slices, what a thread waits for, whether it can run, and whether its wait has timed out.
    #[cold]
    pub fn note_thread(&mut self, thread: ThreadId, wait: Option<Wait>, can_run: bool, has_timed_out: bool) {
        let start = self.starts.entry(thread).or_default();
        let is_held_up =
            matches!(wait, Some(Wait::Stall | Wait::EndOfAnyStall)) || self.paused.contains(&thread);
        if can_run && !start.is_awake && !is_held_up {
            if wait.is_none() && self.has_run {
                start.work = start.work.max(self.start);
                start.serves_others = start.serves_others.and(Some(true));
            } else if start.has_slept || has_timed_out || start.serves_others != Some(true) {
                start.work = self.work;
            }
        } else if !can_run && !is_held_up {
            start.has_slept = matches!(wait, Some(Wait::Sleep | Wait::Sync));
            start.serves_others.get_or_insert(false);
        }
        start.is_awake = can_run || is_held_up;
    }

    /// Forgets a thread that has ended, since another may get its number.
    pub fn forget(&mut self, thread: ThreadId) {
        self.starts.remove(&thread);
    }

    /// Forgets the pause or the stall of a thread that will run no more.
    pub fn end_loop_of(&mut self, thread: ThreadId) {
        self.paused.retain(|&paused| paused != thread);
        self.stalled.retain(|it| it.thread != thread);
    }

    fn start_of(&self, thread: ThreadId) -> Work {
        self.starts.get(&thread).map(|start| start.work).unwrap_or_default()
    }

    /// Notes that a thread is given the processor.
    #[inline]
    pub fn begin_slice(&mut self, thread: ThreadId) {
        self.is_looping = !(self.paused.is_empty() && self.stalled.is_empty()) && self.resume_loop(thread);
        (self.start, self.has_run) = (self.start_of(thread), true);
    }

    #[cold]
    fn resume_loop(&mut self, thread: ThreadId) -> bool {
        let stalled = self.stalled.extract_if(.., |it| it.thread == thread).next();
        if let Some(StalledLoop { of_node, own, .. }) = stalled {
            self.polls_at_pause += of_node.since(self.work).polls;
            self.work = self.work.max(of_node);
            let start = self.starts.entry(thread).or_default();
            (start.work, start.is_awake) = (self.work.since(own), true);
        }
        self.paused.extract_if(.., |paused| *paused == thread).count() > 0 || stalled.is_some()
    }

    /// Notes that the running thread stops for a stall, which does not end any loop that it is in.
    pub fn stall(&mut self, thread: ThreadId) {
        let (of_node, own) = (self.work, self.work.since(self.start));
        let is_looping = self.is_looping || own.calls > FREE_CALLS;
        self.stalled.extend(is_looping.then_some(StalledLoop { thread, of_node, own }));
    }

    /// Notes that a thread looks for a command or a datagram.
    #[inline]
    pub fn look_for_input(&mut self) {
        if self.offer == Offer::Made {
            self.offer = Offer::Taken;
        }
    }

    /// How far the longest loop has got in which a thread ends the turn.
    #[inline]
    pub fn present_loop(&self) -> Option<Loop> {
        let paused = self.paused.iter().map(|&thread| self.work.since(self.start_of(thread)));
        let loops = paused.chain(self.stalled.iter().map(|it| it.own));
        loops.map(|work| if work.is_spinning() { Loop::Spinning } else { Loop::Busy }).max()
    }
}
