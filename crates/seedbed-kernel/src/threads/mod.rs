//! A node's threads: what each waits for, and which runs next.
//!
//! One thread runs at a time, until it blocks, yields, stalls or ends. The next is drawn from those that can run, with
//! the turn's entropy, so the order depends only on the event being handled. A turn ends when none can run.

mod calls;
mod futexes;
mod pauses;
pub(crate) mod signals;
mod stalls;
mod states;
#[cfg(test)]
mod tests;
mod timer;

use std::time::Duration;

use seedbed_format::VirtualTime;
use seedbed_sim::Resumption;
use seedbed_sim::prefetch::prefetch;
use slab::Slab;
use syscalls::{Errno, Sysno};

pub(crate) use calls::CALLS;
pub use states::ThreadState;

use crate::calls::Stop;
use crate::descriptors::ObjectId;
use crate::{Host, Kernel};

/// The most threads that a node may have at once. Each costs the host two of Linux's 65,530 mappings.
const THREADS_MAX: usize = 4096;

/// Linux's timer slack. Without it a thread that polls with the shortest of sleeps would seem to run away.
const WAIT_MIN: Duration = Duration::from_micros(50);

/// A thread of one boot. Its number may be reused once it has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ThreadId(pub u32);

impl ThreadId {
    /// The thread with which a boot starts.
    pub const MAIN: Self = Self(0);

    /// The number, for indexing.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// What a thread waits for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Wait {
    /// For some descriptor to become ready.
    Descriptors,
    /// For a sync of the disk to finish.
    Sync,
    /// For its deadline alone.
    Sleep,
    /// For a wake of the futex at this address that shares one of these bits.
    Futex {
        /// The address.
        address: u64,
        /// The bits.
        bits: u32,
    },
    /// For a signal that it has blocked.
    Signal,
    /// For another thread to end.
    End(ThreadId),
    /// For the input that ends its stall.
    Stall,
    /// For the end of any other thread's stall.
    EndOfAnyStall,
}

#[derive(Default)]
struct Thread {
    /// How many threads were started before it.
    serial: u64,
    name: String,
    /// The signals that it has blocked.
    signal_mask: u64,
    /// Its usual mask, while a call such as `ppoll` has replaced that.
    mask_before_call: Option<u64>,
    /// `None` if it can run.
    wait: Option<Wait>,
    /// When it can run again, whatever it waits for.
    wakes_at: Option<VirtualTime>,
    /// How often it has yielded since it last waited for anything.
    yields: u32,
    /// The deadline of the call that it is making.
    call_deadline: Option<VirtualTime>,
    call_progress: Option<u64>,
    /// The descriptor on which that call has blocked, and its object if another thread has closed it since.
    call_descriptor: Option<(u64, Option<ObjectId>)>,
    /// The latest call in which it blocked.
    blocked_in: Option<Sysno>,
    /// When the epoll instance on which it last waited was created.
    epoll_created: VirtualTime,
    /// Present if a pause has interrupted that call, with the time at which the pause ended.
    resumption: Option<(Resumption, VirtualTime)>,
}

impl Thread {
    fn can_run(&self, now: VirtualTime) -> bool {
        self.wait.is_none() || self.wakes_at.is_some_and(|time| time <= now)
    }

    fn is_in_epoll(&self) -> bool {
        matches!(self.blocked_in, Some(Sysno::epoll_wait | Sysno::epoll_pwait | Sysno::epoll_pwait2))
    }
}

pub(crate) struct Threads {
    all: Slab<Thread>,
    running: ThreadId,
    /// How many threads have been started, the main one included.
    started: u64,
    /// Whether the running thread has offered the processor to the others.
    is_yielding: bool,
    /// How many processors the node is told that it has.
    processors: u32,
    timer: timer::Timer,
}

impl Default for Threads {
    fn default() -> Self {
        let main = Thread { name: "main".into(), ..Thread::default() };
        Self {
            all: Slab::from_iter([(ThreadId::MAIN.index(), main)]),
            running: ThreadId::MAIN,
            started: 1,
            is_yielding: false,
            processors: 1,
            timer: timer::Timer::default(),
        }
    }
}

impl Threads {
    pub fn prefetch(&self) {
        self.all.get(ThreadId::MAIN.index()).inspect(|main| prefetch(*main));
    }

    fn running(&mut self) -> &mut Thread {
        &mut self.all[self.running.index()]
    }

    /// The deadline of the call being made. It stays the same when a blocked call is repeated.
    pub fn deadline(&mut self, now: VirtualTime, timeout: Option<Duration>) -> Option<VirtualTime> {
        let lengthen = |timeout: Duration| if timeout.is_zero() { timeout } else { timeout.max(WAIT_MIN) };
        timeout.map(|timeout| *self.running().call_deadline.get_or_insert(now + lengthen(timeout)))
    }

    /// A word that a blocked call keeps until it is done.
    pub fn progress(&mut self) -> &mut Option<u64> {
        &mut self.running().call_progress
    }

    /// The object that the running thread's call keeps open, with the descriptor that it had.
    pub fn kept_object(&mut self) -> Option<(u64, ObjectId)> {
        self.running().call_descriptor.and_then(|(descriptor, id)| Some((descriptor, id?)))
    }

