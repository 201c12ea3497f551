//! Whether a node did the same in two builds, at an instant at which it was given the same.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::net::SocketAddr;

use seedbed_format::log::Datagram;

use super::instants::{Instant, Output};
use super::wording::{Detail, Mark, Strings, Way, Wording, is_plain, strings};

/// How the outputs of two instants compare, apart from their details.
pub(super) enum Likeness {
    /// They are the same, perhaps in another order.
    Alike {
        is_shuffled: bool,
    },
    /// They are the same in another order, with which the node's peers may go on differently.
    Reordered,
    Differs(BTreeMap<String, Way>),
    Incomparable,
}

/// A detail's kind, its way, and the values in which it differs. One without a way is no difference.
pub(super) type NamedDetail = (String, Option<Way>, Vec<Mark>);
/// The details that differ in the outputs that both instants have.
pub(super) type Details = Vec<NamedDetail>;

impl Likeness {
    /// `soon` gives what the node did next in the old build, for 0, or in the new.
    pub fn of<'a>(
        old: &'a Instant,
        new: &'a Instant,
        nodes: &HashSet<&str>,
        soon: impl Fn(usize) -> Vec<&'a Output>,
    ) -> (Self, Details) {
        if old.outputs == new.outputs {
            return (Self::Alike { is_shuffled: false }, Details::new());
        }
        let is_interrupted = old.is_interrupted || new.is_interrupted;
        let deeds = |outputs: Vec<&'a Output>, strings| {
            Vec::from_iter(
                outputs.into_iter().enumerate().map(|(place, it)| Deed::of(it, place, nodes, strings)),
            )
        };
        let read = |strings| [old, new].map(|instant| deeds(instant.outputs.iter().collect(), strings));
        let instants = [old, new];
        if may_differ_in_a_key(old, new) {
            let [old, new] = read(Strings::AsValues);
            if old.len() == new.len() && beyond(&old, &new, Deed::identity).is_empty() {
                return Self::of_same(instants, old, new);
            }
        }
        let [old, new] = read(Strings::AsWords);
        let (only_old, only_new) = (beyond(&old, &new, Deed::identity), beyond(&new, &old, Deed::identity));
        if only_old.is_empty() && only_new.is_empty() {
            return Self::of_same(instants, old, new);
        }
        let is_put_off = |surplus: &[&Deed<'_>], side| {
            let later = deeds(soon(side), Strings::AsWords);
            !surplus.is_empty() && beyond(surplus.iter().copied(), &later, Deed::identity).is_empty()
        };
        // If a turn was cut short, or each build puts off what the other does first, that may be a swap, and so shows
        // neither more nor less.
        let kinds = if is_interrupted || is_put_off(&only_old, 1) && is_put_off(&only_new, 0) {
            only_old.iter().chain(&only_new).map(|deed| (deed.kind.clone(), Way::Other)).collect()
        } else {
            balance(&only_old, &only_new)
        };
        (Self::Differs(kinds), details(&old, &new, true))
    }

    /// For deeds that are the same, in some order.
    fn of_same<'a>(
        instants: [&Instant; 2],
        mut old: Vec<Deed<'a>>,
        mut new: Vec<Deed<'a>>,
    ) -> (Self, Details) {
        let last_values = last_values(instants, [&old, &new]);
        let is_shuffled = old.iter().zip(&new).any(|(one, other)| one.identity() != other.identity());
        for deeds in [&mut old, &mut new] {
            deeds.sort_by(|one, other| one.queue().cmp(&other.queue()));
        }
        // Two requests that look alike can be told apart only by their ids, if both builds drew the same. One id that is
        // in both shows nothing, since a shift of the random numbers hands it to the next request.
        let has_moved = |(old, new): (&[Deed<'_>], &[Deed<'_>])| {
            let pairs = || old.iter().zip(new);
            let is_in_new = |one: &Deed<'_>| new.iter().any(|it| it.output == one.output);
            pairs().any(|(one, other)| one.identity() != other.identity())
                || pairs().any(|(one, other)| one.output != other.output) && old.iter().all(is_in_new)
        };
        let [old_queues, new_queues] =
            [&old, &new].map(|deeds| deeds.chunk_by(|one, other| one.queue() == other.queue()));
        let has_moved = old_queues.zip(new_queues).any(has_moved);
        let details = [details(&old, &new, has_moved), last_values].concat();
        // What is in a datagram cannot be seen, so two to one address may have changed places.
        if has_moved
            && new.windows(2).any(|pair| pair[0].queue().is_ok() && pair[0].queue() == pair[1].queue())
        {
            return (Self::Reordered, details);
        }
        (Self::Alike { is_shuffled: is_shuffled || has_moved }, details)
    }
}

