//! What [`share!`](crate::share) does with a call of the user's function.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::thread::LocalKey;
use std::time::Duration;

use super::budget;
use super::hook::{Hook, differ, may_point_into_a_node};
use super::input::Input;
use super::obstacle::Obstacle;
use super::outlines::Outlines;
use super::rehearsal::Stage;
use super::switch::IS_ON;
use super::table::Table;
use super::waiting::{Permit, is_another_thread_at_work};
use crate::seal::current::{RETURNS, is_constructing};
use crate::seal::memory::heap::Heap;
use crate::seal::memory::private::{Side, on_side};
use crate::seal::state::is_sealed;
use crate::seal::traps::containment::is_contained;

/// The results of one function. A result stands in for a call only once that call has been rehearsed.
#[doc(hidden)]
pub struct Shared<R> {
    /// Each comes with the time that its call took, until that call has been rehearsed.
    results: Table<(R, Option<Duration>)>,
    stage: Stage,
    outlines: RefCell<Outlines>,
    /// What each thread runs before its first call.
    prepare: fn(),
}

// SAFETY: as for a `Hook`.
unsafe impl<R> Sync for Shared<R> {}

impl<R: Copy + PartialEq> Shared<R> {
    /// # Safety
    /// It must be a static in the seal's section.
    pub const unsafe fn new(prepare: fn()) -> Self {
        Self {
            // SAFETY: the caller's promise.
            results: unsafe { Table::new() },
            stage: Stage::new(),
            outlines: RefCell::new(Outlines::new()),
            prepare,
        }
    }

    /// Prepares the running thread, whether sharing is on or off, unless its flag says that this has been done.
    pub fn prepare(&self, hook: &Hook, is_prepared: &'static LocalKey<Cell<bool>>) {
        if is_sealed() && !is_contained() && !is_prepared.replace(true) {
            let permit = Permit::of_caller();
            on_side(Side::Prepared, || permit.lend(|| hook.with_real(|_| (self.prepare)())));
        }
    }

    /// Answers a call that has these `inputs`, and whose arguments lie in these bytes.
    pub fn call<I: Input>(
        &self,
        hook: &Hook,
        arguments: &[Range<u64>],
        inputs: impl Fn() -> I,
        real: impl Fn() -> R,
    ) -> R {
        if !is_sealed() || is_contained() {
            return real();
        }
        let (is_known, permit) = (Cell::new(false), Permit::of_caller());
        let look_up = || {
            hook.obstacle.get().is_none().then_some(())?;
            let rehearse = |took, call: &dyn Fn() -> bool| {
                // A rehearsal runs constructors itself.
                (!is_constructing()).then_some(())?;
                let rehearsed = self.stage.rehearse(self.prepare, took, !I::IS_PLAIN, call);
                rehearsed.map_err(|obstacle| hook.obstacle.set(Some(obstacle))).ok()
            };
            if !I::IS_PLAIN && (is_constructing() || self.outlines.borrow_mut().add(arguments)) {
                rehearse(None, &|| (real(), true).1)?;
            }
            let (result, unrehearsed) = self.results.get(&inputs())?;
            is_known.set(true);
            (!is_another_thread_at_work()).then_some(())?;
            if unrehearsed.is_some() {
                rehearse(unrehearsed, &|| !differ(real(), result))?;
                self.results.insert(&inputs(), (result, None));
            }
            self.stage.are_locks_free().then_some(())?;
            hook.obstacle.set((!self.stage.are_statics_alike()).then_some(Obstacle::NeedsNode));
            hook.obstacle.get().is_none().then_some(result)
        };
        let compute = || {
            // The scenario's calls run on the simulator's heap, where the hooks keep memory too.
            let live = || Heap::current().filter(|&heap| heap != Heap::SIMULATOR).map(Heap::live);
            let is_shared = || IS_ON.get() && hook.obstacle.get().is_none();
            let (before, returns, start) = (live(), RETURNS.get(), is_shared().then(budget::used));
            let result = permit.lend(&real);
            if let Some(start) = start.filter(|_| is_shared()) {
                if RETURNS.get() != returns {
                    hook.obstacle.set(Some(Obstacle::Waits));
                } else if live() != before {
                    // A rehearsal does not get as far as a cache that only the node's own code switches on.
                    hook.obstacle.set(Some(Obstacle::KeepsMemory));
                } else if !is_known.get() && !may_point_into_a_node(&result) {
                    self.results.insert(&inputs(), (result, Some(budget::used() - start)));
                }
            }
            result
        };
        hook.answer(look_up, compute)
    }
}
