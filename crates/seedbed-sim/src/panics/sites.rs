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
    /// bytes each for the line, the digest and the first token's number, one that is 1 if their sites are shared, one for the
    /// count of tokens, and four for each token: its column as a panic counts it, and as line tables do.
    pub files: &'static [(&'static str, &'static [u8])],
    /// The compiler's flags that decide what they mean.
    pub flags: &'static [&'static str],
}

const AS_SHOWN: usize = 0;
const IN_BYTES: usize = 1;

struct Token {
    digest: u32,
    number: u32,
    is_shared: bool,
    /// As a panic counts it.
    column: u32,
    /// As line tables do.
    byte: u32,
}

impl Token {
    /// The name of a place that is this many columns behind its start. Nothing is known of a place between tokens.
    fn name(&self, offset: u32) -> String {
        let Self { digest, number, .. } = self;
        match offset {
            0 if !self.is_shared => format!("{digest:08x}:{number}"),
            0 => format!("{}{digest:08x}:{number}", Failure::SHARED),
            _ => format!("{}{digest:08x}:{number}+{offset}", Failure::SHARED),
        }
    }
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
        while let Some((&[ref fields @ .., is_shared, count], rest)) = table.split_first_chunk::<14>() {
            let [line, digest, first] = [0, 1, 2].map(|it| u32::from_le_bytes(fields.as_chunks().0[it]));
            let tokens;
            (tokens, table) = rest.split_at(4 * usize::from(count));
            for (number, &[a, b, c, d]) in (first..).zip(tokens.as_chunks().0) {
                let columns = [[a, b], [c, d]].map(u16::from_le_bytes);
                if line == at.line && columns[counting] <= wanted {
                    let [column, byte] = columns.map(u32::from);
                    found = Some(Token { digest, number, is_shared: is_shared != 0, column, byte });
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
    match (token_at(at, AS_SHOWN), behind_narrow_tabs(at, token_at(at, IN_BYTES))) {
        (Some(usual), _) if usual.column == at.column => Some(usual.name(0)),
        (_, Some(narrow)) => Some(narrow.name(0)),
        (Some(usual), None) => Some(usual.name(at.column - usual.column)),
        (None, None) => Some(format!("{}:{}:{}", at.downloaded_file()?, at.line, at.column)),
    }
}

/// The `token`, if it begins at the location when a tab is one column. The compiler counts so in code that another crate
/// instantiates, and a location does not say that it has.
fn behind_narrow_tabs(at: &Location, token: Option<Token>) -> Option<Token> {
    token.filter(|it| it.byte == at.column && it.byte < it.column)
}

/// The name of a location at which a token begins by each count of its tabs. Line tables count in bytes, so the stack may tell
/// which is meant. Otherwise the site is shared, and is that of the whole statement.
fn name_of_either(
    at: &Location,
    token_at: impl Fn(&Location, usize) -> Option<Token>,
    column_on_stack: impl FnOnce() -> Option<u32>,
) -> Option<String> {
    let narrow = behind_narrow_tabs(at, token_at(at, IN_BYTES))?;
    let usual = token_at(at, AS_SHOWN).filter(|it| it.column == at.column)?;
    Some(match column_on_stack() {
        Some(byte) if byte == narrow.byte => narrow.name(0),
        Some(byte) if byte == usual.byte => usual.name(0),
        _ if usual.digest == narrow.digest => format!("{}{:08x}", Failure::SHARED, usual.digest),
        _ => format!("{}{:08x} or {:08x}", Failure::SHARED, usual.digest, narrow.digest),
    })
}

/// Adds the site of a panic to its circumstances.
pub fn add_panic(failure: &mut Failure, location: Option<&Location>, message: &str, code: &dyn Code) {
    let (origin, words) = (location.and_then(|at| code.origin(at)), super::words(message, code));
    let own = origin.as_ref().filter(|&at| Some(at) == location);
    match own.and_then(|at| name_of_either(at, token_at, || code.column_on_stack(at))) {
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
        // Its line's number would move with most edits.
        (None, Some(at)) => format!("{unknown}, near {}", super::short_path(&at.file).1),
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
        1, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0, 0, 3, 13, 0, 4, 0, 15, 0, 6, 0, 22, 0, 13, 0,
        2, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0, 0, 3, 17, 0, 5, 0, 19, 0, 7, 0, 26, 0, 14, 0,
    ])] };

    fn name(line: u32, column: u32, on_stack: Option<u32>) -> Option<String> {
        let at = Location { file: "tabs.rs".into(), line, column };
        let token_at = |at: &Location, how| TABS.token(at, how);
        name_of_either(&at, token_at, || on_stack).or_else(|| name_by(&at, token_at))
    }

    #[test]
    fn an_unknown_site_keeps_its_id_wherever_it_moves_in_its_file() {
        let signature = |file: &str, line, column| {
            let at = Location { file: file.into(), line, column };
            let mut failure = Failure {
                check: Failure::NO_PANIC.into(),
                cause: String::new(),
                circumstances: Vec::new(),
                subject: None,
                message: String::new(),
                nodes: Vec::new(),
                location: Some(at.clone()),
            };
            add_saying(&mut failure, Some(&at), "a bad tag");
            failure.signature()
        };
        let before = signature("src/wire.rs", 13, 10);
        assert!(before.is_vague());
        assert_eq!(signature("src/wire.rs", 14, 17).group(), before.group());
        assert_ne!(signature("src/table.rs", 13, 10).group(), before.group());
    }

    #[test]
    fn a_place_has_its_tokens_name_however_its_tabs_were_counted() {
        for (line, column, token) in
            [(1, 4, 0), (2, 5, 0), (1, 6, 1), (2, 7, 1), (2, 14, 2), (1, 15, 1), (2, 26, 2)]
        {
            assert_eq!(name(line, column, None), Some(format!("00000007:{token}")));
        }
    }

    #[test]
    fn a_place_that_may_be_either_of_two_tokens_is_shared_unless_the_stack_tells() {
        assert_eq!(name(1, 13, Some(4)).unwrap(), "00000007:0");
        assert_eq!(name(1, 13, Some(13)).unwrap(), "00000007:2");
        for on_stack in [None, Some(6)] {
            assert_eq!(name(1, 13, on_stack).unwrap(), "shared 00000007");
        }
    }
}
