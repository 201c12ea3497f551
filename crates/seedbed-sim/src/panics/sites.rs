//! The site of a panic or of an unnamed wait, which tells it from every other in its group's id.
//!
//! What the optimiser keeps differs between profiles, and a line's number moves with most edits. So a site is named by a
//! digest of its line's text, from a table that the scenario's attribute puts in the build.

use seedbed_format::{Failure, Location};
use std::path::{Component, Path, PathBuf};

/// A table from each crate of the executable that has scenarios.
#[linkme::distributed_slice]
pub static SOURCES: [Sources];

/// The lines of a crate's package, and of the packages that it depends on by path.
pub struct Sources {
    /// The folder from which the compiler's relative paths count.
    pub root: &'static str,
    /// Whether it is the test target's, which is compiled last and so is up to date.
    pub is_test: bool,
    /// Each file's path, and for each of its lines the indentation and four bytes of digest.
    pub files: &'static [(&'static str, &'static [u8])],
}

impl Sources {
    fn site(&self, at: &Location) -> Option<String> {
        let mut path = PathBuf::new();
        for part in Path::new(self.root).join(&at.file).components() {
            if part == Component::ParentDir { _ = path.pop() } else { path.push(part) }
        }
        // Remapping can give two files one path.
        let mut files = self.files.iter().filter(|(file, _)| Path::new(file) == path).map(|(_, lines)| lines);
        let lines = files.next().filter(|&lines| files.all(|other| other == lines))?;
        let &[indentation, digest @ ..] = lines.as_chunks::<5>().0.get(at.line.checked_sub(1)? as usize)?;
        Some(format!("{:08x}:{}", u32::from_be_bytes(digest), at.column.saturating_sub(indentation.into())))
    }
}

/// Adds a failure's site to its circumstances, given the line that it surely came from.
///
/// Downloaded code never changes, so its line's number serves. In any other file that the tables lack, a new line could
/// take that number, so the site is [unknown](Failure::AT_UNKNOWN_SITE).
pub fn add_to(failure: &mut Failure, origin: Option<&Location>) {
    let numbered = |at: &Location| format!("{}:{}:{}", super::short_path(&at.file).1, at.line, at.column);
    let site = origin.and_then(|at| {
        let mut tables =
            SOURCES.iter().filter(|it| it.is_test).chain(SOURCES.iter().filter(|it| !it.is_test));
        tables.find_map(|table| table.site(at)).or_else(|| at.dependency().map(|_| numbered(at)))
    });
    let circumstance = match (site, origin.or(failure.location.as_ref())) {
        (Some(site), _) => format!("{}{site}", Failure::AT_SITE),
        (None, Some(near)) => format!("{}, near {}", Failure::AT_UNKNOWN_SITE, numbered(near)),
        (None, None) => Failure::AT_UNKNOWN_SITE.into(),
    };
    failure.circumstances.insert(0, circumstance);
}
