//! Printing `tracing` events without letting the log level change a run.
//!
//! A disabled event skips the evaluation of its arguments, which may allocate or make a map. So every
//! event is enabled, and only the printing is filtered. Printing uses the simulator's heap.

use std::cell::OnceCell;
use std::fmt::{self, Write};

use tracing::field::Field;
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Metadata, Subscriber};
use tracing_subscriber::filter::Targets;

use super::heap::Heap;
use super::output;
use super::state::seal_state;

seal_state! {
    static FILTER: OnceCell<Targets> = OnceCell::new();
}

/// Chooses the events to print. A filter that does not parse is reported, and prints none.
pub(super) fn set_filter(filter: &str) {
    match filter.parse() {
        Ok(targets) => _ = FILTER.set(targets),
        Err(error) => _ = output::print(format!("ignoring the log filter `{filter}`: {error}\n").as_bytes()),
    }
}

/// Takes the events of whoever owns the live thread-locals. A global subscriber that the code under
/// test installs later is accepted and hears nothing.
pub(super) fn subscribe() {
    std::mem::forget(tracing::subscriber::set_default(Printer));
}

struct Printer;

impl Subscriber for Printer {
    fn enabled(&self, _: &Metadata<'_>) -> bool {
        true
    }

    fn event(&self, event: &Event<'_>) {
        let (target, level) = (event.metadata().target(), event.metadata().level());
        if !FILTER.get().is_some_and(|filter| filter.would_enable(target, level)) {
            return;
        }
        Heap::SIMULATOR.during(|| {
            let mut line = format!("{level:>5} {target}:");
            event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
                _ = match field.name() {
                    "message" => write!(line, " {value:?}"),
                    name => write!(line, " {name}={value:?}"),
                };
            });
            output::print((line + "\n").as_bytes());
        });
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}
