//! Where the nodes of two builds first act differently.
//!
//! A node is compared for as long as it has been given the same in both logs, and has done the same. From there it has
//! *parted*, and so has any node that hears from it. All that follows is noise. Other nodes go on being compared, so one
//! difference does not hide those elsewhere in the network.
//!
//! No node parts without a difference in its run. If the first to part was given other inputs, a node caused that in a way
//! that is no output, such as by closing a socket, and those inputs are the difference.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use seedbed_format::{Difference, NodeId, Twins, VirtualTime};

use super::instants::{Input, Instant};
use super::likeness::{Details, Likeness, NamedDetail, kind_of};
use super::wording::{Detail, Mark, Way, Wording};

/// For how long an output may be put off in favour of another, and lean no way.
const SOON: Duration = Duration::from_secs(3);
/// The detail in which two instants differ if they are [reordered](Likeness::Reordered).
const ORDER: &str = "datagrams: their order to one address";
/// The occasion of a difference that is in what a node was given.
const OTHER_INPUTS: &str = "other inputs";
/// The kind of the last difference of a run that has too many.
const UNLISTED: &str = "outputs: more kinds than a run lists";

/// A difference, and where it first shows.
#[derive(Clone, Debug)]
pub(super) struct Sighting {
    pub difference: Difference,
    pub time: VirtualTime,
    pub node: NodeId,
    /// A node that it dealt with then.
    pub peer: Option<NodeId>,
    /// The position of that instant in the new log, or else in the old.
    pub index: u64,
}

/// One value of the old log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Spot {
    pub time: VirtualTime,
    pub node: NodeId,
    mark: Mark,
}

/// What two logs have in common, and what not.
#[derive(Debug, Default)]
pub(super) struct Parting {
    /// The distinct differences, the earliest first.
    pub sightings: Vec<Sighting>,
    pub is_shuffled: bool,
    /// The details among them, each with its ways.
    pub details: BTreeSet<(String, Way)>,
    /// For each detail, the values that differ, be it in no way.
    pub varied: BTreeMap<String, HashSet<Spot>>,
    /// When each node that has parted did.
    pub parted_at: HashMap<NodeId, VirtualTime>,
    /// The outputs of both logs, and those of them that were compared.
    pub outputs: u64,
    pub compared: u64,
    pub families: BTreeMap<String, bool>,
}

/// Compares the instants of two logs up to the earlier of their `ends`. `nodes` are the names that their texts may have.
pub(super) fn compare(
    old: &[Instant],
    new: &[Instant],
    ends: [VirtualTime; 2],
    nodes: &HashSet<&str>,
) -> Parting {
    let (mut parting, mut parted_at) = (Parting::default(), HashMap::<NodeId, VirtualTime>::new());
    let mut families = BTreeMap::new();
    let pairs = paired(old, new);
    for (place, &pair) in pairs.iter().enumerate() {
        let either = pair[1].or(pair[0]).expect("an instant is in one of the logs");
        let nothing = Instant::empty(either.time, either.node, either.index);
        let [old, new] = pair.map(|side| side.unwrap_or(&nothing));
        let is_from_parted = |input: &Input| match input {
            Input::Datagram { from, sent, .. } => parted_at.get(from).is_some_and(|at| at <= sent),
            _ => false,
        };
        let soon = |side: usize| {
            let later = pairs[place + 1..].iter().filter_map(move |pair| pair[side]);
            let soon =
                later.take_while(|it| it.time <= either.time + SOON).filter(|it| it.node == either.node);
            soon.flat_map(|instant| &instant.outputs).collect()
        };
        let is_in_both = ends.iter().all(|&end| either.time <= end);
        let is_comparable = is_in_both
            && !parted_at.contains_key(&either.node)
            && have_same_inputs(old, new, nodes)
            && !new.inputs.iter().any(is_from_parted);
        // What a log has at its last instant was observed. What it lacks there may only have been cut off.
        let is_cut_off = |way: &Way| match way {
            Way::More => ends[0] == either.time,
            Way::Less => ends[1] == either.time,
            Way::Other => false,
        };
        if is_in_both && !is_comparable && parted_at.is_empty() {
            let kinds = other_inputs(old, new);
            if !kinds.values().all(is_cut_off) {
                parting.note_on(OTHER_INPUTS, old, new, kinds);
            }
        }
        let (likeness, details) = if is_comparable {
            Likeness::of(old, new, nodes, soon)
        } else {
            (Likeness::Incomparable, Details::new())
        };
        let likeness = match likeness {
            Likeness::Differs(kinds) if kinds.values().all(is_cut_off) => Likeness::Incomparable,
            other => other,
        };

        let is_compared = !matches!(likeness, Likeness::Incomparable);
        for output in pair.into_iter().flatten().flat_map(|instant| &instant.outputs) {
            parting.outputs += 1;
            parting.compared += u64::from(is_compared);
            *families.entry(output.family()).or_insert(false) |= is_compared;
        }
        if !matches!(likeness, Likeness::Alike { .. }) {
            parted_at.entry(either.node).or_insert(either.time);
        }
        match likeness {
            Likeness::Differs(kinds) => parting.note(old, new, kinds),
            Likeness::Reordered => {
                parting.is_shuffled = true;
                parting.note_detail(old, new, (ORDER.into(), Some(Way::Other), vec![Mark::of(ORDER)]));
            }
            Likeness::Alike { is_shuffled } => parting.is_shuffled |= is_shuffled,
            Likeness::Incomparable => {}
        }
        details.into_iter().for_each(|detail| parting.note_detail(old, new, detail));
    }
    let named = families.into_iter().map(|((sort, name), is_compared)| (kind_of(sort, name), is_compared));
    parting.families = named.take(Twins::LISTED_MAX).collect();
    Parting { parted_at, ..parting }
}

