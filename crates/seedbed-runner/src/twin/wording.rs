//! What the text of an output says.
//!
//! A harmless edit may draw other random numbers, so only words and the names of nodes must be the same in two builds.
//! Its *details* are its numbers, its other values, their order and its shape. They are compared too, but a run goes on being compared
//! when they differ. Spelling only says which is which: whether a value is a key is seen by drawing again.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use super::slots::{Cursor, Slot};

/// A text of so many hexadecimal digits is no word, even if it happens to have only letters.
const HEX_DIGITS_MIN: usize = 6;
/// A number with more digits before its point may be an id, so all that is known is that it exceeds the shorter ones.
const DIGITS_MAX: usize = 10;
/// How many words a kind may have, and how many characters each.
const KIND_WORDS_MAX: usize = 8;
const WORD_LENGTH_MAX: usize = 32;
/// So many characters of base64 are one token, although they have a `+` or a `/`.
const BASE64_LENGTH_MIN: usize = 20;
/// The log writes a request's id as `req=17`.
const REQUEST_ID: &str = "req";

/// The parts of one text.
#[derive(Debug, Default)]
pub(super) struct Wording<'a> {
    /// Its distinct words, in order.
    words: Vec<&'a str>,
    /// Its words and nodes, sorted.
    pub items: Vec<&'a str>,
    /// The same, in the order of the text.
    sequence: Vec<&'a str>,
    /// Each field whose value is a word or a node, with that value, sorted.
    pub fields: Vec<[&'a str; 2]>,
    /// The other things, such as numbers and keys, by where they stand.
    values: BTreeMap<Slot<'a>, Vec<&'a str>>,
    /// The text of each entry of a map or a set, sorted.
    entries: Vec<&'a str>,
    /// Its brackets and other signs, with a `w` for each item and a `0` for each value.
    shape: String,
}

/// A part of a text that may be drawn at random.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Detail<'a> {
    Number(Slot<'a>),
    /// A value that is no number, or too long to be one.
    Text(Slot<'a>),
    Order,
    /// A map has the same keys and the same values, but other entries.
    Pairs,
    /// The same number of things stand between other brackets or signs, as when one has moved to the next list.
    Shape,
}

/// Tells one value from the others of its text or its instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Mark(u64);

impl Mark {
    pub fn of(name: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        name.hash(&mut hasher);
        Self(hasher.finish())
    }
}

/// A value with its slot, or an entry of a map or a set.
pub(super) type Value<'w, 'a> = (Option<&'w Slot<'a>>, &'a str);

/// How a text's [`strings`] are read.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Strings {
    AsWords,
    AsValues,
}

/// How a kind of output or a detail differs in the new build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Way {
    Less,
    More,
    Other,
}

impl Way {
    pub fn of(new_against_old: Ordering) -> Self {
        match new_against_old {
            Ordering::Less => Self::Less,
            Ordering::Greater => Self::More,
            Ordering::Equal => Self::Other,
        }
    }
}

impl<'a> Wording<'a> {
    pub fn of(text: &'a str, nodes: &HashSet<&str>) -> Self {
        Self::reading(text, nodes, Strings::AsWords)
    }

    pub fn reading(text: &'a str, nodes: &HashSet<&str>, how: Strings) -> Self {
        let offset = |part: &str| part.as_ptr().addr() - text.as_ptr().addr();
        let (mut parts, mut values, mut end) = (Vec::new(), HashSet::new(), 0);
        for string in strings(text).filter(|_| how == Strings::AsValues) {
            parts.extend(tokens(&text[end..offset(string)]).chain([string]));
            values.insert(offset(string));
            end = offset(string) + string.len();
        }
        parts.extend(tokens(&text[end..]));
        let (mut wording, mut cursor, mut last_token) = (Self::default(), Cursor::new(text), &text[..0]);
        let after = |token: &str| offset(token) + token.len();
        for token in parts.into_iter().filter(|token| token.contains(char::is_alphanumeric)) {
            cursor.move_to(offset(token));
            let (signs, items) = (&text[after(last_token)..offset(token)], wording.items.len());
            if nodes.contains(token) {
                wording.items.push(token);
            } else if is_word(token) && !values.contains(&offset(token)) {
                wording.items.push(token);
                cursor.pass_word(token);
                let has_room = wording.words.len() < KIND_WORDS_MAX;
                if has_room && token != REQUEST_ID && !wording.words.contains(&token) {
                    wording.words.push(token);
                }
            } else if (last_token, signs) != (REQUEST_ID, "=") {
                wording.values.entry(cursor.pass_value()).or_default().push(token);
            }
            wording.shape.extend(signs.split_whitespace());
            wording.shape.push(if wording.items.len() > items { 'w' } else { '0' });
            last_token = token;
        }
        wording.shape.extend(text[after(last_token)..].split_whitespace());
        wording.entries = cursor.entries();
        wording.sequence = wording.items.clone();
        wording.items.sort_unstable();
        wording.fields.extend(
            fields(text).filter(|[name, value]| is_word(name) && (is_word(value) || nodes.contains(value))),
        );
        wording.fields.sort_unstable();
        wording
    }