/// The names that are left with another value, since their values were published in another order.
fn last_values(instants: [&Instant; 2], deeds: [&[Deed<'_>]; 2]) -> Details {
    let mut published = BTreeMap::<&str, [Vec<&Deed<'_>>; 2]>::new();
    for (side, instant) in instants.into_iter().enumerate() {
        for (name, place) in &instant.published {
            published.entry(name).or_default()[side].push(&deeds[side][*place]);
        }
    }
    let differences = published.into_iter().filter_map(|(name, [old, new])| {
        let (one, other) = (*old.last()?, *new.last()?);
        let is_among = |deed: &Deed<'_>, all: &[&Deed<'_>]| all.iter().any(|it| it.output == deed.output);
        let has_moved = one.identity() != other.identity() || is_among(one, &new) && is_among(other, &old);
        let (sort, family) = one.output.family();
        (one.output != other.output).then(|| {
            let kind = format!("{}: its last value", kind_of(sort, family));
            (kind, has_moved.then_some(Way::Other), vec![Mark::of(name)])
        })
    });
    differences.collect()
}

/// Whether only one of two instants has a string that is no plain word. A short key can be spelt as a word, but seldom twice.
fn may_differ_in_a_key(old: &Instant, new: &Instant) -> bool {
    let [old, new] = [old, new].map(|instant| {
        let texts = instant.outputs.iter().filter_map(|output| match output {
            Output::Datagram(_) => None,
            Output::Text(_, text) => Some(text),
        });
        BTreeSet::from_iter(texts.flat_map(|text| strings(text)))
    });
    old.symmetric_difference(&new).any(|string| !is_plain(string))
}

/// Compares each deed with its like in the other build, if it has one.
fn details<'a>(old: &[Deed<'a>], new: &[Deed<'a>], have_moved: bool) -> Details {
    let mut alike = BTreeMap::<_, [Vec<_>; 2]>::new();
    for (side, (own, others)) in [(old, new), (new, old)].into_iter().enumerate() {
        // Those that are in their places are compared there, even if one has the id that another had.
        for deed in beyond(own, if have_moved { others } else { &[] }, Deed::text) {
            alike.entry(deed.identity()).or_default()[side].push(deed);
        }
    }
    let mut details = Details::new();
    for [old, new] in alike.values() {
        let pairs = old.iter().zip(new);
        let found = pairs.map(|(old, new)| (old, new.wording.details_against(&old.wording)));
        let found = Vec::from_iter(found.filter(|(_, details)| !details.is_empty()));
        if found.is_empty() {
            continue;
        }
        let mut surplus = BTreeMap::<_, i64>::new();
        for (sign, deed) in old.iter().map(|deed| (1, deed)).chain(new.iter().map(|deed| (-1, deed))) {
            deed.wording.all_values().for_each(|value| *surplus.entry(value).or_default() += sign);
        }
        for (deed, (detail, way, places)) in
            found.into_iter().flat_map(|(deed, all)| all.into_iter().map(move |it| (deed, it)))
        {
            // A value is known by its place and by itself, since the order of values or of outputs may be drawn.
            let gone = deed.wording.values_of(&detail).filter(|value| surplus[value] > 0).map(Mark::of);
            let marks = places.into_iter().map(|place| Mark::of((deed.place, place))).chain(gone).collect();
            details.push((deed.name(detail), way, marks));
        }
    }
    details
}

/// An output, as far as it is compared.
struct Deed<'a> {
    output: &'a Output,
    /// Its place among the outputs of its instant.
    place: usize,
    kind: String,
    wording: Wording<'a>,
}