impl Parting {
    /// Each is a difference by itself, so that a random number does not disguise one that means something.
    fn note_detail(&mut self, old: &Instant, new: &Instant, (kind, way, marks): NamedDetail) {
        if let Some(way) = way.filter(|&way| self.details.insert((kind.clone(), way))) {
            self.note(old, new, [(kind.clone(), way)].into());
        }
        let spots = marks.into_iter().map(|mark| Spot { time: new.time, node: new.node, mark });
        self.varied.entry(kind).or_default().extend(spots);
    }

    fn note(&mut self, old: &Instant, new: &Instant, kinds: BTreeMap<String, Way>) {
        self.note_on(&new.occasion(), old, new, kinds);
    }

    /// Kinds that one difference has no room for make further ones.
    fn note_on(&mut self, occasion: &str, old: &Instant, new: &Instant, kinds: BTreeMap<String, Way>) {
        for kinds in Vec::from_iter(kinds).chunks(Difference::KINDS_MAX) {
            self.list(occasion, old, new, kinds);
        }
    }

    fn list(&mut self, occasion: &str, old: &Instant, new: &Instant, kinds: &[(String, Way)]) {
        let mut difference =
            Difference { occasion: occasion.into(), more: BTreeMap::new(), other: BTreeSet::new() };
        for (kind, way) in kinds.iter().cloned() {
            match way {
                Way::Other => _ = difference.other.insert(kind),
                _ => _ = difference.more.insert(kind, way == Way::More),
            }
        }
        if self.sightings.len() < Twins::LISTED_MAX
            && self.sightings.iter().all(|it| it.difference != difference)
        {
            if self.sightings.len() + 1 == Twins::LISTED_MAX {
                (difference.more, difference.other) = (BTreeMap::new(), [UNLISTED.into()].into());
            }
            let peer = new.peers().chain(old.peers()).next();
            self.sightings.push(Sighting {
                difference,
                time: new.time,
                node: new.node,
                peer,
                index: new.index,
            });
        }
    }
}

/// The instants of both logs in order of time, side by side where a node has one in each.
fn paired<'a>(old: &'a [Instant], new: &'a [Instant]) -> Vec<[Option<&'a Instant>; 2]> {
    let mut unpaired: HashMap<_, _> = new.iter().map(|it| ((it.time, it.node), it)).collect();
    let mut pairs = Vec::from_iter(old.iter().map(|it| [Some(it), unpaired.remove(&(it.time, it.node))]));
    pairs.extend(
        new.iter().filter(|it| unpaired.contains_key(&(it.time, it.node))).map(|it| [None, Some(it)]),
    );
    pairs.sort_by_key(|[old, new]| old.or(*new).map(|it| it.time));
    pairs
}

/// How each kind of input differs. If there are as many of each, all count as other.
fn other_inputs(old: &Instant, new: &Instant) -> BTreeMap<String, Way> {
    let mut net = BTreeMap::<_, i64>::new();
    for (sign, instant) in [(-1, old), (1, new)] {
        for input in &instant.inputs {
            *net.entry(format!("inputs: {}", input.noun())).or_default() += sign;
        }
    }
    if net.values().any(|&count| count != 0) {
        net.retain(|_, count| *count != 0);
    }
    net.into_iter().map(|(kind, count)| (kind, Way::of(count.cmp(&0)))).collect()
}

fn have_same_inputs(old: &Instant, new: &Instant, nodes: &HashSet<&str>) -> bool {
    old.inputs.len() == new.inputs.len()
        && old.has_kept_as(new)
        && old.inputs.iter().zip(&new.inputs).all(|pair| match pair {
            (Input::Command(old), Input::Command(new)) if old != new => {
                let [old, new] = [old, new].map(|text| Wording::of(text, nodes));
                let differs_in_keys_only = new
                    .details_against(&old)
                    .iter()
                    .all(|(detail, way, _)| way.is_none() || matches!(detail, Detail::Text(_)));
                old.items == new.items && old.fields == new.fields && differs_in_keys_only
            }
            (old, new) => old == new,
        })
}
