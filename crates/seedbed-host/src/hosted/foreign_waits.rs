//! The locks of an executable are in its own process, so `seedbed-exec` is asked about its deadlocks.

use std::cell::Cell;

use seedbed_format::Failure;
use seedbed_kernel::Kernel;
use seedbed_sim::panics::sites;

/// Looks at the suspended threads of an executable.
pub trait Examiner {
    /// A line for each thread that nothing can wake.
    ///
    /// # Errors
    /// Why it cannot be told whether there is a deadlock, in words that follow the node's name.
    fn deadlocked(&self, kernel: &Kernel) -> Result<Vec<String>, String>;
}

struct OfBoot(Cell<Option<&'static dyn Examiner>>);
// SAFETY: every boot has its own statics, and runs one thread at a time.
unsafe impl Sync for OfBoot {}
static EXAMINER: OfBoot = OfBoot(Cell::new(None));

/// Sets the examiner of the running boot.
pub fn examine_with(examiner: &'static dyn Examiner) {
    EXAMINER.0.set(Some(examiner));
}

/// The failure of the boot whose statics are in place, if it is an executable in a deadlock.
pub(super) fn find_deadlock(kernel: &Kernel) -> Result<Option<Failure>, String> {
    let lines = EXAMINER.0.get().map_or(Ok(Vec::new()), |examiner| examiner.deadlocked(kernel))?;
    Ok((!lines.is_empty()).then(|| {
        let mut failure = Failure {
            check: Failure::NO_DEADLOCK.into(),
            cause: "an executable's threads wait for each other".into(),
            circumstances: Vec::new(),
            subject: None,
            message: format!("nothing can wake some of its threads:\n  {}", lines.join("\n  ")),
            nodes: Vec::new(),
            location: None,
        };
        sites::add_to(&mut failure, None);
        failure
    }))
}
