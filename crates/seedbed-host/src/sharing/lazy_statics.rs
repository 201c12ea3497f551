//! The lazy tables that a shared function reads.
//!
//! Whoever fills one pays for it with addresses, map keys and entropy, unless that is a hook. So a boot that is spared a call
//! would differ from one that is not, once it read the table itself. Each boot must therefore fill it before it is spared.
//!
//! Reads cannot be seen. So any static that a caller has changed is *suspected* of being such a table, until a boot that lacks
//! it repeats a call for real and does not fill it. One that a call has been seen to fill is needed for good.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hasher};

use foldhash::fast::FixedState;
use seedbed_format::NodeId;

use crate::entry::with_kernel;
use crate::seal::memory::heap::Heap;
use crate::seal::memory::map_keys;
use crate::seal::memory::statics::{self, Word};
use crate::seal::memory::thread_record::Record;
use crate::seal::{current, outside};

/// A boot, unless it is the scenario, and the number of one of its threads if those are told apart.
type Caller = (Option<(NodeId, u32)>, Option<u64>);

/// Digests of these words, and of the running thread's thread-locals.
fn digests(words: &[Word]) -> (u64, u64) {
    let mut hasher = FixedState::with_seed(0).build_hasher();
    words.iter().for_each(|word| hasher.write_u64(word.value()));
    let locals = Record::selected().thread_locals();
    // SAFETY: they are mapped, and started as initialised bytes.
    let locals = unsafe { std::slice::from_raw_parts(locals.start as *const u8, locals.len()) };
    (hasher.finish(), FixedState::with_seed(0).hash_one(locals))
}

fn is_worker() -> bool {
    Record::selected() != Record::home()
}

pub(super) struct LazyStatics(RefCell<Tables>);

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Unseen,
    Suspected,
    Cleared,
    Filled,
}

struct Tables {
    /// By each word's index.
    standings: Vec<Standing>,
    /// The words that are suspected or filled.
    needed: Vec<Word>,
    /// The latest turn that has had all of those. A table is never emptied, so one look is enough.
    complete_in: Option<u64>,
    /// The latest turn with a real call, and how many of its changed words have a standing.
    examined: (u64, usize),
    /// The boots or threads that have called the real function since a call first kept memory, in which there may be further lazy entries, or filled
    /// a table of one thread's own.
    callers: BTreeSet<Caller>,
    /// Whether a call has filled such an entry. No static shows which boots have it, so none can be spared any more.
    has_entries_on_heap: bool,
    /// Whether a call has filled a thread-local.
    is_per_thread: bool,
    /// Whether a thread other than a main one has called the real function. Only such a call shows whether its own
    /// thread-locals are tables, since they are not among the words that can be suspected.
    has_worker_called: bool,
}

impl LazyStatics {
    pub(super) const fn new() -> Self {
        Self(RefCell::new(Tables {
            standings: Vec::new(),
            needed: Vec::new(),
            complete_in: None,
            examined: (0, 0),
            callers: BTreeSet::new(),
            has_entries_on_heap: false,
            is_per_thread: false,
            has_worker_called: false,
        }))
    }

    /// Whether whoever is running has filled all that the function may fill.
    pub(super) fn are_filled(&self) -> bool {
        let (tables, turn) = (&mut *self.0.borrow_mut(), Some(statics::switches()));
        if tables.complete_in != turn && !tables.needed.iter().any(|word| word.is_pristine()) {
            tables.complete_in = turn;
        }
        tables.complete_in == turn
            && !tables.has_entries_on_heap
            && (tables.has_worker_called || !is_worker())
            && (tables.callers.is_empty() || tables.callers.contains(&tables.caller()))
    }

    /// Calls the function. `is_repeat` says that its result is known, and that the caller only lacks some of the tables.
    pub(super) fn note<R>(&self, is_repeat: bool, function: impl FnOnce() -> R) -> R {
        // The scenario's calls run on the simulator's heap, where the hooks keep memory too.
        let heap = Heap::current().filter(|&heap| heap != Heap::SIMULATOR);
        let usage = || heap.map_or((0, 0), |heap| (heap.live(), heap.blocks()));
        let (has_memory, has_called) = {
            let tables = self.0.borrow();
            let has_memory = !tables.callers.is_empty();
            (has_memory, has_memory && tables.callers.contains(&tables.caller()))
        };
        // Only a function that has kept memory can have a buffer to enlarge, so only it pays for watching all words.
        let digests = |changed: &[Word]| digests(if has_memory { changed } else { &[] });
        let (changed_before, digests_before) = statics::with_changed_words(|changed| {
            self.0.borrow_mut().suspect(changed, is_repeat);
            (changed.len(), digests(changed))
        });
        let (traces, (bytes, blocks), keys) = (outside::traces(), usage(), map_keys::get());
        let result = function();
        // If it has used up nothing, its statics cost nothing to fill.
        if outside::traces() != traces {
            // A buffer that grows frees its old block, and an entry that is added does not.
            let (has_kept_memory, has_added_entry) = (usage().0 > bytes, has_called && usage().1 > blocks);
            map_keys::set(keys);
            statics::with_changed_words(|changed| {
                let (old, new) = changed.split_at(changed_before);
                let (tables, digests) = (&mut *self.0.borrow_mut(), digests(old));
                let has_filled_local = digests.1 != digests_before.1;
                // If threads were not told apart yet, the earlier call may have been another's.
                let has_added_entry = has_added_entry && (tables.is_per_thread || !has_filled_local);
                tables.has_entries_on_heap |=
                    has_kept_memory && new.is_empty() && (has_added_entry || digests == digests_before);
                tables.is_per_thread |= has_filled_local;
                tables.fill(new, has_kept_memory || has_filled_local);
            });
        }
        result
    }
}

impl Tables {
    fn caller(&self) -> Caller {
        let thread = || with_kernel(|kernel, _| kernel.thread_number(kernel.running_thread()));
        (current::NODE.get(), self.is_per_thread.then(thread))
    }

    fn standing(&mut self, word: Word) -> &mut Standing {
        self.standings.resize(self.standings.len().max(word.index + 1), Standing::Unseen);
        &mut self.standings[word.index]
    }

    /// Takes the words that have changed before a real call. A repeat clears the suspects that its caller lacks, unless it fills them.
    fn suspect(&mut self, changed: &[Word], is_repeat: bool) {
        let turn = statics::switches();
        let (earlier_turn, count) = std::mem::replace(&mut self.examined, (turn, changed.len()));
        for &word in &changed[if earlier_turn == turn { count } else { 0 }..] {
            if *self.standing(word) == Standing::Unseen {
                *self.standing(word) = Standing::Suspected;
                self.needed.push(word);
            }
        }
        if is_repeat {
            let is_cleared =
                |word: &mut Word| self.standings[word.index] == Standing::Suspected && word.is_pristine();
            for word in Vec::from_iter(self.needed.extract_if(.., is_cleared)) {
                *self.standing(word) = Standing::Cleared;
            }
        }
        self.has_worker_called |= is_worker();
        if !self.callers.is_empty() {
            self.callers.insert(self.caller());
        }
    }

    /// Takes the words that a real call has changed, and whether it has kept anything else.
    fn fill(&mut self, words: &[Word], has_kept_more: bool) {
        for &word in words {
            if let Standing::Unseen | Standing::Cleared =
                std::mem::replace(self.standing(word), Standing::Filled)
            {
                self.needed.push(word);
            }
        }
        self.callers.extend(has_kept_more.then(|| self.caller()));
    }
}
