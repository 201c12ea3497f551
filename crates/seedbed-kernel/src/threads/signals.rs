//! Signals: their handlers, each thread's mask, and the interruption of a call that waits.
//!
//! A signal stays pending until the thread that it is meant for next makes a call. The host then
//! [takes](Kernel::take_signal) it and runs its handler on that thread.

use std::collections::BTreeMap;
use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use syscalls::{Errno, Sysno};

use super::table::{ThreadId, Wait};
use crate::abi::Timespec;
use crate::calls::{Answer, Call, Outcome, Refusal, refuse};
use crate::kernel::{Handler, Kernel};
use crate::memory::Memory;
use crate::process::identity::USER_ID;

pub(crate) const CALLS: &[(Sysno, Handler)] = &[
    (Sysno::rt_sigaction, sigaction),
    (Sysno::rt_sigprocmask, sigprocmask),
    (Sysno::rt_sigtimedwait, sigtimedwait),
    (Sysno::pause, |kernel, _| Err(kernel.threads.block(Wait::Sleep, None))),
    (Sysno::kill, kill),
    (Sysno::tgkill, tgkill),
];

const SIGNALS: std::ops::RangeInclusive<i32> = 1..=64;
const FIRST_REAL_TIME: i32 = 32;
/// The scenario's signals come from the node's parent.
const PARENT: u64 = 1;
/// These cannot be handled or blocked.
const UNCATCHABLE: u64 = bit(libc::SIGKILL) | bit(libc::SIGSTOP);
/// These do nothing unless they have a handler. Any other signal then ends the process.
const IGNORED_BY_DEFAULT: u64 =
    bit(libc::SIGCHLD) | bit(libc::SIGCONT) | bit(libc::SIGURG) | bit(libc::SIGWINCH);

/// The signal's place in a mask.
const fn bit(signal: i32) -> u64 {
    1 << (signal - 1)
}

/// The kernel's `struct sigaction`.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Action {
    handler: u64,
    flags: u64,
    restorer: u64,
    mask: u64,
}

impl Action {
    fn has(self, flag: i32) -> bool {
        self.flags as i32 & flag != 0
    }
}

/// A signal, and the thread that it was sent to, unless it was sent to the whole process.
type Addressed = (i32, Option<ThreadId>);

/// How a signal was sent, and by which process.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Sender {
    code: i32,
    process: u64,
}

impl Sender {
    /// `siginfo_t`.
    fn info(self, signal: i32) -> [i32; 32] {
        let mut info = [0; _];
        info[..6].copy_from_slice(&[signal, 0, self.code, 0, self.process as i32, USER_ID as i32]);
        info
    }
}

pub(crate) struct Signals {
    actions: BTreeMap<i32, Action>,
    /// Each with how often it is pending. Only a real-time signal can be so more than once.
    pending: BTreeMap<Addressed, (Sender, u64)>,
    /// Those that the scenario has sent.
    pub(crate) from_scenario: Vec<u8>,
}

/// Rust's runtime ignores `SIGPIPE` before it calls `main`.
impl Default for Signals {
    fn default() -> Self {
        let ignore = Action { handler: libc::SIG_IGN as u64, ..Action::default() };
        Self {
            actions: [(libc::SIGPIPE, ignore)].into(),
            pending: BTreeMap::new(),
            from_scenario: Vec::new(),
        }
    }
}

impl Signals {
    fn action(&self, signal: i32) -> Action {
        self.actions.get(&signal).copied().unwrap_or_default()
    }

    fn is_ignored(&self, signal: i32) -> bool {
        match self.action(signal).handler as usize {
            libc::SIG_DFL => IGNORED_BY_DEFAULT & bit(signal) != 0,
            handler => handler == libc::SIG_IGN,
        }
    }

    /// The lowest pending signal that passes a test. Those that were sent to a thread come first.
    fn first(&self, test: impl Fn(&Addressed) -> bool) -> Option<Addressed> {
        self.pending.keys().copied().filter(test).min_by_key(|(_, sent_to)| sent_to.is_none())
    }

    fn take(&mut self, signal: Addressed) -> Sender {
        let (sender, count) = self.pending.remove(&signal).expect("it is pending");
        self.pending.extend((count > 1).then(|| (signal, (sender, count - 1))));
        sender
    }
}

