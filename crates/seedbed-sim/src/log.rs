//! The event log while a run goes on: its hash, its counts and its latest entries.
//!
//! A *position* counts the entries up to a point of the log. An entry is kept until every monitor has seen it and a
//! wait has used it up, and then a little longer, so that a wait that fails can say what it missed.

use crate::bytes::Bytes;
use crate::log_hash::LogHash;
use crate::record::{Record, TAGS};
use std::cell::Cell;
use std::ops::Range;

/// At least this many of the latest entries are kept.
const KEPT: usize = 1024;
/// The datagrams of at least this many are kept. With many more, a flight's slot would have left the processor's cache
/// by the time that it was used again.
const KEPT_WITH_DATAGRAMS: usize = 64;

pub(crate) struct Log {
    /// The names and messages that the kept entries refer to.
    pub bytes: Bytes,
    /// How many entries there have been with each tag.
    pub counts: [u64; TAGS],
    pub hash: LogHash,
    /// The position just after the entry that monitors are being shown, or were shown last. It goes back while a
    /// new monitor reads the entries from before its line.
    pub shown: Cell<usize>,
    kept: Vec<Record>,
    /// The position before the first kept entry.
    start: usize,
    /// Where the log and its bytes ended when entries were last forgotten. Those before it are forgotten next.
    mark: (usize, usize),
    /// Where the log ended at the last two calls of [`forget_older`](Self::forget_older), the earlier first.
    tidied_at: [usize; 2],
}

impl Log {
    pub fn new() -> Self {
        let (bytes, shown, kept, mark) = Default::default();
        Self {
            bytes,
            counts: [0; TAGS],
            hash: LogHash::new(),
            shown,
            kept,
            start: 0,
            mark,
            tidied_at: [0; 2],
        }
    }

    /// Adds an entry. `detail` is the last of its four words in the hash.
    #[inline]
    pub fn push(&mut self, record: Record, detail: u64) {
        let tag = record.kind.tag();
        self.counts[tag] += 1;
        self.hash.push([tag as u64 | u64::from(record.node.0) << 32, record.time.0, record.id.0, detail]);
        self.kept.push(record);
    }

    /// The position before the oldest entry that is still kept.
    pub fn start(&self) -> usize {
        self.start
    }

    /// The position after the latest entry.
    #[inline]
    pub fn end(&self) -> usize {
        self.start + self.kept.len()
    }

    pub fn latest(&self) -> Option<&Record> {
        self.kept.last()
    }

    /// The entries between two positions.
    #[inline]
    pub fn between(&self, positions: Range<usize>) -> &[Record] {
        &self.kept[positions.start - self.start..positions.end - self.start]
    }

    /// The entries that monitors have not been shown.
    #[inline]
    pub fn unshown(&self) -> &[Record] {
        &self.kept[self.shown.get() - self.start..]
    }

    /// Whether it is time to forget the older entries, given that those before `used_up` are no longer needed.
    #[inline]
    pub fn can_forget(&self, used_up: usize) -> bool {
        used_up >= self.tidied_at[1] + KEPT_WITH_DATAGRAMS
    }

    /// The position before which an entry's flight may have been recycled.
    pub fn start_of_datagrams(&self) -> usize {
        self.tidied_at[0]
    }

    /// Notes that the flights which ended before the previous call are gone, and now and then forgets old entries.
    pub fn forget_older(&mut self) {
        self.tidied_at = [self.tidied_at[1], self.end()];
        let (position, bytes) = self.mark;
        if self.end() < position + KEPT {
            return;
        }
        self.kept.drain(..position - self.start);
        self.bytes.forget_before(bytes);
        self.start = position;
        self.mark = (self.end(), self.bytes.end());
    }
}
