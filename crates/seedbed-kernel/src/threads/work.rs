//! Which threads have work in hand, and what is needed to see whether that work would end.
//!
//! A thread that was busy and now waits for another may have finished, or may be a loop that is held up at a lock. What it waits
//! on does not tell, since anything can serve as a lock. So only a sleep or a sync of its own takes the work off its hands.

use std::time::Duration;

use seedbed_format::VirtualTime;
use seedbed_sim::{Input, PATIENCE};

use super::table::{Span, Thread, ThreadId, Threads, Wait};
use crate::Kernel;

/// A runtime's threads yield to each other for less than this in the normal course of things, also while one of them exits.
const BUSY_MIN: Duration = Duration::from_micros(400);
/// Shorter work that has come to wait by an exit is taken for a loop only if it waits at a lock that is known as one.
const LONG: Duration = Duration::from_millis(100);

/// Stopping a boot after one of its turns, to see whether it would have gone idle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trial {
    /// The [count of turns](Kernel::turns).
    pub turn: u64,
    /// The number of a thread that is to run no more.
    pub absent: Option<u64>,
    /// Unless this is zero, the boot must first go idle within it, while its timers are held back.
    pub hold: Duration,
}

impl Trial {
    fn after(turn: u64) -> Self {
        Self { turn, absent: None, hold: Duration::ZERO }
    }
}

impl Span {
    fn length(&self) -> Duration {
        self.times.end - self.times.start
    }
}

impl Threads {
    /// Notes that the running thread is suspended only because it is busy. While another is stalled it may just be waiting for that.
    pub(crate) fn note_pause(&mut self, now: VirtualTime) {
        if self.all.iter().any(|(_, thread)| thread.wait == Some(Wait::Stall)) {
            return;
        }
        let (turns, times) = (self.turns..self.turns, *self.busy_since.get_or_insert(now)..now);
        self.has_paused = true;
        self.own_work()
            .span
            .get_or_insert(Span { turns, times, is_disturbed: false, is_excused: false })
            .times
            .end = now;
    }

    /// Notes that the running thread waits, which ends any span of its.
    pub(super) fn end_span(&mut self) {
        let (turn, work) = (self.turns, self.own_work());
        let Some(mut span) = work.span.take().filter(|span| span.is_disturbed) else { return };
        span.turns.end = turn;
        let is_better =
            |old: &Span| old.length() > span.length() && span.times.end < old.times.end + PATIENCE;
        work.longest_span = work.longest_span.take().filter(is_better).or(Some(span));
    }

    /// Notes that the running thread has been given the processor while others may be busy.
    #[cold]
    pub(super) fn disturb_spans(&mut self) {
        let others = self.all.iter_mut().filter(|(index, _)| *index != self.running.index());
        others.filter_map(|(_, thread)| thread.work.span.as_mut()).for_each(|span| span.is_disturbed = true);
    }

    /// Notes that the node has gone idle while its timers were held.
    pub(super) fn count_unaided_ends(&mut self, now: VirtualTime) {
        let since = std::mem::replace(&mut self.released_at, now);
        self.all
            .iter_mut()
            .for_each(|(_, it)| it.work.unaided_ends += u32::from(it.work.done_at > Some(since)));
    }

    /// Notes that a turn begins. A thread that ends has left its loop, but one that `has_polled` may be a runtime with an endless task.
    #[cold]
    pub(crate) fn note_input(&mut self, input: &Input<'_>, has_polled: bool) {
        if self.all.iter().all(|(_, thread)| thread.work.span.is_none()) {
            (self.busy_since, self.interrupted_after) = (None, None);
        } else if has_polled
            && !matches!(
                input,
                Input::Timer(_) | Input::EndOfStall(_) | Input::Synced(_) | Input::SyncFailed(_)
            )
        {
            self.interrupted_after.get_or_insert(self.turns - 1);
        }
    }
}

impl Thread {
    pub(super) fn is_overdue(&self, now: VirtualTime) -> bool {
        self.call_deadline.is_some_and(|deadline| deadline <= now)
    }
}

