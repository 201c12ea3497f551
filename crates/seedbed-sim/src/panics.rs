//! The cause of a panic or a crash, which names its group.
//!
//! It must tell different bugs apart, and outlive seeds and most edits. So it has the message's opening words, and no
//! line or value. Where those words say too little, a detail follows in brackets. Release 0.2.0 had no such detail.

use seedbed_format::{Failure, Former, Location};

const DETAIL: &str = " [";

/// How the standard library's messages begin. Each is the same wherever it comes from.
const STOCK_OPENINGS: [&str; 23] = [
    "RefCell already",
    "a panic without a message",
    "already borrowed",
    "already mutably borrowed",
    "assertion `",
    "assertion failed",
    "attempt to ",
    "byte index",
    "called `",
    "cannot sample empty range",
    "capacity overflow",
    "copy_from_slice",
    "explicit panic",
    "index out of bounds",
    "insertion index",
    "internal error",
    "no entry found for key",
    "not implemented",
    "not yet implemented",
    "overflow when ",
    "range ",
    "removal index",
    "slice index",
];

/// The words of a clause, as far as its first value.
fn plain_words(clause: &str) -> String {
    let is_plain = |word: &&str| !word.contains(|c: char| c.is_ascii_digit() || "{[\"'".contains(c));
    clause.lines().next().unwrap_or_default().split(' ').take_while(is_plain).collect::<Vec<_>>().join(" ")
}

fn opening_words(message: &str) -> String {
    plain_words(message.split(": ").next().unwrap_or_default())
}

fn is_stock(message: &str) -> bool {
    opening_words(message).is_empty() || STOCK_OPENINGS.iter().any(|opening| message.starts_with(opening))
}

fn file_name(location: &Location) -> &str {
    location.file.rsplit('/').next().unwrap_or_default()
}

/// What tells a panic from others that open with the same words. `function` names the one that it is in, if that is known.
fn detail(
    message: &str,
    location: Option<&Location>,
    function: impl FnOnce() -> Option<String>,
) -> Option<String> {
    let rest = message.lines().next().and_then(|line| line.split_once(": ")).map_or("", |(_, rest)| rest);
    // What follows a colon is often an error's `Debug`, which starts with a capital.
    let own_words = Some(plain_words(rest)).filter(|words| words.starts_with(char::is_lowercase));
    if !is_stock(message) || message.starts_with("assertion `") && own_words.is_some() {
        return own_words;
    }
    let condition = message
        .strip_prefix("assertion failed: ")
        .map(|text| text.split_whitespace().collect::<Vec<_>>().join(" "));
    let column = location.filter(|_| condition.is_none()).map(|at| format!("at column {}", at.column));
    let is_module = |at: &&Location| matches!(file_name(at), "mod.rs");
    let folder = location
        .filter(is_module)
        .and_then(|at| at.file.rsplit('/').nth(1))
        .map(|name| format!("in {name}/"));
    let parts = [condition, folder, function().map(|name| format!("in `{name}`")), column];
    Some(parts.into_iter().flatten().collect::<Vec<_>>().join(", ")).filter(|detail| !detail.is_empty())
}

/// A cause with a detail, if there is one.
pub fn with_detail(cause: String, detail: Option<String>) -> String {
    detail.map_or(cause.clone(), |detail| format!("{cause}{DETAIL}{detail}]"))
}

/// The cause of a node's panic. `function` is called only if the message does not say where the panic is.
pub fn of_node(
    message: &str,
    location: Option<&Location>,
    function: impl FnOnce() -> Option<String>,
) -> String {
    let place = location.map_or(String::new(), |at| format!(" in {}", file_name(at)));
    let cause = format!("a node panicked{place}: {}", opening_words(message));
    with_detail(cause.trim_end_matches([':', ' ']).into(), detail(message, location, function))
}

/// The cause of a panic in the scenario's own code.
pub(crate) fn of_scenario(message: &str, location: Option<&Location>) -> String {
    let parts =
        [Some(opening_words(message)).filter(|words| !words.is_empty()), detail(message, location, || None)];
    let detail = parts.into_iter().flatten().reduce(|opening, detail| format!("{opening}: {detail}"));
    with_detail("the scenario's code panicked".into(), detail)
}

/// What release 0.2.0 called a panic or a crash, if that differs. Its id still counts only if a node's own words named it.
pub(crate) fn former(failure: &Failure) -> Option<Former> {
    let (cause, _) = failure.cause.split_once(DETAIL)?;
    let is_accepted = failure.check == Failure::NO_PANIC && !is_stock(&failure.message);
    Some(Former { check: failure.check.clone(), cause: cause.into(), is_accepted })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cause(message: &str, file: &str, line: u32, column: u32, function: &str) -> String {
        of_node(message, Some(&Location { file: file.into(), line, column }), || Some(function.into()))
    }

    #[test]
    fn a_cause_outlives_lines_folders_and_values() {
        let expected = "a node panicked in table.rs: index out of bounds [in `evict`, at column 9]";
        assert_eq!(
            cause("index out of bounds: the len is 3 but the index is 3", "src/table.rs", 10, 9, "evict"),
            expected
        );
        assert_eq!(
            cause("index out of bounds: the len is 0 but the index is 7", "copy/table.rs", 12, 9, "evict"),
            expected
        );
        for message in ["no session with 127.0.0.2:9000", "no session with: Timeout"] {
            assert_eq!(cause(message, "a.rs", 1, 1, "f"), "a node panicked in a.rs: no session with");
        }
        assert_eq!(of_node("17", None, || None), "a node panicked");
    }

    #[test]
    fn panics_that_plainly_differ_have_different_causes() {
        let unwrap = "called `Option::unwrap()` on a `None` value";
        let causes = [
            cause("assertion failed: !self.table.is_empty()", "peer.rs", 1, 9, "f"),
            cause("assertion failed: self.records[0] > self.records[1]", "peer.rs", 1, 9, "f"),
            cause("assertion `left == right` failed: one count\n  left: 1\n right: 2", "peer.rs", 1, 9, "f"),
            cause(
                "assertion `left == right` failed: another count\n  left: 1\n right: 2",
                "peer.rs",
                1,
                9,
                "f",
            ),
            cause("broken: the table is empty", "peer.rs", 1, 9, "f"),
            cause("broken: the table is full", "peer.rs", 1, 9, "f"),
            cause(unwrap, "table/mod.rs", 1, 9, "f"),
            cause(unwrap, "table/mod.rs", 1, 12, "f"),
            cause(unwrap, "table/mod.rs", 1, 9, "g"),
            cause(unwrap, "session/mod.rs", 1, 9, "f"),
        ];
        assert_eq!(std::collections::BTreeSet::from_iter(&causes).len(), causes.len(), "{causes:#?}");
    }
}
