//! What a panic or a crash says, apart from its values.
//!
//! Its *cause* is for people, and for recognising it after its line was edited. So it has the message's opening words, and
//! no line or value. Where those words say too little, a detail follows in brackets.
//!
//! Its group's id has its [site](sites) and its [`words`] in place of the cause. Which words are values is a guess, so a list
//! can also name the [site alone](seedbed_format::Signature::site_group).

#[doc(hidden)]
pub mod sites;

use seedbed_format::Location;

const DETAIL: &str = " [";

/// Ids are looked for in this many of a message's first bytes, since each takes a search of the executable.
const IDS_WITHIN: usize = 256;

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

/// The stock messages that the user's own words may follow.
const WRAPPERS: [&str; 5] = [
    "assertion `left != right` failed: ",
    "assertion `left == right` failed: ",
    "internal error: entered unreachable code: ",
    "not implemented: ",
    "not yet implemented: ",
];
const UNWRAPPED_ERROR: &str = "called `Result::unwrap()` on an `Err` value: ";

/// What the executable tells about a panic. The defaults know nothing.
pub trait Code {
    /// Whether the text is written in the code, and so is no value.
    fn has_text(&self, _text: &str) -> bool {
        false
    }

    /// Whether the text is surely written nowhere in the code.
    fn lacks_text(&self, _text: &str) -> bool {
        false
    }

    /// Like [`has_text`](Self::has_text), but only where it does not end in the middle of a word.
    fn has_words(&self, _text: &str) -> bool {
        false
    }

    /// The name of the function around the location's [own line](Self::own_line), if the build has line tables.
    fn function(&self, _location: &Location) -> Option<String> {
        None
    }

    /// The location, or the line of the user's call if it is inside the standard library, tokio or seedbed.
    fn own_line(&self, location: Location) -> Location {
        location
    }

    /// The line outside the standard library, tokio and seedbed that the panic came from, if that is certain.
    fn origin(&self, location: &Location) -> Option<Location> {
        Some(location.clone())
    }

    /// The column, in bytes, of the stack's innermost frame on this line.
    fn column_on_stack(&self, _line: &Location) -> Option<u32> {
        None
    }
}

/// Code of which nothing is known.
pub(crate) struct Unknown;

impl Code for Unknown {}

/// The words of a clause, as far as its first value.
fn plain_words(clause: &str) -> String {
    let is_plain = |word: &&str| !word.contains(|c: char| c.is_ascii_digit() || "{[\"'".contains(c));
    clause.lines().next().unwrap_or_default().split(' ').take_while(is_plain).collect::<Vec<_>>().join(" ")
}

/// The message with a digit for each id that happens to have none. Such a word is hexadecimal or of mixed case, and the code
/// lacks it. Any code has two given letters, so for those it must lack them after words that it has.
fn with_plain_ids(message: &str, code: &dyn Code) -> String {
    let (mut result, mut before) = (String::new(), String::new());
    for whole in message.split_inclusive(|it: char| !it.is_alphanumeric()) {
        let word = whole.trim_end_matches(|it: char| !it.is_alphanumeric());
        let is_like_id = word.chars().all(|it| it.is_ascii_hexdigit())
            || word.contains(char::is_lowercase) && word.chars().skip(1).any(char::is_uppercase);
        let has_digit = word.contains(char::is_numeric);
        let is_id = is_like_id
            && !has_digit
            && result.len() < IDS_WITHIN
            && match word.len() {
                0 => false,
                1 | 2 => {
                    before.contains(char::is_alphabetic)
                        && code.has_text(&before)
                        && code.lacks_text(&(before.clone() + word))
                }
                _ => code.lacks_text(word),
            };
        result += if is_id { "0" } else { word };
        result += &whole[word.len()..];
        before = if is_id || has_digit { whole[word.len()..].into() } else { before + whole };
    }
    result
}

fn opening_words(message: &str) -> String {
    plain_words(message.split(": ").next().unwrap_or_default())
}

fn is_stock(message: &str) -> bool {
    opening_words(message).is_empty() || STOCK_OPENINGS.iter().any(|opening| message.starts_with(opening))
}

