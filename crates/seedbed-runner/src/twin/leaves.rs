//! The smallest parts in which two outputs of one kind differ.
//!
//! Each *leaf* has a subject, which is the same for all elements of a list, and a place, which is not. Two outputs that
//! are not equal always have a leaf.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use seedbed_format::Difference;
use seedbed_format::deed::{Output, Value};

use super::naming::{family, joined, words_of_name};
use super::pairing::Pairing;
use super::tree::Tree;

/// How many of the innermost fields, variants and places name a subject.
const STEPS_MAX: usize = 6;
/// serde hands an array over as a tuple. One of at least so many items is taken for an array.
const ARRAY_MIN: usize = 4;
/// Among so many bytes, any value is likely to recur by chance.
const BYTES_MIN: usize = 16;
const NAME_LENGTH_MAX: usize = 64;

/// How a kind of output or a leaf differs in the new build.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Way {
    Less,
    More,
    Other,
    /// The old variant, and the new one.
    Variants([String; 2]),
}

impl Way {
    pub fn of(new_against_old: Ordering) -> Self {
        match new_against_old {
            Ordering::Less => Self::Less,
            Ordering::Greater => Self::More,
            Ordering::Equal => Self::Other,
        }
    }

    /// Adds to `difference` that `kind` differs in this way.
    pub fn add_to(self, difference: &mut Difference, kind: String) {
        match self {
            Self::Other => _ = difference.other.insert(kind),
            Self::Less | Self::More => _ = difference.more.insert(kind, self == Self::More),
            Self::Variants(names) => {
                let kinds = names.map(|name| format!("{kind}{}{name}", Difference::BEFORE_VARIANT));
                difference.more.extend(kinds.into_iter().zip([false, true]));
            }
        }
    }
}

#[derive(Debug)]
pub(super) struct Leaf<'a> {
    pub subject: String,
    pub way: Way,
    /// Tells it from the other leaves of the old build's instant.
    pub place: u64,
    /// Its old text and its new one, if it is a value.
    texts: Option<[&'a str; 2]>,
}

impl Leaf<'_> {
    pub fn new(subject: String, place: impl Hash) -> Self {
        Self { place: digest((&subject, place)), subject, way: Way::Other, texts: None }
    }
}

pub(super) fn digest(of: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    of.hash(&mut hasher);
    hasher.finish()
}

/// Those whose old values are gone. The others may only have moved, as the members of a set do when its order is drawn.
pub(super) fn replaced<'l>(leaves: &'l [Leaf<'l>]) -> impl Iterator<Item = &'l Leaf<'l>> {
    let mut new = HashMap::<_, HashSet<_>>::new();
    for (subject, [_, text]) in leaves.iter().filter_map(|leaf| Some((&leaf.subject, leaf.texts?))) {
        new.entry(subject).or_default().insert(text);
    }
    new.retain(|_, texts| texts.len() < BYTES_MIN || texts.iter().any(|text| text.parse::<u8>().is_err()));
    leaves.iter().filter(move |leaf| {
        leaf.texts.zip(new.get(&leaf.subject)).is_none_or(|([old, _], new)| !new.contains(old))
    })
}

/// Adds the leaves of two outputs that have been paired. The old one has this `place` in its instant.
pub(super) fn compare<'a>([old, new]: [&'a Output; 2], place: usize, leaves: &mut Vec<Leaf<'a>>) {
    let mut walk = Walk { family: family(old), steps: Vec::new(), has_same_bytes: false, leaves };
    let place = place as u64;
    match (old, new) {
        (Output::Datagram(old), Output::Datagram(new)) => {
            let parts = [
                ("its payload", old.payload != new.payload),
                ("its payload", old.length != new.length),
                ("its source", old.source != new.source),
            ];
            for (part, (name, _)) in parts.into_iter().enumerate().filter(|(_, (_, differs))| *differs) {
                walk.leaf(name, Way::Other, digest((place, part)), None);
            }
        }
        (Output::Event(old), Output::Event(new)) => walk.values(old, new, place),
        (Output::Value(name, old), Output::Value(_, new)) => {
            walk.steps.extend(words_of_name(name).map(Step::Name));
            walk.values(old, new, place);
        }
        // Exits are paired by their whole texts.
        _ => {}
    }
}

