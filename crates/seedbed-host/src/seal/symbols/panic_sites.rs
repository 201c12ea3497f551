//! What the executable tells about the place of a panic, for its [cause](seedbed_sim::panics).
//!
//! The stack cannot tell: the optimiser merges calls of the panic function, and the merged call has no line. The panic's
//! own location is always right, so everything is worked out from that.

use seedbed_format::Location;
use seedbed_sim::panics::{Code, sites};

use super::executable::Executable;
use super::memo::remembered;
use super::source::{self, Backtrace};
use crate::seal::outside::outside;
use crate::seal::state::unsealed;

/// The running executable, and its stack at a panic.
pub(crate) struct Panicked(pub(crate) Backtrace);

impl Code for Panicked {
    fn has_text(&self, text: &str) -> bool {
        has_constant(text, |_| true)
    }

    fn lacks_text(&self, text: &str) -> bool {
        !self.has_text(text)
    }

    fn has_words(&self, text: &str) -> bool {
        has_constant(text, |next| !next.is_some_and(u8::is_ascii_lowercase))
    }

    fn function(&self, location: &Location) -> Option<String> {
        let line = self.own_line(location.clone());
        let (key, find): (_, &dyn Fn() -> _) = match line == *location {
            true => (Vec::new(), &|| source::function_around(&line)),
            false => (Vec::from_iter(self.0.addresses()), &|| self.0.function_at(&line)),
        };
        outside(|| unsealed(|| remembered(("function", &line, key), find)))
    }

    fn own_line(&self, location: Location) -> Location {
        let find =
            || remembered(("own line", Vec::from_iter(self.0.addresses())), || self.0.source()?.line());
        source::is_plumbing(&location).then(|| outside(|| unsealed(find))).flatten().unwrap_or(location)
    }

    fn column_on_stack(&self, line: &Location) -> Option<u32> {
        let key = || ("column", line, Vec::from_iter(self.0.addresses()));
        outside(|| unsealed(|| remembered(key(), || self.0.column_on(line))))
    }

    fn origin(&self, location: &Location) -> Option<Location> {
        if !source::is_plumbing(location) {
            return Some(location.clone());
        }
        let find = || {
            remembered(("origin", Vec::from_iter(self.0.addresses())), || {
                self.0.call_into(location).map(sites::from_line_tables)
            })
        };
        outside(|| unsealed(find))
    }
}

/// Whether the executable has this text before a byte that `may_follow`.
fn has_constant(text: &str, may_follow: fn(Option<&u8>) -> bool) -> bool {
    let is_in = |bytes: &[u8]| {
        memchr::memmem::find_iter(bytes, text).any(|at| may_follow(bytes.get(at + text.len())))
    };
    outside(|| unsealed(|| Executable::locate().constants().any(is_in)))
}
