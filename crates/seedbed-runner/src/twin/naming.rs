//! What a report calls an input or an output. Names only sort differences: none decides whether there is one.
//!
//! Ids are made of these names, and users keep ids, so they must stay as they are.

use std::collections::HashSet;

use seedbed_format::deed::{Input, Output};

/// A text of so many hexadecimal digits is no word, even if it happens to have only letters.
const HEX_DIGITS_MIN: usize = 6;
/// How many words a kind may have, and how many characters each.
const KIND_WORDS_MAX: usize = 8;
const WORD_LENGTH_MAX: usize = 32;

/// The sort of an output and its first word. See [`seedbed_format::Difference::family`].
pub(super) fn family(output: &Output) -> (&'static str, &str) {
    match output {
        Output::Datagram(sent) => ("datagram", sent.kind.name()),
        Output::Event(value) => ("event", first_word(value.text())),
        Output::Value(name, _) => ("value", first_word(name)),
        Output::Exit(text) => ("exit", first_word(text)),
    }
}

pub(super) fn joined((sort, name): (&str, &str)) -> String {
    format!("{sort} {name}").trim_end().into()
}

/// The sort of an output and its first distinct words, apart from the names of `nodes`.
pub(super) fn kind(output: &Output, nodes: &HashSet<String>) -> String {
    let texts = match output {
        Output::Datagram(_) => return joined(family(output)),
        Output::Event(value) => [value.text(), ""],
        Output::Value(name, value) => [name, value.text()],
        Output::Exit(text) => [text, ""],
    };
    // The log writes the number of a request as `req=17`.
    let mut seen = HashSet::from(["req"]);
    let words = texts.into_iter().flat_map(words).filter(|&word| !nodes.contains(word) && seen.insert(word));
    Vec::from_iter([family(output).0].into_iter().chain(words.take(KIND_WORDS_MAX))).join(" ")
}

pub(super) fn noun(input: &Input) -> String {
    match input {
        Input::Datagram { kind, .. } => joined(("a datagram", kind.name())),
        Input::Command(value) => joined(("a command", first_word(value.text()))),
        Input::Other { noun, .. } => noun.clone(),
    }
}

/// A story too takes the first word of an event to be its kind.
fn first_word(text: &str) -> &str {
    words(text).next().unwrap_or_default()
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    let is_inside = |character: char| character.is_alphanumeric() || matches!(character, '_' | '.' | '-');
    text.split(move |character| !is_inside(character)).map(|it| it.trim_matches('.')).filter(|it| is_word(it))
}

fn is_word(token: &str) -> bool {
    let is_hex = token.len() >= HEX_DIGITS_MIN && token.bytes().all(|byte| byte.is_ascii_hexdigit());
    // The name of a type or a variant may have digits, as `V4` and `Ipv6Addr` do.
    let is_name = || token.starts_with(char::is_uppercase) && token.matches(char::is_numeric).count() == 1;
    token.starts_with(char::is_alphabetic)
        && token.chars().count() <= WORD_LENGTH_MAX
        && !is_hex
        && (!token.contains(char::is_numeric) || is_name())
}
