//! The site of a panic or of an unnamed wait, which tells it from every other in its group's id.
//!
//! What the optimiser keeps differs between profiles, and a line's number moves with most edits. So a site is named by a
//! digest of its statement's tokens, from a table that the scenario's attribute puts in the build.

use seedbed_format::{Digest, Failure, Location};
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
    /// Each file's path and table. A row is for some tokens of one statement on one line, and is little-endian. It has four
    /// bytes each for the line, the digest (0 for an unknown site) and the first token's number, one for the count of tokens,
    /// and four for each token: its column as a panic counts it, and as line tables do.
    pub files: &'static [(&'static str, &'static [u8])],
    /// The compiler's flags that decide what they mean.
    pub flags: &'static [&'static str],
}

const AS_SHOWN: usize = 0;
const IN_BYTES: usize = 1;

struct Token {
    digest: u32,
    number: u32,
    /// As a panic counts it.
    column: u32,
}

impl Sources {
    /// The last token that begins no later than a location, whose column is counted in one of the two ways.
    fn token(&self, at: &Location, counting: usize) -> Option<Token> {
        let mut path = PathBuf::new();
        for part in Path::new(self.root).join(&at.file).components() {
            if part == Component::ParentDir { _ = path.pop() } else { path.push(part) }
        }
        // Remapping can give two files one path.
        let mut files = self.files.iter().filter(|(file, _)| Path::new(file) == path).map(|(_, lines)| lines);
        let mut table = *files.next().filter(|&table| files.all(|other| other == table))?;
        let (wanted, mut found) = (u16::try_from(at.column).ok().filter(|&it| it < u16::MAX)?, None);
        while let Some((&[ref fields @ .., count], rest)) = table.split_first_chunk::<13>() {
            let [line, digest, first] = [0, 1, 2].map(|it| u32::from_le_bytes(fields.as_chunks().0[it]));
            let tokens;
            (tokens, table) = rest.split_at(4 * usize::from(count));
            for (number, &[a, b, c, d]) in (first..).zip(tokens.as_chunks().0) {
                let columns = [[a, b], [c, d]].map(u16::from_le_bytes);
                if line == at.line && columns[counting] <= wanted {
                    found = Some(Token { digest, number, column: columns[AS_SHOWN].into() });
                }
            }
        }
        found
    }
}

fn token_at(at: &Location, counting: usize) -> Option<Token> {
    let mut tables = SOURCES.iter().filter(|it| it.is_test).chain(SOURCES.iter().filter(|it| !it.is_test));
    tables.find_map(|table| table.token(at, counting))
}

/// A location from the line tables, with the column that a panic there would have.
pub fn from_line_tables(at: Location) -> Location {
    Location { column: token_at(&at, IN_BYTES).map_or(at.column, |it| it.column), ..at }
}

/// The name of a place in the code.
///
/// One version of a downloaded file never changes, so its line's number serves. In any other file that the tables lack, a
/// new line could take that number, so the site is [unknown](Failure::AT_UNKNOWN_SITE).
pub fn name_of(at: &Location) -> Option<String> {
    match token_at(at, AS_SHOWN) {
        Some(Token { digest: 0, .. }) => None,
        Some(Token { digest, number, column }) if column == at.column => {
            Some(format!("{digest:08x}:{number}"))
        }
        // Two columns never get one name, even if the compiler counts otherwise, as it does for wide characters.
        Some(Token { digest, number, column }) => {
            Some(format!("{digest:08x}:{number}+{}", at.column - column))
        }
        None => Some(format!("{}:{}:{}", at.downloaded_file()?, at.line, at.column)),
    }
}

/// Adds the site of a failure that is no panic to its circumstances, given the line that it surely came from.
pub fn add_to(failure: &mut Failure, origin: Option<&Location>) {
    add_saying(failure, origin, &failure.cause.clone());
}

/// The same, for a failure whose id has these `words` in place of its cause.
pub fn add_saying(failure: &mut Failure, origin: Option<&Location>, words: &str) {
    let unknown = &Failure::AT_UNKNOWN_SITE[Failure::AT_SITE.len()..];
    let site = match (origin.and_then(name_of), origin.or(failure.location.as_ref())) {
        (Some(site), _) => site,
        (None, Some(at)) => {
            format!("{unknown}, near {}:{}:{}", super::short_path(&at.file).1, at.line, at.column)
        }
        (None, None) => unknown.into(),
    };
    add_named(failure, &site, words);
}

/// The same, for a site that has this name.
pub fn add_named(failure: &mut Failure, site: &str, words: &str) {
    let words = Digest::of(words.as_bytes());
    failure.circumstances.insert(0, format!("{}{site}{}{words:.8}", Failure::AT_SITE, Failure::BEFORE_WORDS));
}