/// A signal that the running thread must deal with now.
#[derive(Debug, PartialEq)]
pub struct Delivery {
    /// Its number.
    pub signal: i32,
    /// The address of its handler. Without one, the process must end.
    pub handler: Option<u64>,
    /// The flags with which that handler was installed.
    pub flags: i32,
    /// The address to which it returns.
    pub restorer: u64,
    /// The signals that the thread had blocked before.
    pub mask_before: u64,
    sender: Sender,
}

impl Delivery {
    /// The `siginfo_t` for its handler.
    pub fn info(&self) -> [i32; 32] {
        self.sender.info(self.signal)
    }
}

impl Kernel {
    /// Raises a signal that a thread's own call has caused, or that the scenario sends to the process.
    pub(crate) fn raise(&mut self, signal: i32, thread: Option<ThreadId>) {
        let process = thread.map_or(PARENT, |_| self.process_id());
        self.make_pending(signal, thread, Sender { code: libc::SI_USER, process });
    }

    /// An ignored signal is kept while it is blocked, since it may be waited for, or get a handler.
    fn is_discarded(&self, (signal, sent_to): Addressed) -> bool {
        self.signals.is_ignored(signal) && self.receiver(signal, sent_to).is_some()
    }

    fn make_pending(&mut self, signal: i32, thread: Option<ThreadId>, sender: Sender) {
        if self.is_discarded((signal, thread)) {
            return;
        }
        let (_, count) = self.signals.pending.entry((signal, thread)).or_insert((sender, 0));
        *count = if signal < FIRST_REAL_TIME { 1 } else { *count + 1 };
        self.threads.wake_all(Wait::Signal);
        if let Some(receiver) = self.receiver(signal, thread) {
            self.threads.all[receiver.index()]
                .wait
                .take_if(|wait| wait.is_interruptible() || matches!(wait, Wait::End(_)));
        }
    }

    /// Whether the scenario has ever sent this boot the signal.
    pub fn has_been_sent(&self, signal: u8) -> bool {
        self.signals.from_scenario.contains(&signal)
    }

    /// Whether this signal would end the process, with no handler run, if it came now.
    pub fn would_die_of(&self, signal: i32) -> bool {
        self.signals.action(signal).handler as usize == libc::SIG_DFL
            && !self.signals.is_ignored(signal)
            && self.receiver(signal, None).is_some()
    }

    /// The thread that gets a signal. As on Linux, the main thread comes first if it has not blocked the signal.
    fn receiver(&self, signal: i32, sent_to: Option<ThreadId>) -> Option<ThreadId> {
        let open = self.threads.all.iter().filter(|(_, thread)| thread.signal_mask & bit(signal) == 0);
        open.map(|(index, _)| ThreadId(index as u32)).find(|&id| sent_to.is_none_or(|wanted| wanted == id))
    }

    /// The next pending signal for the running thread. The Rust code around an executable gets none, since it cannot run their handlers.
    fn next_signal(&mut self) -> Option<Addressed> {
        if self.files.runs_image && !self.descriptors.serves_program {
            return None;
        }
        while let Some(unblocked) = self.signals.first(|&signal| self.is_discarded(signal)) {
            self.signals.pending.remove(&unblocked);
        }
        self.signals.first(|&(signal, sent_to)| self.receiver(signal, sent_to) == Some(self.threads.running))
    }

    /// Takes a signal for the running thread, and blocks others for as long as its handler runs.
    #[inline]
    pub fn take_signal(&mut self) -> Option<Delivery> {
        if self.signals.pending.is_empty() {
            return None;
        }
        let (signal, sent_to) = self.next_signal()?;
        let sender = self.signals.take((signal, sent_to));
        Some(self.begin_signal(signal, sender))
    }

    #[inline]
    pub(crate) fn has_pending_signals(&self) -> bool {
        !self.signals.pending.is_empty()
    }

    /// Takes the signal for a fault of the running thread. As on Linux, it finds no handler if it is blocked or ignored.
    pub fn take_fault(&mut self, signal: i32) -> Delivery {
        self.threads.has_faulted = true;
        if self.threads.running().signal_mask & bit(signal) != 0 || self.signals.is_ignored(signal) {
            self.signals.actions.remove(&signal);
        }
        self.begin_signal(signal, Sender { code: libc::SI_KERNEL, process: 0 })
    }

