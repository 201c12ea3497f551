//! The statics and thread-locals that a function's rehearsals have read. A rehearsal speaks for a node only while that has
//! the same values there.

use std::collections::{BTreeMap, BTreeSet};
use std::hint::black_box;

use crate::seal::memory::heap::Heap;
use crate::seal::memory::statics;
use crate::seal::memory::thread_record::Record;
use crate::seal::traps::writes::{self, Access};

/// Each read takes some microseconds, so no more than this are followed in one call, and in all of a function's.
const READS_OF_A_CALL: usize = 1024;
const READS_MAX: usize = 20_000;
const WORD: usize = size_of::<u64>();

#[derive(Default)]
pub(super) struct Reads {
    /// The words in which processes differ although their calls do not: prepared tables, seeds, and the levels of logs.
    ignored: BTreeSet<usize>,
    /// For each other byte, its value in a fresh process and in the rehearsal, which may have filled a cache.
    values: BTreeMap<usize, [u8; 2]>,
    followed: usize,
}

impl Reads {
    /// Notes what to ignore, in a process that has been constructed and prepared, and has made no call.
    pub(super) fn start(&mut self) {
        let prepared = statics::changed_words();
        writes::watch(READS_OF_A_CALL, Heap::current().expect("a rehearsal has a heap"));
        eprint!("{}", black_box(""));
        black_box((log::max_level(), tracing::level_filters::LevelFilter::current(), Box::new(0u8)));
        black_box(std::collections::HashSet::<u8>::new());
        let harmless = writes::finish();
        Heap::SIMULATOR.during(|| {
            let harmless = harmless.iter().flat_map(Access::bytes).map(|at| at / WORD * WORD);
            self.ignored.extend(prepared.iter().map(|(word, _)| *word).chain(harmless));
        });
    }

    /// How many reads of the next call to follow.
    pub(super) fn allowance(&self) -> usize {
        READS_OF_A_CALL.min(READS_MAX.saturating_sub(self.followed))
    }

    /// Takes the accesses of a call that has left the statics as they were.
    pub(super) fn add(&mut self, accesses: &[Access]) {
        Heap::SIMULATOR.during(|| {
            let bytes =
                |is_write| accesses.iter().filter(move |it| it.is_write == is_write).flat_map(Access::bytes);
            let written = BTreeSet::from_iter(bytes(true));
            let is_ignored = |at: usize| written.contains(&at) || self.ignored.contains(&(at / WORD * WORD));
            for at in bytes(false).filter(|&at| !is_ignored(at) && statics::is_private(at)) {
                self.values.entry(at).or_insert_with(|| [statics::pristine_byte(at), byte_at(at)]);
            }
            self.followed += accesses.len();
        });
    }

    /// Whether the running thread finds one of those values in each byte.
    pub(super) fn are_alike(&self) -> bool {
        let record = Record::selected();
        self.values.iter().all(|(&at, values)| values.contains(&byte_at(record.own_copy_of(at))))
    }
}

pub(super) fn byte_at(address: usize) -> u8 {
    // SAFETY: it is in one of the executable's statics or thread-locals.
    unsafe { (address as *const u8).read_volatile() }
}
