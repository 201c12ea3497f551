//! What happens when a node calls a function that has been replaced.

use std::arch::asm;
use std::cell::{Cell, RefCell};

use super::detour::Detour;
use super::input::Input;
use super::switch::IS_ON;
use super::table::Table;
use crate::seal::memory::private::on_side_heap;
use crate::seal::memory::statics;
use crate::seal::outside::outside;
use crate::seal::state::{is_sealed, seal_state};
use crate::seal::stop;
use crate::seal::traps::containment::is_contained;

/// A hook compares its first shortcut with the real function, and then those whose number is a power of this.
const CHECK_BASE: u64 = 8;

seal_state! {
    /// Set in a trial, where every shortcut is compared with the real function.
    pub(super) static CHECKS_ALL: Cell<bool> = Cell::new(false);
}

/// Every group of hooks in the build, in no particular order.
#[doc(hidden)]
#[linkme::distributed_slice]
pub static HOOKS: [&'static [&'static Hook]];

pub(super) fn hooks() -> impl Iterator<Item = &'static Hook> {
    HOOKS.iter().copied().flatten().copied()
}

/// Puts back the hook of any real function that a fault has abandoned.
pub(crate) fn recover() {
    hooks().for_each(|hook| _ = hook.set_lifted(false));
}

/// How the function that a hook replaces is found.
#[doc(hidden)]
#[derive(Clone, Copy)]
pub enum Target {
    Address(*const ()),
    /// The hook's name is the function's path in the symbol table.
    Private,
    /// The same, for a function that has many copies. The hook takes one, if a suitable one is left.
    Copy,
}

/// Stands in for a pure function. [`hook!`](crate::hook) declares one.
pub struct Hook {
    pub(super) name: &'static str,
    pub(super) target: Target,
    pub(super) replacement: *const (),
    pub(super) trial: Option<fn()>,
    pub(super) detour: RefCell<Option<Detour>>,
    is_called: Cell<bool>,
    shortcuts: Cell<u64>,
}

// SAFETY: a hook changes only in a fork server and its attempts, where a single thread runs. Its methods look at its
// cells only inside the seal.
unsafe impl Sync for Hook {}

impl Hook {
    /// # Safety
    /// The replacement must have the target's signature, and the hook must be a static in the seal's section.
    #[doc(hidden)]
    pub const unsafe fn new(name: &'static str, target: Target, replacement: *const ()) -> Self {
        let (detour, is_called, shortcuts) = (RefCell::new(None), Cell::new(false), Cell::new(0));
        Self { name, target, replacement, trial: None, detour, is_called, shortcuts }
    }

    #[doc(hidden)]
    pub const fn with_trial(mut self, trial: fn()) -> Self {
        self.trial = Some(trial);
        self
    }

    /// Returns the result of `shortcut` if sharing is on and it has one, and otherwise that of `real`. The two must agree
    /// in every byte that the caller can read. Some shortcuts are compared with `real`, and a difference ends the attempt.
    /// `real` must fill no lazy table that costs memory, map keys or entropy and that a node can also read by itself.
    pub fn answer<R: Copy + PartialEq>(
        &self,
        shortcut: impl FnOnce() -> Option<R>,
        real: impl FnOnce() -> R,
    ) -> R {
        if !is_sealed() || is_contained() {
            return real();
        }
        // Nothing may depend on sharing until the node has been left, or it would pass other preemption points.
        outside(|| {
            self.note_call();
            let Some(result) = IS_ON.get().then(shortcut).flatten() else { return on_side_heap(real) };
            if self.is_check_due() && differ(on_side_heap(real), result) {
                self.disagree();
            }
            result
        })
    }

    /// Like [`answer`](Self::answer), where the shortcut is to find the result for the same `inputs` in `table`. A result
    /// that may refer to a node's memory is not kept there.
    pub fn remember<I: Input, R: Copy + PartialEq>(
        &self,
        table: &Table<R>,
        inputs: impl Fn() -> I,
        real: impl FnOnce() -> R,
    ) -> R {
        let compute = || {
            let result = real();
            if !may_point_into_a_node(&result) {
                table.insert(&inputs(), result);
            }
            result
        };
        self.answer(|| table.get(&inputs()), compute)
    }

    /// Gives `call` the address of the real function, which is whole until `call` returns.
    #[doc(hidden)]
    pub fn with_real<R>(&self, call: impl FnOnce(*const ()) -> R) -> R {
        // Only the process that placed a hook has a detour. Any other may have threads, and must not touch the cell.
        // SAFETY: no mutable borrow lasts beyond the placement.
        match (unsafe { self.detour.try_borrow_unguarded() }.expect("it has been placed"), self.target) {
            (Some(detour), _) => {
                let was_lifted = detour.set_lifted(true);
                let result = call(detour.function() as _);
                detour.set_lifted(was_lifted);
                result
            }
            (None, Target::Address(address)) => call(address),
            (None, _) => panic!("`{}` is private, and has not been found", self.name),
        }
    }

    #[inline]
    pub(super) fn note_call(&self) {
        self.is_called.set(true);
    }

    #[cold]
    pub(super) fn disagree(&self) -> ! {
        stop::die(&format!(
            "sharing gave a result that `{}` itself does not; it must depend on nothing but its inputs",
            self.name
        ))
    }

    #[inline]
    pub(super) fn is_check_due(&self) -> bool {
        let number = self.shortcuts.get() + 1;
        self.shortcuts.set(number);
        CHECKS_ALL.get() || number.is_power_of_two() && number.ilog2().is_multiple_of(CHECK_BASE.ilog2())
    }

    /// Makes the real function whole, or puts the jump back. Returns whether it was whole before.
    fn set_lifted(&self, is_lifted: bool) -> bool {
        self.detour.borrow().as_ref().is_some_and(|detour| detour.set_lifted(is_lifted))
    }

    /// Whether a call has reached it in this attempt or trial.
    pub fn is_called(&self) -> bool {
        is_sealed() && self.is_called.get()
    }

    /// Whether it is in place, and no call has reached it.
    pub(super) fn is_uncalled(&self) -> bool {
        self.detour.borrow().is_some() && !self.is_called.get()
    }
}

/// Two results that each hold a NaN differ even from themselves, and say nothing.
#[expect(clippy::eq_op)]
fn differ<R: PartialEq>(one: R, other: R) -> bool {
    one != other && (one == one || other == other)
}

/// Whether any eight bytes of the value could be an address in a node's heap, stacks or statics.
fn may_point_into_a_node<R>(value: &R) -> bool {
    (0..size_of::<R>().saturating_sub(size_of::<usize>() - 1)).any(|offset| {
        let word: usize;
        // SAFETY: the bytes lie within the value. Only assembly may read its padding.
        unsafe {
            let at = std::ptr::from_ref(value).byte_add(offset);
            asm!("mov {}, [{}]", out(reg) word, in(reg) at, options(nostack, readonly, preserves_flags));
        }
        statics::is_private(word)
    })
}
