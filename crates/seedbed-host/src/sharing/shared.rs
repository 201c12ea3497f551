//! What [`share!`](crate::share) does with a call of the user's function.

use std::cell::Cell;
use std::thread::LocalKey;

use super::hook::{Hook, differ, may_point_into_a_node};
use super::input::Input;
use super::rehearsal::{Obstacle, Stage};
use super::switch::IS_ON;
use super::table::Table;
use crate::seal::current::IN_CONSTRUCTORS;
use crate::seal::memory::heap::Heap;
use crate::seal::memory::private::on_side_heap;
use crate::seal::state::is_sealed;
use crate::seal::traps::containment::is_contained;

/// The results of one function. A result stands in for a call only once that call has been rehearsed.
#[doc(hidden)]
pub struct Shared<R> {
    /// Each comes with whether its call has been rehearsed.
    results: Table<(R, bool)>,
    stage: Stage,
    /// What each thread runs before its first call.
    prepare: fn(),
}

// SAFETY: as for a `Hook`.
unsafe impl<R> Sync for Shared<R> {}

impl<R: Copy + PartialEq> Shared<R> {
    /// # Safety
    /// It must be a static in the seal's section.
    pub const unsafe fn new(prepare: fn()) -> Self {
        // SAFETY: the caller's promise.
        Self { results: unsafe { Table::new() }, stage: Stage::new(), prepare }
    }

    /// Prepares the running thread, whether sharing is on or off, unless its flag says that this has been done.
    pub fn prepare(&self, hook: &Hook, is_prepared: &'static LocalKey<Cell<bool>>) {
        if is_sealed() && !is_contained() && !is_prepared.replace(true) {
            on_side_heap(|| hook.with_real(|_| (self.prepare)()));
        }
    }

    /// Answers a call that has these `inputs`.
    pub fn call<I: Input>(&self, hook: &Hook, inputs: impl Fn() -> I, real: impl Fn() -> R) -> R {
        if !is_sealed() || is_contained() {
            return real();
        }
        let is_known = Cell::new(false);
        let look_up = || {
            hook.obstacle.get().is_none().then_some(())?;
            let (result, is_rehearsed) = self.results.get(&inputs())?;
            is_known.set(true);
            if !is_rehearsed {
                // A rehearsal runs constructors itself.
                (!IN_CONSTRUCTORS.get()).then_some(())?;
                let rehearsed = self.stage.rehearse(self.prepare, || !differ(real(), result));
                rehearsed.map_err(|obstacle| hook.obstacle.set(Some(obstacle))).ok()?;
                self.results.insert(&inputs(), (result, true));
            }
            Some(result)
        };
        let compute = || {
            // The scenario's calls run on the simulator's heap, where the hooks keep memory too.
            let live = || Heap::current().filter(|&heap| heap != Heap::SIMULATOR).map(Heap::live);
            let (before, result) = (live(), real());
            if IS_ON.get() && hook.obstacle.get().is_none() {
                // A rehearsal does not get as far as a cache that only the node's own code switches on.
                if live() != before {
                    hook.obstacle.set(Some(Obstacle::KeepsMemory));
                } else if !is_known.get() && !may_point_into_a_node(&result) {
                    self.results.insert(&inputs(), (result, false));
                }
            }
            result
        };
        hook.answer(look_up, compute)
    }
}