/// A datagram's address, its part, how many there are, and its kind.
type Envelope<'a> = (SocketAddr, u8, u8, &'a str);

impl<'a> Deed<'a> {
    fn of(output: &'a Output, place: usize, nodes: &HashSet<&str>, strings: Strings) -> Self {
        match output {
            Output::Datagram(datagram) => Self {
                output,
                place,
                kind: kind_of("datagram", datagram.label.kind.name()),
                wording: Wording::default(),
            },
            Output::Text(sort, text) => {
                let wording = Wording::reading(text, nodes, strings);
                Self { output, place, kind: format!("{sort}{}", wording.phrase()), wording }
            }
        }
    }

    fn datagram(&self) -> Option<&Datagram> {
        match self.output {
            Output::Datagram(datagram) => Some(datagram),
            Output::Text(..) => None,
        }
    }

    fn text(&self) -> Option<(&str, &str)> {
        match self.output {
            Output::Datagram(_) => None,
            Output::Text(sort, text) => Some((sort, text)),
        }
    }

    /// The kind that stands for one of its details.
    fn name(&self, detail: Detail<'_>) -> String {
        let (sort, name) = self.output.family();
        let family = kind_of(sort, name);
        match detail {
            Detail::Order => format!("{family}: its order"),
            Detail::Shape => format!("{family}: its shape"),
            Detail::Pairs => format!("{family}: which key has which value"),
            Detail::Number(slot) => format!("{family}: the number{}", slot.phrase(name)),
            Detail::Text(slot) => format!("{family}: the text{}", slot.phrase(name)),
        }
    }

    /// What must be the same in the other build.
    fn identity(&self) -> (&str, Option<Envelope<'_>>, &[&str], &[[&str; 2]]) {
        let envelope = self.datagram().map(|it| (it.destination, it.label.part, it.label.parts, &*self.kind));
        (self.output.family().0, envelope, &self.wording.items, &self.wording.fields)
    }

    /// Outputs whose order may matter have the same: datagrams to one address, and texts of one family.
    fn queue(&self) -> Result<SocketAddr, (&str, &str)> {
        self.datagram().map(|datagram| datagram.destination).ok_or_else(|| self.output.family())
    }
}

pub(super) fn kind_of(sort: &str, name: &str) -> String {
    format!("{sort} {name}").trim_end().into()
}

/// Those of `deeds` that are left once each of `others` has cancelled one with the same `key`.
fn beyond<'d, 'a, Key: Ord>(
    deeds: impl IntoIterator<Item = &'d Deed<'a>>,
    others: &'d [Deed<'a>],
    key: impl Fn(&'d Deed<'a>) -> Key,
) -> Vec<&'d Deed<'a>> {
    let mut counts = BTreeMap::<_, u32>::new();
    others.iter().for_each(|other| *counts.entry(key(other)).or_default() += 1);
    let is_left = |deed: &&'d Deed<'a>| match counts.get_mut(&key(deed)) {
        Some(count @ 1..) => {
            *count -= 1;
            false
        }
        _ => true,
    };
    deeds.into_iter().filter(is_left).collect()
}

/// How each kind differs. Where the new build has as many, the items that they list are counted.
fn balance(old: &[&Deed<'_>], new: &[&Deed<'_>]) -> BTreeMap<String, Way> {
    let mut net = BTreeMap::<&str, (i64, i64)>::new();
    for (sign, deed) in old.iter().map(|deed| (-1, deed)).chain(new.iter().map(|deed| (1, deed))) {
        let (outputs, items) = net.entry(&deed.kind).or_default();
        (*outputs, *items) = (*outputs + sign, *items + sign * deed.wording.items.len() as i64);
    }
    let way = |(kind, net): (&str, (i64, i64))| match net {
        (0, items) if items != 0 => (format!("{kind}: its items"), Way::of(items.cmp(&0))),
        (outputs, _) => (kind.into(), Way::of(outputs.cmp(&0))),
    };
    net.into_iter().map(way).collect()
}