/// One step from a value to a part of it.
#[derive(Clone, Copy, PartialEq)]
enum Step<'a> {
    Name(&'a str),
    /// In a tuple, from 0. A map's keys have the first, and its values the second.
    Place(usize),
    OfArray,
}

struct Walk<'a, 'l> {
    family: (&'static str, &'a str),
    steps: Vec<Step<'a>>,
    /// The simulator reads an event back to make its tree, so a set or a map may then have an order that it never had.
    has_same_bytes: bool,
    leaves: &'l mut Vec<Leaf<'a>>,
}

impl<'a> Walk<'a, '_> {
    fn values(&mut self, old: &'a Value, new: &'a Value, place: u64) {
        self.has_same_bytes = old.bytes == new.bytes;
        if old.tree != new.tree {
            self.trees(&Tree::of(&old.tree), &Tree::of(&new.tree), place);
        }
    }

    fn leaf(&mut self, what: &str, way: Way, place: u64, texts: Option<[&'a str; 2]>) {
        let is_family = |step: &Step<'_>| *step == Step::Name(self.family.1);
        let steps = &self.steps[self.steps.iter().position(is_family).map_or(0, |at| at + 1)..];
        let (mut names, mut places) = (Vec::new(), Vec::new());
        for &step in &steps[steps.len().saturating_sub(STEPS_MAX)..] {
            match step {
                Step::Name(name) => names.push(name),
                Step::Place(place) => places.push((place + 1).to_string()),
                Step::OfArray => {}
            }
        }
        while places.pop_if(|place| place == "1").is_some() {}
        let path = [(" after ", names.join(" ")), (" in place ", places.join("."))];
        let path = path.iter().filter(|(_, part)| !part.is_empty()).flat_map(|(lead, part)| [lead, &**part]);
        let subject = format!("{}: {what}{}", joined(self.family), String::from_iter(path));
        self.leaves.push(Leaf { way, texts, ..Leaf::new(subject, place) });
    }

    fn trees(&mut self, old: &Tree<'a>, new: &Tree<'a>, place: u64) {
        if old.text == new.text {
            return;
        }
        let (found, depth) = (self.leaves.len(), self.steps.len());
        if old.head != new.head {
            self.heads([old.head, new.head], place);
        }
        self.steps.extend(is_name(old.head).then_some(Step::Name(old.head)));
        match old.bracket.filter(|_| old.bracket == new.bracket) {
            Some('[') => self.lists(old, new, place),
            Some('{') if old.head.is_empty() && new.head.is_empty() => self.maps(old, new, place),
            Some('{') => self.fields(old, new, place),
            Some(_) if old.items.len() == new.items.len() => self.tuples(old, new, place),
            _ if old.head == new.head => self.leaf("its shape", Way::Other, place, None),
            _ => {}
        }
        if self.leaves.len() == found && !self.has_same_bytes {
            self.leaf("its shape", Way::Other, place, None);
        }
        self.steps.truncate(depth);
    }

    fn after(&mut self, step: Step<'a>, [old, new]: [&Tree<'a>; 2], place: impl Hash) {
        self.steps.push(step);
        self.trees(old, new, digest(place));
        self.steps.pop();
    }

    fn heads(&mut self, texts @ [old, new]: [&'a str; 2], place: u64) {
        if let Some(order) = order_of_numbers(old, new) {
            // The bytes of a key are no amounts.
            let way = if self.steps.last() == Some(&Step::OfArray) { Way::Other } else { Way::of(order) };
            return self.leaf("the number", way, place, Some(texts));
        }
        if is_name(old) && is_name(new) {
            return self.leaf("the variant", Way::Variants(texts.map(String::from)), place, Some(texts));
        }
        // Each word has a place of its own, so that a key in a line of text vouches for no other.
        let (way, [old, new]) = (Way::of(new.cmp(old)), texts.map(|text| Vec::from_iter(text.split(' '))));
        if old.len() != new.len() {
            return self.leaf("the text", way, place, Some(texts));
        }
        for (at, (old, new)) in old.into_iter().zip(new).enumerate().filter(|(_, (old, new))| old != new) {
            self.leaf("the text", way.clone(), digest((place, at)), Some([old, new]));
        }
    }

    fn tuples(&mut self, old: &Tree<'a>, new: &Tree<'a>, place: u64) {
        let is_array = old.head.is_empty() && old.items.len() >= ARRAY_MIN;
        for (at, ((_, old), (_, new))) in old.items.iter().zip(&new.items).enumerate() {
            self.after(if is_array { Step::OfArray } else { Step::Place(at) }, [old, new], (place, at));
        }
    }

    fn fields(&mut self, old: &Tree<'a>, new: &Tree<'a>, place: u64) {
        let mut fields = BTreeMap::<_, [Option<_>; 2]>::new();
        for (side, tree) in [old, new].into_iter().enumerate() {
            for (name, value) in &tree.items {
                fields.entry(name.as_ref().map_or("", |name| name.text)).or_default()[side] = Some(value);
            }
        }
        for (name, values) in fields {
            match values {
                [Some(old), Some(new)] => self.after(Step::Name(name), [old, new], (place, name)),
                // Another variant has other fields.
                _ if old.head != new.head => {}
                [old, _] => {
                    let way = if old.is_some() { Way::Less } else { Way::More };
                    self.leaf(&format!("the field {name:.NAME_LENGTH_MAX$}"), way, place, None);
                }
            }
        }
    }

    fn lists(&mut self, old: &Tree<'a>, new: &Tree<'a>, place: u64) {
        let pairing = Pairing::new([&old.items, &new.items]).by(|(_, item)| item.text);
        let pairs = if old.items.len() == new.items.len() && !pairing.is_complete() {
            Vec::from_iter((0..old.items.len()).map(|at| [at, at]))
        } else {
            self.length_and_order(&pairing, place);
            pairing.by(|_| ()).pairs
        };
        for [was, is] in pairs {
            self.trees(&old.items[was].1, &new.items[is].1, digest((place, was)));
        }
    }

    fn maps(&mut self, old: &Tree<'a>, new: &Tree<'a>, place: u64) {
        let by_keys = Pairing::new([&old.items, &new.items]).by(|(key, _)| key.as_ref().map(|it| it.text));
        self.length_and_order(&by_keys, place);
        for [was, is] in by_keys.by(|(_, value)| value.text).by(|_| ()).pairs {
            let ((old_key, old), (new_key, new)) = (&old.items[was], &new.items[is]);
            if let (Some(old), Some(new)) = (old_key, new_key) {
                self.after(Step::Place(0), [old, new], (place, was, 0));
            }
            self.after(Step::Place(1), [old, new], (place, was, 1));
        }
    }

    fn length_and_order<T>(&mut self, pairing: &Pairing<'_, T>, place: u64) {
        let [old, new] = pairing.left.each_ref().map(Vec::len);
        if old != new {
            self.leaf("its items", Way::of(new.cmp(&old)), place, None);
        }
        if !pairing.is_in_order() && !self.has_same_bytes {
            self.leaf("its order", Way::Other, place, None);
        }
    }
}

/// Whether a head is that of a type, a variant or a `bool`.
fn is_name(head: &str) -> bool {
    let is_spelt_so = head.starts_with(char::is_uppercase) && head.chars().all(char::is_alphanumeric);
    is_spelt_so && head.len() <= NAME_LENGTH_MAX || matches!(head, "true" | "false")
}

/// How the new one compares with the old, if both are numbers.
fn order_of_numbers(old: &str, new: &str) -> Option<Ordering> {
    let whole = || Some(new.parse::<i128>().ok()?.cmp(&old.parse().ok()?));
    whole().or_else(|| Some(new.parse::<f64>().ok()?.total_cmp(&old.parse().ok()?)))
}
