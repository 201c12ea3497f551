//! Telling whether a wait that is not recognised has ended between two looks.

use std::collections::BTreeMap;
use std::ops::Range;

use seedbed_format::Digest;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Who {
    Thread(u64),
    /// It has the address of its record.
    Goroutine(u64),
}

/// What a look has found of one that waits.
pub(crate) struct Sighting {
    stack: Range<u64>,
    state: Digest,
}

impl Sighting {
    /// While the `stack` stays where it is, only the waiter itself may be able to change the `words`.
    pub fn of(stack: Range<u64>, words: &[u64]) -> Self {
        Self { stack, state: Digest::of(bytemuck::cast_slice(words)) }
    }

    /// Go's collector rewrites a stack as it moves it, so a change then shows nothing.
    fn has_run_since(&self, earlier: &Self) -> bool {
        self.stack == earlier.stack && self.state != earlier.state
    }
}

/// Those that have waited at every look, and were never seen to have run. It is `None` before the first.
#[derive(Default)]
pub(crate) struct LastingWaits(Option<BTreeMap<Who, Sighting>>);

impl LastingWaits {
    pub fn look(&mut self, mut found: BTreeMap<Who, Sighting>) {
        if let Some(before) = &self.0 {
            found.retain(|who, now| before.get(who).is_some_and(|earlier| !now.has_run_since(earlier)));
        }
        self.0 = Some(found);
    }

    pub fn contains(&self, who: Who) -> bool {
        self.0.as_ref().is_none_or(|all| all.contains_key(&who))
    }
}