    fn begin_signal(&mut self, signal: i32, sender: Sender) -> Delivery {
        let (action, thread) = (self.signals.action(signal), self.threads.running());
        let mask_before = thread.mask_before_call.take().unwrap_or(thread.signal_mask);
        thread.signal_mask |= action.mask | if action.has(libc::SA_NODEFER) { 0 } else { bit(signal) };
        if action.has(libc::SA_RESETHAND) {
            self.signals.actions.remove(&signal);
        }
        Delivery {
            signal,
            handler: Some(action.handler).filter(|&at| at != libc::SIG_DFL as u64),
            flags: action.flags as i32,
            restorer: action.restorer,
            sender,
            mask_before,
        }
    }

    /// Puts back the mask that the running thread had before the handler ran.
    pub fn end_signal(&mut self, delivery: Delivery) {
        self.block_signals(delivery.mask_before);
    }

    /// Replaces the mask of the running thread.
    pub fn block_signals(&mut self, mask: u64) {
        self.threads.running().signal_mask = mask & !UNCATCHABLE;
    }

    /// Gives every signal its default action, as a program finds them that Rust's runtime does not start.
    pub fn reset_signals(&mut self) {
        self.signals.actions.clear();
    }

    /// Gives the running thread the mask at this address, if there is one, until its call ends.
    pub(crate) fn mask_during_call(&mut self, memory: &dyn Memory, at: u64) -> Result<(), Errno> {
        if let Some(mask) = memory.get_if_given::<u64>(at)? {
            let thread = self.threads.running();
            thread
                .mask_before_call
                .get_or_insert(std::mem::replace(&mut thread.signal_mask, mask & !UNCATCHABLE));
        }
        Ok(())
    }

    /// The timeout for a `poll` or `select`. A signal that its mask lets through interrupts it even if it would not wait.
    pub(crate) fn interruptible(&mut self, timeout: Option<Duration>) -> Option<Duration> {
        let has_signal = self.threads.running().mask_before_call.is_some() && self.next_signal().is_some();
        timeout.map(|timeout| timeout.max(Duration::from_nanos(has_signal.into())))
    }

    /// The answer to a call that has just blocked. If a signal is pending for its thread, it does not wait after all.
    pub(crate) fn block_unless_interrupted(&mut self, call: &mut Call<'_>) -> Answer {
        use Sysno::*;
        self.threads.running().blocked_in = Some(call.number);
        let can_interrupt = match self.threads.running().wait {
            // Any other call sleeps only to let time pass for a busy node, and must not fail.
            Some(Wait::Sleep) => matches!(call.number, nanosleep | clock_nanosleep | pause),
            wait => wait.is_some_and(Wait::is_interruptible),
        };
        // No handler can run outside the node, so the signal waits for a later call.
        let can_interrupt = can_interrupt && !call.host.is_outside();
        let Some((signal, _)) = self.next_signal().filter(|_| can_interrupt) else { return Answer::Blocked };
        let thread = self.threads.running();
        let (deadline, remainder_at) = (thread.call_deadline, remainder_address(call));
        // The handler runs with the call's mask.
        let masks = (thread.signal_mask, thread.mask_before_call);
        let moved = thread.call_progress.filter(|&count| count > 0 && thread.wait == Some(Wait::Descriptors));
        thread.wait = None;
        self.end_call();
        (self.threads.running().signal_mask, self.threads.running().mask_before_call) = masks;
        if let Some(count) = moved {
            return Answer::Done(count.cast_signed());
        }
        let is_plain_wait = matches!(
            call.number,
            epoll_wait
                | epoll_pwait
                | epoll_pwait2
                | poll
                | ppoll
                | select
                | pselect6
                | pause
                | rt_sigtimedwait
        );
        let has_time_limit = deadline.is_some() || call.number == clock_nanosleep;
        if self.signals.action(signal).has(libc::SA_RESTART) && !is_plain_wait && !has_time_limit {
            return Answer::Interrupted;
        }
        let left = Timespec::from(deadline.map_or_else(Default::default, |deadline| deadline - self.now));
        let errno = call.memory.put_if_asked(remainder_at, &left).err().unwrap_or(Errno::EINTR);
        Answer::Done(-i64::from(errno.into_raw()))
    }
}

