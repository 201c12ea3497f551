//! The one budget of cores that all of a command's attempts draw on.
//!
//! A thread that asks for work to be done has a core already, and lends it to that work. Every further core is borrowed
//! here. So work that starts more work never waits for a core, and no more threads work at once than the budget has cores.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Who gets the spare cores. The later comes first, and equals share them evenly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Attempts that an earlier one's result may make needless.
    Speculative,
    /// Attempts that a task under way needs.
    Helping,
    /// Whole tasks, such as a plan's runs. They use a core best, since nothing waits between their attempts.
    Tasks,
}

/// A number of cores. Its clones share them.
#[derive(Clone, Debug)]
pub struct Cores {
    count: NonZeroUsize,
    claims: Arc<Mutex<Claims>>,
}

#[derive(Debug, Default)]
struct Claims {
    /// By age.
    open: BTreeMap<u64, Claim>,
    next: u64,
}

#[derive(Debug)]
struct Claim {
    priority: Priority,
    wanted: usize,
    held: usize,
}

impl Cores {
    /// A budget of its own.
    pub fn new(count: NonZeroUsize) -> Self {
        Self { count, claims: Arc::default() }
    }

    /// One with every core that this process may use.
    pub fn of_this_machine() -> Self {
        Self::new(std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN))
    }

    /// How many it has.
    pub fn count(&self) -> usize {
        self.count.get()
    }

    /// Opens a loan, which holds nothing yet.
    pub fn loan(&self, priority: Priority) -> Loan {
        let mut claims = self.claims();
        let id = claims.next;
        claims.next += 1;
        claims.open.insert(id, Claim { priority, wanted: 0, held: 0 });
        Loan { cores: self.clone(), id }
    }

    fn claims(&self) -> MutexGuard<'_, Claims> {
        self.claims.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Default for Cores {
    fn default() -> Self {
        Self::new(NonZeroUsize::MIN)
    }
}

impl Claims {
    /// How many of the `spare` cores a claim would have if every other gave back what it owes.
    fn due_to(&self, id: u64, mut spare: usize) -> usize {
        let mut claims = Vec::from_iter(&self.open);
        claims.sort_by_key(|(_, claim)| (Reverse(claim.priority), claim.wanted));
        for equals in claims.chunk_by(|one, other| one.1.priority == other.1.priority) {
            for (place, (other, claim)) in equals.iter().enumerate() {
                let due = claim.wanted.min(spare.div_ceil(equals.len() - place));
                if **other == id {
                    return due;
                }
                spare -= due;
            }
        }
        unreachable!("a loan's claim is open")
    }
}

/// Cores that a thread has borrowed beside its own. Dropping it gives them back.
#[derive(Debug)]
pub struct Loan {
    cores: Cores,
    id: u64,
}

impl Loan {
    /// Asks for `wanted` cores in all, and returns at once how many of them may be used now.
    ///
    /// No core is ever taken away. If the answer is less than `in_use`, others are waiting: the rest stay held until a
    /// later call says that they are no longer in use.
    pub fn settle(&mut self, wanted: usize, in_use: usize) -> usize {
        let (spare, mut claims) = (self.cores.count() - 1, self.cores.claims());
        let others = claims.open.iter().filter(|(id, _)| **id != self.id);
        let within_reach = spare.saturating_sub(others.map(|(_, claim)| claim.held).sum());
        claims.open.entry(self.id).and_modify(|claim| claim.wanted = wanted);
        let allowed = claims.due_to(self.id, spare).min(within_reach);
        claims.open.entry(self.id).and_modify(|claim| claim.held = allowed.max(in_use));
        allowed
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.cores.claims().open.remove(&self.id);
    }
}
