//! The lazy statics that a shared function fills.
//!
//! Whoever fills one pays for it with addresses, map keys and entropy, unless that is a hook. So a boot that is spared a call
//! would differ from one that is not, once it read the static itself. Each boot must therefore fill it before it is spared.

use std::cell::RefCell;

use crate::seal::heap::Heap;
use crate::seal::outside;
use crate::seal::statics::{self, Word};

pub(super) struct LazyStatics(RefCell<Vec<Word>>);

impl LazyStatics {
    pub(super) const fn new() -> Self {
        Self(RefCell::new(Vec::new()))
    }

    /// Whether whoever is running has filled all that the function has been seen to fill.
    pub(super) fn are_filled(&self) -> bool {
        !self.0.borrow().iter().any(|word| word.is_pristine())
    }

    /// Calls the function. A static that costs nothing to fill, such as a note of the processor's features, is not kept.
    pub(super) fn note<R>(&self, function: impl FnOnce() -> R) -> R {
        let before = outside::traces();
        let (result, changed) = statics::first_changed_by(function);
        if outside::traces() != before {
            let known = &mut *self.0.borrow_mut();
            for &word in changed.iter() {
                if !known.contains(&word) {
                    Heap::SIMULATOR.during(|| known.push(word));
                }
            }
        }
        result
    }
}
