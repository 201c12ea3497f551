//! The threads that open a store. fjall panics on some kinds of damage, so a panic on one of them means damaged data.

use std::cell::Cell;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use crate::descriptors::DescriptorBudget;
use crate::ledger::store_error::StoreError;

thread_local! {
    static IS_OPENING: Cell<bool> = const { Cell::new(false) };
}

/// Whether this thread is opening a store. A panic there means damaged data, and must unwind so that a repair begins.
pub fn is_opening_store() -> bool {
    IS_OPENING.get()
}

/// Runs `open` with a thread for each core, unless descriptors are short: each thread has a file open. They are the
/// store's own, so that a disk which hangs holds up nothing else.
pub(super) fn on_threads<T: Send>(
    open: impl FnOnce() -> Result<T, StoreError> + Send,
) -> Result<T, StoreError> {
    let count =
        std::thread::available_parallelism()?.get().min(DescriptorBudget::of_this_process().cached_files);
    let threads = rayon::ThreadPoolBuilder::new().num_threads(count).start_handler(|_| IS_OPENING.set(true));
    let threads = threads.build().map_err(io::Error::other)?;
    catch_unwind(AssertUnwindSafe(|| threads.install(open)))
        .unwrap_or_else(|_| Err(StoreError::Damaged("reading it caused a panic".into())))
}

/// Runs `work` on a thread that ends with it, and that counts as opening a store if this one does.
pub(super) fn on_a_thread<T: Send>(work: impl FnOnce() -> T + Send) -> io::Result<T> {
    let is_opening = is_opening_store();
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, move || {
            IS_OPENING.set(is_opening);
            work()
        })?;
        Ok(thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_thread_that_opens_may_unwind_and_no_other() {
        let flags = on_threads(|| Ok(rayon::broadcast(|_| is_opening_store()))).unwrap();
        assert!(flags.into_iter().all(|flag| flag));
        assert!(!is_opening_store());
    }
}
