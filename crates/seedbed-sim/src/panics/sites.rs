//! The site of a panic or of an unnamed wait, which tells it from every other in its group's id.
//!
//! What the optimiser keeps differs between profiles, and a line's number moves with most edits. So a site is named by a
//! digest of its statement's tokens, from a table that the scenario's attribute puts in the build.

use super::Code;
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
    /// As line tables do.
    byte: u32,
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
                    let [column, byte] = columns.map(u32::from);
                    found = Some(Token { digest, number, column, byte });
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
    name_by(at, token_at)
}

fn name_by(at: &Location, token_at: impl Fn(&Location, usize) -> Option<Token>) -> Option<String> {
    let shown = token_at(at, AS_SHOWN);
    if shown.as_ref().is_none_or(|it| it.column != at.column)
        && let Some(name) = name_in_bytes(at, token_at(at, IN_BYTES))
    {
        return name;
    }
    match shown {
        Some(Token { digest: 0, .. }) => None,
        Some(Token { digest, number, column, .. }) if column == at.column => {
            Some(format!("{digest:08x}:{number}"))
        }
        // Two columns never get one name, even if the compiler counts otherwise, as it does for wide characters.
        Some(Token { digest, number, column, .. }) => {
            Some(format!("{digest:08x}:{number}+{}", at.column - column))
        }
        None => Some(format!("{}:{}:{}", at.downloaded_file()?, at.line, at.column)),
    }
}

/// In code that another crate instantiates, the compiler counts a tab as one column. A location does not say that it has,
/// so the name of a `token` that begins there by that count is kept apart from those of the usual one.
fn name_in_bytes(at: &Location, token: Option<Token>) -> Option<Option<String>> {
    let Token { digest, number, .. } = token.filter(|it| it.byte == at.column && it.byte < it.column)?;
    Some((digest != 0).then(|| format!("{digest:08x}:{number}t")))
}

/// Adds the site of a panic to its circumstances.
pub fn add_panic(failure: &mut Failure, location: Option<&Location>, message: &str, code: &dyn Code) {
    let (origin, words) = (location.and_then(|at| code.origin(at)), super::words(message, code));
    // A token may begin there by either count. Line tables count in bytes, so the stack can tell which one is meant.
    let in_bytes = origin.as_ref().and_then(|at| {
        name_in_bytes(at, token_at(at, IN_BYTES))?.filter(|_| code.column_on_stack(at) == Some(at.column))
    });
    match in_bytes {
        Some(site) => add_named(failure, &site, &words),
        None => add_saying(failure, origin.as_ref(), &words),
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

#[cfg(test)]
mod tests {
    use super::*;

    /// One statement of three tokens, at 0, 2 and 9 characters: behind three tabs on line 1, and behind four on line 2.
    #[rustfmt::skip]
    static TABS: Sources = Sources { root: "/", is_test: true, flags: &[], files: &[("/tabs.rs", &[
        1, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0, 3, 13, 0, 4, 0, 15, 0, 6, 0, 22, 0, 13, 0,
        2, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0, 3, 17, 0, 5, 0, 19, 0, 7, 0, 26, 0, 14, 0,
    ])] };

    #[test]
    fn a_place_whose_tabs_were_counted_as_one_column_has_a_name_and_shares_it_with_no_other() {
        let name = |line, column| {
            name_by(&Location { file: "tabs.rs".into(), line, column }, |at, how| TABS.token(at, how))
        };
        for (shallow, deep) in [(4, 5), (6, 7), (15, 19), (22, 26)] {
            assert!(name(1, shallow).is_some() && name(1, shallow) == name(2, deep), "{shallow}");
        }
        let names = Vec::from_iter((1..40).filter_map(|column| name(1, column)));
        assert_eq!(std::collections::BTreeSet::from_iter(&names).len(), names.len(), "{names:?}");
    }
}