impl Kernel {
    /// Notes that the running thread is about to wait on this futex. A thread that gets from one to another while its node is
    /// busy may be serving a loop, however few calls it makes itself.
    pub(super) fn note_futex_wait(&mut self, address: u64) {
        let is_busy = self.busy.takes_time() || self.threads.yields_until.is_some_and(|end| self.now <= end);
        let work = &mut self.threads.running().work;
        if std::mem::replace(&mut work.futex, address) != address && is_busy {
            work.done_at = Some(self.now);
        }
    }

    /// How many turns have [begun](Self::begin).
    pub fn turns(&self) -> u64 {
        self.threads.turns
    }

    /// When a thread that has not slept or synced since was last busy, if there is another that could be holding it up.
    pub fn waiting_work(&self) -> Option<VirtualTime> {
        // The thread that feeds an executable its input is not one of the program's.
        let has_others = self.threads.all.len() > 1 + usize::from(self.files.runs_image);
        self.threads.all.iter().filter_map(|(_, thread)| thread.work.done_at).max().filter(|_| has_others)
    }

    /// How often the work of each such thread has ended while timers were held, at least. Work that is long past is left out.
    pub fn unaided_ends(&self) -> u32 {
        let works = self.threads.all.iter().map(|(_, thread)| &thread.work);
        let recent = works.filter(|work| work.done_at.is_some_and(|time| self.now < time + PATIENCE));
        recent.map(|work| work.unaided_ends).min().unwrap_or(0)
    }

    /// The work that was under way or waiting when this thread ended the process. Each list has the trials that could acquit one piece.
    pub fn cut_work(&self, ender: ThreadId) -> Vec<Vec<Trial>> {
        let absent = self.threads.all.contains(ender.index()).then(|| self.thread_number(ender));
        let others = self.threads.all.iter().filter(|(index, _)| *index != ender.index());
        let spans = others.flat_map(|(_, it)| [&it.work.span, &it.work.longest_span]).flatten();
        let of_span = |span @ Span { turns, .. }: &Span| {
            // It ends if the process is not told to, or if the ender leaves it alone, or else it had ended before, or needs no timer.
            let first = Trial::after(turns.start);
            let after =
                (turns.start < turns.end && turns.end < self.turns()).then(|| Trial::after(turns.end));
            let held = (span.length() >= LONG).then(|| Trial { hold: span.length() * 2, ..first });
            Vec::from_iter([first, Trial { absent, ..first }].into_iter().chain(after).chain(held))
        };
        let is_recent =
            |span: &&Span| span.turns.start < self.turns() && self.now < span.times.end + PATIENCE;
        spans.filter(is_recent).filter(|span| span.length() >= BUSY_MIN).map(of_span).collect()
    }

    /// The trial that a runtime needs if it has ended at an input that found it busy.
    pub fn interrupted_work(&self) -> Option<Trial> {
        self.threads.interrupted_after.map(Trial::after)
    }

    /// Whether a thread was busy for long, and has not yet waited for as long. Anything that it waits on may be a loop's lock.
    pub fn has_just_stopped_long_work(&self) -> bool {
        self.threads.all.iter().any(|(_, Thread { work, .. })| {
            let length = work.longest_span.as_ref().filter(|span| !span.is_excused).map(Span::length);
            length
                .zip(work.done_at)
                .is_some_and(|(length, done_at)| length >= LONG && self.now < done_at + length)
        })
    }

    /// Leaves out of that the work that has ended so far.
    pub fn excuse_past_work(&mut self) {
        let spans = self.threads.all.iter_mut().filter_map(|(_, it)| it.work.longest_span.as_mut());
        spans.for_each(|span| span.is_excused = true);
    }

    /// Whether this thread has been busy, and has not slept or synced since.
    pub fn has_work(&self, thread: ThreadId) -> bool {
        self.threads.all[thread.index()].work.done_at.is_some()
    }

    /// Suspends for good the thread with this number, if there is one.
    pub fn abandon_thread(&mut self, number: u64) {
        let Some(id) = self.threads().map(|it| it.id).find(|&id| self.thread_number(id) == number) else {
            return;
        };
        let serial = self.threads.all[id.index()].serial;
        self.threads.all[id.index()] =
            Thread { serial, wait: Some(Wait::Sleep), signal_mask: u64::MAX, ..Thread::default() };
        self.busy.end_loop_of(id);
    }
}