/// As much of a path as a cause has: the file's name, and the folder of a `mod.rs`.
fn short_path(path: &str) -> (Option<&str>, &str) {
    let mut parts = path.rsplit('/');
    let name = parts.next().unwrap_or_default();
    (parts.next().filter(|_| name == "mod.rs"), name)
}

/// The plain words of a clause, if it is a phrase. An error's or a state's `Debug` is a capitalised word by itself.
fn phrase(clause: &str) -> Option<String> {
    Some(plain_words(clause))
        .filter(|words| words.split(' ').take(2).any(|it| it.starts_with(char::is_lowercase)))
}

/// The words of `line` after its first `skipped` bytes that are not values: a phrase after a colon, and what the code has.
fn later_words(line: &str, skipped: usize, code: &dyn Code) -> Vec<String> {
    let after_colon = line.find(": ").map(|colon| colon + 2);
    let clause = after_colon.and_then(|start| Some(start..start + phrase(&line[start..])?.len()));
    let literals = [line, line.split(": ").next().unwrap_or_default()];
    let literal =
        literals.into_iter().find(|text| text.len() > skipped && code.has_text(text)).unwrap_or_default();
    let (mut words, mut start, mut depth, mut is_quoted) = (Vec::new(), 0, 0, false);
    // Where the present stretch of a template began. A value does not bring the space before it.
    let mut stretch = None;
    for whole in line.split(' ') {
        let word = whole.trim_end_matches([',', ':', ';', '.']);
        if start > skipped && !word.is_empty() {
            // A variant's name or a symbol may well be in some other text, so it counts only after words of this one.
            let is_letter = |c: char| {
                if stretch.is_some() { !c.is_numeric() } else { c.is_lowercase() || "_-'`".contains(c) }
            };
            let is_prose = depth == 0 && !is_quoted && word.chars().all(is_letter);
            let began = stretch.unwrap_or(start - 1);
            let is_value =
                !is_prose || is_common_value(word) || !code.has_words(&line[began..start + word.len()]);
            stretch = (!is_value).then_some(began);
            if !is_value || start < literal.len() || clause.as_ref().is_some_and(|it| it.contains(&start)) {
                words.push(word.to_owned());
            }
        }
        is_quoted ^= whole.matches('"').count() % 2 == 1;
        depth += whole.matches(['{', '[']).count() as i64 - whole.matches(['}', ']']).count() as i64;
        start += whole.len() + 1;
    }
    words
}

/// Whether a word is a truth value, or may be a short id in hexadecimal.
fn is_common_value(word: &str) -> bool {
    word.len() < 4 && word.chars().all(|c| c.is_ascii_hexdigit()) || ["true", "false"].contains(&word)
}

/// What tells a panic from others that open with the same words.
fn detail(message: &str, location: Option<&Location>, code: &dyn Code) -> Option<String> {
    let line = message.lines().next().unwrap_or_default();
    let is_in_library = location.is_some_and(|at| code.own_line(at.clone()) != *at);
    let wrapped = WRAPPERS.iter().find_map(|wrapper| line.strip_prefix(wrapper));
    let words = match wrapped.and_then(|own| Some((own, phrase(&opening_words(own))?))) {
        _ if is_in_library => None,
        Some((own, opening)) => Some([vec![opening.clone()], later_words(own, opening.len(), code)].concat()),
        None if is_stock(message) => None,
        None => Some(later_words(line, opening_words(line).len(), code)),
    };
    if let Some(words) = words {
        return Some(words.join(" ")).filter(|words| !words.is_empty());
    }
    let condition = message
        .strip_prefix("assertion failed: ")
        .map(|text| text.split_whitespace().collect::<Vec<_>>().join(" "));
    // One `unwrap()` at the top of a task can stand for every error beneath it.
    let error = line
        .strip_prefix(UNWRAPPED_ERROR)
        .and_then(|error| error.trim_start_matches('"').split(['(', '"']).next());
    let folder = location.and_then(|at| short_path(&at.file).0).map(|name| format!("in {name}/"));
    let function = location.and_then(|at| code.function(at)).map(|name| format!("in `{name}`"));
    let parts = [condition, error.map(opening_words), folder, function];
    let parts = Vec::from_iter(parts.into_iter().flatten().filter(|part| !part.is_empty()));
    Some(parts.join(", ")).filter(|detail| !detail.is_empty())
}

