//! What a server, its attempt and that attempt's [shards](crate::shards) tell each other, and how any of them gives up.
//!
//! Invariant: the board is mapped before the first fork, and a server runs one attempt at a time.

use std::cell::OnceCell;
use std::io;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU8, AtomicU16, AtomicU64};

use seedbed_format::protocol::Sharding;

use super::role::{ROLE, Role};
use super::state::{seal_state, unsealed};
use super::stop;
use super::symbols::memo;

pub(crate) struct Board {
    /// The milliseconds of processor time that the attempt expects to need yet, while it wants shards.
    pub(crate) wish: AtomicU64,
    /// How many its runner has lent it.
    pub(crate) lent: AtomicU16,
    /// Whether it has begun to fork any, which takes memory that it would not need on one core.
    pub(crate) has_begun_to_fork: AtomicBool,
    /// How many it has forked.
    pub(crate) count: AtomicU16,
    /// The nanoseconds of processor time that its processes have spent waiting for each other.
    pub(crate) waited: AtomicU64,
    /// How often the world has waited for a shard.
    pub(crate) waits: AtomicU64,
    /// The most bytes that have counted against its limit.
    pub(crate) counted: AtomicU64,
    /// One more than the number of the first [`Surprise`].
    surprise: AtomicU8,
    shards: [ShardRecord; Sharding::SHARDS_MAX as usize],
}

#[repr(align(128))]
pub(crate) struct ShardRecord {
    /// Zero once it has been waited for.
    pub(crate) pid: AtomicI32,
    /// The most bytes that it has had at once, beyond those that it inherited.
    pub(crate) memory: AtomicU64,
}

macro_rules! surprises {
    ($($name:ident => $text:literal,)*) => {
        /// Why an attempt with shards might not end as it would have in one process.
        #[derive(Clone, Copy)]
        pub(crate) enum Surprise { $(#[doc = $text] $name),* }

        const TEXTS: &[&str] = &[$($text),*];
    };
}

surprises! {
    Turn => "a node had run ahead of an input that was not foreseen",
    Call => "a node had run ahead when its machine was changed or examined",
    Ended => "a shard ended",
    Stalled => "a shard made no progress",
    Memory => "its processes together came near the limit on memory",
    Note => "two nodes used the same note",
    Sharing => "sharing was turned on or off",
    Spin => "a thread changed which spinning loops are watched",
    Escape => "a node escaped",
    Lock => "a lock had to be watched",
    Doubt => "a node may have been in a deadlock, or used the processor's entropy",
    Executable => "an executable was started",
    Library => "the C library's own variables were changed",
    Setup => "a node was given another setup or program",
    Panic => "code that depends on the number of cores panicked, as a prompter's `foresee` may",
}

seal_state! {
    static BOARD: OnceCell<&'static Board> = OnceCell::new();
}

pub(super) fn map() -> io::Result<()> {
    // SAFETY: zeros are an empty board.
    _ = BOARD.set(unsafe { memo::map_shared() }?);
    Ok(())
}

pub(crate) fn board() -> &'static Board {
    BOARD.get().expect("the server has mapped it")
}

impl Board {
    /// The records of the shards that have been forked.
    pub(crate) fn shards(&self) -> &[ShardRecord] {
        &self.shards[..self.count.load(Acquire).into()]
    }

    /// Notes that the world has had `bytes` counted against the limit. The peaks of its shards are added.
    pub(crate) fn note_counted(&self, bytes: usize) {
        let of_shards: u64 = self.shards().iter().map(|shard| shard.memory.load(Relaxed)).sum();
        self.counted.fetch_max(bytes as u64 + of_shards, Relaxed);
    }

    /// Adds an empty record.
    pub(crate) fn add_shard(&self) -> &ShardRecord {
        let record = &self.shards[self.shards().len()];
        record.pid.store(0, Relaxed);
        record.memory.store(0, Relaxed);
        self.count.fetch_add(1, Release);
        record
    }

    /// Kills the shards that have not been waited for. One that is paused might never end by itself, and holds the attempt's pipes.
    pub(crate) fn kill_shards(&self) {
        for pid in self.shards().iter().map(|shard| shard.pid.load(Relaxed)).filter(|&pid| pid > 0) {
            // SAFETY: the id is still the shard's own.
            unsealed(|| unsafe { libc::kill(pid, libc::SIGKILL) });
        }
    }

    /// In the world: ends its shards, and makes their usage part of its own.
    pub(crate) fn end_shards(&self) {
        self.kill_shards();
        for pid in self.shards().iter().map(|shard| shard.pid.swap(0, Relaxed)).filter(|&pid| pid > 0) {
            // SAFETY: the call writes nothing.
            unsealed(|| unsafe { libc::waitpid(pid, std::ptr::null_mut(), 0) });
        }
    }

    /// Prepares for the next execution. Returns the latest one's number of shards, and what surprised it.
    pub(crate) fn clear(&self) -> (u16, Option<&'static str>) {
        self.wish.store(0, Relaxed);
        self.lent.store(0, Relaxed);
        self.waited.store(0, Relaxed);
        let surprise = usize::from(self.surprise.swap(0, Relaxed)).checked_sub(1);
        (self.count.swap(0, Relaxed), surprise.and_then(|number| TEXTS.get(number).copied()))
    }
}

/// Ends this process, so that the server executes the attempt again on one core.
#[cold]
pub(crate) fn miss(surprise: Surprise) -> ! {
    _ = board().surprise.compare_exchange(0, surprise as u8 + 1, Relaxed, Relaxed);
    if ROLE.get() == Role::World {
        board().end_shards();
    }
    stop::exit(stop::MISSED)
}

/// Comes before a change that other nodes could notice, and that the other processes would not see.
#[inline]
pub(crate) fn miss_if_forked(surprise: Surprise) {
    if ROLE.get() != Role::Whole {
        miss(surprise);
    }
}
