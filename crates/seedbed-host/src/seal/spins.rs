//! Letting other threads run while one spins on `std::hint::spin_loop`.
//!
//! That is the instruction `pause`, which the server replaces with an illegal one. Locks and channels execute hundreds
//! before they wait, and a trap is slow. So an instruction is put back once its loop is seen to end by itself. With one
//! thread running at a time, a loop that waits for another thread never does.

use std::cell::{OnceCell, RefCell};

use super::heap::Heap;
use super::patch;
use super::state::{is_sealed, seal_state, unsealed};
use crate::entry::points::{self, Progress};

pub(super) const PAUSE: [u8; 2] = [0xf3, 0x90];
/// `ud2`.
const TRAPPED_PAUSE: [u8; 2] = [0x0f, 0x0b];
/// A loop that pauses this often without a break is taken to wait for another thread.
const STREAK_MAX: u32 = 1000;

#[derive(Default)]
struct Spins {
    /// The instructions of the latest unbroken streak, how often they were executed, and where the thread was.
    streak: Vec<usize>,
    length: u32,
    progress: Progress,
    /// Those whose loops wait for another thread.
    waiting: Vec<usize>,
}

seal_state! {
    static TRAPPED: OnceCell<Vec<usize>> = OnceCell::new();
    static SPINS: RefCell<Option<Spins>> = RefCell::new(None);
}

/// # Safety
/// Each address must be that of a `pause`, and no other thread may be running.
pub(super) unsafe fn trap(addresses: Vec<usize>) {
    // SAFETY: the caller's promise.
    TRAPPED.get_or_init(|| addresses).iter().for_each(|&at| unsafe { patch::overwrite(at, &TRAPPED_PAUSE) });
}

/// Carries out the instruction at this address if it is a `pause`, and says whether it is.
pub(super) fn pause(address: usize) -> bool {
    let is_pause = TRAPPED.get().is_some_and(|all| all.contains(&address));
    if is_pause
        && is_sealed()
        && let Some(progress) = points::progress()
    {
        let is_waiting =
            Heap::SIMULATOR.during(|| SPINS.borrow_mut().get_or_insert_default().note(address, progress));
        if is_waiting && !points::wait_in_spin() {
            // It has no other thread to wait for, and will reach the wall limit.
            restore(address);
        }
    }
    is_pause
}

impl Spins {
    /// Says whether the instruction is in a loop that waits for another thread.
    fn note(&mut self, address: usize, progress: Progress) -> bool {
        if std::mem::replace(&mut self.progress, progress) != progress {
            self.streak.drain(..).for_each(restore);
            self.length = 0;
        }
        if !self.waiting.contains(&address) && !self.streak.contains(&address) {
            self.streak.push(address);
        }
        self.length += 1;
        if self.length >= STREAK_MAX {
            self.waiting.append(&mut self.streak);
        }
        self.waiting.contains(&address)
    }
}

fn restore(address: usize) {
    // SAFETY: these are the instruction's own bytes.
    unsealed(|| unsafe { patch::overwrite(address, &PAUSE) });
}
