//! The process around the simulator, which guards node code and carries the log away.

use seedbed_format::log::Entry;
use seedbed_format::{Failure, Location, NodeId, VirtualTime};
use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// One call into a node's code.
#[derive(Clone, Copy, Debug)]
pub struct Activation {
    /// The node.
    pub node: NodeId,
    /// Which boot of it, from 1.
    pub boot: u32,
    /// What its clocks must say.
    pub now: VirtualTime,
    /// A key for any entropy that it takes from the system, derived from the event's cause.
    pub entropy: u64,
}

/// What the simulator needs from its process.
pub trait Host {
    /// Runs node code. While it runs, the simulator allocates only by growing buffers that exist.
    ///
    /// # Errors
    /// A failure, such as `no-panic` or `no-escape`, ends the run; no node is called or dropped after it.
    fn activate(&mut self, activation: Activation, code: &mut dyn FnMut()) -> Result<(), Box<Failure>>;

    /// Takes an entry that the attempt's filter selected.
    fn log(&mut self, entry: Entry);

    /// Where the scenario's own code has just panicked, if the host knows.
    fn panic_location(&mut self) -> Option<Location> {
        None
    }
}

/// A host that catches panics and guards nothing else. It hands log entries to a closure.
pub struct Unsealed<F>(pub F);

impl<F: FnMut(Entry)> Host for Unsealed<F> {
    fn activate(&mut self, activation: Activation, code: &mut dyn FnMut()) -> Result<(), Box<Failure>> {
        catch_unwind(AssertUnwindSafe(code)).map_err(|panic| {
            Box::new(Failure {
                check: "no-panic".into(),
                cause: "node code panicked".into(),
                message: panic_message(&*panic),
                nodes: vec![activation.node],
                location: None,
            })
        })
    }

    fn log(&mut self, entry: Entry) {
        (self.0)(entry);
    }
}

pub(crate) fn panic_message(panic: &(dyn Any + Send)) -> String {
    let text = panic.downcast_ref::<String>().map(String::as_str).or_else(|| panic.downcast_ref().copied());
    text.unwrap_or("a panic without a message").into()
}
