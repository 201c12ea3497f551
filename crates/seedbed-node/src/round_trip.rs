//! Telling whether a message arrives as it was sent.
//!
//! Serde says nothing of a field that it skips. But `Debug` shows the field, so we compare the two views of a value.

use crate::{Message, ValueType, discovery};
use std::any::{TypeId, type_name};
use std::collections::BTreeMap;

/// Says how `message` would arrive as another value, if it would. `bytes` are its encoding.
///
/// Bytes that are no `T` at all are left for their reader to refuse.
#[doc(hidden)]
pub fn check_round_trip<T: Message>(message: &T, bytes: &[u8]) -> Result<(), String> {
    // These are most of a storm's events, and they skip nothing.
    if TypeId::of::<T>() == TypeId::of::<discovery::Event>() {
        return Ok(());
    }
    let Ok((copy, [])) = postcard::take_from_bytes::<T>(bytes) else { return Ok(()) };
    let name = type_name::<T>();
    if ValueType::of(message) != ValueType::of(&copy) {
        return Err(format!(
            "a `{name}` would be read as another value than was written. If serde skips a variant, put that variant \
             last, and remove any `skip_serializing_if`"
        ));
    }
    // Texts can also differ for a value that is intact, such as a point on a curve.
    if !have_same_words(&format!("{message:?}"), &format!("{copy:?}"))
        && let Some(part) = part_with_skipped_field(message)
    {
        return Err(format!(
            "a `{name}` would lose the value of a field of `{part}` that serde skips. Stop skipping it, or leave it out \
             of `Debug` if nothing reads it"
        ));
    }
    Ok(())
}

/// The order is ignored, because a map's items may change theirs.
fn have_same_words(one: &str, other: &str) -> bool {
    fn words(text: &str) -> Vec<&str> {
        let mut words: Vec<_> = text.split([' ', ',', '{', '}', '[', ']', '(', ')']).collect();
        words.sort_unstable();
        words
    }
    one == other || words(one) == words(other)
}

/// The name of a struct or variant in the value of which `Debug` shows more fields than serde writes.
#[doc(hidden)]
pub fn part_with_skipped_field(value: &impl Message) -> Option<String> {
    let (shown, written) = (format!("{value:#?}"), format!("{:#?}", serde_fmt::to_debug(value)));
    let mut most_written = BTreeMap::new();
    for part in parts(&written) {
        let most = most_written.entry((part.plain_name(), part.bracket)).or_insert(0);
        *most = part.fields.max(*most);
    }
    let lacks_a_field = |part: &Part<'_>| {
        // A part of which nothing is written has no bracket.
        let written = [part.bracket, None].map(|bracket| most_written.get(&(part.plain_name(), bracket)));
        written.into_iter().flatten().max().is_some_and(|&written| written < part.fields)
    };
    parts(&shown).into_iter().find(lacks_a_field).map(|part| part.name.into())
}

/// A struct or a variant, as `{:#?}` shows it.
struct Part<'a> {
    name: &'a str,
    bracket: Option<char>,
    /// How many of its fields can hold anything.
    fields: usize,
}

impl Part<'_> {
    /// The name as it is under any of serde's `rename_all` rules.
    fn plain_name(&self) -> String {
        self.name.replace(['_', '-'], "").to_lowercase()
    }
}

fn parts(text: &str) -> Vec<Part<'_>> {
    let (mut parts, mut open) = (Vec::<Part<'_>>::new(), Vec::<usize>::new());
    for line in text.lines().map(str::trim) {
        if line.starts_with(['}', ')', ']']) {
            open.pop();
        } else if let Some(&outer) = open.last() {
            let is_empty = line == ".." || line.ends_with("(),") || line.contains("PhantomData");
            parts[outer].fields += usize::from(!is_empty);
        }
        let value = line.rsplit_once(": ").map_or(line, |(_, value)| value);
        let bracket = value.chars().last().filter(|last| "{([".contains(*last));
        open.extend(bracket.map(|_| parts.len()));
        parts.push(Part { name: value.trim_end_matches([' ', ',', '{', '(', '[']), bracket, fields: 0 });
    }
    parts.retain(|part| part.name.starts_with(char::is_alphabetic));
    parts
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde::{Deserialize, Serialize};
    use std::collections::HashMap;
    use std::marker::PhantomData;
    use std::time::{Duration, SystemTime};

    fn check(message: impl Message) -> Result<(), String> {
        check_round_trip(&message, &postcard::to_stdvec(&message).unwrap())
    }

    #[derive(Debug, Serialize, Deserialize)]
    #[serde(rename_all = "snake_case")]
    enum Event {
        PeersEvicted {
            count: u8,
            #[serde(skip)]
            _live: u8,
        },
        Pair(u8, #[serde(skip)] u8),
        Bare {
            #[serde(skip)]
            _live: u8,
        },
    }

    #[test]
    fn a_skipped_field_is_refused_unless_it_has_its_default() {
        for (part, event) in [
            ("PeersEvicted", (|_live| Event::PeersEvicted { count: 1, _live }) as fn(u8) -> Event),
            ("Pair", |live| Event::Pair(1, live)),
            ("Bare", |_live| Event::Bare { _live }),
        ] {
            let nested = |live| HashMap::from([((1, "key: {".to_string()), vec![Some(event(live))])]);
            assert!(check(nested(3)).unwrap_err().contains(&format!("a field of `{part}`")), "{part}");
            assert_eq!(check(nested(0)), Ok(()));
        }
    }

    #[test]
    fn a_value_is_not_read_as_another_that_has_its_bytes() {
        #[derive(Debug, Serialize, Deserialize)]
        struct Status(#[serde(skip_serializing_if = "Option::is_none")] Option<u8>, u8, Vec<u8>);
        assert!(check(Status(None, 1, vec![3, 0])).unwrap_err().contains("another value"));
        assert_eq!(check(Status(Some(1), 1, vec![3, 0])), Ok(()));
    }

    #[test]
    fn a_value_that_is_intact_may_read_differently() {
        #[derive(Clone, Debug, Serialize, Deserialize)]
        #[serde(from = "u8", into = "u8")]
        struct Fraction(u8, u8);
        impl From<u8> for Fraction {
            fn from(whole: u8) -> Self {
                Self(whole, 1)
            }
        }
        impl From<Fraction> for u8 {
            fn from(Fraction(above, below): Fraction) -> Self {
                above / below
            }
        }
        #[derive(Debug, Serialize, Deserialize)]
        struct Report {
            share: Fraction,
            times: (Duration, SystemTime),
            peers: HashMap<u32, Option<String>>,
            #[serde(skip)]
            _kind: PhantomData<u8>,
        }
        let peers = (0..100).map(|peer| (peer, (peer > 0).then(|| "Report {".into()))).collect();
        let times = (Duration::MAX, SystemTime::UNIX_EPOCH);
        assert_eq!(check(Report { share: Fraction(4, 2), times, peers, _kind: PhantomData }), Ok(()));
    }
}
