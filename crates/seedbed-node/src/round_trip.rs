//! Telling whether a message arrives as it was sent.
//!
//! Serde says nothing of a field that it skips. But `Debug` shows the field, so we compare the two views of a value.

use crate::{Message, ValueType, discovery};
use std::any::{TypeId, type_name};
use std::collections::{BTreeMap, BTreeSet};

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
        && let Some(part) = part_with_unwritten_field(message).or_else(|| part_that_was_reset(message, &copy))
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
pub fn part_with_unwritten_field(value: &impl Message) -> Option<String> {
    find_among_longer_parts(value, |_, _| true)
}

/// The same for a value that has been read, unless those fields could have been computed by a `Debug` of its own.
///
/// A skipped field has its default whatever the others hold. A computed one, such as a length, mostly has it only if they do.
#[doc(hidden)]
pub fn part_with_skipped_field(value: &impl Message) -> Option<String> {
    find_among_longer_parts(value, |shown, written| {
        let has_default = shown.fields - shown.set_fields > written.fields - written.set_fields
            || shown.plain_fields > written.plain_fields;
        has_default && (written.set_fields > 0 || written.fields == 0)
    })
}

/// The first part that `Debug` shows with more fields than serde writes, and that passes `test` with a part so written.
fn find_among_longer_parts(value: &impl Message, test: fn(&Part<'_>, &Part<'_>) -> bool) -> Option<String> {
    let (shown, written) = (format!("{value:#?}"), format!("{:#?}", serde_fmt::to_debug(value)));
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    parts(&written).into_iter().for_each(|part| by_name.entry(part.plain_name()).or_default().push(part));
    let is_it = |part: &Part<'_>| {
        let namesakes = by_name.get(&part.plain_name()).into_iter().flatten();
        // A part of which nothing is written has no bracket.
        let mut written = namesakes.filter(|other| other.bracket.is_none() || other.bracket == part.bracket);
        written.clone().all(|other| other.fields < part.fields) && written.any(|other| test(part, other))
    };
    parts(&shown).into_iter().find(is_it).map(|part| part.name.into())
}

/// The name of a struct or variant in which the copy has defaults that the original has not. The inside of a type that
/// encodes itself does not count, but a struct of two fields may be a transparent one.
fn part_that_was_reset<T: Message>(original: &T, copy: &T) -> Option<String> {
    let written = format!("{:#?}", serde_fmt::to_debug(original));
    let written: BTreeSet<_> = parts(&written).iter().map(Part::plain_name).collect();
    let [before, after] = [original, copy].map(|value| {
        let mut counts = BTreeMap::<String, usize>::new();
        for part in parts(&format!("{value:#?}")) {
            if part.fields == 2 || written.contains(&part.plain_name()) {
                *counts.entry(part.name.into()).or_default() += part.fields - part.set_fields;
            }
        }
        counts
    });
    after
        .into_iter()
        .find(|(name, count)| before.get(name).is_some_and(|before| before < count))
        .map(|(name, _)| name)
}

/// How `Debug` shows the default of a plain type.
const DEFAULTS: [&str; 8] = ["0", "0.0", "0ns", "false", "None", "\"\"", "[]", "{}"];

/// Whether the text is in camel case or a short acronym, as a variant's name is and an id in hex or base 58 is not.
fn is_variant(text: &str) -> bool {
    let letters = text.trim_end_matches(|last: char| last.is_ascii_digit()).as_bytes();
    let is_acronym = letters.len() <= 4 && !letters.iter().all(u8::is_ascii_hexdigit);
    text.len() - letters.len() <= 2
        && letters.first().is_some_and(u8::is_ascii_uppercase)
        && letters.iter().all(u8::is_ascii_alphabetic)
        && (is_acronym || !letters.windows(2).any(|pair| pair.iter().all(u8::is_ascii_uppercase)))
}