/// All that a panic's message says apart from its values. It tells apart the panics of one site, as in a helper.
pub fn words(message: &str, code: &dyn Code) -> String {
    let message = &with_plain_ids(message, code);
    let (line, opening) = (message.lines().next().unwrap_or_default(), opening_words(message));
    // These quote values that may look like prose.
    let has_quotes = ["called `", "assertion `", "byte index"].iter().any(|it| line.starts_with(it));
    let later = if has_quotes { Vec::new() } else { later_words(line, opening.len(), code) };
    let literal = Some(message.as_str()).filter(|it| it.trim().contains('\n') && code.has_text(it));
    let detail = detail(message, None, code).unwrap_or_default();
    [&opening, &later.join(" "), &detail, literal.unwrap_or_default()].join("\0")
}

/// A cause with a detail, if there is one.
pub fn with_detail(cause: String, detail: Option<String>) -> String {
    detail.map_or(cause.clone(), |detail| format!("{cause}{DETAIL}{detail}]"))
}

/// The cause of a node's panic.
pub fn of_node(message: &str, location: Option<&Location>, code: &dyn Code) -> String {
    let message = &with_plain_ids(message, code);
    let place = location.map_or(String::new(), |at| format!(" in {}", short_path(&at.file).1));
    let cause = format!("a node panicked{place}: {}", opening_words(message));
    with_detail(cause.trim_end_matches([':', ' ']).into(), detail(message, location, code))
}

/// The cause of a panic in the scenario's own code.
pub(crate) fn of_scenario(message: &str, location: Option<&Location>, code: &dyn Code) -> String {
    let message = &with_plain_ids(message, code);
    let parts =
        [Some(opening_words(message)).filter(|words| !words.is_empty()), detail(message, location, code)];
    let detail = parts.into_iter().flatten().reduce(|opening, detail| format!("{opening}: {detail}"));
    with_detail("the scenario's code panicked".into(), detail)
}

#[cfg(test)]
mod tests {
    use super::*;
    use seedbed_format::Failure;
    use std::collections::BTreeSet;