impl Wait {
    fn is_interruptible(self) -> bool {
        matches!(self, Self::Descriptors | Self::Sleep | Self::Futex { .. } | Self::Signal)
    }
}

/// Where an interrupted sleep stores the time that it had left, or null.
fn remainder_address(call: &Call<'_>) -> u64 {
    match (call.number, call.arguments) {
        (Sysno::nanosleep, [_, at, ..]) => at,
        (Sysno::clock_nanosleep, [_, flags, _, at, ..]) if flags as i32 & libc::TIMER_ABSTIME == 0 => at,
        _ => 0,
    }
}

fn valid_signal(argument: u64) -> Result<i32, Errno> {
    Some(argument as i32).filter(|signal| SIGNALS.contains(signal)).ok_or(Errno::EINVAL)
}

fn sigaction(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [signal, new_at, old_at, ..] = call.arguments;
    let (signal, new) = (valid_signal(signal)?, call.memory.get_if_given::<Action>(new_at)?);
    if new.is_some() && UNCATCHABLE & bit(signal) != 0 {
        return Err(Errno::EINVAL.into());
    }
    let signals = &mut kernel.signals;
    call.memory.put_if_asked(old_at, &signals.action(signal))?;
    signals.actions.extend(new.map(|new| (signal, new)));
    if signals.is_ignored(signal) {
        signals.pending.retain(|&(pending, _), _| pending != signal);
    }
    Ok(0)
}

fn sigprocmask(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [how, set_at, old_at, ..] = call.arguments;
    let mask = &mut kernel.threads.running().signal_mask;
    let old = *mask;
    if let Some(set) = call.memory.get_if_given::<u64>(set_at)? {
        *mask = !UNCATCHABLE
            & match how as i32 {
                libc::SIG_BLOCK => old | set,
                libc::SIG_UNBLOCK => old & !set,
                libc::SIG_SETMASK => set,
                _ => return Err(Errno::EINVAL.into()),
            };
    }
    call.memory.put_if_asked(old_at, &old)?;
    Ok(0)
}

/// Waits for one of a set of signals, as `sigwait` does, and takes it without running a handler.
fn sigtimedwait(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [set_at, info_at, timeout_at, ..] = call.arguments;
    let set = call.memory.get::<u64>(set_at)?;
    let own = kernel.running_thread();
    let is_awaited =
        |&(signal, sent_to): &Addressed| set & bit(signal) != 0 && sent_to.is_none_or(|thread| thread == own);
    if let Some((signal, sent_to)) = kernel.signals.first(is_awaited) {
        call.memory.put_if_asked(info_at, &kernel.signals.take((signal, sent_to)).info(signal))?;
        return Ok(signal as u64);
    }
    let timeout = call.memory.get_if_given::<Timespec>(timeout_at)?.map(Timespec::duration).transpose()?;
    match kernel.threads.deadline(kernel.now, timeout) {
        Some(deadline) if deadline <= kernel.now => Err(Errno::EAGAIN.into()),
        deadline => Err(kernel.threads.block(Wait::Signal, deadline)),
    }
}

/// The node is the only process on its machine.
fn kill(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [process, signal, ..] = call.arguments;
    if ![0, kernel.process_id()].contains(&u64::from((process as i32).unsigned_abs())) {
        return Err(Errno::ESRCH.into());
    }
    send(kernel, signal, None)
}

fn tgkill(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [_, thread_id, signal, ..] = call.arguments;
    let serial = u64::from(thread_id as u32).wrapping_sub(kernel.process_id());
    let (index, _) =
        kernel.threads.all.iter().find(|(_, thread)| thread.serial == serial).ok_or(Errno::ESRCH)?;
    send(kernel, signal, Some(ThreadId(index as u32)))
}

fn send(kernel: &mut Kernel, signal: u64, thread: Option<ThreadId>) -> Outcome {
    match signal as i32 {
        // This only asks whether the receiver exists.
        0 => {}
        libc::SIGABRT => return Err(refuse(Refusal::ABORT, "")),
        libc::SIGSTOP | libc::SIGTSTP => return Err(refuse("stopped itself with a signal", "")),
        _ => {
            let code = thread.map_or(libc::SI_USER, |_| libc::SI_TKILL);
            kernel.make_pending(valid_signal(signal)?, thread, Sender { code, process: kernel.process_id() });
        }
    }
    Ok(0)
}