    /// The details in which it differs from `old`, each with the places at which it does. A value may be a number once and
    /// a text the next time, so a slot that differs has both details, of which one may have no way.
    pub fn details_against(&self, old: &Self) -> Vec<(Detail<'a>, Option<Way>, Vec<Mark>)> {
        let (mut details, mut moved) = (Vec::new(), places(None, &old.sequence, &self.sequence));
        let mut has_as_many = true;
        for slot in BTreeSet::from_iter(self.values.keys().chain(old.values.keys())) {
            let [old, new] = [old, self].map(|side| side.values.get(slot).map_or(&[][..], Vec::as_slice));
            if old == new {
                continue;
            }
            has_as_many &= old.len() == new.len();
            let places = places(Some(slot), old, new);
            if sorted(old) == sorted(new) {
                moved.extend(places);
                continue;
            }
            let is_text = |(old, new): (&&str, &&str)| {
                old != new && number(old).zip(number(new)).is_none_or(|(old, new)| old == new)
            };
            let way_of_texts =
                (old.len() == new.len() && old.iter().zip(new).any(is_text)).then_some(Way::Other);
            details.push((Detail::Number(slot.clone()), way_of_numbers(old, new), places.clone()));
            details.push((Detail::Text(slot.clone()), way_of_texts, places));
        }
        let is_reordered = !moved.is_empty();
        if self.entries != old.entries {
            details.push((
                Detail::Pairs,
                (is_reordered && details.is_empty()).then_some(Way::Other),
                Vec::new(),
            ));
        }
        if self.shape != old.shape {
            // Another number of values, or another order, is a difference already, and brings another shape with it.
            let way = (has_as_many && !is_reordered).then_some(Way::Other);
            details.push((Detail::Shape, way, vec![Mark::of("shape")]));
        }
        details.extend(is_reordered.then_some((Detail::Order, Some(Way::Other), moved)));
        details
    }

    pub fn all_values(&self) -> impl Iterator<Item = Value<'_, 'a>> {
        let values = self.values.iter().flat_map(|(slot, all)| all.iter().map(move |&it| (Some(slot), it)));
        values.chain(self.entries.iter().map(|&entry| (None, entry)))
    }

    /// Those that a detail is about. An entry may hold a value of any slot.
    pub fn values_of(&self, detail: &Detail<'a>) -> impl Iterator<Item = Value<'_, 'a>> {
        self.all_values().filter(move |(of, _)| match detail {
            Detail::Number(slot) | Detail::Text(slot) => of.is_none_or(|of| of == slot),
            Detail::Pairs => of.is_none(),
            Detail::Order | Detail::Shape => false,
        })
    }

    /// Its distinct words, each after a space.
    pub fn phrase(&self) -> String {
        self.words.iter().flat_map(|word| [" ", word]).collect()
    }
}

/// The places of a slot, or of a text's items, at which two lists differ. Their length is a place too.
fn places(slot: Option<&Slot<'_>>, old: &[&str], new: &[&str]) -> Vec<Mark> {
    let places = old.iter().zip(new).enumerate().filter(|(_, (old, new))| old != new).map(|(at, _)| Some(at));
    places.chain((old.len() != new.len()).then_some(None)).map(|at| Mark::of((slot, at))).collect()
}

fn sorted<'a>(values: &[&'a str]) -> Vec<&'a str> {
    let mut values = values.to_vec();
    values.sort_unstable();
    values
}