    /// Notes that the running thread's call waits on this descriptor.
    pub fn wait_on(&mut self, descriptor: u64) {
        self.running().call_descriptor.get_or_insert((descriptor, None));
    }

    /// Has the calls that wait on a descriptor keep its object, and returns how many those are.
    pub fn keep_for_waiters(&mut self, descriptor: u64, id: ObjectId) -> usize {
        let calls = self.all.iter_mut().filter_map(|(_, thread)| thread.call_descriptor.as_mut());
        calls.filter(|call| **call == (descriptor, None)).map(|call| call.1 = Some(id)).count()
    }

    /// Suspends the running thread. The handler must return the result.
    pub fn block(&mut self, wait: Wait, deadline: Option<VirtualTime>) -> Stop {
        let thread = self.running();
        thread.wait = Some(wait);
        thread.wakes_at = deadline.filter(|&deadline| deadline != VirtualTime::NEVER);
        thread.yields = 0;
        Stop::Blocked
    }

    /// Has every thread that waits for this repeat its call.
    pub fn wake_all(&mut self, wait: Wait) {
        for (_, thread) in &mut self.all {
            thread.wait.take_if(|awaited| *awaited == wait);
        }
    }

    /// Draws one of the threads that meet a condition. Where there is no choice, it uses no entropy.
    fn draw(&self, host: &mut dyn Host, condition: impl Fn(ThreadId, &Thread) -> bool) -> Option<ThreadId> {
        let all = self.all.iter().map(|(index, thread)| (ThreadId(index as u32), thread));
        let mut candidates = all.filter(|&(id, thread)| condition(id, thread)).map(|(id, _)| id);
        let first = candidates.next()?;
        match candidates.clone().count() as u64 {
            0 => Some(first),
            others => std::iter::once(first).chain(candidates).nth((host.random() % (others + 1)) as usize),
        }
    }
}

impl Kernel {
    /// Chooses the thread whose calls come next. `None` means that the turn is over.
    pub fn next_thread(&mut self, host: &mut dyn Host) -> Option<ThreadId> {
        // A process that resumes finds in its sockets everything that arrived meanwhile, so no thread runs until it is there.
        if host.port().is_some_and(|port| port.conditions().has_backlog) {
            return None;
        }
        let Self { threads, now, busy, .. } = self;
        if busy.takes_time() {
            for (index, thread) in &threads.all {
                busy.note_thread(ThreadId(index as u32), thread.wait, thread.can_run(*now));
            }
        }
        let yielding = std::mem::take(&mut threads.is_yielding).then_some(threads.running);
        let other = threads.draw(host, |id, thread| thread.can_run(*now) && Some(id) != yielding);
        threads.running = other.or(yielding)?;
        threads.running().wait = None;
        busy.begin_slice(threads.running);
        Some(threads.running)
    }

    /// Forgets what the running thread's call has kept between its repeats.
    pub(crate) fn end_call(&mut self) {
        let thread = self.threads.running();
        (thread.call_deadline, thread.call_progress, thread.resumption) = (None, None, None);
        thread.signal_mask = thread.mask_before_call.take().unwrap_or(thread.signal_mask);
        if let Some((_, Some(id))) = thread.call_descriptor.take() {
            self.release(id);
        }
    }

    /// The id that `gettid` gives a thread. As on Linux, the main thread's is that of the process.
    pub fn thread_number(&self, thread: ThreadId) -> u64 {
        self.process_id() + self.threads.all[thread.index()].serial
    }

    /// The thread that was chosen last.
    pub fn running_thread(&self) -> ThreadId {
        self.threads.running
    }

    /// Adds a thread that can run. As on Linux, it has its parent's name until it is given one.
    ///
    /// # Errors
    /// `EAGAIN`, if the node has too many.
    pub fn start_thread(&mut self) -> Result<ThreadId, Errno> {
        let threads = &mut self.threads;
        if threads.all.len() == THREADS_MAX {
            return Err(Errno::EAGAIN);
        }
        let (name, signal_mask) = (threads.running().name.clone(), threads.running().signal_mask);
        let thread = Thread { serial: threads.started, name, signal_mask, ..Thread::default() };
        threads.started += 1;
        Ok(ThreadId(threads.all.insert(thread) as u32))
    }

    /// Removes the running thread, and wakes those that wait for its end.
    pub fn end_thread(&mut self) {
        let threads = &mut self.threads;
        threads.all.remove(threads.running.index());
        self.busy.forget(threads.running);
        threads.wake_all(Wait::End(threads.running));
    }

    /// Suspends the running thread until another has ended.
    pub fn wait_for_end(&mut self, thread: ThreadId) {
        self.threads.block(Wait::End(thread), None);
    }

    /// The name of a thread that has not ended.
    pub fn thread_name(&mut self, thread: ThreadId) -> &mut String {
        &mut self.threads.all[thread.index()].name
    }

    /// How many processors the node is told that it has.
    pub fn processors(&self) -> u32 {
        self.threads.processors
    }

    /// Changes that number, which starts as one.
    pub fn set_processors(&mut self, count: u32) {
        self.threads.processors = count.clamp(1, calls::PROCESSORS_MAX);
    }
}