/// A struct or a variant, as `{:#?}` shows it.
struct Part<'a> {
    name: &'a str,
    bracket: Option<char>,
    /// How many of its fields can hold anything, and how many of those hold more than defaults.
    fields: usize,
    set_fields: usize,
    /// How many could be defaults. That includes a variant with no fields, and an array of such values.
    plain_fields: usize,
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
        let value = line.rsplit_once(": ").map_or(line, |(_, value)| value);
        let bracket = value.chars().last().filter(|last| "{([".contains(*last));
        // A field counts at its last line.
        let field = if line.starts_with(['}', ')', ']']) {
            open.pop().map(|index| &parts[index]).map(|part| {
                let is_set = part.set_fields > 0 || ["", "Some"].contains(&part.name);
                (is_set, part.plain_fields == part.fields && part.name != "Some")
            })
        } else {
            let is_empty = line == ".." || line.ends_with("(),") || line.contains("PhantomData");
            let is_set = !DEFAULTS.contains(&value.trim_end_matches(','));
            let is_plain = !is_set || is_variant(value.trim_end_matches(','));
            (!is_empty && bracket.is_none()).then_some((is_set, is_plain))
        };
        if let (Some((is_set, is_plain)), Some(&outer)) = (field, open.last()) {
            parts[outer].fields += 1;
            parts[outer].set_fields += usize::from(is_set);
            parts[outer].plain_fields += usize::from(is_plain);
        }
        open.extend(bracket.map(|_| parts.len()));
        parts.push(Part {
            name: value.trim_end_matches([' ', ',', '{', '(', '[']),
            bracket,
            fields: 0,
            set_fields: 0,
            plain_fields: 0,
        });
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
    fn so_is_one_of_a_transparent_struct_or_of_one_with_the_name_of_a_variant() {
        #[derive(Debug, Serialize, Deserialize)]
        #[serde(transparent)]
        #[expect(dead_code, reason = "only `Debug` reads a skipped field")]
        struct Count(u8, #[serde(skip)] u8);
        #[derive(Debug, Serialize, Deserialize)]
        #[expect(dead_code, reason = "only `Debug` reads a skipped field")]
        struct Lookup(u8, u8, #[serde(skip)] u8);
        #[derive(Debug, Serialize, Deserialize)]
        enum Ended {
            Lookup(u8, u8, Lookup),
        }
        assert!(check(Count(1, 3)).unwrap_err().contains("`Count`"));
        assert!(check(Ended::Lookup(1, 1, Lookup(1, 1, 3))).unwrap_err().contains("`Lookup`"));
        assert_eq!(check((Count(1, 0), Ended::Lookup(1, 1, Lookup(1, 1, 0)))), Ok(()));
    }

    #[test]
    fn a_field_that_debug_computes_is_not_taken_for_a_skipped_one() {
        #[derive(Serialize, Deserialize)]
        struct Table {
            peers: Vec<u8>,
        }
        impl std::fmt::Debug for Table {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.debug_struct("Table").field("len", &self.peers.len()).field("peers", &self.peers).finish()
            }
        }
        for peers in [vec![], vec![0], vec![1, 2]] {
            assert_eq!(part_with_skipped_field(&Table { peers }), None);
        }
        let evicted = Event::PeersEvicted { count: 1, _live: 0 };
        assert_eq!(part_with_skipped_field(&evicted).as_deref(), Some("PeersEvicted"));
        assert_eq!(part_with_skipped_field(&Event::Bare { _live: 0 }).as_deref(), Some("Bare"));
    }

    #[test]
    fn a_skipped_field_is_known_by_a_default_that_is_a_variant_or_an_array() {
        #[derive(Debug, Default, Serialize, Deserialize)]
        enum Health {
            #[default]
            Sound,
        }
        #[derive(Debug, Default, Serialize, Deserialize)]
        struct Status<T: Default>(Health, [u8; 2], #[serde(skip)] T);
        let parts = [
            part_with_skipped_field(&Status::<Health>::default()),
            part_with_skipped_field(&Status::<[u8; 2]>::default()),
            part_with_skipped_field(&Status::<(u8, [Health; 2])>::default()),
        ];
        assert_eq!(parts.each_ref().map(Option::as_deref), [Some("Status"); 3]);
    }

    #[test]
    fn an_id_that_begins_with_a_capital_is_no_variant() {
        assert!(["Sound", "NotJoined", "V4", "Ipv6", "A", "OK", "NAT", "IPv4"].into_iter().all(is_variant));
        assert!(
            !["BEEF", "BEEF0001", "B0000001", "QmYwAPJzv5CZsnA", "Ab3/x==", "sound"]
                .into_iter()
                .any(is_variant)
        );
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