/// How two lists of values differ in their length, or else in the places where both have a number.
fn way_of_numbers(old: &[&str], new: &[&str]) -> Option<Way> {
    if old.len() != new.len() {
        return Some(Way::of(new.len().cmp(&old.len())));
    }
    let pairs = old.iter().zip(new).filter_map(|(old, new)| number(old).zip(number(new)));
    let (mut old, mut new): (Vec<_>, Vec<_>) = pairs.filter(|(old, new)| old != new).unzip();
    old.sort_by(f64::total_cmp);
    new.sort_by(f64::total_cmp);
    new.partial_cmp(&old).filter(|_| !old.is_empty()).map(Way::of)
}

/// The first word of a text, which a story too takes to be its kind.
pub(super) fn first_word(text: &str) -> &str {
    tokens(text).find(|token| is_word(token)).unwrap_or_default()
}

/// The quoted strings after a text's first bracket that have only the characters of base64, and so may be keys.
pub(super) fn strings(text: &str) -> impl Iterator<Item = &str> {
    let is_inside = |byte: u8| byte.is_ascii_alphanumeric() || b"+/=-_".contains(&byte);
    let start = text.find(['(', '[', '{']).unwrap_or(text.len());
    let quoted = text.split('"').skip(1).step_by(2);
    quoted.filter(move |string| {
        string.as_ptr().addr() > text.as_ptr().addr() + start && string.bytes().all(is_inside)
    })
}

/// Whether a string is spelt as people spell: in capitals, or with two small letters after each capital.
pub(super) fn is_plain(string: &str) -> bool {
    string.split(['-', '_']).all(|part| {
        let mut humps = part.split(char::is_uppercase);
        let has_no_short_hump =
            humps.next().is_some_and(|first| first.len() != 1) && humps.all(|it| it.len() >= 2);
        part.chars().all(char::is_alphabetic) && (has_no_short_hump || !part.contains(char::is_lowercase))
    })
}

/// Each `name: value` after a brace, as `Debug` writes them. A list or a set is the empty value.
fn fields(text: &str) -> impl Iterator<Item = [&str; 2]> {
    let parts = text.split('{').skip(1).flat_map(|body| body.split(','));
    parts.filter_map(|part| {
        let (name, value) = part.split_once(": ")?;
        Some([name.trim(), tokens(value).next()?])
    })
}

fn tokens(text: &str) -> impl Iterator<Item = &str> {
    let is_inside =
        |character: char| character.is_alphanumeric() || matches!(character, '_' | '.' | '-' | '+' | '/');
    let runs = text.split(move |character| !is_inside(character)).flat_map(|run| {
        let is_base64 = run.len() >= BASE64_LENGTH_MIN
            && run.contains(char::is_uppercase)
            && !run.contains(['_', '.', '-']);
        run.split(move |character| !is_base64 && matches!(character, '+' | '/'))
    });
    runs.map(|token| token.trim_matches('.')).flat_map(|token| {
        let is_range = token.split("..").all(|end| number(end).is_some());
        token.splitn(if is_range { 2 } else { 1 }, "..")
    })
}

fn is_word(token: &str) -> bool {
    let is_hex = token.len() >= HEX_DIGITS_MIN && token.bytes().all(|byte| byte.is_ascii_hexdigit());
    // The name of a type or a variant may have digits, as `V4` and `Ipv6Addr` do.
    let is_name = token.starts_with(char::is_uppercase) && token.matches(char::is_numeric).count() == 1;
    token.starts_with(char::is_alphabetic)
        && token.chars().count() <= WORD_LENGTH_MAX
        && !is_hex
        && !token.contains(['+', '/'])
        && (is_name || !token.contains(char::is_numeric))
}

/// A decimal number, or a length of time in seconds.
fn number(token: &str) -> Option<f64> {
    let units = [("ns", 1e-9), ("µs", 1e-6), ("ms", 1e-3), ("s", 1.0), ("", 1.0)];
    let (digits, unit) = units.iter().find_map(|(name, unit)| Some((token.strip_suffix(name)?, unit)))?;
    // `Debug` gives a small fraction an exponent.
    let is_decimal =
        digits.split("e-").flat_map(str::bytes).all(|byte| matches!(byte, b'0'..=b'9' | b'.' | b'-'));
    let whole = digits.trim_start_matches('-').split(['.', 'e']).next()?;
    // A key in hexadecimal may happen to have no letter.
    let is_key = whole.len() > 1 && whole.starts_with('0');
    let value = digits.parse::<f64>().ok().filter(|_| (is_decimal || digits == "-inf") && !is_key)?;
    Some(if whole.len() > DIGITS_MAX { f64::INFINITY.copysign(value) } else { value * unit })
}
