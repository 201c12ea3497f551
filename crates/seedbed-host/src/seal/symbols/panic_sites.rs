//! What the executable tells about the place of a panic, for its [cause](seedbed_sim::panics).
//!
//! The stack cannot tell: the optimiser merges calls of the panic function, and the merged call has no line. The panic's
//! own location is always right, so everything is worked out from that.

use std::collections::BTreeSet;

use seedbed_format::Location;
use seedbed_sim::panics::{Code, Site, short_path, sites};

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

    fn site(&self, location: &Location) -> Site {
        outside(|| unsealed(|| remembered(("site", location), || find_site(location))))
    }

    fn caller(&self, location: &Location) -> Option<Site> {
        let find = || {
            let line = self.0.source()?.line()?;
            Some(Site { function: self.0.function_at(&line), column: line.column, earlier: 0, later: 0 })
        };
        let find_once = || remembered(("caller", Vec::from_iter(self.0.addresses())), find);
        source::is_plumbing(location).then(|| outside(|| unsealed(find_once))).flatten()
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

fn find_site(own: &Location) -> Site {
    let is_local = |file: &str| !file.starts_with('/');
    let is_like = |file: &str, line| {
        (file, line) != (own.file.as_str(), own.line)
            && (file == own.file
                || is_local(file) && is_local(&own.file) && short_path(file) == short_path(&own.file))
    };
    let others = locations_at(own.column).into_iter().filter(|&(file, line)| is_like(file, line));
    let others = others.map(|(file, line)| Location { file: file.into(), line, column: own.column });
    let places = Vec::from_iter(others.chain([own.clone()]));
    let mut functions = source::functions_around(&places);
    let function = functions.pop().flatten();
    let alike = places.iter().zip(functions).filter(|(_, other)| *other == function);
    let (earlier, later): (Vec<_>, Vec<_>) =
        alike.partition(|(at, _)| (&at.file, at.line) < (&own.file, own.line));
    Site { function, column: own.column, earlier: earlier.len(), later: later.len() }
}

/// The file and line of each place in this column at which the executable can panic.
///
/// The compiler stores each as a [`std::panic::Location`]: the address and length of a path, a line and a column.
fn locations_at(column: u32) -> BTreeSet<(&'static str, u32)> {
    let segments = Vec::from_iter(Executable::locate().constants());
    let text_at = |address: usize, length: usize| {
        let within =
            |bytes: &&'static [u8]| bytes.get(address.checked_sub(bytes.as_ptr().addr())?..)?.get(..length);
        str::from_utf8(segments.iter().find_map(within)?).ok()
    };
    // SAFETY: any eight bytes are a number.
    let records =
        segments.iter().flat_map(|bytes| unsafe { bytes.align_to::<usize>() }.1.array_windows::<3>());
    let records = records.filter(|[.., place]| place >> 32 == column as usize);
    records.filter_map(|&[address, length, place]| Some((text_at(address, length)?, place as u32))).collect()
}

#[test]
fn the_compilers_locations_are_found() {
    let here = std::hint::black_box(std::panic::Location::caller());
    assert!(locations_at(here.column()).contains(&(here.file(), here.line())));
}
