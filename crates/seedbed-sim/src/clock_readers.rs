//! Tests of the run's state that read the clock, and so can come to hold while nothing happens.

use crate::view::View;
use seedbed_format::VirtualTime;
use std::cell::{Cell, RefCell};
use std::rc::Rc;

/// Between two events, a test is tried at every multiple of this many nanoseconds.
const TICK: u64 = 1_000_000;

pub(crate) type StateTest = Rc<dyn Fn(View<'_>) -> bool>;

#[derive(Default)]
pub(crate) struct ClockReaders {
    pub was_read: Cell<bool>,
    /// Present while they are [collected](Self::collect).
    found: RefCell<Option<Vec<StateTest>>>,
}

impl ClockReaders {
    pub fn passes(&self, test: &StateTest, view: View<'_>) -> bool {
        self.was_read.set(false);
        let passes = test(view);
        if let (false, true, Some(found)) = (passes, self.was_read.get(), &mut *self.found.borrow_mut()) {
            found.push(Rc::clone(test));
        }
        passes
    }

    /// The tests that read the clock, and did not pass, while `look` ran.
    pub fn collect(&self, look: impl FnOnce()) -> Vec<StateTest> {
        self.found.replace(Some(Vec::new()));
        look();
        self.found.take().unwrap_or_default()
    }
}

/// When the test comes to pass if nothing but the clock moves, up to and including `end`.
pub(crate) fn first_pass(test: &StateTest, view: View<'_>, end: VirtualTime) -> Option<VirtualTime> {
    let (mut fails_at, rewind) = (view.now().0, view.rewind(view.position()));
    let passes = |time| {
        rewind.show_past(VirtualTime(time));
        test(view)
    };
    while fails_at < end.0 {
        let mut time = (fails_at / TICK + 1).saturating_mul(TICK).min(end.0);
        if passes(time) {
            while time - fails_at > 1 {
                let middle = fails_at.midpoint(time);
                if passes(middle) { time = middle } else { fails_at = middle }
            }
            return Some(VirtualTime(time));
        }
        fails_at = time;
    }
    None
}