    /// An executable with one function.
    struct Function<'a>(&'a str);

    impl Code for Function<'_> {
        fn has_text(&self, text: &str) -> bool {
            [
                "peer 3 of 4",
                " lost its key to ",
                " sent twice",
                "step 1",
                "step 2",
                "broken: Table",
                "Idle",
                " true",
            ]
            .iter()
            .any(|literal| literal.contains(text))
        }

        fn has_words(&self, text: &str) -> bool {
            self.has_text(text)
        }

        fn function(&self, _: &Location) -> Option<String> {
            Some(self.0.into())
        }
    }

    fn cause(message: &str, file: &str, line: u32, column: u32, function: &str) -> String {
        of_node(message, Some(&Location { file: file.into(), line, column }), &Function(function))
    }

    #[test]
    fn words_tell_panics_apart_and_values_do_not() {
        let bugs: [&[&str]; _] = [
            &[
                "peer 3 lost its key to ada",
                "peer [1, 2] lost its key to Idle",
                "peer \"a b\" lost its key to true",
            ],
            &["peer 3 sent twice", "peer 10.0.0.1:80 sent twice: Os { code: 4, kind: Interrupted }"],
            &["step 1", "step 1: Idle"],
            &["step 2"],
            &["broken: Idle", "broken: Busy", "broken: 17"],
            &["broken: Table"],
            &["broken: The table lost an entry"],
            &["broken: Two leaders in term 3", "broken: Two leaders in term 4"],
            &["assertion `left != right` failed: The table lost an entry\n left: 1"],
            &["assertion `left != right` failed: Two leaders in one term\n left: 1"],
            &["assertion `left != right` failed: step 1"],
            &["assertion `left != right` failed: step 2"],
            &["assertion `left != right` failed: Idle", "assertion `left != right` failed: Busy"],
            &["internal error: entered unreachable code: a reply without a request"],
            &["internal error: entered unreachable code: a session without keys"],
            &["not yet implemented: eviction"],
            &["not yet implemented: compaction"],
            &[
                "called `Result::unwrap()` on an `Err` value: Timeout(3)",
                "called `Result::unwrap()` on an `Err` value: Timeout(Idle)",
            ],
            &["called `Result::unwrap()` on an `Err` value: BadSignature { from: 3 }"],
            &["called `Result::unwrap()` on an `Err` value: \"no route\""],
        ];
        let causes = bugs.map(|messages| {
            let causes =
                BTreeSet::from_iter(messages.iter().map(|message| cause(message, "a.rs", 1, 9, "f")));
            assert_eq!(causes.len(), 1, "{causes:#?}");
            causes
        });
        assert_eq!(BTreeSet::from_iter(&causes).len(), causes.len(), "{causes:#?}");
    }

    #[test]
    fn no_words_of_a_user_are_lost_from_an_id_whatever_they_resemble() {
        struct Literals;
        impl Code for Literals {
            fn has_text(&self, _: &str) -> bool {
                true
            }
        }
        let parts = [
            "number of peers",
            "number 1 of 2",
            "at column 3",
            "in `f`",
            "in src/",
            "attempt to",
            "internal error",
            "7 keys",
        ];
        let at = Location { file: "/registry/src/index/a-1.0.0/src/lib.rs".into(), line: 1, column: 1 };
        let mut ids = BTreeSet::new();
        for (one, other) in parts.iter().flat_map(|one| parts.map(|other| (one, other))) {
            let message = format!("{one}{}{other}", [": ", ", ", " [", "\n", " "][ids.len() % 5]);
            assert!(ids.insert(id(&message, &at, &Literals)), "{message}");
        }
    }

    fn id(message: &str, at: &Location, code: &dyn Code) -> seedbed_format::GroupId {
        let mut failure = Failure {
            check: Failure::NO_PANIC.into(),
            cause: of_node(message, Some(at), code),
            circumstances: Vec::new(),
            subject: None,
            message: message.into(),
            nodes: Vec::new(),
            location: None,
        };
        sites::add_saying(&mut failure, Some(at), &words(message, code));
        failure.signature().group()
    }

    #[test]
    fn a_downloaded_line_has_an_id_for_each_package_version_and_file_wherever_cargo_keeps_it() {
        let files = [
            "registry/src/$/a-1.0.0/src/lib.rs",
            "registry/src/$/a-1.0.1/src/lib.rs",
            "registry/src/$/b-1.0.0/src/lib.rs",
            "registry/src/$/b-1.0.0/src/x/lib.rs",
            "git/checkouts/a-$/0123abc/src/lib.rs",
            "git/checkouts/a-$/4567def/src/lib.rs",
            "git/checkouts/a-$/4567def/b/src/lib.rs",
        ];
        let ids = |machine: &str| {
            let at = |file: &str| Location {
                file: format!("/$/.cargo/{file}").replace('$', machine),
                line: 2,
                column: 5,
            };
            files.map(|file| id("explicit panic", &at(file), &Unknown))
        };
        assert_eq!(ids("here"), ids("there"));
        assert_eq!(BTreeSet::from(ids("here")).len(), files.len());
    }

    #[test]
    fn a_cause_outlives_lines_folders_and_values() {
        let expected = "a node panicked in table.rs: index out of bounds [in `evict`]";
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
        assert_eq!(of_node("17", None, &Unknown), "a node panicked");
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
            cause(unwrap, "table/mod.rs", 1, 9, "g"),
            cause(unwrap, "session/mod.rs", 1, 9, "f"),
        ];
        assert_eq!(BTreeSet::from_iter(&causes).len(), causes.len(), "{causes:#?}");
    }
}
