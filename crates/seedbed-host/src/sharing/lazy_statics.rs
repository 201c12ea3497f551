//! The lazy statics that a shared function fills.
//!
//! Whoever fills one pays for it with addresses, map keys and entropy, unless that is a hook. So a boot that is spared a call
//! would differ from one that is not, once it read the static itself. Each boot must therefore fill it before it is spared.

use std::cell::RefCell;
use std::collections::BTreeSet;

use crate::seal::heap::Heap;
use crate::seal::outside;
use crate::seal::statics::{self, Word};

pub(super) struct LazyStatics(RefCell<BTreeSet<Word>>);

impl LazyStatics {
    pub(super) const fn new() -> Self {
        Self(RefCell::new(BTreeSet::new()))
    }

    /// Whether whoever is running has filled all that the function has been seen to fill.
    pub(super) fn are_filled(&self) -> bool {
        !self.0.borrow().iter().any(|word| word.is_pristine())
    }

    /// Calls the function. If it allocates nothing, its statics cost nothing to fill, and are not kept.
    pub(super) fn note<R>(&self, function: impl FnOnce() -> R) -> R {
        let (changed, traces) = (statics::changed_words(), outside::traces());
        let result = function();
        if outside::traces() != traces {
            let after = statics::changed_words();
            if *after != *changed {
                Heap::SIMULATOR.during(|| {
                    let changed = BTreeSet::from_iter(changed.iter());
                    self.0.borrow_mut().extend(after.iter().filter(|word| !changed.contains(word)));
                });
            }
        }
        result
    }
}
