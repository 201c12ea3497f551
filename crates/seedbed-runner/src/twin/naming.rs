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
        Output::Value(name, _) => ("value", words_of_name(name).next().unwrap_or_default()),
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
    let own = Some(family(output).1).filter(|it| !it.is_empty());
    let words = own
        .into_iter()
        .chain(texts.into_iter().flat_map(words))
        .filter(|&word| !nodes.contains(word) && seen.insert(word));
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
    // A variant may have any digits.
    let variant = words_of_name(text).next().filter(|_| text.starts_with(char::is_uppercase));
    variant.or_else(|| words(text).next()).unwrap_or_default()
}

/// The words of a value's name, which may have digits. Numbers and keys are none.
pub(super) fn words_of_name(name: &str) -> impl Iterator<Item = &str> {
    let is_inside = |character: char| character.is_alphanumeric() || matches!(character, '_' | '.' | '-');
    name.split(move |character| !is_inside(character)).map(|it| it.trim_matches('.')).filter(|token| {
        let is_hex = token.len() >= HEX_DIGITS_MIN && token.bytes().all(|byte| byte.is_ascii_hexdigit());
        token.starts_with(char::is_alphabetic) && token.chars().count() <= WORD_LENGTH_MAX && !is_hex
    })
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    words_of_name(text).filter(|word| match word.matches(char::is_numeric).count() {
        0 => true,
        // The name of a type or a variant may have a digit, as `V4` and `Ipv6Addr` do.
        digits => digits == 1 && word.starts_with(char::is_uppercase),
    })
}
